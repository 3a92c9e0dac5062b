"""A safetensors file as a run of buffers, so that a model passes to and from the command with no copy.

The library has no such form: it builds the whole file in memory, and copies each tensor out of one.
"""

import json
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Model

METADATA = "__metadata__"
DTYPES: dict[str, np.dtype[Any]] = {
    f"{kind.upper()}{8 * size}": np.dtype(f"<{kind}{size}")
    for kind, sizes in {"f": (2, 4, 8), "i": (1, 2, 4, 8), "u": (1, 2, 4, 8), "c": (8,)}.items()
    for size in sizes
} | {"BOOL": np.dtype(bool)}
NAMES = {dtype: name for name, dtype in DTYPES.items()}


def header_of(tensors: Mapping[str, Any], metadata: Mapping[str, str] | None = None) -> memoryview:
    """Returns the start of a file. Each tensor needs only a shape, and one of `DTYPES`."""
    header: dict[str, Any] = {METADATA: metadata} if metadata else {}
    start = 0
    for name, array in tensors.items():
        end = start + array.nbytes
        header[name] = {"dtype": NAMES[array.dtype], "shape": array.shape, "data_offsets": [start, end]}
        start = end
    text = json.dumps(header).encode()
    return memoryview(len(text).to_bytes(8, "little") + text)


def to_send(arrays: Model, metadata: Mapping[str, str] | None = None) -> Iterator[memoryview]:
    """Yields the header, and then the arrays' own memory. They must be contiguous."""
    yield header_of(arrays, metadata)
    yield from map(memory_of, arrays.values())


def to_fill(arrays: Model) -> Iterator[memoryview]:
    """Yields buffers for the command's output, and then adds its tensors to arrays.

    Each buffer must be full before the next is asked for.
    """
    length = bytearray(8)
    yield memoryview(length)
    text = bytearray(int.from_bytes(length, "little"))
    yield memoryview(text)
    header = json.loads(text)
    header.pop(METADATA, None)
    # One large block goes back to the system when it is dropped. Many small ones may not.
    block = np.empty(max(entry["data_offsets"][1] for entry in header.values()), np.uint8)
    yield block.data
    for name, entry in header.items():
        start, end = entry["data_offsets"]
        if entry["dtype"] == "BF16":  # NumPy lacks it. It is the upper half of a float32.
            widened = block[start:end].view("<u2").astype(np.uint32) << 16
            arrays[name] = widened.view(np.float32).reshape(entry["shape"])
        elif entry["dtype"] in DTYPES:  # Only a local tensor that the command was given can have another.
            arrays[name] = block[start:end].view(DTYPES[entry["dtype"]]).reshape(entry["shape"])


def memory_of(array: NDArray[Any]) -> memoryview:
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
