"""The private tensors that training has never changed, although nothing says that they are frozen.

One may be a random layer, which must come back from the checkpoint, or a pretrained one, of which the program
may have a newer release. Nothing tells which. So the checkpoint has and marks them, and a program that makes
other values is refused.
"""

from pathlib import Path

import numpy as np

from sealedsum import _checkpoint, _storable, _tensors
from sealedsum._backbone import consent_file, hash_of, is_replaced
from sealedsum._records import Model
from sealedsum._tensors import Tensors
from sealedsum.errors import CheckpointError

UNTOUCHED = "untouched/"


class Untouched:
    def __init__(self, checkpoint: Path, first: Tensors) -> None:
        self._checkpoint = checkpoint
        self._hashes = {name: hash_of(tensor) for name, tensor in first.items() if not is_replaced(name)}
        self._has_trained = False

    def marks(self, private: Model, has_trained: bool) -> Model:
        """Returns what must be saved with the head. Until the bank has trained, no change says nothing."""
        same = {name: old for name, old in self._hashes.items() if hash_of(private[name]) == old}
        self._has_trained |= has_trained or len(same) < len(self._hashes)
        self._hashes = same
        return {_mark(name): np.ones(1, np.uint8) for name in same if self._has_trained}

    def check(self, saved: Model, private: Model, model: Tensors) -> Model:
        """Returns those of the saved private tensors that are to replace the model's."""
        marked = [name for name in private if _mark(name) in saved]
        others = [n for n in marked if not np.array_equal(_storable.to_array(model[n]), private[n])]
        consent = consent_file(self._checkpoint, (hash_of(model[name]) for name in others))
        if others and not consent.exists():
            raise CheckpointError(
                f'training has never changed private "{others[0]}", and the program now has other values for '
                f"it than {self._checkpoint}. If the program makes it at random, load it from that file, or "
                f"use a seed. If you mean to go on with the new one, create the empty file {consent}"
            )
        if others:
            _checkpoint.keep_copy(self._checkpoint)
        if marked:
            self._has_trained = True
            self._hashes = {n: old for n, old in self._hashes.items() if n in marked or n not in private}
        return {name: array for name, array in private.items() if name not in others}


def _mark(name: str) -> str:
    return UNTOUCHED + _tensors.plain_name(name)
