"""How large one row's gradient may be in a total, and so how loud the noise must be that hides it.

The members count their gradients by size. A limit is never above the size that several rows reach, so no
single row decides it. See journal/trees-on-rare-fraud.md.
"""

import math
from dataclasses import dataclass

import numpy as np

from sealedsum.trees._kernel import Floats
from sealedsum.trees._rounds import Cells

SHIFT = 21
"""The sizes in one count differ only in so many last bits of a float32. That makes four counts an octave."""
STEPS = 0x7F800000 >> SHIFT
EDGES = (np.arange(STEPS, dtype=np.uint32) << np.uint32(SHIFT)).view(np.float32).astype(np.float64)
CROWD = 10
"""About so many rows reach a limit, or more."""
GROWTH = 8
"""After the first count, a row is counted at most so many steps above the size that the crowd had."""
ROWS_OF_NOISE = 2
"""The deviation of the noise in a count of rows."""
SPLITS_SHARE, LEAVES_SHARE = 1 / 1000, 1 / 500
"""A limit follows the total size of all gradients. Where that is small, less noise is worth a lower limit."""
LEAST_SLOTS, ROWS_FOR_A_SLOT = 16, 250


@dataclass(frozen=True)
class Scale:
    """Each array has the most that one row's g and h may be, and then `ROWS_OF_NOISE` if rows are counted."""

    of_splits: Floats
    of_leaves: Floats
    slots: int
    """How many slots of a column the rows can fill well above the noise."""

    @classmethod
    def of(cls, counts: Floats) -> "Scale":
        """Takes all members' `sizes_of` for the newest trees' gradients, and then for the finished model's.

        The first include unfinished trees, and so their noise. That must not make later noise louder.
        """
        newest, finished = (
            np.transpose([_sizes(own) for own in half]) for half in counts.reshape(2, 2, STEPS)
        )
        total, usual, most = finished
        of_leaves = np.minimum(np.maximum(LEAVES_SHARE * total, 2 * usual), most)
        total, usual, most = newest
        of_splits = np.minimum(np.clip(SPLITS_SHARE * total, usual / 2, 2 * usual), most)
        of_splits[0] = min(of_splits[0], of_leaves[0])
        slots = max(int(total[0] / usual[0] / ROWS_FOR_A_SLOT), LEAST_SLOTS)
        return cls(np.append(of_splits, ROWS_OF_NOISE), np.append(of_leaves, 0), slots)

    def array(self) -> Floats:
        return np.array([*self.of_splits, *self.of_leaves, self.slots])

    @classmethod
    def from_array(cls, array: Floats) -> "Scale":
        return cls(array[:3], array[3:6], int(array[6]))


def sizes_of(gradients: Floats) -> Cells:
    """Counts the rows by the size of g, and then by that of h."""
    sizes = np.minimum(np.abs(gradients), EDGES[-2]).astype(np.float32).view(np.int32) >> SHIFT
    return np.concatenate([np.bincount(sizes[:, i].ravel(), minlength=STEPS) for i in range(2)])


def hidden(own: Cells, before: Floats, noise: Floats) -> Floats:
    """Returns a bank's counts with noise, and with no row far above the crowd of the counts before."""
    counts = own.reshape(-1, STEPS).astype(np.float64)
    for row, earlier, draws in zip(counts, before.reshape(-1, STEPS), noise.reshape(-1, STEPS), strict=True):
        last = min(_crowded(earlier) + GROWTH, STEPS - 2)
        row[last], row[last + 1 :] = row[last:].sum(), 0
        row[: last + 1] += draws[: last + 1]
    return counts.ravel()


def totals_of(counts: Floats) -> list[float]:
    """Returns about the total size of g, and that of h."""
    return [_sizes(own)[0] for own in counts.reshape(-1, STEPS)[:2]]


def share_within(limits: Floats, gradients: Floats) -> Floats:
    """Returns the share of its weight that each row keeps. The last axes are g or h, and the row."""
    g, h = np.moveaxis(gradients, -2, 0)
    return np.asarray(1 / np.maximum(np.maximum(np.abs(g) / limits[0], h / limits[1]), 1))


def _crowded(counts: Floats) -> int:
    """Returns the highest step that a crowd reaches."""
    above = counts[:0:-1].cumsum()
    return STEPS - 1 - int((above >= min(CROWD, above.max())).argmax()) if above.max() > 0 else 1


def _sizes(counts: Floats) -> tuple[float, float, float]:
    """Returns the total size, the usual one, and the most that a crowd reaches.

    The usual size is the mean, weighted by size. So it is that of the rows that matter, however few they are.
    In both, no row counts for more than the crowd.
    """
    top = _crowded(counts)
    sizes = np.minimum(EDGES, EDGES[top])
    total = max(math.fsum(counts * sizes), EDGES[top])  # Noise can make a count negative.
    mean = total / max(math.fsum(counts), 1)
    return total, min(max(math.fsum(counts * sizes * sizes) / total, mean), EDGES[top]), EDGES[top + 1]
