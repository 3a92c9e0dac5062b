"""Bug 219: a model's tensors change after SharedBase has sorted them into shared and private ones."""

import pytest
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S


def make_model() -> nn.Module:
    return nn.ModuleDict({"base": nn.Linear(2, 2), "head": nn.Linear(2, 2)})


def test_a_tensor_that_the_model_gains_is_refused() -> None:
    with sealedsum.local_cluster(shared_tensors(make_model(), "base"), banks=1) as cluster:
        (bank,) = cluster.banks()
        for part in ("base", "head"):
            torch.manual_seed(0)
            model = make_model()
            shared = SharedBase(bank, model, shared="base")
            model.get_submodule(part).register_buffer("cache", torch.ones(2), persistent=False)
            shared.save()
            model.get_submodule(part).register_buffer("centre", torch.ones(2))
            with pytest.raises(sealedsum.BadUpdate, match=f'has gained "{part}.centre"'):
                shared.save()
            with pytest.raises(sealedsum.BadUpdate, match="has gained"):
                shared.exchange(weight=1, wait=PATIENCE_S)
        assert bank.status().latest_published == 0


def test_a_tensor_that_is_untied_later_is_not_overwritten_with_the_average() -> None:
    model = make_model()
    base, head = model.get_submodule("base"), model.get_submodule("head")
    head.weight = base.weight
    with sealedsum.local_cluster(shared_tensors(model, "base"), banks=1) as cluster:
        shared = SharedBase(cluster.banks()[0], model, shared="base")
        head.weight = nn.Parameter(torch.full((2, 2), 3.0))
        with pytest.raises(sealedsum.BadUpdate, match="were tied"):
            shared.exchange(weight=1, wait=PATIENCE_S)
