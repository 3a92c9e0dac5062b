"""Turns the tensors of NumPy or PyTorch into what is encrypted."""

import re
from collections import Counter
from collections.abc import Iterable, Mapping
from difflib import get_close_matches
from fnmatch import fnmatchcase
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _stream
from sealedsum._records import Arrays, Model
from sealedsum.errors import BadRequest, BadUpdate

Tensors = Mapping[str, Any]
"""NumPy arrays or PyTorch tensors, by name."""

Patterns = str | Iterable[str]
"""Names of tensors or of modules, with the shell's wildcards: "base", "layers.[0-3]", "*.bias"."""

WRAPPERS = ("_orig_mod", "module")
"""What `torch.compile` and `DataParallel` add to the names of tensors."""
STATISTICS = ("running_mean", "running_var", "moving_mean", "moving_variance")
"""What PyTorch and Keras call the running statistics of batch normalization."""
MASKED_OUT = -9000
"""Additive masks hold -1e4 or less, which bfloat16 rounds to -9984."""
OF_TIMES = "Dates and durations may be rows or edges, in an array of their own of datetime64 or timedelta64"


def is_floating(tensor: Any) -> bool:
    if hasattr(tensor, "is_floating_point"):
        return bool(tensor.is_floating_point())
    dtype = np.asarray(tensor).dtype
    return dtype.kind == "f" or dtype.name == "bfloat16"


def shape(tensor: Any) -> tuple[int, ...]:
    return tuple(np.shape(tensor))


def to_numpy(tensor: Any) -> NDArray[Any]:
    array = to_array(tensor)
    if np.ma.is_masked(array):
        raise BadUpdate("a masked value cannot be sent: say what stands for it, with filled()")
    return np.asarray(array)


def to_float64(numbers: Any) -> NDArray[np.float64]:
    """Returns real numbers, with NaN for those that are masked.

    NumPy would also turn a date into a number, in a unit that may be another at each bank.
    """
    array = to_array(numbers)
    types = set(map(type, np.asarray(array).flat)) if array.dtype == object else {array.dtype.type}
    if any(issubclass(kind, np.datetime64 | np.timedelta64 | np.complexfloating) for kind in types):
        raise BadUpdate(f"{array.dtype} is not a type of real numbers. {OF_TIMES}")
    try:
        return np.where(np.ma.getmask(array), np.nan, np.asarray(array, np.float64))
    except (TypeError, ValueError) as error:
        raise BadUpdate(f"values must be real numbers, or NaN if they are missing. {OF_TIMES}") from error


def to_array(tensor: Any) -> NDArray[Any]:
    """Keeps any mask, which `numpy.asarray` would drop."""
    if isinstance(tensor, np.ma.MaskedArray):
        return tensor
    if isinstance(tensor, list | tuple) and any(isinstance(row, np.ma.MaskedArray) for row in tensor):
        return np.ma.stack(tensor)
    if hasattr(tensor, "detach"):  # PyTorch, on any device
        tensor = tensor.detach().to("cpu", copy=True)  # PyTorch never resizes memory that NumPy has seen.
        if str(tensor.dtype).startswith(("torch.bfloat16", "torch.float8")):  # which NumPy lacks
            tensor = tensor.float()
        tensor = tensor.numpy()
    return np.asarray(tensor)


def to_float32(tensors: Tensors) -> Arrays:
    arrays = {}
    for name, tensor in tensors.items():
        check_floating(name, tensor)
        arrays[name] = np.asarray(to_numpy(tensor), dtype=np.float32, order="C")
    return arrays


def check_floating(name: str, tensor: Any) -> None:
    if not is_floating(tensor):
        raise BadUpdate(
            f'tensor "{name}" is not floating-point, so it cannot be averaged: leave it out, '
            "convert it to float32, or send it to a model of int64 tensors, which is summed"
        )


def is_whole(tensor: Any) -> bool:
    """Is false for a tensor of PyTorch that is sparse, spread over several processes, or without values."""
    is_dense = (
        not hasattr(tensor, "detach") or str(getattr(tensor, "layout", "torch.strided")) == "torch.strided"
    )
    return is_dense and not hasattr(tensor, "full_tensor") and not getattr(tensor, "is_meta", False)


