"""Several models with one kit, and a model that gets a new shape."""

from collections import OrderedDict
from pathlib import Path

import pytest
import safetensors.torch
import torch
from torch import nn

import sealedsum
from sealedsum import Bank, LocalCluster
from sealedsum.torch import SharedBase, shared_tensors
from support import TOLERANCE, command


def make_model(*more: nn.Module) -> nn.Module:
    torch.manual_seed(0)
    return nn.Sequential(OrderedDict(base=nn.Sequential(nn.Linear(8, 16), *more), head=nn.Linear(16, 1)))


def train(model: nn.Module, step: float) -> int:
    for tensor in shared_tensors(model, "*"):
        model.state_dict()[tensor].add_(step)
    return 1


def order(verb: str, cluster: LocalCluster, name: str, model: nn.Module, folder: Path) -> None:
    safetensors.torch.save_file(shared_tensors(model, "base"), folder / "layout.safetensors")
    command("model", verb, "--kit", cluster.operator_kit, name, folder / "layout.safetensors")


def test_each_model_has_its_own_rounds_and_head(tmp_path: Path) -> None:
    models = {None: make_model(), "cards": make_model()}
    with sealedsum.local_cluster(shared_tensors(models[None], "base"), banks=1) as cluster:
        order("add", cluster, "cards", models["cards"], tmp_path)
        for step, (name, model) in enumerate(models.items(), start=1):
            shared = SharedBase(Bank(cluster.kits[0], model=name), model, shared="base")
            assert shared.exchange(weight=train(model, step)).manifest.round == 1
        for name, model in models.items():
            restarted, own_name = make_model(), Bank(cluster.kits[0], model=name).model
            SharedBase(Bank(cluster.kits[0], model=own_name), restarted, shared="base").catch_up()
            torch.testing.assert_close(restarted.state_dict(), model.state_dict(), rtol=0, atol=0)


def test_training_carries_over_to_a_new_shape(tmp_path: Path, caplog: pytest.LogCaptureFixture) -> None:
    old, new = make_model(), make_model(nn.BatchNorm1d(16))
    with sealedsum.local_cluster(shared_tensors(old, "base"), banks=1) as cluster:
        (bank,) = cluster.banks()
        before = SharedBase(bank, old, shared="base")
        order("reshape", cluster, bank.model, new, tmp_path)
        before.exchange(weight=train(old, 1))  # The open round keeps its shape.
        with pytest.raises(sealedsum.BadUpdate, match="new shape in round 2"):
            before.exchange(weight=1)

        SharedBase(cluster.banks()[0], new, shared="base").run(lambda: 1, until_round=2)
        assert "same at every bank: base.1.bias, base.1.weight" in caplog.text
        for name, tensor in old.state_dict().items():
            torch.testing.assert_close(new.state_dict()[name], tensor, rtol=0, atol=TOLERANCE)
        with pytest.raises(sealedsum.BadUpdate, match="has a new shape"):
            before.catch_up()
