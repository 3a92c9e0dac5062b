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
from sealedsum._carried import ROOM
from sealedsum._records import Aggregate, Arrays
from sealedsum._tensors import Tensors
from sealedsum._unmoved import FIRST
from sealedsum._waiting import T
from sealedsum.errors import BadRequest, BadUpdate

FLOATS = {"F64": "<f8", "F32": "<f4", "F16": "<f2"}
START = FIRST + "/digest"
"""The name under which the last update keeps the `start_of` the weights that it was trained from."""
MOST_NAMED = 8


def digest_of(base: Tensors) -> str:
    """Returns the SHA-256 of a base, which a federation pins as that of its initial weights.

    It covers the values as little-endian float32, in the order of the tensors' names. It leaves out what
    no bank starts from: the running statistics of batch normalization, and the room for FedAdam's state.
    """
    digest = hashlib.sha256()
    for _, array in sorted(_tensors.to_float32(trained(base)).items()):
        digest.update(array.astype("<f4").tobytes())
    return digest.hexdigest()


def start_of(base: Arrays, parameters: list[str], types: str = "") -> NDArray[np.float32]:
    """Returns the bytes of three hashes, as a tensor: of the parameters' signs, their types and their values.

    Banks that hold the same weights in different types can compare only the signs, which no rounding changes.
    Buffers are left out, since they may be each bank's own.
    """
    signs, values = hashlib.sha256(), hashlib.sha256()
    for name in sorted(trained(base).keys() & set(parameters)):
        signs.update(np.packbits(np.signbit(base[name]).reshape(-1)).data)
        values.update(np.ascontiguousarray(base[name], "<f4").reshape(-1).data)
    hashes = signs, hashlib.sha256(types.encode()), values
    return np.array([list(hash.digest()) for hash in hashes], np.float32)


def narrow_types(tensors: Tensors) -> str:
    """Names the tensors that have 16 bits, with their types."""
    types = {name: str(getattr(tensor, "dtype", "")).split(".")[-1] for name, tensor in tensors.items()}
    return "".join(f"{name} {kind}\n" for name, kind in sorted(types.items()) if "16" in kind)


def as_text(start: NDArray[np.float32]) -> str:
    return "/".join(row.astype(np.uint8).tobytes().hex() for row in start)


def from_text(start: str) -> NDArray[np.float32]:
    return np.array([list(bytes.fromhex(row)) for row in start.split("/")], np.float32)


def check_common_start(aggregate: Aggregate, own: Arrays, parameters: list[str]) -> None:
    """Refuses the average of different initial weights, unless the program itself starts from just that."""
    round, groups = aggregate.manifest.round, aggregate.manifest.bases
    if len(groups) < 2 or np.array_equal(start_of(own, parameters), start_of(aggregate.tensors, parameters)):
        return
    named = _some([f"({_some(banks)})" for banks in groups])
    raise BadUpdate(
        f"the banks in round {round} did not start from the same initial weights, so its average is of no "
        f"use. They signed {len(groups)} different starts: {named}. Give all banks one file as initial=, or "
        "one seed, and start again on a new model, which an operator adds with 'sealedsum model add'. To "
        f"train on this average all the same, write it to a file with 'sealedsum fetch --round {round}', "
        "and pass that as initial="
    )


def _some(names: list[str]) -> str:
    more = f" and {len(names) - MOST_NAMED} more" if len(names) > MOST_NAMED else ""
    return ", ".join(names[:MOST_NAMED]) + more


def trained(tensors: Mapping[str, T]) -> dict[str, T]:
    return {
        name: tensor
        for name, tensor in tensors.items()
        if not _tensors.is_statistic(name) and not name.startswith((_fedadam.PREFIX, ROOM))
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
