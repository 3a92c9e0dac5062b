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


def misplaced(spreads: Sequence[Spread], own_rows: int, all_rows: int) -> tuple[int, int] | None:
    """Returns one of this bank's columns, and the other banks' column that it seems to be."""
    if min(own_rows, all_rows - own_rows) < LEAST_ROWS:
        return None

    def difference(own: int, theirs: int) -> float:
        edges, below = spreads[theirs].edges, spreads[theirs].below
        others: Counts = below - spreads[theirs].own_below(edges)
        return float(np.abs(spreads[own].own_below(edges) / own_rows - others / (all_rows - own_rows)).max())

    chance = 2 / min(own_rows, all_rows - own_rows) ** 0.5
    unlike = {i: gap for i in range(len(spreads)) if (gap := difference(i, i)) > UNLIKE + chance}
    # Two flags can truly trade places, as those for two banks' own regions do.
    flags = {i for i in unlike if np.count_nonzero(np.diff(spreads[i].below)) <= 2}
    likes = {}
    for own in unlike:
        gaps = [(difference(own, i), i) for i in unlike if i != own and not {own, i} <= flags]
        likes[own] = {i for gap, i in gaps if gap < min(FAR_BETTER * unlike[own], UNLIKE + chance)}
    while lone := {own for own, theirs in likes.items() if not theirs & likes.keys()}:
        likes = {own: theirs for own, theirs in likes.items() if own not in lone}
    return next(((own, min(theirs & likes.keys())) for own, theirs in likes.items()), None)
