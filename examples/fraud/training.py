"""Trains every bank in one of four ways. The ways differ only in what happens between rounds."""

from collections import OrderedDict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from enum import Enum

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors
from transactions import Book, Rows

BATCH, EXTRA_FRAUDS = 256, 16
EMBEDDING = 64


class Case(Enum):
    ALONE = "each bank alone"
    SHARED = "one shared model"
    PLAINTEXT = "personalized, in plaintext"
    SEALEDSUM = "personalized, through SealedSum"


@dataclass(frozen=True)
class Settings:
    rounds: int
    steps: int
    width: int
    bound: float | None
    """On whole weights. With None, the banks send differences."""
    extra_frauds: int


@dataclass(frozen=True)
class Outcome:
    areas: NDArray[np.float64]
    """The held-out precision-recall area within each bank, by round and bank."""
    probabilities: list[NDArray[np.float32]]
    """Each bank's predictions for its held-out rows, after the last round."""


class Learner:
    """One bank: its data, its model and its optimizer."""

    def __init__(
        self, book: Book, width: int, seed: int, index: int, extra_frauds: int = EXTRA_FRAUDS
    ) -> None:
        self.book, self.weight, self._extra_frauds = book, len(book.train), extra_frauds
        self._batches = np.random.default_rng([seed, index])
        self._frauds = np.flatnonzero(book.train.fraud)
        torch.manual_seed(seed)  # every bank starts from the same model
        base = nn.Sequential(
            *(nn.Linear(book.train.features.shape[1], width), nn.ReLU()),
            *(nn.Linear(width, width), nn.ReLU()),
            *(nn.Linear(width, EMBEDDING), nn.ReLU()),
        )
        self.model = nn.Sequential(OrderedDict(base=base, head=nn.Linear(EMBEDDING, 1)))
        # Adam moves every parameter alike, so a wider base needs a smaller rate.
        groups = [{"params": base.parameters(), "lr": 0.25 / width}, {"params": self.model.head.parameters()}]
        self._optimizer = torch.optim.AdamW(groups, lr=0.01, fused=True)

    def train(self, steps: int, *, head_only: bool = False) -> None:
        self.model.base.requires_grad_(not head_only)
        for _ in range(steps):
            batch = self._batch()
            scores = self.model(torch.from_numpy(batch.features)).squeeze(1)
            self._optimizer.zero_grad()
            nn.functional.binary_cross_entropy_with_logits(scores, torch.from_numpy(batch.fraud)).backward()
            self._optimizer.step()

    def _batch(self) -> Rows:
        """Where fraud is very rare, a few extra cases help the ranking, but inflate the probabilities."""
        rows = self._batches.integers(self.weight, size=BATCH)
        if len(self._frauds):
            rows[: self._extra_frauds] = self._batches.choice(self._frauds, self._extra_frauds)
        return self.book.train.take(rows)

    @torch.no_grad()
    def predict(self) -> NDArray[np.float32]:
        return self.model(torch.from_numpy(self.book.held_out.features)).squeeze(1).sigmoid().numpy()

    def evaluate(self) -> float:
        return average_precision(self.predict(), self.book.held_out.fraud)


def average_precision(scores: NDArray[np.float32], fraud: NDArray[np.float32]) -> float:
    """The area under the precision-recall curve: the mean precision at each fraud's score."""
    if not fraud.any():
        return float("nan")
    thresholds = np.sort(scores[fraud == 1])
    flagged = len(scores) - np.searchsorted(np.sort(scores), thresholds)
    caught = len(thresholds) - np.searchsorted(thresholds, thresholds)
    return float(np.mean(caught / flagged))


def average_in_plaintext(learners: list[Learner], shared: str) -> None:
    total = sum(learner.weight for learner in learners)
    states = [shared_tensors(learner.model, shared) for learner in learners]
    mean = {
        name: sum(
            state[name].double() * (one.weight / total) for state, one in zip(states, learners, strict=True)
        )
        for name in states[0]
    }
    for learner in learners:
        learner.model.load_state_dict(mean, strict=False)


@contextmanager
def through_sealedsum(learners: list[Learner], bound: float | None) -> Iterator[Callable[[], object]]:
    """Starts a cluster, and yields a function that takes every bank through one round of it."""
    layout = shared_tensors(learners[0].model, "base")
    weights = [learner.weight for learner in learners]
    kind = {"differences": True, "min_weight": min(weights)} if bound is None else {"bound": bound}
    with (
        ThreadPoolExecutor(len(learners)) as pool,
        sealedsum.local_cluster(layout, banks=len(learners), max_weight=max(weights), **kind) as cluster,
    ):
        bases = [
            SharedBase(sealedsum.Bank(kit, progress=False), learner.model, shared="base", clip=True)
            for kit, learner in zip(cluster.kits, learners, strict=True)
        ]
        # In real life each bank makes this one call on its own machine.
        yield lambda: list(pool.map(lambda base, one: base.exchange(weight=one.weight), bases, learners))


@contextmanager
def between_rounds(
    case: Case, learners: list[Learner], bound: float | None
) -> Iterator[Callable[[], object]]:
    if case is Case.SEALEDSUM:
        with through_sealedsum(learners, bound) as exchange:
            yield exchange
    elif case is Case.ALONE:
        yield lambda: None
    else:
        yield lambda: average_in_plaintext(learners, "*" if case is Case.SHARED else "base")


def run(case: Case, books: list[Book], settings: Settings, seed: int) -> Outcome:
    learners = [Learner(book, settings.width, seed, i, settings.extra_frauds) for i, book in enumerate(books)]
    areas = []
    with between_rounds(case, learners, settings.bound) as exchange:
        for _ in range(settings.rounds):
            for learner in learners:
                learner.train(settings.steps)
            exchange()
            if case is not Case.SHARED:  # a private head has to be fitted to the new base
                for learner in learners:
                    learner.train(settings.steps, head_only=True)
            areas.append([learner.evaluate() for learner in learners])
    return Outcome(np.array(areas), [learner.predict() for learner in learners])
