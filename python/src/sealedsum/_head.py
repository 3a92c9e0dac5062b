"""A bank's private tensors: which of them are saved, and how they are matched with the model again."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np

from sealedsum import _checkpoint, _storable, _tensors
from sealedsum._backbone import Backbone, hashes_in
from sealedsum._bank import Bank
from sealedsum._checkpoint import REMEDY, Checkpoint, HeadFile
from sealedsum._records import Arrays, Manifest, Model
from sealedsum._roles import Role, Roles
from sealedsum._tensors import Tensors
from sealedsum._untouched import Untouched
from sealedsum._waiting import log
from sealedsum.errors import BadUpdate, CheckpointError

SUDDEN_GROWTH = 4
"""A head may have diverged if a tensor's largest value, taken as at least 1, grows by more than this."""
UNTRAINED_SHAPE = "untrained-shape/"
"""The checkpoint has this for a tensor that training has resized, to tell it from another model's."""


class Head:
    def __init__(self, bank: Bank, roles: Roles, private: list[str]) -> None:
        self._bank, self._roles = bank, roles
        self._shapes = {name: _tensors.shape(roles.tensors[name]) for name in private}
        self._backbone = Backbone(bank.checkpoint, roles, private)
        unfrozen = {name: roles.tensors[name] for name in private if name not in self._backbone}
        self._untouched = Untouched(bank.checkpoint, unfrozen)
        self.file = HeadFile(bank.checkpoint)
        self.saved_in = 0
        """The round of the checkpoint that was restored, or 0."""
        self._sizes: dict[str, float] = {}
        self._is_in_doubt = False

    def restore(self, model: Tensors, last_base: Callable[[], Arrays]) -> Model:
        """Returns the saved private tensors. One that a new shape took out of the base is in last_base."""
        checkpoint = self.file.read()
        if checkpoint is None:
            self._is_in_doubt = any(map(self._roles.is_learned, self._shapes))
            return {}
        self.saved_in, recorded = checkpoint.round, hashes_in(checkpoint)
        private = self._match(checkpoint.tensors, model)
        if not recorded and len(newer := self._backbone.without_older_release(private)) < len(private):
            _checkpoint.keep_copy(self._bank.checkpoint)
            private = newer
        if absent := [name for name in self._shapes if name not in private and name not in recorded]:
            private |= self._from_the_base(absent, last_base())
        left_out = [name for name in self._shapes if name not in private]
        self._backbone.check(recorded, [n for n in left_out if n in recorded or n in self._backbone])
        private = self._untouched.check(checkpoint.tensors, private, self._roles.tensors)
        self._sizes = self._sizes_of(private)
        return private

    def _match(self, saved: Model, model: Tensors) -> Model:
        own = _tensors.find_some(self._roles.tensors, saved)
        for name in sorted(saved.keys() - set(own.values())):
            if _tensors.is_learned(name, saved[name]):  # A new shape may well have other running statistics.
                raise self._of_another_model(f'the model has no private tensor "{name}"')
        if shared := [name for name in own if name not in self._shapes]:
            log.warning(
                "%s now shares %s. Its private values are kept in %s",
                *(self._bank.name, ", ".join(shared), _checkpoint.keep_copy(self._bank.checkpoint)),
            )
        return {
            name: saved[kept]
            for name, kept in own.items()
            if name in self._shapes and self._fits(name, model[name], saved, kept)
        }

    def _fits(self, name: str, tensor: Any, saved: Model, kept: str) -> bool:
        if _storable.is_packed(tensor):
            return True
        array, shape = saved[kept], self._shapes[name]
        untrained = tuple(saved.get(UNTRAINED_SHAPE + kept, array.shape))
        # A buffer with no room waits for its size, as do the observers of quantization-aware training.
        is_unsized = self._roles.of[name] is Role.BUFFER and math.prod(shape) <= 1
        if shape not in (array.shape, untrained) and not is_unsized:
            if self._roles.is_learned(name):
                raise self._of_another_model(f'tensor "{name}" has shape {shape}, but had {array.shape}')
            return False
        if not _tensors.can_hold(tensor, array):
            raise CheckpointError(
                f'the model\'s type cannot hold the saved values of "{name}", which training made '
                f"{array.dtype}: give it that type in the untrained model too"
            )
        return True

    def _from_the_base(self, absent: list[str], base: Arrays) -> Model:
        found = _tensors.find_some(absent, base)
        moved = {name: base[old] for name, old in found.items() if base[old].shape == self._shapes[name]}
        for name in absent:
            if name not in moved and name not in self._backbone and self._roles.is_learned(name):
                raise self._of_another_model(f'tensor "{name}" is not in it')
        if moved:
            log.warning("%s keeps %s private from now on", self._bank.name, ", ".join(moved))
        return moved

    def _of_another_model(self, why: str) -> CheckpointError:
        return CheckpointError(f"{self._bank.checkpoint} is of another model: {why}. {REMEDY}")

    def take_over(self) -> None:
        """Allows the checkpoint to be replaced, whatever it holds."""
        if old := self.file.take_over():
            log.warning(
                "%s does not restore its private head, as asked; it is now in %s", self._bank.name, old
            )

    def save(self, model: Tensors, round: int, *, has_trained: bool) -> None:
        """Writes the private tensors that train or have changed, unless training has spoiled them."""
        unchanged = self._backbone.unchanged(model)
        private = {name: _storable.to_array(model[name]) for name in self._shapes if name not in unchanged}
        for name, array in private.items():
            # Infinity is allowed, since attention masks hold it on purpose.
            if array.dtype.kind == "f" and np.isnan(array).any():
                raise BadUpdate(f'private tensor "{name}" has NaN: check whether training diverged')
        sizes = self._sizes_of(private)
        has_grown = any(
            size > SUDDEN_GROWTH * max(self._sizes.get(name, math.inf), 1) for name, size in sizes.items()
        )
        if has_grown and (old := _checkpoint.keep_copy(self._bank.checkpoint)):
            log.warning(
                "%s: the private head has grown suddenly. If training has diverged, go back to %s",
                *(self._bank.name, old),
            )
        resized = {
            UNTRAINED_SHAPE + name: np.array(self._shapes[name], np.int64)
            for name in private
            if _tensors.shape(model[name]) != self._shapes[name]
        }
        marks = self._untouched.marks(private, has_trained)
        self.file.write(Checkpoint(round, private | resized | marks | self._backbone.hashes()))
        self._backbone.record(model, self.file.check)
        self._sizes, self._is_in_doubt = sizes, False
        self._untouched.check_saved(marks)

    def check_not_lost(self, manifest: Manifest) -> None:
        """A bank with no checkpoint is new, unless it took part in the round that it is about to load."""
        if not self._is_in_doubt:
            return
        if self._bank.name in manifest.banks:
            raise CheckpointError(
                f"{self._bank.name} took part in round {manifest.round}, but its private head is not in "
                f"{self._bank.checkpoint}. {REMEDY}"
            )
        log.warning(
            "%s joins at round %d with the head that its program made, since there is no %s",
            *(self._bank.name, manifest.round, self._bank.checkpoint),
        )
        self._is_in_doubt = False

    def _sizes_of(self, private: Model) -> dict[str, float]:
        """Returns the largest magnitude in each learned tensor."""
        learned = (name for name in private if self._roles.is_learned(name))
        return {name: float(np.abs(private[name]).max(initial=0)) for name in learned}
