"""Federated training with the Hugging Face `Trainer`.

trainer = Trainer(model, args, train_dataset=rows, callbacks=[SealedSumCallback(kit, every=200)])
"""

import json
import math
import os
from collections.abc import Callable, Mapping, Sized
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
from accelerate.data_loader import IterableDatasetShard  # type: ignore[import-untyped]
from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from sealedsum import _carried, _live
from sealedsum._bank import Bank
from sealedsum._carried import Report
from sealedsum._job import Job
from sealedsum._loading import state_of, unfolded
from sealedsum._origin import Origin, OwnHead
from sealedsum._rounds import LastRoundAbandoned
from sealedsum._saves import Saves
from sealedsum._storable import is_packed
from sealedsum._waiting import Deadline, log
from sealedsum.errors import Abandoned, BadRequest, Expired
from sealedsum.torch import Exchange, SharedBase

__all__ = ["SealedSumCallback"]

ROUND, SOURCE, START = "sealedsum/round", "sealedsum/model", "sealedsum/start"
"""The Trainer's log history, which is in each of its checkpoints, says which base the model was given."""
BEGAN, EVERY, IN_DOUBT = "sealedsum/began_after", "sealedsum/every", "sealedsum/end_in_doubt"

_begun: "WeakValueDictionary[Path, SealedSumCallback]" = WeakValueDictionary()


