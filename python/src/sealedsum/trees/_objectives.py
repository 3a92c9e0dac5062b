"""XGBoost's objectives. The axes of the margins are the output and the row."""

import math

import numpy as np

from sealedsum.errors import BadRequest, BadUpdate
from sealedsum.trees._kernel import Floats
from sealedsum.trees._settings import Settings

LEAST_CURVATURE, LEAST_MEAN = 1e-16, 1e-6
MOST_STEP = 1
"""Where the margin is a logarithm, such a step changes h by at most a factor of e, and so lowers the loss."""


class Objective:
    """Squared error. The other objectives replace what differs."""

    metrics: tuple[str, ...] = ("rmse", "mae")
    """The default comes first."""
    labels = "within ±1e15"
    outputs = 1
    has_classes = False
    is_logarithmic = False

    def __init__(self, settings: Settings) -> None:
        self.settings = settings

    @property
    def loss(self) -> str:
        """The metric that training lowers."""
        return self.metrics[0]

    def takes(self, y: Floats) -> bool:
        return True

    def starts_at_median(self) -> bool:
        return False

    def mean_of(self, y: Floats) -> tuple[Floats, Floats]:
        """Returns each row's part of the two totals whose ratio goes to `base_score`."""
        return y, np.ones_like(y)

    def base_score(self, mean: float) -> float:
        return mean

    def link(self, score: float) -> float:
        return score

    def predict(self, margins: Floats) -> Floats:
        return margins

    def derivatives(self, margins: Floats, y: Floats) -> tuple[Floats, Floats]:
        return margins - y, np.ones_like(margins)

    def most_value(self) -> float:
        """Returns the largest size of a leaf's value, before `eta`."""
        settings = self.settings
        is_limited = self.is_logarithmic and not settings.is_exact
        return settings.max_delta_step or (MOST_STEP / settings.eta if is_limited else math.inf)

    def parameters(self) -> dict[str, float]:
        """Returns what XGBoost keeps about the objective in a model's file."""
        return {}

    def check(self, y: Floats, what: str) -> None:
        if not (np.abs(y) < 1e15).all() or not self.takes(y):
            raise BadUpdate(f"for {self.settings.objective}, {what} must be {self.labels}, with none missing")


class PseudoHuber(Objective):
    metrics = ("mphe", "rmse", "mae")

    def starts_at_median(self) -> bool:
        return not self.settings.is_exact and self.settings.base_score is None

    def mean_of(self, y: Floats) -> tuple[Floats, Floats]:
        return self.derivatives(y, np.zeros_like(y))  # XGBoost takes one step from 0.

    def derivatives(self, margins: Floats, y: Floats) -> tuple[Floats, Floats]:
        scale = 1 + np.square((margins - y) / self.settings.huber_slope)
        root = np.sqrt(scale)
        # Far from the label the true h is next to nothing, and a step by it overshoots. This one cannot.
        return (margins - y) / root, 1 / (scale * root if self.settings.is_exact else root)

    def parameters(self) -> dict[str, float]:
        return {"huber_slope": self.settings.huber_slope}


class Logistic(Objective):
    metrics: tuple[str, ...] = ("logloss", "error", "auc", "aucpr", "rmse", "mae")
    labels = "from 0 to 1"
    has_classes = is_logarithmic = True

    def takes(self, y: Floats) -> bool:
        return bool(((y >= 0) & (y <= 1)).all())

    def base_score(self, mean: float) -> float:
        if self.settings.is_exact and self.settings.scale_pos_weight != 1:  # XGBoost takes one step from 0.5.
            return 1 / (1 + math.exp(2 - 4 * mean))
        return min(max(mean, LEAST_MEAN), 1 - LEAST_MEAN)

    def link(self, score: float) -> float:
        return math.log(score / (1 - score))

    def predict(self, margins: Floats) -> Floats:
        return np.asarray(1 / (1 + np.exp(np.minimum(-margins, 700))))

    def derivatives(self, margins: Floats, y: Floats) -> tuple[Floats, Floats]:
        p = self.predict(margins)
        return p - y, np.maximum(p * (1 - p), LEAST_CURVATURE)


class LogisticRegression(Logistic):
    metrics = ("rmse", "mae", "logloss")
    loss = "logloss"


