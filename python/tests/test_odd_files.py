"""Files and tensors that are not as most models have them."""

import os
import subprocess
import tracemalloc
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from safetensors.numpy import load, save_file

import sealedsum
from sealedsum import LazyTensor, _initial
from sealedsum._command import EXECUTABLE
from support import PATIENCE_S, command, eventually


def averaged(model: Any, update: Any, **options: Any) -> Any:
    with sealedsum.local_cluster(model, banks=1, **options) as cluster:
        bank = cluster.banks()[0]
        bank.submit(update, round=1, after=0, weight=1)
        return bank.fetch(1, wait=PATIENCE_S)


def test_layers_whose_names_differ_by_a_wrappers_keep_their_own_tensors() -> None:
    names = ["w", "block.norm.running_mean", "block.module.norm.running_mean"]
    model = {name: np.full(2, value, np.float32) for value, name in enumerate(names)}
    got = averaged(model, model, local=["block"]).tensors
    assert [got[name][0] for name in names] == pytest.approx([0, 1, 2], abs=1e-5)


def test_a_lazy_bfloat16_tensor_is_rounded_to_the_nearest() -> None:
    values = np.array([1 + 0.75 / 128, -1 - 0.75 / 128, 1 + 0.5 / 128, 1 + 1.5 / 128], np.float32)
    lazy = LazyTensor((4,), lambda start, stop: values[start:stop], "bfloat16")
    got = averaged({"w": values}, {"w": lazy}).tensors["w"]
    assert got == pytest.approx([1 + 1 / 128, -1 - 1 / 128, 1, 1 + 2 / 128], abs=1e-5)


def test_a_list_may_begin_with_a_scalar() -> None:
    tree = [np.zeros(()), np.zeros(3)]
    trained = [leaf + 1 for leaf in tree]
    assert np.hstack(averaged(tree, trained).like(trained)) == pytest.approx([1] * 4, abs=1e-5)


def test_a_local_tensor_is_not_copied() -> None:
    size, shared = 20_000_000, {"w": np.ones(2, np.float32)}
    frozen = LazyTensor((size,), lambda start, stop: np.ones(stop - start, np.float32), "bfloat16")
    with sealedsum.local_cluster(shared | {"frozen": np.ones(2)}, banks=1, local=["frozen"]) as cluster:
        tracemalloc.start()
        try:
            cluster.banks()[0].submit({**shared, "frozen": frozen}, round=1, after=0, weight=1)
            assert tracemalloc.get_traced_memory()[1] < 2 * size
        finally:
            tracemalloc.stop()


def test_standard_output_gets_only_the_model() -> None:
    model = {"w": np.ones(2, np.float32)}
    with sealedsum.local_cluster(model, banks=1) as cluster:
        cluster.banks()[0].submit(model, round=1, after=0, weight=1)
        fetch = [str(EXECUTABLE), "fetch", f"--kit={cluster.kits[0]}", "--round=1", f"--wait={PATIENCE_S}s"]
        for out in ["-"] + ["/dev/stdout"] * (os.name == "posix"):
            done = subprocess.run([*fetch, "--out", out], capture_output=True, check=True)
            assert load(done.stdout)["w"] == pytest.approx(1, abs=1e-5)


def test_a_bank_learns_of_the_new_shape_that_settles_a_constant(tmp_path: Path) -> None:
    first = {"w": np.ones(2, np.float32), "w_mask": np.array([1, 0], np.float32)}
    later = first | {"w_mask": np.array([0, 1], np.float32)}
    save_file(later, tmp_path / "later")
    with sealedsum.local_cluster(first, banks=1, statement={"roles": {"w_mask": "constant"}}) as cluster:
        bank, operator = cluster.banks()[0], f"--kit={cluster.operator_kit}"
        with pytest.raises(sealedsum.BadUpdate, match="model reshape"):
            bank.submit(later, round=1, after=0, weight=1)
        command("model", "reshape", operator, "default", tmp_path / "later", "--local", "w_mask")
        command("round", "abandon", operator, "--round", 1, "--reason", "a new shape")
        eventually(lambda: bank.status().open_round == 2)
        assert bank.submit(later, round=2, after=0, weight=1).round == 2


def test_initial_weights_may_be_in_a_variants_shards_and_in_modules(tmp_path: Path) -> None:
    (tmp_path / "2_Dense").mkdir()
    (tmp_path / "model.safetensors.index.fp16.json").write_text(
        '{"weight_map": {"w": "model.fp16-1.safetensors"}}'
    )
    save_file({"w": np.full(1, 1.0)}, tmp_path / "model.fp16-1.safetensors")
    save_file({"w": np.full(1, 2.0)}, tmp_path / "2_Dense/model.safetensors")
    base = _initial.read(tmp_path, {"w": (1,), "2_Dense.w": (1,)})
    assert {name: np.asarray(values).item() for name, values in base.items()} == {"w": 1, "2_Dense.w": 2}
