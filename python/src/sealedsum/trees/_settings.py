"""XGBoost's parameters, checked and under one name each."""

import math
import numbers
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from typing import Any

from sealedsum.errors import BadRequest

MOST_DEPTH, MOST_BINS = 16, 4096
ALIASES = {
    "learning_rate": "eta",
    "lambda": "reg_lambda",
    "alpha": "reg_alpha",
    "min_split_loss": "gamma",
    "random_state": "seed",
    "n_jobs": "nthread",
}
ONLY = {
    "booster": ("gbtree",),
    "tree_method": ("hist", "auto"),
    "device": ("cpu",),
    "grow_policy": ("depthwise",),
    "sampling_method": ("uniform",),
    "max_leaves": (0,),
    "num_parallel_tree": (1,),
    "verbosity": (0, 1, 2, 3),
}
"""These are taken if they ask for what the trainer does anyway."""
ABOVE_0, ANY = math.ulp(0), 1e30
RANGES: dict[str, tuple[type, float, float]] = {
    "eta": (float, ABOVE_0, ANY),
    "max_depth": (int, 1, MOST_DEPTH),
    "max_bin": (int, 2, MOST_BINS),
    "reg_lambda": (float, 0, ANY),
    "reg_alpha": (float, 0, ANY),
    "gamma": (float, 0, ANY),
    "min_child_weight": (float, 0, ANY),
    "max_delta_step": (float, 0, ANY),
    "subsample": (float, ABOVE_0, 1),
    "colsample_bytree": (float, ABOVE_0, 1),
    "colsample_bylevel": (float, ABOVE_0, 1),
    "colsample_bynode": (float, ABOVE_0, 1),
    "scale_pos_weight": (float, ABOVE_0, ANY),
    "max_cat_to_onehot": (int, 1, 2**32),
    "max_cat_threshold": (int, 1, 2**32),
    "base_score": (float, -ANY, ANY),
    "num_class": (int, 0, 1000),
    "huber_slope": (float, ABOVE_0, ANY),
    "tweedie_variance_power": (float, 1, math.nextafter(2, 1)),
    "seed": (int, -(2**63), 2**64),
    "nthread": (int, -1, 4096),
}
OTHERS = ("objective", "eval_metric", "monotone_constraints")


@dataclass(frozen=True)
class Settings:
    """All that shapes the model, apart from the rows. None stands for a default that depends on those."""

    num_boost_round: int
    early_stopping_rounds: int | None
    pipeline: bool
    noise: float
    class_weight: tuple[tuple[int, float], ...]
    monotone_constraints: tuple[int, ...]
    eval_metric: tuple[str, ...]
    objective: str = "reg:squarederror"
    eta: float = 0.3
    max_depth: int = 6
    max_bin: int = 64
    reg_lambda: float = 1.0
    reg_alpha: float = 0.0
    gamma: float = 0.0
    min_child_weight: float | None = None
    max_delta_step: float = 0.0
    subsample: float = 1.0
    colsample_bytree: float = 1.0
    colsample_bylevel: float = 1.0
    colsample_bynode: float = 1.0
    scale_pos_weight: float = 1.0
    max_cat_to_onehot: int = 4
    max_cat_threshold: int = 64
    base_score: float | None = None
    num_class: int = 0
    huber_slope: float = 1.0
    tweedie_variance_power: float = 1.5
    seed: int = 0
    nthread: int = 0

    @property
    def is_exact(self) -> bool:
        """Whether the call asks for XGBoost's very trees, and so for its rules even where they overshoot."""
        return not self.noise and not self.pipeline and self.min_child_weight is not None

    def shared(self) -> dict[str, Any]:
        """Returns what must be the same at every bank."""
        return {name: value for name, value in asdict(self).items() if name != "nthread"}


