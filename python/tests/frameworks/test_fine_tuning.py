"""Fine-tuning at a small learning rate, with every default."""

import copy
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import pytest
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors

BANKS, ROUNDS, FEATURES = 3, 30, 256


def make_data(seed: int, rows: int) -> tuple[torch.Tensor, torch.Tensor]:
    x = torch.randn(rows, FEATURES, generator=torch.Generator().manual_seed(seed))
    return x, (x.sum(dim=1, keepdim=True) > 0).float()


def loss(model: nn.Module, data: tuple[torch.Tensor, torch.Tensor]) -> torch.Tensor:
    return nn.functional.binary_cross_entropy_with_logits(model(data[0]), data[1])


def fine_tune(models: list[nn.Module], average: Callable[[], object]) -> float:
    """Each round is one step of Adam, which moves no weight by much more than its rate of 1e-4."""
    optimizers = [torch.optim.Adam(model.parameters(), lr=1e-4) for model in models]
    data = [make_data(bank, 2000) for bank in range(BANKS)]
    for _ in range(ROUNDS):
        for model, optimizer, own in zip(models, optimizers, data, strict=True):
            optimizer.zero_grad()
            torch.autograd.backward(loss(model, own))
            optimizer.step()
        average()
    return loss(models[0], make_data(BANKS, 5000)).item()


def average_in_plaintext(models: list[nn.Module]) -> None:
    states = [model.state_dict() for model in models]
    mean = {name: torch.stack([state[name] for state in states]).mean(dim=0) for name in states[0]}
    for model in models:
        model.load_state_dict(mean)


@pytest.mark.parametrize("profile", ["compact", "standard"])
def test_the_loss_ends_within_a_hundredth_of_plaintexts(
    profile: Literal["compact", "standard"], caplog: pytest.LogCaptureFixture
) -> None:
    torch.manual_seed(0)
    start = nn.Sequential(nn.Linear(FEATURES, 64), nn.Tanh(), nn.Linear(64, 1))
    plain: list[nn.Module] = [copy.deepcopy(start) for _ in range(BANKS)]
    sealed = copy.deepcopy(plain)
    expected = fine_tune(plain, lambda: average_in_plaintext(plain))
    with (
        ThreadPoolExecutor(BANKS) as pool,
        sealedsum.local_cluster(shared_tensors(start, "*"), banks=BANKS, profile=profile) as cluster,
    ):
        bases = [SharedBase(b, m, shared="*") for b, m in zip(cluster.banks(), sealed, strict=True)]
        actual = fine_tune(sealed, lambda: list(pool.map(lambda base: base.exchange(weight=2000), bases)))
    untrained = loss(start, make_data(BANKS, 5000)).item()
    print(f"{profile}: untrained {untrained:.6f}, plaintext {expected:.6f}, SealedSum {actual:.6f}")
    assert expected < 0.95 * untrained  # Otherwise a model that learned nothing would pass.
    assert actual == pytest.approx(expected, rel=0.01)
    assert "near the noise" not in caplog.text


def test_steps_near_the_noise_draw_one_warning(caplog: pytest.LogCaptureFixture) -> None:
    model = nn.Linear(64, 64)
    with sealedsum.local_cluster(shared_tensors(model, "*"), banks=1, tolerance=1e-3) as cluster:
        shared = SharedBase(cluster.banks()[0], model, shared="*")
        for step, warnings in [(0, 0), (0.1, 0), (1e-4, 1), (1e-4, 1)]:
            model.state_dict()["weight"].add_(step)
            shared.exchange(weight=1)
            assert caplog.text.count("near the noise") == warnings