class SealedSumCallback(TrainerCallback):
    """Averages the model with the other banks' after every so many steps.

    It works with PEFT, `DistributedDataParallel` and FSDP2: give it to the Trainer on every rank. Training
    starts from the federation's latest base. With `resume_from_checkpoint`, it goes on from the checkpoint's
    own weights, unless it lacks some that train, or the bank has sent an update or a round has published
    since. Training ends once the last round has published, even if this bank has steps left.

    Args:
        kit: the folder that the bank was dealt, or a `Bank`.
        every: the optimizer's steps in each round.
        weight: the weight of each update; by default the number of training examples. Everybody sees it,
            so with differential privacy it must be given.
        metrics: returns more numbers to send with each update. The loss is sent if the model has room.
        report_to: where the averages go, as in `SharedBase.run`; by default to TensorBoard and MLflow if the
            Trainer reports to them. They are always in `trainer.state.log_history`.
        after_round: is called once each new base is loaded.
        until_round: the last round. By default it is `max_steps // every` rounds after the one that the job
            began from, before any restart. A bank that joins late must name it.
        initial: as for `SharedBase.catch_up`.
        options: for `SharedBase`, such as shared, private, accept and max_lag.
    """

    def __init__(
        self,
        kit: str | os.PathLike[str] | Bank,
        every: int,
        *,
        weight: int | None = None,
        metrics: Callable[[], Mapping[str, float]] = dict,
        report_to: str | Report | None = None,
        after_round: Callable[[Exchange], object] | None = None,
        until_round: float | None = None,
        initial: str | os.PathLike[str] | None = None,
        **options: Any,
    ) -> None:
        if type(every) is not int or every < 1:
            raise BadRequest(f"every is the number of steps in a round, such as 200, and not {every!r}")
        self.bank = kit if isinstance(kit, Bank) else Bank(kit)
        self._every, self._weight, self._metrics, self._options = every, weight, metrics, options
        self._report_to, self._after_round, self._initial = report_to, after_round, initial
        federation = json.loads((self.bank.kit / "federation.json").read_text())["genesis"]
        self._source = f"{federation}/{self.bank.model}"
        self._losses: list[float] = []
        self._steps_of_losses: list[int] = []
        self._until_round, self._is_due = until_round, False

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if args.deepspeed:
            raise BadRequest("DeepSpeed would overwrite each average with its own weights: use FSDP2 or DDP")
        is_private = any(hasattr(one, "grad_sample") for one in kwargs["model"].parameters())
        if self._weight is None and (is_private or self.bank.checkpoint.with_name("privacy.budget").exists()):
            raise BadRequest(
                "this bank trains with differential privacy, and the default weight would show everybody its "
                "exact number of rows: pass weight=, such as an agreed round figure"
            )
        self._update_weight = _examples(kwargs["train_dataloader"]) if self._weight is None else self._weight
        self._is_due, self._saves_on_signal = False, getattr(args, "enable_jit_checkpoint", False)
        self._is_given_up = False
        followed = [name for name in ("tensorboard", "mlflow") if name in (args.report_to or ())]
        folder = str(Path(args.output_dir or ".", "runs", "federation"))
        targets: list[str | Report] = [self._report_to] if self._report_to else [*followed]
        self._reports = [_carried.reporter(target, folder) for target in targets]
        saved = [line for line in state.log_history if str(line.get(SOURCE)) == self._source]
        last = {**saved[-1], "step": state.global_step} if saved else None
        self._shared = _Resumable(self.bank, kwargs["model"], last, state, **self._options)
        if self._shared.continues:
            self._shared._live.has_caught_up = True
        else:
            self._shared._rejoin(self._initial, self._after_round)
        self._reload_overwritten_bases(state)
        self._start = self._shared._together(lambda: self._shared._member.start)
        self._rounds = state.max_steps // self._every
        self._job = Job(self.bank, self._rounds)
        is_in_doubt = bool(saved and saved[-1].get(IN_DOUBT))
        if saved and saved[-1].get(EVERY) == self._every:
            self._began = int(saved[-1][BEGAN])
        elif saved:  # The rounds so far may have had another length.
            self._began = int(saved[-1][ROUND]) - state.global_step // self._every
        else:
            done = state.global_step // self._every
            self._began, is_in_doubt = self._shared._together(lambda: self._shared.begin(self._job, done))
        self._may_be_a_new_job = is_in_doubt and self._until_round is None
        # The rest of such a round's steps would make an update with hardly any training, at full weight.
        self._has_missed_round = bool(
            last and state.global_step % self._every and self._shared.round != last[ROUND]
        )
        self._logged_at = state.global_step
        # A save on SIGTERM can come between a round's last step and its exchange.
        self._is_due = bool(
            saved
            and saved[-1]["step"] < state.global_step
            and state.global_step % self._every == 0
            and self._shared.round == saved[-1][ROUND]
        )
        self._note(state, {})
        self._settle(state, control)
        control.should_training_stop |= self._is_over(state)

    @property
    def _last_round(self) -> float:
        return self._began + self._rounds if self._until_round is None else self._until_round

    def _reload_overwritten_bases(self, state: TrainerState) -> None:
        """A head has the bases of the Trainer's earlier callbacks, if it was last saved without them."""
        for other in list(_begun.values()):
            if other._state is state and other._shared.is_overwritten():
                other._shared._rejoin(other._initial, other._after_round)
        self._state: TrainerState = state
        _begun[self.bank.checkpoint] = self

    def on_step_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._settle(state, control)

    # By `on_train_end`, the Trainer may have loaded its best checkpoint.
    on_pre_optimizer_step = on_epoch_end = on_step_begin

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        # The Trainer takes one step even if it is told to stop before the first.
        if state.global_step % self._every == 0 or self._is_over(state):
            # It tells its loss only when it logs. That comes before it evaluates or saves.
            self._is_due = control.should_log = True
        else:
            self._settle(state, control)

    def on_log(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if "loss" in kwargs["logs"] and hasattr(self, "_logged_at"):
            self._losses.append(float(kwargs["logs"]["loss"]))
            self._steps_of_losses.append(state.global_step - self._logged_at)
            self._logged_at = state.global_step
        if self._is_due:
            self._settle(state, control)

    def on_save(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._shared.note_save(state.global_step)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._shared._live.is_running = False
        if self._shared._ranks is None or self._shared._ranks.leads:
            self._job.end(self._began, self._shared.round)
        if self._is_given_up:
            log.warning(
                "the last round was abandoned, so the last steps of %s are only in its model", self.bank.name
            )
        elif self._is_over(state):
            log.warning(
                "%s ends at step %d, since round %d has published. To go on, pass a later until_round",
                *(self.bank.name, state.global_step, self._shared.round),
            )
        elif left := state.global_step % self._every:
            log.warning(
                "the last %d steps of %s are in no round, and only in its model", left, self.bank.name
            )

    def _settle(self, state: TrainerState, control: TrainerControl) -> None:
        """Ends a round that is due, even if nothing was logged, and notes a model that may be saved."""
        if self._is_due:
            self._is_due = False  # after_round may evaluate, which logs.
            self._end_round(state)
            control.should_training_stop |= self._is_over(state)
        # A kill may come before `on_save`, and a save on SIGTERM only stops the training.
        if control.should_save or (control.should_training_stop and self._saves_on_signal):
            self._shared.note_save(state.global_step)

    def _end_round(self, state: TrainerState) -> None:
        if self._may_be_a_new_job and self._shared._reached >= self._last_round:
            self._may_be_a_new_job = False
            if self._shared._together(lambda: self._job.begin_if_others_do(self._shared.round)):
                self._began = self._shared.round
        if self._has_missed_round or self._shared._reached >= self._last_round:
            self._has_missed_round = False
            self._shared._rejoin(self._initial, self._after_round)
            self._note(state, {})
            return
        has_loss = self._losses and _carried.ROOM in self.bank.layout
        loss = {"loss": np.average(self._losses, weights=self._steps_of_losses)} if has_loss else {}
        last = self._shared.round
        self._shared.end_with(math.ceil(min(self._began + self._rounds, self._last_round)))
        try:
            result = self._shared._round_of(
                self._update_weight, loss | dict(self._metrics()), self._last_round, self._reports
            )
        except LastRoundAbandoned:
            self._is_given_up = True
            return
        self._note(state, result.metrics)
        if self._after_round is not None and self._shared.round != last:
            self._after_round(result)
            self._shared._save_after_round()

    def _is_over(self, state: TrainerState) -> bool:
        """Whether the last round has ended, and the steps that are left would reach another."""
        has_published = self._shared._reached >= self._last_round and not self._may_be_a_new_job
        return (has_published or self._is_given_up) and state.global_step < self._rounds * self._every

    def _note(self, state: TrainerState, averages: Mapping[str, float]) -> None:
        if self._shared.round > self._began + self._rounds:
            # The federation did not end there, or a restore has skipped numbers. The steps must decide.
            self._began = self._shared.round - state.global_step // self._every
        line: dict[str, Any] = {ROUND: self._shared.round, SOURCE: self._source, "step": state.global_step}
        line |= {IN_DOUBT: 1} if self._may_be_a_new_job else {}
        line |= {BEGAN: self._began, EVERY: self._every} | (
            {} if self._shared.round else {START: self._start}
        )
        state.log_history.append(line | {f"federation/{name}": value for name, value in averages.items()})
        self._losses, self._steps_of_losses = [], []


class _Resumable(SharedBase):
    """Keeps the weights of the Trainer's checkpoint, if they are the newest that the bank has."""

    def __init__(
        self, bank: Bank, model: Any, saved: Mapping[str, Any] | None, job: TrainerState, **options: Any
    ) -> None:
        self._saved, self._continues, self._job = saved, False, job
        super().__init__(bank, model, **options)
        self.continues = self._together(lambda: self._continues)
        """Whether training goes on from the checkpoint's own weights."""
        self._first_open = self._together(self._next_to_be_open)

    def _origin(self, uses: _live.Uses, round: int | None) -> Origin:
        if self._saved is None:
            origin, member = super()._origin(uses, round), self._member
            base = {own[0]: member.roles.tensors[own[0]] for own in member.sharing.names.values()}
            if origin.is_untrained and Saves(self.bank, 0).has(base):  # The program has loaded a checkpoint.
                return Origin(is_untrained=False)
            head = set(filter(member.roles.is_learned, member.sharing.private))
            is_own = head and head <= uses.seen_here
            is_sound = is_own and not any(map(_has_diverged, map(member.roles.tensors.get, sorted(head))))
            return replace(origin, head=OwnHead.RESTORED) if is_sound else origin
        member, round = self._member, int(self._saved[ROUND])
        self._follower.restored_from = round
        own, is_whole = Saves(self.bank, round).restored(self._saved["step"], member.roles.tensors)
        origin = Origin(False, own, OwnHead.CONTINUED, round, self._saved.get(START, ""))
        if self._despite_lockouts(lambda: member.is_newest(round, Deadline(math.inf))):
            self._continues = is_whole and member.can_continue(origin)
            if not self._continues:
                log.warning(
                    "the Trainer's checkpoint may lack some of what %s had trained, as when PEFT saves only "
                    "its adapters, so it goes on from round %d",
                    *(self.bank.name, round),
                )
        return origin if self._continues else replace(origin, own=own | uses.seen, head=None, round=None)

    def _recall_base(self, *, is_needed: bool) -> bool:
        try:
            self._despite_lockouts(lambda: self._member.recall_base(Deadline(math.inf)))
        except (Expired, Abandoned):
            self._continues = False
        return self._continues

    def end_with(self, round: int) -> None:
        """A round that was abandoned before this program began has used up no bank's steps."""
        self._last_round = round if round >= self._first_open else None

    def _next_to_be_open(self) -> int:
        def ask() -> int:
            return self.bank.status().open_round or self.bank._require_opened(0) + 1

        return self._despite_lockouts(lambda: Deadline(math.inf).persist(self.bank.name, ask))

    def begin(self, job: Job, done: int) -> tuple[int, bool]:
        """Is `Job.begin`. After a revert, the base is not the round before the next."""
        manifest = self._follower.manifest
        is_listed = manifest is not None and self.bank.name in manifest.banks
        status = self._despite_lockouts(lambda: self._member.rounds.status(Deadline(math.inf)))
        latest = max([self._reached, *(run[-1] for run in status.discarded)]) - done
        return job.begin(latest, status.discards, is_newcomer=not (is_listed or self.bank._last_receipt()))

    def is_overwritten(self) -> bool:
        return self._together(lambda: self._live.is_overwritten)

    def note_save(self, step: int) -> None:
        def note() -> None:
            with unfolded(self._model):
                tensors = self._member.irreplaceable(state_of(self._model))
            Saves(self.bank, self.round).note(step, tensors)

        self._with_the_whole_model(note)


def _has_diverged(tensor: Any) -> bool:
    return bool(tensor.requires_grad and not is_packed(tensor) and not tensor.detach().isfinite().all())


def _examples(loader: Any) -> int:
    rows = getattr(loader, "dataset", None)
    while isinstance(rows, IterableDatasetShard):  # Its length is that of one rank's part.
        rows = rows.dataset
    if isinstance(rows, Sized):
        with suppress(TypeError):  # A wrapper of a stream may have a length that fails.
            return len(rows)
    raise BadRequest("the training data has no length: pass weight=, such as the number of its examples")
