"""One network may train several of the federation's models. It then still has one head.

Each model's checkpoint is a save of that head, since a revert names one model's round. A note in it orders
the saves, and says which tensors it leaves out, because another model shares them.
"""

import json
import time
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

import numpy as np
import safetensors

from sealedsum import _checkpoint, _tensors
from sealedsum._backbone import HASH
from sealedsum._bank import Bank
from sealedsum._checkpoint import Checkpoint
from sealedsum._first_values import FirstValues
from sealedsum._last_update import Adopted, LastUpdate, SealedPart
from sealedsum._records import Model, Status
from sealedsum._roles import Role, Roles
from sealedsum._rounds import Rounds
from sealedsum._storable import EXTRA
from sealedsum._untouched import UNTOUCHED
from sealedsum._values import Base
from sealedsum._waiting import Deadline
from sealedsum.errors import BadRequest

NOTE = "network/"


@dataclass(frozen=True)
class Other:
    """Another model's loop on the same network. Tensors have the names that this loop gives them."""

    model: str
    round: int
    shared: frozenset[str]
    common: dict[str, str]
    """The tensors that are private to both, each with the other loop's name for it."""
    is_running: bool
    has_its_base: bool
    has_trained: bool
    """Whether it has exchanged in this process. One that has only loaded a base shares no head."""
    takes_turns: bool
    """Whether it has exchanged since the last loop joined, or belongs to the same Trainer."""


@dataclass(frozen=True)
class Note:
    order: int = 0
    """A later save has a larger one."""
    rounds: dict[str, int] = field(default_factory=dict)
    """For each other model, the round beside whose base the head was trained."""
    left_out: dict[str, str] = field(default_factory=dict)
    """The model that shares each tensor which the checkpoint lacks for that reason."""
    common: dict[str, dict[str, str]] = field(default_factory=dict)
    """Each other model's `Other.common`."""
    model: str = ""
    """Tells a checkpoint from a copy of it."""
    partners: list[str] = field(default_factory=list)
    """The models whose loops have been seen to take turns with this one."""

    @classmethod
    def of(cls, saved: Checkpoint | None) -> "Note":
        return cls(**json.loads(saved.tensors[NOTE].tobytes())) if saved and NOTE in saved.tensors else cls()

    @classmethod
    def in_file(cls, path: Path) -> "Note":
        """Reads no other tensor. A file that is damaged is reported by the loop whose checkpoint it is."""
        unreadable = OSError, ValueError, safetensors.SafetensorError
        with suppress(*unreadable), safetensors.safe_open(path, "numpy") as file:
            return cls.of(Checkpoint(0, {NOTE: file.get_tensor(NOTE)}))
        return cls()

    def as_tensors(self) -> Model:
        return {NOTE: np.frombuffer(json.dumps(asdict(self)).encode(), np.uint8)} if self.rounds else {}


