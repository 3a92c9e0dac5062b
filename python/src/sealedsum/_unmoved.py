"""Keeps the shared tensors that no round has moved yet, such as masks, free of the average's noise.

One average cannot tell a small move from noise. So while a tensor's average is within the error bound of its
first values, every bank sends those plus all its own steps so far. A bank that leaves the tensor alone keeps
it exact, no noise gathers, and small moves add up until they show.
"""

import math
from copy import copy

import numpy as np

from sealedsum import _values
from sealedsum._records import Aggregate
from sealedsum._values import BLOCK, Base, Block, Values, same

FIRST = "first-values/"
"""The last update has a sample of each unmoved tensor's first values, under this prefix."""
COUNTED = "counted-values/"
"""Under this one it has what the bank sent for such a tensor in the last round that it was in."""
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

    def __init__(self, first: Base, last: Base) -> None:
        self._first = {
            name: array
            for name, array in first.items()
            if same(last.get(name, array), array)
            or (FIRST + name in last and same(last[FIRST + name], sample(array)))
        }
        self._ever, self._has_settled = first, False
        """The tensors that may be unmoved again after a revert."""
        self._sent: Base = {}
        self._counted: Base = {name: last[COUNTED + name] for name in self._first if COUNTED + name in last}
        self.note(last)

    def __bool__(self) -> bool:
        return bool(self._first)

    def copy(self, *, is_reverted: bool) -> "Unmoved":
        other = Unmoved(self._ever, {}) if is_reverted else copy(self)
        other._first, other._sent, other._counted = (
            dict(other._first),
            dict(other._sent),
            dict(other._counted),
        )
        return other

    def note(self, update: Base) -> None:
        """Remembers which of the tensors this bank has trained, and to what."""
        self._sent = {
            n: update[n] for n, first in self._first.items() if not same(update.get(n, first), first)
        }

    def to_keep(self) -> Base:
        """Returns what must go with the last update."""
        counted: Base = {COUNTED + name: tensor for name, tensor in self._counted.items()}
        return counted | {FIRST + name: sample(tensor) for name, tensor in self._first.items()}

    def has(self, name: str, array: Values) -> bool:
        """Whether these are a tensor's first values, which no training has changed."""
        return same(self._first.get(name), array)

    def near(self, averages: Base, error: float) -> Base:
        """Returns the first values of the tensors whose averages may be just those with noise."""
        return {n: first for n, first in self._first.items() if _distance(averages[n], first) <= error}

    def settle(self, aggregate: Aggregate, bank: str, error: float) -> tuple[Base, Base]:
        """Returns the values of the tensors that are still unmoved, and the steps to send again.

        The error bound is that of the aggregate's round.
        """
        values: Base = {}
        owed: Base = {}
        share = aggregate.manifest.banks.get(bank, 0) / aggregate.manifest.total_weight
        for name, first in list(self._first.items()):
            average, sent = aggregate.tensors.get(name), self._sent.get(name)
            if average is None or average.shape != first.shape:
                continue  # The round has an earlier shape.
            is_near = _distance(average, first) <= error
            # An update that was left out of the round is dropped, as it is for any other tensor.
            if is_near and (sent is None or not share):
                values[name] = first
                if name in self._counted:  # Without this bank, the average has lost its earlier steps.
                    owed[name] = _values.mapped(np.subtract, self._counted[name], first)
            elif is_near and sent is not None and share * _distance(sent, first) <= SMALL_MOVE * error:
                values[name], owed[name] = average, _values.mapped(np.subtract, sent, average)
                self._counted[name] = sent
            else:
                del self._first[name]
                self._sent.pop(name, None)
                self._counted.pop(name, None)
        if not self._has_settled:  # The others would take memory for as long as the program runs.
            self._ever, self._has_settled = dict(self._first), True
        return values, owed


def sample(tensor: Values, most: int = SAMPLE) -> Block:
    """Returns values from all over a tensor, always from the same places."""
    size = math.prod(tensor.shape)
    index, place = np.divmod(np.linspace(0, size - 1, min(size, most), dtype=np.int64), BLOCK)
    picked = (block[place[index == i]] for i, block in enumerate(_values.blocks(tensor)))
    return np.concatenate([np.empty(0, np.float32), *picked])


def _distance(one: Values, other: Values) -> float:
    return _values.largest(_values.mapped(np.subtract, one, other))
