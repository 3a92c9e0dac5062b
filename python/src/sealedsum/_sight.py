"""The one rule for whether a tensor still has the values with which the program made it.

A frozen parameter may differ from those by rounding, as after an adapter was merged into it and taken out.
"""

import hashlib
import math
import sys
import weakref
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _ranges, _storable, _tensors, _values

ROW = 1024
"""So many values have one norm, and one sum with fixed random factors. A change to any of them shows."""
_DRAWN = np.frombuffer(hashlib.shake_256(b"factors").digest(4 * ROW), "<i4") / 2**31
FACTORS = (np.copysign(0.5, _DRAWN) + _DRAWN).astype(np.float32)
ROUNDING = {"bfloat16": 2**-6, "float16": 2**-9}
"""How far rounding moves a sum, as a share of its values' norm. That is twice the type's precision."""
ROUNDING_OF_FLOAT32 = 1e-5
GLANCED = 4096

_seen: dict[int, "Sight"] = {}


class Sight:
    """What a tensor was when this process first saw it."""

    def __init__(self, tensor: Any, *, is_frozen: bool) -> None:
        self.hash, self._glance, self._roundings = hash_of(tensor), _glance(tensor), 0
        self.digests = ""
        """Those of the founder's record, once somebody has needed them."""
        self._sums: NDArray[np.float32] | None = None
        if is_frozen and _can_round(tensor):
            self._sums, self._shape = _sums_of(tensor), _tensors.shape(tensor)
            self._rounding = ROUNDING.get(_ranges.name_of(tensor.dtype), ROUNDING_OF_FLOAT32)

    @classmethod
    def of(cls, tensor: Any, *, is_frozen: bool) -> "Sight":
        """A second loop on a model must not take the rounding so far for the program's own values."""
        if (earlier := _seen.get(id(tensor))) and is_frozen and earlier.fits(tensor):
            return earlier
        sight = cls(tensor, is_frozen=is_frozen)
        if is_frozen and hasattr(tensor, "_version"):
            _seen[id(tensor)] = sight
            weakref.finalize(tensor, _seen.pop, id(tensor), None)
        return sight

    def fits(self, tensor: Any) -> bool:
        """Only a tensor that looks new is read whole."""
        if (now := _glance(tensor)) == self._glance:
            return True
        if hash_of(tensor) != self.hash and not self._is_only_rounded(tensor):
            return False
        self._glance = now
        return True

    def _is_only_rounded(self, tensor: Any) -> bool:
        if self._sums is None or getattr(tensor, "requires_grad", False) or not _can_round(tensor):
            return False
        if _tensors.shape(tensor) != self._shape:
            return False
        _, norms = sums = _sums_of(tensor)
        # The errors of several merges add up at random.
        allowed = self._rounding * math.sqrt(self._roundings + 1) * np.maximum(norms, norms.mean())
        if is_within := bool((np.abs(sums - self._sums) <= allowed).all()):
            self._roundings += 1
        return is_within


def _can_round(tensor: Any) -> bool:
    is_plain = _tensors.is_floating(tensor) and not _storable.is_packed(tensor)
    return is_plain and tensor.dtype.itemsize > 1 and math.prod(_tensors.shape(tensor)) > 0


def _sums_of(tensor: Any) -> NDArray[np.float32]:
    """Returns the sum and the norm of each row."""
    sums, squares = [], []
    with np.errstate(all="ignore"):
        for block in _values.blocks(tensor.detach() if hasattr(tensor, "detach") else tensor):
            rows = (np.pad(block, (0, -len(block) % ROW)) if len(block) % ROW else block).reshape(-1, ROW)
            sums.append(np.einsum("ij,j->i", rows, FACTORS))
            squares.append(np.einsum("ij,ij->i", rows, rows))
    return np.stack([np.concatenate(sums), np.sqrt(np.concatenate(squares))])


def hash_of(tensor: Any) -> bytes:
    if str(getattr(tensor, "dtype", "")) in ("torch.float32", "torch.bfloat16") and not _storable.is_packed(
        tensor
    ):
        kind, parts = (
            ("<f4", tuple(tensor.shape)),
            _values.blocks(tensor.detach()),
        )  # These need no whole copy.
    else:
        array = np.asarray(_storable.to_array(tensor), order="C")
        kind, parts = (array.dtype.str, array.shape), iter([array])
    digest = hashlib.sha256(repr(kind).encode())
    for part in parts:
        digest.update(part.reshape(-1).view(np.uint8).data)
    return digest.digest()


def _glance(tensor: Any) -> object:
    """Returns something that changes with a tensor, and costs less than the forward pass does.

    PyTorch counts writes, but not those through `.data`, so the bits are added up too, on their own device.
    A sample shows whether they have only changed places.
    """
    if hasattr(tensor, "detach"):
        with suppress(RuntimeError):  # Its bytes do not make whole words.
            words = tensor.detach().reshape(-1).view(sys.modules["torch"].int64)
            sample = words[:: len(words) // GLANCED | 1].cpu().clone().numpy().tobytes()
            return tensor._version, tensor.shape, int(words.sum()), hash(sample)
    return object()