class Softmax(Objective):
    metrics = ("mlogloss", "merror")
    has_classes = is_logarithmic = True

    def __init__(self, settings: Settings) -> None:
        super().__init__(settings)
        if settings.num_class < 2:
            raise BadRequest(f"{settings.objective} needs num_class, which must be at least 2")
        self.outputs, self.labels = settings.num_class, f"whole numbers from 0 to {settings.num_class - 1}"

    def takes(self, y: Floats) -> bool:
        return bool(np.isin(y, np.arange(self.outputs)).all())

    def base_score(self, mean: float) -> float:
        return 0.5

    def link(self, score: float) -> float:
        return 0

    def predict(self, margins: Floats) -> Floats:
        powers = np.exp(margins - margins.max(0))
        return np.asarray(powers / powers.sum(0))

    def derivatives(self, margins: Floats, y: Floats) -> tuple[Floats, Floats]:
        p = self.predict(margins)
        return p - (np.arange(self.outputs)[:, None] == y), np.maximum(2 * p * (1 - p), LEAST_CURVATURE)

    def parameters(self) -> dict[str, float]:
        return {"num_class": self.outputs}


class Poisson(Objective):
    metrics: tuple[str, ...] = ("poisson-nloglik", "rmse", "mae")
    labels = "from 0 to 1e15"
    is_logarithmic = True

    def takes(self, y: Floats) -> bool:
        return bool((y >= 0).all())

    def base_score(self, mean: float) -> float:
        return max(mean, LEAST_MEAN)

    def link(self, score: float) -> float:
        return math.log(score)

    def predict(self, margins: Floats) -> Floats:
        return np.exp(margins)

    def derivatives(self, margins: Floats, y: Floats) -> tuple[Floats, Floats]:
        mean = np.exp(margins)
        return mean - y, mean * math.exp(self.settings.max_delta_step)

    def parameters(self) -> dict[str, float]:
        return {"max_delta_step": self.settings.max_delta_step}


class Gamma(Poisson):
    metrics = ("gamma-deviance", "rmse", "mae")
    labels = "above 0 and below 1e15"

    def takes(self, y: Floats) -> bool:
        return bool((y > 0).all())

    def derivatives(self, margins: Floats, y: Floats) -> tuple[Floats, Floats]:
        ratio = y * np.exp(-margins)
        return 1 - ratio, ratio

    def parameters(self) -> dict[str, float]:
        return {}


class Tweedie(Poisson):
    metrics = ("tweedie-nloglik", "rmse", "mae")

    def derivatives(self, margins: Floats, y: Floats) -> tuple[Floats, Floats]:
        power = self.settings.tweedie_variance_power
        seen, expected = y * np.exp((1 - power) * margins), np.exp((2 - power) * margins)
        return expected - seen, (2 - power) * expected + (power - 1) * seen

    def parameters(self) -> dict[str, float]:
        return {"tweedie_variance_power": self.settings.tweedie_variance_power}


BY_NAME: dict[str, type[Objective]] = {
    "binary:logistic": Logistic,
    "multi:softprob": Softmax,
    "multi:softmax": Softmax,
    "reg:squarederror": Objective,
    "reg:pseudohubererror": PseudoHuber,
    "reg:logistic": LogisticRegression,
    "count:poisson": Poisson,
    "reg:gamma": Gamma,
    "reg:tweedie": Tweedie,
}


def of(settings: Settings) -> Objective:
    name = settings.objective
    if not isinstance(name, str) or name not in BY_NAME:
        raise BadRequest(f"sealedsum.trees does not support objective={name!r}: use {', '.join(BY_NAME)}")
    objective = BY_NAME[name](settings)
    for metric in settings.eval_metric:
        if metric not in objective.metrics:
            raise BadRequest(
                f"sealedsum.trees does not support eval_metric={metric!r} with {name}: "
                f"use {', '.join(objective.metrics)}"
            )
    needless = {
        "num_class": settings.num_class > 1 and objective.outputs == 1,
        "scale_pos_weight": settings.scale_pos_weight != 1 and not isinstance(objective, Logistic),
        "class_weight": settings.class_weight and not objective.has_classes,
    }
    for parameter in filter(needless.get, needless):
        raise BadRequest(f"{parameter} has no meaning with objective={name!r}: leave it out")
    if settings.class_weight and settings.class_weight[-1][0] >= max(objective.outputs, 2):
        raise BadRequest(f"class_weight names {settings.class_weight[-1][0]}, which is not a class")
    if settings.base_score is not None:
        try:
            objective.link(settings.base_score)
        except (ValueError, ZeroDivisionError):
            raise BadRequest(f"{name} cannot start from base_score={settings.base_score}") from None
    return objective
