"""Nothing private is sent, and nothing that should be averaged is left out."""

from pathlib import Path
from typing import Any

import pytest
import torch
from peft import LoraConfig, get_peft_model
from safetensors.torch import save_file
from torch import nn

import sealedsum
from sealedsum import BadUpdate
from sealedsum._site import Options, Task
from sealedsum._untrained import Untrained
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S


@pytest.mark.parametrize("choice", [{"shared": "*.default"}, {"private": "*.own"}], ids=str)
def test_a_name_that_fits_two_adapters_is_refused_until_the_bank_chooses(choice: Any, tmp_path: Path) -> None:
    """Bug 369."""
    model: Any = get_peft_model(nn.Sequential(nn.Linear(4, 4)), LoraConfig(target_modules=["0"], r=2))
    model.save_pretrained(tmp_path)
    model.add_adapter("own", LoraConfig(target_modules=["0"], r=2))
    model.set_adapter("own")
    for name, parameter in model.named_parameters():
        parameter.data.fill_(2 if ".own." in name else 1)
    with sealedsum.local_cluster(tmp_path / "adapter_model.safetensors", banks=1) as cluster:
        (bank,) = cluster.banks()
        cluster.add_model("added", tmp_path / "adapter_model.safetensors")
        for either in bank, cluster.banks("added")[0]:
            with pytest.raises(BadUpdate, match=r"default.* or .*own.*say which"):
                SharedBase(either, model)
        with pytest.raises(BadUpdate, match="say which"):
            Task(bank, Untrained(model), 0, Options(None, False, 0, PATIENCE_S, None), restore=True)
        SharedBase(bank, model, **choice).exchange(weight=1, wait=PATIENCE_S)
        assert [array.max() for array in bank.fetch(1).tensors.values()] == pytest.approx([1, 1], abs=1e-4)


@pytest.mark.parametrize("trains_at_first", [True, False])
def test_a_trained_tensor_that_was_taken_for_a_mask_is_refused(trains_at_first: bool, tmp_path: Path) -> None:
    """Bug 376."""
    model = nn.ParameterDict({"weight": torch.rand(8), "gate_mask": torch.tensor([0.0, 1.0] * 4)})
    model["gate_mask"].requires_grad_(trains_at_first)
    save_file(shared_tensors(model, "*"), tmp_path / "model")
    mistake = {"roles": {"gate_mask": "constant"}}
    with sealedsum.local_cluster(tmp_path / "model", banks=1, statement=mistake) as cluster:
        with pytest.raises(BadUpdate, match=r"gate_mask.*--share"):
            shared = SharedBase(cluster.banks()[0], model)
            model["gate_mask"].data += 0.5
            shared.exchange(weight=1, wait=PATIENCE_S)
        assert SharedBase(cluster.banks()[0], model, private="gate_mask").exchange(weight=1).receipt


def test_a_float64_constant_stays_exact() -> None:
    """Bug 406."""
    model = nn.Linear(2, 1).double()
    model.register_buffer("scale", torch.tensor([0.7, 2 / 7], dtype=torch.float64))
    with sealedsum.local_cluster(shared_tensors(model, "*"), banks=1) as cluster:
        (bank,), options = cluster.banks(), Options(None, False, 0, PATIENCE_S, None)
        SharedBase(bank, model).run(lambda: 1, until_round=1)
        task = Task(bank, Untrained(model), 1, options, restore=True)
    assert model.get_buffer("scale").tolist() == task.model["scale"].tolist() == [0.7, 2 / 7]
