"""What a bank's file, or its call, does not show. journal/limits-of-training.md has the arguments."""

from typing import Any

import numpy as np
import pytest

import sealedsum
from sealedsum._records import Model
from support import PATIENCE_S, assert_close, average


def average_of(first: Model, *updates: Model, named: bool = False, **stated: Any) -> Model:
    with sealedsum.local_cluster(first, banks=len(updates), **stated) as cluster:
        for bank, update in zip(cluster.banks(), updates, strict=True):
            start = sealedsum.digest_of(update) if named else None
            bank.submit(update, round=1, after=0, weight=1, start=start)
        return bank.fetch(1, wait=PATIENCE_S).tensors


def test_unrelated_models_are_refused_though_no_bank_names_its_start() -> None:
    models = [{"w": np.random.default_rng(seed).normal(0, 0.02, 1000)} for seed in range(3)]
    with pytest.raises(sealedsum.BadUpdate):
        average_of(*models)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the rest of bug 248")
def test_unrelated_models_are_refused_though_the_founders_file_has_zeros() -> None:
    models = [{"w": np.random.default_rng(seed).normal(0, 0.02, 1000)} for seed in range(2)]
    with pytest.raises(sealedsum.BadUpdate):
        average_of({"w": np.zeros(1000)}, *models)


def test_unrelated_vectors_are_averaged_if_the_founder_states_that_they_are_measurements() -> None:
    first, *updates = ({"w": np.random.default_rng(seed).normal(0, 0.02, 1000)} for seed in range(3))
    assert_close(average_of(first, *updates, statement={"start": "independent"}), average(updates, [1, 1]))
    with pytest.raises(sealedsum.BadUpdate, match="same initial weights"):
        average_of(first, *updates, named=True)


def test_statistics_that_may_be_trained_stop_the_founding() -> None:
    rest: Model = {
        "bn.weight": np.ones(2),
        "bn.running_var": np.ones(2),
        "bn.num_batches_tracked": np.array(0),
    }
    with pytest.raises(sealedsum.BadRequest, match=r"bn.running_mean.*role"):
        average_of(*(rest | {"bn.running_mean": np.full(2, mean)} for mean in (0.0, 1.0, 3.0)))


def test_a_triangle_that_may_be_trained_stops_the_founding() -> None:
    weights: Model = {"w": np.ones(2)}
    with pytest.raises(sealedsum.BadRequest, match=r"gate.*role"):
        average_of(weights | {"gate": np.tril(np.ones((4, 4)))}, weights, weights)


def test_trained_statistics_of_a_whole_layer_are_averaged() -> None:
    rest: Model = {
        "bn.weight": np.ones(2),
        "bn.bias": np.zeros(2),
        "bn.running_var": np.ones(2),
        "bn.num_batches_tracked": np.array(0),
    }
    models = [rest | {"bn.running_mean": np.full(2, mean)} for mean in (0.0, 1.0, 3.0)]
    with pytest.raises(sealedsum.BadRequest, match=r"--local '\*.running_mean' --local '\*.running_var'"):
        average_of(*models)
    np.testing.assert_array_equal(average_of(*models, local="*.running_*")["bn.running_mean"], 3)  # Its own.
    stated = average_of(*models, statement={"roles": {"bn.running_mean": "trained"}}, local="*_var")
    np.testing.assert_allclose(stated["bn.running_mean"], 2, atol=1e-4)


def test_an_update_that_leaves_out_a_trained_mask_is_refused() -> None:
    weights: Model = {"w": np.ones(2)}
    models = weights | {"gate_mask": np.tril(np.ones((4, 4)))}, weights, weights
    with pytest.raises(sealedsum.BadRequest, match="--local 'gate_mask'"):
        average_of(*models)
    assert_close(average_of(*models, local="gate_mask"), weights)
    with pytest.raises(sealedsum.BadUpdate, match="gate_mask"):
        average_of(*models, statement={"roles": {"gate_mask": "trained"}})


def test_starts_that_differ_only_after_a_slash_are_refused() -> None:
    with sealedsum.local_cluster({"w": np.ones(2)}, banks=2) as cluster:
        for bank, start in zip(cluster.banks(), ("acme/fraud-v1", "acme/fraud-v2"), strict=True):
            bank.submit({"w": np.ones(2)}, round=1, after=0, weight=1, start=start)
        with pytest.raises(sealedsum.BadUpdate, match="same initial weights"):
            bank.fetch(1, wait=PATIENCE_S)


def test_the_initial_weights_can_be_shown_in_any_form_that_submit_takes() -> None:
    tree = {"dense": [np.ones((2, 2)), np.zeros(2)], "steps": np.array(3)}
    with sealedsum.local_cluster(tree, banks=1, initial_digest=sealedsum.digest_of(tree)) as cluster:
        (bank,) = cluster.banks()
        with pytest.raises(sealedsum.BadUpdate, match="must start from"):
            bank.check_initial(tree | {"dense": [np.ones((2, 2)), np.ones(2)]})
        bank.check_initial(tree)
        assert bank.submit(tree, round=1, after=0, weight=1)
