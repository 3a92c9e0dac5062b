"""A constant beyond the bound travels clipped, and no bank may take that for its value."""

from pathlib import Path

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


def make(edges: np.ndarray) -> nn.Module:
    frozen = nn.Parameter(torch.tensor(edges), requires_grad=False)
    return nn.ParameterDict({"weight": torch.zeros(3), "edges": frozen})


def require_edges(model: nn.Module) -> None:
    assert np.array_equal(model.state_dict()["edges"], EDGES)


def test_a_constant_from_the_initial_file_outlives_a_restart(tmp_path: Path) -> None:
    safetensors.numpy.save_file(LAYOUT | {"edges": EDGES}, file := tmp_path / "initial")
    with sealedsum.local_cluster(LAYOUT, banks=1) as cluster:
        for until in (1, 2):
            shared = SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*")
            shared.run(lambda: 1, until_round=until, initial=file)
            require_edges(model)
        file.unlink()
        shared = SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*")
        for _ in range(2):
            with pytest.raises(sealedsum.BadUpdate, match='"edges" has values at the bound of 8'):
                shared.run(lambda: 1, until_round=3, initial=file)
        assert not model.state_dict()["edges"].any()


def test_a_buffer_that_training_takes_to_the_bound_is_loaded() -> None:
    with sealedsum.local_cluster(LAYOUT, banks=1) as cluster:
        shared = SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*")
        model.state_dict()["edges"].fill_(8)
        shared.exchange(weight=1, wait=PATIENCE_S)
        SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*").catch_up()
    np.testing.assert_allclose(model.state_dict()["edges"], 8, rtol=0, atol=1e-3)


def test_a_constant_survives_a_round_that_has_updates_for_two_bounds(tmp_path: Path) -> None:
    """The other bank made its update for the bound before, as a late one does."""
    safetensors.numpy.save_file(LAYOUT, tmp_path / "shape")
    with sealedsum.local_cluster(LAYOUT, banks=2) as cluster:
        command(
            "model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "shape", "--bound=32"
        )
        clipped = LAYOUT | {"edges": EDGES.clip(-8, 8)}
        for bank in cluster.banks():
            command("model", "accept", "--kit", bank.kit, "default", "--bound=32")
            bank.submit(clipped, round=1, weight=1, after=0)
        own, other = cluster.banks()
        other.fetch(1, wait=PATIENCE_S)
        eventually(lambda: own.status().open_round == 2)
        shared = SharedBase(own, model := make(EDGES), shared="*")
        shared.catch_up()
        other.submit(clipped, round=2, weight=1, after=1, wait=PATIENCE_S)
        shared.exchange(weight=1, wait=PATIENCE_S)
        SharedBase(own, restarted := make(EDGES), shared="*").catch_up()
    require_edges(model)
    require_edges(restarted)
