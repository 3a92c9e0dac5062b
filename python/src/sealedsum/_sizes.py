"""Keeps a bank's exact number of rows out of its private steps.

Opacus works out the sample rate, the steps of an epoch and the divisor of the noisy sum from that number. So
one row could change all three, and no noise would cover it. Here they are worked out again from a public
figure. That takes the batch size, which Opacus does not keep, so this module wraps its calls to note that.
"""

import inspect
import math
import secrets
from functools import wraps
from typing import Any

from opacus import PrivacyEngine
from opacus.accountants.utils import get_noise_multiplier
from opacus.data_loader import DPDataLoader

from sealedsum.errors import BadRequest

SHARE_OF_COUNT = 0.002
"""How much of a budget a noisy count takes, in the measure in which steps add up."""
IS_SIZED, GOAL = "_sealedsum_is_sized", "_sealedsum_goal"


class _RateOfRows(float):
    """A sample rate that Opacus has worked out. One that the program sets is a plain number."""

    batch_size: int | None = None
    drops_last = False

    def __mul__(self, factor: float) -> Any:
        scaled = float(self) * factor
        return _RateOfRows(scaled) if isinstance(scaled, float) else scaled

    def __truediv__(self, divisor: float) -> Any:
        return self * (1 / divisor)

    __rmul__ = __mul__


class _NoiseOfRows(float):
    """A noise multiplier that Opacus has worked out from such a rate."""


def noise_of_count(epsilon: float, delta: float) -> float:
    """Returns the standard deviation, in rows, at which a count takes its share of a budget."""
    concentrated = (math.sqrt(epsilon - math.log(delta)) - math.sqrt(-math.log(delta))) ** 2
    return 1 / math.sqrt(2 * SHARE_OF_COUNT * min(concentrated, 1e6))


def noisy_count(rows: int, noise: float) -> int:
    """Has two digits, so that a round number of rows mostly gets the sizes that Opacus gave it."""
    return max(int(float(f"{secrets.SystemRandom().gauss(rows, noise):.2g}")), 1)


def follow_rows(loader: Any, optimizer: Any) -> bool:
    """Returns whether `resize` is still needed. Raises `BadRequest` if it cannot be done."""
    if not hasattr(optimizer, IS_SIZED):
        raise BadRequest(
            "the budget has not seen this optimizer's batch size, and so cannot hide the number of rows: "
            "import sealedsum.privacy before you call make_private"
        )
    if GOAL in vars(optimizer) and not isinstance(optimizer.noise_multiplier, _NoiseOfRows):
        raise BadRequest(
            "make_private_with_epsilon took the noise from the number of rows, and it has been changed "
            "since: make any schedule of noise after the first call of Budget.batches, or use make_private"
        )
    rate = loader.batch_sampler.sample_rate
    if isinstance(rate, _RateOfRows) and rate.batch_size is None:
        raise BadRequest(
            "the loader had no batch_size, or its sample rate was scaled, so that rate may show the number "
            "of rows: give a batch_size, or set loader.batch_sampler.sample_rate to a fixed number"
        )
    return isinstance(rate, _RateOfRows) or not getattr(optimizer, IS_SIZED)


def resize(loader: Any, optimizer: Any, rows: int) -> None:
    """Gives a loader and its optimizer the sizes that Opacus would give them for so many rows."""
    sampler = loader.batch_sampler
    rate, ranks = sampler.sample_rate, getattr(sampler, "num_replicas", 1)
    if isinstance(rate, _RateOfRows) and rate.batch_size:
        rows = max(rows, rate.batch_size) if rate.drops_last or rows < rate.batch_size / 2 else rows
        rate = 1 / (rows // rate.batch_size if rate.drops_last else math.ceil(rows / rate.batch_size))
    sampler.sample_rate = loader.sample_rate = rate
    setattr(sampler, "steps" if hasattr(sampler, "steps") else "num_batches", max(round(1 / rate), 1))
    expected = max(int(rows * min(rate, 1)), 1)
    optimizer.expected_batch_size = expected if ranks == 1 else expected / ranks
    if goal := vars(optimizer).pop(GOAL, None):
        optimizer.noise_multiplier = get_noise_multiplier(sample_rate=rate, **goal)
    setattr(optimizer, IS_SIZED, True)


def _note_batch_sizes() -> None:
    make, make_with_epsilon = PrivacyEngine.make_private, PrivacyEngine.make_private_with_epsilon
    convert = DPDataLoader.from_data_loader.__func__

    def from_data_loader(kind: Any, /, data_loader: Any, **arguments: Any) -> Any:
        loader, sampler = convert(kind, data_loader, **arguments), data_loader.batch_sampler
        if isinstance(was_drawn := getattr(sampler, "sample_rate", None), _RateOfRows):
            loader.batch_sampler.sample_rate = was_drawn
        elif not isinstance(data_loader, DPDataLoader):
            rate = loader.batch_sampler.sample_rate = _RateOfRows(loader.batch_sampler.sample_rate)
            rate.batch_size = getattr(sampler, "batch_size", None)
            rate.drops_last = getattr(sampler, "drop_last", False)
        return loader

    @wraps(make)
    def make_private(engine: Any, **arguments: Any) -> Any:
        made = make(engine, **arguments)
        setattr(made[1], IS_SIZED, False)
        return made

    @wraps(make_with_epsilon)
    def make_private_with_epsilon(engine: Any, **arguments: Any) -> Any:
        made = make_with_epsilon(engine, **arguments)
        named = inspect.signature(make_with_epsilon).parameters.keys()
        unused = named - {"target_epsilon", "target_delta", "epochs"}
        goal = {name: value for name, value in arguments.items() if name not in unused}
        made[1].noise_multiplier = _NoiseOfRows(made[1].noise_multiplier)
        setattr(made[1], GOAL, goal | {"accountant": engine.accountant.mechanism()})
        return made

    DPDataLoader.from_data_loader = classmethod(from_data_loader)
    PrivacyEngine.make_private = make_private
    PrivacyEngine.make_private_with_epsilon = make_private_with_epsilon


_note_batch_sizes()
