"""Turns NumPy's dates and durations into seconds, since each bank's may have another unit."""

import math
from bisect import bisect_left, bisect_right
from fractions import Fraction
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum.errors import BadUpdate

SECONDS_IN = {"W": 604_800, "D": 86_400, "h": 3600, "m": 60}
IN_A_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9, "ps": 10**12, "fs": 10**15, "as": 10**18}
KINDS = {"M": "dates", "m": "durations"}


def to_seconds(times: NDArray[np.generic]) -> NDArray[np.float64]:
    """Returns seconds, for dates since 1970, or NaN. One time gives the same float in any unit."""
    ticks, missing, unit, multiple = _ticks(times)
    per_second = IN_A_SECOND.get(unit, 1)
    whole, rest = np.divmod(np.abs(ticks), per_second)
    carry, rest = np.divmod(rest * multiple, per_second)
    sign = np.where(missing, np.nan, np.sign(ticks))
    return np.asarray(sign * (whole * float(multiple * SECONDS_IN.get(unit, 1)) + carry + rest / per_second))


def from_first(times: NDArray[np.generic]) -> tuple[Fraction, NDArray[np.float64]]:
    """Returns the first time that is not missing, exactly, and how much later each is. Both are seconds."""
    ticks, missing, unit, multiple = _ticks(times)
    tick = _length(unit, multiple)
    if missing.all():
        return Fraction(0), np.zeros(0)
    known = ticks[~missing]
    high, low = np.divmod(known, 1 << 32)  # A difference may not fit an int64.
    return int(known[0]) * tick, ((high - high[0]) * 2.0**32 + (low - low[0])) * float(tick)


def exactly(edges: NDArray[Any]) -> NDArray[np.object_]:
    """Returns times, or seconds, as fractions. The float 1.1 stands for 1,100 ms, though it is a bit more."""
    if edges.dtype.kind in KINDS:
        ticks, missing, unit, multiple = _ticks(edges)
        tick = _length(unit, multiple)
        seconds = [
            math.nan if gap else int(n) * tick for n, gap in zip(ticks.flat, missing.flat, strict=True)
        ]
    else:
        seconds = [Fraction(repr(s)) if math.isfinite(s) else s for s in edges.ravel().tolist()]
    return np.array(seconds, object).reshape(edges.shape)


def in_one_unit(arrays: list[NDArray[Any]]) -> list[NDArray[Any]]:
    """Converts times to the finest of their units. It refuses one that would overflow there."""
    try:
        finest = np.result_type(*{array.dtype for array in arrays})
        converted = [array.astype(finest) for array in arrays]
        if all(
            np.array_equal(new.astype(old.dtype), old, True)
            for new, old in zip(converted, arrays, strict=True)
        ):
            return converted
    except (OverflowError, TypeError):
        pass
    units = ", ".join(sorted({str(array.dtype) for array in arrays}))
    raise BadUpdate(f"times of {units} do not all fit the finest of those units: give them one that they fit")


def histogram(times: NDArray[np.generic], edges: NDArray[np.object_]) -> NDArray[np.int64]:
    """Counts one column between edges from `exactly`, with no rounding."""
    ticks, missing, unit, multiple = _ticks(times)
    known, cuts = np.sort(ticks[~missing]).tolist(), edges / _length(unit, multiple)
    return np.diff([*(bisect_left(known, cut) for cut in cuts[:-1]), bisect_right(known, cuts[-1])])


@cache
def marks() -> NDArray[np.float64]:
    """Returns the sizes, in seconds, to which a quantile is rounded down. There are fewer than 2^19.

    They are the floats of 12 bits, every unit's whole numbers up to 4,096, and whole days up to 65,536.
    """
    floats = np.ldexp(np.arange(2048.0, 4096.0), np.arange(-71, 104)[:, None]).ravel()
    units = ["Y", "M", *SECONDS_IN, *IN_A_SECOND]
    counts = {unit: np.arange(-4096, 4097) for unit in units} | {"D": np.arange(65_537)}
    wholes = [to_seconds(n.astype(f"datetime64[{unit}]")) for unit, n in counts.items()]
    return np.unique(np.abs(np.concatenate([floats, *wholes])))


def _ticks(times: NDArray[np.generic]) -> tuple[NDArray[np.int64], NDArray[np.bool_], str, int]:
    """Returns the times as whole numbers, which are missing, and their unit and its multiple."""
    array = np.asarray(times)
    missing = np.isnat(array) | np.ma.getmask(times)
    if array.dtype.kind == "M" and np.datetime_data(array.dtype)[0] in ("Y", "M"):
        array = array.astype("datetime64[D]")
    unit, multiple = np.datetime_data(array.dtype)
    if unit not in SECONDS_IN | IN_A_SECOND and not missing.all():
        raise BadUpdate(f"{array.dtype} has no fixed length: give durations in days, or a finer unit")
    return np.where(missing, 0, array.astype(np.int64)), missing, unit, multiple


def _length(unit: str, multiple: int) -> Fraction:
    return Fraction(multiple * SECONDS_IN.get(unit, 1), IN_A_SECOND.get(unit, 1))
