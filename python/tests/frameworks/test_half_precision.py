"""A model in bfloat16 or float16 loses no bank's training to rounding."""

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase
from support import PATIENCE_S

ROUNDS, WEIGHTS = 6, (7, 3)


@pytest.mark.parametrize("restart", ["never", "anew", "with the model"])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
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
