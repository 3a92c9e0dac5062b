"""Gives the command any range of an update, straight from the caller's tensors, so that none is copied."""

import math
import sys
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _stream, _tensors
from sealedsum._stream import BFLOAT16, BLOCK_VALUES
from sealedsum._waiting import log
from sealedsum.errors import BadUpdate

FLOAT32 = np.dtype("<f4")
AS_THEY_ARE: dict[str, np.dtype[Any]] = {"bfloat16": BFLOAT16, "float16": np.dtype("<f2"), "float32": FLOAT32}


@dataclass(frozen=True, eq=False)
class LazyTensor:
    """A tensor that `Bank.submit` asks for a few MB at a time, on the thread that called it."""

    shape: Sequence[int]
    read: Callable[[int, int], Any]
    """`read(start, stop)` returns that slice of the flattened tensor, as an array or a tensor.

    Slices are asked for in any order and more than once. If a value changes meanwhile, the update is refused.
    """
    dtype: Any = "float32"
    """The type in which the tensor was trained, or its name."""

    def is_floating_point(self) -> bool:
        return "float" in name_of(self.dtype)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(_tensors.to_numpy(self.read(0, math.prod(self.shape))), dtype).reshape(self.shape)


@dataclass(frozen=True)
class Outgoing:
    """A tensor, and the type in which the command is given it."""

    name: str
    tensor: Any
    dtype: np.dtype[Any]
    limit: float | None = None
    """What the values are clipped to."""

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(map(int, self.tensor.shape))

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.dtype.itemsize

    def read(self, start: int, stop: int) -> NDArray[Any]:
        part = _slice_of(self.tensor, start, stop)
        own = dtype_of(part) if hasattr(part, "detach") else None
        if own is self.dtype or own is BFLOAT16:
            array = memory_of(part.detach().cpu().resolve_neg().reshape(-1).contiguous())
            array = array if own is self.dtype else np.asarray(_stream.from_bfloat16(array), self.dtype)
        elif self.dtype != BFLOAT16:
            array = np.asarray(_tensors.to_numpy(part), self.dtype, order="C")
        else:
            array = (round_to_bfloat16(_tensors.to_numpy(part)).view("<u4") >> 16).astype("<u2")
        if array.size != stop - start:
            raise BadUpdate(f'tensor "{self.name}" gave {array.size} values for the slice {start}:{stop}')
        if self.limit is None:
            return array
        return np.where(np.isinf(array), array, array.clip(-np.float32(self.limit), np.float32(self.limit)))

    def is_within(self, bound: float) -> bool:
        widened, size = replace(self, dtype=FLOAT32), math.prod(self.shape)
        blocks = (widened.read(at, min(at + BLOCK_VALUES, size)) for at in range(0, size, BLOCK_VALUES))
        return all((np.abs(block) <= np.float32(bound)).all() for block in blocks)  # NaN is within none.


Update = dict[str, Outgoing]


def round_to_bfloat16(array: NDArray[Any]) -> NDArray[np.float32]:
    """Rounds to the nearest, and a tie to the even. PyTorch would wake all its threads for each block."""
    values = np.asarray(array, "<f4", order="C").reshape(-1)
    rounded = values.view("<u4") >> 16
    rounded &= 1
    rounded += 0x7FFF
    rounded += values.view("<u4")
    rounded &= 0xFFFF0000
    rounded[np.isnan(values)] = 0x7FC00000
    return np.reshape(rounded.view("<f4"), array.shape)


def _slice_of(tensor: Any, start: int, stop: int) -> Any:
    """Flattens only the rows that it needs, since that copies a tensor that is not contiguous."""
    if isinstance(tensor, LazyTensor):
        return tensor.read(start, stop)
    if len(tensor.shape) < 2:
        return tensor.reshape(-1)[start:stop]
    row = math.prod(tensor.shape[1:])
    first, last = start // row, (stop - 1) // row
    rows = tensor[first] if first == last else tensor[first : last + 1].reshape(-1)
    return _slice_of(rows, start - first * row, stop - first * row)


def dtype_of(tensor: Any) -> np.dtype[Any] | None:
    """Returns None for a type in which no tensor passes to or from the command."""
    return AS_THEY_ARE.get(name_of(tensor.dtype))


