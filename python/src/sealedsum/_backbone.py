"""The private tensors that training leaves alone, such as a frozen pretrained model.

The program makes them again at each start, so the checkpoint has only their hashes, to notice when the
program makes others. A file beside it has the smaller tensors themselves.
"""

import hashlib
import math
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from sealedsum import _checkpoint, _storable, _tensors, _values
from sealedsum._checkpoint import Checkpoint
from sealedsum._records import Model
from sealedsum._roles import Role, Roles
from sealedsum._tensors import Tensors
from sealedsum.errors import CheckpointError

HASH = "sha256/"
KEPT_BYTES = 32 << 20
"""So many bytes of the tensors themselves are kept too, once, in case the program made them at random."""


class Backbone:
    """A model has one if it has frozen private parameters. Its private buffers then belong to that too."""

    def __init__(self, checkpoint: Path, roles: Roles, private: list[str]) -> None:
        self.path, self._roles = checkpoint.with_suffix(".frozen.safetensors"), roles
        self._frozen = [name for name in private if roles.of[name] is Role.FROZEN]
        names = [name for name in private if roles.of[name] is not Role.TRAINED] if self._frozen else []
        self._hashes = {name: hash_of(roles.tensors[name]) for name in names}
        self._glances = {name: _glance(roles.tensors[name]) for name in names}
        self._is_recorded = False

    def __contains__(self, name: str) -> bool:
        return name in self._hashes

    def note_trained(self, names: Iterable[str], recorded: dict[str, bytes]) -> None:
        """These tensors were not as the program made them even at first sight, so they must be saved."""
        for name in self._glances.keys() & names:
            del self._glances[name]
            self._hashes[name] = recorded.get(name, self._hashes[name])

    def first_hash(self, name: str) -> bytes:
        return self._hashes.get(name) or hash_of(self._roles.tensors[name])

    def _in_use(self, hashes: dict[str, bytes]) -> dict[str, bytes]:
        return {n: one for n, one in hashes.items() if not (self._roles.has_adapters and is_replaced(n))}

    def unchanged(self, model: Tensors) -> set[str]:
        """Returns the tensors that are still as the program made them. Only one that looks new is hashed."""
        for name, before in list(self._glances.items()):
            now = _glance(model[name])
            if now == before or hash_of(model[name]) == self._hashes[name]:
                self._glances[name] = now
            else:
                del self._glances[name]
        return set(self._glances)

    def hashes(self) -> Model:
        """Returns what must be saved with the head."""
        return {HASH + name: np.frombuffer(digest, np.uint8) for name, digest in self._hashes.items()}

    def check(self, recorded: dict[str, bytes], left_out: Iterable[str]) -> None:
        """Compares the private tensors that the checkpoint leaves out with those of the last program."""
        now = self._in_use({name: self.first_hash(name) for name in left_out})
        others = [name for name in now if now[name] != recorded.get(name)]
        consent = consent_file(self.path, (now[name] for name in others))
        if recorded and others and not consent.exists():
            raise CheckpointError(
                f'frozen "{others[0]}" is not the one with which the saved head was trained. If the program '
                f"makes it at random, use a seed, or load it from {self.path}, which has the smaller frozen "
                f"tensors. If you mean to go on with the new one, create the empty file {consent}"
            )

    def record(self, model: Tensors, check: Callable[[], None]) -> None:
        """Writes the file, once in a program's life, and only if it would have other hashes."""
        if self._is_recorded:
            return
        with suppress(CheckpointError):
            recorded = hashes_in(_checkpoint.read(self.path))
            self._is_recorded = self._in_use(recorded) == self._in_use(self._hashes)
        if not self._is_recorded:
            _checkpoint.keep_copy(self.path)
            _checkpoint.write(self.path, Checkpoint(0, self.hashes() | self._smallest(model)), check)
            self._is_recorded = True

    def _smallest(self, model: Tensors) -> Model:
        kept, room = {}, KEPT_BYTES
        for name in sorted(self._glances, key=lambda name: math.prod(_tensors.shape(model[name]))):
            if math.prod(_tensors.shape(model[name])) > room:
                break
            array = _storable.to_array(model[name])
            if (room := room - array.nbytes) < 0:
                break
            kept[name] = array
        return kept


def hashes_in(saved: Checkpoint | None) -> dict[str, bytes]:
    """Returns the hashes of the tensors beside which a saved head was trained."""
    tensors = saved.tensors if saved else {}
    return {name.removeprefix(HASH): tensors[name].tobytes() for name in tensors if name.startswith(HASH)}


def consent_file(beside: Path, hashes: Iterable[bytes]) -> Path:
    """Its name depends on the new values, so the consent holds for no later ones."""
    return beside.with_suffix(f".accept-{hashlib.sha256(b''.join(hashes)).hexdigest()[:8]}")


def is_replaced(name: str) -> bool:
    """PEFT trains and uses a copy of such a layer, which is often a classifier that starts at random."""
    return "original_module" in name.split(".")


def hash_of(tensor: Any) -> bytes:
    if str(getattr(tensor, "dtype", "")) in ("torch.float32", "torch.bfloat16") and not _storable.is_packed(
        tensor
    ):
        kind, parts = (
            ("<f4", tuple(tensor.shape)),
            _values.blocks(tensor.detach()),
        )  # These need no whole copy.
    else:
        array = np.asarray(_storable.to_array(tensor), order="C")
        kind, parts = (array.dtype.str, array.shape), iter([array])
    digest = hashlib.sha256(repr(kind).encode())
    for part in parts:
        digest.update(part.reshape(-1).view(np.uint8).data)
    return digest.digest()


def _glance(tensor: Any) -> object:
    """Returns something that changes with a tensor, and costs less than the forward pass does.

    PyTorch counts writes, but not those through `.data`, so the bits are added up too, on their own device.
    """
    if hasattr(tensor, "detach"):
        with suppress(RuntimeError):  # Its bytes do not make whole words.
            words = tensor.detach().reshape(-1).view(sys.modules["torch"].int64)
            return tensor._version, tensor.shape, int(words.sum())
    return object()
