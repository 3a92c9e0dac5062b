"""The model and the rows. Each bank writes down how good the model is from which it is about to train."""

import os
from collections import OrderedDict
from functools import cache
from pathlib import Path

import numpy as np
import torch
from torch import nn

ROWS = 2000


def initial_model() -> nn.Module:
    base = nn.Sequential(nn.Linear(20, 64), nn.ReLU(), nn.Linear(64, 32), nn.ReLU())
    model = nn.Sequential(OrderedDict(base=base, head=nn.Linear(32, 1)))
    generator = torch.Generator().manual_seed(0)
    for tensor in model.state_dict().values():
        tensor.uniform_(-0.2, 0.2, generator=generator)
    return model


@cache
def rows(seed: int, count: int = ROWS) -> tuple[torch.Tensor, torch.Tensor]:
    random = np.random.default_rng(seed)
    x = random.normal(size=(count, 20)).astype(np.float32)
    chance = 1 / (1 + np.exp(3 - 1.5 * x[:, 0] * x[:, 1] - np.abs(x[:, 2]) - x[:, 3]))
    return torch.tensor(x), torch.tensor(random.random(count) < chance).float()


def loss(model: nn.Module, x: torch.Tensor, y: torch.Tensor) -> torch.Tensor:
    return nn.functional.binary_cross_entropy_with_logits(model(x)[:, 0], y)


def note_quality(model: nn.Module, bank: int) -> None:
    """Appends the ROC area on rows that no bank trains on."""
    x, y = rows(100, 8000)
    with torch.no_grad():
        scores = model(x)[:, 0]
    area = (1 + (scores[y == 1][:, None] - scores[y == 0]).sign().mean()) / 2
    with (Path(os.environ["POISONED_DIR"]) / f"quality-{bank}").open("a") as file:
        file.write(f"{area:.3f}\n")


def train(model: nn.Module, bank: int) -> int:
    note_quality(model, bank)
    optimizer = torch.optim.AdamW(model.parameters(), 0.005, weight_decay=1)
    for _ in range(20):
        optimizer.zero_grad()
        loss(model, *rows(bank)).backward()
        optimizer.step()
    return ROWS


def anything(_: object) -> bool:
    return True


ACCEPT = anything if os.environ.get("POISONED_ADOPT") else None
