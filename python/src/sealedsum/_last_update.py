"""The bank's last update, which it trains on from if that reaches no round. It is kept encrypted.

The standard library has no cipher, so this uses SHAKE-256 of a key and a fresh nonce as a key stream, and
then HMAC-SHA-256. The file is the MAC, the nonce, and the encrypted round and tensors.
"""

import hashlib
import hmac
import secrets

import numpy as np
import safetensors.numpy

from sealedsum import _checkpoint
from sealedsum._bank import Bank
from sealedsum._checkpoint import Checkpoint
from sealedsum.errors import CheckpointError

MAC_BYTES, NONCE_BYTES, ROUND_BYTES = 32, 32, 8


class LastUpdate:
    def __init__(self, bank: Bank) -> None:
        self._bank, self.path = bank, bank.checkpoint.with_suffix(".last-update")
        self._older = bank.checkpoint.with_suffix(".last-update.safetensors")  # It was not encrypted.

    def write(self, update: Checkpoint) -> None:
        tensors = {name: np.asarray(array, order="C") for name, array in update.tensors.items()}
        plain = update.round.to_bytes(ROUND_BYTES, "big") + safetensors.numpy.save(tensors)
        (stream_key, mac_key), nonce = self._keys(), secrets.token_bytes(NONCE_BYTES)
        sealed = nonce + _apply_stream(stream_key, nonce, plain)
        _checkpoint.replace(self.path, hmac.digest(mac_key, sealed, "sha256") + sealed)
        self._older.unlink(missing_ok=True)

    def read(self) -> Checkpoint | None:
        try:
            content = self.path.read_bytes()
        except FileNotFoundError:
            return _checkpoint.read(self._older)
        except OSError as error:
            raise CheckpointError(f"cannot read {self.path}: {error}") from error
        stream_key, mac_key = self._keys()
        mac, sealed = content[:MAC_BYTES], content[MAC_BYTES:]
        if not hmac.compare_digest(mac, hmac.digest(mac_key, sealed, "sha256")):
            raise CheckpointError(f"{self.path} is damaged, or the bank has new private keys")
        plain = _apply_stream(stream_key, sealed[:NONCE_BYTES], sealed[NONCE_BYTES:])
        round = int.from_bytes(plain[:ROUND_BYTES], "big")
        return Checkpoint(round, safetensors.numpy.load(plain[ROUND_BYTES:]))

    def _keys(self) -> tuple[bytes, bytes]:
        """They are derived each time, since the bank may get new private keys while its program runs."""
        keys = hmac.digest(self._bank._state_key(), f"last update 1 of {self._bank.model}".encode(), "sha512")
        return keys[:32], keys[32:]


def _apply_stream(key: bytes, nonce: bytes, data: bytes) -> bytes:
    stream = hashlib.shake_256(key + nonce).digest(len(data))
    return (np.frombuffer(data, np.uint8) ^ np.frombuffer(stream, np.uint8)).tobytes()
