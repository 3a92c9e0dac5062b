"""A restart goes on with the frozen tensors that the head was trained with, or with a new release."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.torch
import torch
from peft import LoraConfig, get_peft_model
from torch import nn

import sealedsum
from sealedsum import Bank, CheckpointError, _checkpoint
from sealedsum._site import Options, Task
from sealedsum.torch import SharedBase
from support import PATIENCE_S


@pytest.fixture
def bank() -> Iterator[Bank]:
    with sealedsum.local_cluster({"base": np.zeros(2)}, banks=1) as cluster:
        yield cluster.banks()[0]


def make(release: int, last_seed: int = 0, *, adapters: bool = True, **config: Any) -> Any:
    """The last layer is not pretrained, as `from_pretrained` leaves a classifier."""
    torch.manual_seed(release)
    pretrained = nn.Linear(16, 16)
    torch.manual_seed(last_seed)
    model: Any = nn.Sequential(pretrained, nn.Linear(16, 1)).requires_grad_(False)
    if adapters:
        model = get_peft_model(model, LoraConfig(target_modules=["0"], r=2, **config))
    model.base, model.head = nn.Parameter(torch.zeros(2)), nn.Parameter(torch.zeros(2))
    return model


def train_and_save(bank: Bank, model: nn.Module) -> None:
    shared = SharedBase(bank, model, shared="base")
    for parameter in model.parameters():
        parameter.data += parameter.requires_grad
    shared.save()


def frozen_file(bank: Bank) -> Path:
    return bank.checkpoint.with_suffix(".frozen.safetensors")


@pytest.mark.parametrize("beside_it", ["nothing", "a later program's file"])
def test_a_checkpoint_that_is_restored_alone_knows_its_frozen_tensors(bank: Bank, beside_it: str) -> None:
    train_and_save(bank, make(1, adapters=False))
    backup = bank.checkpoint.read_bytes()
    SharedBase(bank, make(2, adapters=False), shared="base", restore_head=False)
    bank.checkpoint.write_bytes(backup)
    if beside_it == "nothing":
        frozen_file(bank).unlink()
    with pytest.raises(CheckpointError, match=r'frozen "0\.weight"'):
        SharedBase(bank, make(2, adapters=False), shared="base")
    SharedBase(bank, same := make(1, adapters=False), shared="base")
    assert same.head.tolist() == [1, 1]


def test_the_consent_to_new_frozen_tensors_is_for_those_alone(bank: Bank) -> None:
    train_and_save(bank, make(1, adapters=False))
    with pytest.raises(CheckpointError) as refusal:
        SharedBase(bank, make(2, adapters=False), shared="base")
    Path(*re.findall(r"create the empty file (\S+)", str(refusal.value))).touch()
    with pytest.raises(CheckpointError):
        SharedBase(bank, make(3, adapters=False), shared="base")
    SharedBase(bank, model := make(2, adapters=False), shared="base")
    expected = make(2, adapters=False).state_dict() | {"head": torch.ones(2)}
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)


def test_adapters_that_training_has_merged_outlive_the_file_beside_the_checkpoint(bank: Bank) -> None:
    shared = SharedBase(bank, merged := make(1), shared="base")
    merged.get_parameter("base_model.model.0.base_layer.weight").data += 1
    shared.save()
    frozen_file(bank).unlink()
    SharedBase(bank, restarted := make(1), shared="base")
    torch.testing.assert_close(restarted.state_dict(), merged.state_dict(), rtol=0, atol=0)


def test_pefts_unused_copy_of_a_random_classifier_stops_no_restart(bank: Bank) -> None:
    train_and_save(bank, trained := make(1, 1, modules_to_save=["1"]))
    SharedBase(bank, restarted := make(1, 2, modules_to_save=["1"]), shared="base")
    assert torch.equal(restarted(torch.ones(16)), trained(torch.ones(16)))


def test_a_random_frozen_layer_under_adapters_can_be_had_back(bank: Bank) -> None:
    train_and_save(bank, trained := make(1, 1))
    with pytest.raises(CheckpointError, match=frozen_file(bank).name):
        SharedBase(bank, restarted := make(1, 2), shared="base")
    restarted.load_state_dict(safetensors.torch.load_file(frozen_file(bank)), strict=False)
    SharedBase(bank, restarted, shared="base")
    assert torch.equal(restarted(torch.ones(16)), trained(torch.ones(16)))


@pytest.mark.parametrize("trained", ["head", "base"])
@pytest.mark.parametrize("adapters", [True, False])
def test_a_task_never_overwrites_a_newer_pretrained_model_if_initial_is_a_dictionary(
    bank: Bank, adapters: bool, trained: str
) -> None:
    def task(release: int, after: int) -> Task:
        options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
        return Task(bank, make(release, adapters=adapters).state_dict(), after, options, restore=True)

    first = task(1, 0)
    assert first.submit(first.model | {trained: np.ones(2, np.float32)}, 1)
    idle = task(1, 1)
    assert idle.submit(idle.model, 1)
    with pytest.raises(CheckpointError, match=r'never changed private ".*0.*weight"') as refusal:
        task(2, 2)
    Path(str(refusal.value).split()[-1]).touch()
    with pytest.raises(CheckpointError, match="never changed"):
        task(3, 2)
    given, newer = task(2, 2).model, make(2, adapters=adapters).state_dict()
    np.testing.assert_allclose(given[trained], 1, rtol=0, atol=1e-4)
    assert all(np.array_equal(given[name], newer[name]) for name in newer.keys() - {"base", trained})


def unmarked(release: int) -> Any:
    return make(release, adapters=False).requires_grad_()


def test_a_layer_that_is_left_out_of_the_optimizer_is_refused_and_can_be_had_back(bank: Bank) -> None:
    shared = SharedBase(bank, trained := unmarked(1), shared="base")
    trained.head.data += 1
    shared.save()
    with pytest.raises(CheckpointError, match=rf'"0\.weight".*{bank.checkpoint.name}'):
        SharedBase(bank, restarted := unmarked(2), shared="base")
    restarted.load_state_dict(safetensors.torch.load_file(bank.checkpoint), strict=False)
    SharedBase(bank, restarted, shared="base")
    torch.testing.assert_close(restarted.state_dict(), trained.state_dict(), rtol=0, atol=0)


def test_a_checkpoint_from_before_any_training_puts_no_old_model_back(bank: Bank) -> None:
    SharedBase(bank, unmarked(1), shared="base").save()
    with pytest.raises(CheckpointError, match=r'"0\.weight"') as refusal:
        SharedBase(bank, unmarked(2), shared="base")
    Path(str(refusal.value).split()[-1]).touch()
    SharedBase(bank, model := unmarked(2), shared="base")
    torch.testing.assert_close(model.state_dict(), unmarked(2).state_dict(), rtol=0, atol=0)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_checkpoint_without_marks_sends_nothing_that_was_trained_beside_an_old_model(
    bank: Bank, is_frozen: bool, dtype: torch.dtype
) -> None:
    def newer() -> Any:
        return (make(2, adapters=False) if is_frozen else unmarked(2)).to(dtype)

    old = {name: tensor.numpy() for name, tensor in unmarked(1).state_dict().items() if name != "base"}
    _checkpoint.write(bank.checkpoint, _checkpoint.Checkpoint(0, old | {"head": np.ones(2, np.float32)}))
    bank.checkpoint.with_suffix(".whole").touch()
    SharedBase(bank, newer(), shared="base").save()
    shared = SharedBase(bank, model := newer(), shared="base")
    model.head.data += 1
    for _ in range(2):
        with pytest.raises(CheckpointError, match=r'"0\.weight"') as refusal:
            shared.exchange(weight=1, wait=PATIENCE_S)
    assert bank.status().open_round == 1
    Path(str(refusal.value).split()[-1]).touch()
    SharedBase(bank, model := newer(), shared="base")
    expected = newer().state_dict() | {"head": torch.full((2,), 2, dtype=dtype)}
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)


def test_a_checkpoint_without_marks_puts_no_old_model_back(bank: Bank) -> None:
    old = {name: tensor.numpy() for name, tensor in unmarked(1).state_dict().items() if name != "base"}
    _checkpoint.write(bank.checkpoint, _checkpoint.Checkpoint(0, old))
    with pytest.raises(CheckpointError, match="which of its tensors were trained") as refusal:
        SharedBase(bank, model := unmarked(2), shared="base")
    assert torch.equal(model[0].weight, unmarked(2)[0].weight)
    Path(str(refusal.value).split()[-1]).touch()
    SharedBase(bank, model := unmarked(2), shared="base")
    assert all(np.array_equal(model.state_dict()[name], old[name]) for name in old)


def test_a_layer_that_trains_late_is_not_refused(bank: Bank) -> None:
    for names in ["head"], ["0.weight", "0.bias"]:
        shared = SharedBase(bank, model := unmarked(1), shared="base")
        for name in names:
            model.get_parameter(name).data += 1
        shared.save()
    SharedBase(bank, restarted := unmarked(2), shared="base")
    torch.testing.assert_close(restarted.state_dict(), model.state_dict(), rtol=0, atol=0)


def test_pefts_unused_copy_of_a_random_classifier_leaves_no_file_behind(bank: Bank) -> None:
    """Bug 403."""
    for seed in range(3):
        train_and_save(bank, make(1, seed, modules_to_save=["1"]))
    assert not list(bank.checkpoint.parent.glob("*-old-*"))
