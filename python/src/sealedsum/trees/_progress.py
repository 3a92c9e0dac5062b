"""Shows how far a job has come."""

import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

from sealedsum.trees._boosting import Model

SHOW_EVERY_S = 5


@dataclass(frozen=True)
class Progress:
    job: str
    rounds: int
    """How many rounds of boosting are finished."""
    total: int
    """The most that the job will have."""
    scores: dict[str, float]
    """Each metric after that round, on all members' validation rows."""

    def __str__(self) -> str:
        scores = "".join(f", validation {name} {score:.5g}" for name, score in self.scores.items())
        return f"{self.job}: round {self.rounds} of {self.total}{scores}"


class Reporter:
    """Reports each round once, even if it is repeated after an interruption."""

    def __init__(self, bank: str, job: str, progress: Callable[[Progress], object] | bool) -> None:
        self._bank, self._job, self._progress = bank, job, progress
        self._rounds, self._shown = 0, -float("inf")

    def __call__(self, model: Model) -> None:
        rounds = len(model.scores) if model.start.valid_weight else model.finished(model.step)
        while self._rounds < rounds:
            scores = dict(model.scores[self._rounds]) if model.scores else {}
            self._rounds += 1
            progress = Progress(self._job, self._rounds, model.settings.num_boost_round, scores)
            is_due = model.has_all_trees() or time.monotonic() - self._shown >= SHOW_EVERY_S
            if callable(self._progress):
                self._progress(progress)
            elif self._progress and is_due and self._rounds == rounds:
                self._shown = time.monotonic()
                sys.stderr.write(f"{self._bank}, {progress}\n")
