"""The Python banks of TestEveryAverageIsRightThroughMixedChanges, which is in cmd/sealedsum.

That test starts this in a cluster's folder. Each line of input names a method and its arguments, and each
line of output is what that returned. Statistics are held against exact arithmetic here.
"""

import json
import math
import sys
from bisect import bisect_left
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from fractions import Fraction
from pathlib import Path
from typing import Any

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal
from safetensors.numpy import load_file

from sealedsum import Bank, NotPublished, Statistics, _command
from sealedsum._site import Options, Task
from sealedsum._untrained import Untrained

Question = tuple[Callable[[Statistics, int], Any], Any, float, float]
"""What each bank calls, the exact answer, and the relative and the absolute error that it may have."""


def make_question(kind: str, seed: int, banks: int) -> Question:
    random = np.random.default_rng(seed)
    centre, spread = random.choice([0, 100, 20260115, 1.7e9]), random.choice([1, 1000])
    books = [random.normal(centre, spread, random.integers(2, 50)) for _ in range(banks)]
    pooled = sorted(Fraction(value) for book in books for value in book)
    cuts = centre + spread * np.array([-1.0, 0, 1])
    if kind == "moments":
        mean = sum(pooled) / len(pooled)
        deviation = math.sqrt(sum((value - mean) ** 2 for value in pooled) / len(pooled))

        def moments(statistics: Statistics, bank: int) -> list[Any]:
            found = statistics.moments(books[bank])
            return [found.count, found.mean, found.deviation]

        return moments, [len(pooled), float(mean), deviation], 1e-14, 1e-6
    if kind == "averages":
        weights = [10**6 * len(book) for book in books]
        total = sum(Fraction(book[0]) * weight for book, weight in zip(books, weights, strict=True))
        average = float(total / sum(weights))
        return lambda s, i: s.averages({"first": books[i][0]}, weights[i])["first"], average, 1e-14, 1e-9
    if kind == "sum":
        numbers = random.integers(-(2**47), 2**47, (banks, 10))
        return lambda s, i: s.sum(numbers[i]), [sum(map(int, column)) for column in numbers.T], 0, 0
    if kind == "histogram":
        counts = np.diff([0, *(bisect_left(pooled, Fraction(cut)) for cut in cuts), len(pooled)])
        return lambda s, i: s.histogram(books[i], [-np.inf, *cuts, np.inf]), counts, 0, 0
    if kind == "scores":  # Every other row of a bank is a fraud.
        frauds = [value for book in books for value in book[1::2]]
        flagged = [sum(value >= cut for value in frauds) for cut in [*cuts[::-1], -np.inf]]
        labels = [np.arange(len(book)) % 2 for book in books]
        return lambda s, i: s.scores(labels[i], books[i], cuts).true_positives, flagged, 0, 0
    assert kind == "quantiles"
    return lambda s, i: s.quantiles(books[i], 0.5), float(pooled[(len(pooled) - 1) // 2]), 1 / 2048, 0


class Banks:
    """Each `Bank` lasts as long as the process, so that what it last heard goes out of date."""

    def __init__(self, trainer: int, wait: float, has_sums: bool) -> None:
        kits, self._wait = sorted(Path("banks").iterdir()), wait
        self._trainer = Bank(kits[trainer], retry_for=wait)
        self._askers = [Bank(kit, model="statistics", retry_for=wait) for kit in kits if has_sums]

    def begin(self, file: str, after: int) -> dict[str, Any]:
        """Begins a task, as Flower and FLARE do."""
        options = Options(shared=["*"], clip=True, max_lag=0, wait=self._wait, optimizer=None)
        self._task = Task(
            self._trainer, Untrained(load_file(file), untied=True), after, options, restore=True
        )
        return {"step": self._task.step, "tensors": {n: a.tolist() for n, a in self._task.model.items()}}

    def finish(self, file: str, weight: int) -> int:
        receipt = self._task.submit(load_file(file), weight)
        return receipt.round if receipt else 0

    def submit(self, file: str, weight: int, round: int) -> int:
        update = load_file(file)
        return self._trainer.submit(
            update, round=round, no_base=True, weight=weight, clip=True, wait=self._wait
        ).round

    def refresh(self, bank: int) -> None:
        self._askers[bank].refresh()

    def ask(self, kind: str, seed: int, round: int, banks: int, new_rows: bool) -> int:
        """Returns the round of the next question."""
        call, exact, relative, absolute = make_question(kind, seed, banks)
        askers = [
            Statistics(b, round=round, wait=self._wait, new_rows=new_rows) for b in self._askers[:banks]
        ]
        with ThreadPoolExecutor(banks) as pool:
            for found in pool.map(call, askers, range(banks)):
                if relative:
                    assert_allclose(found, exact, relative, absolute, err_msg=f"promise 6: {kind}")
                else:
                    assert_array_equal(found, exact, err_msg=f"promise 6: {kind}")
        return askers[0].round

    def ask_alone(self, kind: str, seed: int, round: int, banks: int, new_rows: bool) -> None:
        """Has one bank send its answer, and wait for no other."""
        with suppress(NotPublished):
            call, *_ = make_question(kind, seed, banks)
            call(Statistics(self._askers[0], round=round, wait=0, new_rows=new_rows), 0)
            raise AssertionError("one bank alone has an answer")


if __name__ == "__main__":
    _command.EXECUTABLE = sys.argv[1]
    program = Banks(int(sys.argv[2]), float(sys.argv[3]), sys.argv[4] == "true")
    for line in sys.stdin:
        method, arguments = json.loads(line)
        print(json.dumps(getattr(program, method)(**arguments)), flush=True)
