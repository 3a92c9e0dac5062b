"""Shows which tensors another library's checkpoint has brought back.

PEFT saves only its adapters, and of a prompt's encoder only the output. A model that resumes without the rest
would pull the average back to its initial values, or lose its private layers.
"""

import hashlib
import json
from typing import Any

from sealedsum import _checkpoint, _initial
from sealedsum._bank import Bank
from sealedsum._sight import hash_of
from sealedsum._tensors import Tensors

HASH_BYTES = 12


class Saves:
    """The hash of each tensor, at each step that was saved since the model was given its base."""

    def __init__(self, bank: Bank, round: int) -> None:
        self._path, self._round = bank.checkpoint.with_suffix(".saves.json"), str(round)

    def note(self, step: int, tensors: Tensors) -> None:
        """Takes all the tensors that the program could not make again."""
        saves, hashes = self._read(), {name: _hash(tensor) for name, tensor in tensors.items()}
        if saves.get(str(step)) != {"hashes": hashes}:
            saves[str(step)] = {"hashes": hashes}
            _checkpoint.replace(self._path, json.dumps({self._round: saves}).encode())

    def restored(self, step: int, model: Tensors) -> tuple[frozenset[str], bool]:
        """Returns the tensors that are as they were at a step, and whether those are all that were noted."""
        saved = self._read().get(str(step))
        if saved is None:
            return frozenset(), False
        if "hashes" in saved:
            same = frozenset(n for n, was in saved["hashes"].items() if n in model and _hash(model[n]) == was)
            return same, len(same) == len(saved["hashes"])
        # Commit 5a25a4ca has one hash, of the tensors that had gradients.
        digests = "".join(
            _initial.digest_of({"one": model[n].detach()}) for n in saved["names"] if n in model
        )
        is_same = saved["hash"] == hashlib.sha256(digests.encode()).hexdigest()
        return frozenset(saved["names"] if is_same else ()), is_same

    def has(self, tensors: Tensors) -> bool:
        """Whether these tensors are as they were at some step."""
        saves = self._read().values()
        hashes = {name: _hash(tensor) for name, tensor in tensors.items() if saves}
        return any(hashes.items() <= saved.get("hashes", {}).items() for saved in saves)

    def _read(self) -> dict[str, Any]:
        try:
            return dict(json.loads(self._path.read_text())[self._round])
        except (OSError, ValueError, KeyError):  # That costs only the steps since the last round.
            return {}


def _hash(tensor: Any) -> str:
    return hash_of(tensor)[:HASH_BYTES].hex()
