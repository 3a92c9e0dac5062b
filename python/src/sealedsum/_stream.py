"""A safetensors file as a run of buffers, so that a model passes to and from the command with no copy.

The library has no such form: it builds the whole file in memory, and copies each tensor out of one.
"""

import json
from collections.abc import Callable, Generator, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Model

METADATA = "__metadata__"
BLOCK_VALUES = 1 << 20
BFLOAT16 = np.dtype([("bfloat16", "<u2")])
"""NumPy lacks that type. It is the upper half of a float32."""
DTYPES: dict[str, np.dtype[Any]] = {
    f"{kind.upper()}{8 * size}": np.dtype(f"<{kind}{size}")
    for kind, sizes in {"f": (2, 4, 8), "i": (1, 2, 4, 8), "u": (1, 2, 4, 8), "c": (8,)}.items()
    for size in sizes
} | {"BOOL": np.dtype(bool), "BF16": BFLOAT16}
NAMES = {dtype: name for name, dtype in DTYPES.items()}


def from_bfloat16(raw: NDArray[Any]) -> NDArray[np.float32]:
    return np.asarray(np.left_shift(raw.view("<u2"), 16, dtype=np.uint32)).view(np.float32)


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


class Entry(NamedTuple):
    """What a header says of one tensor."""

    name: str
    type_name: str
    shape: tuple[int, ...]
    start: int
    end: int

    @property
    def is_known(self) -> bool:
        """Only a local tensor that the command was given can have a type that is not."""
        return self.type_name in DTYPES

    @property
    def dtype(self) -> np.dtype[Any]:
        return DTYPES[self.type_name]

    def decode(self, raw: NDArray[np.uint8]) -> NDArray[Any]:
        if self.dtype == BFLOAT16:
            return from_bfloat16(raw)
        return raw.view(self.dtype)


def read_header(metadata: dict[str, str] | None = None) -> Generator[memoryview, None, list[Entry]]:
    """Yields buffers for the start of the command's output, and returns its tensors in the order they come.

    Each buffer must be full before the next is asked for. The file's metadata is added to metadata.
    """
    length = bytearray(8)
    yield memoryview(length)
    text = bytearray(int.from_bytes(length, "little"))
    yield memoryview(text)
    header = json.loads(text)
    found = header.pop(METADATA, {})
    if metadata is not None:
        metadata.update(found)
    entries = [Entry(name, e["dtype"], tuple(e["shape"]), *e["data_offsets"]) for name, e in header.items()]
    return sorted(entries, key=lambda entry: entry.start)


def to_fill(arrays: Model) -> Iterator[memoryview]:
    """Yields buffers for all of the command's output, and then adds its tensors to arrays."""
    entries = yield from read_header()
    # One large block goes back to the system when it is dropped. Many small ones may not.
    block = np.empty(max(entry.end for entry in entries), np.uint8)
    yield block.data
    for entry in entries:
        if entry.is_known:
            arrays[entry.name] = entry.decode(block[entry.start : entry.end]).reshape(entry.shape)


def hand_over(entry: Entry, take: Callable[[str, NDArray[Any]], object]) -> Iterator[memoryview]:
    """Yields a buffer for one tensor, and then gives that away."""
    raw = np.empty(entry.end - entry.start, np.uint8)
    yield raw.data
    if entry.is_known:
        take(entry.name, entry.decode(raw).reshape(entry.shape))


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
