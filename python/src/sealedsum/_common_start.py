"""Tells from an average whether the banks in it started from this bank's initial weights.

Training changes random initial weights only in part, so they can still be found in every update. If other
banks started from others, the average lacks those banks' share of them, and has other random weights instead.
See journal/common-start.md for the measurements, and for what it misses.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Arrays, Manifest
from sealedsum._unmoved import FIRST, sample

Vector = NDArray[np.float64]

SURE_OF_THE_MODEL, SURE_OF_ONE_TENSOR = 3, 6
"""What is missing must be so many standard errors."""
MOST = 0.7
"""A share of the initial weights counts as missing if this much of it is."""
LEAST_MISSING = 0.05
ROUNDING = 1e-6
ALIKE = 0.5
"""What has replaced the start is the others' training if it has this correlation with this bank's."""


@dataclass(frozen=True)
class FirstUpdate:
    """Samples of the initial weights, and of what this bank's training made of them."""

    starts: Arrays
    trained: Arrays

    @classmethod
    def of(cls, update: Arrays, parameters: list[str]) -> "FirstUpdate":
        names = [name for name in parameters if name in update and FIRST + name in update]
        return cls({n: update[FIRST + n] for n in names}, {n: sample(update[n]) for n in names})

    def started_apart(self, average: Arrays, manifest: Manifest, bank: str) -> str | None:
        """Returns a tensor that other banks in the average started from other values, if there is one."""
        if all(np.allclose(self.trained[n], start, ROUNDING, 0) for n, start in self.starts.items()):
            return None  # A bank that has not trained cannot tell the others' training from another start.
        rows = {}
        for name, start in self.starts.items():
            averaged = sample(average[name]) if name in average else np.empty(0)
            if averaged.size == start.size > 1 and np.isfinite(start).all() and np.ptp(start) > 0:
                three = np.array([start, self.trained[name], averaged], np.float64)
                rows[name] = (three - three.mean(axis=1, keepdims=True)) / three[0].std()
        weights = dict(manifest.banks)
        own = weights.pop(bank, 0)
        if not rows or not weights:
            return None
        others = np.array(list(weights.values()), np.float64)
        for name, row in rows.items():
            if _is_blend(row, own, others, SURE_OF_ONE_TENSOR):
                return name
        is_blend = _is_blend(np.hstack(list(rows.values())), own, others, SURE_OF_THE_MODEL)
        return next(iter(rows)) if is_blend else None


def _is_blend(row: Vector, own: int, others: Vector, sureness: float) -> bool:
    """The row has the start, scaled to a variance of 1, this bank's update, and the average."""
    start, trained, average = row
    shares = others / (own + others.sum())
    kept, step = min(float(np.mean(trained * start)), 1), float(np.std(trained - start))
    if kept < 0.5:  # Training forgets the start, which then hardly matters.
        return False
    # A heavier bank trains for longer, and so keeps less.
    expected = shares * kept ** np.maximum(others / (own or others.min()), 1)
    theirs = average - (1 - shares.sum()) * trained
    missing = expected.sum() - float(np.mean(theirs * start))
    new, learned = (vector - np.mean(vector * start) * start for vector in (theirs, trained))
    foreign = float(np.std(new))
    if np.mean(new * learned) > ALIKE * foreign * max(float(np.std(learned)), ROUNDING):
        return False
    # One bank among many can be told from the others' training only if training is gentle.
    enough = min(MOST * expected.sum(), max(MOST * shares.min(), 5 * step))
    is_missing = missing > max(enough, LEAST_MISSING, sureness * foreign / np.sqrt(start.size))
    # Weight decay puts nothing in the place of what it takes, and long training puts much more.
    return bool(is_missing and 0.3 * missing / np.sqrt(others.size) < foreign < 1.6 * missing + step)
