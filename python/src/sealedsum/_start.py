"""Gives every bank the initial weights of one of them, encrypted, in two ordinary rounds.

In the first round the source submits its weights and the others submit zeros, so that the average is
the source's weights, scaled down. In the second round every bank submits what it made of that, and checks
that the average agrees. The second aggregate is then an ordinary base, from which any program can go on.
"""

from pathlib import Path

import numpy as np

from sealedsum import _checkpoint, _tensors
from sealedsum._bank import Bank
from sealedsum._records import Aggregate, Arrays
from sealedsum._rounds import Rounds
from sealedsum._tensors import Tensors
from sealedsum._waiting import Deadline, log
from sealedsum.errors import BadRequest, NotPublished, VerificationFailed


def agree_on_start(
    bank: Bank, tensors: Tensors | None, *, source: str, weight: int = 1, wait: float = 3600
) -> Aggregate:
    """Returns the base to train from, which has the same bytes at every bank.

    At least a quorum of banks must call it, the source among them, before any submits an update. Once
    the federation has started, it returns the latest aggregate, so it is safe to call on every start.

    Args:
        bank: the bank.
        tensors: the initial weights. Only the source's are used, and the others may pass None.
        source: the name of the bank whose weights all start from.
        weight: any weight that this bank may use. The least is best, except at the source.
        wait: seconds to wait for the other banks.
    """
    start = _Start(bank, source, weight, Deadline(wait))
    latest = start.rounds.latest(start.deadline)
    if latest is not None and latest.manifest.previous:
        return latest
    if bank.name != source:
        own = {name: np.zeros(shape, np.float32) for name, shape in bank.layout.items()}
    elif tensors is None:
        raise BadRequest(f"{source} is the source, so it must pass the initial weights")
    else:
        own = _tensors.to_layout(tensors, bank.layout)
    if latest is None:
        _checkpoint.replace(marker(bank), source.encode())
        latest = start.exchange(own, after=0)
    if latest.manifest.previous:
        return latest
    # Only a bank that saw the federation before its first round knows that this round was a start.
    # Scaling up a round of ordinary training would ruin the model.
    agreed = start.confirm(own, latest) if marker(bank).exists() else start.await_next(latest)
    log.info("%s starts from round %d, with digest %s", bank.name, agreed.manifest.round, agreed.digest)
    return agreed


def marker(bank: Bank) -> Path:
    """The file that says that the bank took part in the start."""
    return bank.checkpoint.with_suffix(".start")


class _Start:
    def __init__(self, bank: Bank, source: str, weight: int, deadline: Deadline) -> None:
        self.bank, self.source, self.weight, self.deadline = bank, source, weight, deadline
        self.rounds = Rounds(bank)

    def exchange(self, update: Arrays, after: int) -> Aggregate:
        """The source goes first, or a quorum of the others could close the round without it."""
        try:
            return self.rounds.exchange(
                *(update, self.weight, self.deadline),
                stale_after=after,
                ready=lambda status: self.bank.name == self.source or status.receipts > 0,
            )[1]
        except NotPublished as error:
            raise NotPublished(f"the start needs {self.source} and a quorum: {error}") from error

    def confirm(self, own: Arrays, first: Aggregate) -> Aggregate:
        gain, bound = first.manifest.total_weight / self._weight_of_source(first), self.bank.bound
        received = {name: array * gain for name, array in first.tensors.items()}
        allowed, echo = self.bank.error_bound * gain, received
        if self.bank.name == self.source:
            _check_close(received, own, allowed, "what the other banks received is not what this one sent")
            # Scaling up magnified the noise as well. The source knows that error, and cancels it.
            echo = {name: received[name] + (own[name] - received[name]) * gain for name in own}
        echo = _tensors.to_float32({name: np.clip(array, -bound, bound) for name, array in echo.items()})
        second = self.exchange(echo, after=first.manifest.round)
        if second.manifest.previous == first.manifest.round:
            share = self._weight_of_source(second) / second.manifest.total_weight
            allowed += allowed * gain * share + self.bank.error_bound
            _check_close(second.tensors, received, allowed, "the banks do not hold the same initial weights")
        return second

    def await_next(self, first: Aggregate) -> Aggregate:
        while self.rounds.status(self.deadline).latest_published <= first.manifest.round:
            if not self.deadline.left():
                raise NotPublished(
                    f"no round confirmed round {first.manifest.round} as the start. "
                    "If that was a round of training, go on without naming a source."
                )
            self.deadline.pause()
        return self.bank.fetch(wait=self.deadline.left())

    def _weight_of_source(self, aggregate: Aggregate) -> int:
        if self.source not in aggregate.manifest.banks:
            raise VerificationFailed(
                f"round {aggregate.manifest.round} published without {self.source}, the source of the "
                "initial weights. Have every bank name the same source, and start again with a new model."
            )
        return aggregate.manifest.banks[self.source]


def _check_close(actual: Arrays, expected: Arrays, allowed: float, problem: str) -> None:
    for name, array in expected.items():
        if not np.allclose(actual[name], array, rtol=1e-6, atol=allowed):
            raise VerificationFailed(
                f'{problem}, in tensor "{name}". '
                "Have every bank name the same source, and start again with a new model."
            )
