"""Remembers which tensors of this process have been trained in a federation, for as long as they live.

A model that is given to a second `SharedBase`, as by a second `Trainer.train()`, is no longer untrained.
"""

from collections.abc import Container
from typing import Any

from torch.utils.weak import WeakIdKeyDictionary

from sealedsum._bank import Bank
from sealedsum._records import Model
from sealedsum._sharded import Sharded
from sealedsum._tensors import Tensors

_uses: Any = WeakIdKeyDictionary()
"""For each tensor: whether it is shared, by the checkpoint of each bank and model that has had it."""


def note(bank: Bank, tensors: Tensors, private: Container[str]) -> None:
    for name, tensor in tensors.items():
        _uses.setdefault(_key(tensor), {})[bank.checkpoint] = name not in private


class Uses:
    """What this process has done with a model, for one bank."""

    def __init__(self, bank: Bank, tensors: Tensors) -> None:
        uses = [
            (name, path, is_shared)
            for name, tensor in tensors.items()
            for path, is_shared in _uses.get(_key(tensor), {}).items()
            if path.parent == bank.checkpoint.parent
        ]
        self.seen = frozenset(name for name, _, _ in uses)
        self._checkpoint, paths = bank.checkpoint, {path for _, path, _ in uses}
        self.has_joined = bank.checkpoint in paths
        """Whether that was in this very one of the federation's models."""
        self._elsewhere = [use for use in uses if use[1] != bank.checkpoint]

    def outdated(self, head: Model) -> Model:
        """Returns the part of a saved head to load, if the model is in several of the federation's models.

        What another of them shares comes from its rounds. What none shares comes from the last to save it.
        """
        others = {path for _, path, _ in self._elsewhere if head and path.exists()}
        newer = {path for path in others if path.stat().st_mtime > self._checkpoint.stat().st_mtime}
        current = {name for name, path, is_shared in self._elsewhere if is_shared or path in newer}
        return {name: array for name, array in head.items() if name not in current}


def _key(tensor: Any) -> Any:
    return tensor.parts if isinstance(tensor, Sharded) else tensor
