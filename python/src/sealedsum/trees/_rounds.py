"""A bank's way through the rounds of the model in which trees are grown."""

import hashlib
import math
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sealedsum._bank import Bank, among_of
from sealedsum._records import Manifest, Status
from sealedsum._waiting import OUTAGES, Deadline, log
from sealedsum.errors import (
    Abandoned,
    BadRequest,
    BadUpdate,
    Duplicate,
    Expired,
    MissingBanks,
    MixedQuestions,
    NotPublished,
    RoundClosed,
    SealedSumError,
    Terms,
)

Cells = NDArray[np.int64]

TENSOR = "trees"
TAG_CELLS, CELL_BYTES = 2, 3  # Every plan takes values of three bytes.
SIGN_CELLS = 5
"""The last cells of a round tell other banks which job has the model, so that they need not interrupt it."""
MEETING, RUNNING, OVER = range(3)
FIRST_REMINDER_S, REMIND_EVERY_S = 20, 120


class Interrupted(Exception):
    """A round did not have just this job's question. All who were in it meet again at a roll call."""

    def __init__(self, manifest: Manifest | None = None) -> None:
        self.manifest = manifest


@dataclass(frozen=True)
class OtherJob:
    """A job that does not have this bank."""

    members: set[str]
    has_same_name: bool
    is_over: bool


