"""Finds the edges of the bins, from counts of all banks' values in ranges that get ever narrower.

A range is divided only while it has many values, so no cut says exactly where a lone value lies. Bins are
narrower in both tails, where rare events are. With bins of equal counts, the precision-recall area on rare
fraud was 40% lower. See journal/boosted-trees.md.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sealedsum.trees._kernel import Floats
from sealedsum.trees._rows import Column

Counts = NDArray[np.int64]

STEPS = (24, 19, 14, 9, 4, 0)
"""In each sum, ranges are divided into parts that span so many bits of a float32."""
LEAST_ROWS = 10
"""No bin has fewer values, and no range with fewer is divided."""


@dataclass(frozen=True)
class Spread:
    """What the members have learnt about a column."""

    edges: Counts
    below: Counts
    """How many of all banks' values lie below each edge."""
    own: NDArray[np.uint32]
    """This bank's values, as sorted keys."""

    def own_below(self, edges: Counts) -> Counts:
        return np.searchsorted(self.own, np.minimum(edges, 0xFFFFFFFF).astype(np.uint32))

    def median(self) -> float:
        return float(_from_keys(self.edges[self.below <= self.below[-1] // 2][-1:])[0])

    def cuts(self, max_bin: int) -> Column:
        """A value at a cut is in the bin above it."""
        return _from_keys(_choose(self.edges, self.below, max_bin))


def agree(
    columns: Sequence[Column], present: Counts, max_bin: int, add: Callable[[Counts], Counts]
) -> list[Spread]:
    """Takes this bank's columns, and how many values all banks have in each."""
    keys = [np.sort(_to_keys(column[~np.isnan(column)])) for column in columns]
    # Each column has the edges of its ranges, and how many of all banks' values lie below each edge.
    edges = [np.array([0, 1 << 32])] * len(keys)
    below = [np.array([0, total]) for total in present]
    for width, step in zip((32, *STEPS), STEPS, strict=False):
        offsets = np.arange(1 << step, 1 << width, 1 << step)
        tried = [
            (e[:-1][_is_crowded(e, b, width, max_bin), None] + offsets).ravel()
            for e, b in zip(edges, below, strict=True)
        ]
        own = [np.searchsorted(k, t.astype(np.uint32)) for k, t in zip(keys, tried, strict=True)]
        totals = np.split(
            add(np.concatenate([np.zeros(0, np.int64), *own])), np.cumsum([len(t) for t in tried])
        )
        for i, more in enumerate(tried):
            order = np.argsort(joined := np.concatenate([edges[i], more]))
            edges[i], below[i] = joined[order], np.concatenate([below[i], totals[i]])[order]
    return list(map(Spread, edges, below, keys))


def _stretched(below: Counts, total: int) -> Floats:
    """Maps ranks to a span from 0 to 1 in which bins are equally wide. Roots round alike everywhere."""
    share = below / max(total, 1)
    return np.asarray((np.sqrt(share) - np.sqrt(1 - share) + 1) / 2)


def _is_crowded(edges: Counts, below: Counts, width: int, max_bin: int) -> NDArray[np.bool_]:
    is_wide = np.diff(_stretched(below, below[-1])) > 0.5 / max_bin
    return np.asarray(is_wide & (np.diff(below) >= LEAST_ROWS) & (np.diff(edges) == 1 << width))


def _choose(edges: Counts, below: Counts, max_bin: int) -> Counts:
    """Takes the edges nearest to evenly spaced marks. Repeated values use up no marks, so it tries more."""
    total = below[-1]
    starts = np.flatnonzero(
        (np.diff(below) > 0) & (below[:-1] >= LEAST_ROWS) & (below[:-1] <= total - LEAST_ROWS)
    )
    if not len(starts):
        return edges[:0]
    places = _stretched(below[starts], total)
    middles = (places[1:] + places[:-1]) / 2

    def nearest(marks: int) -> NDArray[np.intp]:
        return np.unique(np.searchsorted(middles, np.arange(1, marks) / marks))

    chosen = np.arange(len(starts))
    if len(starts) >= max_bin:
        low, high = max_bin, 64 * max_bin
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (middle, high) if len(nearest(middle)) < max_bin else (low, middle)
        chosen = nearest(low)
    kept: list[int] = []
    for start in starts[chosen]:
        if not kept or below[start] - below[kept[-1]] >= LEAST_ROWS:
            kept.append(start)
    return edges[kept]


def _to_keys(values: Column) -> NDArray[np.uint32]:
    """Returns whole numbers that sort as the values do."""
    bits = values.view(np.uint32)
    return np.where(bits >> np.uint32(31), ~bits, bits | np.uint32(1 << 31))


def _from_keys(keys: Counts) -> Column:
    return np.where(keys >> 31, keys - (1 << 31), 0xFFFFFFFF - keys).astype(np.uint32).view(np.float32)
