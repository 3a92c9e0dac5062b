"""What a bank does around each training task of another framework.

The framework's server holds one number: the SealedSum round whose aggregate is the
current base, or 0 at the start. It sends that number with each task, gets receipts
back, and takes the next number from them.
"""

import logging
import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _tensors
from sealedsum._bank import POLL_S, Bank
from sealedsum._records import Receipt
from sealedsum._tensors import Tensors
from sealedsum.errors import BadUpdate, RoundClosed, RoundNotOpen

Model = dict[str, NDArray[Any]]

log = logging.getLogger("sealedsum")


@dataclass
class Site:
    """The kit's layout says which tensors are shared. All others are private, and stay here."""

    bank: Bank
    clip: bool
    wait: float

    def load(self, model: Tensors, round: int) -> tuple[Model, int]:
        """Returns model with a round's aggregate as its base, and the round that an update of it follows."""
        arrays = {name: _tensors.to_numpy(tensor) for name, tensor in model.items()}
        self.bank.check_layout(self._base_of(arrays))
        if round == 0:
            return arrays, self.bank.status().latest_published
        base = self.bank.fetch(round, wait=self.wait).tensors
        return arrays | {name: array.astype(arrays[name].dtype) for name, array in base.items()}, round

    def submit(self, model: Tensors, weight: Any, follows: int) -> Receipt:
        """Submits the base to the open round, unless a round has published since load."""
        if not isinstance(weight, int | float | np.number) or not float(weight).is_integer():
            raise BadUpdate(f"the weight must be a whole number, not {weight}: report one with the update")
        round = self._await_opening(follows)
        try:
            return self.bank.submit(self._base_of(model), round=round, weight=int(weight), clip=self.clip)
        except BadUpdate as error:
            # The message may quote a parameter, and frameworks send exceptions to their server.
            log.warning("%s: %s", self.bank.name, error)
        raise BadUpdate(f"the update was refused; the log of {self.bank.name} says why")

    def _await_opening(self, follows: int) -> int:
        deadline = time.monotonic() + self.wait
        while True:
            status = self.bank.status()
            if status.latest_published > follows:
                raise RoundClosed(f"round {status.latest_published} published during training; join the next")
            if status.open_round is not None:
                return status.open_round
            if time.monotonic() >= deadline:
                raise RoundNotOpen(f"no round opened in {self.wait:g} s ({status.why}); ask the operator")
            time.sleep(POLL_S)

    def _base_of(self, model: Tensors) -> Tensors:
        return {name: tensor for name, tensor in model.items() if name in self.bank.layout}


def next_base(current: int, receipts: Iterable[Receipt]) -> int:
    """Returns the round that the sites load next.

    Receipts differ only if a site got its first task after that task's round had published.
    """
    return min((receipt.round for receipt in receipts), default=current)
