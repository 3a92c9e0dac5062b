"""Decides whether a bank adopts a new base. journal/declining-a-base.md has the reasons and the numbers."""

import hashlib
import json
import math
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from sealedsum._checkpoint import Checkpoint
from sealedsum._last_update import Adopted
from sealedsum._member import Member
from sealedsum._records import Manifest, Model
from sealedsum._tensors import Tensors
from sealedsum._unmoved import sample
from sealedsum._values import Base, Block
from sealedsum._waiting import Deadline, log
from sealedsum.errors import Abandoned, BadRequest, CheckpointError, Declined, Expired

FAR = 8
"""A wildly far base has moved, in each round, by the weights' own size and by this many usual steps."""
SAMPLED = 256
"""So many values of each tensor stand for it."""
SAMPLE = "sample/"


@dataclass(frozen=True, eq=False)
class Candidate:
    """A new base, which the function that you pass as `accept` is to judge.

    That returns True to adopt it. It returns False, or raises `Declined` with a reason, to keep the last.
    """

    manifest: Manifest
    model: Any
    """Your model with the new base and the bank's own head. In Flower and FLARE, a dictionary."""
    is_far: bool
    """Whether the base is wildly far from the last. Without `accept`, it would be declined."""
    last_scores: Mapping[str, float]
    """The `scores` of the last base that the bank adopted, even before a restart."""
    scores: dict[str, float] = field(default_factory=dict)
    """Numbers that you put here are kept if this base is adopted. They never leave the bank."""


Accept = Callable[[Candidate], object]


@dataclass(frozen=True)
class NoWorse:
    """A rule for `accept`. It declines a base that does much worse on held-out rows than the last one did.

    Args:
        loss: is given `Candidate.model`, and returns its loss on rows that the bank does not train on.
        by: the share by which the loss may rise from one base to the next.
    """

    loss: Callable[[Any], Any]
    by: float = 0.25

    def __post_init__(self) -> None:
        if not callable(self.loss) or not self.by >= 0:
            raise BadRequest("NoWorse takes a function that returns a model's loss, and a share such as 0.25")

    def __call__(self, candidate: Candidate) -> bool:
        loss = candidate.scores["loss"] = float(self.loss(candidate.model))
        last = candidate.last_scores.get("loss")
        last = last if last is not None and math.isfinite(last) else None
        if not math.isfinite(loss) or (last is not None and loss > last + self.by * abs(last)):
            before = "" if last is None else f", and was {last:.4g} with the last base"
            raise Declined(f"its loss on the bank's held-out rows is {loss:.4g}{before}")
        return last is not None or not candidate.is_far


Samples = dict[str, Block]


