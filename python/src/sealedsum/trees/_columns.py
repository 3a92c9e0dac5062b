"""Finds an array whose columns are not in the order of its `feature_names`.

Each member compares its own columns, at home, with the counts that it has seen anyway for the cuts.
Banks' customers differ, so a column that is unlike the other banks' is no mistake by itself. It is taken for
one only if it is like another such column of theirs, and that holds all the way round.
"""

from collections.abc import Sequence

import numpy as np

from sealedsum.trees._cuts import Counts, Spread

LEAST_ROWS = 100
"""Fewer say too little about a column."""
UNLIKE = 0.2
"""Two columns are unlike if the shares of their rows below some value differ by so much."""
FAR_BETTER = 0.6
"""Another column fits far better if it leaves at most this share of the difference."""
FAR_WORSE = 3
"""A misplaced column must also be so many times as unlike as the bank's other columns usually are."""


def misplaced(spreads: Sequence[Spread], own_rows: int, all_rows: int) -> tuple[int, int] | None:
    """Returns one of this bank's columns, and the other banks' column that it seems to be."""
    if min(own_rows, all_rows - own_rows) < LEAST_ROWS:
        return None

    def difference(own: int, theirs: int) -> float:
        edges, below = spreads[theirs].edges, spreads[theirs].below
        others: Counts = below - spreads[theirs].own_below(edges)
        return float(np.abs(spreads[own].own_below(edges) / own_rows - others / (all_rows - own_rows)).max())

    least = UNLIKE + 2 / min(own_rows, all_rows - own_rows) ** 0.5
    gaps = [difference(i, i) for i in range(len(spreads))]
    unlike = [i for i, gap in enumerate(gaps) if gap > least]
    # Two flags can truly trade places, as those for two banks' own regions do.
    flags = {i for i, spread in enumerate(spreads) if np.count_nonzero(np.diff(spread.below)) <= 2}
    likes = {}
    for own in unlike:
        others = (i for i in unlike if i != own and not {own, i} <= flags)
        likes[own] = {i for i in others if difference(own, i) < min(FAR_BETTER * gaps[own], least)}
    while True:
        usual = np.median([gap for i, gap in enumerate(gaps) if i not in likes and i not in flags] or [0])
        kept = {
            i: theirs
            for i, theirs in likes.items()
            if theirs & likes.keys() and gaps[i] > least + FAR_WORSE * usual
        }
        if len(kept) == len(likes):
            return next(((own, min(theirs & likes.keys())) for own, theirs in likes.items()), None)
        likes = kept
