"""The sums that come before the first tree: the weights, the first prediction, and the bins."""

import json
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from sealedsum.errors import BadUpdate
from sealedsum.trees import _cuts, _metrics
from sealedsum.trees._folder import Arrays
from sealedsum.trees._kernel import Floats
from sealedsum.trees._masks import Sums
from sealedsum.trees._objectives import LEAST_MEAN, Objective
from sealedsum.trees._rows import Column, Rows
from sealedsum.trees._tree import Plan

LEAST_ROWS = 40
"""By default a child weighs as much as so many of the heavier rows could. See journal/boosted-trees.md."""


@dataclass(frozen=True)
class Start:
    plan: Plan
    cuts: list[Column]
    """A column of categories has none."""
    base_score: float
    margins: Floats
    """Each output's first margin."""
    sizes: Floats
    """As `sizes_of` gives them, for all banks' first gradients."""
    row_weight: float
    """The h of one of the heavier rows, while the model knows little about it."""
    valid_weight: float

    def arrays(self) -> Arrays:
        numbers = [
            self.plan.min_child_weight,
            self.base_score,
            self.margins.tolist(),
            self.sizes.tolist(),
            self.row_weight,
            self.valid_weight,
        ]
        text = json.dumps([*numbers, [len(cuts) for cuts in self.cuts]]).encode()
        return {
            "start": np.frombuffer(text, np.uint8),
            "columns": self.plan.columns,
            "cuts": np.concatenate(self.cuts),
        }

    @classmethod
    def of(cls, arrays: Arrays, objective: Objective) -> "Start":
        least, base_score, margins, sizes, *weights, counts = json.loads(arrays["start"].tobytes())
        plan, cuts = (
            Plan(objective.settings, arrays["columns"], least),
            np.split(arrays["cuts"], np.cumsum(counts)[:-1]),
        )
        return cls(plan, cuts, base_score, np.array(margins), np.array(sizes), *weights)


def weighted(rows: Rows, objective: Objective) -> Rows:
    """Applies the weights of the classes."""
    settings, weight = objective.settings, rows.weight.copy()
    for label, factor in (*settings.class_weight, (1, settings.scale_pos_weight)):
        weight[rows.y == label] *= factor
    return replace(rows, weight=weight)


def gradients_of(objective: Objective, margins: Floats, rows: Rows) -> Floats:
    """The axes are the output, g or h, and the row."""
    with np.errstate(over="ignore", invalid="ignore"):
        gradients = np.stack(objective.derivatives(margins, rows.y), 1)
        gradients *= rows.weight
    if not np.isfinite(gradients).all():
        raise BadUpdate(
            "the predictions have overflowed: start a new job with a lower eta, or with max_delta_step"
        )
    return gradients


def sizes_of(gradients: Floats) -> Floats:
    """Returns the totals of the magnitudes of g and of h, and then those of their squares."""
    return np.array([np.abs(gradients).sum((0, 2)), np.square(gradients).sum((0, 2))])


def agree(sums: Sums, objective: Objective, rows: Rows, valid: Rows | None) -> Start:
    settings, w = objective.settings, rows.weight
    scored = [valid.weight.sum(), (valid.weight * valid.y).sum()] if valid else [0, 0]
    by_class: Any = np.bincount(rows.y.astype(np.intp), w, objective.outputs) if objective.outputs > 1 else []
    reals = sums.to_digits(np.array([w.sum(), np.square(w).sum(), (w * rows.y).sum(), *scored, *by_class]))
    counts = [len(w), *(np.count_nonzero(~np.isnan(column)) for column in rows.columns)]
    totals = sums.add(np.concatenate([reals, counts]))
    weight, squares, labels, valid_weight, valid_labels, *classes = sums.from_digits(
        totals[: len(reals)]
    ).tolist()
    if not weight or (valid and not valid_weight):
        raise BadUpdate(f"no bank has any {'validation' if weight else 'training'} row with a weight above 0")
    if not 0 < valid_labels < valid_weight and valid and set(settings.eval_metric) & set(_metrics.AREAS):
        raise BadUpdate("auc and aucpr need validation rows of both classes")

    score = objective.base_score(labels / weight) if settings.base_score is None else settings.base_score
    score = float(np.float32(score))
    margins = np.full(objective.outputs, objective.link(score), np.float64)
    if classes and settings.base_score is None:
        margins = (
            np.log(np.maximum(np.array(classes) / weight, LEAST_MEAN)).astype(np.float32).astype(np.float64)
        )
    row_weight = objective.curvature(labels / weight) * squares / weight
    least = LEAST_ROWS * row_weight if settings.min_child_weight is None else settings.min_child_weight

    count, present = totals[len(reals)], totals[len(reals) + 1 :]
    cuts, categories = _cuts_of(sums, rows, present, settings.max_bin), rows.schema.categories
    columns = [
        (
            len(categories[i].categories) + 1 if i in categories else len(cuts[i]) + 2,
            i in categories,
            present[i] < count,
            slope,
        )
        for i, slope in enumerate(settings.monotone_constraints)
    ]
    first = gradients_of(objective, np.repeat(margins[:, None], len(w), 1), rows)
    sizes = sums.add_reals(sizes_of(first).ravel()).reshape(2, 2)
    return Start(
        Plan(settings, np.array(columns, np.int32), least),
        cuts,
        score,
        margins,
        sizes,
        row_weight,
        valid_weight,
    )


def _cuts_of(sums: Sums, rows: Rows, present: _cuts.Counts, max_bin: int) -> list[Column]:
    is_number = np.array([i not in rows.schema.categories for i in range(len(rows.columns))])
    columns = [column if keep else column[:0] for column, keep in zip(rows.columns, is_number, strict=True)]
    return _cuts.agree(columns, present * is_number, max_bin, sums.add)
