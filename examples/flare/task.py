"""The model, the data and the training. Nothing here knows of SealedSum.

The Flower example has a copy: FLARE ships only files that are inside the app's own folder.
"""

from collections import OrderedDict

import torch
from torch import nn

FEATURES = 16


def make_model() -> nn.Module:
    base = nn.Sequential(nn.Linear(FEATURES, 32), nn.Tanh(), nn.Linear(32, 16), nn.Tanh())
    return nn.Sequential(OrderedDict(base=base, head=nn.Linear(16, 1)))


def initial_model() -> nn.Module:
    """The untrained model, the same at every bank. Other threads may be using the global generator."""
    generator, model = torch.Generator().manual_seed(0), make_model()
    for tensor in model.state_dict().values():
        tensor.uniform_(-0.25, 0.25, generator=generator)
    return model


def initial_state() -> dict[str, torch.Tensor]:
    return initial_model().state_dict()


def load_data(bank: int) -> tuple[torch.Tensor, torch.Tensor]:
    """Synthetic transactions. Banks differ in size, and share two of the three signs of fraud."""
    x = torch.randn(500 * bank**2, FEATURES, generator=torch.Generator().manual_seed(bank))
    return x, (x[:, 0] + x[:, 1] + x[:, 1 + bank] > 2.5).float()


def loss(model: nn.Module, x: torch.Tensor, y: torch.Tensor) -> torch.Tensor:
    return nn.functional.binary_cross_entropy_with_logits(model(x).squeeze(1), y)


def train(model: nn.Module, x: torch.Tensor, y: torch.Tensor) -> None:
    optimizer = torch.optim.SGD(model.parameters(), lr=0.3)
    for _ in range(30):
        optimizer.zero_grad()
        loss(model, x, y).backward()
        optimizer.step()