class Network:
    def __init__(self, bank: Bank, roles: Roles) -> None:
        self._bank, self._roles, self.note = bank, roles, Note()
        self.others: Callable[[], list[Other]] = list
        """Returns the other loops that this process has on the network now."""

    def _bank_of(self, model: str) -> Bank:
        state = self._bank.checkpoint.parent.parent
        return Bank(self._bank.kit, model=model, state_dir=state, progress=False)

    def _later_saves(self, own: Note) -> list[tuple[str, dict[str, str]]]:
        """Returns the models that have saved since, in order, each with its `Other.common`.

        A loop that has always ended before the next was made is named only in that one's note.
        """
        found = []
        for path in self._bank.checkpoint.parent.glob("*.safetensors"):
            theirs = Note.in_file(path) if path.stem != self._bank.model else Note()
            mirrored = theirs.common.get(self._bank.model)
            if theirs.order > own.order and theirs.model == path.stem and mirrored is not None:
                common = {name: other for other, name in mirrored.items()} | own.common.get(path.stem, {})
                found.append((theirs.order, path.stem, common))
        return [(model, common) for _, model, common in sorted(found)]

    def newest(self, own: Checkpoint, private: Container[str]) -> Checkpoint:
        """Returns a model's checkpoint, with whatever another model has saved of the head since."""
        self.note, tensors = Note.of(own), dict(own.tensors)
        for model, common in self._later_saves(self.note):
            saved = _checkpoint.read(self._bank.checkpoint.with_stem(model)) or Checkpoint(0, {})
            names = {name: other for name, other in common.items() if name in private}
            for name in (name for name in names if names[name] in saved.tensors):
                tensors[name] = saved.tensors[names[name]]
                if UNTOUCHED + _tensors.plain_name(names[name]) not in saved.tensors:
                    tensors.pop(UNTOUCHED + _tensors.plain_name(name), None)
            for name in (
                n for n in names if names[n] not in saved.tensors and HASH + names[n] in saved.tensors
            ):
                tensors.pop(name, None)  # A revert has gone back to when it was frozen.
                tensors[HASH + name] = saved.tensors[HASH + names[name]]
            if all(name == other for name, other in names.items()):
                tensors |= {
                    n: saved.tensors[n] for n in tensors if n.startswith(EXTRA) and n in saved.tensors
                }
            # That model has gone on from its own base, so this one's copy of that is old.
            shared = {name: model for name in self.in_layouts([model], refresh=False) if name in private}
            tensors = {name: one for name, one in tensors.items() if name not in shared}
            note, theirs = self.note, Note.of(saved)
            rounds = {one: n for one, n in theirs.rounds.items() if one != self._bank.model}
            rounds = note.rounds | rounds | {model: saved.round}
            left_out, commons = note.left_out | shared, note.common | {model: common}
            self.note = replace(note, order=theirs.order, rounds=rounds, left_out=left_out, common=commons)
            if self._bank.model in theirs.partners:
                self.note = replace(self.note, partners=[*note.partners, model])
        return Checkpoint(own.round, tensors)

    def _present(self, note: Note) -> Note:
        others = self.others()
        rounds = {one.model: one.round or note.rounds.get(one.model, 0) for one in others}
        linked = (one for one in others if one.has_trained or one.takes_turns or one.model in note.common)
        common = {one.model: one.common for one in linked}
        return replace(note, rounds=note.rounds | rounds, common=note.common | common)

    def _partners(self) -> set[str]:
        return {*self.note.partners, *(one.model for one in self.others() if one.takes_turns)}

    def shared_now(self) -> dict[str, str]:
        """Returns the model of each tensor that a running partner shares."""
        partners = self._partners()
        return {name: model for name, model in self.of_running_loops().items() if model in partners}

    def of_running_loops(self) -> dict[str, str]:
        return {name: one.model for one in self.others() if one.is_running for name in one.shared}

    def next_note(self, private: Container[str], *, has_trained: bool) -> Note:
        """A tensor whose loop has ended or never came is private again, once this loop trains."""
        left_out = ({} if has_trained else self.note.left_out) | self.shared_now()
        left_out = {name: model for name, model in left_out.items() if name in private}
        return self.ordered(replace(self._present(self.note), left_out=left_out))

    def seal(self, head: Checkpoint) -> Checkpoint:
        """Encrypts the tensors of any loop that runs and has taken no turn yet.

        They may become its update. Or it has only loaded an earlier stage, and this loop trains them on.
        """
        if not (idle := self.of_running_loops().keys() & head.tensors.keys()):
            return head
        plain = {name: array for name, array in head.tensors.items() if name not in idle}
        return Checkpoint(head.round, plain | SealedPart(self._bank).seal({n: head.tensors[n] for n in idle}))

    def open(self, head: Checkpoint) -> Checkpoint:
        """Undoes `seal`."""
        if SealedPart.PREFIX not in head.tensors:
            return head
        return Checkpoint(head.round, SealedPart(self._bank).open(head.tensors))

    def ordered(self, note: Note) -> Note:
        """The clock orders the saves of programs that each train only some of the models."""
        folder = self._bank.checkpoint.parent
        _last_order[folder] = max(time.time_ns(), self.note.order + 1, _last_order.get(folder, 0) + 1)
        present = self._present(note)
        rounds = dict.fromkeys(present.rounds, 0) | note.rounds
        return Note(
            _last_order[folder],
            rounds,
            note.left_out,
            present.common,
            self._bank.model,
            sorted(self._partners()),
        )

    def note_added(self, absent: Iterable[str]) -> None:
        """Finds those of some tensors that a new shape has added to another model."""
        missing, found = set(absent) - self.note.left_out.keys(), self.of_running_loops()
        if missing - found.keys():
            found |= self.in_layouts(self.note.rounds)
        added = {name: model for name, model in found.items() if name in missing}
        self.note = replace(self.note, left_out=self.note.left_out | added)

    def in_layouts(self, models: Iterable[str], *, refresh: bool = True) -> dict[str, str]:
        """Returns the model of each tensor that one of some models shares, whether its loop runs or not."""
        found: dict[str, str] = {}
        for model in models:
            with suppress(BadRequest):  # The model has been removed.
                bank = self._bank_of(model)
                if refresh:
                    bank.refresh()
                for own in self._roles.own_names(bank.layout).values():
                    if self._roles.of[own] is not Role.STATISTIC:
                        found |= dict.fromkeys([own, *self._roles.ties[own]], model)
        return found

    def bases_in(self, note: Note, names: Iterable[str], deadline: Deadline) -> Base:
        """Returns the bases that had some tensors of a head, as they were when that was saved."""
        bases = Base()
        for model in {note.left_out[name] for name in names if name in note.left_out}:
            bank = self._bank_of(model)
            aggregate = Rounds(bank).earlier(note.rounds[model], deadline)
            bases |= FirstValues(bank).kept() | (aggregate.without_local().tensors if aggregate else {})
        return bases

    def parts_of_others(self, restored: Container[str], deadline: Deadline) -> Base:
        """Returns what the head leaves out and no loop has loaded, since a program may evaluate before."""
        loaded = {one.model for one in self.others() if one.has_its_base}
        left_out, parts = self.note.left_out, Base()
        for model in sorted(set(left_out.values()) - loaded):
            known = _last_values(self._bank_of(model), deadline)
            for name, own in self._roles.own_names(known).items():
                if known[name].shape == _tensors.shape(self._roles.tensors[own]):
                    parts |= dict.fromkeys([own, *self._roles.ties[own]], known[name])
        return {name: values for name, values in parts.items() if name in left_out and name not in restored}

    def judge_of_heads(self, deadline: Deadline) -> Callable[[Checkpoint], bool]:
        """Returns a test of whether a head was trained beside a discarded base of another model."""
        statuses: dict[str, Status | None] = {}

        def discards(model: str, round: int) -> bool:
            if model not in statuses:
                statuses[model] = None
                with suppress(BadRequest):  # The model has been removed.
                    statuses[model] = deadline.persist(self._bank.name, self._bank_of(model)._whole_status)
            return (status := statuses[model]) is not None and status.discards(round)

        return lambda head: any(discards(*one) for one in Note.of(head).rounds.items())


_last_order: dict[Path, int] = {}
"""For each state folder, so that a clock which goes back does not reorder one program's saves."""


def _last_values(bank: Bank, deadline: Deadline) -> Base:
    """Leaves out the tensors that no round has given yet, whose first values the program has just made."""
    if not (adopted := Adopted(bank).read_if_sound()) or not adopted.round:
        return {}
    given = {tensor["name"] for tensor in bank._last_heard(adopted.round)["model"]}
    if last := LastUpdate(bank).read_if_sound():
        return {name: values for name, values in last.tensors.items() if name in given}
    rounds = Rounds(bank)
    aggregate = rounds.earlier(adopted.round, deadline) or rounds.latest(deadline)
    base = aggregate.without_local().tensors if aggregate else {}
    return {name: values for name, values in base.items() if not _tensors.is_statistic(name)}
