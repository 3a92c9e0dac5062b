"""The weights that every bank starts from. They come from a file or a seed, and never through a round."""

import hashlib
import json
import math
import os
import re
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import safetensors
from numpy.typing import NDArray

from sealedsum import _fedadam, _stream, _tensors, _trees, _values
from sealedsum._ranges import LazyTensor, of_floats
from sealedsum._tensors import Tensors
from sealedsum._unmoved import FIRST
from sealedsum._values import Base
from sealedsum._waiting import T
from sealedsum.errors import BadRequest, BadUpdate

FLOATS = ("F64", "F32", "F16", "BF16")
START = FIRST + "/digest"
"""The name under which the last update keeps the `start_of` the weights that it was trained from."""
VALUES_ROW = 2
UNITS_TO_DOUBLE, LEAST_FLOAT16 = 512, 2.0**-14
INDEX = "[!.]*.safetensors.index*.json"
"""A variant, such as "fp16", comes before the last dot."""


def digest_of(base: Any) -> str:
    """Returns the SHA-256 of a base, which a federation pins as that of its initial weights.

    It covers the values as little-endian float32, in the order of the tensors' names. It leaves out what
    no bank starts from: integer buffers, running statistics, and the room for FedAdam's state.
    """
    digest = hashlib.sha256()
    named = trained(_tensors.as_dictionary(_trees.flatten(base)))
    floats = {name: tensor for name, tensor in named.items() if _tensors.is_floating(tensor)}
    for _, outgoing in sorted(of_floats(floats or named).items()):
        for block in _values.blocks(outgoing.tensor):
            digest.update(block.data)
    return digest.hexdigest()


def start_of(base: Tensors, parameters: list[str], types: str = "") -> NDArray[np.float32]:
    """Returns rows of bytes: hashes of the parameters' signs, types and values, and then their sizes.

    Banks that hold the same weights in different types compare the signs, which no rounding changes, and the
    sizes, which it hardly does. Buffers are left out, since they may be each bank's own.
    """
    signs, values, sizes = hashlib.sha256(), hashlib.sha256(), []
    for name in sorted(trained(base).keys() & set(parameters)):
        total = 0.0
        for block in _values.blocks(base[name]):
            signs.update(np.packbits(np.signbit(block)).data)
            values.update(block.data)
            total += float(np.abs(block).sum())
        sizes.append(total / max(math.prod(base[name].shape), 1))
    rows = signs.digest(), hashlib.sha256(types.encode()).digest(), values.digest(), _sketch(sizes)
    return np.array(list(map(list, rows)), np.float32)


def _sketch(sizes: list[float]) -> bytes:
    """Returns the mean of the sizes' logarithms, and two sums of them with fixed random factors.

    Rounding moves each logarithm by 3 units at most, and the client allows 16. See client/start.go.
    """
    count = max(len(sizes), 1)
    logarithms = UNITS_TO_DOUBLE * np.log2(np.nan_to_num(sizes, posinf=0) + LEAST_FLOAT16)
    drawn = np.frombuffer(hashlib.shake_256(b"sizes").digest(2 * len(sizes)), np.int8).reshape(2, -1)
    factors = np.copysign(0.75, drawn) + drawn / 256
    sums = [logarithms.sum() / count, *(factors @ logarithms / math.sqrt(count))]
    return b"".join((round(one) % 2**16).to_bytes(2, "big") for one in sums).ljust(32, b"\0")


def narrow_types(tensors: Tensors) -> str:
    """Names the tensors that have 16 bits, with their types."""
    types = {name: str(getattr(tensor, "dtype", "")).split(".")[-1] for name, tensor in tensors.items()}
    return "".join(f"{name} {kind}\n" for name, kind in sorted(types.items()) if "16" in kind)


def as_text(start: _values.Values) -> str:
    return "/".join(row.astype(np.uint8).tobytes().hex() for row in np.asarray(start))


def from_text(start: str) -> NDArray[np.float32]:
    return np.array([list(bytes.fromhex(row)) for row in start.split("/")], np.float32)


def trained(tensors: Mapping[str, T]) -> dict[str, T]:
    return {
        name: tensor
        for name, tensor in tensors.items()
        if not _tensors.is_statistic(name) and not name.startswith(_fedadam.PREFIX)
    }


def read(
    path: str | os.PathLike[str],
    wanted: Mapping[str, tuple[int, ...]],
    aliases: Mapping[str, str] | None = None,
) -> Base:
    """Returns the base in a safetensors file, or in a folder of them. It may have other tensors too.

    The aliases give the wanted name of each tensor that a library saves under another.
    """
    places: dict[str, tuple[Path, int, str, Any]] = {}
    try:
        for prefix, shard in _files(Path(path).expanduser(), wanted):
            with safetensors.safe_open(shard, "numpy"), shard.open("rb") as file:  # The first checks it.
                header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
                for name, fields in header.items():
                    places[prefix + name] = shard, file.tell(), name, fields
    except (safetensors.SafetensorError, OSError, ValueError, KeyError) as error:
        raise BadRequest(f"cannot read the initial weights in {path}: {error}") from error
    lacking = wanted.keys() - _tensors.find_some(wanted, places).keys()
    places |= {
        name: places[saved] for saved, name in (aliases or {}).items() if name in lacking and saved in places
    }
    found = _tensors.find(wanted, places, missing=f"is not in {path}")
    return dict(_tensors.to_layout({name: _in_file(*places[own]) for name, own in found.items()}, wanted))


def _files(path: Path, wanted: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, Path]]:
    """Yields each file with the prefix of its tensors' names. A module's tensors begin with its subfolder."""
    if not prefix or any(path.glob("*.safetensors")):
        yield from ((prefix, shard) for shard in _shards(path))
    for inner in filter(Path.is_dir, path.glob("*")):
        if any(name.startswith(f"{prefix}{inner.name}.") for name in wanted):
            yield from _files(inner, wanted, f"{prefix}{inner.name}.")


def _shards(path: Path) -> list[Path]:
    if path.is_dir():
        # A folder that was saved to twice can have a whole file beside an index, and either may be old.
        indexes, files = list(path.glob(INDEX)), path.glob("[!.]*.safetensors")
        wholes = [re.sub(r"(\.safetensors)\.index(.*)\.json", r"\2\1", index.name) for index in indexes]
        found = indexes + [file for file in files if not indexes or file.name in wholes]
        if len(found) != 1:
            raise ValueError("a folder must have one index of shards, or else one safetensors file")
        path = found[0]
    if not path.match(INDEX):
        return [path]
    try:
        index = json.loads(path.read_bytes())
    except ValueError as error:
        raise ValueError(f"{path.name} is not JSON, so save the model again: {error}") from error
    return [path.with_name(name) for name in sorted(set(index["weight_map"].values()))]


def _in_file(path: Path, data_start: int, name: str, fields: Mapping[str, Any]) -> LazyTensor:
    entry = _stream.Entry(name, fields["dtype"], tuple(fields["shape"]), *fields["data_offsets"])
    if entry.type_name not in FLOATS:
        raise BadUpdate(
            f'the initial weights have "{name}" as {entry.type_name}: save it as float32, float16 or bfloat16'
        )

    def read(start: int, stop: int) -> NDArray[Any]:
        size, offset = entry.dtype.itemsize, data_start + entry.start
        return entry.decode(np.fromfile(path, np.uint8, (stop - start) * size, offset=offset + start * size))

    return LazyTensor(entry.shape, read)
