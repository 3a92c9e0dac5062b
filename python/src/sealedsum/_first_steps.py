"""Watches how training begins from the weights that a model was given, since it may put others back.

A copy that comes back before the first gradient shows in the values. One that comes back within a step does
not, as an honest step may land in the same place. So if a step lands there, one value is shifted for a
later step. An honest step keeps the shift, which is then taken off. See journal/limits-of-training.md.
"""

import math
from typing import Any
from weakref import ref

import torch
from torch.utils.hooks import unserializable_hook

from sealedsum._optimizers import NEAR, is_foreign, sample
from sealedsum.errors import BadRequest

ROUNDING, LASTED = 2**-8, 0.95
SHIFT = 8
"""The shift is so many times the largest change that the average made."""


class FirstSteps:
    def __init__(self, parameters: list[ref[torch.nn.Parameter]]) -> None:
        self._parameters = parameters
        self._hooks: dict[int, Any] = {}
        self._given = torch.zeros(0)
        self._to_shift_by: float | None = None
        """It is None until a step has gone back, and 0 once a shift has shown the steps to be honest."""
        self._gradients_of_a_round = 0
        self.watch()

    def _weights(self) -> list[Any]:
        return [one for reference in self._parameters if (one := reference()) is not None]

    def sample(self) -> torch.Tensor:
        return torch.cat([torch.zeros(0), *map(sample, self._weights())])

    def watch(self, replaced: torch.Tensor | None = None) -> None:
        """Begins from the weights as they are now. They may have replaced others."""
        self._unhook()
        before, self._given = self._given, self.sample()
        self._replaced, self._last_move = None, 0.0
        if replaced is not None and replaced.shape == before.shape == self._given.shape:
            self._replaced, self._last_move = replaced, float(replaced.dist(before))
        self._at_first_gradient, self._gradients, self._gradients_before_step = torch.zeros(0), 0, math.inf
        self._before_step: torch.Tensor | None = None
        self._shifted: tuple[torch.Tensor, float, float] | None = None
        self._went_back = self._lost_the_shift = self._has_foreign_state = False

        # FSDP2 computes its gradients for other tensors, so only a step shows that they have come.
        for one in self._weights():
            if one.requires_grad and not hasattr(one, "to_local"):
                self._hooks[id(one)] = one.register_hook(self._hook_for(ref(one)))

    def _hook_for(self, weight: ref[torch.nn.Parameter]) -> Any:
        own = ref(self)

        @unserializable_hook  # type: ignore[untyped-decorator]
        def hook(_: object) -> None:
            if steps := own():
                steps._note_gradient(weight())

        return hook

    def _unhook(self, but: Any = None) -> None:
        for key in self._hooks.keys() - {id(but)}:
            self._hooks.pop(key).remove()

    def before_step(self, optimizer: torch.optim.Optimizer) -> None:
        self._begin()
        self._gradients_before_step = self._gradients
        if self._to_shift_by and is_foreign(type(optimizer)):
            self._shift(next((one for one in self._weights() if one.grad is not None), None))

    def after_step(self, optimizer: torch.optim.Optimizer) -> None:
        """A step of PyTorch's own is honest, but the program may go on to overwrite it."""
        self._gradients_before_step = math.inf
        if is_foreign(type(optimizer)):
            self._has_foreign_state = bool(getattr(optimizer, "state", None))
            self._judge_step()
            self._take_shift_off()
        elif self._before_step is not None and not self._shifted and self._is_back(self.sample()):
            self._before_step = None

    def _begin(self) -> None:
        if not len(self._at_first_gradient):
            self._at_first_gradient = self.sample()
            if self._to_shift_by is None and self._replaced is not None:
                self._before_step = self._at_first_gradient

    def _note_gradient(self, weight: Any) -> None:
        self._begin()
        self._gradients += 1
        if self._gradients > self._gradients_before_step + 1:  # A solver, such as L-BFGS, tries many weights.
            self._before_step, self._to_shift_by = None, 0
        self._judge_step()
        self._take_shift_off()
        # With no optimizer to announce a step, only the round's last has no gradient after it to spoil.
        if self._to_shift_by and self._gradients == self._gradients_of_a_round:
            self._shift(weight)
        self._unhook(but=weight if self._to_shift_by or self._before_step is not None else None)

    def _shift(self, weight: Any) -> None:
        if self._to_shift_by and not self._shifted and weight is not None and len(sample(weight)):
            local = (weight.to_local() if hasattr(weight, "to_local") else weight).data
            was = float(value := local[(0,) * local.dim()])
            value -= math.copysign(self._to_shift_by, was)
            self._shifted, self._before_step = (value, was, float(value) - was), self.sample()

    def _judge_step(self) -> None:
        if self._before_step is None or (now := self.sample()).equal(self._before_step):
            return
        self._before_step = None
        if self._shifted:
            value, was, shift = self._shifted
            self._lost_the_shift = abs(float(value) - was) < NEAR * abs(shift)
            self._take_shift_off()
            self._went_back, self._to_shift_by = False, None if self._lost_the_shift else 0
        elif self._replaced is not None and self._is_back(now):
            self._went_back = True
            self._to_shift_by = SHIFT * float(self._given.dist(self._replaced, math.inf))

    def _take_shift_off(self) -> None:
        if self._shifted:
            value, _, shift = self._shifted
            value -= 0 if self._lost_the_shift else shift
            self._shifted = self._before_step = None

    def _is_back(self, weights: torch.Tensor) -> bool:
        own = self._replaced
        if own is None or own.shape != weights.shape:
            return False
        return bool(weights.dist(own) < NEAR * self._given.dist(own))

    def check(self, *, is_start: bool) -> None:
        """Refuses an update whose training did not go on from the weights that it was given."""
        self._judge_step()
        self._take_shift_off()
        self._gradients_of_a_round = self._gradients
        given, early, now = self._given, self._at_first_gradient, self.sample()
        if not given.shape == early.shape == now.shape:
            return
        # A change to most weights that came before any gradient, and that has lasted, was no training.
        is_other = ~torch.isclose(early, given, rtol=ROUNDING, atol=0)  # The model may have a new type.
        if is_start and is_other.float().mean() > 0.5 and now.dist(early) < LASTED * now.dist(given):
            raise BadRequest(
                "other weights were loaded after SharedBase had noted the initial ones, so they would be "
                "averaged unchecked: load them before you make SharedBase, or pass initial="
            )
        if self._is_back(early):
            raise BadRequest(
                "the program has put its own copy of the weights back before training, which undoes each "
                "average: train the weights that the model was given, or make the copy anew in each round"
            )
        # With one step in a round, the shift comes only in the next. But no optimizer's step is four
        # times as long as its last round.
        is_a_leap = self._has_foreign_state and 0 < self._last_move < NEAR * now.dist(given)
        if self._lost_the_shift or (self._went_back and is_a_leap):
            raise BadRequest(
                "each step of training computes the weights from a copy of its own, which undoes each "
                "average: use an optimizer such as AdamW, or make yours and its copy anew in each round"
            )
