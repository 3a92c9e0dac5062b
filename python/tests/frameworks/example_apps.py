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
    data = [task.load_data(bank) for bank in range(1, banks + 1)]
    models = [task.make_model() for _ in data]
    for model in models:
        model.load_state_dict(task.initial_state())
    bases = []
    for _ in range(rounds):
        for model, (x, y) in zip(models, data, strict=True):
            task.train(model, x, y)
        updates = [model.base.state_dict(prefix="base.") for model in models]
        bases.append(average(updates, [len(x) for x, _ in data]))
        for model in models:
            model.load_state_dict(
                {name: torch.tensor(array) for name, array in bases[-1].items()}, strict=False
            )
    return bases
