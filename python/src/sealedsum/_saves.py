"""Shows whether another library's checkpoint has brought back all that was trained.

PEFT saves only its adapters, and of a prompt's encoder only the output. A model that resumes without the rest
would pull the average back to its initial values, or lose its private layers.
"""

import hashlib
import json
from collections.abc import Iterable
from typing import Any

from sealedsum import _initial, _storable, _tensors
from sealedsum._bank import Bank
from sealedsum._roles import Role, Roles


class Saves:
    """A hash of the trained tensors at each step that was saved since the model was given its base."""

    def __init__(self, bank: Bank, round: int) -> None:
        self._path, self._round = bank.checkpoint.with_suffix(".saves.json"), str(round)

    def note(self, step: int, roles: Roles) -> None:
        names = [
            name
            for name, tensor in roles.tensors.items()
            if roles.of[name] is Role.TRAINED
            and _tensors.is_floating(tensor)
            and not _storable.is_packed(tensor)
        ]
        saves = self._read() | {str(step): {"names": names, "hash": _hash_of(roles, names)}}
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        draft = self._path.with_suffix(".new")
        draft.write_text(json.dumps({self._round: saves}))
        draft.replace(self._path)

    def is_restored(self, step: int, roles: Roles) -> bool:
        saved = self._read().get(str(step))
        if saved is None or not set(saved["names"]) <= roles.tensors.keys():
            return False
        return bool(saved["hash"] == _hash_of(roles, saved["names"]))

    def _read(self) -> dict[str, Any]:
        try:
            return dict(json.loads(self._path.read_text())[self._round])
        except (OSError, ValueError, KeyError):  # That costs only the steps since the last round.
            return {}


def _hash_of(roles: Roles, names: Iterable[str]) -> str:
    """A sharded tensor is gathered in its turn."""
    digests = (_initial.digest_of({"one": roles.tensors[name].detach()}) for name in names)
    return hashlib.sha256("".join(digests).encode()).hexdigest()
