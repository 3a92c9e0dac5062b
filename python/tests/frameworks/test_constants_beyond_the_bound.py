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


class Clipped(Exception):
    """A bank has loaded what was sent in place of a constant."""


STANDS = pytest.mark.xfail(strict=True, raises=Clipped, reason="bug 255")


def make(edges: np.ndarray) -> nn.Module:
    frozen = nn.Parameter(torch.tensor(edges), requires_grad=False)
    return nn.ParameterDict({"weight": torch.zeros(3), "edges": frozen})


def require_edges(model: nn.Module) -> None:
    if not np.allclose(model.state_dict()["edges"], EDGES, rtol=0, atol=1e-3):
        raise Clipped


@pytest.mark.parametrize("has_the_file", [True, pytest.param(False, marks=STANDS)])
def test_a_constant_from_the_initial_file_outlives_a_restart(has_the_file: bool, tmp_path: Path) -> None:
    safetensors.numpy.save_file(LAYOUT | {"edges": EDGES}, file := tmp_path / "initial")
    with sealedsum.local_cluster(LAYOUT, banks=1) as cluster:
        for until in (1, 2):
            shared = SharedBase(cluster.banks()[0], model := make(LAYOUT["edges"]), shared="*")
            shared.run(lambda: 1, until_round=until, initial=file)
            require_edges(model)
            if not has_the_file:
                file.unlink()


@STANDS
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
    require_edges(model)
