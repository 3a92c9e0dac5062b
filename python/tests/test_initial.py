"""The initial weights are checked against a pinned digest, and never pass through a round."""

import hashlib
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

import sealedsum
from sealedsum import FedAdam, digest_of
from sealedsum._site import Options, Task
from support import PATIENCE_S, command, make_base


def test_the_digest_is_that_of_the_trained_values_in_order() -> None:
    base = {"b": np.array([3], np.float16), "a": np.array([[1.0, 2.0]])}
    assert digest_of(base) == hashlib.sha256(np.array([1, 2, 3], "<f4").tobytes()).hexdigest()
    assert digest_of({**FedAdam.layout(base), "norm.running_var": np.ones(2)}) == digest_of(base)


def test_each_model_has_its_own_pinned_digest(tmp_path: Path) -> None:
    safetensors.numpy.save_file(make_base(0), layout := tmp_path / "layout.safetensors")
    with sealedsum.local_cluster(make_base(0), banks=1, initial_digest=digest_of(make_base(1))) as cluster:
        add = ["model", "add", "--kit", cluster.operator_kit]
        command(*add, "pinned", layout, "--initial-digest", digest_of(make_base(2)))
        command(*add, "free", layout)
        assert cluster.banks("free")[0].initial_digest is None
        for model, seed in (("default", 1), ("pinned", 2)):
            (bank,) = cluster.banks(model)
            bank.check_initial(make_base(seed))
            # This is how a task of Flower or FLARE starts.
            options = Options(shared="*", clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
            with pytest.raises(sealedsum.BadUpdate, match=f"must start from {digest_of(make_base(seed))}"):
                Task(bank, make_base(3 - seed), 0, options, restore=True)
