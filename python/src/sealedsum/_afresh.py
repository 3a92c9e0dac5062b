"""Makes an optimizer as it was before its first step, but for its settings.

PyTorch has no call for that, and optimizers keep their state in many ways. So their steps are watched.
"""

import inspect
from collections.abc import Container
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

COUNTS = {"k", "step"}
"""Some optimizers count their steps in each group, under these names."""


@dataclass
class _Steps:
    first_keys: set[str]
    """What its state had before the first, from its constructor or from a checkpoint."""
    first: list[dict[str, Any]]
    """The numbers in each group before the first."""
    before: list[dict[str, Any]] = field(default_factory=list)
    changed: set[str] = field(default_factory=set)
    """Those that a step has changed, and that are therefore no settings."""


_steps: Any = WeakIdKeyDictionary()


def _numbers_of(optimizer: Any) -> list[dict[str, Any]]:
    groups = vars(optimizer).get("param_groups", [])
    return [{key: one for key, one in group.items() if type(one) in (int, float)} for group in groups]


def _steps_of(optimizer: Any) -> _Steps:
    if optimizer not in _steps:
        keys = {key for state in vars(optimizer).get("state", {}).values() for key in _entries(state)}
        _steps[optimizer] = _Steps(keys, _numbers_of(optimizer))
    return _steps[optimizer]  # type: ignore[no-any-return]


def _entries(state: Any) -> dict[str, Any]:
    """Some optimizers also keep a number among the states of their weights."""
    return state if isinstance(state, dict) else {}


def _before_step(optimizer: Any, *_: object) -> None:
    _steps_of(optimizer).before = _numbers_of(optimizer)


def _after_step(optimizer: Any, *_: object) -> None:
    steps = _steps_of(optimizer)
    for before, now in zip(steps.before, _numbers_of(optimizer), strict=False):
        steps.changed |= {key for key in now if before.get(key) != now[key]}


register_optimizer_step_pre_hook(_before_step)
register_optimizer_step_post_hook(_after_step)


def start_afresh(optimizer: Any, weights: Container[int], keeps: set[str]) -> None:
    """Takes the weights by their ids. A state that has nothing but the keys in keeps is left alone."""
    states, steps = vars(optimizer).get("state", {}), _steps_of(optimizer)
    own = [one for one in list(states) if id(one) in weights and _entries(states[one]).keys() - keeps]
    if not own:
        return
    new = _state_of_a_new(optimizer) if steps.first_keys else {}
    for weight in own:
        state = states[weight]
        fresh = _zeroed(state, steps.first_keys, keeps) if new is None else new.get(weight, {})
        state.clear()
        state.update(fresh)
    defaults = vars(optimizer).get("defaults", {})
    for group, first in zip(vars(optimizer).get("param_groups", []), steps.first, strict=False):
        if any(id(weight) in weights for weight in group["params"]):
            for key in steps.changed | {key for key in COUNTS & first.keys() if not defaults.get(key)}:
                # The first numbers may be those of a checkpoint, but each group may have a rate of its own.
                if key in defaults and key != "lr":
                    group[key] = defaults[key]
                elif key in COUNTS or key in first:
                    group[key] = 0 if key in COUNTS else first[key]


def _state_of_a_new(optimizer: Any) -> Any:
    """Returns None unless it is made from groups and from its defaults, as PyTorch's own are."""
    kind, defaults = type(optimizer), vars(optimizer).get("defaults", {})
    arguments = list(inspect.signature(kind).parameters)
    if arguments[:1] == ["params"]:
        with suppress(Exception):
            settings = {key: defaults[key] for key in arguments if key in defaults}
            return kind([dict(group) for group in optimizer.param_groups], **settings).state
    return None


def _zeroed(state: dict[str, Any], needed: set[str], keeps: set[str]) -> dict[str, Any]:
    def zeroed(one: Any) -> Any:
        return (
            torch.zeros_like(one)
            if torch.is_tensor(one)
            else type(one)(0)
            if type(one) in (int, float)
            else one
        )

    return {key: one if key in keeps else zeroed(one) for key, one in state.items() if key in needed}
