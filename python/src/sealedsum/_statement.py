"""What a model's tensors mean. The founder states that, and the command compares each bank's word with it.

The statement's form is in docs/founding.md.
"""

import hashlib
import json
import math
import os
import re
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from sealedsum import _ranges, _stream, _tensors, _trees, _values
from sealedsum._tensors import Tensors

KEY = "sealedsum.statement"
BUFFER = "buffer "
"""Marks a private buffer among the frozen weights. It counts only where training leaves it alone."""
FILLED_IN = re.compile(
    r"problem_type|head_dim|num_key_value_heads|layer_types|rope_scaling|_(config|pattern)$"
)
"""Training, or only some releases of a library, put a value in the place of None in these settings."""
Statement = dict[str, Any]


class Stated(dict[str, Any]):
    """Tensors that come from a live model, which has said what they are."""

    def __init__(
        self,
        tensors: Tensors,
        roles: Mapping[str, str],
        context: Callable[[], Statement] = dict,
        buffers: Tensors | None = None,
    ) -> None:
        super().__init__(tensors)
        self.roles, self.context = roles, context
        """The context reads all the frozen weights, and so is made only if it is needed."""
        self.buffers = buffers or {}
        """The model's private buffers, of which the founder records some."""

    def __reduce__(self) -> tuple[Any, ...]:
        """`torch.load` takes no class of ours."""
        return OrderedDict, (), None, None, iter(self.items())


def write_founding_file(base: Any, path: str | os.PathLike[str]) -> None:
    """Writes the safetensors file from which an operator founds, adds or reshapes a model.

    Beside the initial weights, it has what `safetensors.torch.save_file` would lose: each tensor's role, the
    labels of pandas, and the settings and the digests of the frozen weights that give the tensors their
    meaning. A bank whose own differ is refused by name before it sends.

    Args:
        base: what `sealedsum.torch.shared_tensors` returns, or any dictionary or tree of tensors.
        path: the file to write. Tensors that are not floating-point are written as zeros.
    """
    tensors = _trees.flatten(base)
    floats = {name: one for name, one in tensors.items() if _tensors.is_floating(one)}
    roles = {name: "trained" for name in floats if getattr(floats[name], "requires_grad", False)}
    roles |= dict.fromkeys(_statistics_of_pytorch(tensors) - roles.keys(), "local")
    statement: Statement = {"roles": roles, "labels": labels_of(tensors)}
    if isinstance(tensors, Stated):
        roles |= {name: role for name, role in tensors.roles.items() if name in floats}
        statement |= tensors.context() | {"ties": {}}  # A tied weight is there only once.
        drawn = {name: one for name, one in tensors.buffers.items() if _may_be_drawn(one)}
        statement["frozen"] = statement.get("frozen", {}) | signs_of(drawn)
    blanks = {name: _blank(tensor) for name, tensor in tensors.items()}
    with Path(path).expanduser().open("wb") as file:
        file.write(_stream.header_of(blanks, {KEY: as_text(statement)}))
        for name, tensor in tensors.items():
            if name in floats and not getattr(tensor, "is_meta", False):
                file.write(_stream.memory_of(_tensors.to_float32({name: tensor})[name]))
            else:
                file.seek(blanks[name].nbytes, os.SEEK_CUR)
        file.truncate()


def _statistics_of_pytorch(tensors: Tensors) -> set[str]:
    """A real `state_dict()` has each layer's version, and PyTorch's own normalization is at its second."""
    layers = (f"{name}." for name, one in getattr(tensors, "_metadata", {}).items() if one == {"version": 2})
    parts = "running_mean", "running_var", "num_batches_tracked"
    named = ([layer.removeprefix(".") + part for part in parts] for layer in layers)
    return {name for names in named if all(name in tensors for name in names) for name in names[:2]}


def _blank(tensor: Any) -> Any:
    """Returns zeros that take no memory."""
    other = "<c8" if "complex" in str(getattr(tensor, "dtype", "")) else "<i8"
    return np.broadcast_to(np.zeros((), "<f4" if _tensors.is_floating(tensor) else other), np.shape(tensor))


def labels_of(tensors: Tensors) -> dict[str, list[list[str]]]:
    """Returns the labels of each axis of a Series or a DataFrame."""
    labelled = {name: tensor.axes for name, tensor in tensors.items() if hasattr(tensor, "axes")}
    return {name: [list(map(str, axis)) for axis in axes] for name, axes in labelled.items()}


