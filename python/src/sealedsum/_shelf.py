"""Keeps the copies of a large model on disk. Each file has an AES-256-GCM key of its own."""

import math
import os
import tempfile
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from sealedsum import _stream, _values
from sealedsum._checkpoint import writing_in
from sealedsum._values import BLOCK, Base, Block, Measured
from sealedsum.errors import CheckpointError

MOST_IN_MEMORY = 1 << 24
"""A bank has up to five copies of its base, which is 320 MiB with this many values."""
MOST_UNWRITTEN = 16
KEY_BYTES, NONCE_BYTES, TAG_BYTES = 32, 12, 16


class SealedFile:
    """Blocks are only appended, and each one's offset is its nonce."""

    def __init__(self, file: IO[bytes], key: bytes | None = None) -> None:
        """With a key, the file is only to be read. It stays open for as long as any of its tensors lives."""
        self.key = key or os.urandom(KEY_BYTES)
        self._cipher, self._file, self.size = AESGCM(self.key), os.dup(file.fileno()), 0
        weakref.finalize(self, os.close, self._file)

    @contextmanager
    def appending(self) -> Iterator[Callable[[Block], None]]:
        """Yields a function that appends a block. Another thread writes it, while the next is made."""
        pending = deque[Future[None]]()

        def append(block: Block) -> None:
            offset, self.size = self.size, self.size + block.nbytes + TAG_BYTES
            plain = _stream.memory_of(np.ascontiguousarray(block))
            sealed = self._cipher.encrypt(offset.to_bytes(NONCE_BYTES, "big"), plain, None)
            pending.append(writer.submit(self._write, memoryview(sealed), self.size))
            if len(pending) > MOST_UNWRITTEN:
                pending.popleft().result()

        with ThreadPoolExecutor(1) as writer:
            yield append
            for write in pending:
                write.result()

    def _write(self, rest: memoryview, end: int) -> None:
        while rest:
            rest = rest[os.pwrite(self._file, rest, end - len(rest)) :]

    def add(self, tensor: Any) -> Measured:
        offset, extent = self.size, (0.0, 0.0)
        with self.appending() as append:
            for block in _values.blocks(tensor):
                append(block)
                extent = _values.widened(extent, block)
        return self.tensor(offset, tensor.shape, extent)

    def tensor(self, offset: int, shape: Sequence[int], extent: tuple[float, float]) -> Measured:
        size = math.prod(shape)

        def read(start: int, stop: int) -> Block:
            parts = []
            for index in range(start // BLOCK, math.ceil(stop / BLOCK)):
                first = index * BLOCK
                block = self._block(offset + index * (4 * BLOCK + TAG_BYTES), min(BLOCK, size - first))
                parts.append(block[max(start - first, 0) : stop - first])
            return parts[0] if len(parts) == 1 else np.concatenate([np.empty(0, np.float32), *parts])

        return Measured(tuple(shape), read, extent=extent)

    def _block(self, offset: int, count: int) -> Block:
        sealed = os.pread(self._file, 4 * count + TAG_BYTES, offset)
        try:
            return np.frombuffer(
                self._cipher.decrypt(offset.to_bytes(NONCE_BYTES, "big"), sealed, None), "<f4"
            )
        except InvalidTag:
            raise CheckpointError(
                "the state folder's disk has damaged a copy of the model: check it, and restart"
            ) from None


class Shelf:
    """Holds copies of a model: in memory if it is small, and otherwise in files that have no name."""

    def __init__(self, folder: Path, values: int) -> None:
        self._folder, self.is_on_disk = folder, values > MOST_IN_MEMORY

    def _new_file(self) -> SealedFile:
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.TemporaryFile(dir=self._folder) as file:
            return SealedFile(file)

    def keep(self, tensors: Iterable[tuple[str, Any]]) -> Base:
        """Returns float32 copies, made one after another."""
        with writing_in(self._folder):
            copy = self._new_file().add if self.is_on_disk else _values.whole
            return {name: copy(tensor) for name, tensor in tensors}

    def to_fill(self, tensors: dict[str, Any]) -> Iterator[memoryview]:
        """Is `_stream.to_fill`, for a model that is on disk."""
        file = self._new_file()
        for entry in (yield from _stream.read_header()):
            if entry.type_name != "F32":
                yield from _stream.hand_over(entry, tensors.__setitem__)
                continue
            offset, extent, size = file.size, (0.0, 0.0), math.prod(entry.shape)
            with writing_in(self._folder), file.appending() as append:
                for start in range(0, size, BLOCK):
                    block = np.empty(min(BLOCK, size - start), np.float32)
                    yield _stream.memory_of(block)
                    append(block)
                    extent = _values.widened(extent, block)
            tensors[entry.name] = file.tensor(offset, entry.shape, extent)
