"""A Trainer that resumes, or trains a second time, is not taken for an untrained model."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from accelerate.data_loader import IterableDatasetShard  # type: ignore[import-untyped]
from transformers import Trainer, TrainerCallback

import sealedsum
from sealedsum import Bank, CheckpointError
from sealedsum._waiting import Deadline
from sealedsum.torch import shared_tensors
from sealedsum.transformers import SealedSumCallback, _examples
from support import PATIENCE_S, command, eventually
from test_trainer import HEAD, ROWS, base_of, make, trainer_for

State = dict[str, torch.Tensor]
POSITIONS = "base_model.model.transformer.wpe.weight"


class Watcher(TrainerCallback):
    """Notes the model before each step and after it, and can interrupt the training."""

    def __init__(self, stop: int | None = None, each: Callable[[int], object] = int) -> None:
        self.stop, self.each = stop, each
        self.before: list[State] = []
        self.after: list[State] = []

    def on_step_begin(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        self.each(state.global_step)
        self.before.append(dict(shared_tensors(kwargs["model"], "*")))
        if state.global_step == self.stop:
            raise InterruptedError

    def on_step_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        self.after.append(dict(shared_tensors(kwargs["model"], "*")))


def train(bank: Bank, model: Any, folder: Path, watcher: Watcher, steps: int = 6, **options: Any) -> Watcher:
    """Trains in rounds of three steps, from the last checkpoint if there is one."""
    trainer = trainer_for(model, folder, steps, watcher, SealedSumCallback(bank, 3, **options), save_steps=1)
    with suppress(InterruptedError):
        trainer.train(resume_from_checkpoint=any(folder.glob("checkpoint-*")))
    return watcher


def assert_same(actual: State, expected: Any, tolerance: float = 0) -> None:
    for name in expected:
        np.testing.assert_allclose(actual[name], expected[name], rtol=0, atol=tolerance, err_msg=name)


@pytest.mark.parametrize("stop", [1, 4])
def test_a_resume_notices_another_frozen_layer(stop: int, tmp_path: Path) -> None:
    """Bug 372."""
    with sealedsum.local_cluster(base_of(make(lora=True)), banks=1) as cluster:
        train(cluster.banks()[0], make(lora=True), tmp_path, Watcher(stop))
        (other := make(lora=True)).get_parameter(POSITIONS).data += 1
        with pytest.raises(CheckpointError, match="wpe"):
            train(cluster.banks()[0], other, tmp_path, Watcher())


def test_a_resume_keeps_a_layer_that_was_trained_and_then_frozen(tmp_path: Path) -> None:
    """Bug 372."""
    with sealedsum.local_cluster(base_of(make(lora=True)), banks=1) as cluster:
        layer = (model := make(lora=True)).get_parameter(POSITIONS).requires_grad_()
        first = train(
            cluster.banks()[0], model, tmp_path, Watcher(3, lambda at: layer.requires_grad_(at < 2))
        )
        (again := make(lora=True)).get_parameter(POSITIONS).requires_grad_()
        second = train(cluster.banks()[0], again, tmp_path, Watcher(3))
    assert not torch.equal(first.before[0][POSITIONS], first.before[-1][POSITIONS])
    assert_same(second.before[0], first.before[-1])


def test_fedadam_steps_from_the_initial_weights_after_a_resume(tmp_path: Path) -> None:
    """Bug 373."""
    adam, start = sealedsum.FedAdam(), base_of(make())
    with sealedsum.local_cluster(adam.layout(start), banks=1) as cluster:
        train(cluster.banks()[0], make(), tmp_path, Watcher(2), 3, optimizer=adam)
        sent = train(cluster.banks()[0], model := make(), tmp_path, Watcher(), 3, optimizer=adam).after[-1]
    means = {name: (sent[name] - start[name]) / 10 for name in start}
    stepped = {name: start[name] + adam.lr * mean / (mean.abs() + adam.tau) for name, mean in means.items()}
    assert_same(base_of(model), stepped, 1e-4)


def test_a_weight_that_passed_the_bound_before_a_resume_is_clipped(tmp_path: Path) -> None:
    """Bug 373. The weights of the normalizations start at the bound."""
    with sealedsum.local_cluster(base_of(make()), banks=1, bound=1) as cluster:
        for stop in 2, 5, None:
            train(cluster.banks()[0], make(), tmp_path, Watcher(stop), clip=True)
        assert cluster.banks()[0].status().latest_published == 2


@pytest.mark.parametrize("how", ["train again", "resume", "from_pretrained"])
def test_round_1_keeps_its_initial_weights(how: str, tmp_path: Path) -> None:
    """Bugs 389 and 391."""
    given: list[Any] = []

    class Watched(Bank):
        def _give_base(self, tensors: Any, *rounds: Any, **options: Any) -> None:
            given.append(tensors)
            super()._give_base(tensors, *rounds, **options)

    with sealedsum.local_cluster(base_of(make()), banks=1, differences=True, max_weight=8) as cluster:
        train(bank := Watched(cluster.kits[0]), model := make(), tmp_path, Watcher(2), 3)
        if how != "train again":
            model = make() if how == "resume" else model.from_pretrained(tmp_path / "checkpoint-2")
        train(bank, model, tmp_path if how == "resume" else tmp_path / "anew", Watcher(), 3)
        assert not bank.checkpoint.with_suffix(".start").exists()
    assert_same(given[0], base_of(make()))


def test_a_head_that_a_resume_brought_back_still_counts_as_trained(tmp_path: Path) -> None:
    """Bug 392."""
    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        first = train(cluster.banks()[0], make(), tmp_path, Watcher(3))
        train(cluster.banks()[0], make(), tmp_path, Watcher(3))
        last = train(cluster.banks()[0], make(), tmp_path / "anew", Watcher(0))
    assert_same(last.before[0], first.before[-1])


@pytest.mark.parametrize("head", ["new", "diverged"])
def test_a_second_training_keeps_only_a_sound_head_of_its_own(head: str, tmp_path: Path) -> None:
    """Bug 445."""
    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        first = train(cluster.banks()[0], model := make(), tmp_path, Watcher(3))
        model.transformer.ln_f.bias.data += torch.nan
        if head == "new":
            model.transformer.ln_f = make().transformer.ln_f
        assert_same(
            train(cluster.banks()[0], model, tmp_path / "anew", Watcher(0)).before[0], first.before[-1]
        )


def test_a_bank_that_never_saw_its_job_end_takes_part_in_the_next(tmp_path: Path) -> None:
    """Bug 390."""
    with sealedsum.local_cluster(base_of(make()), banks=2) as cluster:
        bank, other = cluster.banks()
        for round, after_round in (1, Mock(side_effect=InterruptedError)), (2, None):
            other.submit(
                base_of(make()) if round == 1 else other.fetch(1).tensors,
                round=round,
                weight=8,
                wait=PATIENCE_S,
            )
            train(bank, make(), tmp_path / str(round), Watcher(), 3, after_round=after_round)
        assert bank.status().latest_published == 2


def test_a_resume_with_longer_rounds_takes_its_steps(tmp_path: Path) -> None:
    """Bug 390."""
    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        trainer_for(make(), tmp_path, 3, SealedSumCallback(cluster.kits[0], 1)).train()
        train(cluster.banks()[0], make(), tmp_path, Watcher())
        assert cluster.banks()[0].status().latest_published == 4


def test_the_callback_keeps_a_head_that_the_program_has_restored(tmp_path: Path) -> None:
    """Bug 401."""
    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        train(cluster.banks()[0], make(), tmp_path, Watcher(3))
        (model := make()).transformer.ln_f.bias.data += 1
        head = shared_tensors(model, HEAD)
        assert_same(train(cluster.banks()[0], model, tmp_path / "anew", Watcher(0), round=1).before[0], head)


def test_a_checkpoint_that_was_saved_on_a_signal_is_used(tmp_path: Path) -> None:
    """Bug 400."""

    def signal_at(step: int) -> None:
        saver: Any = next(one for one in trainer.callback_handler.callbacks if hasattr(one, "jit_manager"))
        saver.jit_manager.is_checkpoint_requested = step == 4

    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        first, callback = Watcher(each=signal_at), SealedSumCallback(cluster.kits[0], 3)
        trainer = trainer_for(make(), tmp_path, 6, first, callback, enable_jit_checkpoint=True)
        trainer.train()
        second = train(cluster.banks()[0], make(), tmp_path, Watcher(4))
    assert_same(second.before[0], first.before[4])


def test_a_checkpoint_from_just_before_an_exchange_is_sent_when_it_is_resumed(tmp_path: Path) -> None:
    """Bug 400. The bank would otherwise run out of steps a round before the others."""

    class Quiet(TrainerCallback):
        def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
            control.should_log = False  # The save then comes before the exchange, as it can on SIGTERM.

    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        first, callback = Watcher(3), SealedSumCallback(cluster.kits[0], 3)
        with suppress(InterruptedError):
            trainer_for(make(), tmp_path, 6, first, callback, Quiet(), save_steps=3).train()
        train(bank := cluster.banks()[0], make(), tmp_path, Watcher())
        assert bank.status().latest_published == 2
        assert_same(first.after[-1], bank.fetch(1).tensors, 1e-4)


def test_a_second_callback_does_not_set_the_base_of_the_first_back(tmp_path: Path) -> None:
    """Bug 383."""
    watchers = Watcher(2), Watcher(0)
    with sealedsum.local_cluster(shared_tensors(make(), "transformer.h"), banks=1) as cluster:
        cluster.add_model("places", shared_tensors(make(), "*wpe"))
        for watcher in watchers:
            places = SealedSumCallback(cluster.banks("places")[0], 2, shared="*wpe")
            layers = SealedSumCallback(cluster.kits[0], 1)
            callbacks = (places, layers) if watcher is watchers[0] else (layers, places)
            with suppress(InterruptedError):
                trainer_for(make(), tmp_path, 4, watcher, *callbacks).train()
    assert_same(watchers[1].before[0], watchers[0].before[-1])


def test_the_last_round_gets_the_last_step_and_not_the_best_checkpoint(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 384. This Trainer logs nothing."""
    monkeypatch.setattr(Trainer, "log", lambda *_, **__: None)
    options = {"eval_strategy": "steps", "eval_steps": 1, "save_steps": 1, "greater_is_better": True}
    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        callbacks = (watcher := Watcher()), SealedSumCallback(cluster.kits[0], 3)
        trainer = trainer_for(make(), tmp_path, 3, *callbacks, load_best_model_at_end=True, **options)
        trainer.train()
        assert trainer.state.best_global_step != 3
        assert_same(watcher.after[-1], cluster.banks()[0].fetch(1).tensors, 1e-4)