def context_of(module: Any, shared: Collection[str], frozen: Tensors) -> Statement:
    """Returns the settings of a `torch.nn.Module`, if there is one, and the digests of frozen weights."""
    digests = {name: digests_of(one) for name, one in frozen.items() if has_digests(one)}
    return {"settings": settings_of(module, shared, frozen), "frozen": digests}


def has_digests(tensor: Any) -> bool:
    """A quantized weight has no values that another bank's could be compared with."""
    return _tensors.is_floating(tensor) and bool(tensor.dtype.itemsize > 1)


def settings_of(module: Any, shared: Collection[str], frozen: Collection[str]) -> Statement:
    settings, words = {}, {word for name in shared for word in name.split(".")}
    for part in reversed(list(module.modules())) if module is not None else ():  # The outermost counts.
        for name, adapter in reversed(getattr(part, "peft_config", {}).items()):
            if name in words:
                settings["adapter_config.json"] = adapter.to_dict()
    for index, (path, config) in enumerate(_configs_in(module) if module is not None else ()):
        if not index or any(_tensors.plain_name(name).startswith(path + ".") for name in (*shared, *frozen)):
            settings[f"{path}/config.json" if index else "config.json"] = config.to_dict()
    return settings | {f"{file}, as loaded": _are_off(values) for file, values in settings.items()}


def _configs_in(module: Any, path: str = "") -> Iterator[tuple[str, Any]]:
    """Yields the settings of each model of Transformers that is in no other, such as each of two towers."""
    if hasattr(config := getattr(module, "config", None), "to_diff_dict"):
        yield _tensors.plain_name(path).removesuffix("."), config
        return
    for name, child in module.named_children():
        yield from _configs_in(child, f"{path}{name}.")


def _are_off(settings: Mapping[str, Any]) -> dict[str, Any]:
    """In a model that has been loaded, None means that something is off. In a file it may mean a default."""
    inner = {
        key: one for key, one in settings.items() if key.endswith("_config") and isinstance(one, Mapping)
    }
    own = {key: value is None for key, value in settings.items() if not FILLED_IN.search(key)}
    return own | {key: _are_off(one) for key, one in inner.items()}


def _may_be_drawn(tensor: Any) -> bool:
    """A random projection is a matrix of both signs. A scaler, a mask or a set of class weights is not."""
    is_matrix = _tensors.is_whole(tensor) and _tensors.is_floating(tensor) and tensor.squeeze().dim() > 1
    return is_matrix and math.prod(_values.extent(tensor.detach())) < 0


def is_like_noise(tensor: Any) -> bool:
    """Is false for a table of sines, whose rows resemble each other. Banks may differ in its length."""
    if not _may_be_drawn(tensor):
        return False
    signs = np.signbit(_values.whole(tensor)).squeeze()
    return bool((signs[1:] == signs[:-1]).mean() < 0.7)


def signs_of(buffers: Tensors) -> dict[str, str]:
    """Only the signs count, since another processor may compute a table with other last bits."""
    signs = {name: np.packbits(np.signbit(_values.whole(one))) for name, one in buffers.items()}
    return {BUFFER + name: hashlib.sha256(bits.data).hexdigest()[:12] for name, bits in signs.items()}


def digests_of(tensor: Any) -> str:
    """The first is of the values as they are held. The others let a bank hold them in 16 bits."""
    held = _ranges.name_of(tensor.dtype)
    digests = {kind: hashlib.sha256() for kind in (held if "16" in held else "float32", *_values.NARROW)}
    for block in _values.blocks(tensor.detach() if hasattr(tensor, "detach") else tensor):
        for kind, digest in digests.items():
            digest.update((_values.NARROW[kind](block) if kind in _values.NARROW else block).tobytes())
    return " ".join(digest.hexdigest()[:12] for digest in digests.values())


def as_text(statement: Mapping[str, Any]) -> str:
    return json.dumps(_as_json(statement))


def _as_json(value: Any) -> Any:
    if isinstance(value, Mapping):
        return {str(key): _as_json(one) for key, one in value.items()}
    if isinstance(value, list | tuple | set):
        return [_as_json(one) for one in (sorted(value, key=str) if isinstance(value, set) else value)]
    value = value.item() if isinstance(value, np.generic) else value
    is_plain = math.isfinite(value) if isinstance(value, float) else isinstance(value, str | int | None)
    return value if is_plain else str(value)
