"""A file of initial weights may have any floating-point type that the guide's `save_file` writes."""

from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import save_file

import sealedsum
from sealedsum.torch import SharedBase


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32, torch.float64])
def test_the_model_gets_the_values_of_the_file(dtype: torch.dtype, tmp_path: Path) -> None:
    first, model = torch.nn.Linear(4, 2, dtype=dtype), torch.nn.Linear(4, 2, dtype=dtype)
    others = {"ids": torch.arange(3), "quantized": torch.zeros(3, dtype=torch.float8_e4m3fn)}
    save_file(first.state_dict() | others, path := tmp_path / "base.safetensors")
    base = {name: tensor.float().numpy() for name, tensor in first.state_dict().items()}
    with sealedsum.local_cluster(base, banks=1, initial_digest=sealedsum.digest_of(base)) as cluster:
        SharedBase(cluster.banks()[0], model, shared="*").catch_up(initial=path)
    for name, tensor in model.state_dict().items():
        np.testing.assert_array_equal(tensor.float().numpy(), base[name])
