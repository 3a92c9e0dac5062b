"""Decides whether a bank adopts a new base. journal/declining-a-base.md has the reasons and the numbers."""

import json
import math
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from sealedsum._checkpoint import Checkpoint
from sealedsum._last_update import LastUpdate
from sealedsum._member import Member
from sealedsum._records import Manifest
from sealedsum._tensors import Tensors
from sealedsum._unmoved import sample
from sealedsum._values import Block
from sealedsum._waiting import log
from sealedsum.errors import BadRequest, CheckpointError, Declined

FAR = 8
"""A wildly far base has moved, in each round, by the weights' own size and by this many usual steps."""
SAMPLED = 256
"""So many values of each tensor stand for it."""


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
        if not math.isfinite(loss) or (last is not None and loss > last + self.by * abs(last)):
            before = "" if last is None else f", and was {last:.4g} with the last base"
            raise Declined(f"its loss on the bank's held-out rows is {loss:.4g}{before}")
        return last is not None or not candidate.is_far


class _Adopted(LastUpdate):
    SUFFIX, PURPOSE = ".adopted", "adopted base"


class Judge:
    """Remembers the last base that the bank adopted, in the state folder, so that a restart judges alike."""

    def __init__(self, member: Member) -> None:
        self._member, self._file = member, _Adopted(member.bank)
        self.round, self._sample = 0, np.zeros(0, np.float32)
        self._notes: dict[str, Any] = {}
        with suppress(CheckpointError):  # The next base is then judged as a newcomer's first is.
            if kept := self._file.read():
                self.round, self._sample = kept.round, kept.tensors["sample"]
                self._notes = json.loads(kept.tensors["notes"].tobytes())

    def _sample_of(self, tensors: Tensors, *, is_base: bool = False) -> Block:
        """Distances between such samples are about those between the trained weights."""
        member = self._member
        names = (name if is_base else member.sharing.names[name][0] for name in sorted(member.parameters))
        parts = [(sample(tensors[n], SAMPLED), math.prod(tensors[n].shape)) for n in names if n in tensors]
        weighed = (part * math.sqrt(size / max(len(part), 1)) for part, size in parts)
        return np.concatenate([np.zeros(0), *weighed]).astype(np.float32)

    def approve(self, manifest: Manifest, tensors: Tensors, accept: Accept | None) -> Callable[[], None]:
        """Raises `Declined`, or returns the function to call once the tensors of that base are loaded."""
        new, rounds = self._sample_of(tensors), self._notes.get("rounds") or manifest.round - self.round
        is_first = not (self.round or manifest.previous)
        last = self._sample_of(self._member.base, is_base=True) if is_first else self._sample
        distance, size = _distance(new, last), float(np.linalg.norm(last))
        usual = self._notes.get("step", 0)
        is_far = distance > rounds * max(size, FAR * usual)
        if is_far and (own := self._member.last_update()).round >= self.round:
            usual = max(usual, _distance(self._sample_of(own.tensors, is_base=True), last))
        is_far = is_far and distance > rounds * FAR * usual > 0  # With no step to go by, nothing is unusual.
        far = f"it is {distance:.3g} away from the last base, whose weights have a norm of only {size:.3g}"
        if is_far and is_first and size:  # No revert goes back to the initial weights.
            log.warning("%s: round %d may be spoiled, since %s", self._member.bank.name, manifest.round, far)
        candidate = Candidate(manifest, None, is_far and not is_first, self._notes.get("scores", {}))
        try:
            verdict = not candidate.is_far if accept is None else accept(candidate)
            if verdict is None:
                raise BadRequest("accept returns nothing: have it return True to adopt the base, or False")
            if not verdict:
                raise Declined(far if candidate.is_far else "the function accept has turned it down")
        except Declined:  # Rounds that build on a bad one must not excuse the distance.
            self._keep(self.round, self._sample, self._notes | {"rounds": rounds, "step": usual})
            raise
        scores = {str(name): float(score) for name, score in candidate.scores.items()}
        return lambda: self._keep(manifest.round, new, {"step": distance, "scores": scores})

    def take(self, round: int, tensors: Tensors) -> None:
        """Notes a base that is not judged, as after a revert or a restore."""
        if round != self.round:
            self._keep(round, self._sample_of(tensors), {})

    def _keep(self, round: int, values: Block, notes: dict[str, Any]) -> None:
        text = np.frombuffer(json.dumps(notes).encode(), np.uint8)
        self._file.write(Checkpoint(round, {"sample": values, "notes": text}))
        self.round, self._sample, self._notes = round, values, notes


def _distance(one: Block, other: Block) -> float:
    """Bases of different shapes have none."""
    return float(np.linalg.norm(one - other)) if one.shape == other.shape else 0
