"""Some optimizers keep a copy of the weights, from which they would overwrite each average."""

import gc
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.optim.optimizer import (
    Optimizer,
    register_optimizer_step_post_hook,
)
from torch.utils.weak import WeakIdKeyDictionary

from sealedsum._afresh import start_afresh
from sealedsum.errors import BadRequest

SLOW = {"slow_buffer", "slow_param", "slow_params", "cached_params", "lookahead_slow_buff"}
"""What Lookahead calls its copy. Like a schedule-free optimizer, it goes on soundly from any weights."""
SUMS = {"z", "x0"}
"""FTRL and dual averaging, as in MADGRAD, compute the weights from these, and ignore the present ones."""
HARMLESS = {"p0", "old_p"}
"""Prodigy only measures from the first, and SAM saves the second anew in each step."""
SAMPLE, NEAR = 1024, 0.25
"""Other state is a copy if it is within this share of the weights' norm of them."""

_is_searched: Any = WeakIdKeyDictionary()
"""For each optimizer that is known, whether the process was searched for its wrappers."""
_mastered_in: Any = WeakIdKeyDictionary()
"""For each optimizer of master weights, its first round. One that sees no second has undone nothing."""
register_optimizer_step_post_hook(lambda optimizer, *_: _is_searched.setdefault(optimizer, False))


def search() -> None:
    """PyTorch reports no optimizer before its first step, and no wrapper that skips `Optimizer.__init__`."""
    _is_searched.update(dict.fromkeys(_in_the_process(is_foreign), True))


def _in_the_process(is_wanted: Callable[[type], bool]) -> list[Any]:
    kinds = Optimizer.__subclasses__()
    for kind in kinds:
        kinds += kind.__subclasses__()
    # A list of all objects would break any tuple that another thread is still building.
    found = gc.get_referrers(*wanted) if (wanted := set(filter(is_wanted, kinds))) else []
    return [one for one in found if type(one) in wanted]


def is_foreign(kind: type) -> bool:
    """None of PyTorch's own optimizers goes back to a copy."""
    return not kind.__module__.startswith("torch.")


def _known() -> list[Any]:
    if new := [reference for reference, is_searched in _is_searched.data.copy().items() if not is_searched]:
        search()
        _is_searched.update(dict.fromkeys(filter(None, (reference() for reference in new)), True))
    return [one for reference in list(_is_searched.data) if (one := reference()) is not None]


def _state_for(optimizer: Any, weights: list[Any]) -> Iterator[tuple[str, Any, Any]]:
    """Yields the key of each state that is shaped like its weight, and those two."""
    states = vars(optimizer).get("state", {}) if is_foreign(type(optimizer)) else {}
    for weight in weights:
        for key, kept in list(states.get(weight, {}).items()):
            if torch.is_tensor(kept) and kept.shape == weight.shape:
                yield key, kept, weight


def _can_follow(optimizer: Any, key: str) -> bool:
    return key in SLOW or (key == "z" and hasattr(optimizer, "eval"))


def keep_in_step(loaded: list[Any]) -> None:
    for optimizer in _known():
        for key, kept, weight in _state_for(optimizer, loaded):
            if _can_follow(optimizer, key):
                kept.detach().copy_(weight.detach())


def forget_momentum(model: torch.nn.Module) -> None:
    """The gradients of a discarded base would otherwise steer the steps from the good one.

    An optimizer that has taken no step may have loaded those from a checkpoint.
    """
    weights = set(map(id, model.parameters()))
    for optimizer in {id(one): one for one in (*_known(), *_in_the_process(lambda _: True))}.values():
        start_afresh(optimizer, weights, keeps=SLOW)


def check(shared: list[Any], round: int) -> None:
    """Refuses any other copy. An optimizer that is made anew in each round keeps none."""
    if _keeper_of(shared, round):
        gc.collect()
        if keeper := _keeper_of(shared, round):
            raise BadRequest(
                f"the optimizer {keeper} keeps a copy of the weights, from which it would undo each average: "
                "use another, such as AdamW, or make it and its copy anew in each round"
            )


def _keeper_of(weights: list[Any], round: int) -> str | None:
    trained = {one: _tensors_in(vars(one).get("param_groups")) for one in _known()}
    own = set(map(id, weights))
    is_stepped = any(own & set(map(id, tensors)) for tensors in trained.values())
    for optimizer, tensors in trained.items():
        pairs: dict[str, list[tuple[Any, Any]]] = {}
        for key, kept, weight in _state_for(optimizer, weights):
            if key not in HARMLESS and not _can_follow(optimizer, key):
                pairs.setdefault(key, []).append((kept, weight))
        if is_foreign(type(optimizer)):  # It may have a list of copies, in the order of its weights.
            for name, kept in vars(optimizer).copy().items():
                if [one.shape for one in _tensors_in(kept)] == [one.shape for one in tensors]:
                    both = zip(_tensors_in(kept), tensors, strict=True)
                    pairs[f".{name}"] = [(a, b) for a, b in both if a is not b and id(b) in own]
        has_masters = not is_stepped and _are_masters(tensors, weights)
        has_masters = has_masters and _mastered_in.setdefault(optimizer, round) != round
        if has_masters or pairs.keys() & SUMS or any(map(_are_near, pairs.values())):
            return type(optimizer).__name__
    return None


def _tensors_in(tree: Any) -> list[Any]:
    """Looks into lists, and into groups of parameters."""
    if isinstance(tree, dict):
        return _tensors_in(tree.get("params"))
    if isinstance(tree, list | tuple):
        return [tensor for part in tree for tensor in _tensors_in(part)]
    return [tree] if torch.is_tensor(tree) else []


def _are_masters(tensors: list[Any], weights: list[Any]) -> bool:
    """Whether the weights that train have just the values of other tensors, but for their type."""
    trained = [weight for weight in weights if weight.requires_grad]
    return bool(trained) and all(
        any(one.shape == w.shape and sample(one).to(w.dtype).equal(sample(w).to(w.dtype)) for one in tensors)
        for w in trained
    )


def _are_near(pairs: list[tuple[Any, Any]]) -> bool:
    apart = sum(float((sample(kept) - sample(weight)).square().sum()) for kept, weight in pairs)
    return apart < NEAR**2 * sum(float(sample(weight).square().sum()) for _, weight in pairs)


def sample(tensor: Any) -> torch.Tensor:
    """With FSDP2, it is of this rank's part."""
    local: torch.Tensor = tensor.to_local() if hasattr(tensor, "to_local") else tensor
    return local.detach().to_dense().reshape(-1)[:SAMPLE].float().cpu()
