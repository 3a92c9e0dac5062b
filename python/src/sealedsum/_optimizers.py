"""Some optimizers keep a copy of the weights, from which they would overwrite each average."""

import gc
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook
from torch.utils.weak import WeakIdKeyDictionary

from sealedsum.errors import BadRequest

COPIES = {"z", "slow_buffer", "slow_param", "slow_params", "cached_params", "lookahead_slow_buff"}
"""What schedule-free optimizers and Lookahead call that copy. Both go on soundly from any new weights."""
ONLY_MEASURED = {"p0"}
"""Prodigy chooses its step size by the distance from these weights, and never goes back to them."""
SAMPLE, NEAR = 1024, 0.25
"""Other state is a copy if it is within this share of the weights' norm of them."""

_is_searched: Any = WeakIdKeyDictionary()
"""For each optimizer that is known, whether the process was searched for its wrappers."""
register_optimizer_step_post_hook(lambda optimizer, *_: _is_searched.setdefault(optimizer, False))


def search() -> None:
    """PyTorch reports no optimizer before its first step, and no wrapper that skips `Optimizer.__init__`."""
    kinds = Optimizer.__subclasses__()
    for kind in kinds:
        kinds += kind.__subclasses__()
    # A list of all objects would break any tuple that another thread is still building.
    found = gc.get_referrers(*foreign) if (foreign := set(filter(_is_foreign, kinds))) else []
    _is_searched.update({one: True for one in found if type(one) in foreign})


def _is_foreign(kind: type) -> bool:
    """None of PyTorch's own optimizers goes back to a copy."""
    return not kind.__module__.startswith("torch.")


def _state_for(weights: Iterable[Any]) -> Iterator[tuple[str, str, Any, Any]]:
    """Yields each optimizer's name, with the key of a state that is shaped like a weight, and those two."""
    if new := [reference for reference, is_searched in _is_searched.data.copy().items() if not is_searched]:
        search()
        _is_searched.update(dict.fromkeys(filter(None, (reference() for reference in new)), True))
    wanted = set(map(id, weights))
    for optimizer in filter(None, [reference() for reference in list(_is_searched.data)]):
        kind = type(optimizer)
        for weight, state in list(vars(optimizer).get("state", {}).items()):
            for key, kept in list(state.items()) if id(weight) in wanted else ():
                if _is_foreign(kind) and getattr(kept, "shape", None) == weight.shape:
                    yield kind.__name__, key, kept, weight


def keep_in_step(loaded: Iterable[Any]) -> None:
    for _, key, kept, weight in _state_for(loaded):
        if key in COPIES:
            kept.detach().copy_(weight.detach())


def check(shared: list[Any]) -> None:
    """Refuses a copy of unknown meaning. An optimizer that is made anew in each round keeps none."""
    if _keeper_of(shared):
        gc.collect()
        if keeper := _keeper_of(shared):
            raise BadRequest(
                f"the optimizer {keeper} keeps a copy of the weights, from which it would undo each average: "
                "use another, such as AdamW, or make a new one in each round"
            )


def _keeper_of(weights: list[Any]) -> str | None:
    squares: dict[tuple[str, str], torch.Tensor] = {}
    for name, key, kept, weight in _state_for(weights):
        if key not in COPIES | ONLY_MEASURED and torch.is_tensor(kept):
            pair = torch.stack([_sample(kept) - _sample(weight), _sample(weight)]).square().sum(1)
            squares[name, key] = squares.get((name, key), 0) + pair
    return next((name for (name, _), (apart, size) in squares.items() if apart < NEAR**2 * size), None)


def _sample(tensor: Any) -> torch.Tensor:
    """With FSDP2, it is of this rank's part."""
    local: torch.Tensor = tensor.to_local() if hasattr(tensor, "to_local") else tensor
    return local.detach().to_dense().reshape(-1)[:SAMPLE].float().cpu()
