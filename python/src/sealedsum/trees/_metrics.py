"""Scores on all banks' validation rows. Each adds some totals, from which all work out the same score."""

import math

import numpy as np

from sealedsum.trees._kernel import Floats
from sealedsum.trees._objectives import Objective

AREAS = ("auc", "aucpr")
"""For these, higher is better."""
STEPS, WIDEST_MARGIN = 512, 16
"""The areas count rows in so many steps, from the least to the greatest margin that the trees can give."""


def names(objective: Objective) -> tuple[str, ...]:
    """The last one decides about early stopping."""
    return objective.settings.eval_metric or objective.metrics[:1]


def totals(objective: Objective, margins: Floats, y: Floats, weight: Floats, span: Floats) -> Floats:
    """Returns the weight, each plain metric's loss, and then any counts for the areas."""
    wanted = names(objective)
    sums = [weight.sum(), *((losses_of(name, objective, margins, y) * weight).sum() for name in wanted)]
    if set(wanted).isdisjoint(AREAS):
        return np.array(sums)
    low, high = span.clip(-WIDEST_MARGIN, WIDEST_MARGIN)
    step = ((high - margins[0]) * (STEPS / (high - low or 1))).clip(0, STEPS - 1).astype(np.intp)
    return np.concatenate([sums, *(np.bincount(step, weight * share, STEPS) for share in (y, 1 - y))])


def scores(objective: Objective, summed: Floats) -> dict[str, float]:
    wanted, found = names(objective), {}
    for name, loss in zip(wanted, summed[1:], strict=False):
        if name in AREAS:
            found[name] = _area(name, *summed[1 + len(wanted) :].reshape(2, STEPS))
        else:
            found[name] = math.sqrt(loss / summed[0]) if name == "rmse" else float(loss / summed[0])
    return found


def losses_of(name: str, objective: Objective, margins: Floats, y: Floats) -> Floats:
    if name in AREAS:
        return np.zeros_like(y)
    margin, settings = margins[0], objective.settings
    match name:
        case "logloss":
            losses = np.logaddexp(0, margin) - y * margin
        case "error":
            losses = np.where(margin > 0, 1 - y, y)
        case "mlogloss":
            losses = np.logaddexp.reduce(margins) - margins[y.astype(np.intp), np.arange(len(y))]
        case "merror":
            losses = margins.argmax(0) != y
        case "rmse":
            losses = np.square(objective.predict(margin) - y)
        case "mae":
            losses = np.abs(objective.predict(margin) - y)
        case "mphe":
            losses = settings.huber_slope * (
                np.hypot(settings.huber_slope, margin - y) - settings.huber_slope
            )
        case "poisson-nloglik":
            values, which = np.unique(y, return_inverse=True)
            losses = np.exp(margin) - y * margin + np.array([math.lgamma(v + 1) for v in values])[which]
        case "gamma-deviance":
            losses = 2 * (margin - np.log(y) + y * np.exp(-margin) - 1)
        case _:
            one, two = 1 - settings.tweedie_variance_power, 2 - settings.tweedie_variance_power
            losses = np.exp(two * margin) / two - y * (np.exp(one * margin) / one if one else margin)
    return np.asarray(losses, np.float64)


def _area(name: str, positives: Floats, negatives: Floats) -> float:
    """The counts are from the highest margin down. The precision-recall area is the average precision."""
    found, false = positives.cumsum(), negatives.cumsum()
    if not found[-1] or not false[-1]:
        return math.nan
    if name == "auc":
        return math.fsum(negatives * (found - positives / 2)) / float(found[-1] * false[-1])
    return math.fsum(positives * found / np.maximum(found + false, 1e-300)) / float(found[-1])
