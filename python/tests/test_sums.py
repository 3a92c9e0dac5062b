"""A model of int64 tensors is summed exactly."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray
from safetensors.numpy import save_file

import sealedsum
from sealedsum._command import run
from support import PATIENCE_S, eventually, make_base

COUNTS = {"cells": np.zeros((3, 3000), np.int64), "rows": np.zeros((), np.int64)}


def counts_of(bank: int, bound: float) -> dict[str, NDArray[Any]]:
    cells = np.random.default_rng(bank).integers(-int(bound), int(bound), (3, 3000))
    cells[0, :2] = bound, -bound
    return {"cells": cells, "rows": np.array(22_000_001, np.int32)}


def check_a_round(banks: list[sealedsum.Bank], round: int = 1) -> None:
    updates = [counts_of(i + round, bank.bound) for i, bank in enumerate(banks)]
    for bank, update in zip(banks, updates, strict=True):
        assert bank.submit(update, round=round, wait=PATIENCE_S).weight == 1
    totals = banks[0].fetch(round, wait=PATIENCE_S).tensors
    np.testing.assert_array_equal(totals["cells"], sum(u["cells"] for u in updates), strict=True)
    assert totals["rows"] == 22_000_001 * len(banks)


@pytest.mark.parametrize("holders", [None, 4])
def test_a_federation_that_is_dealt_for_a_sum(holders: int | None) -> None:
    with sealedsum.local_cluster(COUNTS, holders=holders) as cluster:
        banks = cluster.banks()
        assert (banks[0].summed, banks[0].bound, banks[0].error_bound) == (True, 2**39, 0)
        check_a_round(banks)
        assert run("audit", f"--kit={cluster.operator_kit}", "--round=1")["ok"]
        cluster.add_model("weights", make_base(0))
        assert cluster.banks("weights")[0].submit(make_base(1), round=1, weight=1)


@pytest.mark.parametrize("holders", [None, 4])
def test_a_sum_beside_an_average_needs_no_step_at_the_banks(holders: int | None) -> None:
    screen = 1000 if holders else None
    with sealedsum.local_cluster(
        make_base(0), min_weight=1000, holders=holders, norm_limit=screen
    ) as cluster:
        cluster.add_model("counts", COUNTS)
        assert (cluster.banks("counts")[0].holders, cluster.banks("counts")[0].norm_limit) == (
            holders or 0,
            None,
        )
        check_a_round(cluster.banks("counts"))
        check_a_round(cluster.banks("counts"), round=2)


def test_mistakes_are_refused_with_their_remedy(cluster: sealedsum.LocalCluster, tmp_path: Path) -> None:
    cluster.add_model("counts", COUNTS)
    bank, operator = cluster.banks("counts")[0], f"--kit={cluster.operator_kit}"
    beyond = int(bank.bound) + 1
    for rows, problem in [
        (np.array(-beyond), f'"rows" has -{beyond} .* at most ±{beyond - 1}'),
        (np.array(-(2**63)), "at most ±"),
        (np.array(2**64 - 1, np.uint64), "too large for int64"),
        (np.array(2**64 - 1, ">u8"), "too large for int64"),
        (np.array(1.0), '"rows" is float64, but the model is summed'),
    ]:
        with pytest.raises(sealedsum.BadUpdate, match=problem):
            bank.submit(COUNTS | {"rows": rows}, round=1)
    with pytest.raises(sealedsum.BadUpdate, match="weight of 1"):
        bank.submit(COUNTS, round=1, weight=2)
    with pytest.raises(sealedsum.BadUpdate, match="needs the update's weight"):
        cluster.banks()[0].submit(make_base(0), round=1)
    cluster.add_model("mixed", COUNTS | make_base(0))
    mixed = cluster.banks("mixed")[0]
    assert not mixed.summed
    assert set(mixed.local) == set(COUNTS)
    with pytest.raises(sealedsum.BadRequest, match="give a cap of 1"):
        run("bank", "enrol", operator, "--model=counts", "--cap=5", "bank-0001")

    file = str(tmp_path / "floats.safetensors")
    save_file({name: np.zeros(array.shape, np.float32) for name, array in COUNTS.items()}, file)
    with pytest.raises(sealedsum.BadUpdate, match="save it as int64"):
        run("submit", f"--kit={bank.kit}", "--model=counts", "--round=1", "--weight=1", file)
    with pytest.raises(sealedsum.BadRequest, match="cannot change between a sum"):
        run("model", "reshape", operator, "counts", file)
    assert bank.status().receipts == 0


def test_a_bank_that_is_in_a_sum_is_told_which_banks_it_awaits() -> None:
    counts = {"counts": np.ones(3, np.int64)}

    def awaited(bank: sealedsum.Bank) -> tuple[str, ...]:
        with pytest.raises(sealedsum.NotPublished) as refusal:
            bank.fetch(1)
        return refusal.value.awaited

    with sealedsum.local_cluster(counts, banks=3) as cluster:
        first, second, third = cluster.banks()
        first.submit(counts, round=1)
        eventually(lambda: awaited(first) == (second.name, third.name))
        assert awaited(second) == ()


def test_a_model_for_trees_takes_no_statistics() -> None:
    with sealedsum.local_cluster({"trees": np.zeros(100, np.int64)}, banks=1) as cluster:
        (bank,) = cluster.banks()
        with pytest.raises(sealedsum.BadRequest, match="only for trees"):
            sealedsum.Statistics(bank, round=1).sum([1])
        assert bank.status().receipts == 0
