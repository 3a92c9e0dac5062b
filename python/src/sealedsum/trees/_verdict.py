"""A job looks at its own result. All members have the same facts, and so come to the same verdict."""

from sealedsum._waiting import log
from sealedsum.errors import BadUpdate
from sealedsum.trees._boosting import Model
from sealedsum.trees._tree import LEAST_ROWS


def check(model: Model, job: str) -> None:
    """Raises if the trees are no better than a constant."""
    settings, census = model.settings, model.start.census
    if not census.labels_vary:
        log.warning('all rows of job "%s" have the same label, so its model is a constant', job)
        return
    if all(len(tree.nodes) == 1 for tree in model.trees[: model.kept() * model.objective.outputs]):
        raise BadUpdate(f'no tree of job "{job}" could split, so it has no model: {_why_no_split(model)}')
    if (model.rise or 0) > 0:
        raise BadUpdate(
            f'the trees of job "{job}" have raised the training loss, so it has no model. Either their steps '
            f"overshoot, or the noise drowns what the {census.rows} rows say: start a new job with an eta "
            f"below {settings.eta:g}, a lower max_delta_step, or more rows"
        )


def _why_no_split(model: Model) -> str:
    settings, rows = model.settings, model.start.census.rows
    slots, _, has_missing, _ = model.start.plan.columns.T
    if (slots + has_missing <= 2).all():
        return (
            "no column has two values that enough rows share. Start a new job with other columns or more rows"
        )
    limits = [name for name in ("min_child_weight", "gamma", "reg_alpha") if getattr(settings, name)]
    return (
        f"in the members' {rows} rows, no split leaves {LEAST_ROWS} rows on each side and gains more than "
        "the noise could give it. Start a new job with more rows, or with columns that say more"
        + (f", or with a lower {' or '.join(limits)}" if limits else "")
    )
