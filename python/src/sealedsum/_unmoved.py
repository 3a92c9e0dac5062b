"""Keeps the shared tensors that no round has moved yet, such as masks, free of the average's noise.

One average cannot tell a small move from noise. So while a tensor's average is within the error bound of its
first values, every bank sends those plus all its own steps so far. A bank that leaves the tensor alone keeps
it exact, no noise gathers, and small moves add up until they show.
"""

from collections.abc import Container

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Aggregate, Arrays
from sealedsum._waiting import log
from sealedsum.errors import BadUpdate

FIRST = "first-values/"
"""The last update has a sample of each unmoved tensor's first values, under this prefix."""
CLIPPED_AT = "constants-clipped-at/"
"""It has under this name the bound to which its constants were clipped."""
LOWEST_BOUND = CLIPPED_AT + "lowest"
"""It has under this name the lowest bound of any round that the bank has loaded or trained for."""
SAMPLE = 4096
SMALL_MOVE = 10
"""Steps are not sent again once they alone would move the average by this many times the error bound."""


class Unmoved:
    """
    Args:
        first: the base as the program made it.
        last: the bank's last update. It shows whether first is where that tensor began, since a program
            may also restore a trained model by itself.
        untrained: the tensors that get no gradient. These may be constants of any size.
    """

    def __init__(self, first: Arrays, last: Arrays, untrained: Container[str]) -> None:
        self._untrained = untrained
        self._first = {
            name: array
            for name, array in first.items()
            if _same(last.get(name, array), array) or _same(last.get(FIRST + name), sample(array))
        }
        self._sent: Arrays = {}
        self._clipped_at = float(last.get(CLIPPED_AT, np.inf))
        self._lowest_bound = float(last.get(LOWEST_BOUND, np.inf))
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
        bounds = {CLIPPED_AT: self._clipped_at, LOWEST_BOUND: self._lowest_bound}
        return samples(self._first) | {name: np.array(bound, np.float32) for name, bound in bounds.items()}

    def stand_ins(self, update: Arrays, bound: float) -> Arrays:
        """Returns what to send for the constants that are beyond the bound, as an additive mask is."""
        beyond = self.beyond(bound)
        for name in beyond:
            if not _same(update[name], self._first[name]):
                raise BadUpdate(
                    f'tensor "{name}" starts beyond the bound of {bound:g}, which only a constant may, and '
                    "training has changed it: mark it as private, or ask for a larger bound"
                )
        self._clipped_at, self._lowest_bound = bound if beyond else np.inf, min(bound, self._lowest_bound)
        return {name: _clipped(self._first[name], bound) for name in beyond}

    def settle(self, aggregate: Aggregate, bank: str, bound: float, error: float) -> tuple[Arrays, Arrays]:
        """Returns the values of the tensors that are still unmoved, and the steps to send again.

        The bound and the error bound are those of the aggregate's round.
        """
        bound = min(bound, self._clipped_at)  # The update may have been made for a round before.
        values, owed, beyond = {}, {}, self.beyond(bound)
        self._lowest_bound = min(bound, self._lowest_bound)
        once_beyond = set(self.beyond(self._lowest_bound)) - self._sent.keys()
        share = aggregate.manifest.banks.get(bank, 0) / aggregate.manifest.total_weight
        for name, first in list(self._first.items()):
            average, sent = aggregate.tensors.get(name), self._sent.get(name)
            if average is None or average.shape != first.shape:
                continue  # The round has an earlier shape.
            is_near = _distance(average, _clipped(first, bound) if sent is None else first) <= error
            is_own = name in beyond or (name in once_beyond and self._is_blend(name, average, error))
            if is_own and not is_near:
                log.warning('%s keeps its own constant "%s", but other banks have other values', bank, name)
            # An update that was left out of the round is dropped, as it is for any other tensor.
            if is_own or (is_near and (sent is None or not share)):
                values[name] = first
            elif is_near and sent is not None and share * _distance(sent, first) <= SMALL_MOVE * error:
                values[name], owed[name] = average, sent - average
            else:
                del self._first[name]
                self._sent.pop(name, None)
        return values, owed

    def _is_blend(self, name: str, average: NDArray[np.float32], error: float) -> bool:
        """A late update has a constant clipped to the bound before, even if the round's bound fits it."""
        ends = self._first[name], _clipped(self._first[name], self._lowest_bound)
        return _distance(average, average.clip(np.minimum(*ends), np.maximum(*ends))) <= error

    def beyond(self, bound: float) -> list[str]:
        """Returns the constants that a bound does not fit."""
        untrained = (name for name in self._first if name in self._untrained)
        return [name for name in untrained if not (np.abs(self._first[name]) <= np.float32(bound)).all()]


def sample(array: NDArray[np.float32]) -> NDArray[np.float32]:
    """Returns values from all over a tensor, always from the same places."""
    return array.flat[np.linspace(0, array.size - 1, min(array.size, SAMPLE), dtype=np.int64)]


def samples(base: Arrays) -> Arrays:
    return {FIRST + name: sample(array) for name, array in base.items()}


def _same(one: NDArray[np.float32] | None, other: NDArray[np.float32]) -> bool:
    return one is other or (one is not None and np.array_equal(one, other, equal_nan=True))


def _clipped(array: NDArray[np.float32], bound: float) -> NDArray[np.float32]:
    return np.asarray(np.nan_to_num(array).clip(-np.float32(bound), np.float32(bound)))


def _distance(one: NDArray[np.float32], other: NDArray[np.float32]) -> float:
    return float(np.abs(one - other).max(initial=0))