class Rounds:
    """Nothing that it sends is hidden from a compromised node, which can hand out a mixed round's totals."""

    def __init__(self, bank: Bank, job: str, wait: float) -> None:
        self.bank, self.job, self.wait = bank, job, wait
        self.round = 0
        """The round of the next exchange."""
        self.stage = MEETING
        self.last_seen: set[str] = set()
        """The banks in the round of the last exchange."""
        self._take_shape(bank.layout, bank.bound)

    def _take_shape(self, layout: dict[str, tuple[int, ...]], bound: float) -> None:
        if not self.bank.summed or list(layout) != [TENSOR] or layout[TENSOR] <= (TAG_CELLS + SIGN_CELLS,):
            raise BadRequest(
                f'model "{self.bank.model}" is not for trees: have an operator add one with the tensors of '
                "sealedsum.trees.layout(), and open it with Bank(kit, model=NAME)"
            )
        self._cells, self.bound = layout[TENSOR][0], int(bound)
        self.room = self._cells - TAG_CELLS - SIGN_CELLS

    def status(self) -> Status:
        return Deadline(self.wait).persist(self.bank.name, self.bank.status)

    def catch_up(self) -> None:
        status = self.status()
        self.round = max(
            self.round, status.open_round or (status.latest_published or status.restored_from) + 1
        )

    def other_job(self) -> OtherJob | None:
        """Returns the job of the latest round, if that round had all its members and this bank is none."""
        if not (latest := self.status().latest_published):
            return None
        try:
            aggregate = self.bank.fetch(latest, wait=0)
        except SealedSumError:  # A roll call finds out the same, at the cost of an interruption.
            return None
        banks, cells = sorted(aggregate.manifest.banks), aggregate.tensors[TENSOR]
        job, members, stage = np.split(cells[-SIGN_CELLS:] // len(banks), [2, 4])
        if self.bank.name in banks or not np.array_equal(members, _sign_of(banks)):
            return None
        return OtherJob(set(banks), np.array_equal(job, _sign_of(self.job)), stage.item() == OVER)

    def await_turn(self, seconds: float, deadline: Deadline) -> None:
        """Returns once the other job has ended, or no round has published for so long, or at the deadline."""
        latest = self.status().latest_published
        while deadline.left():
            time.sleep(min(seconds, deadline.left()))
            if latest == (latest := self.status().latest_published):
                return
            if not (other := self.other_job()) or other.is_over:
                return

    def gather(
        self, question: str, cells: Cells, members: Sequence[str], patience: float = math.inf
    ) -> Cells:
        """Returns the total of the members' cells, each counted once, in as many rounds as that takes."""
        totals = np.zeros_like(cells)
        for start in range(0, len(cells), self.room):
            own, owing = cells[start : start + self.room], set(members)
            while owing:
                # Those who have given their part send zeros, so that a late member's round has its quorum.
                if self.bank.name not in owing:
                    own = np.zeros_like(own)
                    self._await_a_late_member(owing, time.monotonic() + patience)
                manifest, more = self.exchange(f"{question} {start} of {len(cells)}", own, owing, members)
                if not manifest.banks.keys() <= set(members):
                    raise Interrupted(manifest)
                totals[start : start + len(own)] += more
                owing -= manifest.banks.keys()
        return totals

    def exchange(
        self, question: str, cells: Cells, owing: set[str], members: Collection[str]
    ) -> tuple[Manifest, Cells]:
        """Sends to one round if that still takes uploads, and returns its totals.

        The round closes once all the members have named each other. With none, it waits for the roster.
        """
        # The tag shows the question of a round that this bank is not in.
        name = hashlib.sha256(f"{question} in {self.round}, {self._cells}, {self.bound}".encode()).digest()
        tag, filled = to_cells(name[: TAG_CELLS * CELL_BYTES]), np.zeros(self._cells, np.int64)
        filled[: TAG_CELLS + len(cells)] = np.concatenate([tag, cells])
        if self.stage != MEETING:
            filled[-SIGN_CELLS:] = [*_sign_of(self.job), *_sign_of(sorted(members)), self.stage]
        try:
            self._submit(filled, name.hex(), f"job of {among_of(members)}" if members else None)
            manifest, totals = self._fetch(owing)
        except MixedQuestions as mixed:
            self.round, self.last_seen = self.round + 1, set(mixed.manifest.banks if mixed.manifest else ())
            raise Interrupted(mixed.manifest) from mixed
        except (Abandoned, Expired) as error:
            self.round += 1
            self.catch_up()
            raise Interrupted from error
        self.round, self.last_seen = self.round + 1, set(manifest.banks)
        if not np.array_equal(totals[:TAG_CELLS], tag * len(manifest.banks)):
            raise Interrupted(manifest)
        return manifest, totals[TAG_CELLS:][: len(cells)]

    def _submit(self, cells: Cells, question: str, note: str | None) -> None:
        # What this bank sent before a restart may be in the round. The result then shows another question.
        with suppress(Duplicate, RoundClosed):
            try:
                self.bank.submit(
                    {TENSOR: cells},
                    round=self.round,
                    start=question,
                    among="any",
                    bound=self.bound,
                    note=note,
                    wait=self.wait,
                )
            except (BadUpdate, Terms):  # The round may have another shape.
                before = self._cells, self.bound
                self._take_shape(
                    *Deadline(self.wait).persist(self.bank.name, lambda: self.bank._shape_in(self.round))
                )
                if before == (self._cells, self.bound):
                    raise
                raise Interrupted from None

    def _fetch(self, owing: set[str]) -> tuple[Manifest, Cells]:
        deadline, patience = Deadline(self.wait), FIRST_REMINDER_S
        while True:
            try:
                aggregate = self.bank.fetch(self.round, wait=min(patience, deadline.left()))
                return aggregate.manifest, aggregate.tensors[TENSOR]
            except NotPublished as error:
                away = [bank for bank in error.awaited if bank in owing] or error.awaited
                self.remind(away, deadline, deadline.persist(self.bank.name, self.bank.status).why)
            except OUTAGES:
                if not deadline.left():
                    raise
            patience = REMIND_EVERY_S

    def _await_a_late_member(self, owing: set[str], give_up_at: float) -> None:
        deadline, reminder = Deadline(self.wait), time.monotonic() + FIRST_REMINDER_S
        while True:
            status = self.status()
            if status.latest_published >= self.round or (status.open_round or 0) > self.round:
                return
            if status.open_round == self.round and status.receipts:
                return
            if time.monotonic() > give_up_at:
                raise Interrupted
            if time.monotonic() > reminder or not deadline.left():
                reminder = time.monotonic() + REMIND_EVERY_S
                self.remind(sorted(owing), deadline)
            deadline.pause()

    def remind(self, away: Sequence[str], deadline: Deadline, why: str = "") -> None:
        """Says what the job is waiting for, and raises once it has waited for long enough."""
        waiting = f'job "{self.job}" is waiting for {listed(away) or "the cluster"}. {why}'.strip()
        if not deadline.left():
            kind = MissingBanks if away else NotPublished
            raise kind(
                f"{waiting} Nothing is lost: the job goes on once all members make the same call again"
            )
        log.warning("%s: %s", self.bank.name, waiting)


def _sign_of(value: object) -> Cells:
    return to_cells(hashlib.sha256(ascii(value).encode()).digest()[: 2 * CELL_BYTES])


def listed(banks: Sequence[str]) -> str:
    return ", ".join(banks[:10]) + (" and others" if len(banks) > 10 else "")


def to_cells(data: bytes) -> Cells:
    padded = np.frombuffer(data + bytes(-len(data) % CELL_BYTES), np.uint8).reshape(-1, CELL_BYTES)
    return np.asarray(padded.astype(np.int64) @ (1 << 8 * np.arange(CELL_BYTES)), np.int64)


def from_cells(cells: Cells) -> bytes:
    return (cells[:, None] >> 8 * np.arange(CELL_BYTES)).astype(np.uint8).tobytes()
