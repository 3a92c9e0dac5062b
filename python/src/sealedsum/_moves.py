"""What a training loop checks in a model of differences, whose bound is on each move from the base."""

import math
from collections.abc import Iterable
from functools import partial

import numpy as np

from sealedsum import _values
from sealedsum._bank import Bank
from sealedsum._values import Base, Block, Values, mapped, same
from sealedsum.errors import BadUpdate


def between(base: Base, trained: Base) -> tuple[Base, float]:
    """Returns the moves, and the root mean square of those that are not zero. It reads each value once.

    Frozen layers, and the rows of an embedding that training did not touch, say nothing of the steps.
    """
    moves, squares, count = Base(), 0.0, 0
    for name, tensor in trained.items():
        move, extent = mapped(np.subtract, tensor, base[name]), (0.0, 0.0)
        for block in _values.blocks(move):
            more_squares, more = _values.squares({name: block})
            extent, squares, count = _values.widened(extent, block), squares + more_squares, count + more
        moves[name] = _values.Measured(move.shape, move.read, extent=extent)
    return moves, math.sqrt(squares / max(count, 1))


def within(bound: float, trained: Values, base: Values) -> Values:
    return mapped(partial(_clipped, np.float32(bound)), trained, base)


def _clipped(bound: np.float32, trained: Block, base: Block) -> Block:
    """Rounding must not take a clipped move beyond the bound again."""
    return np.asarray(trained.clip(np.nextafter(base - bound, base), np.nextafter(base + bound, base)))


def check_buffers(bank: Bank, untrained: Iterable[str], base: Base, trained: Base) -> None:
    """Momentum would carry a measured value past every bank's own."""
    for name in sorted(set(untrained) - bank.buffers) if bank.outer else ():
        if not same(base[name], trained[name]):
            raise BadUpdate(
                f'"{name}" changes without a gradient, and the outer optimizer would take it for a weight: '
                'keep it private, or list it in the metadata "sealedsum.buffers" of the model\'s file'
            )
