"""Turns NumPy's dates and durations into seconds, since each bank's may have another unit."""

from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from sealedsum.errors import BadUpdate

SECONDS_IN = {"W": 604_800, "D": 86_400, "h": 3600, "m": 60}
IN_A_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9, "ps": 10**12, "fs": 10**15, "as": 10**18}
KINDS = {"M": "dates", "m": "durations"}


def to_seconds(times: NDArray[np.generic]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Returns the whole seconds, for dates since 1970, and the fraction of a second. Both are NaN if missing.

    They are apart because one float cannot tell the last nanosecond of a day from the next day's first.
    """
    array = np.asarray(times)
    missing = np.isnat(array) | np.ma.getmask(times)
    if array.dtype.kind == "M" and np.datetime_data(array.dtype)[0] in ("Y", "M"):
        array = array.astype("datetime64[D]")
    unit, multiple = np.datetime_data(array.dtype)
    if unit not in SECONDS_IN | IN_A_SECOND and not missing.all():
        raise BadUpdate(f"{array.dtype} has no fixed length: give durations in days, or a finer unit")
    ticks, per_second = np.where(missing, 0, array.astype(np.int64)), IN_A_SECOND.get(unit, 1)
    whole, rest = np.divmod(np.abs(ticks), per_second)
    carry, rest = np.divmod(rest * multiple, per_second)
    sign = np.where(missing, np.nan, np.sign(ticks))
    return sign * (whole * float(multiple * SECONDS_IN.get(unit, 1)) + carry), sign * (rest / per_second)


def fractions_as_written(seconds: NDArray[np.float64]) -> NDArray[np.float64]:
    """The float 1.1 is a little more than 1,100 ms, which is what it means."""
    fractions = [float(Decimal(repr(s)) - int(s)) if np.isfinite(s) else 0 for s in seconds.ravel().tolist()]
    return np.array(fractions, np.float64).reshape(seconds.shape)
