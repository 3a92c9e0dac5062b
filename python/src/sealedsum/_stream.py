"""A safetensors file as a run of buffers, so that a model passes to and from the command with no copy.

The library has no such form: it builds the whole file in memory, and copies each tensor out of one.
"""

import json
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Model

DTYPES: dict[str, np.dtype[Any]] = {"F32": np.dtype("<f4"), "I64": np.dtype("<i8")}
NAMES = {dtype: name for name, dtype in DTYPES.items()}


def to_send(arrays: Model) -> Iterator[memoryview]:
    """Yields the header, and then the arrays' own memory. They must be contiguous."""
    header, start = {}, 0
    for name, array in arrays.items():
        end = start + array.nbytes
        header[name] = {"dtype": NAMES[array.dtype], "shape": array.shape, "data_offsets": [start, end]}
        start = end
    text = json.dumps(header).encode()
    yield memoryview(len(text).to_bytes(8, "little") + text)
    yield from map(_memory_of, arrays.values())


def to_fill(arrays: Model) -> Iterator[memoryview]:
    """Yields buffers for the command's output, and then adds its tensors to arrays.

    Each buffer must be full before the next is asked for.
    """
    length = bytearray(8)
    yield memoryview(length)
    text = bytearray(int.from_bytes(length, "little"))
    yield memoryview(text)
    header = json.loads(text)
    # One large block goes back to the system when it is dropped. Many small ones may not.
    block = np.empty(max(entry["data_offsets"][1] for entry in header.values()), np.uint8)
    yield block.data
    for name, entry in header.items():
        start, end = entry["data_offsets"]
        arrays[name] = block[start:end].view(DTYPES[entry["dtype"]]).reshape(entry["shape"])


def _memory_of(array: NDArray[Any]) -> memoryview:
    return array.reshape(-1).view(np.uint8).data


class Buffers:
    """A place in a run of buffers, as they are sent or filled."""

    def __init__(self, buffers: Iterator[memoryview]) -> None:
        self._buffers = filter(None, buffers)  # An empty one would look like the end.
        self.rest = memoryview(b"")
        """What is left of the present buffer. It is empty only after the last."""
        self.advance(0)

    def advance(self, count: int) -> None:
        self.rest = self.rest[count:] or next(self._buffers, memoryview(b""))
