"""A bank's private tensors: which of them are saved, and how they are matched with the model again."""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import chain, filterfalse
from typing import Any

import numpy as np

from sealedsum import _checkpoint, _storable, _tensors, _values
from sealedsum._backbone import HASH, Backbone, hashes_in
from sealedsum._bank import Bank
from sealedsum._checkpoint import REMEDY, Checkpoint, HeadFile
from sealedsum._earlier_heads import EarlierHeads
from sealedsum._network import NOTE, Network, Note
from sealedsum._origin import Origin, OwnHead
from sealedsum._records import Manifest, Model
from sealedsum._roles import Role, Roles
from sealedsum._sight import hash_of
from sealedsum._storable import EXTRA
from sealedsum._tensors import Tensors
from sealedsum._untouched import UNTOUCHED, Untouched, is_untouched
from sealedsum._values import Base
from sealedsum._waiting import Deadline, log
from sealedsum.errors import BadUpdate, CheckpointError

SUDDEN_GROWTH = 4
"""A head may have diverged if a tensor's largest value, taken as at least 1, grows by more than this."""
UNTRAINED_SHAPE = "untrained-shape/"
"""The checkpoint has this for a tensor that training has resized, to tell it from another model's."""


class Head:
    def __init__(self, bank: Bank, roles: Roles, private: list[str]) -> None:
        self._bank, self._roles = bank, roles
        self._shapes = {name: _tensors.shape(roles.tensors[name]) for name in private}
        self.backbone = Backbone(bank.checkpoint, roles, private)
        unfrozen = {name: roles.tensors[name] for name in private if name not in self.backbone}
        self._untouched = Untouched(bank.checkpoint, unfrozen)
        self.file, self._earlier = HeadFile(bank.checkpoint), EarlierHeads(bank.checkpoint)
        self.network = Network(bank, roles)
        self.saved_in = 0
        """The round of the checkpoint that was restored, or 0."""
        self.fitted_to: int | None = None
        """The round that was loaded at the last save, if there has been one."""
        self._sizes: dict[str, float] = {}
        self._is_in_doubt = False
        self._must_restart = ""

    def restore(self, model: Tensors, origin: Origin, last_base: Callable[[list[str]], Base]) -> Model:
        """Returns the saved private tensors. One that a new shape took out of the base is in last_base."""
        checkpoint = self.file.read()
        checkpoint = checkpoint and self.network.newest(self.network.open(checkpoint), self._shapes)
        trained = self._recall(checkpoint, origin) & origin.own
        if checkpoint is None:
            own = self._shapes.keys() - self.network.of_running_loops().keys()
            self._is_in_doubt = any(map(self._roles.is_learned, own))
            return {}
        self.saved_in = self.fitted_to = checkpoint.round
        private, recorded = self._match(checkpoint.tensors, model), hashes_in(checkpoint)
        absent = [name for name in self._shapes if name not in private and name not in recorded]
        self.network.note_added(filter(self._is_needed, absent))
        if absent := [name for name in absent if name not in self.network.note.left_out]:
            private |= self._from_the_base(absent, last_base(list(filter(self._is_needed, absent))))
        left_out = [name for name in self._shapes if name not in private and name not in trained]
        left_out = [name for name in left_out if name not in self.network.note.left_out]
        known = recorded.keys() | {n for n in left_out if n in self.backbone and self._roles.is_learned(n)}
        self.backbone.check(recorded, [name for name in left_out if name in known])
        private = self._untouched.check(checkpoint.tensors, private, self._roles.tensors, trained)
        self.backbone.note_restored(private)
        return self._to_load(private, checkpoint)

    def _is_needed(self, name: str) -> bool:
        """Whether a private tensor has training that the program does not make again."""
        return name not in self.backbone and self._roles.is_learned(name)

    def keep_first(self, model: Tensors) -> None:
        """Is called before a bank's first base is loaded. It need not have saved a head by then."""
        if self.fitted_to is None and (self._shapes or self._roles.holders):
            head, private = self._snapshot(model, 0, has_trained=False)
            marks = self._untouched.marks(private, False)
            self._earlier.keep_first(self.network.seal(Checkpoint(0, head.tensors | marks)))
            self.backbone.record(model, self.file.check)

    def go_back(
        self,
        model: Tensors,
        can_serve: Callable[[int], bool],
        shared_then: Callable[[int], Base],
        load: Callable[[Model], object],
        deadline: Deadline,
    ) -> None:
        """Loads the last head of a round that can serve, and makes it the checkpoint.

        A tensor that has become private since is taken from shared_then, which is given that head's round.
        """
        self._check_need_not_restart()
        of_others, is_spoiled = self.network.shared_now(), self.network.judge_of_heads(deadline)
        own = [name for name in self._shapes if name not in of_others]
        # If another model's revert has spoiled them all, this one's can still be obeyed.
        heads = partial(self._earlier.newest, self.fitted_to, can_serve)
        if (earlier := next(chain(filterfalse(is_spoiled, heads()), heads()), None)) is None:
            if any(map(self._is_needed, own)):
                raise self._cannot_go_back("no head")
            return
        earlier = self.network.open(earlier)
        saved, hashes, note = earlier.tensors, hashes_in(earlier), Note.of(earlier)
        found = _tensors.find_some(own, saved)
        private = {n: saved[kept] for n, kept in found.items() if self._fits(n, model[n], saved, kept)}
        remade = self.remade(model) - self.backbone.altered  # Another loop may have loaded its training.
        absent = [name for name in own if name not in private and name not in remade]
        unfrozen = {n: hashes[n] for n in absent if n in hashes and hash_of(model[n]) != hashes[n]}
        frozen = self.backbone.first_values(unfrozen)
        moved = self._private_since(
            [name for name in absent if name not in hashes],
            note,
            partial(shared_then, earlier.round),
            deadline,
        )
        self.backbone.note_restored(private)
        load(self._to_load(private | frozen | moved, earlier))
        # The head may have tensors that are now shared, or are gone.
        stale = set(saved) - set(found.values())
        tensors = {n: one for n, one in saved.items() if n not in stale or not _tensors.is_continuous(one)}
        left_out = {name: one for name, one in note.left_out.items() if name not in moved} | of_others
        self.network.note = self.network.ordered(replace(note, left_out=left_out))
        tensors |= moved | self.network.note.as_tensors()
        if earlier.round != self.fitted_to or tensors.keys() != saved.keys() or NOTE in tensors:
            self._write(Checkpoint(earlier.round, tensors))
        if lost := sorted(unfrozen.keys() - frozen.keys()):
            self._must_restart = (
                f'a revert goes back to when "{lost[0]}" was frozen, and only the program has those values: '
                "start it again, with a model that it makes anew"
            )
            self._check_need_not_restart()

    def _private_since(
        self, absent: list[str], note: Note, shared_then: Callable[[], Base], deadline: Deadline
    ) -> Model:
        """Returns the tensors that an earlier head lacks because some model shared them then."""
        shared_still = self.network.in_layouts(note.rounds) if absent else {}
        needed = [name for name in absent if name not in shared_still and self._is_needed(name)]
        then = self.network.bases_in(note, needed, deadline) | shared_then() if needed else {}
        found = _tensors.find_some(needed, then)
        for name in needed:
            if name not in found or then[found[name]].shape != self._shapes[name]:
                raise self._cannot_go_back(f'no values of "{name}"')
        return {name: _values.whole(then[found[name]]) for name in needed}

    def _cannot_go_back(self, lack: str) -> CheckpointError:
        return CheckpointError(
            f"{self._bank.name} has {lack} from before the rounds that a revert has discarded. "
            "Pass restore_head=False, to go on with the head that the program makes."
        )

    def _check_need_not_restart(self) -> None:
        if self._must_restart:
            raise CheckpointError(self._must_restart)

    def _write(self, checkpoint: Checkpoint) -> None:
        if self.fitted_to not in (None, checkpoint.round) and (self._shapes or self._roles.holders):
            self._earlier.keep(self.fitted_to or 0)
        self.file.write(self.network.seal(checkpoint))
        self.fitted_to = checkpoint.round

    def _to_load(self, private: Model, checkpoint: Checkpoint) -> Model:
        self._sizes = self._sizes_of(private)
        extra = {EXTRA + name for name in self._roles.holders}
        return private | {name: array for name, array in checkpoint.tensors.items() if name in extra}

    def _extra_state(self) -> Model:
        holders = self._roles.holders.items()
        return {EXTRA + name: _storable.of_extra_state(name, one.get_extra_state()) for name, one in holders}

    def keep(self, origin: Origin) -> None:
        """Goes on with the model's own private tensors, and allows the checkpoint to be replaced."""
        checkpoint = None if origin.head is OwnHead.NEW else self._read_if_sound()
        self.network.note = Note.of(checkpoint)
        trained, recorded = self._recall(checkpoint, origin), hashes_in(checkpoint)
        held = self._held_in(checkpoint)
        remade = [name for name in self._shapes if name in recorded and name not in trained]
        self.backbone.check(recorded, [name for name in remade if name not in held])
        if checkpoint is not None:
            self._sizes, self.fitted_to = self._sizes_of(held), checkpoint.round
            if origin.head is OwnHead.CONTINUED or self._has_all_of(checkpoint):
                return
        if origin.head is OwnHead.NEW:  # No revert may bring back a head that the bank has given up.
            self._earlier.forget()
        if old := self.file.take_over():
            log.warning("%s keeps the model's own private head. The saved one is in %s", self._bank.name, old)

    def _read_if_sound(self) -> Checkpoint | None:
        checkpoint = self.file.read_if_sound()
        return checkpoint and self.network.open(checkpoint)

    def lacks(self, restored: frozenset[str]) -> bool:
        """Whether the checkpoint has a tensor that the model does not, apart from those restored."""
        held = self._held_in(self._read_if_sound())
        return not all(name in restored or self._has(name, array) for name, array in held.items())

    def _recall(self, checkpoint: Checkpoint | None, origin: Origin) -> set[str]:
        """Returns the private tensors that training may have changed before the model came here."""
        if origin.is_untrained and not origin.own:
            return set()
        held, recorded = self._held_in(checkpoint), hashes_in(checkpoint)

        def has_changed(name: str) -> bool:
            if name in held:
                return not self._has(name, held[name])
            if name in recorded:
                return self.backbone.first_hash(name) != recorded[name]
            return self._roles.of[name] is not Role.FROZEN or origin.head is OwnHead.CONTINUED

        trained = {name for name in held if checkpoint and not is_untouched(name, checkpoint.tensors)}
        trained |= set(filter(has_changed, (origin.own & self._shapes.keys()) - trained))
        self.backbone.note_trained(trained, recorded)
        self._untouched.note_trained(trained)
        return trained

    def _held_in(self, checkpoint: Checkpoint | None) -> Model:
        saved = checkpoint.tensors if checkpoint else {}
        return {name: saved[kept] for name, kept in _tensors.find_some(self._shapes, saved).items()}

    def _has(self, name: str, saved: Any) -> bool:
        tensor = self._roles.tensors[name]
        return hash_of(tensor) == hash_of(_storable.as_held_in(tensor, saved))

    def _has_all_of(self, checkpoint: Checkpoint) -> bool:
        held, saved = self._held_in(checkpoint), checkpoint.tensors
        extra = [
            name for name, now in self._extra_state().items() if np.array_equal(now, saved.get(name, ()))
        ]
        count = sum(not name.startswith((HASH, UNTOUCHED, UNTRAINED_SHAPE, NOTE)) for name in saved)
        return len(held) + len(extra) == count and all(self._has(name, held[name]) for name in held)

    def _match(self, saved: Model, model: Tensors) -> Model:
        own = _tensors.find_some(self._roles.tensors, saved)
        for name in sorted(saved.keys() - set(own.values())):
            # A new shape may well have other running statistics.
            if _tensors.is_continuous(saved[name]) and not _tensors.is_statistic(name):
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

    def _from_the_base(self, absent: list[str], base: Base) -> Model:
        found = _tensors.find_some(absent, base)
        moved = {
            n: _values.whole(base[old]) for n, old in found.items() if base[old].shape == self._shapes[n]
        }
        for name in absent:
            if name not in moved and self._is_needed(name):
                raise self._of_another_model(f'tensor "{name}" is not in it')
        if moved:
            log.warning("%s keeps %s private from now on", self._bank.name, ", ".join(moved))
        return moved

    def _of_another_model(self, why: str) -> CheckpointError:
        return CheckpointError(f"{self._bank.checkpoint} is of another model: {why}. {REMEDY}")

    def remade(self, model: Tensors) -> set[str]:
        """Returns the private tensors that need no saving, since the program makes them at each start."""
        return self.backbone.unchanged(model)

    def _snapshot(self, model: Tensors, round: int, *, has_trained: bool) -> tuple[Checkpoint, Model]:
        """Returns the private tensors that train or have changed, with the notes on them and without."""
        note = self.network.next_note(self._shapes, has_trained=has_trained)
        left_out = self.remade(model) | note.left_out.keys()
        private = {name: _storable.to_array(model[name]) for name in self._shapes if name not in left_out}
        resized = {
            UNTRAINED_SHAPE + name: np.array(self._shapes[name], np.int64)
            for name in private
            if _tensors.shape(model[name]) != self._shapes[name]
        }
        notes = resized | self.backbone.hashes() | note.as_tensors()
        return Checkpoint(round, private | self._extra_state() | notes), private

    def save(self, model: Tensors, round: int, *, has_trained: bool) -> None:
        """Writes the checkpoint, unless training has spoiled the head."""
        self.check_not_lost()
        head, private = self._snapshot(model, round, has_trained=has_trained)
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
        marks = self._untouched.marks(private, has_trained)
        self._write(Checkpoint(round, head.tensors | marks))
        self.backbone.record(model, self.file.check)
        self._sizes, self._is_in_doubt, self.network.note = sizes, False, Note.of(head)
        self._untouched.check_saved(marks)

    def check_not_lost(self, manifest: Manifest | None = None) -> None:
        """A bank with no checkpoint is new, unless it has a receipt, or is in the round that it loads."""
        self._check_need_not_restart()
        if not self._is_in_doubt or self._bank.checkpoint.exists():  # `save` reports another program's.
            return
        is_listed = manifest is not None and self._bank.name in manifest.banks
        if round := manifest.round if manifest and is_listed else self._bank._last_receipt():
            raise CheckpointError(
                f"{self._bank.name} took part in round {round}, but its private head is not in "
                f"{self._bank.checkpoint}. {REMEDY}"
            )
        if manifest is not None:
            log.warning(
                "%s joins at round %d with the head that its program made, since there is no %s",
                *(self._bank.name, manifest.round, self._bank.checkpoint),
            )
            self._is_in_doubt = False

    def _sizes_of(self, private: Model) -> dict[str, float]:
        """Returns the largest magnitude in each learned tensor."""
        learned = (name for name in private if self._roles.is_learned(name))
        return {name: float(np.abs(private[name]).max(initial=0)) for name in learned}
