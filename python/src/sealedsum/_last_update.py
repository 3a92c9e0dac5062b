"""The bank's last update, which it trains on from if that reaches no round. It is kept encrypted.

The executable does that, with AES-256-GCM and a key that it derives from the bank's own private key.
"""

from collections.abc import Callable, Iterator

import numpy as np
import safetensors.numpy

from sealedsum import _checkpoint
from sealedsum._bank import Bank
from sealedsum._checkpoint import Checkpoint
from sealedsum._command import Command, flags
from sealedsum.errors import CheckpointError, VerificationFailed

ROUND_BYTES = 8


class LastUpdate:
    def __init__(self, bank: Bank) -> None:
        self.path = bank.checkpoint.with_suffix(".last-update")
        self._args = ["state-cipher", *flags(kit=bank.kit, purpose=f"last update 2 of {bank.model}")]

    def write(self, update: Checkpoint, check: Callable[[], None]) -> None:
        tensors = {name: np.asarray(array, order="C") for name, array in update.tensors.items()}
        parts = [update.round.to_bytes(ROUND_BYTES, "big"), safetensors.numpy.save(tensors)]
        _checkpoint.replace(self.path, _pipe_through(self._args, parts), check)

    def read(self) -> Checkpoint | None:
        try:
            content = self.path.read_bytes()
        except FileNotFoundError:
            return None
        except OSError as error:
            raise CheckpointError(f"cannot read {self.path}: {error}") from error
        try:
            plain = _pipe_through([*self._args, "--decrypt"], [content])
        except VerificationFailed as error:
            raise CheckpointError(f"{self.path} is damaged, or is another kit's") from error
        round = int.from_bytes(plain[:ROUND_BYTES], "big")
        return Checkpoint(round, safetensors.numpy.load(plain[ROUND_BYTES:]))


def _pipe_through(args: list[str], parts: list[bytes]) -> bytes:
    length, result = bytearray(8), bytearray()

    def output() -> Iterator[memoryview]:
        yield memoryview(length)
        result.extend(bytes(int.from_bytes(length, "big")))
        yield memoryview(result)

    with Command(args, output=output()) as command:
        command.result(map(memoryview, parts))
    return bytes(result)
