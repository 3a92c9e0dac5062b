"""One bank's part in a job: roll calls, steps and checkpoints, until every member has the model."""

import hashlib
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass

import numpy as np

from sealedsum._bank import Bank
from sealedsum._waiting import log
from sealedsum.errors import BadRequest, BadUpdate, Expired, Incompatible, MissingBanks, MixedQuestions, Terms
from sealedsum.trees import _first_format, _rollcall, _start, _verdict
from sealedsum.trees._boosting import Model, Trainer
from sealedsum.trees._folder import FORMAT, Folder, Record
from sealedsum.trees._kernel import TRAINING, VALIDATION, Floats, Kernel
from sealedsum.trees._masks import Sums
from sealedsum.trees._objectives import Objective
from sealedsum.trees._rounds import OVER, RUNNING, Interrupted, Rounds, listed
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
        held_out = valid.y if valid else rows.y[:0]
        self._labels = [_labels_of(y) for y in (rows.y, held_out, np.concatenate([rows.y, held_out]))]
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
            record = self._folder.record()
            model = (record and self._recall(record)) or self._go_on(kernel, report)
        report(model)
        if not record or record.format == FORMAT:
            _verdict.check(model, self._joining.job)
        return model

    def _go_on(self, kernel: Kernel, report: Callable[[Model], None]) -> Model:
        setbacks, furthest = 0, 0
        while True:
            agreement, record = self._meet(is_first=not setbacks)
            try:
                return self._train(agreement, record, kernel, report)
            except Interrupted as interrupted:
                setbacks, furthest = setbacks * (self._step <= furthest) + 1, max(furthest, self._step)
                log.info(
                    '%s: job "%s" was interrupted, and its members meet again', self._bank.name, record.job
                )
                if setbacks == MOST_SETBACKS:
                    raise self._stuck(interrupted) from interrupted

    def _recall(self, record: Record) -> Model | None:
        """Checks that the call is the one that began the job. Returns the model if no member needs more."""
        job, terms = self._joining.job, record.terms | {"format": self._terms["format"]}
        if record.format == 1:  # It wrote some names in another way. The rows' digest still has the columns.
            terms["columns"] = self._terms["columns"]
        if changed := [name for name in self._terms if self._terms[name] != terms.get(name)]:
            raise BadRequest(
                f'job "{job}" began with other {", ".join(changed)}: put that back, or name a new job'
            )
        if record.rows != self._digest:
            raise BadUpdate(
                f'job "{job}" began with other rows, labels or weights at {self._bank.name}, or in another '
                "order: put those back, or have all banks name a new job"
            )
        steps = self._folder.steps()
        if record.format != FORMAT:
            arrays = self._folder.load(steps[-1]) if steps and record.format == 1 else None
            if arrays and (finished := _first_format.finished_model(arrays, self._objective)):
                return finished
            raise Incompatible(
                f'job "{job}" was left unfinished by another release of sealedsum, which grows other trees: '
                "have all banks name a new job"
            )
        model = self._load(steps[-1]) if record.farewell and steps else None
        if model is None or not model.is_done():
            return None
        try:
            self._part(record)
        except Interrupted:
            return None
        return model

    def _meet(self, is_first: bool) -> tuple[_rollcall.Agreement, Record]:
        """A bank is bound to its call only once all members agree, so that it can put a mistake right."""
        record, joining = self._folder.record(), self._joining
        self._check_quorum(record.members if record else joining.members)
        call = _rollcall.Call(
            self._terms,
            self._rows.schema.described(),
            record.members if record else joining.members,
            record is not None,
            self._folder.steps() if record else [],
            record.all_rows if record else 0,
            hashlib.sha256(f"shown {self._digest}".encode()).digest(),
            (lambda members: "") if record else self._claim,
            joining.join_for,
        )
        try:
            agreement = _rollcall.meet(self._rounds, call, is_first)
            members, all_rows = agreement.sums.members, int.from_bytes(agreement.all_rows[:8], "big") >> 1 | 1
            if record and record.members != members:
                raise MixedQuestions(
                    f'the banks remember different members for job "{joining.job}": have all name a new job'
                )
            if agreement.remembered - {all_rows}:  # A bank that has lost its folder cannot tell by itself.
                raise BadUpdate(
                    f'a member of job "{joining.job}" has lost its state folder, and now has other rows: '
                    "have it put those back, or have all banks name a new job"
                )
        except BaseException:
            if not record:
                self._folder.forget()
            raise
        self._rounds.stage = RUNNING
        return agreement, self._record(members, all_rows)

    def _record(self, members: list[str], all_rows: int = 0) -> Record:
        labels, *more = self._labels
        return Record(
            self._joining.job, members, self._terms, self._digest, labels, all_rows, more_labels=more
        )

    def _claim(self, members: list[str]) -> str:
        """It looks and writes under one lock, so that of two jobs side by side, the second sees the first."""
        with self._folder.among_all_jobs():
            for other in [] if self._joining.other_members else self._folder.other_records():
                has_these_rows = {other.labels, *other.more_labels} & set(self._labels) - {""}
                if has_these_rows and (odd := sorted(set(other.members) ^ set(members))):
                    return f'these rows have been in job "{other.job}", whose members differ by {listed(odd)}'
            self._folder.write(self._record(members))
        return ""

    def _check_quorum(self, members: list[str] | None) -> None:
        if members and len(members) < (quorum := self._rounds.status().quorum):
            raise Terms(
                f'job "{self._joining.job}" has {len(members)} members, and model "{self._bank.model}" needs '
                f"{quorum} banks for a sum: have more banks join, or use a model with a lower quorum"
            )

    def _train(
        self, agreement: _rollcall.Agreement, record: Record, kernel: Kernel, report: Callable[[Model], None]
    ) -> Model:
        sums, folder = agreement.sums, self._folder
        folder.keep_only(
            [step for step in folder.steps() if agreement.step is not None and step <= agreement.step]
        )
        folder.write(record)

        rows = _start.weighted(self._rows, self._objective)
        if agreement.step is None:
            model = self._first_model(sums, record, rows)
            folder.save(0, model.arrays())
        elif loaded := self._load(agreement.step):
            model = loaded
        else:
            raise Interrupted
        slots = model.start.plan.columns[:, 0].tolist()
        for table, own in ((TRAINING, rows), (VALIDATION, self._valid)):
            if own:
                kernel.load(table, slots, own.binned(model.start.cuts, slots))
        secret = hashlib.sha256(
            f"secret {self._digest} {self._shaping}".encode() + agreement.all_rows
        ).digest()
        trainer, saved = Trainer(model, rows, self._valid, kernel, secret), sums.finished
        while not model.is_done():
            try:
                trainer.step(sums)
            except Interrupted:
                if sums.finished > saved:  # So all members have the checkpoint that stays beside this one.
                    folder.save(model.step, model.arrays())
                raise
            self._step = model.step
            if model.is_done() or model.step % (CHECKPOINT_EVERY * model.stride) == 0:
                folder.save(model.step, model.arrays())
                saved = sums.finished
            report(model)
        record.farewell = self._rounds.round
        folder.write(record)
        self._part(record)
        return model

    def _first_model(self, sums: Sums, record: Record, rows: Rows) -> Model:
        try:
            return Model(*_start.agree(sums, self._objective, rows, self._valid))
        except (BadUpdate, MixedQuestions):
            # The members may call again with their rows put right, but these have been in a sum.
            Folder(self._bank, f"{record.job}, refused for {record.members}").write(record)
            self._folder.forget()
            raise

    def _load(self, step: int) -> Model | None:
        arrays = self._folder.load(step)
        return None if arrays is None else Model.of(arrays, self._objective)

    def _part(self, record: Record) -> None:
        """Stays until all members have saved the model, since one that has not needs the others again.

        A bank that restarts now goes through the same rounds, and so learns what the others have learnt.
        """
        if record.is_over:
            return
        self._rounds.round, self._rounds.stage = record.farewell, OVER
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


def _labels_of(y: Floats) -> str:
    """Names a set of rows in a way that stays the same while its columns are worked on."""
    return hashlib.sha256(np.sort(y).data).hexdigest() if len(y) else ""


def _digest(value: object) -> str:
    return hashlib.sha256(ascii(value).encode()).hexdigest()
