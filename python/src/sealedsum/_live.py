"""Remembers which tensors of this process have been trained in a federation, for as long as they live.

A model that is given to a second `SharedBase`, as by a second `Trainer.train()`, may no longer be untrained.
"""

from collections.abc import Container, Iterable
from pathlib import Path
from typing import Any
from weakref import ref

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from sealedsum._bank import Bank
from sealedsum._first_steps import FirstSteps
from sealedsum._sharded import Sharded
from sealedsum._tensors import Tensors

_uses: Any = WeakIdKeyDictionary()
"""For each tensor, by the checkpoint of each bank and model that has had it: its base, or None if private."""


class LiveBase:
    """The tensors that one of the federation's models shares."""

    def __init__(self, tensors: Iterable[Any] = ()) -> None:
        self._parameters = [ref(one) for one in tensors if isinstance(one, torch.nn.Parameter)]
        self.is_overwritten = False
        """Whether the head of another of those models has put its own copy of some of them back."""
        self.is_trained = False
        """Whether they may have other values than initial ones, through training or a round's result."""
        self._writes = self._count_writes()
        self.steps = FirstSteps(self._parameters)

    def parameters(self) -> list[Any]:
        return [one for reference in self._parameters if (one := reference()) is not None]

    def _count_writes(self) -> list[int]:
        return [one._version for one in self.parameters()]

    def note_writes(self) -> None:
        self._writes = self._count_writes()

    def note_training(self) -> None:
        self.is_trained = True
        self.note_writes()

    def shows_training(self) -> bool:
        return self.is_trained or any(one.grad is not None for one in self.parameters())

    def is_in_doubt(self) -> bool:
        """Whether something has written to them since they were trained, such as `load_state_dict`."""
        return self._writes != self._count_writes() and not self.is_overwritten


def _bases_of(optimizer: torch.optim.Optimizer) -> set[LiveBase]:
    stepped = (one for group in optimizer.param_groups for one in group["params"])
    return {base for one in stepped for base in _uses.get(one, {}).values() if base}


def _before_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
    for base in _bases_of(optimizer):
        base.steps.before_step(optimizer)


def _after_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
    for base in _bases_of(optimizer):
        base.steps.after_step(optimizer)
        base.note_training()


register_optimizer_step_pre_hook(_before_step)
register_optimizer_step_post_hook(_after_step)


class Uses:
    """What this process has done with a model, for one bank."""

    def __init__(self, bank: Bank, tensors: Tensors) -> None:
        self._own = bank.checkpoint
        self._tensors = {n: one.parts if isinstance(one, Sharded) else one for n, one in tensors.items()}
        self._of: dict[str, dict[Path, LiveBase | None]] = {
            name: _uses.setdefault(tensor, {}) for name, tensor in self._tensors.items()
        }
        self.seen = frozenset(n for n in tensors if any(p.parent == self._own.parent for p in self._of[n]))
        self.seen_here = {name for name in tensors if self._own in self._of[name]}
        """The tensors that have been in this very one of the federation's models."""
        earlier = {b for uses in self._of.values() for p, b in uses.items() if p.parent == self._own.parent}
        bases = [base for base in earlier if base]
        self.is_trained = bool(self.seen) and (not bases or any(base.shows_training() for base in bases))
        """If not, whatever values the model has now are its initial ones, even if they were replaced."""
        self.is_in_doubt = self.is_trained and bool(bases) and all(base.is_in_doubt() for base in bases)

    def note(self, private: Container[str], restored: Container[str]) -> LiveBase:
        """Notes that the model has joined, and which of its tensors come from the saved head."""
        own = LiveBase(tensor for name, tensor in self._tensors.items() if name not in private)
        for name, uses in self._of.items():
            uses[self._own] = None if name in private else own
            for other in filter(None, uses.values() if name in restored else ()):
                other.is_overwritten = True
        return own