def read(
    params: Mapping[str, Any],
    columns: Sequence[str],
    *,
    num_boost_round: int,
    early_stopping_rounds: int | None,
    pipeline: bool,
    noise: float,
    class_weight: Mapping[int, float] | None,
) -> Settings:
    given = _by_one_name(params)
    for name in given.keys() & RANGES.keys():
        given[name] = number(name, given[name], *RANGES[name])
    if given.get("objective") == "count:poisson":
        given.setdefault("max_delta_step", 0.7)
    if early_stopping_rounds is not None:
        early_stopping_rounds = number("early_stopping_rounds", early_stopping_rounds, int, 1, ANY)
    if not isinstance(class_weight, Mapping | None):
        raise BadRequest("class_weight must be a dictionary of labels and their weights")
    weights = [
        (number("a label in class_weight", label, int, 0, 999), number("class_weight", one, float, 0, ANY))
        for label, one in (class_weight or {}).items()
    ]
    metrics = given.get("eval_metric", ())
    given |= {
        "num_boost_round": number("num_boost_round", num_boost_round, int, 1, ANY),
        "early_stopping_rounds": early_stopping_rounds,
        "pipeline": bool(pipeline),
        "noise": number("noise", noise, float, 0, 100),
        "class_weight": tuple(sorted(weights)),
        "monotone_constraints": _slopes(given.get("monotone_constraints", {}), columns),
        "eval_metric": tuple(metrics) if isinstance(metrics, list | tuple) else (metrics,),
        "nthread": max(given.get("nthread", 0), 0),
    }
    return Settings(**given)


def _by_one_name(params: Mapping[str, Any]) -> dict[str, Any]:
    """As in XGBoost, a parameter that is None counts as left out."""
    if not isinstance(params, Mapping):
        raise BadRequest(f"params must be a dictionary of XGBoost's parameters, not {type(params).__name__}")
    given: dict[str, Any] = {}
    unknown = []
    for alias, value in params.items():
        name = ALIASES.get(alias, alias)
        if value is None or value in ONLY.get(name, ()):
            continue
        if name not in RANGES and name not in OTHERS:
            unknown.append(f"{name}={value!r}" if name in ONLY else str(name))
        elif name in given and given[name] != value:
            raise BadRequest(f"{name} is given twice, under its two names: keep one")
        given[name] = value
    if unknown:
        raise BadRequest(
            f"sealedsum.trees does not support {', '.join(unknown)}. "
            f"It takes these parameters: {', '.join(sorted([*RANGES, *OTHERS]))}"
        )
    return given


def number(name: str, value: Any, kind: type, least: float, most: float) -> Any:
    """Returns a number in its plain type, so that 1 and 1.0 are one setting."""
    if isinstance(value, str):  # XGBoost takes "0.1".
        try:
            value = float(value)
        except ValueError:
            raise BadRequest(f"{name} must be a number, not {value!r}") from None
    if not isinstance(value, numbers.Real) or not least <= float(value) <= most or kind(value) != value:
        start = "above 0" if least == ABOVE_0 else f"from {least:g}"
        span = start if most >= 2**31 else f"{start} up to {most:g}"
        raise BadRequest(f"{name} must be a {'whole ' * (kind is int)}number {span}, not {value!r}")
    return kind(value) + 0


def _slopes(given: Any, columns: Sequence[str]) -> tuple[int, ...]:
    if isinstance(given, str):
        given = [part for part in given.strip("()[] ").split(",") if part.strip()]
    if isinstance(given, Mapping):
        by_name = {str(name): slope for name, slope in given.items()}
        if unknown := by_name.keys() - set(columns):
            raise BadRequest(f"monotone_constraints names {min(unknown)!r}, which is not a column of x")
        given = [by_name.get(name, 0) for name in columns]
    if not hasattr(given, "__len__") or len(given) > len(columns):
        raise BadRequest(f"monotone_constraints must have -1, 0 or 1 for each of the {len(columns)} columns")
    slopes = [number("each of monotone_constraints", slope, int, -1, 1) for slope in given]
    return (*slopes, *[0] * (len(columns) - len(slopes)))
