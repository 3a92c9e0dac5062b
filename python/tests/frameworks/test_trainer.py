"""The callback for the Hugging Face Trainer, and metrics that travel with an update."""

import itertools
import os
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from accelerate import DistributedType, PartialState  # type: ignore[import-untyped]
from accelerate.state import AcceleratorState  # type: ignore[import-untyped]
from peft import LoraConfig, get_peft_model
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from torch.distributed.fsdp import fully_shard
from torch.multiprocessing.spawn import spawn
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainerCallback, TrainingArguments

import sealedsum
from sealedsum import Bank, _carried
from sealedsum.torch import shared_tensors
from sealedsum.transformers import SealedSumCallback
from support import PATIENCE_S

ROWS = [dict.fromkeys(["input_ids", "labels"], (torch.arange(6) * i) % 17) for i in range(8)]
HEAD = "*ln_f"


def make(lora: bool = False) -> Any:
    torch.manual_seed(0)
    config = GPT2Config(vocab_size=17, n_positions=6, n_embd=8, n_layer=1, n_head=2)
    model: Any = GPT2LMHeadModel(config)
    adapters = LoraConfig(r=2, fan_in_fan_out=True, modules_to_save=["ln_f"])
    return get_peft_model(model, adapters) if lora else model


def base_of(model: Any, **options: Any) -> dict[str, torch.Tensor]:
    return shared_tensors(model, private=HEAD, **options)


def trainer_for(model: Any, folder: Path, steps: int, *callbacks: TrainerCallback, **options: Any) -> Trainer:
    options |= {"per_device_train_batch_size": 2, "learning_rate": 0.01, "lr_scheduler_type": "constant"}
    args = TrainingArguments(str(folder), max_steps=steps, use_cpu=True, disable_tqdm=True, **options)
    return Trainer(model, args, train_dataset=ROWS, eval_dataset=ROWS, callbacks=list(callbacks))


def train_beside_a_bank_of_halves(kit: Path, folder: Path, model: Any, **options: Any) -> None:
    """The other bank has three times the weight, a loss of 100, and 0.5 for every value."""
    sent: dict[str, torch.Tensor] = {}
    other, first = Bank(kit.with_name("bank-0002")), base_of(model)

    class Other(TrainerCallback):
        def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
            sent.update(base_of(model))
            if state.global_step % 2 == 0 and state.is_world_process_zero:
                update = {name: np.full(tensor.shape, 0.5, np.float32) for name, tensor in sent.items()}
                update[_carried.ROOM] = _carried.Carried({"loss": 100}, other.bound * _carried.SIZE).cells()
                other.submit(
                    update, round=state.global_step // 2, no_base=True, weight=3 * len(ROWS), wait=PATIENCE_S
                )

    callback = SealedSumCallback(kit, every=2)
    trainer = trainer_for(model, folder, 4, Other(), callback, save_strategy="no", **options)
    trainer.train()
    assert sent.keys() == first.keys()
    expected = {name: (tensor + 1.5) / 4 for name, tensor in sent.items()}
    torch.testing.assert_close(base_of(model), expected, rtol=0, atol=1e-4)
    own, averages = (
        [line[key] for line in trainer.state.log_history if key in line]
        for key in ("loss", "federation/loss")
    )
    assert averages == pytest.approx([(loss + 300) / 4 for loss in own], rel=1e-4) and len(own) == 2


@pytest.mark.parametrize("lora", [False, True])
def test_one_line_averages_the_model_and_reports_the_loss(lora: bool, tmp_path: Path) -> None:
    with sealedsum.local_cluster(base_of(make(lora), metrics=True), banks=2) as cluster:
        train_beside_a_bank_of_halves(cluster.kits[0], tmp_path, make(lora), report_to="tensorboard")
    events = EventAccumulator(str(tmp_path / "runs/federation")).Reload().Scalars("federation/loss")
    assert [event.step for event in events] == [1, 2] and all(75 < event.value < 77 for event in events)


def as_rank(rank: int, port: int, work: Callable[[], None]) -> None:
    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", LOCAL_WORLD_SIZE="2")
    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT=str(port), GLOO_SOCKET_IFNAME="lo")
    torch.distributed.init_process_group("gloo")
    work()
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()


def on_two_ranks(work: Callable[[], None]) -> None:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    spawn(as_rank, (port, work), nprocs=2)  # type: ignore[no-untyped-call]


def rank_of_two(kit: Path, folder: Path, lora: bool, sharded: bool) -> None:
    def wrapped() -> Any:
        model = make(lora)
        if sharded:
            fully_shard(model.transformer.h[0])
            fully_shard(model)
            model._is_accelerate_prepared = True  # On a CPU, Accelerate would wrap it in DDP.
        return model

    train_beside_a_bank_of_halves(kit, folder, model := wrapped(), ddp_backend="gloo")
    if sharded:
        assert all(tensor.to_local().numel() < tensor.numel() for tensor in model.state_dict().values())
        sealedsum.torch.SharedBase(Bank(kit), restarted := wrapped()).catch_up()
        torch.testing.assert_close(shared_tensors(restarted), shared_tensors(model), rtol=0, atol=0)


@pytest.mark.parametrize(("lora", "sharded"), [(False, False), (False, True), (True, True)])
def test_every_rank_gets_the_average(lora: bool, sharded: bool, tmp_path: Path) -> None:
    with sealedsum.local_cluster(base_of(make(lora), metrics=True), banks=2) as cluster:
        on_two_ranks(partial(rank_of_two, cluster.kits[0], tmp_path, lora, sharded))


