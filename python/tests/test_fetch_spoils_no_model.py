"""A fetch sets no private tensor back, and hands out no blend of unrelated models."""

from typing import Any

import numpy as np
import pytest

import sealedsum
from support import PATIENCE_S


def test_a_head_that_was_trained_since_the_last_receipt_stays() -> None:
    """Bug 368."""
    model = {"base": np.ones(8, np.float32), "head": np.ones(4, np.float32), "steps": np.array([1])}
    with sealedsum.local_cluster(model, banks=1, local="head") as cluster:
        (bank,) = cluster.banks()
        bank.submit(model, round=1, after=0, weight=1)
        for array in model.values():
            array += 1
        rebuilt = bank.fetch(1, wait=PATIENCE_S).like(model)
        rest = bank.fetch(1, into=model).tensors
    for result in rebuilt, model:
        np.testing.assert_allclose(result["base"], 1, rtol=0, atol=1e-4)
        assert (result["head"].tolist(), result["steps"].tolist()) == ([2] * 4, [2])
    assert {name: array.tolist() for name, array in rest.items()} == {"head": [1] * 4, "steps": [1]}


def test_banks_that_signed_different_starts_get_an_error_and_keep_their_models() -> None:
    """Bug 399."""
    models = [{"w": np.full(8, value, np.float32)} for value in (1, 2)]
    with sealedsum.local_cluster(models[0], banks=2) as cluster:
        for bank, model in zip(cluster.banks(), models, strict=True):
            bank.submit(model, round=1, after=0, weight=1, start=sealedsum.digest_of(model))
        for bank, into in zip(cluster.banks(), (None, models[1]), strict=True):
            with pytest.raises(sealedsum.BadUpdate, match="did not start from the same initial weights"):
                bank.fetch(1, wait=PATIENCE_S, into=into)
    assert models[1]["w"].tolist() == [2] * 8


def test_a_local_twin_does_not_overwrite_the_average() -> None:
    """Bug 386. The narrower type comes last in the command's output."""
    norm: dict[str, Any] = {"norm": np.ones(2, np.float32)}
    models = [norm | dict.fromkeys(["base", "twin"], np.full(8, value, np.float16)) for value in (1, 3)]
    with sealedsum.local_cluster(models[0], banks=2, local="twin") as cluster:
        for bank, model in zip(cluster.banks(), models, strict=True):
            bank.submit(model, round=1, after=0, weight=1)
        cluster.banks()[0].fetch(1, wait=PATIENCE_S, into=models[0])
    np.testing.assert_allclose(models[0]["base"], 2, rtol=0, atol=1e-4)
