"""Keeps noise from making a variance negative, and moves no value that may truly be so.

An average just below zero does not show which of the two it is. If no bank sends a negative value, the true
average has none, and raising it only brings it nearer. So each bank checks what it sends, for the tensors
that its program names. Where a tensor is not named and the difference matters, the bank refuses to guess.
"""

from collections.abc import Callable, Container

import numpy as np

from sealedsum._values import Base, extent, mapped
from sealedsum.errors import BadUpdate

ABOVE_ZERO = 0.05
"""A value that noise has made negative becomes this much of its size, since some scalers divide by it."""


class Signs:
    """
    Args:
        declared: the tensors that no bank makes negative, or None if the program has not said.
    """

    def __init__(self, declared: set[str] | None) -> None:
        self._declared = declared
        self._signed: set[str] = set()

    def note(self, own: Base) -> None:
        """Remembers which tensors have had a negative value at this bank."""
        self._signed |= {name for name in own.keys() - self._signed if extent(own[name])[0] < 0}

    def check(self, update: Base) -> None:
        for name in sorted(update.keys() & (self._declared or ())):
            if (least := extent(update[name])[0]) < 0:
                raise BadUpdate(f'tensor "{name}" has {least:g}: take it out of non_negative= at every bank')

    def raised(self, base: Base, doubtful: Container[str], error: Callable[[], float]) -> Base:
        """Returns the tensors that noise has taken below zero, above it again.

        Args:
            doubtful: the tensors that may be variances, since no gradient is known to train them.
            error: returns the error bound of the average.
        """
        unsigned = {name for name in base.keys() - self._signed if name in doubtful}
        raised: Base = {}
        for name in sorted(unsigned if self._declared is None else self._declared & base.keys()):
            if (least := extent(base[name])[0]) >= 0 or -least > error():
                continue
            if self._declared is None:
                raise BadUpdate(
                    f'"{name}" has had no negative value at this bank, and its average has {least:.1g}, '
                    "which may be noise. If no bank makes it negative, as with a variance, pass "
                    f'non_negative="{name}" at every bank. To take the plain average, pass non_negative=()'
                )
            raised[name] = mapped(
                lambda block: np.maximum(block, block * np.float32(-ABOVE_ZERO)), base[name]
            )
        return raised
