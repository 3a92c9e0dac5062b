"""A bank's rows, checked, in the form in which XGBoost would see them."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum.errors import BadUpdate
from sealedsum.trees._kernel import Floats

Column = NDArray[np.float32]

MOST_CATEGORIES = 65_535
LARGEST = np.finfo(np.float32).max
"""A split at this value parts the missing values from all others."""


@dataclass(frozen=True)
class Schema:
    """What the columns are."""

    names: tuple[str, ...]
    categories: dict[int, Any]
    """The pandas type of each column of categories, by its number."""
    has_own_names: bool
    """Whether the names came with the columns, and not in a list beside them."""

    def labels(self, column: int) -> list[str] | None:
        if column not in self.categories:
            return None
        return list(map(repr, self.categories[column].categories.tolist()))

    def described(self) -> list[tuple[str, list[str] | None]]:
        return [(name, self.labels(column)) for column, name in enumerate(self.names)]


@dataclass(frozen=True)
class Rows:
    schema: Schema
    columns: list[Column]
    """A category is given by its code. NaN is a missing value."""
    y: Floats
    weight: Floats

    def digest(self) -> bytes:
        digest = hashlib.sha256()
        for array in (*self.columns, self.y, self.weight):
            digest.update(np.asarray(array).data)
        return digest.digest()

    def binned(self, cuts: Sequence[Column], slots: Sequence[int]) -> NDArray[np.uint16]:
        bins = np.empty((len(self.columns), len(self.y)), np.uint16)
        for i, column in enumerate(self.columns):
            found = column if i in self.schema.categories else np.searchsorted(cuts[i], column, "right")
            bins[i] = np.where(np.isnan(column), slots[i] - 1, found)
        return np.ascontiguousarray(bins.T)


def read(x: Any, y: Any, weight: Any, names: Sequence[str] | None, what: str) -> Rows:
    is_frame = hasattr(x, "iloc") and x.ndim == 2
    schema, columns = _read_frame(x, names, what) if is_frame else _read_array(x, names, what)
    if not columns:
        raise BadUpdate(f"the {what} rows have no columns")
    for name, column in zip(schema.names, columns, strict=True):
        if (np.abs(column) >= LARGEST).any():
            raise BadUpdate(f"column {name!r} has infinity or a value beyond float32: make those NaN")
    count = len(columns[0])
    weights = np.ones(count) if weight is None else _one_for_each(weight, count, f"{what} weights")
    if not ((weights >= 0) & (weights < 1e18)).all():
        raise BadUpdate(f"the {what} weights must be finite and not negative")
    return Rows(schema, columns, _one_for_each(y, count, f"{what} labels"), weights)


def read_validation(valid: Any, names: Sequence[str] | None, like: Schema) -> Rows:
    if not isinstance(valid, tuple | list) or len(valid) not in (2, 3):
        raise BadUpdate("valid must be (x, y) or (x, y, weight)")
    if all(hasattr(part, "__len__") and not len(part) for part in valid[:2]):
        return Rows(like, [np.zeros(0, np.float32)] * len(like.names), np.zeros(0), np.zeros(0))
    rows = read(valid[0], valid[1], valid[2] if len(valid) == 3 else None, names, "validation")
    if rows.schema.names != like.names:
        raise BadUpdate("the validation rows must have the training rows' columns, in the same order")
    for (name, own), (_, wanted) in zip(rows.schema.described(), like.described(), strict=True):
        if own != wanted:
            raise BadUpdate(f"column {name!r} has other categories in the validation rows: give it one dtype")
    return rows


def _names(own: list[Any], given: Sequence[str] | None, what: str) -> tuple[str, ...]:
    """Nothing else tells a bank whose columns are in another order from one with other customers."""
    is_numbered = own == list(range(len(own)))
    if given is None and is_numbered and own:
        raise BadUpdate(
            f"the columns of the {what} rows have no names, so nothing would show it if another bank had "
            "them in another order: pass feature_names=[...], or a DataFrame with named columns"
        )
    names = tuple(map(str, own if given is None else given))
    if isinstance(given, str) or len(names) != len(own) or not (is_numbered or names == tuple(map(str, own))):
        raise BadUpdate(f"feature_names must list the {len(own)} columns of the {what} rows, in their order")
    if len(set(names)) < len(names):
        raise BadUpdate(f"two columns of the {what} rows have the same name: rename one")
    return names


def _read_frame(x: Any, given: Sequence[str] | None, what: str) -> tuple[Schema, list[Column]]:
    # XGBoost joins the levels of a name in this way.
    own = (
        [" ".join(map(str, name)) for name in x.columns] if hasattr(x.columns, "levels") else list(x.columns)
    )
    names, categories, columns = _names(own, given, what), {}, []
    for i, (name, dtype) in enumerate(zip(names, x.dtypes, strict=True)):
        values = x.iloc[:, i]
        if dtype.name == "category":
            if not 0 < len(dtype.categories) <= MOST_CATEGORIES:
                raise BadUpdate(f"column {name!r} must have from 1 to {MOST_CATEGORIES} categories")
            categories[i], codes = dtype, values.cat.codes.to_numpy()
            columns.append(_plain(np.where(codes < 0, np.nan, codes)))
        elif dtype.kind in "biuf":
            columns.append(_plain(values.to_numpy(np.float64, na_value=np.nan)))
        else:
            raise BadUpdate(
                f"column {name!r} has the type {dtype}: make it a number, or a pandas.CategoricalDtype "
                "with the categories that all banks have agreed on"
            )
    return Schema(names, categories, own != list(range(len(own)))), columns


def _read_array(x: Any, given: Sequence[str] | None, what: str) -> tuple[Schema, list[Column]]:
    # Another library's table would lose its names here, and they are what the banks compare.
    table: Any = np.ma.asarray(None if hasattr(x, "columns") or hasattr(x, "num_row") else x)
    if table.ndim != 2 or table.dtype.kind not in "biuf":
        raise BadUpdate(
            f"the {what} rows must be a pandas DataFrame or a dense array of numbers with two axes: "
            f"convert this {type(x).__name__}"
        )
    columns = [_plain(table[:, i].astype(np.float64).filled(np.nan)) for i in range(table.shape[1])]
    return Schema(_names(list(range(len(columns))), given, what), {}, False), columns


def _plain(values: NDArray[Any]) -> Column:
    """Gives equal values equal bits."""
    with np.errstate(over="ignore"):
        column = values.astype(np.float32) + np.float32(0)
    column[np.isnan(column)] = np.nan
    return column


def _one_for_each(given: Any, count: int, what: str) -> Floats:
    try:
        values = np.ma.asarray(given, np.float64).filled(np.nan)
    except (TypeError, ValueError):
        raise BadUpdate(f"the {what} must be numbers, with none missing") from None
    if values.shape not in ((count,), (count, 1)):
        raise BadUpdate(f"there are {count} rows, and the {what} have the shape {values.shape}")
    return np.array(values.reshape(-1))
