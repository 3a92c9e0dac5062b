"""A task of Flower or FLARE fails, before it sends anything, if it would undo a script's training."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch

import sealedsum
from sealedsum import LocalCluster
from sealedsum._site import Options, Task
from sealedsum._untrained import Untrained
from support import PATIENCE_S, command

WEIGHT = np.arange(6, dtype=np.float32).reshape(2, 3) / 8


def task(cluster: LocalCluster, initial: dict[str, Any]) -> Task:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    return Task(cluster.banks()[0], Untrained(initial, untied=True), 0, options, restore=True)


def test_a_private_view_of_a_shared_tensor_is_refused() -> None:
    """Bug 202. Loading it would overwrite the average."""
    with sealedsum.local_cluster({"base": WEIGHT}, banks=2) as cluster:
        both: list[Any] = [WEIGHT, torch.tensor(WEIGHT, dtype=torch.bfloat16)]
        for base in both:
            for head in (base.T, base[1], base[:, 2]):
                with pytest.raises(sealedsum.BadUpdate, match="is a view of"):
                    task(cluster, {"base": base, "head": head})
        flat = torch.zeros(12)
        neighbours = task(cluster, {"base": flat[:6].view(2, 3), "head": flat[6:].view(3, 2)})
        assert neighbours.submit({"base": WEIGHT, "head": WEIGHT.T + 1}, 1)


def test_a_result_without_the_head_is_refused() -> None:
    """Bug 203. The next task would hand the script its untrained head again."""
    with sealedsum.local_cluster({"base": WEIGHT}, banks=2) as cluster:
        first = task(cluster, {"base": WEIGHT, "head": np.zeros(2), "steps": np.zeros((), np.int64)})
        with pytest.raises(sealedsum.BadUpdate, match='does not return private "head"'):
            first.submit({"base": WEIGHT + 1}, 1)
        assert cluster.banks()[0].status().receipts == 0
        assert first.submit({"base": WEIGHT + 1, "head": np.ones(2)}, 1)


def test_a_result_without_a_complex_head_is_refused() -> None:
    with sealedsum.local_cluster({"base": WEIGHT}, banks=2) as cluster:
        first = task(cluster, {"base": WEIGHT, "head": np.zeros(2, np.complex64)})
        with pytest.raises(sealedsum.BadUpdate, match='does not return private "head"'):
            first.submit({"base": WEIGHT + 1}, 1)


def test_columns_of_one_matrix_are_not_taken_for_views_of_each_other() -> None:
    """That is how scikit-learn's LogisticRegression keeps its coefficients and its intercepts."""
    with sealedsum.local_cluster({"base": WEIGHT}, banks=2) as cluster:
        both: list[Any] = [np.zeros((2, 4)), torch.zeros(2, 4)]
        for matrix in both:
            columns = task(cluster, {"base": matrix[:, :-1], "head": matrix[:, -1]})
        assert columns.submit({"base": WEIGHT, "head": np.ones(2)}, 1)


def test_a_new_job_waits_for_the_round_that_the_last_one_sent_to(monkeypatch: pytest.MonkeyPatch) -> None:
    """Bug 449. The last bank comes only once the new job has begun to wait."""
    with sealedsum.local_cluster({"base": WEIGHT}, banks=2, quorum=1, deadline=3600) as cluster:
        assert task(cluster, {"base": WEIGHT}).submit({"base": WEIGHT + 1}, 1)

        def complete_and_fetch(bank: sealedsum.Bank, round: int | None = None, **options: Any) -> Any:
            monkeypatch.undo()
            if round == 1:
                cluster.banks()[1].submit({"base": WEIGHT + 3}, round=1, after=0, weight=1)
            return bank.fetch(round, **options)

        monkeypatch.setattr(sealedsum.Bank, "fetch", complete_and_fetch)
        np.testing.assert_allclose(
            task(cluster, {"base": WEIGHT}).model["base"], WEIGHT + 2, rtol=0, atol=1e-4
        )


VIEWS: dict[str, Callable[[Any], Any]] = {
    "whole": lambda base: base,
    "transposed": lambda base: base.T,
    "column": lambda base: base[:, 1],
    "every other row": lambda base: base[::2],
}


@pytest.mark.parametrize("view", VIEWS.values(), ids=list(VIEWS))
def test_a_view_that_copies_hid_in_initial_is_refused_in_the_result(view: Callable[[Any], Any]) -> None:
    """Bug 202. Its values, here zeros, play no part."""
    first = np.zeros((6, 4), np.float32)
    with sealedsum.local_cluster({"base": first}, banks=2) as cluster:
        given, trained = task(cluster, {"base": first, "head": view(first).copy()}), first + 1
        with pytest.raises(sealedsum.BadUpdate, match='private "head" is a view of shared "base"'):
            given.submit({"base": trained, "head": view(trained)}, 1)
        assert given.submit({"base": trained, "head": view(trained).copy()}, 1)


def test_a_task_whose_training_is_in_no_round_has_no_receipt() -> None:
    with sealedsum.local_cluster({"base": WEIGHT}, banks=2) as cluster:
        first, second = (task(cluster, {"base": WEIGHT}) for _ in range(2))
        first.submit({"base": WEIGHT + 1}, 1)
        assert second.submit({"base": WEIGHT + 2}, 1) is None


def test_a_private_tensor_is_not_sent_under_the_name_of_its_twin(tmp_path: Path) -> None:
    head = WEIGHT + 1
    initial = {"base": WEIGHT, "head": head, "twin": head}
    options = Options(shared="*", clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    sealedsum.write_founding_file({"base": WEIGHT, "twin": head}, tmp_path / "shape")
    with sealedsum.local_cluster({"base": WEIGHT, "head": head}, banks=1, local="head") as cluster:
        (bank,) = cluster.banks()
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "shape")
        bank.submit({"base": WEIGHT + 1}, round=1, after=0, weight=1)
        with pytest.raises(sealedsum.Terms, match=r'share "head".*--share twin'):
            Task(bank, Untrained(initial, untied=True), 1, options, restore=True)
        command("model", "accept", "--kit", bank.kit, "default", "--share", "twin")
        Task(bank, Untrained(initial, untied=True), 1, options, restore=True)
