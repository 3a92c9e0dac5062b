"""Reads data a column at a time, so that each keeps its own type, unit and missing values.

NumPy and the libraries of tables choose one type for all that they convert at once, and say nothing if a
value does not survive that. Libraries are known by their attributes, since the package depends on none.
"""

import math
from collections.abc import Iterator
from decimal import Decimal
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _tensors, _times
from sealedsum.errors import BadUpdate

LEAST_LONG = 2**53
"""From here on, floats lack some whole numbers."""


def split(table: Any) -> list[NDArray[Any]] | None:
    """Returns the columns of a table of pandas, Polars or Arrow, or None for anything else."""
    if hasattr(table, "iloc"):
        return [to_array(column) for _, column in table.items()] if table.ndim == 2 else None
    columns = getattr(table, "iter_columns", None) or getattr(table, "itercolumns", None)
    return list(map(to_array, columns())) if columns else None


def to_array(values: Any) -> NDArray[Any]:
    """Masks what a library's column says is missing, unless it can be NaN."""
    if isinstance(values, list | tuple):
        return _from_list(values)
    if hasattr(values, "isna") and values.ndim == 1:  # pandas
        missing = np.asarray(values.isna(), bool)
        known = np.asarray(values[~missing])
    elif drop := getattr(values, "drop_nulls", None) or getattr(values, "drop_null", None):  # Polars, Arrow
        missing, known = np.asarray(values.is_null(), bool), np.asarray(drop())
        if str(getattr(values, "dtype", "")).startswith("Struct"):
            raise BadUpdate("a column of structs is a table: unnest it, so that its fields keep their names")
    else:
        return _tensors.to_array(values)
    if not missing.any():
        return known
    column = np.ma.array(np.zeros(missing.shape + known.shape[1:], known.dtype), mask=True)
    column[~missing] = known
    return column.filled(np.nan) if known.dtype.kind == "f" else column


def kind_of(columns: list[NDArray[Any]]) -> str:
    """Returns "dates", "durations", or "" for numbers. It refuses columns that do not make one table."""
    if len({column.shape for column in columns}) != 1:
        raise BadUpdate("a table needs columns of one length: fill the shorter ones with NaN")
    kinds = {_times.KINDS.get(column.dtype.kind, "") for column in columns}
    if len(kinds) > 1:  # NumPy would make a duration of a whole number.
        raise BadUpdate(f"the columns are of different kinds. {_tensors.OF_TIMES}")
    return kinds.pop()


def join(arrays: list[NDArray[Any]], axis: int) -> NDArray[Any]:
    """Stacks arrays in a type that holds every value, or refuses."""
    kind, types = kind_of(arrays), {array.dtype for array in arrays}
    if len(types) > 1 and kind:
        arrays = _times.in_one_unit(arrays)
    elif len(types) > 1 and np.result_type(*types).kind == "f" and any(map(has_long_numbers, arrays)):
        arrays = [array.astype(object) for array in arrays]
    stack: Any = np.ma.stack if any(map(np.ma.isMaskedArray, arrays)) else np.stack
    return _tensors.to_array(stack(arrays, axis))


def has_long_numbers(array: NDArray[Any]) -> bool:
    """Whether it has a whole number or a decimal that a float might round."""
    if array.dtype == object:
        return any(map(is_long, np.ma.compressed(array)))
    return array.dtype.kind in "iu" and bool((np.abs(_tensors.to_float64(array)) >= LEAST_LONG).any())


def is_long(value: Any) -> bool:
    if isinstance(value, Decimal):
        is_finite = value.is_finite() and math.isfinite(value)
        return is_finite and (value.copy_abs() >= LEAST_LONG or as_printed(float(value)) != Fraction(value))
    is_whole = isinstance(value, int | np.integer) and not isinstance(value, np.timedelta64)
    return is_whole and abs(int(value)) >= LEAST_LONG


def as_printed(number: Any) -> Any:
    """Reads a float such as 0.1 as that decimal, so that it sorts rightly among longer decimals."""
    return Fraction(str(number)) if isinstance(number, float) and abs(number) < LEAST_LONG else number


def _from_list(values: list[Any] | tuple[Any, ...]) -> NDArray[Any]:
    if all(map(_is_ordinary, _leaves(values))):
        try:
            return np.asarray(values)
        except ValueError:
            pass  # The rows have different lengths, as `join` says.
    return join(list(map(to_array, values)), 0)


def _is_ordinary(value: Any) -> bool:
    is_number = isinstance(value, int | float | np.number | None) and not isinstance(value, np.timedelta64)
    return is_number and not is_long(value)


def _leaves(values: list[Any] | tuple[Any, ...]) -> Iterator[Any]:
    for value in values:
        yield from _leaves(value) if isinstance(value, list | tuple) else [value]
