"""The weights that every bank starts from. They come from a file or a seed, and never through a round."""

import hashlib
import os
from collections.abc import Mapping

import safetensors
import safetensors.numpy

from sealedsum import _fedadam, _tensors
from sealedsum._records import Arrays
from sealedsum._tensors import Tensors
from sealedsum._waiting import T
from sealedsum.errors import BadRequest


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


def read(path: str | os.PathLike[str], layout: Mapping[str, tuple[int, ...]]) -> Arrays:
    """Returns the base in a safetensors file, which may have other tensors too."""
    try:
        tensors = safetensors.numpy.load_file(path)
    except (safetensors.SafetensorError, OSError, TypeError) as error:
        raise BadRequest(
            f"cannot read the initial weights in {path} as float32 or float16: {error}"
        ) from error
    wanted = trained(layout)
    found = _tensors.find(wanted, tensors, missing=f"is not in {path}")
    return _tensors.to_float32(
        _tensors.to_layout({name: tensors[own] for name, own in found.items()}, wanted)
    )
