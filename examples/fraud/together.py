"""What the banks work out together, before and after training, through a real local cluster."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

import sealedsum
from sealedsum import Moments, Statistics
from transactions import Book, Rows

T = TypeVar("T")


@dataclass(frozen=True)
class Verdict:
    """Of all banks' held-out rows together."""

    average_precision: float
    log_loss: float


def scale(statistics: Statistics, book: Book) -> Book:
    """Scales one bank's features by the moments of all banks' training rows."""
    moments = statistics.moments(book.train.features)
    return Book(scaled(book.train, moments), scaled(book.held_out, moments))


def scaled(rows: Rows, moments: Moments) -> Rows:
    """A missing value becomes the mean."""
    features = (rows.features - moments.mean) / np.where(moments.deviation > 0, moments.deviation, np.inf)
    return Rows(np.nan_to_num(features).clip(-10, 10).astype(np.float32), rows.fraud)


def judge(statistics: Statistics, book: Book, probabilities: NDArray[np.float32]) -> Verdict:
    """Scores one bank's predictions together with all the others'."""
    labels = book.held_out.fraud
    scores = statistics.scores(labels, probabilities)
    loss = -np.log(np.where(labels == 1, probabilities, 1 - probabilities).clip(1e-7)).mean()
    return Verdict(scores.average_precision, statistics.averages({"loss": loss}, len(labels))["loss"])


class Federation(ExitStack):
    """A cluster for statistics, and a thread for each bank."""

    def __init__(self, banks: int) -> None:
        super().__init__()
        self._pool = self.enter_context(ThreadPoolExecutor(banks))
        cluster = self.enter_context(sealedsum.local_cluster(Statistics.layout(), banks=banks))
        self._banks = [Statistics(bank, round=1, wait=600) for bank in cluster.banks()]

    def at_each_bank(self, call: Callable[..., T], *arguments: Iterable[Any]) -> list[T]:
        """In real life each bank makes its call on its own machine."""
        return list(self._pool.map(call, self._banks, *arguments))


def scaled_books(books: list[Book]) -> list[Book]:
    with Federation(len(books)) as federation:
        return federation.at_each_bank(scale, books)
