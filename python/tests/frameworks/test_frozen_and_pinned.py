"""One rule says whether a frozen tensor has changed, and one what is pinned. Right programs pass both."""

from contextlib import nullcontext
from pathlib import Path
from subprocess import CalledProcessError
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn
from transformers import MistralConfig, MistralModel, ViTConfig, ViTModel

import sealedsum
from sealedsum import BadUpdate
from sealedsum._sight import Sight
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, command, eventually

ONE_OF_TWO: Any = {"banks": 2, "quorum": 1, "deadline": 0.1}
"""A federation of one bank records no frozen weights or settings."""


class Adapted(nn.Module):
    """It folds its adapter into the frozen weight in `eval()`, and out again in `train()`."""

    def __init__(self) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.randn(16, 16, generator=torch.Generator().manual_seed(0)), False)
        self.adapter, self.is_folded = nn.Parameter(torch.zeros(16, 16)), False

    def train(self, mode: bool = True) -> "Adapted":
        if mode == self.is_folded:
            self.weight.data += -self.adapter.data if mode else self.adapter.data
            self.is_folded = not mode
        return super().train(mode)

    def step(self) -> int:
        self.train().adapter.data += 0.1
        return 1


@pytest.mark.parametrize("ends_in_eval", [False, True])
def test_merging_and_unmerging_changes_no_frozen_weight(ends_in_eval: bool) -> None:
    def train() -> int:
        model.step()
        model.eval().train(not ends_in_eval)
        return 1

    with sealedsum.local_cluster(shared_tensors(Adapted()), **ONE_OF_TWO) as cluster:
        bank = cluster.banks()[0]
        for last, model in enumerate([Adapted(), again := Adapted(), again], 2):
            SharedBase(bank, model.train(), accept=lambda one: one.manifest.round < 4).run(
                train, until_round=last
            )
            torch.testing.assert_close(model.train().weight, Adapted().weight, rtol=0, atol=1e-5)
        assert bank.status().latest_published == 4 and model.adapter.mean().item() == pytest.approx(0.3, 1e-2)


@pytest.mark.parametrize("change", ["scaled", "reordered", "one value"])
def test_a_change_through_data_is_refused_and_a_restart_mends_it(change: str) -> None:
    with sealedsum.local_cluster(shared_tensors(Adapted()), **ONE_OF_TWO) as cluster:
        (shared := SharedBase(cluster.banks()[0], model := Adapted())).run(model.step, until_round=1)
        weight = model.weight.data
        if change == "one value":
            weight[3, 5] += 0.01
        else:
            weight.copy_(weight * 1.001 if change == "scaled" else weight.flip(0))
        shared.save()
        with pytest.raises(BadUpdate, match="frozen weights differ"):
            shared.exchange(weight=model.step(), wait=PATIENCE_S)
        SharedBase(shared.bank, model := Adapted()).run(model.step, until_round=2)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_many_merges_pass_for_rounding_and_one_that_stays_does_not(dtype: torch.dtype) -> None:
    torch.manual_seed(0)
    weight = (torch.randn(512, 512) / 50).to(dtype)
    sight = Sight(weight, is_frozen=True)
    assert not sight.fits(weight + (torch.randn(512, 512) / 2500).to(dtype))
    for _ in range(100):
        adapter = (torch.randn(512, 512) / 200).to(dtype)
        assert sight.fits(weight.add_(adapter).sub_(adapter))


def network(*more: str) -> nn.Module:
    torch.manual_seed(0)
    return nn.ModuleDict({name: nn.Linear(32, 32) for name in ("first", "second", *more)})


