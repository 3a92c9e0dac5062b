"""What a bank's file, or its call, does not show. journal/what-a-file-cannot-say.md has each."""

import numpy as np
import pytest

import sealedsum
from sealedsum._records import Model
from support import PATIENCE_S


def average_of(first: Model, *updates: Model) -> Model:
    with sealedsum.local_cluster(first, banks=len(updates)) as cluster:
        for bank, update in zip(cluster.banks(), updates, strict=True):
            bank.submit(update, round=1, after=0, weight=1)
        return bank.fetch(1, wait=PATIENCE_S).tensors


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the rest of bug 248")
def test_unrelated_models_are_refused_though_no_bank_names_its_start() -> None:
    models = [{"w": np.random.default_rng(seed).normal(0, 0.02, 1000)} for seed in range(3)]
    with pytest.raises(sealedsum.BadUpdate):
        average_of(*models)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of bug 286")
def test_trained_statistics_of_a_whole_layer_are_averaged() -> None:
    rest: Model = {
        "bn.weight": np.ones(2),
        "bn.bias": np.zeros(2),
        "bn.running_var": np.ones(2),
        "bn.num_batches_tracked": np.array(0),
    }
    average = average_of(*(rest | {"bn.running_mean": np.full(2, mean)} for mean in (0.0, 1.0, 3.0)))
    np.testing.assert_allclose(average["bn.running_mean"], 2, atol=1e-4)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the rest of bug 273")
def test_an_update_that_leaves_out_a_trained_mask_is_refused() -> None:
    weights: Model = {"w": np.ones(2)}
    with pytest.raises(sealedsum.BadUpdate):
        average_of(weights | {"gate_mask": np.tril(np.ones((4, 4)))}, weights, weights)
