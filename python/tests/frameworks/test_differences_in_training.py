"""The training loops use a model of differences with the calls that they have for any other."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

import sealedsum
import sites
from sealedsum import BadUpdate
from sealedsum.torch import SharedBase, shared_tensors
from support import command, eventually


def make(dtype: torch.dtype = torch.float32) -> Any:
    model = nn.ParameterDict(
        {"large": torch.full((8,), 100.0), "rows": torch.ones(2, 512), "head": torch.ones(1)}
    )
    model.register_buffer("edges", torch.linspace(-900, 900, 7))
    return model.to(dtype)


def federation(banks: int, **options: Any) -> sealedsum.LocalCluster:
    base = shared_tensors(make(), "*", "head", metrics=True)
    return sealedsum.local_cluster(base, banks=banks, differences=True, max_weight=4, **options)


@pytest.mark.parametrize("route", sites.ROUTES)
def test_a_framework_averages_large_weights_and_keeps_the_rest_exact(route: str) -> None:
    given = []

    def script(bank: int, model: Any) -> tuple[Any, int, Any]:
        given.append(model)
        return model | {"large": model["large"] + (0.1, 0.3)[bank]}, (3, 1)[bank], {}

    with federation(2) as cluster:
        sites.run(route, cluster, make, script, 3, make().state_dict())
    np.testing.assert_allclose(given[-1]["large"], 100.3, rtol=0, atol=2e-3)
    assert all(np.array_equal(given[-1][name], make().state_dict()[name]) for name in ("rows", "edges"))


def test_momentum_moves_weights_and_neither_buffers_nor_metrics() -> None:
    reported: list[float] = []

    def run(bank: sealedsum.Bank, step: float) -> Any:
        def train() -> dict[str, float]:
            model.large.data += step
            model.edges += step
            return {"weight": 4, "loss": 100 * step / until}

        for until in 1, 2:  # The second is a restart.
            shared = SharedBase(bank, model := make())
            shared.run(train, until_round=until, report_to=lambda _, got: reported.append(got["loss"]))
        return model

    with federation(2, outer_rate=1, outer_momentum=0.5) as cluster, ThreadPoolExecutor() as pool:
        one, other = pool.map(run, cluster.banks(), (0.1, 0.3))
    torch.testing.assert_close(one.state_dict(), other.state_dict(), rtol=0, atol=0)
    np.testing.assert_allclose(one.large.data, 100 + 0.3 + 0.35, rtol=0, atol=4e-3)
    np.testing.assert_allclose(one.edges, make().edges + 0.4, rtol=0, atol=2e-3)
    assert reported == pytest.approx([20, 20, 10, 10], rel=0.03)


@pytest.mark.usefixtures("idle_banks")
def test_bfloat16_gathers_steps_that_it_cannot_show() -> None:
    def run(bank: sealedsum.Bank, step: float, weight: int) -> None:
        def train() -> int:
            model.rows.data[0] += step
            return weight

        SharedBase(bank, model := make(torch.bfloat16)).run(train, until_round=3)

    base = shared_tensors(make(torch.bfloat16), "rows")
    with (
        sealedsum.local_cluster(base, banks=2, differences=True, step_bound=0.02, max_weight=4) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        list(pool.map(run, cluster.banks(), (2**-7, 0), (1, 3)))
        rows = cluster.banks()[0].fetch().tensors["rows"]
    np.testing.assert_allclose(rows[0], 1 + 3 * 2**-9, rtol=0, atol=3e-4)
    assert (rows[1] == 1).all()


def test_a_move_beyond_the_bound_is_refused_before_the_head_is_saved_unless_it_is_clipped() -> None:
    with federation(1) as cluster:
        (bank,) = cluster.banks()
        shared = SharedBase(bank, model := make())
        model.large.data[3] += 2
        with pytest.raises(BadUpdate, match=r'"large" has moved by 2 at \[3\].* above 2'):
            shared.exchange(weight=1)
        assert not bank.checkpoint.exists()
        shared = SharedBase(bank, model := make(), clip=True)
        model.large.data[3] += 2
        shared.exchange(weight=1)
    assert model.large[2:4].tolist() == pytest.approx([100, 100.5], abs=1e-3)


def test_a_changing_buffer_that_momentum_would_move_is_refused() -> None:
    unmarked = dict(shared_tensors(make(), "*"))
    with sealedsum.local_cluster(
        unmarked, banks=1, differences=True, outer_rate=1, outer_momentum=0.5
    ) as cluster:
        shared = SharedBase(cluster.banks()[0], model := make())
        model.edges += 0.1
        with pytest.raises(BadUpdate, match='"edges" changes without a gradient'):
            shared.exchange(weight=10**6)


def test_a_new_shape_starts_its_tensor_from_the_program(tmp_path: Path) -> None:
    def train() -> int:
        for tensor in model.parameters():
            tensor.data += 0.25
        return 1

    safetensors.torch.save_file(shared_tensors(make(), "*", metrics=True), tmp_path / "shape")
    with federation(1) as cluster:
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "shape")
        del (model := make())["head"]
        SharedBase(bank := cluster.banks()[0], model, shared="*").run(train, until_round=1)
        eventually(lambda: bank.status().open_round == 2)
        SharedBase(bank, model := make(), shared="*").run(train, until_round=2)
    assert [model.large[0].item(), model.head.item()] == pytest.approx([100.5, 1.25], abs=2e-3)


def test_a_loop_does_not_replace_the_first_values_that_its_bank_gave(tmp_path: Path) -> None:
    def wider(first: float) -> Any:
        return nn.ParameterDict({"old": torch.ones(4), "new": torch.full((4,), first)})

    def run(model: Any) -> None:
        def train() -> int:
            model.new.data += 0.125
            return 1

        SharedBase(bank, model, shared="*").run(train, until_round=2)

    file, start = tmp_path / "wider", {"old": torch.ones(4)}
    safetensors.torch.save_file(wider(3.0).state_dict(), file)
    with sealedsum.local_cluster(start, banks=1, differences=True, max_weight=1) as cluster:
        bank = cluster.banks()[0]
        command("model", "reshape", "--kit", cluster.operator_kit, "default", file)
        bank.submit(start, round=1, after=0, weight=1)
        eventually(lambda: bank.status().open_round == 2)
        command("base", "--kit", cluster.kits[0], "--after", 1, file)
        with pytest.raises(sealedsum.BadRequest, match="load that file"):
            run(wider(7.0))
        run(model := wider(3.0))
    np.testing.assert_allclose(model.new.data, 3.125, rtol=0, atol=1e-3)