def test_an_update_that_is_late_for_the_last_round_goes_to_no_later_one(tmp_path: Path) -> None:
    """Bug 390."""

    def overtake(step: int) -> None:
        if step == 5:
            other.submit(other.fetch(1).tensors, round=2, weight=8, wait=PATIENCE_S)
            other.fetch(2, wait=PATIENCE_S)

    with sealedsum.local_cluster(base_of(make()), banks=2, quorum=1, deadline=0.1) as cluster:
        bank, other = cluster.banks()
        train(bank, make(), tmp_path, Watcher(each=overtake), max_lag=1)
        assert bank.status().latest_published == 2


def test_a_bank_that_had_not_sent_to_an_abandoned_last_round_ends_too(tmp_path: Path) -> None:
    def abandon(step: int) -> None:
        if step == 2:
            command("round", "abandon", "--kit", cluster.operator_kit, "--round=1", "--reason=a test")

    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        train(bank := cluster.banks()[0], make(), tmp_path / "first", Watcher(each=abandon), until_round=1)
        assert bank._last_receipt() == 0
        train(bank, make(), tmp_path / "next", Watcher(), steps=3)
        assert bank._last_receipt() == 2


def test_the_weight_of_a_stream_is_that_of_all_ranks() -> None:
    """Bug 374."""
    part = IterableDatasetShard(ROWS, batch_size=2, num_processes=2)
    assert _examples(SimpleNamespace(dataset=part)) == len(ROWS) == 2 * len(part)


