"""The private tensors that training leaves alone, such as a frozen pretrained model.

The program makes them again at each start, so the checkpoint has only their hashes, to notice when the
program makes others. A file beside it has the smaller tensors themselves.
"""

import glob
import hashlib
import math
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from sealedsum import _checkpoint, _statement, _storable, _tensors
from sealedsum._checkpoint import Checkpoint
from sealedsum._records import Model
from sealedsum._roles import Role, Roles
from sealedsum._sight import Sight, hash_of
from sealedsum._tensors import Tensors
from sealedsum.errors import CheckpointError

HASH = "sha256/"
KEPT_BYTES = 32 << 20
"""So many bytes of the tensors themselves are kept too, once, in case the program made them at random."""


class Backbone:
    """A model has one if it has frozen private parameters. Its private buffers then belong to that too."""

    def __init__(self, checkpoint: Path, roles: Roles, private: list[str]) -> None:
        self.path, self._roles = checkpoint.with_suffix(".frozen.safetensors"), roles
        frozen = {name for name in private if roles.of[name] is Role.FROZEN}
        names = [name for name in private if roles.of[name] is not Role.TRAINED] if frozen else []
        self._sights = {name: Sight.of(roles.tensors[name], is_frozen=name in frozen) for name in names}
        self._hashes = {name: sight.hash for name, sight in self._sights.items()}
        self.founders: Container[str] = ()
        """The tensors that the founder has recorded. While one is frozen, no change to it is saved."""
        self.altered: set[str] = set()
        self._is_recorded = False

    def __contains__(self, name: str) -> bool:
        return name in self._hashes

    def note_trained(self, names: Iterable[str], recorded: dict[str, bytes]) -> None:
        """These tensors were not as the program made them even at first sight, so they must be saved."""
        for name in self._sights.keys() & names:
            del self._sights[name]
            self._hashes[name] = recorded.get(name, self._hashes[name])

    def first_hash(self, name: str) -> bytes:
        return self._hashes.get(name) or hash_of(self._roles.tensors[name])

    def _in_use(self, hashes: dict[str, bytes]) -> dict[str, bytes]:
        return {n: one for n, one in hashes.items() if not (self._roles.has_adapters and is_replaced(n))}

    def note_restored(self, saved: Model) -> None:
        """Saved values go on being saved, unless they differ from the program's only by rounding."""
        sights = {name: self._sights[name] for name in self._sights.keys() & saved.keys()}
        as_held = {name: _storable.as_held_in(self._roles.tensors[name], saved[name]) for name in sights}
        self.note_trained([name for name, sight in sights.items() if not sight.fits(as_held[name])], {})

    def unchanged(self, model: Tensors) -> set[str]:
        """Returns the tensors that the program is to make again at its next start."""
        self.altered = {name for name, sight in self._sights.items() if not sight.fits(model[name])}
        for name in self.altered:
            if name not in self.founders or not is_frozen(model[name]):
                del self._sights[name]
        return set(self._sights)

    def digests(self, name: str, tensor: Any) -> str:
        """Returns what is compared with the founder's record of a tensor, as of the last `unchanged`."""
        sight = None if name in self.altered else self._sights.get(name)
        sight = sight or Sight.of(tensor, is_frozen=True)
        sight.digests = sight.digests or _statement.digests_of(tensor)
        return sight.digests

    def first_values(self, hashes: dict[str, bytes]) -> Model:
        """Returns those of some frozen tensors that the file, or an earlier copy of it, has with a hash."""
        found: Model = {}
        for path in sorted(self.path.parent.glob(f"{glob.escape(self.path.stem)}*")) if hashes else ():
            with suppress(CheckpointError):
                kept = _checkpoint.read(path) or Checkpoint(0, {})
                same = (name for name, one in hashes_in(kept).items() if hashes.get(name) == one)
                found |= {name: kept.tensors[name] for name in same if name in kept.tensors}
        return found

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
        for name in sorted(
            self._sights.keys() - self.altered, key=lambda n: (math.prod(_tensors.shape(model[n])), n)
        ):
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


def is_frozen(tensor: Any) -> bool:
    """An array does not say so. If another framework's script has changed one, it may have unfrozen it."""
    return getattr(tensor, "requires_grad", None) is False
