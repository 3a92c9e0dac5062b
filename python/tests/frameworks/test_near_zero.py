"""What keeps a variance from turning negative leaves other values near zero within the tolerance."""

from dataclasses import replace
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum._member import Member
from sealedsum._roles import Roles
from sealedsum.torch import SharedBase
from support import PATIENCE_S

TOLERANCE = 1e-3


@pytest.mark.parametrize(("truth", "noise"), [(-0.6, 0), (-0.99, 0), (-1.5, 0.6)])
def test_a_buffer_that_is_truly_just_below_zero_is_within_the_tolerance(truth: float, noise: float) -> None:
    """Both numbers are in error bounds. Only other banks have had a negative value."""
    first = {"mean": np.ones(2, np.float32)}
    with sealedsum.local_cluster(first, banks=1, tolerance=TOLERANCE) as cluster:
        (bank,) = cluster.banks()
        bank.submit(first, round=1, weight=1, after=0)
        decrypted = {"mean": np.array([2, (truth + noise) * bank.error_bound], np.float32)}
        aggregate = replace(bank.fetch(1, wait=PATIENCE_S), tensors=decrypted)
        loaded: dict[str, Any] = {}
        Member(bank, Roles.declared(first, {"mean"}), clip=False, optimizer=None).adopt(
            aggregate, loaded.update
        )
    assert loaded["mean"][1] == pytest.approx(truth * bank.error_bound, abs=TOLERANCE)


def test_no_bank_sends_a_negative_value_that_the_others_would_raise() -> None:
    model = nn.ParameterDict({"scale": torch.ones(2)})
    with sealedsum.local_cluster(model.state_dict(), banks=1) as cluster:
        shared = SharedBase(cluster.banks()[0], model, shared="*", non_negative="scale")
        model["scale"].data[1] = -1e-6
        with pytest.raises(sealedsum.BadUpdate, match='"scale" has -1e-06'):
            shared.exchange(weight=1, wait=PATIENCE_S)


@pytest.mark.parametrize("unfrozen_later", [False, True])
def test_a_trained_parameter_gets_the_plain_average_just_below_zero(unfrozen_later: bool) -> None:
    first = {"scale": np.ones(2, np.float32)}
    model = nn.ParameterDict({"scale": torch.ones(2)}).requires_grad_(not unfrozen_later)
    with sealedsum.local_cluster(first, banks=1, tolerance=TOLERANCE) as cluster:
        (bank,) = cluster.banks()
        bank.submit(first, round=1, weight=1, after=0)
        decrypted = {"scale": np.array([2, -0.9 * bank.error_bound], np.float32)}
        member = Member(bank, Roles.of_module(model), clip=False, optimizer=None)
        model.requires_grad_()
        member.adopt(replace(bank.fetch(1, wait=PATIENCE_S), tensors=decrypted), lambda _: None)
    assert np.array_equal(member.base["scale"], decrypted["scale"])


def test_small_steps_take_a_bias_from_zero_to_below_it() -> None:
    """Only the light bank trains the second value, by half an error bound of the average in each round."""
    models = [nn.ParameterDict({"bias": torch.zeros(2)}) for _ in range(2)]
    with sealedsum.local_cluster(models[0].state_dict(), banks=2, tolerance=TOLERANCE) as cluster:
        banks, rounds = cluster.banks(), 8
        heavy, light = (SharedBase(b, m, shared="*") for b, m in zip(banks, models, strict=True))
        step = banks[0].error_bound / 2
        for _ in range(rounds):
            models[0]["bias"].data += torch.tensor([0.1, 0])
            models[1]["bias"].data += torch.tensor([0.1, -10 * step])
            with pytest.raises(sealedsum.NotPublished):
                heavy.exchange(weight=9, wait=0)
            light.exchange(weight=1, wait=PATIENCE_S)
            heavy.exchange(weight=9, wait=PATIENCE_S)
    for model in models:
        assert model["bias"][1].item() == pytest.approx(-rounds * step, abs=2 * TOLERANCE)