@pytest.mark.parametrize("others_go_on", [False, True])
def test_a_bank_that_joins_a_job_late_ends_at_its_last_round(
    others_go_on: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 390. If the others go on, the first round was of another job.

    Both cases have the real wait. Its clock runs only in the pauses, and the others go on after 50 s of it.
    """
    waited_s = 0

    class Patience(Deadline):
        def left(self) -> float:
            return max(0, self.seconds - waited_s)

        def pause(self) -> None:
            nonlocal waited_s
            waited_s += 10
            if waited_s == 50 and others_go_on:
                early.submit(early.fetch(2).tensors, round=3, weight=8, wait=PATIENCE_S)

    def go_on(step: int) -> None:
        if step == 1:
            eventually(lambda: late.status().open_round == 2)
            command("settings", "--kit", cluster.operator_kit, f"--deadline={'1h' if others_go_on else '1s'}")

    monkeypatch.setattr("sealedsum._job.Deadline", Patience)
    with sealedsum.local_cluster(base_of(make()), banks=2, quorum=1, deadline=0.1) as cluster:
        early, late = cluster.banks()
        train(early, make(), tmp_path / "early", Watcher(3))
        train(late, make(), tmp_path / "late", Watcher(each=go_on))
        assert late.status().latest_published == late._last_receipt() == 2 + others_go_on
    assert waited_s == 50 if others_go_on else waited_s >= 60


@pytest.mark.parametrize("last", [4, 6])
def test_a_bank_that_is_late_for_a_second_job_ends_at_its_last_round(
    last: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 390. Each job has two rounds, and the bank begins the second or the third a round late."""
    monkeypatch.setattr("sealedsum._job.LATER_START_S", 0)
    with sealedsum.local_cluster(base_of(make()), banks=2, quorum=1, deadline=0.1) as cluster:
        late, other = cluster.banks()
        train(late, make(), tmp_path / "first", Watcher())
        for n in range(3, last):
            other.submit(other.fetch(n - 1).tensors, round=n, after=n - 1, weight=8, wait=PATIENCE_S)
            other.fetch(n, wait=PATIENCE_S)
        train(late, make(), tmp_path / "second", Watcher())
        assert late.status().latest_published == late._last_receipt() == last


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of bug 390")
def test_a_bank_that_arrives_after_the_last_round_sends_to_no_other(tmp_path: Path) -> None:
    with sealedsum.local_cluster(base_of(make()), banks=2, quorum=1, deadline=0.1) as cluster:
        for bank in cluster.banks():
            train(bank, make(), tmp_path / bank.name, Watcher(), steps=3)
        assert bank.status().latest_published == 1
