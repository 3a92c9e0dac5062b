"""Puts values into a PyTorch model in place, so that its optimizers stay attached."""

from collections.abc import Container, Iterator
from contextlib import contextmanager, nullcontext
from typing import Any

import numpy as np
import torch

from sealedsum import _optimizers, _roles, _sharded, _tensors, _values
from sealedsum._roles import NO_STATISTICS
from sealedsum._storable import EXTRA, is_packed, unpack
from sealedsum._waiting import log
from sealedsum.errors import BadRequest

ONE_THREADS_VALUES = 1 << 15
"""For more than these, PyTorch wakes all its threads, which costs more than copying a block."""


def state_of(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Returns the model's own tensors, without the parts that wrappers add to their names."""
    return {name: tensor for name, tensor, _ in _roles.entries(model)}


@contextmanager
def keeping_modes(model: torch.nn.Module) -> Iterator[None]:
    """Puts each module back in its mode with `train`, in which it may do more than set a flag."""
    modes = {part: part.training for part in model.modules()}
    try:
        yield
    finally:
        for part, is_training in modes.items():
            if part.training != is_training:
                part.train(is_training)
        for part, is_training in modes.items():  # A module may keep itself in one mode.
            part.training = is_training


@contextmanager
def unfolded(model: torch.nn.Module) -> Iterator[None]:
    """Some adapters fold themselves into their frozen weight in `eval()`, and out again in `train()`."""
    folded = [part for part in model.modules() if not part.training and _may_fold(part)]
    with keeping_modes(model) if folded else nullcontext():
        for part in folded:
            part.train(True)
        yield


def _may_fold(module: torch.nn.Module) -> bool:
    is_own = not str(getattr(module.train, "__module__", "")).startswith("torch.")
    return is_own and len({one.requires_grad for one in module.parameters()}) == 2


def load_into(model: torch.nn.Module, tensors: _tensors.Tensors) -> None:
    with unfolded(model):
        _load_into(model, tensors)


def _load_into(model: torch.nn.Module, tensors: _tensors.Tensors) -> None:
    state = state_of(model)
    with torch.no_grad():
        for name, array in tensors.items():
            if name.startswith(EXTRA):
                _roles.extra_state_holders(model)[name.removeprefix(EXTRA)].set_extra_state(unpack(array))
            else:
                _copy(state[name], array)
    # Training would otherwise go on without the average, or save an untrained head over the trained one.
    for name, now, owner in _roles.entries(model):
        if name not in tensors or now is state[name] or isinstance(now, _sharded.Sharded):
            continue
        if torch.equal(now, state[name]):
            continue
        if not _roles.has_a_loader(name, owner):
            raise BadRequest(
                f'cannot load "{name}", since the model\'s state_dict() gives a copy of it: '
                "pass a model without FullyShardedDataParallel, or without the hook that copies it"
            )
        owner.set_extra_state(state[name])


def _copy(target: Any, array: Any) -> None:
    if _tensors.is_whole(target) and _values.only_rounds(array, target.detach()):
        return
    if is_packed(target):
        saved = unpack(array).to(target.device)
        if target.layout != torch.strided:
            target.zero_().resize_as_sparse_(saved)
        target.copy_(saved)
        return
    if target.shape != array.shape:  # Training has resized it.
        target.data = target.new_empty(array.shape)
    is_flat = not isinstance(target, _sharded.Sharded) and target.is_contiguous()
    is_long = is_flat and target.is_cpu and target.numel() > ONE_THREADS_VALUES
    if isinstance(array, np.ndarray) and not (is_long and array.dtype == np.float32):
        target.copy_(torch.from_numpy(array))
    elif not is_flat:
        target.copy_(torch.from_numpy(_values.whole(array)))
    else:
        _copy_by_blocks(target.view(-1), array)


def _copy_by_blocks(flat: torch.Tensor, values: _values.Values) -> None:
    for index, block in enumerate(_values.blocks(values)):
        source, target = torch.from_numpy(np.require(block, requirements="W")), flat[index * _values.BLOCK :]
        for start in range(0, len(block), ONE_THREADS_VALUES):
            target[start : start + ONE_THREADS_VALUES].copy_(source[start : start + ONE_THREADS_VALUES])


def run_hooks(model: torch.nn.Module, loaded: Container[str]) -> None:
    """Lets each module that does work of its own in `load_state_dict` load the values that it has now."""
    entries = [(tensor, owner) for name, tensor, owner in _roles.entries(model) if name in loaded]
    owners = {id(owner) for _, owner in entries}
    _optimizers.keep_in_step([getattr(tensor, "parts", tensor) for tensor, _ in entries])

    def visit(module: torch.nn.Module) -> None:
        if not _has_hooks(module):
            for child in module.children():
                visit(child)
        elif owners & set(map(id, module.modules())):
            module.load_state_dict(module.state_dict(), strict=False)

    visit(model)


def _has_hooks(module: torch.nn.Module) -> bool:
    """Those of PyTorch's own layers only convert old files, or keep FSDP2's shards in order."""
    hooks = [
        *(getattr(hook, "hook", hook) for hook in module._load_state_dict_pre_hooks.values()),
        *module._load_state_dict_post_hooks.values(),
        module._load_from_state_dict,
        module.load_state_dict,
    ]
    return not all(str(getattr(hook, "__module__", "")).startswith("torch.") for hook in hooks)


def guard_statistics(model: torch.nn.Module, bank: str) -> None:
    """A trained base gives nonsense with the statistics of an untrained one, so scoring with them raises."""
    layers = [layer for layer in model.modules() if _has_no_statistics(layer)]
    for layer in layers:  # TorchScript takes no hooks, and so gets only the warning.
        if (
            not isinstance(layer, torch.jit.ScriptModule)
            and _refuse_to_score not in layer._forward_pre_hooks.values()
        ):
            layer.register_forward_pre_hook(_refuse_to_score)
    if layers:
        log.warning("%s has the federation's base, but %s", bank, NO_STATISTICS)


def _has_no_statistics(layer: torch.nn.Module) -> bool:
    mean, variance = map(dict(layer.named_buffers(recurse=False)).get, ("running_mean", "running_var"))
    return mean is not None and variance is not None and not mean.any() and bool((variance == 1).all())


def _refuse_to_score(layer: torch.nn.Module, _: object) -> None:
    """Takes itself off the layer at the first batch that it lets pass. A copy of the model has it too."""
    if not layer.training and _has_no_statistics(layer):
        raise BadRequest(f"the model has the federation's base, but {NO_STATISTICS}")
    for key in [key for key, hook in layer._forward_pre_hooks.items() if hook is _refuse_to_score]:
        del layer._forward_pre_hooks[key]
