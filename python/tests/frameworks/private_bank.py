"""A bank that trains with differential privacy until its budget is spent. It prints each step."""

import os
import signal
import sys
from typing import Any

import torch
from opacus import PrivacyEngine
from torch.utils.data import DataLoader, TensorDataset

import sealedsum
from sealedsum.privacy import Budget
from sealedsum.torch import SharedBase

NOISE, BATCH, ROWS, STEPS = 2.0, 100, 1000, 10


def make_private() -> tuple[torch.nn.Module, Any, Any]:
    torch.manual_seed(0)
    model, x = torch.nn.Linear(4, 1), torch.randn(ROWS, 4)
    _, optimizer, loader = PrivacyEngine(accountant="rdp").make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(TensorDataset(x, x[:, :1]), batch_size=BATCH),
        noise_multiplier=NOISE,
        max_grad_norm=1,
    )
    return model, optimizer, loader


def step(model: torch.nn.Module, optimizer: Any, x: torch.Tensor, y: torch.Tensor) -> None:
    optimizer.zero_grad()
    (model(x) - y).square().mean().backward()
    optimizer.step()


def main(kit: str, dies_at_step: int) -> None:
    bank, (model, optimizer, loader) = sealedsum.Bank(kit), make_private()
    budget, taken = Budget(bank), 0

    def train() -> int:
        nonlocal taken
        for x, y in budget.batches(loader, optimizer):
            step(model, optimizer, x, y)
            taken += 1
            print("step", flush=True)
            if taken == dies_at_step:
                os.kill(os.getpid(), signal.SIGKILL)
        return ROWS

    SharedBase(bank, model, shared="*", restore_head=False).run(train)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
