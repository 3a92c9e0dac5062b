"""Holds an update to its round's limits: the bound, the step bound, and the screen's limit of the norm."""

import math
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from functools import partial

import numpy as np

from sealedsum import _values
from sealedsum._bank import Bank
from sealedsum._fedadam import START
from sealedsum._values import Base, Block, Values, mapped, same
from sealedsum._waiting import OUTAGES, log
from sealedsum.errors import BadUpdate

JUST_WITHIN = 1 - 1e-4
"""No rounding takes this share of the limit beyond it."""
SURE_REJECTION = 2
"""The screen may pass an update that is somewhat above its limit, but not one of this many times that."""


def limits_for(bank: Bank, base: Base) -> tuple[float, float]:
    """Returns the bound and the norm limit. A new shape or key may have raised those last heard of."""
    bound, norm_limit = bank.bound, bank.norm_limit or math.inf
    is_within = all(_values.largest(tensor) <= np.float32(bound) for tensor in base.values())
    if not (is_within and may_pass_the_screen(base, norm_limit)):
        with suppress(*OUTAGES):
            return bank._widest_limits()
    return bound, norm_limit


def may_pass_the_screen(base: Base, norm_limit: float) -> bool:
    """An update that is sure to be refused is in no sum, and training must not go on from it."""
    return norm_limit == math.inf or math.sqrt(_values.squares(base)[0]) <= SURE_REJECTION * norm_limit


def check(
    bank: Bank, base: Base, bound: float, clipped: Container[str], is_constant: Callable[[str, Values], bool]
) -> None:
    """Refuses NaN and infinity, and any value beyond the bound in a tensor that is not to be clipped."""
    for name, array in base.items():
        limit = np.finfo(np.float32).max if name in clipped else np.float32(bound)
        if not (beyond := _values.first_beyond(array, float(limit))):
            continue
        at, value = beyond[0], f"{beyond[1]:.7g}".replace("nan", "NaN")
        if bank.differences:
            raise BadUpdate(
                f'tensor "{name}" has moved by {value} at {at}, beyond the step bound of {bound:g}: '
                "check whether training diverged, train less in a round, or ask for a step bound "
                f"above {max(map(_values.largest, base.values())):.3g}"
            )
        advice = "check whether training diverged, or ask for a larger bound"
        if is_constant(name, array):
            advice = (
                "ask for a larger bound, or keep it private: an operator names it with --local in "
                "'sealedsum model reshape'"
            )
        raise BadUpdate(f'tensor "{name}" has {value} at {at}, beyond the bound of {bound:g}: {advice}')


def moves_between(base: Base, trained: Base) -> tuple[Base, float]:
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


def clip_moves(bound: float, trained: Values, base: Values) -> Values:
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
                "keep it private, or found the model with write_founding_file, which states its role"
            )


def clip_norm(
    limit: float, bound: float, update: Base, base: Base, trained: Iterable[str], bank: str
) -> Base:
    """Scales down the tensors that training has moved, if the update's L2 norm is above the limit.

    The client would scale all of it, constants too.
    """
    names, largest = list(trained), np.float32(bound)
    moved = [name for name in names if not same(update[name], base[name])]
    # FedAdam would take the gap between a scaled tensor and its start for training.
    moved, names = ([*own, *(START + n for n in own if START + n in update)] for own in (moved, names))

    def scaled(factor: float, spares: bool = True) -> Base:
        def scale(block: Block) -> Block:
            return np.asarray(block.clip(-largest, largest) * factor, np.float32)

        return update | {name: mapped(scale, update[name]) for name in (moved if spares else names)}

    whole, room = _values.squares(scaled(1))[0], (limit * JUST_WITHIN) ** 2
    if whole <= room:
        return update
    spares = _values.squares(scaled(0))[0] < room  # Otherwise the base itself is beyond the limit.
    if (rest := _values.squares(scaled(0, spares))[0]) >= room:
        raise BadUpdate(
            f"the tensors that no gradient trains have an L2 norm of {math.sqrt(rest):.6g}, and the "
            f"limit is {limit:g}: ask for a larger norm limit, or keep more tensors private"
        )
    log.warning(
        "%s: the update's L2 norm was %.6g, and has been clipped to the limit of %g",
        *(bank, math.sqrt(whole), limit),
    )
    return scaled(math.sqrt((room - rest) / (whole - rest)), spares)
