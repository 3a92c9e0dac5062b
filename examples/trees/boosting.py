"""What each bank runs: gradient boosting in which every histogram is the federation's.

All banks get the same totals, so they choose the same splits, and end with the same trees.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import MixedQuestions, Statistics

BINS = 32
"""A feature's bins, between quantiles. One more has its missing values."""
UNIT = 2**-16
"""Gradients are sent as whole numbers of this. None is above 1, so a bank may have 4 billion rows."""
L2, LEAST_HESSIAN = 1, 1
"""As XGBoost's lambda and min_child_weight."""


@dataclass
class Node:
    gradient: float
    hessian: float
    parent: int = 2**31 - 1  # XGBoost's mark of the root
    left: int = -1  # The right child comes just after it. A leaf has neither.
    feature: int = 0
    threshold: float = 0
    missing_left: bool = False
    gain: float = 0

    @property
    def step(self) -> float:
        return -self.gradient / (self.hessian + L2)


def boost(
    statistics: Statistics,
    x: Any,
    y: NDArray[Any],
    *,
    trees: int,
    depth: int,
    rate: float,
    columns: Sequence[str] | None = None,
) -> dict[str, Any]:
    """Returns a model in XGBoost's JSON format. It takes six rounds, and one for each level of each tree.

    Name the columns, or give a DataFrame. Checking columns that have no names takes two rounds more.
    """
    names = [str(name) for name in (getattr(x, "columns", ()) if columns is None else columns)]
    x, y = np.asarray(x, np.float32), np.asarray(y)
    settings = {"trees": int(trees), "depth": int(depth), "rate": float(rate), "bins": BINS, "unit": UNIT}
    job = {"columns": names or x.shape[1], **settings, "L2": L2, "least hessian": LEAST_HESSIAN}
    try:
        positives, rows = statistics.sum([int(y.sum()), len(y)], name=f"labels for {job}")
    except MixedQuestions as error:
        raise MixedQuestions(f"the banks' columns or settings differ, and this bank has {job}") from error
    if not names and statistics.sum(int(seems_reordered(statistics, x, y)), name="reordered"):
        raise MixedQuestions("some bank's columns seem to be in another order: name them with columns=")

    cuts = statistics.quantiles(x, np.arange(1, BINS) / BINS).T
    # A rare value above a common one, such as a late payment, needs a cut just above the common one.
    repeated = np.diff(cuts, prepend=np.nan) == 0
    cuts = np.where(repeated, np.nextafter(cuts.astype(np.float32), np.float32(np.inf)), cuts)
    bins = np.column_stack([np.searchsorted(c, column, "right") for c, column in zip(cuts, x.T, strict=True)])
    bins[np.isnan(x)] = BINS

    margins = np.full(len(y), np.log(positives / (rows - positives)))
    forest = []
    for _ in range(trees):
        p = 1 / (1 + np.exp(-margins))
        nodes, leaves = grow(statistics, bins, cuts, np.rint(np.array([p - y, p * (1 - p)]) / UNIT), depth)
        margins += rate * np.array([node.step for node in nodes])[leaves]
        forest.append(nodes)
    return for_xgboost(forest, x.shape[1], positives / rows, rate)


def seems_reordered(statistics: Statistics, x: NDArray[Any], y: NDArray[Any]) -> bool:
    """Whether some column's means, for each label, are far more like another column's at the other banks."""
    by_label = np.hstack([np.where((y == label)[:, None] & np.isfinite(x), x, np.nan) for label in (0, 1)])
    pooled, count = statistics.moments(by_label), np.isfinite(by_label).sum(0)
    total = np.nansum(by_label, 0, np.float64)
    with np.errstate(all="ignore"):
        others = (pooled.mean * pooled.count - total) / (pooled.count - count)
        fewest = np.minimum(count, pooled.count - count)
        own, others, deviation, fewest = np.reshape(
            [total / count, others, pooled.deviation, fewest], (4, 2, -1)
        )
        gaps = (own[:, :, None] - others[:, None]) / np.fmax(deviation[:, :, None], deviation[:, None])
        misfit = np.nansum(fewest[:, :, None] * gaps**2, 0)  # of this bank's column i to the others' j
    # A bank's own customers may make one column look like another. Only a whole cycle of those is a sign.
    is_better = misfit.diagonal()[:, None] > 4 * misfit + 50
    return bool(is_better.any() and np.linalg.matrix_power(is_better, len(misfit)).any())


