"""A network with a tensor of every role, which each release since c092c165 has trained for two rounds.

Old releases have run this, so the network and its training must not change.
"""

import subprocess
import sys
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import torch
from opacus import PrivacyEngine
from safetensors.torch import save_file
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import sealedsum
from sealedsum.privacy import Budget
from sealedsum.torch import SharedBase, shared_tensors

BANKS = (1, 2, 3)
OPTIMIZERS = {"network": None, "network-adam": sealedsum.FedAdam(lr=0.01)}
"""The outer optimizer of each model."""


def network() -> Any:
    base: Any = nn.ModuleDict({name: nn.Linear(4, 4, bias=False) for name in ("first", "last", "frozen")})
    base.norm, base.last.weight = nn.BatchNorm1d(4), base.first.weight
    base.frozen.requires_grad_(False)
    base.register_buffer("obs_var", torch.zeros(64))
    base.register_buffer("edges", torch.arange(5.0))
    base.register_buffer("mask", torch.ones(4, 4).tril())
    model = nn.ModuleDict({"base": base, "head": nn.Linear(4, 1)})
    with torch.no_grad():
        for i, (_, parameter) in enumerate(sorted(model.named_parameters())):
            parameter.copy_(torch.arange(parameter.numel()).view(parameter.shape) / 32 + i / 8)
    return model


def bank_of(federation: Path, n: int, name: str) -> sealedsum.Bank:
    return sealedsum.Bank(federation / "banks" / f"bank-000{n}", model=name)


def play(federation: Path, name: str, until_round: int) -> list[dict[str, torch.Tensor]]:
    """Returns each bank's tensors. In a round, bank n adds n / 8 to what it trains, and to one variance."""

    def at_bank(n: int) -> dict[str, torch.Tensor]:
        model = network()

        def train() -> int:
            model.zero_grad()
            model.base.norm(torch.arange(8.0).view(2, 4) * n)
            model.base.obs_var[0] += n / 8
            trained = [parameter for parameter in model.parameters() if parameter.requires_grad]
            torch.autograd.backward([-n / 8 * parameter.sum() for parameter in trained])
            torch.optim.SGD(trained, lr=1).step()
            return 100

        shared = SharedBase(bank_of(federation, n, name), model, shared="base", optimizer=OPTIMIZERS[name])
        shared.run(train, until_round=until_round)
        return {key: tensor.clone() for key, tensor in model.state_dict().items()}

    with ThreadPoolExecutor(len(BANKS)) as pool:
        return list(pool.map(at_bank, BANKS))


def means(federation: Path, round: int) -> list[float]:
    """Returns the mean that each bank finds, when bank n has ten rows of n times the round."""

    def at_bank(n: int) -> float:
        statistics = sealedsum.Statistics(bank_of(federation, n, "statistics"), round=round)
        return float(statistics.moments(np.full((10, 1), float(n * round))).mean[0])

    with ThreadPoolExecutor(len(BANKS)) as pool:
        return list(pool.map(at_bank, BANKS))


def spend_an_epoch(bank: sealedsum.Bank) -> float:
    budget, model = Budget.create(bank, epsilon=10, delta=1e-5), nn.Linear(4, 1)
    _, optimizer, loader = PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(TensorDataset(torch.ones(1000, 4)), batch_size=100),
        noise_multiplier=2,
        max_grad_norm=1,
    )
    for (rows,) in budget.batches(loader, optimizer):
        optimizer.zero_grad()
        model(rows).mean().backward()
        optimizer.step()
    return budget.spent


def record(federation: Path) -> None:
    def add(name: str, tensors: Mapping[str, Any]) -> None:
        path = federation / f"{name}.safetensors"
        sealedsum.write_founding_file(tensors, path)
        order = ["model", "add", name, str(path), "--kit", str(federation / "operator")]
        subprocess.run([sys.executable, "-m", "sealedsum", *order], check=True)

    for name, optimizer in OPTIMIZERS.items():
        base = shared_tensors(network(), "base")
        add(name, optimizer.layout(base) if optimizer else base)
        for n, tensors in zip(BANKS, play(federation, name, until_round=2), strict=True):
            save_file(tensors, federation / f"{name}-at-bank-{n}.safetensors")
    add("statistics", sealedsum.Statistics.layout(1024))
    means(federation, round=1)
    (federation / "spent").write_text(repr(spend_an_epoch(bank_of(federation, 1, "network"))))


if __name__ == "__main__":
    record(Path(sys.argv[1]))
