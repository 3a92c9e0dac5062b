"""A task of Flower or FLARE fails, before it sends anything, if it would undo a script's training."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch

import sealedsum
from sealedsum import LocalCluster
from sealedsum._lockstep import Course, is_part_of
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


@pytest.mark.parametrize("view", VIEWS.values(), ids=list(VIEWS))
def test_a_view_that_is_hidden_by_copies_and_a_wrong_untied_is_refused(view: Callable[[Any], Any]) -> None:
    """Bug 202. The first round has no average to overwrite."""
    first = np.random.default_rng(0).normal(0, 0.1, (6, 4)).astype(np.float32)
    initial = {"base": first, "head": view(first).copy()}

    def tied(given: dict[str, Any]) -> dict[str, Any]:
        base = given["base"].copy()
        view(base)[...] = given["head"]
        return {"base": base + 1, "head": view(base + 1)}

    with sealedsum.local_cluster({"base": first}, banks=2) as cluster:
        bank, other = cluster.banks()
        assert task(cluster, initial).submit(tied(initial), 1)
        other.submit({"base": first + 2}, round=1, after=0, weight=1)
        other.fetch(1, wait=PATIENCE_S)
        second = task(cluster, initial)
        with pytest.raises(sealedsum.BadUpdate, match='private "head" and shared "base"'):
            second.submit(tied(second.model), 1)
        assert bank._last_receipt() == 1
        assert second.submit({name: array + 1 for name, array in second.model.items()}, 1)
        Untrained(initial, untied="head").check_apart(second._member, second.model, tied(second.model))


@pytest.mark.parametrize("rows", [slice(None), slice(500)])
def test_a_hidden_tie_is_found_though_training_moves_few_values(rows: slice) -> None:
    """Bug 202. An honest head takes the same steps, from where it was."""
    first = np.random.default_rng(0).normal(0, 0.1, (1000, 20)).astype(np.float32)
    steps = np.zeros_like(first)
    steps[100:102] = 0.01
    own, average = first + steps, first + 3 * steps
    head = Course(first[rows], own[rows], (own + steps)[rows])
    assert is_part_of(head, Course(first, average, own + steps), noise=1e-5)
    assert not is_part_of(head, Course(first, average, average + steps), noise=1e-5)


def test_a_hidden_slice_of_zeros_is_refused() -> None:
    head = Course(0 * WEIGHT[0], WEIGHT[0], WEIGHT[0] + 0.1)
    assert is_part_of(head, Course(0 * WEIGHT, WEIGHT + 1, WEIGHT + 0.1), noise=1e-5)


def test_values_that_a_large_tensor_has_by_chance_are_no_slice() -> None:
    trained = np.random.default_rng(0).normal(0, 0.1, 10_000).astype(np.float32)
    head = Course(np.zeros(3), np.ones(3), trained[[7, 4000, 93]])
    assert not is_part_of(head, Course(0 * trained, trained + 2, trained), noise=1e-5)
