"""Finds a tie that copies in `initial` hide, by what a training script does with the two tensors.

They began with the same values. The script was given them apart, one averaged and one not, and has returned
them alike again, bit for bit. Tensors that merely take the same steps stay as far apart as they were given.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

SAMPLE, SAMPLE_OF_MOVED = 64, 1 << 16
FEWEST_FINE, FEWEST_COARSE = 3, 32
"""So many different values show a tie. Values that fit 16 bits are more often equal by chance."""
MOST_ALIKE = 16
"""A value that a tensor has more often than this shows that it is of no use to look for others."""

Places = NDArray[np.intp]


class Course(NamedTuple):
    """One tensor in `initial`, as a task gave it to the script, and as that returned it."""

    first: NDArray[Any]
    given: NDArray[Any]
    trained: NDArray[Any]


def is_part_of(part: Course, whole: Course, noise: float) -> bool:
    """Whether training has moved one tensor as if it were all of another, or a slice of that."""
    if not FEWEST_FINE <= part.first.size <= whole.first.size:
        return False
    own = np.linspace(0, part.first.size - 1, min(part.first.size, SAMPLE)).astype(np.intp)
    found = list(_alike_after(part, whole, own))
    if any(_have_met(part, whole, places, noise) for places in found):
        return True
    # Training may move so few values, as in an embedding, that those places have none of them.
    moved = _some(np.flatnonzero(part.trained != part.given), SAMPLE_OF_MOVED)
    if found and any(_have_met(part, whole, places, noise) for places in _alike_after(part, whole, moved)):
        return True
    return any(_have_met(part, whole, places, noise) for places in _in_rows(part, whole, moved))


def _in_rows(part: Course, whole: Course, moved: Places) -> Iterator[tuple[Places, Places]]:
    """Looks by the trained values, for tensors whose initial ones repeat, as zeros do.

    A large tensor has most values somewhere by chance, so the places must lie as those of a view do.
    """
    for own, other in _alike_at_first(part.trained, whole.trained, _some(moved, SAMPLE)):
        axes = np.column_stack([np.ones(own.size), *np.unravel_index(own, part.first.shape)])
        if own.size >= FEWEST_FINE and np.array_equal(part.first.flat[own], whole.first.flat[other]):
            strides, _, rank, _ = np.linalg.lstsq(axes, other.astype(np.float64), rcond=None)
            if own.size > rank and np.abs(axes @ strides - other).max() < 0.01:
                yield own, other


def _some(places: Places, most: int) -> Places:
    return places[:: -(-places.size // most) or 1]


def _alike_after(part: Course, whole: Course, sample: Places) -> Iterator[tuple[Places, Places]]:
    for own, other in _alike_at_first(part.first, whole.first, sample):
        if np.array_equal(part.trained.flat[own], whole.trained.flat[other]):
            yield own, other


def _have_met(part: Course, whole: Course, places: tuple[Places, Places], noise: float) -> bool:
    own, other = places
    trained, given = part.trained.flat[own], (part.given.flat[own], whole.given.flat[other])
    have_met = (np.abs(given[0] - given[1]) > 2 * noise) & (trained != given[0]) & (trained != given[1])
    values = np.unique(trained[have_met]).astype(np.float32)
    are_fine = (values.view(np.uint32) % (1 << 13)).any()
    return values.size >= (FEWEST_FINE if are_fine else FEWEST_COARSE)


def _alike_at_first(part: NDArray[Any], whole: NDArray[Any], own: Places) -> Iterator[tuple[Places, Places]]:
    """Yields some of these places in part, with those in whole that may be the same memory."""
    values = part.flat[own]
    if part.size == whole.size:
        transposed = np.ravel_multi_index(np.unravel_index(own, part.shape), part.shape, order="F")
        yield from ((own, other) for other in (own, transposed) if np.array_equal(values, whole.flat[other]))
    pairs = []
    for place in _some(own, SAMPLE):
        found = np.flatnonzero(whole == part.flat[place])
        if not 0 < found.size <= MOST_ALIKE:
            return
        if found.size == 1:
            pairs.append((place, found[0]))
    own, other = np.array(pairs, np.intp).reshape(-1, 2).T
    yield own, other
