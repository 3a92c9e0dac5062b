"""The private tensors that training has never changed, although nothing says that they are frozen.

One may be a random layer, which must come back from the checkpoint, or a pretrained one, of which the program
may have a newer release. Nothing tells which. So the checkpoint has and marks them, and a program that makes
other values is refused.

A checkpoint of commit 51b61273 has no marks. It is restored whole once the bank has said so, and the first
training shows which of the tensors that it replaced are not trained. That is refused before anything is sent.
"""

from collections.abc import Container
from pathlib import Path

import numpy as np

from sealedsum import _checkpoint, _storable, _tensors
from sealedsum._backbone import consent_file, is_replaced
from sealedsum._records import Model
from sealedsum._sight import hash_of
from sealedsum._tensors import Tensors
from sealedsum.errors import CheckpointError

UNTOUCHED = "untouched/"
"""The prefix of a mark. By itself, it says that every tensor without a mark has been trained."""
MARK = np.ones(1, np.uint8)


class Untouched:
    def __init__(self, checkpoint: Path, first: Tensors) -> None:
        self._checkpoint = checkpoint
        self._hashes = {name: hash_of(tensor) for name, tensor in first.items() if not is_replaced(name)}
        self._has_trained = False
        self._overwritten: dict[str, bytes] = {}
        """The hashes of the program's tensors that a checkpoint without marks has replaced."""

    def note_trained(self, names: Container[str]) -> None:
        """These tensors were not as the program made them even at first sight."""
        self._hashes = {name: first for name, first in self._hashes.items() if name not in names}

    def marks(self, private: Model, has_trained: bool) -> Model:
        """Returns what must be saved with the head."""
        same = {n: old for n, old in self._hashes.items() if n in private and hash_of(private[n]) == old}
        self._has_trained |= has_trained or len(same) < len(self._hashes.keys() & private.keys())
        if self._overwritten and not self._has_trained:
            return {}
        self._hashes = same
        return dict.fromkeys([UNTOUCHED, *map(_mark, same)], MARK)

    def check_saved(self, marks: Model) -> None:
        """Refuses to go on with a tensor that was restored as part of the head, and has proved to be none."""
        if others := {name: own for name, own in self._overwritten.items() if _mark(name) in marks}:
            raise self._refusal(others)
        if marks:
            self._overwritten = {}

    def check(self, saved: Model, private: Model, model: Tensors, trained: Container[str]) -> Model:
        """Returns those of the saved private tensors that are to replace the model's.

        Those in trained are known to have changed since the save, so the program did not make their values.
        """
        is_marked = UNTOUCHED in saved
        doubtful = [n for n in private if (_mark(n) in saved if is_marked else not is_replaced(n))]
        kept = {name: hash_of(_storable.as_held_in(model[name], private[name])) for name in doubtful}
        others = {name: own for name in doubtful if (own := hash_of(model[name])) != kept[name]}
        others = {name: own for name, own in others.items() if name not in trained}
        if all(_tensors.is_statistic(name) or name.endswith("num_batches_tracked") for name in others):
            others = {}  # Running statistics alone are no pretrained model.
        self._hashes = {name: own for name, own in self._hashes.items() if name not in private} | kept
        if not is_marked:
            if others and not (whole := self._checkpoint.with_suffix(".whole")).exists():
                raise CheckpointError(
                    f"{self._checkpoint} does not say which of its tensors were trained, so it would put "
                    f'back an older "{next(iter(others))}" even if that is pretrained. If the program '
                    "has newer ones, load what was trained from that file, and pass restore_head=False once. "
                    f"To take all of it, create the empty file {whole}"
                )
            self._overwritten = others
            return private
        if others and not self._consent(others).exists():
            raise self._refusal(others)
        if others:
            _checkpoint.keep_copy(self._checkpoint)
        self._hashes |= others
        return {name: array for name, array in private.items() if name not in others}

    def _consent(self, others: dict[str, bytes]) -> Path:
        return consent_file(self._checkpoint, others.values())

    def _refusal(self, others: dict[str, bytes]) -> CheckpointError:
        return CheckpointError(
            f'training has never changed private "{next(iter(others))}", and the program has other values '
            f"for it than {self._checkpoint}. If the program makes it at random, load it from that file, or "
            "use a seed. If you mean to start again with the new one, create the empty file "
            f"{self._consent(others)}"
        )


def is_untouched(name: str, saved: Model) -> bool:
    return _mark(name) in saved


def _mark(name: str) -> str:
    return UNTOUCHED + _tensors.plain_name(name)
