"""One bank's part in a job: roll calls, steps and checkpoints, until every member has the model."""

import hashlib
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass

import numpy as np

from sealedsum._bank import Bank
from sealedsum._waiting import log
from sealedsum.errors import BadRequest, BadUpdate, Expired, MissingBanks, MixedQuestions, Terms
from sealedsum.trees import _rollcall, _start
from sealedsum.trees._boosting import Model, Trainer
from sealedsum.trees._folder import FORMAT, Folder, Record
from sealedsum.trees._kernel import TRAINING, VALIDATION, Kernel
from sealedsum.trees._masks import Sums
from sealedsum.trees._objectives import Objective
from sealedsum.trees._rounds import Interrupted, Rounds, listed
from sealedsum.trees._rows import Rows

CHECKPOINT_EVERY = 10
MOST_SETBACKS = 20
"""A job that is interrupted so often without passing a step has a fault that will not go away."""


@dataclass(frozen=True)
class Joining:
    """The arguments of `train` that say with whom."""

    job: str
    members: list[str] | None
    other_members: bool
    join_for: float
    wait: float


class Job:
    def __init__(
        self, bank: Bank, joining: Joining, objective: Objective, rows: Rows, valid: Rows | None
    ) -> None:
        self._bank, self._joining, self._objective, self._rows, self._valid = (
            bank,
            joining,
            objective,
            rows,
            valid,
        )
        self._rounds, self._folder = Rounds(bank, joining.job, joining.wait), Folder(bank, joining.job)
        self._digest = hashlib.sha256(rows.digest() + (valid.digest() if valid else b"")).hexdigest()
        self._labels = hashlib.sha256(np.sort(rows.y).data).hexdigest()
        shaping = {
            "columns": rows.schema.described(),
            "valid": valid is not None,
        } | objective.settings.shared()
        terms = {"job": joining.job, "members": joining.members, "format": FORMAT} | shaping
        self._terms = {name: _digest(value) for name, value in terms.items()}
        self._shaping = _digest(shaping)
        self._step = 0

    def run(self, report: Callable[[Model], None]) -> Model:
        with self._folder.alone(), closing(Kernel(self._objective.settings.nthread)) as kernel:
            if model := self._recall():
                return model
            self._rounds.catch_up()
            self._check_quorum(self._joining.members)
            setbacks, furthest = 0, 0
            while True:
                agreement = _rollcall.meet(self._rounds, self._call())
                self._check_quorum(agreement.sums.members)
                try:
                    return self._train(agreement, kernel, report)
                except Interrupted as interrupted:
                    setbacks, furthest = setbacks * (self._step <= furthest) + 1, max(furthest, self._step)
                    log.info(
                        '%s: job "%s" was interrupted, and goes back to a checkpoint',
                        self._bank.name,
                        self._joining.job,
                    )
                    if setbacks == MOST_SETBACKS:
                        raise self._stuck(interrupted) from interrupted

    def _recall(self) -> Model | None:
        """Checks that the call is the one that began the job. Returns the model if no member needs more."""
        record, job = self._folder.record(), self._joining.job
        if record is None:
            return None
        if changed := [name for name in self._terms if self._terms[name] != record.terms.get(name)]:
            raise BadRequest(
                f'job "{job}" began with other {", ".join(changed)}: put that back, or name a new job'
            )
        if record.rows != self._digest:
            raise BadUpdate(
                f'job "{job}" began with other rows, labels or weights at {self._bank.name}, or in another '
                "order: put those back, or have all banks name a new job"
            )
        model = self._load(steps[-1]) if record.farewell and (steps := self._folder.steps()) else None
        if model is None or not model.is_done():
            return None
        try:
            self._part(record)
        except Interrupted:
            return None
        return model

    def _call(self) -> _rollcall.Call:
        record, joining = self._folder.record(), self._joining
        others = [] if record or joining.other_members else self._folder.all_records()
        return _rollcall.Call(
            self._terms,
            self._rows.schema.described(),
            record.members if record else joining.members,
            record is not None,
            self._folder.steps() if record else [],
            record.all_rows if record else 0,
            {
                other.job: other.members
                for other in others
                if other.labels == self._labels and len(self._rows.y)
            },
            joining.join_for,
        )

    def _check_quorum(self, members: list[str] | None) -> None:
        if members and len(members) < (quorum := self._rounds.status().quorum):
            raise Terms(
                f'job "{self._joining.job}" has {len(members)} members, and model "{self._bank.model}" needs '
                f"{quorum} banks for a sum: have more banks join, or use a model with a lower quorum"
            )

    def _train(
        self, agreement: _rollcall.Agreement, kernel: Kernel, report: Callable[[Model], None]
    ) -> Model:
        sums, folder = agreement.sums, self._folder
        record = folder.record() or Record(
            self._joining.job, sums.members, self._terms, self._digest, self._labels
        )
        if record.members != sums.members:
            raise MixedQuestions(
                f'the banks remember different members for job "{record.job}": have them all name a new job'
            )
        record.farewell, record.is_over = 0, False
        folder.keep_only(
            [step for step in folder.steps() if agreement.step is not None and step <= agreement.step]
        )
        folder.write(record)
        record.all_rows = self._compare_rows(sums, agreement.all_rows)
        folder.write(record)

        rows = _start.weighted(self._rows, self._objective)
        if agreement.step is None:
            model = Model(_start.agree(sums, self._objective, rows, self._valid), self._objective)
            folder.save(0, model.arrays())
        elif loaded := self._load(agreement.step):
            model = loaded
        else:
            raise Interrupted
        slots = model.start.plan.columns[:, 0].tolist()
        for table, own in ((TRAINING, rows), (VALIDATION, self._valid)):
            if own:
                kernel.load(table, slots, own.binned(model.start.cuts, slots))
        secret = hashlib.sha256(f"secret {self._digest} {self._shaping} {record.all_rows}".encode()).digest()
        trainer = Trainer(model, rows, self._valid, kernel, secret)
        while not model.is_done():
            trainer.step(sums)
            self._step = model.step
            if model.is_done() or model.step % (CHECKPOINT_EVERY * model.stride) == 0:
                folder.save(model.step, model.arrays())
            report(model)
        record.farewell = self._rounds.round
        folder.write(record)
        self._part(record)
        return model

    def _load(self, step: int) -> Model | None:
        arrays = self._folder.load(step)
        return None if arrays is None else Model.of(arrays, self._objective)

    def _compare_rows(self, sums: Sums, remembered: set[int]) -> int:
        """A bank that has lost its state folder cannot tell by itself that its rows have changed.

        Every model's cells have room for 24 bits, so the total stays the same if the model gets a new shape.
        """
        all_rows = 2 * (sums.begin(int(_digest(self._digest)[:15], 16)) % (1 << 24)) + 1
        if remembered - {all_rows}:
            raise BadUpdate(
                f'a member of job "{self._joining.job}" has lost its state folder, and now has other rows: '
                "have it put those back, or have all banks name a new job"
            )
        return all_rows

    def _part(self, record: Record) -> None:
        """Stays until all members have saved the model, since one that has not needs the others again.

        A bank that restarts now goes through the same rounds, and so learns what the others have learnt.
        """
        if record.is_over:
            return
        self._rounds.round = record.farewell
        try:
            self._rounds.gather(f"saved {self._terms['job']}", np.zeros(1, np.int64), record.members)
        except Interrupted as interrupted:
            if not isinstance(interrupted.__cause__, Expired):  # If it is, the others have long gone on.
                raise
        except MissingBanks as missing:
            log.warning("%s has the model, but cannot tell that all members do: %s", self._bank.name, missing)
            return
        record.is_over = True
        self._folder.write(record)
        self._folder.keep_only(self._folder.steps()[-1:])

    def _stuck(self, interrupted: Interrupted) -> MixedQuestions:
        groups = interrupted.manifest.bases if interrupted.manifest else []
        odd = listed([bank for group in groups[1:] for bank in group]) or "some bank"
        return MixedQuestions(
            f'job "{self._joining.job}" has been interrupted {MOST_SETBACKS} times at the same step, last by '
            f"{odd}: find out why its program keeps starting again, and then make the same call"
        )


def _digest(value: object) -> str:
    return hashlib.sha256(ascii(value).encode()).hexdigest()
