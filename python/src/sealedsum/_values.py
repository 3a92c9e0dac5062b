"""Arithmetic on tensors a block at a time, so that it needs little memory however large they are."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from sealedsum._ranges import LazyTensor, Outgoing, round_to_bfloat16

Block: TypeAlias = NDArray[np.float32]
Values: TypeAlias = Block | LazyTensor
Base = dict[str, Values]
BLOCK = 1 << 16
"""A few blocks fit a core's cache."""
NARROW: dict[str, Callable[[NDArray[Any]], NDArray[Any]]] = {
    "bfloat16": round_to_bfloat16,
    "float16": np.errstate(over="ignore")(lambda array: array.astype("<f2")),
}
"""Rounds as each type of 16 bits does."""


@dataclass(frozen=True, eq=False)
class Measured(LazyTensor):
    extent: tuple[float, float] = (0, 0)


def part(tensor: Any, start: int, stop: int) -> Block:
    """Returns a slice of any flattened tensor as float32. It may be a view, and must not be changed."""
    if isinstance(tensor, Measured):
        return np.asarray(tensor.read(start, stop))
    return Outgoing("", tensor, np.dtype("<f4")).read(start, stop).reshape(-1)


def blocks(tensor: Any) -> Iterator[Block]:
    size = math.prod(tensor.shape)
    return (part(tensor, start, min(start + BLOCK, size)) for start in range(0, size, BLOCK))


def mapped(function: Callable[..., Any], *tensors: Any) -> LazyTensor:
    """Applies a function to equal slices of tensors of one shape, whenever a slice is read."""
    return LazyTensor(tuple(tensors[0].shape), lambda *span: function(*(part(one, *span) for one in tensors)))


def whole(tensor: Any) -> Block:
    """Returns a copy in memory."""
    array = np.empty(math.prod(tensor.shape), np.float32)
    for index, block in enumerate(blocks(tensor)):
        array[index * BLOCK : (index + 1) * BLOCK] = block
    return array.reshape(tuple(tensor.shape))


def widened(extent: tuple[float, float], block: Block) -> tuple[float, float]:
    return float(block.min(initial=extent[0])), float(block.max(initial=extent[1]))


def extent(tensor: Values) -> tuple[float, float]:
    """Returns the least and the largest of zero and the values. Both are NaN if any value is."""
    if isinstance(tensor, Measured):
        return tensor.extent
    found = 0.0, 0.0
    for block in blocks(tensor):
        found = widened(found, block)
    return found


def measured(tensor: Values) -> Measured:
    """Returns the same values, whose extent need not be found again."""
    return Measured(tuple(tensor.shape), lambda *span: part(tensor, *span), extent=extent(tensor))


def largest(tensor: Values) -> float:
    return float(np.abs(extent(tensor)).max())


def first_beyond(tensor: Values, limit: float) -> tuple[list[int], float] | None:
    """Returns the position of the first value that is beyond a limit or NaN, and that value."""
    for index, block in enumerate(() if largest(tensor) <= limit else blocks(tensor)):
        for at in np.flatnonzero(~(np.abs(block) <= limit)):
            return [int(i) for i in np.unravel_index(index * BLOCK + at, tensor.shape)], float(block[at])
    return None


def same(one: Values | None, other: Values) -> bool:
    if one is other or one is None or one.shape != other.shape:
        return one is other
    return all(np.array_equal(*pair, equal_nan=True) for pair in zip(blocks(one), blocks(other), strict=True))


def only_rounds(values: Any, tensor: Any) -> bool:
    """Whether loading float32 values would do nothing but round a float64 tensor, such as a constant."""
    is_narrower = str(tensor.dtype).endswith("float64") and not str(values.dtype).endswith("float64")
    return is_narrower and same(values, mapped(np.asarray, tensor))


def squares(tensors: Base) -> tuple[float, int]:
    """Returns the sum of the squares, and the number of values that are not zero."""
    total, count = 0.0, 0
    for block in (block for tensor in tensors.values() for block in blocks(tensor)):
        total, count = (
            total + float(np.einsum("i,i", block, block)),
            count + int(np.count_nonzero(block != 0)),
        )
    return total, count