def to_int64(tensors: Tensors) -> Model:
    arrays = {}
    for name, tensor in tensors.items():
        array = to_numpy(tensor)
        if array.dtype.kind not in "biu":
            raise BadUpdate(f'tensor "{name}" is {array.dtype}, but the model is summed exactly: send int64')
        if array.dtype.kind == "u" and int(array.max(initial=0)) > np.iinfo(np.int64).max:
            raise BadUpdate(f'tensor "{name}" has {array.max()}, which is too large for int64')
        arrays[name] = np.asarray(array, dtype=np.int64, order="C")
    return arrays


def set_aside(
    tensors: Tensors, layout: Iterable[str], local: Iterable[str], *, buffers: bool
) -> tuple[Tensors, Tensors]:
    """Returns the tensors that may be shared, and those that stay at the bank under the layout's names.

    With buffers, that includes any counter or running statistic that the layout does not have.
    """
    layout, local = set(layout), list(local)
    shared, known = set(map(plain_name, layout)), set(map(plain_name, local))
    in_layout = {own: name for name, own in find_some(local, tensors).items()} | {
        name: name for name in local
    }
    namesakes = Counter(map(plain_name, tensors))
    others, kept = {}, {}
    for name, tensor in tensors.items():
        plain = plain_name(name)
        is_buffer = buffers and (not is_floating(tensor) or is_any_statistic(name))
        if in_layout.get(name) != name and (plain in shared or not (plain in known or is_buffer)):
            others[name] = tensor
        elif plain in known and name not in in_layout:
            raise BadUpdate(f'tensor "{name}" could be any of several: give the model without its wrapper')
        else:
            kept[in_layout.get(name, plain if namesakes[plain] == 1 else name)] = tensor
    return others, kept


def to_storable(name: str, tensor: Any) -> NDArray[Any]:
    """Returns a tensor in one of the types that both NumPy and safetensors have."""
    try:
        array = to_numpy(tensor)
    except (TypeError, RuntimeError) as error:
        raise BadUpdate(f'tensor "{name}" is no plain array, so leave it out: {error}') from error
    dtype = np.dtype("<f4") if array.dtype.name == "bfloat16" else array.dtype.newbyteorder("<")
    if dtype not in _stream.NAMES:
        raise BadUpdate(f'tensor "{name}" is {array.dtype}, which safetensors cannot hold: leave it out')
    return np.asarray(array, dtype, order="C")


def as_dictionary(tensors: object) -> Tensors:
    if not isinstance(tensors, Mapping):
        raise BadUpdate(
            f"an update is a dictionary of tensors by name, not a {type(tensors).__name__}: "
            "use model.state_dict(), or dict(zip(bank.layout, arrays)) for a list in the layout's order"
        )
    return tensors


def to_layout(tensors: Tensors, layout: Mapping[str, tuple[int, ...]]) -> Tensors:
    """Returns tensors under the layout's names, or raises `BadUpdate` unless they are exactly its own."""
    found = find(layout, as_dictionary(tensors), missing="of the federation's base is missing: add it")
    if extra := tensors.keys() - set(found.values()):
        raise BadUpdate(f'tensor "{min(extra)}" is not in the federation\'s base: leave it out')
    for name, own in found.items():
        check_shape(own, tensors[own], layout[name])
    return {name: tensors[own] for name, own in found.items()}


def is_continuous(tensor: Any) -> bool:
    return "complex" in str(getattr(tensor, "dtype", "")) or is_floating(tensor)


def is_statistic(name: str) -> bool:
    return name.endswith(STATISTICS)


def is_any_statistic(name: str) -> bool:
    """Knows the names of Keras 2 and MXNet too. A pinned `digest_of` depends on `is_statistic` as it is."""
    return re.search(r"(running|moving)_(mean|var|variance|std)(:\d+)?$", name) is not None


def check_shape(name: str, tensor: Any, needed: tuple[int, ...]) -> None:
    if shape(tensor) != needed:
        raise BadUpdate(f'tensor "{name}" has shape {shape(tensor)}, but must have {needed}')


def can_hold(tensor: Any, values: NDArray[Any]) -> bool:
    """Whether values stay the same in a tensor's type, but for the rounding of a floating-point one."""
    dtype = to_numpy(tensor).dtype
    if dtype == values.dtype:
        return True
    if values.dtype.kind == "c" and dtype.kind != "c":
        return not values.imag.any() and can_hold(tensor, values.real)
    with np.errstate(all="ignore"):
        cast = values.astype(dtype)
    if dtype.kind in "fc":
        return np.array_equal(np.isfinite(cast), np.isfinite(values))
    return np.array_equal(cast, values)