class Judge:
    """Keeps the base that a new one is compared with in the state folder, so that a restart judges alike.

    That is the last base which the bank adopted. A bank that has none takes the one before the new base.
    """

    def __init__(self, member: Member, accept: Accept | None) -> None:
        self._member, self._file = member, Adopted(member.bank)
        rule = getattr(accept, "__qualname__", type(accept).__qualname__)
        self._rule = hashlib.sha256(repr((rule, sorted(self._keys()))).encode()).hexdigest()
        """Scores count only for the rule that gave them, and for the shape that the model had then."""
        self.round = 0
        """The last round that the bank adopted."""
        self._samples: Samples = {}
        self._notes: dict[str, Any] = {}
        with suppress(CheckpointError):  # The next base is then judged as a newcomer's first is.
            if kept := self._file.read():
                self.round, self._notes = kept.round, json.loads(kept.tensors["notes"].tobytes())
                self._samples = self._samples_in(kept.tensors)

    def _samples_in(self, kept: Tensors) -> Samples:
        if "sample" not in kept:
            return {name.removeprefix(SAMPLE): kept[name] for name in kept if name.startswith(SAMPLE)}
        # Release 0.1.0 has them in one array, which is of no use after a new shape.
        shapes = {one["name"]: one["shape"] for one in self._member.bank._last_heard(self.round)["model"]}
        names = [name for name in sorted(self._member.parameters) if name in shapes]
        ends = np.cumsum([0, *(min(math.prod(shapes[name] or ()), SAMPLED) for name in names)])
        parts = np.split(kept["sample"], ends[1:-1]) if ends[-1] == len(kept["sample"]) else []
        return {_key(name, shapes[name] or ()): part for name, part in zip(names, parts, strict=False)}

    @property
    def compares_with(self) -> int:
        return int(self._notes.get("of", self.round))

    @property
    def left(self) -> int:
        """Between a revert and the next new base, the latest round that the bank had adopted before."""
        return int(self._notes.get("left", 0))

    @property
    def _is_scored(self) -> bool:
        if "scored_by" in self._notes:
            return bool(self._notes["scored_by"] == self._rule)
        return bool(self._notes.get("scores")) and self._samples.keys() == self._keys()  # from release 0.1.0

    def _samples_of(self, base: Tensors) -> Samples:
        """Distances between such samples are about those between the trained weights."""
        parts = {name: sample(base[name], SAMPLED) for name in self._member.parameters if name in base}
        weights = {name: math.sqrt(math.prod(base[name].shape) / max(len(parts[name]), 1)) for name in parts}
        return {_key(n, base[n].shape): (part * weights[n]).astype(np.float32) for n, part in parts.items()}

    def _keys(self) -> set[str]:
        return {_key(name, self._member.base[name].shape) for name in self._member.parameters}

    def prepare(self, manifest: Manifest, held: int, scorer: "Scorer | None", deadline: Deadline) -> None:
        """Gets whatever is missing to judge a new base. It may leave an earlier one in the model.

        held is the round that the model has, or 0 if that is discarded.
        """
        member, last = self._member, max(held, self.compares_with)
        has_samples = not self._keys().isdisjoint(self._samples) and last == self.compares_with
        if has_samples and (scorer is None or self._is_scored):
            return
        at_hand = Manifest(member.round, 0, {}, 0), member.base
        is_at_hand = member.standing.is_known and member.round == last and bool(last or not manifest.base)
        found = at_hand if is_at_hand and scorer is None else None
        for round in dict.fromkeys([last, manifest.base]):
            found = found or self._earlier(round, deadline) or (at_hand if is_at_hand else None)
        if found is None and (has_samples or member.round or not member.standing.is_known):
            return
        earlier, base = found or at_hand
        notes = self._notes if has_samples else {"of": earlier.round}
        if scorer is not None and (earlier.round or (scorer.scores_the_start and not manifest.base)):
            scorer.load(member.sharing.spread(member.base | base))
            notes = notes | self._score(earlier, scorer.accept)
        self._samples, self._notes = self._samples if has_samples else self._samples_of(base), notes

    def _earlier(self, round: int, deadline: Deadline) -> tuple[Manifest, Base] | None:
        aggregate = self._member.rounds.earlier(round, deadline)
        base = self._member.base_in(aggregate) if aggregate else {}
        return (aggregate.manifest, base) if aggregate and base else None

    def _score(self, manifest: Manifest, accept: Accept) -> dict[str, Any]:
        """The model has a base that is not to be judged, so the verdict does not count."""
        candidate = Candidate(manifest, None, False, {})
        with suppress(Declined):
            accept(candidate)
        return self._scores_of(candidate)

    def _scores_of(self, candidate: Candidate) -> dict[str, Any]:
        return {
            "scores": {str(n): float(one) for n, one in candidate.scores.items()},
            "scored_by": self._rule,
        }

    def approve(
        self, manifest: Manifest, base: Base, accept: Accept | None, deadline: Deadline
    ) -> Callable[[], None]:
        """Raises `Declined`, or returns the function to call once that base is loaded."""
        new, last, of = self._samples_of(base), self._samples, self.compares_with
        distance, size = _distance(new, last), _norm(last[key] for key in last if key in new)
        usual, rounds = self._notes.get("step"), self._notes.get("rounds") if manifest.base > of else None

        def is_beyond() -> bool:
            return bool(distance > (rounds or 1) * max(size, FAR * (usual or 0)))

        # Each of these costs more than the one before, and can only excuse the distance.
        if is_beyond() and usual is None:
            usual = self._step_to(of, deadline)
        if is_beyond() and (own := self._member.last_update()).round >= of:
            usual = max(usual or 0, _distance(self._samples_of(own.tensors), last))
        if is_beyond():
            rounds = rounds or self._rounds_since(of, manifest, deadline)
            usual = usual or size  # No step is known, and none is likely to be longer than that.
        is_far = is_beyond() and bool(usual)
        far = f"it is {distance:.3g} away from the last base, whose weights have a norm of only {size:.3g}"
        if is_far and not of and size:  # No revert goes back to the initial weights.
            log.warning("%s: round %d may be spoiled, since %s", self._member.bank.name, manifest.round, far)
        candidate = Candidate(manifest, None, is_far and of > 0, self._notes.get("scores", {}))
        try:
            verdict = not candidate.is_far if accept is None else accept(candidate)
            if verdict is None:
                raise BadRequest("accept returns nothing: have it return True to adopt the base, or False")
            if not verdict:
                raise Declined(far if candidate.is_far else "the function accept has turned it down")
        except Declined:  # Rounds that build on a bad one must not excuse the distance.
            rounds = rounds or self._rounds_since(of, manifest, deadline)
            first = self._notes.get("declined") if manifest.base > of else None
            noted = {"rounds": rounds, "step": usual, "declined": first or manifest.round}
            self._keep(self.round, last, self._notes | noted)
            raise
        notes = {"step": distance if last else None} | (self._scores_of(candidate) if accept else {})
        return lambda: self._keep(manifest.round, new, notes)

    def _step_to(self, round: int, deadline: Deadline) -> float | None:
        """Returns how far a round is from the base that it was trained from."""
        member, later = self._member, self._earlier(round, deadline)
        if later and (earlier := self._earlier(later[0].base, deadline)):
            return _distance(self._samples, self._samples_of(earlier[1]))
        if later and not (later[0].base or member.round) and member.standing.is_known:
            return _distance(self._samples, self._samples_of(member.base))
        return None

    def _rounds_since(self, round: int, manifest: Manifest, deadline: Deadline) -> int:
        """Counts the rounds of training. Those that were abandoned, discarded or skipped are none."""
        if manifest.base <= round:
            return 1
        if round:
            lineage = partial(self._member.bank.lineage, manifest.round, first=round + 1)
            with suppress(Expired, Abandoned):
                return len(deadline.persist(self._member.bank.name, lineage)["rounds"])
        return manifest.round - round

    def take(self, manifest: Manifest, base: Base, accept: Accept | None, *, left: int = 0) -> None:
        """Notes the model's base without judging it, as after a revert, a restore or a restart."""
        is_same = manifest.round == self.round == self.compares_with
        notes = (self._notes if is_same else {}) | ({"left": left} if left else {})
        if accept is not None and not (is_same and self._is_scored):
            notes |= self._score(manifest, accept)
        if not is_same or notes != self._notes or self._samples.keys() != self._keys():
            self._keep(manifest.round, self._samples_of(base), notes)

    def forget(self, is_discarded: Callable[[int], bool]) -> None:
        """Drops what it knows from discarded rounds: the base to compare with, or only a decline."""
        if is_discarded(self.compares_with):
            self._keep(0, {}, {})
        elif is_discarded(self._notes.get("declined", self.compares_with + 1)):
            self._notes = {key: one for key, one in self._notes.items() if key not in ("rounds", "declined")}

    def _keep(self, round: int, samples: Samples, notes: dict[str, Any]) -> None:
        text = np.frombuffer(json.dumps(notes).encode(), np.uint8)
        named = {SAMPLE + name: values for name, values in samples.items()}
        self._file.write(Checkpoint(round, named | {"notes": text}))
        self.round, self._samples, self._notes = round, samples, notes


@dataclass(frozen=True)
class Scorer:
    """Has the caller's function score an earlier base."""

    load: Callable[[Model], object]
    accept: Accept
    scores_the_start: bool
    """Whether it may be given the initial weights, which are of no round."""


def _key(name: str, shape: Iterable[int]) -> str:
    """A tensor that a new shape has resized is another tensor."""
    return f"{name} {list(shape)}"


def _norm(parts: Iterable[Block]) -> float:
    return math.hypot(*(float(np.linalg.norm(part)) for part in parts))


def _distance(one: Samples, other: Samples) -> float:
    return _norm(one[key] - other[key] for key in one if key in other)