def memory_of(tensor: Any) -> NDArray[Any]:
    """Views a tensor of PyTorch that is on the CPU. Unlike numpy(), DLPack leaves it free to be resized."""
    return np.from_dlpack(tensor.view(sys.modules["torch"].int16) if dtype_of(tensor) is BFLOAT16 else tensor)


def name_of(dtype: Any) -> str:
    return str(getattr(dtype, "__name__", dtype)).removeprefix("torch.")


def of_floats(tensors: _tensors.Tensors) -> Update:
    """Types of 16 bits stay as they are, and the others become float32."""
    update = {}
    for name, given in tensors.items():
        _tensors.check_floating(name, given)
        is_sliced = isinstance(given, LazyTensor) or hasattr(given, "detach")
        if not _tensors.is_whole(given):
            raise BadUpdate(
                f'tensor "{name}" is sparse, sharded or offloaded: give it whole, or as a LazyTensor'
            )
        tensor = given if is_sliced else _tensors.to_numpy(given)
        update[name] = Outgoing(name, tensor, AS_THEY_ARE.get(name_of(tensor.dtype), FLOAT32))
    return update


def of_integers(tensors: _tensors.Tensors) -> Update:
    return of_arrays(_tensors.to_int64(tensors))


def of_local(tensors: _tensors.Tensors) -> Update:
    """Is for tensors of any type that stay at the bank. The usual floats are not copied either."""
    update = {}
    for name, tensor in tensors.items():
        is_sliced = isinstance(tensor, LazyTensor) or hasattr(tensor, "detach")
        if is_sliced and _tensors.is_whole(tensor) and dtype_of(tensor) is not None:
            dtype = FLOAT32 if dtype_of(tensor) is BFLOAT16 else AS_THEY_ARE[name_of(tensor.dtype)]
            update[name] = Outgoing(name, tensor, dtype)
        else:
            update |= of_arrays({name: _tensors.to_storable(name, tensor)})
    return update


def of_arrays(arrays: Mapping[str, NDArray[Any]]) -> Update:
    return {name: Outgoing(name, array, array.dtype) for name, array in arrays.items()}


def clip(update: Update, bound: float, bank: str) -> Update:
    """Logs what is beyond the bound, and clips it as it is read. Infinity stays, to be refused."""
    clipped = dict(update)
    for name in (name for name, outgoing in update.items() if not outgoing.is_within(bound)):
        clipped[name] = replace(update[name], dtype=FLOAT32, limit=bound)
        array = _tensors.to_float32({name: update[name].tensor})[name]
        if not (beyond := np.abs(array[np.isfinite(array) & (np.abs(array) > np.float32(bound))])).size:
            continue
        if array.min() <= _tensors.MASKED_OUT and len(np.unique(array)) <= 2:
            raise BadUpdate(
                f'tensor "{name}" has {array.min():g}, and clipping a mask to {bound:g} would ruin it: '
                "keep it private, at the bank"
            )
        if _tensors.is_any_statistic(name):
            raise BadUpdate(
                f'tensor "{name}" has {beyond.max():g}, and clipping a running statistic to {bound:g} would '
                "ruin batch normalization: keep it at the bank, as SharedBase does"
            )
        log.warning(
            '%s clipped %d of the %d values of "%s" to the bound of %g; the largest was %g',
            *(bank, beyond.size, array.size, name, bound, beyond.max()),
        )
    return clipped


class File:
    """An update as a safetensors file, of which only the bytes that are asked for ever exist."""

    def __init__(self, update: Update, metadata: Mapping[str, str] | None = None) -> None:
        header = np.frombuffer(_stream.header_of(update, metadata), np.uint8)
        self._parts = [Outgoing(_stream.METADATA, header, header.dtype), *update.values()]
        self._starts = [0, *accumulate(part.nbytes for part in self._parts)]
        self.size = self._starts[-1]

    def read(self, offset: int, count: int) -> Iterator[memoryview]:
        end = offset + count
        while offset < end:
            index = bisect_right(self._starts, offset) - 1
            part, length = self._parts[index], min(end, self._starts[index + 1]) - offset
            first, skipped = divmod(offset - self._starts[index], part.dtype.itemsize)
            values = part.read(first, first + (skipped + length - 1) // part.dtype.itemsize + 1)
            yield _stream.memory_of(values)[skipped : skipped + length]
            offset += length
