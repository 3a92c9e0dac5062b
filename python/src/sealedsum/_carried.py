"""Metrics that travel in an update, and are averaged with it: among the same banks, with the same weights.

A value has a bound and a fixed error, and a metric may have any size. So each is sent at many scales, clipped
where it does not fit, and is read at the finest scale that agrees with all the coarser ones.
"""

import hashlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from importlib import import_module
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum._waiting import log
from sealedsum.errors import BadRequest, BadUpdate

ROOM = "sealedsum/metrics"
"""The layout's tensor for them. Its first row shows whether the banks sent the same metrics."""
MOST = 15
SCALES = 4.0 ** np.arange(-10, 22)
SHAPE = (1 + MOST, len(SCALES))
SIZE = 0.45
"""Cells reach this much of the bound, so that one can change its sign in a model of differences."""
COARSEST = 0.05
"""The error bound may be this much of that."""
NO_ROOM = "the model has no room for metrics: found it on shared_tensors(model, ..., metrics=True)"

Report = Callable[[int, dict[str, float]], object]
"""Is told a round, and its averages."""


@dataclass(frozen=True)
class Carried:
    """What one update has in the room."""

    metrics: Mapping[str, float]
    size: float
    """The largest value of any cell."""
    of_round: int = 0
    """Banks that differ in this get no averages."""

    def _label(self) -> NDArray[np.float64]:
        digest = hashlib.sha256(repr((sorted(self.metrics), self.of_round)).encode()).digest()
        return np.where(np.frombuffer(digest, np.uint8) % 2, 1.0, -1.0)

    def cells(self) -> NDArray[np.float32]:
        values = np.array([self.metrics[name] for name in sorted(self.metrics)])
        cells = np.zeros(SHAPE, np.float32)
        if values.size and (np.abs(values) <= SCALES[-1]).all():  # Otherwise no bank gets an average.
            cells[0], cells[1 : 1 + values.size] = self._label(), (values[:, None] / SCALES).clip(-1, 1)
        return cells * np.float32(self.size)

    def averages(self, averaged: NDArray[np.float32], error: float) -> dict[str, float]:
        cells, error = averaged.astype(np.float64) / self.size, error / self.size + 2**-23
        if np.abs(cells[0] - self._label()).max() > error:
            log.warning("this round's metrics have no average: some bank sent other ones, none, or NaN")
            return {}
        return {name: _read(row, error) for name, row in zip(sorted(self.metrics), cells[1:], strict=False)}


def _read(row: NDArray[np.float64], error: float) -> float:
    low, high, best = -np.inf, np.inf, 0.0
    for cell, scale in zip(row[::-1], SCALES[::-1], strict=True):
        low, high = max(low, (cell - error) * scale), min(high, (cell + error) * scale)
        if low > high:  # Some bank's value was clipped at this scale.
            break
        best = float(cell * scale)
    return best


def checked(metrics: Mapping[str, Any]) -> dict[str, float]:
    if len(metrics) > MOST:
        raise BadUpdate(f"an update has room for {MOST} metrics, not {len(metrics)}: use Statistics for more")
    numbers = {}
    for name, value in metrics.items():
        try:
            numbers[name] = float(value)
        except (TypeError, ValueError, RuntimeError):
            raise BadUpdate(f'the metric "{name}" must be one number, not {value!r}') from None
    return numbers


def reporter(target: str | Report, folder: str) -> Report:
    """Returns what writes averages to "tensorboard", in a folder, or to the active run of "mlflow"."""
    if callable(target):
        return target
    modules = {"tensorboard": "torch.utils.tensorboard", "mlflow": "mlflow"}
    if target not in modules:
        raise BadRequest(f'report_to is "tensorboard", "mlflow" or a function, and not {target!r}')
    try:
        library = import_module(modules[target])
    except ImportError as error:
        raise BadRequest(f"cannot report to {target}: run 'pip install {target}'") from error

    def report(round: int, averages: dict[str, float]) -> None:
        named = {f"federation/{name}": value for name, value in averages.items()}
        if target == "mlflow":
            library.log_metrics(named, step=round)
            return
        with library.SummaryWriter(folder) as writer:
            for name, value in named.items():
                writer.add_scalar(name, value, round)

    return report
