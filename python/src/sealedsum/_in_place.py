"""Writes a round's result into the caller's own tensors, a few MB at a time."""

import ctypes
import math
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from sealedsum import _ranges, _stream, _tensors
from sealedsum._stream import BLOCK_VALUES, Entry
from sealedsum._tensors import Tensors
from sealedsum._waiting import log
from sealedsum.errors import BadRequest


def targets(tensors: Tensors, shapes: Mapping[str, tuple[int, ...]], needed: Tensors) -> dict[str, Any]:
    """Returns the tensors that have those names, or refuses before any is written."""
    found = _tensors.find_some(shapes, tensors)
    if lacking := (shapes.keys() & needed.keys()) - found.keys():
        raise BadRequest(f'into has no tensor "{min(lacking)}": give it every shared tensor, or use each=')
    for name, own in found.items():
        tensor = tensors[own]
        is_writable = tensor.flags.writeable if isinstance(tensor, np.ndarray) else hasattr(tensor, "copy_")
        if not is_writable or not _tensors.is_whole(tensor):
            raise BadRequest(f'tensor "{own}" cannot be written in place: use each=, or Aggregate.like')
        if _tensors.shape(tensor) != shapes[name]:
            raise BadRequest(
                f'tensor "{own}" has shape {_tensors.shape(tensor)}, but must have {shapes[name]}'
            )
    return {name: tensors[own] for name, own in found.items()}


def check_types(shared: Tensors, summed: bool) -> None:
    for name, tensor in shared.items():
        if not (str(tensor.dtype) in ("int64", "torch.int64") if summed else _tensors.is_floating(tensor)):
            wanted = "int64" if summed else "floating-point"
            raise BadRequest(f'tensor "{name}" is {tensor.dtype}, and must be {wanted} to hold the result')


def narrow_type(tensors: Iterable[Any]) -> str | None:
    """Returns the type of 16 bits that all the floating-point tensors have, if there is one."""
    types = {_ranges.name_of(getattr(one, "dtype", "")) for one in tensors if _tensors.is_floating(one)}
    return types.pop() if types in ({"bfloat16"}, {"float16"}) else None


class Overwriting:
    """Keeps tensors that have only part of a round's result from passing for a model.

    Before the first is written, each gets a last value that no update may have, which only its last block
    replaces. That holds even if the process is killed, and its tensors are a file or shared memory.
    Training might never touch that value, so leaving the `with` block spoils all of an unfinished tensor.
    """

    def __init__(self) -> None:
        self._unfinished: dict[str, Any] = {}

    def __enter__(self) -> "Overwriting":
        return self

    def __exit__(self, *_: object) -> None:
        if self._unfinished:
            log.error("a fetch was cut short, so the tensors that it had not finished are void: fetch again")
        for tensor in self._unfinished.values():
            _view_of(tensor)[...] = _void_for(tensor)

    def begin(self, shared: Tensors) -> None:
        for name, tensor in shared.items():
            _view_of(tensor)[(slice(-1, None),) * len(tensor.shape)] = _void_for(tensor)
            self._unfinished[name] = tensor

    def fill(self, tensor: Any, entry: Entry) -> Iterator[memoryview]:
        yield from _fill(_view_of(tensor), entry)
        self._unfinished.pop(entry.name, None)


def _view_of(tensor: Any) -> Any:
    return np.asarray(tensor) if isinstance(tensor, np.ndarray) else tensor.detach()


def _void_for(tensor: Any) -> float:
    return math.nan if _tensors.is_floating(tensor) else np.iinfo(np.int64).max


def _memory_of(view: Any, dtype: np.dtype[Any]) -> memoryview | None:
    """Returns the tensor's own bytes, if values of a type can be read straight into them."""
    if _ranges.dtype_of(view) is None or _ranges.dtype_of(view) != dtype:
        return None
    if isinstance(view, np.ndarray):
        return _stream.memory_of(view) if view.flags.c_contiguous else None
    if (
        type(view) is not sys.modules["torch"].Tensor
        or not view.is_cpu
        or not view.is_contiguous()
        or view.is_neg()
    ):
        return None
    view.view(-1)[:0] = 0  # Autograd must know that it changes.
    return memoryview((ctypes.c_char * view.nbytes).from_address(view.data_ptr())).cast("B")


def _fill(view: Any, entry: Entry) -> Iterator[memoryview]:
    """Yields buffers for a tensor's values. It goes by rows, since a view may have no flat form."""
    size = int(np.prod(view.shape, dtype=np.int64))
    if size and (memory := _memory_of(view, entry.dtype)):
        yield memory
        return
    if size > BLOCK_VALUES:
        rows = BLOCK_VALUES // (size // len(view))
        for first in range(0, len(view), max(rows, 1)):
            yield from _fill(view[first : first + rows] if rows else view[first], entry)
        return
    raw = np.empty(size * entry.dtype.itemsize, np.uint8)
    yield raw.data
    values = entry.decode(raw).reshape(tuple(view.shape))
    if isinstance(view, np.ndarray):
        view[...] = values
    else:
        view.copy_(sys.modules["torch"].from_numpy(values))
