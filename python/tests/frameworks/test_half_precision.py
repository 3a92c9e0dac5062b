"""A model in bfloat16 or float16 loses no bank's training to rounding."""

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum import _sharing
from sealedsum.torch import SharedBase
from support import PATIENCE_S

ROUNDS, WEIGHTS = 6, (7, 3)


@pytest.mark.parametrize("restart", ["never", "anew", "with the model"])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
@pytest.mark.usefixtures("idle_banks")
def test_a_lighter_banks_steps_add_up(dtype: torch.dtype, restart: str) -> None:
    """The step is the least that the type can show, so the light bank's share of it is rounded away."""
    step = torch.finfo(dtype).eps

    def make() -> nn.Module:
        return nn.ParameterDict({"weight": torch.ones(8, dtype=dtype)})

    with sealedsum.local_cluster(make().state_dict(), banks=2) as cluster:
        banks, models = cluster.banks(), [make(), make()]
        bases = [SharedBase(bank, model, shared="*") for bank, model in zip(banks, models, strict=True)]
        for round in range(ROUNDS):
            for i, bank in enumerate(banks):
                if restart == "with the model":
                    bases[i] = SharedBase(bank, models[i], shared="*", round=round)
                elif restart == "anew":
                    models[i] = make()
                    bases[i] = SharedBase(bank, models[i], shared="*")
                    bases[i].catch_up()
            models[1].state_dict()["weight"].add_(step)
            with pytest.raises(sealedsum.NotPublished):
                bases[0].exchange(weight=WEIGHTS[0], wait=0)
            for i in (1, 0):
                bases[i].exchange(weight=WEIGHTS[i], wait=PATIENCE_S)
        average = banks[0].fetch().tensors["weight"]
    truth = 1 + ROUNDS * step * 0.3
    np.testing.assert_allclose(average, truth, rtol=0, atol=ROUNDS * 1e-5)
    for model in models:
        assert torch.equal(model.state_dict()["weight"], torch.full((8,), truth).to(dtype))


def test_what_was_rounded_off_a_large_variance_does_not_make_a_small_one_negative() -> None:
    model = nn.Module()
    model.register_buffer("variance", torch.ones(2, dtype=torch.bfloat16))
    with sealedsum.local_cluster(model.state_dict(), banks=1) as cluster:
        (bank,) = cluster.banks()
        bank.submit({"variance": np.full(2, 1.997)}, round=1, weight=1, after=0)
        bank.fetch(1, wait=PATIENCE_S)
        shared = SharedBase(bank, model, shared="*")
        shared.catch_up()
        model.get_buffer("variance").fill_(2**-10)
        shared.exchange(weight=1, wait=PATIENCE_S)
    np.testing.assert_allclose(model.get_buffer("variance").double(), 2**-10, rtol=0, atol=3e-5)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32])
def test_a_fetch_into_a_model_rounds_as_pytorch_does(dtype: torch.dtype) -> None:
    sent = {"rows": torch.randn(300, 70), "view": torch.randn(70, 3).T, "scalar": torch.tensor(0.3)}
    into = {name: torch.zeros_like(one, dtype=dtype).requires_grad_() for name, one in sent.items()}
    stale = into["rows"].square().sum()
    with sealedsum.local_cluster(sent, banks=1) as cluster:
        (bank,) = cluster.banks()
        bank.submit(sent, round=1, after=0, weight=1)
        exact = bank.fetch(1, wait=PATIENCE_S).tensors
        for model in into, into | {"view": torch.zeros(3, 70, dtype=torch.float64)}:
            bank.fetch(1, into=model)
            wanted = {name: torch.tensor(exact[name]).to(model[name].dtype) for name in sent}
            torch.testing.assert_close(model, wanted, rtol=0, atol=0)
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        torch.autograd.grad(stale, into["rows"])


def test_a_base_is_rounded_as_pytorch_does() -> None:
    bits = np.arange(1 << 16, dtype=np.uint32)[:, None] << 16 | np.array(
        [0, 0x7FFF, 0x8000, 0x8001], np.uint32
    )
    values = bits.view(np.float32).ravel()
    for some in values, values[~np.isnan(values)]:
        wanted = torch.tensor(some).bfloat16()
        np.testing.assert_array_equal(_sharing._rounded(some, wanted), wanted.float())
