"""The bank's last update, which it trains on from if that reaches no round. It is kept encrypted.

The executable does that, with AES-256-GCM and a key that it derives from the bank's own private key.
Large or lazy tensors come first in the file, as `SealedFile` writes them. The part that the
executable encrypts then has their key and their places, and is followed by its own offset and by `LARGE`.
"""

import json
import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import IO, Any

import numpy as np
import safetensors.numpy
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from sealedsum import _checkpoint, _values
from sealedsum._bank import Bank
from sealedsum._checkpoint import Checkpoint
from sealedsum._command import flags
from sealedsum._records import Model
from sealedsum._shelf import KEY_BYTES, NONCE_BYTES, SealedFile
from sealedsum._waiting import log
from sealedsum.errors import CheckpointError, VerificationFailed

ROUND_BYTES = OFFSET_BYTES = 8
LARGE = b"sealedsum-last-update-3"
INDEX = "sealed-blocks/"
MOST_PIPED = 1 << 14
"""A larger tensor is quicker to encrypt here than to copy to the executable and back."""


class LastUpdate:
    SUFFIX, PURPOSE = ".last-update", "last update 2"

    def __init__(self, bank: Bank) -> None:
        self.path = bank.checkpoint.with_suffix(self.SUFFIX)
        purpose = f"{self.PURPOSE} of {bank.model}"
        self._cipher = partial(bank._run, "state-cipher", *flags(kit=bank.kit, purpose=purpose))

    def write(self, update: Checkpoint, check: Callable[[], None] | None = None) -> None:
        _checkpoint.replace(self.path, lambda file: self._write(file, update), check)

    def _write(self, file: IO[bytes], update: Checkpoint) -> None:
        blocks, small, places = SealedFile(file), {}, {}
        for name, tensor in update.tensors.items():
            if isinstance(tensor, np.ndarray) and tensor.size <= MOST_PIPED:
                small[name] = np.asarray(tensor, order="C")
            else:
                places[name] = blocks.size, tensor.shape, isinstance(tensor, np.ndarray)
                blocks.add(tensor)
        if places:
            small[INDEX] = np.frombuffer(json.dumps([blocks.key.hex(), places]).encode(), np.uint8)
        file.seek(blocks.size)
        file.write(self._pipe(update.round.to_bytes(ROUND_BYTES, "big") + safetensors.numpy.save(small)))
        if places:
            file.write(blocks.size.to_bytes(OFFSET_BYTES, "big") + LARGE)

    def read(self) -> Checkpoint | None:
        try:
            with self.path.open("rb") as file:
                return self._read(file)
        except FileNotFoundError:
            return None
        except OSError as error:
            raise CheckpointError(f"cannot read {self.path}: {error}") from error
        except VerificationFailed as error:
            raise CheckpointError(f"{self.path} is damaged, or is another kit's") from error

    def read_if_sound(self) -> Checkpoint | None:
        with suppress(CheckpointError):
            return self.read()
        return None

    def _read(self, file: IO[bytes]) -> Checkpoint:
        start, end = 0, file.seek(0, os.SEEK_END)
        file.seek(max(end - OFFSET_BYTES - len(LARGE), 0))
        if (tail := file.read()).endswith(LARGE):
            end -= len(tail)
            start = min(int.from_bytes(tail[:OFFSET_BYTES], "big"), end)
        file.seek(start)
        plain = self._pipe(file.read(end - start), "--decrypt")
        tensors: dict[str, Any] = safetensors.numpy.load(plain[ROUND_BYTES:])
        if INDEX in tensors:
            key, places = json.loads(tensors.pop(INDEX).tobytes())
            blocks = SealedFile(file, bytes.fromhex(key))
            for name, (offset, shape, was_in_memory) in places.items():
                unmeasured = _values.mapped(np.asarray, blocks.tensor(offset, shape, (0, 0)))
                if was_in_memory:
                    tensors[name] = _values.whole(unmeasured)
                else:  # Measuring a tensor also finds any damage now.
                    tensors[name] = blocks.tensor(offset, shape, _values.extent(unmeasured))
        return Checkpoint(int.from_bytes(plain[:ROUND_BYTES], "big"), tensors)

    def _pipe(self, given: bytes, *more: str) -> bytes:
        length, result = bytearray(8), bytearray()

        def output() -> Iterator[memoryview]:
            yield memoryview(length)
            result.extend(bytes(int.from_bytes(length, "big")))
            yield memoryview(result)

        self._cipher(*more, given=given, output=output())
        return bytes(result)


class Start(LastUpdate):
    """The initial weights, which are kept in the same way until the bank has loaded a round."""

    SUFFIX, PURPOSE = ".start", "start"


class Adopted(LastUpdate):
    """What the bank knows of the last base that it adopted. See `Judge`."""

    SUFFIX, PURPOSE = ".adopted", "adopted base"


class SealedPart(LastUpdate):
    """Some tensors of a checkpoint, which are encrypted under a key of their own."""

    PURPOSE, PREFIX = "part of a head", "sealed/"

    def seal(self, tensors: Model) -> Model:
        key = os.urandom(KEY_BYTES)
        sealed = {self.PREFIX: self._pipe(key)}
        for name, array in tensors.items():
            plain, nonce = (
                safetensors.numpy.save({name: np.asarray(array, order="C")}),
                os.urandom(NONCE_BYTES),
            )
            sealed[self.PREFIX + name] = nonce + AESGCM(key).encrypt(nonce, plain, None)
        return {name: np.frombuffer(content, np.uint8) for name, content in sealed.items()}

    def open(self, tensors: Model) -> Model:
        """Returns a checkpoint's tensors with those decrypted."""
        opened = {name: array for name, array in tensors.items() if not name.startswith(self.PREFIX)}
        try:
            cipher = AESGCM(self._pipe(tensors[self.PREFIX].tobytes(), "--decrypt"))
        except VerificationFailed:  # The rest of the head must not be lost with a kit.
            log.warning(
                "another model's layers in the saved head are under an earlier kit's key, and are lost"
            )
            return opened
        for name in tensors.keys() - opened.keys() - {self.PREFIX}:
            nonce, sealed = tensors[name][:NONCE_BYTES].tobytes(), tensors[name][NONCE_BYTES:].tobytes()
            opened |= safetensors.numpy.load(cipher.decrypt(nonce, sealed, None))
        return opened
