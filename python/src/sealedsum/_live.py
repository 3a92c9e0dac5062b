"""Remembers which tensors of this process have been trained in a federation, for as long as they live.

A model that is given to a second `SharedBase`, as by a second `Trainer.train()`, may no longer be untrained.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from weakref import ref

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from sealedsum._bank import Bank
from sealedsum._first_steps import FirstSteps
from sealedsum._member import Member
from sealedsum._network import Other
from sealedsum._sharded import Sharded
from sealedsum._tensors import Tensors

_uses: Any = WeakIdKeyDictionary()
"""For each tensor, a `Use` by the checkpoint of each bank and model that has had it."""


class LiveBase:
    """The tensors that one of the federation's models shares."""

    def __init__(self, tensors: Iterable[Any] = ()) -> None:
        self._parameters = [ref(one) for one in tensors if isinstance(one, torch.nn.Parameter)]
        self.is_overwritten = False
        """Whether the head of another of those models has put its own copy of some of them back."""
        self.is_trained = False
        """Whether they may have other values than initial ones, through training or a round's result."""
        self.has_stepped = False
        """Whether training has changed the model, apart from what was loaded."""
        self.is_running = True
        """Is false once its loop has ended, or another model has taken over some of them."""
        self.has_caught_up, self.model, self.round = False, "", 0
        self.has_ever_exchanged = False
        self.has_exchanged = False
        """Whether it has, since the last loop joined."""
        self.job: object = None
        """The Trainer's run that it belongs to. Nothing tells a callback if that ends with an exception."""
        self.member: Callable[[], Member | None] = lambda: None
        """It lives only as long as the program keeps the loop."""
        self._writes = self._count_writes()
        self.steps = FirstSteps(self._parameters)

    def parameters(self) -> list[Any]:
        return [one for reference in self._parameters if (one := reference()) is not None]

    def _count_writes(self) -> list[int]:
        return [one._version for one in self.parameters()]

    def note_writes(self) -> None:
        self._writes = self._count_writes()

    def note_training(self) -> None:
        self.is_trained = self.has_stepped = True
        self.note_writes()

    def shows_training(self) -> bool:
        return self.is_trained or self.shows_steps()

    def shows_steps(self) -> bool:
        return self.has_stepped or any(one.grad is not None for one in self.parameters())

    def is_in_doubt(self) -> bool:
        """Whether something has written to them since they were trained, such as `load_state_dict`."""
        return self._writes != self._count_writes() and not self.is_overwritten


@dataclass
class Use:
    base: LiveBase
    name: str
    is_shared: bool
    was_loaded: bool = False


def _bases_of(optimizer: torch.optim.Optimizer) -> set[LiveBase]:
    stepped = (one for group in optimizer.param_groups for one in group["params"])
    return {use.base for one in stepped for use in _uses.get(one, {}).values() if use.is_shared}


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
        self._of: dict[str, dict[Path, Use]] = {
            name: _uses.setdefault(tensor, {}) for name, tensor in self._tensors.items()
        }
        self.seen = frozenset(name for name in tensors if self._at_this_bank(name))
        self.seen_here = {name for name in tensors if self._own in self._of[name]}
        """The tensors that have been in this very one of the federation's models."""
        bases = {use.base for name in tensors for use in self._at_this_bank(name) if use.is_shared}
        self.is_trained = bool(self.seen) and (not bases or any(base.shows_training() for base in bases))
        """If not, whatever values the model has now are its initial ones, even if they were replaced."""
        self.is_in_doubt = self.is_trained and bool(bases) and all(base.is_in_doubt() for base in bases)
        self.loaded = {name for name in tensors if any(use.was_loaded for use in self._at_this_bank(name))}
        stepped = {base for base in bases if base.shows_steps()}
        trained = {name for name in tensors if any(use.base in stepped for use in self._at_this_bank(name))}
        self.made = frozenset(tensors.keys() - self.loaded - trained)
        """The tensors that nothing has trained or loaded."""
        self._shared: set[str] = set()
        self._job: object = None

    def _at_this_bank(self, name: str) -> list[Use]:
        return [use for path, use in self._of[name].items() if path.parent == self._own.parent]

    def _of_other_models(self, name: str) -> list[Use]:
        return [use for use in self._at_this_bank(name) if use is not self._of[name].get(self._own)]

    def note(self, member: Member, job: object) -> LiveBase:
        """Notes that the model has joined. That ends any loop of the same tensors, or of another job."""
        self._shared = self._tensors.keys() - set(member.sharing.private)
        own = LiveBase(tensor for name, tensor in self._tensors.items() if name in self._shared)
        own.member, own.model, own.job = ref(member), member.bank.model, job
        self._job = job
        for name, uses in self._of.items():
            was_loaded = self._own in uses and uses[self._own].was_loaded
            uses[self._own] = Use(own, name, name in self._shared, was_loaded)
            for use in self._of_other_models(name):
                use.base.has_exchanged = False
                is_of_another_job = use.base.job is not None and use.base.job is not job
                if is_of_another_job or (use.is_shared and name in self._shared):
                    use.base.is_running = False
        return own

    def note_loaded(self, names: Iterable[str]) -> None:
        for name in filter(self._of.__contains__, names):
            self._of[name][self._own].was_loaded = True
            for use in self._of_other_models(name) if name not in self._shared else ():
                if use.is_shared:
                    use.base.is_overwritten = use.base.is_trained = True

    def others(self) -> list[Other]:
        shared, common = defaultdict[LiveBase, set[str]](set), defaultdict[LiveBase, dict[str, str]](dict)
        for name in self._of:
            for use in self._of_other_models(name):
                if use.is_shared:
                    shared[use.base].add(name)
                elif name not in self._shared:
                    common[use.base][name] = use.name
        others = []
        for base in shared.keys() | common.keys():
            member = base.member()
            round = (member.round or member.head.fitted_to or 0) if member else base.round
            is_running = base.is_running and member is not None
            # An earlier stage that shared the same tensors has a network of its own, with its own head.
            if is_running or self._shared.isdisjoint(shared[base]):
                takes_turns = base.has_exchanged or (base.job is not None and base.job is self._job)
                states = is_running, base.has_caught_up, base.has_ever_exchanged, takes_turns
                others.append(Other(base.model, round, frozenset(shared[base]), common[base], *states))
        return others