def grow(
    statistics: Statistics, bins: NDArray[Any], cuts: NDArray[Any], gradients: NDArray[Any], depth: int
) -> tuple[list[Node], NDArray[Any]]:
    """Returns one tree, and the leaf that each of this bank's rows is in."""
    nodes, first, place = [Node(0, 0)], 0, np.zeros(len(bins), int)
    for _ in range(depth):
        level, active = range(first, len(nodes)), place >= first
        if not level:
            break
        shape = (len(level), bins.shape[1], BINS + 1)
        cells = np.ravel_multi_index((place[active, None] - first, np.arange(shape[1]), bins[active]), shape)
        own = [np.bincount(cells.ravel(), g[active].repeat(shape[1]), np.prod(shape)) for g in gradients]
        totals = statistics.sum(np.array(own, np.int64).reshape(2, *shape), name="gradients") * UNIT
        first = len(nodes)
        for i, index in enumerate(level):
            node, histogram = nodes[index], totals[:, i]
            node.gradient, node.hessian = histogram[:, 0].sum(-1)
            gain, missing_left, feature, cut, left, right = best_split(histogram)
            if gain > 0:
                node.left, node.feature, node.threshold = len(nodes), feature, cuts[feature, cut]
                node.missing_left, node.gain = missing_left, gain
                nodes += [Node(*left, parent=index), Node(*right, parent=index)]
                goes_left = np.where(bins[:, feature] == BINS, missing_left, bins[:, feature] <= cut)
                place = np.where(place == index, node.left + ~goes_left, place)
    return nodes, place


def best_split(histogram: NDArray[Any]) -> tuple[float, bool, int, int, Any, Any]:
    """Tries every cut of every feature, with the missing values on either side."""
    whole, below = histogram[:, 0].sum(-1), histogram[..., : BINS - 1].cumsum(-1)
    left = np.stack([below, below + histogram[..., BINS:]], axis=1)
    right = whole[:, None, None, None] - left
    gains = sum(g**2 / (h + L2) for g, h in (left, right)) - whole[0] ** 2 / (whole[1] + L2)
    gains[np.minimum(left[1], right[1]) < LEAST_HESSIAN] = 0
    side, feature, cut = best = tuple(map(int, np.unravel_index(gains.argmax(), gains.shape)))
    return gains[best], bool(side), feature, cut, left[:, side, feature, cut], right[:, side, feature, cut]


def for_xgboost(forest: list[list[Node]], features: int, base_rate: float, rate: float) -> dict[str, Any]:
    trees = [
        {
            "id": number,
            "tree_param": {
                "num_nodes": str(len(nodes)),
                "num_feature": str(features),
                "size_leaf_vector": "1",
            },
            "parents": [n.parent for n in nodes],
            "left_children": [n.left for n in nodes],
            "right_children": [n.left + 1 if n.left > 0 else -1 for n in nodes],
            "split_indices": [n.feature for n in nodes],
            "split_conditions": [float(n.threshold if n.left > 0 else rate * n.step) for n in nodes],
            "default_left": [int(n.missing_left) for n in nodes],
            "base_weights": [n.step for n in nodes],
            "loss_changes": [float(n.gain) for n in nodes],
            "sum_hessian": [n.hessian for n in nodes],
        }
        for number, nodes in enumerate(forest)
    ]
    model = {
        "gbtree_model_param": {"num_trees": str(len(trees))},
        "tree_info": [0] * len(trees),
        "trees": trees,
    }
    learner = {
        "attributes": {},
        "learner_model_param": {"base_score": str(base_rate), "num_feature": str(features), "num_class": "0"},
        "objective": {"name": "binary:logistic", "reg_loss_param": {}},
        "gradient_booster": {"name": "gbtree", "model": model},
    }
    return {"version": [2, 0, 0], "learner": learner}