def with_the_trainers_fsdp(kit: Path, folder: Path) -> None:
    """Accelerate heeds that setting only on an accelerator, but the rest of its code runs on a CPU too."""
    begin = AcceleratorState.__init__

    def begin_with_fsdp(state: Any, *args: Any, **options: Any) -> None:
        begin(state, *args, **options)
        if plugin := options.get("fsdp_plugin"):
            state.distributed_type = PartialState().distributed_type = DistributedType.FSDP
            state.fsdp_plugin = plugin

    pytest.MonkeyPatch().setattr(AcceleratorState, "__init__", begin_with_fsdp)
    for name, steps in itertools.product(["default", "lora"], [3, 6]):
        bank, model = Bank(kit, model=name), make(name == "lora")
        config = {"version": 2, "activation_checkpointing": name == "default"}
        options = {"fsdp": True, "fsdp_config": config, "ddp_backend": "gloo", "save_steps": 3}
        callback = SealedSumCallback(bank, every=2, private=HEAD)
        trainer_for(model, folder / name, steps, callback, **options).train(resume_from_checkpoint=steps > 3)
        assert all(tensor.to_local().numel() < tensor.numel() for tensor in model.state_dict().values())
        if steps > 3:
            average, base = bank.fetch(3, wait=PATIENCE_S).tensors, base_of(model)
            assert base.keys() == average.keys() and all(np.array_equal(average[n], base[n]) for n in base)


def test_the_trainers_own_fsdp_averages_and_resumes(tmp_path: Path) -> None:
    with sealedsum.local_cluster(base_of(make()), banks=1) as cluster:
        cluster.add_model("lora", base_of(make(lora=True)))
        on_two_ranks(partial(with_the_trainers_fsdp, cluster.kits[0], tmp_path))


@pytest.mark.parametrize(("saved", "stopped"), [(1, 1), (3, 3), (3, 4)])
def test_a_resumed_trainer_starts_from_the_newest_weights(saved: int, stopped: int, tmp_path: Path) -> None:
    """In the last case, a round has published since the checkpoint."""
    began: dict[str, torch.Tensor] = {}

    class Look(TrainerCallback):
        def on_train_begin(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
            began.update(shared_tensors(kwargs["model"]))

    base = base_of(make())
    with sealedsum.local_cluster(base, banks=1, initial_digest=sealedsum.digest_of(base)) as cluster:
        (kit,) = cluster.kits
        trainer_for(before := make(), tmp_path, stopped, SealedSumCallback(kit, 2), save_steps=1).train()
        resumed = trainer_for(make(), tmp_path, 6, SealedSumCallback(kit, 2), Look(), save_steps=1)
        resumed.train(resume_from_checkpoint=str(tmp_path / f"checkpoint-{saved}"))
        assert cluster.banks()[0].fetch().manifest.round == 3
    torch.testing.assert_close(began, dict(shared_tensors(before)), rtol=0, atol=0)


@pytest.mark.parametrize("private", [(), HEAD])
def test_a_checkpoint_that_lacks_a_trained_tensor_sets_nothing_back(private: Any, tmp_path: Path) -> None:
    """Bug 303. PEFT saves only its adapters."""
    models: list[Any] = []

    def train(steps: int, resume: bool) -> dict[str, torch.Tensor]:
        model, begun = get_peft_model(make(), LoraConfig(r=2, fan_in_fan_out=True)), []
        model.get_submodule("base_model.model.transformer.ln_f").requires_grad_()
        models.append(model)

        class Watcher(TrainerCallback):
            def on_step_begin(self, *_: Any, **__: Any) -> None:
                begun.append(shared_tensors(model))

        callback = SealedSumCallback(cluster.kits[0], every=2)
        trainer_for(model, tmp_path, steps, callback, Watcher()).train(resume_from_checkpoint=resume)
        return begun[-1]

    first = get_peft_model(make(), LoraConfig(r=2, fan_in_fan_out=True))
    with sealedsum.local_cluster(shared_tensors(first, ["*lora*", HEAD], private), banks=1) as cluster:
        initial = train(1, resume=False)
        saved_head = shared_tensors(models[0], HEAD) if private else {}
        start = cluster.banks()[0].checkpoint.with_suffix(".start")
        aside = start.rename(start.with_suffix(".aside"))
        with pytest.raises(sealedsum.CheckpointError, match="without resume_from_checkpoint"):
            train(2, resume=True)
        aside.rename(start)
        torch.testing.assert_close(dict(train(2, resume=True)), initial | saved_head, rtol=0, atol=0)
        after_the_round = train(3, resume=False)
        torch.testing.assert_close(train(4, resume=True), after_the_round, rtol=0, atol=0)


def test_a_trainer_that_logs_nothing_still_takes_part(tmp_path: Path) -> None:
    class Quiet(TrainerCallback):
        def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
            control.should_log = False

    with sealedsum.local_cluster(base_of(make(), metrics=True), banks=1, differences=True, max_weight=8) as c:
        trainer_for(model := make(), tmp_path, 4, SealedSumCallback(c.kits[0], 2), Quiet()).train()
        average = c.banks()[0].fetch(2).tensors
    assert all(np.array_equal(average[name], tensor) for name, tensor in base_of(model).items())
