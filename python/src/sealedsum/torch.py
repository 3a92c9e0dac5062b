"""Personalization in PyTorch: a base that all banks share, and layers that each keeps to itself.

model = torch.nn.Sequential(OrderedDict(base=base, head=head))
shared = SharedBase(bank, model, shared="base")
shared.catch_up()
while True:
    train(model)
    shared.exchange(weight=n_transactions)
"""

import time
from dataclasses import dataclass

import torch

from sealedsum import _tensors
from sealedsum._bank import POLL_S, Bank
from sealedsum._records import Aggregate, Manifest, Receipt
from sealedsum._tensors import Patterns
from sealedsum.errors import Abandoned, BadUpdate, Duplicate, Expired, NotPublished, RoundClosed

__all__ = ["Exchange", "SharedBase", "shared_tensors"]


def shared_tensors(
    model: torch.nn.Module, shared: Patterns, private: Patterns = ()
) -> dict[str, torch.Tensor]:
    """Returns the tensors that make up the base, not copies of them.

    They are the floating-point parameters and buffers that shared names and private does not.
    Integer and boolean buffers, such as batch counters, have no meaningful average and stay local.
    """
    state = {name: t for name, t in model.state_dict(keep_vars=True).items() if isinstance(t, torch.Tensor)}
    chosen = _tensors.select(state, shared, private)
    places = {_place(t): name for name, t in chosen.items() if t.numel()}
    for name, tensor in state.items():
        if name not in chosen and (twin := places.get(_place(tensor))):
            raise BadUpdate(f'private "{name}" is tied to shared "{twin}": untie them, or mark both alike')
    return {name: tensor.detach() for name, tensor in chosen.items()}


def _place(tensor: torch.Tensor) -> tuple[torch.device, int]:
    return tensor.device, tensor.data_ptr()


@dataclass(frozen=True)
class Exchange:
    """The outcome of a round."""

    manifest: Manifest
    """The round whose base the model now has."""
    receipt: Receipt | None
    """None if the bank was too late, so that its update was left out."""


class SharedBase:
    """Keeps the shared part of a model in step with the federation.

    Tensors keep their type and device. They are averaged as float32 and loaded in place,
    so optimizers stay attached. No other tensor of the model leaves this process.

    Args:
        bank: the bank.
        model: the whole model.
        shared: the modules or tensors of the base, by name. Wildcards work.
        private: exceptions to shared, such as "*.running_var".
        clip: clip values to the federation's bound, instead of raising `BadUpdate`.
        max_lag: how many rounds may publish during training before an update is too stale to submit.
        round: the round whose base the model started from, when resuming from a checkpoint.
    """

    def __init__(
        self,
        bank: Bank,
        model: torch.nn.Module,
        *,
        shared: Patterns,
        private: Patterns = (),
        clip: bool = False,
        max_lag: int = 0,
        round: int = 0,
    ) -> None:
        self.bank = bank
        self.round = round
        """The last round loaded, or 0."""
        self._model, self._clip, self._max_lag = model, clip, max_lag
        self._names = list(shared_tensors(model, shared, private))
        self._receipt: Receipt | None = None  # of an exchange that has not finished
        bank.check_layout(self._tensors())

    def catch_up(self) -> Manifest | None:
        """Loads the latest base, and returns its manifest. Before the first round, does nothing."""
        try:
            return self._load(self.bank.fetch())
        except NotPublished:
            return None

    def exchange(self, *, weight: int, wait: float = 3600) -> Exchange:
        """Submits the base to the open round, waits for the average and loads it.

        A bank that has fallen behind submits nothing, since its base would pull the others
        back, and loads the latest one. After any exception the model is unchanged, and
        calling again is safe.

        Raises `NotPublished` if there is no new base after wait seconds.
        """
        deadline = time.monotonic() + wait
        while True:
            status = self.bank.status()
            already_in = self._receipt is not None and self._receipt.round <= status.latest_published
            if already_in or status.latest_published > self.round + self._max_lag:
                return self._finish(self.bank.fetch())
            if status.open_round is not None:
                try:
                    return self._take_part(status.open_round, weight, deadline)
                except Abandoned:
                    self._receipt = None
                except (RoundClosed, Expired):
                    pass  # the next status says what became of the round
            if time.monotonic() >= deadline:
                raise NotPublished(f"no new base after {wait:g} s ({status.why}); call exchange again")
            time.sleep(POLL_S)

    def _take_part(self, round: int, weight: int, deadline: float) -> Exchange:
        try:
            self._receipt = self.bank.submit(self._tensors(), round=round, weight=weight, clip=self._clip)
        except Duplicate as duplicate:  # an earlier call got this far
            self._receipt = duplicate.receipt
        return self._finish(self.bank.fetch(round, wait=max(deadline - time.monotonic(), 0)))

    def _finish(self, aggregate: Aggregate) -> Exchange:
        receipt, self._receipt = self._receipt, None
        return Exchange(self._load(aggregate), receipt)

    def _tensors(self) -> dict[str, torch.Tensor]:
        state = self._model.state_dict()
        return {name: state[name] for name in self._names}

    def _load(self, aggregate: Aggregate) -> Manifest:
        base = {name: torch.from_numpy(array) for name, array in aggregate.tensors.items()}
        self._model.load_state_dict(base, strict=False)
        self.round = aggregate.manifest.round
        return aggregate.manifest
