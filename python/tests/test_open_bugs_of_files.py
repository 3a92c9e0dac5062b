"""Bugs of model files that are still open. journal/bugs has each."""

from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

import sealedsum
from sealedsum._command import run
from support import PATIENCE_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 412")
def test_tied_tables_come_back_equal_whatever_their_names() -> None:
    table = np.random.default_rng(1).normal(0, 0.02, (100, 16)).astype(np.float32)
    model = {"embeddings.word_embeddings.weight": table, "vocab_projector.weight": table.copy()}
    with sealedsum.local_cluster(model, banks=1) as cluster:
        bank = cluster.banks()[0]
        bank.submit(model, round=1, after=0, weight=1)
        first, second = bank.fetch(1, wait=PATIENCE_S).tensors.values()
    assert np.array_equal(first, second)


@pytest.mark.xfail(strict=True, raises=sealedsum.BadRequest, reason="bug 415")
def test_a_model_with_thousands_of_tensors_can_be_added(tmp_path: Path) -> None:
    names = (f"model.layers.0.mlp.experts.{expert}.gate_proj.weight" for expert in range(4000))
    save_file({name: np.ones((2, 2), np.float32) for name in names}, tmp_path / "experts")
    with sealedsum.local_cluster({"w": np.ones(2)}, banks=1) as cluster:
        run("model", "add", f"--kit={cluster.operator_kit}", "experts", str(tmp_path / "experts"))
        assert len(sealedsum.Bank(cluster.kits[0], model="experts").layout) == 4000
