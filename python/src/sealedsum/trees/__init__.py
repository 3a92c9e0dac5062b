"""Banks train one XGBoost model together, from encrypted sums of their histograms.

    booster = sealedsum.trees.train(bank, {"objective": "binary:logistic"}, x, y, job="cards")

It needs the extra `sealedsum[trees]`. docs/trees.md is the guide.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from sealedsum._bank import Bank
from sealedsum.errors import BadRequest
from sealedsum.trees import _metrics, _objectives, _rows, _scales, _settings
from sealedsum.trees._job import Job, Joining
from sealedsum.trees._progress import Progress, Reporter
from sealedsum.trees._rounds import TENSOR

if TYPE_CHECKING:
    import xgboost

__all__ = ["Progress", "layout", "train"]

_LEAST_CELLS, _CELLS_OF_TOTALS = 8000, 2 * _metrics.STEPS + 8 * _scales.STEPS + 200


def layout(
    features: int = 30, max_bin: int = 64, max_depth: int = 6, *, num_class: int = 1
) -> dict[str, NDArray[np.int64]]:
    """Returns the tensors of a model for trees, for `local_cluster` or, once saved, for `model add`.

    A job of up to this size takes one round of the cluster for each round of boosting. A larger job works
    too, and takes more rounds. A smaller one costs as much as one that fills the model.
    """
    features = _settings.number("features", features, int, 1, 1_000_000)
    max_bin = _settings.number("max_bin", max_bin, *_settings.RANGES["max_bin"])
    max_depth = _settings.number("max_depth", max_depth, *_settings.RANGES["max_depth"])
    num_class = max(_settings.number("num_class", num_class, *_settings.RANGES["num_class"]), 1)
    slots = 2 ** (max_depth - 1) * (features * (max_bin + 1) + 1) + 2**max_depth
    return {TENSOR: np.zeros(max(3 * slots * num_class + _CELLS_OF_TOTALS, _LEAST_CELLS), np.int64)}


def train(
    bank: Bank,
    params: Mapping[str, Any],
    x: Any,
    y: Any,
    job: str,
    num_boost_round: int = 500,
    *,
    feature_names: Sequence[str] | None = None,
    weight: Any = None,
    class_weight: Mapping[int, float] | None = None,
    valid: tuple[Any, ...] | None = None,
    early_stopping_rounds: int | None = None,
    members: Iterable[str] | None = None,
    # other_members lets the same rows be in jobs with different banks. No gain was measured. It is off
    # because the difference of two such jobs' sums shows the histograms of a bank that is in only one. Turn
    # it on if the banks that come or go accept that. See journal/jobs-of-trees.md.
    other_members: bool = False,
    noise: float = 1,
    pipeline: bool = True,
    progress: Callable[[Progress], object] | bool = True,
    join_for: float = 60,
    wait: float = 3600,
) -> "xgboost.Booster":
    """Trains on the rows of all the job's members, and returns the same model to each.

    Every member makes the same call, each with its own rows. After a restart, or any failure, make the same
    call again: the job goes on, and gives the model that it would have given. If no tree could split, or the
    trees have raised the training loss, every member gets `BadUpdate`.

    Args:
        bank: the bank, opened for a model with the tensors of `layout`.
        params: XGBoost's parameters. One that is not supported raises `BadRequest`.
        x: an array or a pandas DataFrame, with NaN for missing values and the `category` type for categories.
            All members must have the same columns and categories, in the same order.
        y: the labels.
        job: a name for this training. Each trial needs a new one.
        num_boost_round: how many trees to grow, for each class.
        feature_names: what each column of an array is. The members compare these, so an array needs them.
        weight: each row's weight.
        class_weight: a factor for the weights of the training rows that have each label.
        valid: held-out rows, as (x, y) or (x, y, weight). Each round is scored on those of all members.
        early_stopping_rounds: stop once the last of `eval_metric` has not improved for so many rounds, and
            keep the trees up to the best round.
        members: the names of the job's banks; by default those that come at its start.
        other_members: True allows rows that have been in a job with other members.
        noise: the deviation of the noise in each total, as a share of the most that one row adds. It keeps
            the histograms from showing single customers' records. With 0, they do show some.
        pipeline: False grows one tree after another, as XGBoost does, at `max_depth + 1` times the sums.
        progress: whether to show progress on standard error, or a function to call for each round instead.
        join_for: seconds to wait for the rest of the roster, if `members` is not given and a quorum has come.
        wait: seconds to wait for a member that is away, or for an outage to end.
    """
    try:
        from sealedsum.trees import _booster
    except ModuleNotFoundError as error:
        raise ModuleNotFoundError("training trees needs XGBoost: pip install 'sealedsum[trees]'") from error
    rows = _rows.read(x, y, weight, feature_names, "training")
    held_out = None if valid is None else _rows.read_validation(valid, feature_names, rows.schema)
    settings = _settings.read(
        params,
        rows.schema.names,
        num_boost_round=num_boost_round,
        early_stopping_rounds=early_stopping_rounds,
        pipeline=pipeline,
        noise=noise,
        class_weight=class_weight,
    )
    objective = _objectives.of(settings)
    objective.check(rows.y, "the labels")
    if held_out:
        objective.check(held_out.y, "the validation labels")
    elif settings.early_stopping_rounds:
        raise BadRequest("early_stopping_rounds needs validation rows: give valid=(x, y)")
    for column in rows.schema.categories:
        if settings.monotone_constraints[column]:
            raise BadRequest(
                f"monotone_constraints cannot apply to the categories of {rows.schema.names[column]!r}"
            )
    _booster.envelope(rows.schema, objective)  # What XGBoost refuses must be refused before any sum.

    joining = _joining(bank, job, members, other_members, join_for, wait)
    report = Reporter(bank.name, job, progress)
    model = Job(bank, joining, objective, rows, held_out).run(report)
    return _booster.build(model, rows.schema)


def _joining(
    bank: Bank, job: str, members: Iterable[str] | None, other_members: bool, join_for: float, wait: float
) -> Joining:
    if not isinstance(job, str) or not job:
        raise BadRequest('job must be a name for this training, such as "cards-2027-01"')
    names = None if members is None else sorted(set(map(str, members)))
    if names is not None and bank.name not in names:
        raise BadRequest(f"members must be a list of banks' names, with {bank.name} among them")
    if not (join_for >= 0 and wait >= 0):
        raise BadRequest("join_for and wait must be seconds, from 0")
    return Joining(job, names, other_members, join_for, wait)
