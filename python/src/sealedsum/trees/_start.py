"""The sums that come before the first tree: the weights, the first prediction, and the bins."""

import json
from dataclasses import asdict, dataclass, replace
from functools import partial
from typing import Any

import numpy as np

from sealedsum.errors import BadUpdate, MixedQuestions
from sealedsum.trees import _columns, _cuts, _metrics, _scales
from sealedsum.trees._folder import Arrays
from sealedsum.trees._kernel import Floats
from sealedsum.trees._masks import Sums
from sealedsum.trees._objectives import LEAST_MEAN, Objective
from sealedsum.trees._rounds import Cells, listed
from sealedsum.trees._rows import Column, Rows
from sealedsum.trees._tree import LEAST_ROWS, Plan

MOST_ROWS = 2**48


@dataclass(frozen=True)
class Census:
    rows: int
    """How many all members have."""
    hiders: int
    """How many members add the noise. It follows from their rows, so each needs too many to be guessed."""
    least_of_hider: int
    labels_vary: bool


@dataclass(frozen=True)
class Start:
    plan: Plan
    cuts: list[Column]
    """A column of categories has none."""
    base_score: float
    margins: Floats
    """Each output's first margin."""
    valid_weight: float
    census: Census

    def arrays(self) -> Arrays:
        facts = {
            "base_score": self.base_score,
            "margins": self.margins.tolist(),
            "valid_weight": self.valid_weight,
            "census": asdict(self.census),
            "cuts": [len(cuts) for cuts in self.cuts],
        }
        return {
            "start": np.frombuffer(json.dumps(facts).encode(), np.uint8),
            "columns": self.plan.columns,
            "cuts": np.concatenate(self.cuts),
        }

    @classmethod
    def of(cls, arrays: Arrays, objective: Objective) -> "Start":
        facts = json.loads(arrays["start"].tobytes())
        return cls(
            Plan(objective, arrays["columns"]),
            np.split(arrays["cuts"], np.cumsum(facts["cuts"])[:-1]),
            facts["base_score"],
            np.array(facts["margins"]),
            facts["valid_weight"],
            Census(**facts["census"]),
        )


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


def agree(sums: Sums, objective: Objective, rows: Rows, valid: Rows | None) -> tuple[Start, Cells]:
    """Also returns the sizes of all members' first gradients."""
    settings, w = objective.settings, rows.weight
    scored = [valid.weight.sum(), (valid.weight * valid.y).sum()] if valid else [0, 0]
    by_class: Any = np.bincount(rows.y.astype(np.intp), w, objective.outputs) if objective.outputs > 1 else []
    mean = [(w * part).sum() for part in objective.mean_of(rows.y)]
    reals = sums.to_digits(np.array([w.sum(), (w * rows.y).sum(), *mean, *scored, *by_class]))
    values = (np.count_nonzero(~np.isnan(column)) for column in rows.columns)
    counts = np.array([len(w), len(w) >= LEAST_ROWS, len(w) > 0, *values], np.int64)
    totals = sums.add(np.concatenate([reals, sums.to_counts(counts, MOST_ROWS)]))
    weight, labels, above, below, valid_weight, valid_labels, *classes = sums.from_digits(
        totals[: len(reals)]
    ).tolist()
    count, large, not_empty, *present = sums.from_counts(totals[len(reals) :], MOST_ROWS).tolist()
    if not weight or (valid and not valid_weight):
        raise BadUpdate(f"no bank has any {'validation' if weight else 'training'} row with a weight above 0")
    if not 0 < valid_labels < valid_weight and valid and set(settings.eval_metric) & set(_metrics.AREAS):
        raise BadUpdate("auc and aucpr need validation rows of both classes")

    categories = rows.schema.categories
    has_median = objective.starts_at_median() and count >= LEAST_ROWS
    ranked = [rows.y.astype(np.float32) + np.float32(0)] if has_median else []
    spreads = _cuts.agree(
        [column[:0] if i in categories else column for i, column in enumerate(rows.columns)] + ranked,
        np.array(
            [0 if i in categories else number for i, number in enumerate(present)] + [count] * len(ranked)
        ),
        settings.max_bin,
        partial(sums.add_counts, most=count),
    )
    score = objective.base_score(above / (below or 1)) if settings.base_score is None else settings.base_score
    score = float(np.float32(spreads.pop().median() if ranked else score))
    margins = np.full(objective.outputs, objective.link(score), np.float64)
    if classes and settings.base_score is None:
        margins = (
            np.log(np.maximum(np.array(classes) / weight, LEAST_MEAN)).astype(np.float32).astype(np.float64)
        )

    cuts = [spread.cuts(settings.max_bin) for spread in spreads]
    columns = [
        (
            len(categories[i].categories) + 1 if i in categories else len(cuts[i]) + 2,
            i in categories,
            present[i] < count,
            slope,
        )
        for i, slope in enumerate(settings.monotone_constraints)
    ]

    doubts = np.zeros((len(sums.members), 2), np.int64)
    if not rows.schema.has_own_names and (swap := _columns.misplaced(spreads, len(w), count)):
        doubts[sums.place] = swap
    varies = not np.allclose(rows.y[w > 0], labels / weight, 1e-9, 0)
    first = gradients_of(objective, np.repeat(margins[:, None], len(w), 1), rows)
    own = np.concatenate([[varies], doubts.ravel(), _scales.sizes_of(first)])
    totals = sums.add_counts(own, max(count * objective.outputs, len(columns)))
    _refuse_swaps(sums.members, totals[1:][: doubts.size].reshape(-1, 2), rows.schema.names)
    census = Census(
        count, *((large, LEAST_ROWS) if large > 1 else (not_empty, 1)), labels_vary=bool(totals[0])
    )
    start = Start(Plan(objective, np.array(columns, np.int32)), cuts, score, margins, valid_weight, census)
    return start, np.tile(totals[1 + doubts.size :], 2)


def _refuse_swaps(members: list[str], swaps: Cells, names: tuple[str, ...]) -> None:
    if doubting := [bank for bank, swap in zip(members, swaps, strict=True) if swap.any()]:
        own, theirs = (names[i] for i in swaps[members.index(doubting[0])])
        raise MixedQuestions(
            f"the columns at {listed(doubting)} seem to be in another order than the other banks': "
            f"{doubting[0]}'s {own!r} looks like their {theirs!r}. Have every bank check its array against "
            "feature_names, and call again. A bank that is sure of its order can pass a DataFrame instead"
        )
