"""Keeps the shared tensors that no round has moved yet, such as masks, free of the average's noise.

One average cannot tell a small move from noise. So while a tensor's average is within the error bound of its
first values, every bank sends those plus all its own steps so far. A bank that leaves the tensor alone keeps
it exact, no noise gathers, and small moves add up until they show.
"""

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Aggregate, Arrays

FIRST = "first-values/"
"""The last update has a sample of each unmoved tensor's first values, under this prefix."""
SAMPLE = 4096
SMALL_MOVE = 10
"""Steps are not sent again once they alone would move the average by this many times the error bound."""


class Unmoved:
    """
    Args:
        first: the base as the program made it.
        last: the bank's last update. It shows whether first is where that tensor began, since a program
            may also restore a trained model by itself.
    """

    def __init__(self, first: Arrays, last: Arrays) -> None:
        self._first = {
            name: array
            for name, array in first.items()
            if _same(last.get(name, array), array) or _same(last.get(FIRST + name), sample(array))
        }
        self._sent: Arrays = {}
        self.note(last)

    def __bool__(self) -> bool:
        return bool(self._first)

    def note(self, update: Arrays) -> None:
        """Remembers which of the tensors this bank has trained, and to what."""
        self._sent = {
            n: update[n] for n, first in self._first.items() if not _same(update.get(n, first), first)
        }

    def to_keep(self) -> Arrays:
        """Returns what must go with the last update."""
        return samples(self._first)

    def has(self, name: str, array: NDArray[np.float32]) -> bool:
        """Whether these are a tensor's first values, which no training has changed."""
        return _same(self._first.get(name), array)

    def settle(self, aggregate: Aggregate, bank: str, error: float) -> tuple[Arrays, Arrays]:
        """Returns the values of the tensors that are still unmoved, and the steps to send again.

        The error bound is that of the aggregate's round.
        """
        values, owed = {}, {}
        share = aggregate.manifest.banks.get(bank, 0) / aggregate.manifest.total_weight
        for name, first in list(self._first.items()):
            average, sent = aggregate.tensors.get(name), self._sent.get(name)
            if average is None or average.shape != first.shape:
                continue  # The round has an earlier shape.
            is_near = _distance(average, first) <= error
            # An update that was left out of the round is dropped, as it is for any other tensor.
            if is_near and (sent is None or not share):
                values[name] = first
            elif is_near and sent is not None and share * _distance(sent, first) <= SMALL_MOVE * error:
                values[name], owed[name] = average, sent - average
            else:
                del self._first[name]
                self._sent.pop(name, None)
        return values, owed


def sample(array: NDArray[np.float32]) -> NDArray[np.float32]:
    """Returns values from all over a tensor, always from the same places."""
    return array.flat[np.linspace(0, array.size - 1, min(array.size, SAMPLE), dtype=np.int64)]


def samples(base: Arrays) -> Arrays:
    return {FIRST + name: sample(array) for name, array in base.items()}


def _same(one: NDArray[np.float32] | None, other: NDArray[np.float32]) -> bool:
    return one is other or (one is not None and np.array_equal(one, other, equal_nan=True))


def _distance(one: NDArray[np.float32], other: NDArray[np.float32]) -> float:
    return float(np.abs(one - other).max(initial=0))
