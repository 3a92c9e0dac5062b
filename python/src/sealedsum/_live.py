"""Remembers which tensors of this process have been trained in a federation, for as long as they live.

A model that is given to a second `SharedBase`, as by a second `Trainer.train()`, may no longer be untrained.
"""

from collections.abc import Callable, Container, Iterable
from functools import partial
from pathlib import Path
from typing import Any
from weakref import ref

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.hooks import unserializable_hook
from torch.utils.weak import WeakIdKeyDictionary

from sealedsum._bank import Bank
from sealedsum._optimizers import NEAR, sample
from sealedsum._sharded import Sharded
from sealedsum._tensors import Tensors
from sealedsum.errors import BadRequest

_uses: Any = WeakIdKeyDictionary()
"""For each tensor, by the checkpoint of each bank and model that has had it: its base, or None if private."""
ROUNDING, LASTED = 2**-8, 0.95


class LiveBase:
    """The tensors that one of the federation's models shares."""

    def __init__(self, tensors: Iterable[Any] = ()) -> None:
        self._parameters = [ref(one) for one in tensors if isinstance(one, torch.nn.Parameter)]
        self.is_overwritten = False
        """Whether the head of another of those models has put its own copy of some of them back."""
        self.is_trained = False
        """Whether they may have other values than initial ones, through training or a round's result."""
        self._writes = self._count_writes()
        self._hooks: list[Any] = []
        self.watch()

    def sample(self) -> torch.Tensor:
        return torch.cat([torch.zeros(0), *map(sample, self.parameters())])

    def watch(self, replaced: torch.Tensor | None = None) -> None:
        """Samples the weights now, and at training's first gradient. Those now may have replaced others."""

        self._unhook()
        own, trained = ref(self), [one for one in self.parameters() if one.requires_grad]
        self._replaced, self._given, self._at_first_gradient = replaced, self.sample(), torch.zeros(0)

        @unserializable_hook  # type: ignore[untyped-decorator]
        def hook(_: object) -> None:
            if base := own():
                base.note_gradient()

        self._hooks = [one.register_hook(hook) for one in trained if not hasattr(one, "to_local")]

    def note_gradient(self) -> None:
        if not len(self._at_first_gradient):
            self._unhook()
            self._at_first_gradient = self.sample()

    def _unhook(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def check_began_as_given(self, *, is_start: bool) -> None:
        """A change to most weights that came before any gradient, and that has lasted, was no training."""
        given, early, now = self._given, self._at_first_gradient, self.sample()
        if not given.shape == early.shape == now.shape:
            return
        is_other = ~torch.isclose(early, given, rtol=ROUNDING, atol=0)  # The model may have a new type.
        if is_start and is_other.float().mean() > 0.5 and now.dist(early) < LASTED * now.dist(given):
            raise BadRequest(
                "other weights were loaded after SharedBase had noted the initial ones, so they would be "
                "averaged unchecked: load them before you make SharedBase, or pass initial="
            )
        own = self._replaced
        if own is not None and own.shape == now.shape and early.dist(own) < NEAR * given.dist(own):
            raise BadRequest(
                "the program has put its own copy of the weights back before training, which undoes each "
                "average: train the weights that the model was given, or make the copy anew in each round"
            )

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


def _tell_bases(tell: Callable[[LiveBase], None], optimizer: torch.optim.Optimizer, *_: object) -> None:
    stepped = (one for group in optimizer.param_groups for one in group["params"])
    for base in {base for one in stepped for base in _uses.get(one, {}).values() if base}:
        tell(base)


# FSDP2 computes its gradients for other tensors, so only a step shows that they have come.
register_optimizer_step_pre_hook(partial(_tell_bases, LiveBase.note_gradient))
register_optimizer_step_post_hook(partial(_tell_bases, LiveBase.note_training))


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
