"""Finds a tensor that a script keeps as a slice of another, from copies of their values alone.

If the script was given other values for the one than for the other, and returns the same for both, then
loading one has overwritten the other. Values also agree by chance, so a match must be far beyond that.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sealedsum._records import Model

SAMPLE = 256
"""How many of a slice's values are compared."""
MOST_PLACES = 4096
"""How many places in one tensor are tried for a slice."""
MARGIN_BITS = 48
"""A match counts if, by estimate, chance would give it less than once in 2 to the power of this."""
BUCKETS = 1_000_003

Floats = NDArray[np.float32]


@dataclass(frozen=True)
class _Sample:
    """The largest values of a tensor among those that training has moved. The largest of all comes first."""

    name: str
    shape: tuple[int, ...]
    index: NDArray[np.intp]
    given: Floats
    trained: Floats


def find(given: Model, trained: Model, private: list[str], shared: list[str]) -> tuple[str, str] | None:
    """Returns a private and a shared tensor of which one is a slice of the other, if it sees such."""
    moved = {
        name
        for name, array in trained.items()
        if array.dtype.kind == "f" and array.shape == given[name].shape and (array != given[name]).any()
    }
    private, shared = ([name for name in names if name in moved] for names in (private, shared))
    if not private or not shared:
        return None
    with np.errstate(all="ignore"):  # Training may have diverged, which is for a later check to say.
        if pair := _find(given, trained, private, shared, wholes_are_shared=True):
            return pair
        pair = _find(given, trained, shared, private, wholes_are_shared=False)
    return (pair[1], pair[0]) if pair else None


def _find(
    given: Model, trained: Model, parts: list[str], wholes: list[str], *, wholes_are_shared: bool
) -> tuple[str, str] | None:
    samples = [_sample(name, given[name], trained[name]) for name in parts]
    samples = [sample for sample in samples if len(np.unique(sample.trained)) > 2]
    wanted = np.zeros(BUCKETS, bool)  # With this, one pass over a tensor serves all the samples.
    wanted[[sample.trained.view(np.uint32)[0] % BUCKETS for sample in samples]] = True
    for whole in wholes:
        values = _flat(trained[whole])
        near = np.flatnonzero(wanted[values.view(np.uint32) % BUCKETS])
        near_values = values[near]
        for sample in samples:
            firsts = near[near_values == sample.trained[0]][:MOST_PLACES]
            for places in _matches(sample, values, trained[whole].shape, firsts):
                before = _flat(given[whole])[places]
                bits = _bits(sample, values, before, average=before if wholes_are_shared else sample.given)
                if bits > MARGIN_BITS + math.log2(values.size):
                    return sample.name, whole
    return None


def _flat(array: NDArray[np.generic]) -> Floats:
    return np.asarray(array, np.float32).ravel()


def _sample(name: str, given: NDArray[np.generic], trained: NDArray[np.generic]) -> _Sample:
    before, after = _flat(given), _flat(trained)
    at = np.flatnonzero((after != before) & np.isfinite(after))
    if at.size > SAMPLE:
        at = at[np.argpartition(np.abs(after[at]), -SAMPLE)[-SAMPLE:]]
    at = at[np.argsort(-np.abs(after[at]))]
    shape = trained.squeeze().shape or (1,)
    return _Sample(name, shape, np.stack(np.unravel_index(at, shape), axis=1), before[at], after[at])


def _matches(
    sample: _Sample, values: Floats, shape: tuple[int, ...], firsts: NDArray[np.intp]
) -> Iterator[NDArray[np.intp]]:
    """Yields the places of the sample in values, as a reshaped run or a block with its axes in any order."""
    if not firsts.size or math.prod(sample.shape) > values.size:
        return
    for strides in {_strides(sample.shape), *itertools.permutations(_strides(shape), len(sample.shape))}:
        offsets = (sample.index - sample.index[0]) @ strides
        left = firsts[(firsts + offsets.min() >= 0) & (firsts + offsets.max() < values.size)]
        for offset, value in zip(offsets, sample.trained, strict=True):
            left = left[values[left + offset] == value]
            if not left.size:
                break
        if left.size:
            yield left[0] + offsets


def _strides(shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(math.prod(shape[axis + 1 :]) for axis, size in enumerate(shape) if size > 1)


def _bits(sample: _Sample, values: Floats, given: Floats, *, average: Floats) -> float:
    """Estimates how unlikely a match is by chance. Given is what the script was given in its places.

    Only values that were given apart say anything, by more than the script's type rounds away.
    Nor has anything been overwritten where the result is still the average, as in FedProx's copy of that.
    Each counts for the binary digits of its change in training, and for less if it is a common value.
    """
    precision = max(map(_digits, sample.trained))
    apart = _differ(given, sample.given, precision) & _differ(average, sample.trained, precision)
    trained = sample.trained[apart]
    counts = {value: np.count_nonzero(values == value) for value in np.unique(trained)}
    bits = 0.0
    for value, change in zip(trained, trained - sample.given[apart], strict=True):
        rarity = math.log2(values.size / counts[value]) if counts[value] > 1 else math.inf
        bits += min(_digits(change), precision, rarity)
    return bits


def _differ(values: Floats, rounded: Floats, precision: int) -> NDArray[np.bool_]:
    """Where values differ by more than rounding to that many binary digits can explain."""
    return np.asarray(np.abs(values - rounded) > np.ldexp(0.5, np.frexp(rounded)[1] - precision))


def _digits(value: float) -> int:
    """Counts binary digits, from the first 1 to the last."""
    return len(f"{abs(float(value).as_integer_ratio()[0]):b}".rstrip("0")) if math.isfinite(value) else 0
