"""Loads the examples, and works out what they should give."""

import runpy
from types import SimpleNamespace
from typing import Any

import pytest
import torch

from support import REPOSITORY, average

EXAMPLES = REPOSITORY / "examples"


def load(path: str, monkeypatch: pytest.MonkeyPatch) -> Any:
    monkeypatch.syspath_prepend((EXAMPLES / path).parent)
    return SimpleNamespace(**runpy.run_path(str(EXAMPLES / path)))


def plaintext_bases(task: Any, banks: int, rounds: int) -> list[dict[str, Any]]:
    """Each round's base under plaintext averaging, where each bank keeps its head."""
    return [base for base, _ in plaintext_rounds(task, banks, rounds)]


def plaintext_rounds(task: Any, banks: int, rounds: int) -> list[tuple[dict[str, Any], float]]:
    """Each round's base, and the loss on all banks' rows once they have loaded it."""
    data = [task.load_data(bank) for bank in range(1, banks + 1)]
    models = [task.make_model() for _ in data]
    for model in models:
        model.load_state_dict(task.initial_state())
    results = []
    for _ in range(rounds):
        for model, (x, y) in zip(models, data, strict=True):
            task.train(model, x, y)
        updates = [model.base.state_dict(prefix="base.") for model in models]
        weights = [len(x) for x, _ in data]
        base = average(updates, weights)
        for model in models:
            model.load_state_dict({name: torch.tensor(array) for name, array in base.items()}, strict=False)
        losses = [{"loss": task.loss(model, *rows).item()} for model, rows in zip(models, data, strict=True)]
        results.append((base, float(average(losses, weights)["loss"])))
    return results
