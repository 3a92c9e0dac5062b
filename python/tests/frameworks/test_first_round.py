"""Banks that start from different weights are stopped, and a late bank that starts from the same is not."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum import BadUpdate, Bank
from sealedsum._initial import start_of
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, assert_close, average, eventually


def make(seed: int, last_seed: int | None = None) -> nn.Module:
    torch.manual_seed(seed)
    first = nn.Linear(16, 64)
    torch.manual_seed(seed if last_seed is None else last_seed)
    return nn.Sequential(first, nn.ReLU(), nn.Linear(64, 4))


def train(model: nn.Module, bank: int, steps: int, rate: float = 1e-3) -> int:
    rows = torch.randn(64, 16, generator=torch.Generator().manual_seed(bank)) + bank / 4
    optimizer = torch.optim.AdamW(model.parameters(), rate)
    for _ in range(steps):
        optimizer.zero_grad()
        torch.autograd.backward(nn.functional.cross_entropy(model(rows), rows[:, :4].argmax(1)))
        optimizer.step()
    return steps


def arrays(model: nn.Module) -> dict[str, np.ndarray]:
    return {name: tensor.float().numpy() for name, tensor in shared_tensors(model, "*").items()}


def test_no_bank_trains_on_the_average_of_unrelated_models_even_after_a_restart() -> None:
    trainings: list[int] = []

    def refuse(bank: Bank, model: nn.Module) -> None:
        def step() -> int:
            trainings.append(1)
            return train(model, 0, 10)

        with pytest.raises(BadUpdate, match="did not start from the same initial weights"):
            SharedBase(bank, model, shared="*").run(step, until_round=2)

    with sealedsum.local_cluster(arrays(make(0)), banks=3) as cluster, ThreadPoolExecutor(3) as pool:
        for seeds in ((0, 1, 2), (0, 4, 5)):
            list(pool.map(refuse, cluster.banks(), list(map(make, seeds))))
        assert len(trainings) == 3


def refusals(models: list[nn.Module], steps: list[int], rate: float) -> list[str]:
    """Plays round 1 with equal weights. Returns each bank's refusal, or "" if it has loaded the average."""

    def exchange(base: SharedBase) -> str:
        try:
            base.exchange(weight=1, wait=PATIENCE_S)
        except BadUpdate as error:
            return str(error)
        return ""

    count = len(models)
    with sealedsum.local_cluster(arrays(make(0)), banks=count) as cluster, ThreadPoolExecutor(count) as pool:
        bases = [SharedBase(bank, m, shared="*") for bank, m in zip(cluster.banks(), models, strict=True)]
        for bank, model in enumerate(models):
            assert bases[bank].catch_up() is None
            train(model, bank, steps[bank], rate)
        wanted = average(list(map(arrays, models)), [1] * count)
        answers = list(pool.map(exchange, bases))
    if not answers[0]:
        assert_close(arrays(models[0]), wanted)
    return answers


@pytest.mark.parametrize("steps", [[2, 50, 50], [0, 100], [1, 20, 400]], ids=str)
@pytest.mark.usefixtures("idle_banks")
def test_a_common_start_passes_however_unequal_the_training(steps: list[int]) -> None:
    assert not any(refusals([make(0) for _ in steps], steps, 1e-2))


@pytest.mark.usefixtures("idle_banks")
def test_a_common_start_passes_if_the_banks_have_it_in_different_types() -> None:
    assert not any(refusals([make(0).half(), make(0).to(torch.bfloat16)], [0, 0], 1e-3))


@pytest.mark.usefixtures("idle_banks")
def test_starts_that_differ_only_in_size_are_refused_if_the_banks_have_different_types() -> None:
    larger = make(0).half()
    for weight in larger.parameters():
        weight.data *= 1.25
    assert all(refusals([make(0), larger], [0, 0], 1e-3))


@pytest.mark.usefixtures("idle_banks")
def test_one_layer_of_another_size_is_refused_in_any_types() -> None:
    smaller: Any = make(0)
    smaller[2].weight.data *= 0.9
    assert all(refusals([make(0).half(), smaller.to(torch.bfloat16)], [0, 0], 1e-3))


@pytest.mark.parametrize("count", [1, 2, 30, 1000])
def test_rounding_keeps_the_sizes_of_a_start_within_what_the_client_allows(count: int) -> None:
    def sizes(base: dict[str, torch.Tensor], dtype: torch.dtype) -> np.ndarray:
        start = start_of({name: one.to(dtype).float().numpy() for name, one in base.items()}, list(base))
        return np.asarray(start[3], np.uint8).view(">u2")

    # bfloat16 rounds the first down by as much as it can, and float16 has hardly a bit of the second.
    for values in [1.0039], [4e-8], [1.0039, 1.004, 0, -0.1]:
        base = {str(i): torch.full((3,), float(values[i % len(values)])) for i in range(count)}
        gaps = sizes(base, torch.float16) - sizes(base, torch.bfloat16)
        assert np.abs(gaps.astype(np.int16)).max() <= 8


def with_one_other_value() -> nn.Module:
    model = make(0)
    next(model.parameters()).data[3, 3] += 1e-6
    return model


@pytest.mark.parametrize(
    ("odd", "steps"),
    [(lambda: make(1), 0), (lambda: make(0, last_seed=1), 200), (with_one_other_value, 2)],
    ids=["nobody trains", "only the last layer, and training forgets it", "only one value"],
)
@pytest.mark.usefixtures("idle_banks")
def test_every_bank_names_the_one_with_another_start(odd: Callable[[], nn.Module], steps: int) -> None:
    for refusal in refusals([make(0), odd(), make(0)], [steps] * 3, 1e-2):
        assert "bank-0002 had another start than bank-0001, bank-0003" in refusal


def test_a_bank_that_was_not_in_the_first_round_refuses_its_blend_too() -> None:
    with sealedsum.local_cluster(arrays(make(0)), banks=3, quorum=2, deadline=0.1) as cluster:
        *early, late = cluster.banks()
        for seed, bank in enumerate(early):
            bank.submit(arrays(make(seed)), round=1, weight=1, after=0, start=str(seed))
        eventually(lambda: late.status().latest_published == 1)
        with pytest.raises(BadUpdate, match="did not start from the same initial weights"):
            SharedBase(late, make(0), shared="*").catch_up()


@pytest.mark.parametrize(("seed", "steps", "counts"), [(0, 3, True), (1, 3, False)])
@pytest.mark.usefixtures("idle_banks")
def test_with_max_lag_an_update_that_misses_round_1_counts_if_it_was_trained_from_the_same_start(
    seed: int, steps: int, counts: bool
) -> None:
    with sealedsum.local_cluster(arrays(make(0)), banks=2, quorum=1, deadline=0.1) as cluster:
        (quick, slow), model = cluster.banks(), make(seed)
        late = SharedBase(slow, model, shared="*", max_lag=1)
        assert late.catch_up() is None
        SharedBase(quick, make(0), shared="*").exchange(weight=1, wait=PATIENCE_S)
        train(model, 1, steps)
        trained = arrays(model)
        result = late.exchange(weight=1, wait=PATIENCE_S)
    assert (result.receipt is not None, result.manifest.round) == (counts, 1 + counts)
    assert_close(arrays(model), trained if counts else arrays(make(0)))
