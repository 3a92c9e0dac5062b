"""Bug 197: a model whose state_dict() gives copies, as under FullyShardedDataParallel."""

from collections import OrderedDict
from typing import Any

import pytest
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S


def make_model(copied: str = "") -> nn.Module:
    def copy(_module: nn.Module, state: dict[str, Any], *_: Any) -> None:
        state[copied] = state[copied].detach().clone()

    torch.manual_seed(0)
    model = nn.Sequential(OrderedDict(base=nn.Linear(2, 2), head=nn.Linear(2, 1)))
    if copied:
        model.register_state_dict_post_hook(copy)  # type: ignore[no-untyped-call]
    return model


def test_a_load_that_does_not_reach_the_model_stops_the_program() -> None:
    with sealedsum.local_cluster(shared_tensors(make_model(), "base"), banks=1) as cluster:
        (bank,), model = cluster.banks(), make_model()
        shared = SharedBase(bank, model, shared="base")
        for name in ("base.weight", "head.weight"):
            model.state_dict()[name].add_(1)
        shared.exchange(weight=1, wait=PATIENCE_S)
        saved = bank.checkpoint.read_bytes()

        for copied in ("head.weight", "base.weight"):
            with pytest.raises(sealedsum.BadRequest, match=f'cannot load "{copied}"'):
                SharedBase(bank, make_model(copied), shared="base").run(lambda: 1, until_round=2)
        assert bank.checkpoint.read_bytes() == saved
        assert bank.status().latest_published == 1

        # Nothing is lost with a copy of a tensor that never changes.
        SharedBase(bank, make_model("head.bias"), shared="base").run(lambda: 1, until_round=2)


class CountsItsSteps(nn.Linear):
    steps = 0

    def get_extra_state(self) -> torch.Tensor:
        return torch.tensor(self.steps)

    def set_extra_state(self, state: torch.Tensor) -> None:
        self.steps = int(state)


def test_the_extra_state_of_a_module_is_restored_and_stops_no_restart() -> None:
    """Its tensor is made anew for each state_dict(), and has a loader of its own."""
    with sealedsum.local_cluster(shared_tensors(make_model(), "base"), banks=1) as cluster:
        for round in (1, 2):
            torch.manual_seed(0)  # Nothing trains the head's weights.
            head = CountsItsSteps(2, 1)
            model = nn.DataParallel(nn.ModuleDict({"base": nn.Linear(2, 2), "head": head}))
            shared = SharedBase(cluster.banks()[0], model, shared="base")
            shared.catch_up(wait=PATIENCE_S)
            head.steps += 1
            shared.exchange(weight=1, wait=PATIENCE_S)
            assert head.steps == round