def find(wanted: Iterable[str], names: Iterable[str], missing: str = "is missing") -> dict[str, str]:
    """Returns which of names stands for each wanted one, if need be without the parts that wrappers add."""
    wanted = list(wanted)
    found = find_some(wanted, names)
    if absent := [name for name in wanted if name not in found]:
        raise BadUpdate(f'tensor "{absent[0]}" {missing}')
    return found


def find_some(wanted: Iterable[str], names: Iterable[str]) -> dict[str, str]:
    """Is `find`, but passes over those that are missing."""
    by_plain_name: dict[str, list[str]] = {}
    for name in names:
        by_plain_name.setdefault(plain_name(name), []).append(name)
    found = {}
    for name in wanted:
        candidates = by_plain_name.get(plain_name(name), [])
        if name in candidates or len(candidates) == 1:
            found[name] = name if name in candidates else candidates[0]
    return found


def plain_name(name: str) -> str:
    return ".".join(part for part in name.split(".") if part not in WRAPPERS)


def ties(tensors: Tensors) -> dict[str, list[str]]:
    """Returns, for each tensor, the other names under which the same memory appears."""
    held = dict(tensors)  # `numpy.load` reads each on demand, and a freed one's memory would be used again.
    places = {name: place(tensor) for name, tensor in held.items()}
    names: dict[object, list[str]] = {}
    for name, where in places.items():
        names.setdefault(where, []).append(name)
    return {name: [twin for twin in names[where] if twin != name] for name, where in places.items()}


def place(tensor: Any) -> object:
    """Returns what is equal for two tensors only if they are the same memory, seen in the same way."""
    if _has_memory(tensor):
        return tensor.device, tensor.data_ptr(), tensor.shape, tensor.stride()
    if isinstance(tensor, np.ndarray) and tensor.size:
        return tensor.ctypes.data, tensor.shape, tensor.strides
    return object()  # It is tied to nothing.


def _has_memory(tensor: Any) -> bool:
    """Whether it is a tensor of PyTorch that is neither sparse nor empty."""
    return str(getattr(tensor, "layout", "")) == "torch.strided" and tensor.numel() > 0


def overlap(tensors: Tensors, some: Iterable[str], others: Iterable[str]) -> tuple[str, str] | None:
    """Returns one of some and one of others that have a value in the same place, if there are such."""
    held = dict(tensors)  # as in `ties`
    outlines = {name: _outline(held[name]) for name in others}
    for name in some:
        device, outline = _outline(held[name])
        for other, (its_device, its_outline) in outlines.items():
            if device == its_device and np.shares_memory(outline, its_outline):
                return name, other
    return None


def _outline(tensor: Any) -> tuple[str, NDArray[Any]]:
    """Returns a tensor's device, and an array with its addresses there, which must never be read."""
    if not _has_memory(tensor):
        return "cpu", tensor if isinstance(tensor, np.ndarray) else np.empty(0)
    size = tensor.element_size()
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "typestr": f"|V{size}",
        "shape": tuple(tensor.shape),
        "strides": tuple(stride * size for stride in tensor.stride()),
    }
    return str(tensor.device), np.asarray(SimpleNamespace(__array_interface__=interface))


def matching(names: Iterable[str], patterns: Patterns) -> set[str]:
    """A pattern that matches nothing is an error, since a misspelling could share a private layer."""
    names, found = list(names), set[str]()
    for pattern in [patterns] if isinstance(patterns, str) else patterns:
        matches = {n for n in names if fnmatchcase(n, pattern) or fnmatchcase(n, f"{pattern}.*")}
        if not matches:
            raise BadRequest(f'"{pattern}" matches no tensor: {_advice(pattern, names)}')
        found |= matches
    return found


def _advice(pattern: str, names: list[str]) -> str:
    if inside := [name for name in names if fnmatchcase(name, f"*{pattern}*")]:
        return f'a pattern starts at the start of a name, and "*{pattern}*" would match {_some(inside)}'
    return f"choose from {_some(get_close_matches(pattern, names, len(names) or 1, cutoff=0))}"


def _some(names: list[str], most: int = 6) -> str:
    return ", ".join(names[:most]) + (f" and {len(names) - most} more" if len(names) > most else "")
