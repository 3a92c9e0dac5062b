"""Federated training with the Hugging Face `Trainer`.

trainer = Trainer(model, args, train_dataset=rows, callbacks=[SealedSumCallback(kit, every=200)])
"""

import json
import math
import os
from collections.abc import Callable, Mapping, Sized
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from sealedsum import _carried
from sealedsum._bank import Bank
from sealedsum._carried import Report
from sealedsum._member import Member
from sealedsum._roles import Roles
from sealedsum._saves import Saves
from sealedsum._waiting import Deadline, log
from sealedsum.errors import BadRequest, CheckpointError
from sealedsum.torch import Exchange, SharedBase

__all__ = ["SealedSumCallback"]

ROUND, SOURCE, START = "sealedsum/round", "sealedsum/model", "sealedsum/start"
"""The Trainer's log history, which is in each of its checkpoints, says which base the model was given."""


class SealedSumCallback(TrainerCallback):
    """Averages the model with the other banks' after every so many steps.

    It works with PEFT, `DistributedDataParallel` and FSDP2: give it to the Trainer on every rank. Training
    starts from the federation's latest base. With `resume_from_checkpoint`, it goes on from the checkpoint's
    own weights, unless it lacks some that train, or the bank has sent an update or a round has published
    since.

    Args:
        kit: the folder that the bank was dealt, or a `Bank`.
        every: the optimizer's steps in each round.
        weight: the weight of each update; by default the number of training examples.
        metrics: returns more numbers to send with each update. The loss is sent if the model has room.
        report_to: where the averages go, as in `SharedBase.run`; by default to TensorBoard and MLflow if the
            Trainer reports to them. They are always in `trainer.state.log_history`.
        after_round: is called once each new base is loaded.
        initial: as for `SharedBase.catch_up`.
        options: for `SharedBase`, such as shared, private and max_lag.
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
        self._is_due = False

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if args.deepspeed:
            raise BadRequest("DeepSpeed would overwrite each average with its own weights: use FSDP2 or DDP")
        self._update_weight = _examples(kwargs["train_dataloader"]) if self._weight is None else self._weight
        followed = [name for name in ("tensorboard", "mlflow") if name in (args.report_to or ())]
        folder = str(Path(args.output_dir or ".", "runs", "federation"))
        targets: list[str | Report] = [self._report_to] if self._report_to else [*followed]
        self._reports = [_carried.reporter(target, folder) for target in targets]
        saved = [line for line in state.log_history if str(line.get(SOURCE)) == self._source]
        last = {**saved[-1], "step": state.global_step} if saved else None
        self._shared = _Resumable(self.bank, kwargs["model"], last, **self._options)
        self._start = self._shared.begin(self._initial)
        self._logged_at = state.global_step
        self._note(state, {})

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        # The Trainer tells its loss only when it logs. That comes before it evaluates or saves.
        if state.global_step % self._every == 0:
            self._is_due = control.should_log = True

    def on_log(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if "loss" in kwargs["logs"] and hasattr(self, "_shared"):
            self._losses.append(float(kwargs["logs"]["loss"]))
            self._steps_of_losses.append(state.global_step - self._logged_at)
            self._logged_at = state.global_step
            if self._is_due:
                self._exchange(state)

    def on_step_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if self._is_due:  # Another callback, or a subclass, has kept the Trainer from logging its loss.
            self._exchange(state)

    def on_save(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._shared.note_save(state.global_step)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self.on_step_begin(args, state, control)
        if left := state.global_step % self._every:
            log.warning(
                "the last %d steps of %s are in no round, and only in its model", left, self.bank.name
            )

    def _exchange(self, state: TrainerState) -> None:
        has_loss = self._losses and _carried.ROOM in self.bank.layout
        loss = {"loss": np.average(self._losses, weights=self._steps_of_losses)} if has_loss else {}
        last = self._shared.round
        result = self._shared._round_of(
            self._update_weight, loss | dict(self._metrics()), math.inf, self._reports
        )
        self._note(state, result.metrics)
        if self._after_round is not None and self._shared.round > last:
            self._after_round(result)
            self._shared.save()

    def _note(self, state: TrainerState, averages: Mapping[str, float]) -> None:
        line: dict[str, Any] = {ROUND: self._shared.round, SOURCE: self._source, "step": state.global_step}
        line |= {} if self._shared.round else {START: self._start}
        state.log_history.append(line | {f"federation/{name}": value for name, value in averages.items()})
        self._losses, self._steps_of_losses, self._is_due = [], [], False


class _Resumable(SharedBase):
    """Keeps the weights of the Trainer's checkpoint, if they are the newest that the bank has."""

    def __init__(self, bank: Bank, model: Any, saved: Mapping[str, Any] | None, **options: Any) -> None:
        self._saved = saved
        super().__init__(bank, model, **options)

    def _restored_round(self, member: Member, round: int) -> int | None:
        if self._saved is None or not member.is_newest(self._saved[ROUND], Deadline(math.inf)):
            self._saved = None
            return None
        if not Saves(self.bank, self._saved[ROUND]).is_restored(self._saved["step"], member.roles):
            why = (
                f"the Trainer's checkpoint may lack some of what {self.bank.name} had trained, "
                "as when PEFT saves only its adapters"
            )
            if not self._saved[ROUND]:  # The model no longer has the initial weights either.
                raise CheckpointError(f"{why}: train without resume_from_checkpoint")
            log.warning("%s, so it goes on from round %d", why, self._saved[ROUND])
            self._saved = None
            return None
        if START in self._saved:
            member.go_on_from(self._saved[START])
        return int(self._saved[ROUND])

    def note_save(self, step: int) -> None:
        roles = Roles.of_module(self._model)
        self._together(lambda: Saves(self.bank, self.round).note(step, roles))

    def begin(self, initial: str | os.PathLike[str] | None) -> str:
        """Catches up, and returns the name of the initial weights."""

        def catch_up() -> str:
            if self._saved is None:
                self._catch_up(initial, math.inf)
            return self._member.start

        return self._together(lambda: self._despite_lockouts(catch_up))


def _examples(loader: Any) -> int:
    if isinstance(getattr(loader, "dataset", None), Sized):
        with suppress(TypeError):  # Accelerate's wrapper of a stream has a length that fails.
            return len(loader.dataset)
    raise BadRequest("the training data has no length: pass weight=, such as the number of its examples")