@pytest.mark.parametrize("differences", [False, True])
def test_a_pin_outlives_an_added_layer_and_a_loop_that_has_it_is_trusted(
    differences: bool, tmp_path: Path, capfd: Any
) -> None:
    base = shared_tensors(network())
    options: Any = {"initial_digest": sealedsum.digest_of(base), "differences": differences, "max_weight": 1}
    with sealedsum.local_cluster(base, banks=1, step_bound=1 if differences else None, **options) as cluster:
        (bank,) = cluster.banks()
        reshape = ["model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "shape"]
        sealedsum.write_founding_file(shared_tensors(network("added")), tmp_path / "shape")
        eventually(lambda: bank.status().open_round)
        command(*reshape)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round=1", "--reason=a correction")
        eventually(lambda: bank.status().open_round == 2)
        (other := network("added")).get_parameter("first.weight").data *= 1.5
        with pytest.raises(BadUpdate, match="must start from"):
            SharedBase(cluster.banks()[0], other, shared="*").catch_up()
        (shared := SharedBase(cluster.banks()[0], model := network("added"), shared="*")).catch_up()
        for layer in "first", "second":  # Training has forgotten the start.
            weight = model.get_parameter(f"{layer}.weight")
            weight.data = weight.data.flip(0)
        assert shared.exchange(weight=1, wait=PATIENCE_S).receipt
        sealedsum.write_founding_file(shared_tensors(network(), "first"), tmp_path / "shape")
        command(*reshape)
    assert capfd.readouterr().err.count("ends the pin") == 1


def test_settings_that_are_off_and_those_of_a_second_tower_are_compared() -> None:
    def towers(**settings: Any) -> nn.Module:
        sizes: Any = {"vocab_size": 8, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1}
        sizes |= {"num_attention_heads": 2, "num_key_value_heads": 2, "sliding_window": None, "gate": None}
        return nn.ModuleList(MistralModel(MistralConfig(**sizes | one)) for one in ({}, settings))

    with sealedsum.local_cluster(shared_tensors(towers()), **ONE_OF_TWO) as cluster:
        SharedBase(cluster.banks()[0], towers())
        for name, value in {"sliding_window": 2, "hidden_act": "relu", "gate": np.pi}.items():
            with pytest.raises(BadUpdate, match=name):
                SharedBase(cluster.banks()[0], towers(**{name: value}))


@pytest.mark.parametrize("is_same", [True, False])
def test_a_loop_is_compared_with_a_bank_that_names_its_start_by_the_digest(is_same: bool) -> None:
    with sealedsum.local_cluster(shared_tensors(network()), banks=2) as cluster:
        (own, other), base = cluster.banks(), shared_tensors(network())
        base["first.bias"][0] += 0 if is_same else 1e-3
        other.submit(base, round=1, after=0, weight=1, start=sealedsum.digest_of(base), wait=PATIENCE_S)
        shared = SharedBase(own, model := network())
        model.get_parameter("first.bias").data += 0.01
        with nullcontext() if is_same else pytest.raises(BadUpdate, match="another start"):
            shared.exchange(weight=1, wait=PATIENCE_S)


def saved_vit(folder: Path) -> ViTModel:
    """Its tensors have other names in the folder."""
    sizes: Any = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
    ViTModel(config := ViTConfig(image_size=16, **sizes)).save_pretrained(folder)
    return ViTModel(config)


@pytest.mark.parametrize("is_founded_live", [False, True])
def test_a_saved_folder_fits_the_model_that_it_loads_to(is_founded_live: bool, tmp_path: Path) -> None:
    model, loaded = saved_vit(tmp_path), ViTModel.from_pretrained(tmp_path)
    with sealedsum.local_cluster(shared_tensors(loaded) if is_founded_live else tmp_path, banks=2) as cluster:
        SharedBase(cluster.banks()[0], model).catch_up(initial=tmp_path)
    torch.testing.assert_close(model.state_dict(), loaded.state_dict(), rtol=0, atol=0)


@pytest.mark.xfail(strict=True, raises=CalledProcessError, reason="the rest of bug 680")
def test_the_command_takes_the_folder_of_a_model_that_was_founded_live(tmp_path: Path) -> None:
    saved_vit(tmp_path)
    with sealedsum.local_cluster(shared_tensors(ViTModel.from_pretrained(tmp_path)), banks=2) as cluster:
        eventually(lambda: cluster.banks()[0].status().open_round)
        command("submit", "--kit", cluster.kits[0], "--round=1", "--after=0", "--weight=1", tmp_path)
