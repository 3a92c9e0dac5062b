"""Banks that start from different weights are stopped, and a late bank that starts from the same is not."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum import BadUpdate, Bank, Manifest
from sealedsum._common_start import FirstUpdate
from sealedsum._last_update import LastUpdate
from sealedsum._unmoved import samples
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, assert_close, average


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
    return {name: tensor.numpy() for name, tensor in shared_tensors(model, "*").items()}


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
        bank, model = cluster.banks()[0], make(0)
        LastUpdate(bank).path.unlink()  # as the error says, for those who want that average
        SharedBase(bank, model, shared="*").catch_up()
        assert_close(arrays(model), bank.fetch(1).tensors)


def refusals(maker: Callable[[int], nn.Module], steps: list[int], rate: float) -> list[bool]:
    models = [maker(bank) for bank in range(len(steps))]
    starts = list(map(arrays, models))
    for bank, model in enumerate(models):
        train(model, bank, steps[bank], rate)
    updates = list(map(arrays, models))
    manifest = Manifest(1, sum(steps), {str(bank): weight for bank, weight in enumerate(steps)}, 0)
    firsts = [FirstUpdate.of(u | samples(s), list(s)) for s, u in zip(starts, updates, strict=True)]
    return [bool(f.started_apart(average(updates, steps), manifest, str(i))) for i, f in enumerate(firsts)]


@pytest.mark.parametrize("rate", [1e-3, 1e-2])
@pytest.mark.parametrize("steps", [[1, 1], [30, 30, 30], [1, 20, 400], [5] * 10], ids=str)
def test_a_common_start_passes_however_unequal_the_training(steps: list[int], rate: float) -> None:
    assert not any(refusals(lambda _: make(0), steps, rate))


@pytest.mark.parametrize(
    "maker",
    [make, lambda bank: make(0, last_seed=bank), lambda bank: make(int(bank == 1))],
    ids=["every bank", "only the last layer", "only one bank"],
)
@pytest.mark.parametrize("rate", [0, 1e-6, 1e-3])
def test_every_bank_that_trains_notices_another_start(maker: Callable[[int], nn.Module], rate: float) -> None:
    assert refusals(maker, [2, 2, 2, 2], rate) == [rate > 0] * 4


@pytest.mark.parametrize(("seed", "steps", "counts"), [(0, 3, True), (1, 3, False), (0, 0, False)])
def test_with_max_lag_an_update_that_misses_round_1_counts_if_it_was_trained_from_the_same_start(
    seed: int, steps: int, counts: bool, caplog: pytest.LogCaptureFixture
) -> None:
    with sealedsum.local_cluster(arrays(make(0)), banks=2, quorum=1, deadline=0.1) as cluster:
        (quick, slow), model = cluster.banks(), make(seed)
        late = SharedBase(slow, model, shared="*", max_lag=1)
        assert late.catch_up() is None
        quick.submit(arrays(make(0)), round=1, weight=1, after=0)
        quick.fetch(1, wait=PATIENCE_S)
        train(model, 1, steps)
        trained = arrays(model)
        result = late.exchange(weight=1, wait=PATIENCE_S)
    assert (result.receipt is not None, result.manifest.round) == (counts, 1 + counts)
    assert ("no training is lost" in caplog.text) == (steps == 0)
    assert_close(arrays(model), trained if counts else arrays(make(0)))


@pytest.mark.parametrize("steps", [2, 0])
def test_a_common_start_passes_if_a_bank_of_the_same_weight_trains_until_it_is_forgotten(steps: int) -> None:
    random = np.random.default_rng(0)
    start, best = random.uniform(-0.1, 0.1, (2, 100))
    updates = []
    for count in (steps, 100):
        rows, weights = random.normal(size=(256, 100)), start.copy()
        for _ in range(count):
            weights -= 0.1 * rows.T @ rows @ (weights - best) / len(rows)
        updates.append({"weight": weights.astype(np.float32)})
    first = FirstUpdate.of(updates[0] | samples({"weight": start.astype(np.float32)}), ["weight"])
    assert not first.started_apart(average(updates, [1, 1]), Manifest(1, 2, {"0": 1, "1": 1}, 0), "0")
