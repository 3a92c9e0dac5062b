"""The weights that every bank starts from. They come from a file or a seed, and never through a round."""

import hashlib
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import safetensors
from numpy.typing import NDArray

from sealedsum import _fedadam, _tensors
from sealedsum._records import Arrays
from sealedsum._tensors import Tensors
from sealedsum._waiting import T
from sealedsum.errors import BadRequest, BadUpdate

FLOATS = {"F64": "<f8", "F32": "<f4", "F16": "<f2"}


def digest_of(base: Tensors) -> str:
    """Returns the SHA-256 of a base, which a federation pins as that of its initial weights.

    It covers the values as little-endian float32, in the order of the tensors' names. It leaves out what
    no bank starts from: the running statistics of batch normalization, and the room for FedAdam's state.
    """
    digest = hashlib.sha256()
    for _, array in sorted(_tensors.to_float32(trained(base)).items()):
        digest.update(array.astype("<f4").tobytes())
    return digest.hexdigest()


def trained(tensors: Mapping[str, T]) -> dict[str, T]:
    return {
        name: tensor
        for name, tensor in tensors.items()
        if not _tensors.is_statistic(name) and not name.startswith(_fedadam.PREFIX)
    }


def read(path: str | os.PathLike[str], wanted: Mapping[str, tuple[int, ...]]) -> Arrays:
    """Returns the base in a safetensors file, which may have other tensors too."""
    try:
        tensors = dict(safetensors.deserialize(Path(path).read_bytes()))  # type: ignore[no-untyped-call]
    except (safetensors.SafetensorError, OSError) as error:
        raise BadRequest(f"cannot read the initial weights in {path}: {error}") from error
    found = _tensors.find(wanted, tensors, missing=f"is not in {path}")
    base = {name: _decode(own, tensors[own]) for name, own in found.items()}
    return _tensors.to_float32(_tensors.to_layout(base, wanted))


def _decode(name: str, tensor: Mapping[str, Any]) -> NDArray[Any]:
    kind, data = tensor["dtype"], tensor["data"]
    if kind == "BF16":  # NumPy lacks it. It is the upper half of a float32.
        return (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32).reshape(tensor["shape"])
    if kind not in FLOATS:
        raise BadUpdate(
            f'the initial weights have "{name}" as {kind}: save it as float32, float16 or bfloat16'
        )
    return np.frombuffer(data, FLOATS[kind]).reshape(tensor["shape"]).copy()
