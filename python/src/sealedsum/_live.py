"""Remembers which tensors of this process have been trained in a federation, for as long as they live.

A model that is given to a second `SharedBase`, as by a second `Trainer.train()`, is no longer untrained.
"""

from collections.abc import Container, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from torch.utils.weak import WeakIdKeyDictionary

from sealedsum._bank import Bank
from sealedsum._sharded import Sharded
from sealedsum._tensors import Tensors

_uses: Any = WeakIdKeyDictionary()
"""For each tensor, by the checkpoint of each bank and model that has had it: its base, or None if private."""


@dataclass
class LiveBase:
    """The tensors that one of the federation's models shares."""

    is_overwritten: bool = False
    """Whether the head of another of those models has put its own copy of some of them back."""


class Uses:
    """What this process has done with a model, for one bank."""

    def __init__(self, bank: Bank, tensors: Tensors) -> None:
        self._own = bank.checkpoint
        self._of: dict[str, dict[Path, LiveBase | None]] = {
            name: _uses.setdefault(tensor.parts if isinstance(tensor, Sharded) else tensor, {})
            for name, tensor in tensors.items()
        }
        self.seen = frozenset(n for n in tensors if any(p.parent == self._own.parent for p in self._of[n]))
        self.seen_here = {name for name in tensors if self._own in self._of[name]}
        """The tensors that have been in this very one of the federation's models."""

    def note(self, private: Container[str], restored: Iterable[str]) -> LiveBase:
        """Notes that the model has joined, and which of its tensors come from the saved head."""
        own = LiveBase()
        for name, uses in self._of.items():
            uses[self._own] = None if name in private else own
        for other in (base for name in restored for base in self._of[name].values() if base):
            other.is_overwritten = True
        return own
