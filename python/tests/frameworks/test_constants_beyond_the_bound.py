"""No round has other values for a constant than its own. One beyond the bound is refused by name."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase
from support import PATIENCE_S, command, eventually

EDGES = np.array([1, 20], np.float32)
LAYOUT = {"weight": np.zeros(3, np.float32), "edges": np.zeros(2, np.float32)}


def make(edges: np.ndarray, kind: str = "frozen") -> nn.Module:
    model = nn.ParameterDict({"weight": torch.zeros(3)})
    if kind == "buffer":
        model.register_buffer("edges", torch.tensor(edges))
    else:
        model["edges"] = nn.Parameter(torch.tensor(edges), requires_grad=False)
    return model


@pytest.mark.parametrize("way_on", ["--bound=32", "--local=edges"])
def test_a_constant_beyond_the_bound_is_refused_and_each_way_on_keeps_it(way_on: str, tmp_path: Path) -> None:
    safetensors.numpy.save_file(LAYOUT, file := tmp_path / "shape")
    with sealedsum.local_cluster(LAYOUT, banks=1) as cluster:
        (bank,) = cluster.banks()
        for kind in "buffer", "frozen":
            for clip in False, True:
                shared = SharedBase(bank, make(EDGES, kind), shared="*", clip=clip)
                with pytest.raises(sealedsum.BadUpdate, match=r'"edges" has 20 .* larger bound.* --local'):
                    shared.exchange(weight=1, wait=PATIENCE_S)
        command("model", "reshape", "--kit", cluster.operator_kit, "default", file, way_on)
        command("model", "accept", "--kit", bank.kit, "default", "--bound=32")
        command("round", "abandon", "--kit", cluster.operator_kit, "--round=1", "--reason=a new shape")
        eventually(lambda: bank.status().open_round == 2)
        bank.refresh()
        SharedBase(bank, model := make(EDGES), shared="*").run(lambda: 1, until_round=2)
        assert np.array_equal(model.state_dict()["edges"], EDGES)
        fetched = bank.fetch().tensors
        if "local" in way_on:
            assert "edges" not in fetched
        else:
            np.testing.assert_allclose(fetched["edges"], EDGES, rtol=0, atol=1e-3)


def test_a_constant_from_the_initial_file_outlives_a_restart(tmp_path: Path) -> None:
    safetensors.numpy.save_file(LAYOUT | {"edges": EDGES}, file := tmp_path / "initial")
    with sealedsum.local_cluster(LAYOUT | {"edges": EDGES}, banks=1) as cluster:
        for until in (1, 2):
            shared = SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*")
            shared.run(lambda: 1, until_round=until, initial=file)
            assert np.array_equal(model.state_dict()["edges"], EDGES)


def test_a_buffer_that_training_takes_to_the_bound_is_loaded() -> None:
    with sealedsum.local_cluster(LAYOUT, banks=1) as cluster:
        shared = SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*")
        model.state_dict()["edges"].fill_(8)
        shared.exchange(weight=1, wait=PATIENCE_S)
        SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*").catch_up()
    np.testing.assert_allclose(model.state_dict()["edges"], 8, rtol=0, atol=1e-3)


@pytest.mark.parametrize("kind", [{"bound": 8}, {"differences": True}], ids=str)
def test_clipping_moves_no_weight_that_was_beyond_the_bound_before_training(kind: dict[str, Any]) -> None:
    pretrained = np.array([792, 20, 1], np.float32)
    model = nn.ParameterDict({"weight": torch.tensor(pretrained)})
    with sealedsum.local_cluster({"weight": pretrained}, banks=1, max_weight=1, **kind) as cluster:
        shared = SharedBase(cluster.banks()[0], model, clip=True)
        model["weight"].data += torch.tensor([0, 0.25, 30])
        if shared.bank.differences:
            shared.exchange(weight=1, wait=PATIENCE_S)
            np.testing.assert_allclose(model["weight"].data, [792, 20.25, 1.5], rtol=0, atol=1e-3)
        else:
            with pytest.raises(sealedsum.BadUpdate, match=r'"weight" has 792 .*: ask for a larger bound'):
                shared.exchange(weight=1, wait=PATIENCE_S)
