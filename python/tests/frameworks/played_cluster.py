"""The rounds of a summed model, played in memory, so that tests of trees can afford hundreds of sums."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import sealedsum
from sealedsum import Aggregate, Manifest, Status, errors
from sealedsum._bank import among_of

RETAINED = 12


class Crash(BaseException):
    """Ends a bank's program."""


class PlayedCluster:
    """A round closes once it has a quorum and the deadline has passed, or all members of a job are in it.

    To save time, it does not wait for a bank that has been in no round for as long as the deadline.
    """

    def __init__(
        self,
        folder: Path,
        banks: int,
        layout: Any = None,
        quorum: int = 0,
        deadline: float = 1,
        bits: int = 39,
    ) -> None:
        self.cells = len((layout or sealedsum.trees.layout(8, 64, 4))["trees"])
        self.quorum, self.deadline, self.bound = quorum or banks, deadline, float(2**bits)
        self.banks: list[Any] = [PlayedBank(self, f"bank-{i + 1:04}", folder) for i in range(banks)]
        self.open, self.opened = 1, time.monotonic()
        self.entries: dict[str, tuple[str, Any]] = {}
        self.notes: dict[str, str | None] = {}
        self.published: dict[int, tuple[Manifest, Any]] = {}
        self.changed = threading.Condition()
        self.watch: Callable[[Manifest, dict[str, Any]], object] = lambda manifest, sent: None

    def _has_whole_job(self) -> bool:
        jobs = {note: [b for b in self.entries if self.notes[b] == note] for note in set(self.notes.values())}
        return any(len(of) >= self.quorum and note == f"job of {among_of(of)}" for note, of in jobs.items())

    def close_if_due(self) -> None:
        since = time.monotonic() - self.deadline
        awaits = self.opened > since and any(
            b.seen > since and b.name not in self.entries for b in self.banks
        )
        if len(self.entries) < self.quorum or (awaits and not self._has_whole_job()):
            return
        groups: dict[str, list[str]] = {}
        for bank, (question, _) in sorted(self.entries.items()):
            groups.setdefault(question, []).append(bank)
        missing = [bank.name for bank in self.banks if bank.name not in self.entries]
        bases = sorted(groups.values(), key=len, reverse=True)
        manifest = Manifest(
            self.open, len(self.entries), dict.fromkeys(self.entries, 1), self.open - 1, bases, missing
        )
        sent = {bank: cells for bank, (_, cells) in self.entries.items()}
        for one in self.banks:
            one.seen = time.monotonic() if one.name in self.entries else one.seen
        self.published[self.open] = manifest, sum(sent.values())
        self.published.pop(self.open - RETAINED, None)
        self.open, self.opened, self.entries = self.open + 1, time.monotonic(), {}
        self.watch(manifest, sent)
        self.changed.notify_all()


class PlayedBank:
    """Has what `sealedsum.trees` uses of a `Bank`."""

    model, summed = "trees", True

    def __init__(self, cluster: PlayedCluster, name: str, folder: Path) -> None:
        self._cluster, self.name = cluster, name
        self.layout, self.bound = {"trees": (cluster.cells,)}, cluster.bound
        self.checkpoint = folder / name / "checkpoints" / "trees.safetensors"
        self.seen = -float("inf")
        self.before: Callable[[str, int], object] = lambda call, round: None
        """Is called before each submit and fetch, and may wait or raise."""

    def submit(self, tensors: Any, *, round: int, start: str, note: str | None, **_: Any) -> None:
        self.before("submit", round)
        cluster = self._cluster
        assert np.abs(tensors["trees"]).max() <= self.bound
        with cluster.changed:
            assert round <= cluster.open
            self.seen = time.monotonic()
            if round < cluster.open:
                raise errors.RoundClosed
            if self.name in cluster.entries:
                raise errors.Duplicate
            cluster.entries[self.name] = start, tensors["trees"].copy()
            cluster.notes[self.name] = note
            cluster.close_if_due()

    def fetch(self, round: int, wait: float) -> Aggregate:
        self.before("fetch", round)
        cluster, end = self._cluster, time.monotonic() + wait
        with cluster.changed:
            while round >= cluster.open:
                if time.monotonic() > end:
                    error = errors.NotPublished()
                    error.awaited = tuple(b.name for b in cluster.banks if b.name not in cluster.entries)
                    raise error
                cluster.changed.wait(min(cluster.deadline / 4, wait))
                cluster.close_if_due()
            if round not in cluster.published:
                raise errors.Expired
            manifest, totals = cluster.published[round]
        if len(manifest.bases) > 1:
            mixed = errors.MixedQuestions()
            mixed.manifest = manifest
            raise mixed
        return Aggregate(manifest, {"trees": totals.copy()})

    def status(self) -> Status:
        cluster = self._cluster
        with cluster.changed:
            cluster.close_if_due()
            return Status(cluster.open, cluster.open - 1, len(cluster.entries), cluster.quorum, "")


def at_each(banks: Sequence[Any], work: Callable[[Any, int], Any]) -> list[Any]:
    """Runs the banks' programs side by side, again after a crash. Returns their results or errors."""

    def program(number: int) -> Any:
        while True:
            try:
                return work(banks[number], number)
            except Crash:
                continue
            except sealedsum.SealedSumError as error:
                return error

    with ThreadPoolExecutor(len(banks)) as pool:
        return list(pool.map(program, range(len(banks))))


def train_together(banks: Sequence[Any], params: Any, x: Any, y: Any, **options: Any) -> Any:
    """Deals the rows in turn, and returns the model once it has checked that all banks have the same."""

    def train(bank: Any, number: int) -> Any:
        own = slice(number, None, len(banks))
        more: dict[str, Any] = {"job": "test", "progress": False, "wait": 300} | options
        if isinstance(x, np.ndarray):
            more["feature_names"] = [f"f{i}" for i in range(x.shape[1])]
        if "weight" in more:
            more["weight"] = more["weight"][own]
        if "valid" in more:
            more["valid"] = tuple(part[own] for part in more["valid"])
        return sealedsum.trees.train(bank, {"nthread": 1} | params, x[own], y[own], **more)

    first, *others = at_each(banks, train)
    for result in (first, *others):
        if isinstance(result, Exception):
            raise result
    assert all(other.save_raw() == first.save_raw() for other in others)
    return first
