"""Models as people write them: batch normalization, tied weights, and wrappers."""

from collections import OrderedDict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors
from support import TOLERANCE, assert_close


def make_normalized() -> nn.Module:
    torch.manual_seed(0)
    base = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.ReLU())
    return nn.Sequential(OrderedDict(base=base, head=nn.Linear(16, 1)))


@pytest.mark.parametrize("clip", [False, True])
@pytest.mark.parametrize("kits_have_statistics", [False, True])
def test_batch_normalization_survives_a_round_and_a_restart(clip: bool, kits_have_statistics: bool) -> None:
    model, amounts = make_normalized(), 100 * torch.randn(256, 8) + 50
    for _ in range(30):
        model(amounts)
    assert model.state_dict()["base.1.running_var"].max() > 2000
    before = model.eval()(amounts)
    layout = shared_tensors(model, "base")
    if kits_have_statistics:
        layout |= {name: tensor for name, tensor in model.state_dict().items() if "running" in name}
    local = "*.running_*" if kits_have_statistics else ()
    with sealedsum.local_cluster(layout, banks=1, tolerance=1e-5, local=local) as cluster:
        (bank,) = cluster.banks()
        SharedBase(bank, model, shared="base", clip=clip).exchange(weight=1)
        torch.testing.assert_close(model(amounts), before, rtol=0, atol=1e-2)
        restarted = make_normalized().eval()
        SharedBase(bank, restarted, shared="base").catch_up()
    assert torch.equal(restarted(amounts), model(amounts))


def make_tied(seed: int) -> nn.Module:
    torch.manual_seed(seed)
    embedding, output = nn.Embedding(6, 4), nn.Linear(4, 6)
    output.weight = embedding.weight
    return nn.Sequential(OrderedDict(embedding=embedding, output=output))


@pytest.mark.parametrize("names", [["embedding.weight"], ["embedding.weight", "output.weight"]])
@pytest.mark.usefixtures("idle_banks")
def test_tied_weights_are_one_tensor(names: list[str], tmp_path: Path) -> None:
    model, late = make_tied(1), make_tied(2)
    safetensors.torch.save_file(shared_tensors(model, "*"), tmp_path / "layout.safetensors")
    assert list(shared_tensors(model, "*")) == ["embedding.weight", "output.bias"]
    weight = model.state_dict()["embedding.weight"].clone()
    with sealedsum.local_cluster(dict.fromkeys(names, weight), banks=2, quorum=1, deadline=0.1) as cluster:
        first, second = cluster.banks()
        SharedBase(first, model, shared="embedding").exchange(weight=1)
        SharedBase(second, late, shared="embedding").catch_up()
    assert late.get_parameter("output.weight") is late.get_parameter("embedding.weight")
    torch.testing.assert_close(late.state_dict()["output.weight"], weight, rtol=0, atol=TOLERANCE)


def test_a_channels_last_model_can_be_saved(tmp_path: Path) -> None:
    model = nn.Conv2d(3, 4, 3).to(memory_format=torch.channels_last)
    safetensors.torch.save_file(shared_tensors(model, "*"), tmp_path / "layout.safetensors")


def compile_model(model: nn.Module) -> Any:
    return torch.compile(model, backend="aot_eager")  # The default backend needs a C++ compiler.


def compile_base(model: nn.Module) -> nn.Module:
    model.base = compile_model(model.get_submodule("base"))
    return model


WRAPPERS = [compile_model, nn.DataParallel, lambda model: compile_model(nn.DataParallel(model)), compile_base]


@pytest.mark.parametrize("wrap", WRAPPERS)
def test_a_wrapped_model_is_the_same_model(wrap: Callable[[nn.Module], nn.Module]) -> None:
    model, plain = wrap(make_normalized()), make_normalized()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with sealedsum.local_cluster(shared_tensors(plain, "base"), banks=1) as cluster:
        (bank,) = cluster.banks()
        shared = SharedBase(bank, model, shared="base")
        for _ in range(2):
            model(torch.randn(16, 8)).square().mean().backward()
            optimizer.step()
            trained = {name: tensor.numpy() for name, tensor in shared_tensors(model, "base").items()}
            shared.exchange(weight=1)
            assert_close(bank.fetch().tensors, trained)
        SharedBase(bank, plain, shared="base").catch_up()  # A restart, without the wrapper.
    x = torch.randn(16, 8)
    torch.testing.assert_close(plain.eval()(x), model.eval()(x))
