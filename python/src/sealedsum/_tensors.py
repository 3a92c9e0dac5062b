"""Turns the tensors of NumPy or PyTorch into what is encrypted."""

from collections.abc import Iterable, Mapping
from fnmatch import fnmatchcase
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Arrays
from sealedsum.errors import BadRequest, BadUpdate

Tensors = Mapping[str, Any]
"""NumPy arrays or PyTorch tensors, by name."""

Patterns = str | Iterable[str]
"""Names of tensors or of modules, with the shell's wildcards: "base", "layers.[0-3]", "*.running_var"."""


def is_floating(tensor: Any) -> bool:
    if hasattr(tensor, "is_floating_point"):
        return bool(tensor.is_floating_point())
    dtype = np.asarray(tensor).dtype
    return dtype.kind == "f" or dtype.name == "bfloat16"


def shape(tensor: Any) -> tuple[int, ...]:
    return tuple(np.shape(tensor))


def to_numpy(tensor: Any) -> NDArray[Any]:
    if hasattr(tensor, "detach"):  # PyTorch, on any device
        tensor = tensor.detach().cpu()
        if str(tensor.dtype) == "torch.bfloat16":  # which NumPy lacks
            tensor = tensor.float()
        tensor = tensor.numpy()
    return np.asarray(tensor)


def to_float32(tensors: Tensors) -> Arrays:
    arrays = {}
    for name, tensor in tensors.items():
        if not is_floating(tensor):
            raise BadUpdate(f'tensor "{name}" is not floating-point, so it cannot be averaged: leave it out')
        arrays[name] = np.asarray(to_numpy(tensor), dtype=np.float32, order="C")
    return arrays


def clip(array: NDArray[np.float32], bound: float) -> NDArray[np.float32]:
    """Infinity stays, to be refused: it means that training diverged."""
    return np.where(np.isinf(array), array, np.clip(array, -bound, bound))


def matching(names: Iterable[str], patterns: Patterns) -> set[str]:
    """A pattern that matches nothing is an error, since a misspelling could share a private layer."""
    names, found = list(names), set[str]()
    for pattern in [patterns] if isinstance(patterns, str) else patterns:
        matches = {n for n in names if fnmatchcase(n, pattern) or fnmatchcase(n, f"{pattern}.*")}
        if not matches:
            raise BadRequest(f'"{pattern}" matches no tensor: choose from {", ".join(names)}')
        found |= matches
    return found


def select(tensors: Tensors, shared: Patterns, private: Patterns = ()) -> dict[str, Any]:
    """Returns the floating-point tensors that shared names and private does not."""
    chosen = matching(tensors, shared) - matching(tensors, private)
    return {name: tensor for name, tensor in tensors.items() if name in chosen and is_floating(tensor)}
