"""Complex numbers cannot be averaged, so a bank must not believe that they are."""

import pytest
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S


def test_a_complex_parameter_that_is_marked_as_shared_is_refused() -> None:
    base = nn.Linear(2, 2)
    model = nn.ModuleDict({"base": base})
    base.register_buffer("rotations", torch.ones(2, dtype=torch.cfloat))  # A constant is not learned.
    with sealedsum.local_cluster(shared_tensors(model, "base"), banks=1) as cluster:
        base.spectrum = nn.Parameter(torch.ones(2, dtype=torch.cfloat))
        (bank,) = cluster.banks()
        with pytest.raises(sealedsum.BadUpdate, match=r'"base\.spectrum" is complex'):
            shared_tensors(model, "base")
        with pytest.raises(sealedsum.BadUpdate, match=r'"base\.spectrum" is complex'):
            SharedBase(bank, model, shared="base")
        shared = SharedBase(bank, model, shared="base", private="*.spectrum")
        assert shared.exchange(weight=1, wait=PATIENCE_S).receipt


def test_a_complex_parameter_is_refused_though_a_hook_detaches_the_state() -> None:
    def detach(_: nn.Module, state: dict[str, torch.Tensor], *__: object) -> None:
        state.update({name: tensor.detach() for name, tensor in state.items()})

    model = nn.Linear(2, 2)
    model.register_state_dict_post_hook(detach)  # type: ignore[no-untyped-call]
    model.register_buffer("rotations", torch.ones(2, dtype=torch.cfloat))
    assert list(shared_tensors(model, "*")) == ["weight", "bias"]
    model.spectrum = nn.Parameter(torch.ones(2, dtype=torch.cfloat))
    with pytest.raises(sealedsum.BadUpdate, match='"spectrum" is complex'):
        shared_tensors(model, "*")


def test_a_complex_parameter_is_refused_though_a_hook_copies_it() -> None:
    def copy(_: nn.Module, state: dict[str, torch.Tensor], *__: object) -> None:
        state.update({name: tensor.detach().clone() for name, tensor in state.items() if tensor.is_complex()})

    model = nn.Sequential(nn.Linear(2, 2))
    model.register_state_dict_post_hook(copy)  # type: ignore[no-untyped-call]
    model[0].register_buffer("rotations", torch.ones(2, dtype=torch.cfloat))
    assert list(shared_tensors(model, "*")) == ["0.weight", "0.bias"]
    model[0].spectrum = nn.Parameter(torch.ones(2, dtype=torch.cfloat))
    with pytest.raises(sealedsum.BadUpdate, match='spectrum" is complex'):
        shared_tensors(model, "*")


def test_a_complex_parameter_is_refused_though_a_hook_copies_and_renames_it() -> None:
    def rename(_: nn.Module, state: dict[str, torch.Tensor], *__: object) -> None:
        state["renamed"] = state.pop("spectrum").detach().clone()

    model = nn.Linear(2, 2)
    model.register_state_dict_post_hook(rename)  # type: ignore[no-untyped-call]
    model.spectrum = nn.Parameter(torch.ones(2, dtype=torch.cfloat))
    with pytest.raises(sealedsum.BadUpdate):
        shared_tensors(model, "*")


def test_complex_buffers_pass_beside_a_private_complex_parameter() -> None:
    def disguise(_: nn.Module, state: dict[str, torch.Tensor], *__: object) -> None:
        state["copied"] = state["copied"].clone()
        state["renamed"] = state.pop("rotations")

    model = nn.Linear(2, 2)
    model.register_state_dict_post_hook(disguise)  # type: ignore[no-untyped-call]
    for name, size in ("copied", 2), ("rotations", 2), ("empty", 0):
        model.register_buffer(name, torch.ones(size, dtype=torch.cfloat))
    model.own = nn.ParameterList(torch.ones(size, dtype=torch.cfloat) for size in (0, 2))
    assert list(shared_tensors(model, "*", private="own")) == ["weight", "bias"]
