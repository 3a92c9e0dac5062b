"""Fits a training loop's update to the screen. The client would scale all of it, constants too."""

import math
from collections.abc import Iterable

import numpy as np

from sealedsum._fedadam import START
from sealedsum._values import Base, Block, mapped, same, squares
from sealedsum._waiting import log
from sealedsum.errors import BadUpdate

JUST_WITHIN = 1 - 1e-4
"""No rounding takes this share of the limit beyond it."""


def within(limit: float, bound: float, update: Base, base: Base, trained: Iterable[str], bank: str) -> Base:
    """Scales down the tensors that training has moved, if the update's L2 norm is above the limit."""
    names, largest = list(trained), np.float32(bound)
    moved = [name for name in names if not same(update[name], base[name])]
    # FedAdam would take the gap between a scaled tensor and its start for training.
    moved, names = ([*own, *(START + n for n in own if START + n in update)] for own in (moved, names))

    def scaled(factor: float, spares: bool = True) -> Base:
        def scale(block: Block) -> Block:
            return np.asarray(block.clip(-largest, largest) * factor, np.float32)

        return update | {name: mapped(scale, update[name]) for name in (moved if spares else names)}

    whole, room = squares(scaled(1))[0], (limit * JUST_WITHIN) ** 2
    if whole <= room:
        return update
    spares = squares(scaled(0))[0] < room  # Otherwise the base itself is beyond the limit.
    if (rest := squares(scaled(0, spares))[0]) >= room:
        raise BadUpdate(
            f"the tensors that no gradient trains have an L2 norm of {math.sqrt(rest):.6g}, and the "
            f"limit is {limit:g}: ask for a larger norm limit, or keep more tensors private"
        )
    log.warning(
        "%s: the update's L2 norm was %.6g, and has been clipped to the limit of %g",
        bank,
        math.sqrt(whole),
        limit,
    )
    return scaled(math.sqrt((room - rest) / (whole - rest)), spares)
