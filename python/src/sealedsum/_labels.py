"""Puts labelled data into one order for all banks, and results back into each bank's own.

The sorted labels become part of the question, so banks whose labels differ get `MixedQuestions`.
Libraries are known by their attributes, since the package depends on none of them.
"""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from numbers import Real
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _columns
from sealedsum.errors import BadUpdate

BY_POSITION = "or pass plain arrays, which go by position"


@dataclass(frozen=True, eq=False)
class Axis:
    labels: Any
    """A sequence, in the bank's own order."""
    title: object = None

    @cached_property
    def _keys(self) -> list[Any]:
        keys = list(map(_key, self.labels))
        if len(set(keys)) < len(keys):
            twice = next(label for label, key in zip(self.labels, keys, strict=True) if keys.count(key) > 1)
            raise BadUpdate(f'the label "{twice}" appears twice: give each its own, {BY_POSITION}')
        return keys

    @cached_property
    def order(self) -> NDArray[np.intp]:
        """Where each of the sorted labels is."""
        return np.array(sorted(range(len(self.labels)), key=self._keys.__getitem__), np.intp)

    @cached_property
    def sorted(self) -> list[Any]:
        """It is empty for the labels 0, 1, 2 and so on, which say the same as positions."""
        keys = sorted(self._keys)
        return [] if keys == list(map(_key, range(len(keys)))) else keys


@dataclass(frozen=True, eq=False)
class Labelled:
    values: NDArray[Any]
    """In the bank's own order."""
    axes: Mapping[int, Axis]
    """Those that have labels."""
    title: object = None
    """Such as the name of a Series."""

    def sort(self, array: NDArray[Any]) -> NDArray[Any]:
        """Puts an array whose first axes are those of the values into the order of all banks."""
        for number, axis in self.axes.items():
            array = array.take(axis.order, number)
        return array

    def unsort(self, array: NDArray[Any]) -> NDArray[Any]:
        for number, axis in self.axes.items():
            array = array.take(axis.order.argsort(), number)
        return array

    def name(self, question: str) -> str:
        """Adds the labels to a question, if there are any."""
        titles = [(number, axis.title) for number, axis in self.axes.items() if axis.title is not None]
        if self.title is None and not titles and not self._labels():
            return question
        return repr([question, _key(self.title), _key(tuple(titles)), self._labels()])

    def _labels(self) -> list[tuple[int, list[Any]]]:
        return [(number, axis.sorted) for number, axis in self.axes.items() if axis.sorted]


def read(data: Any) -> Labelled:
    """The keys of a dictionary label the first axis, and the fields of a structured array the last."""
    if isinstance(data, Mapping):
        return _stack(list(data.values()), Axis(list(data)))
    if (names := _fields_of(data)) is not None:
        return _stack(list(data), Axis(names))
    if isinstance(data, list | tuple):
        return _stack(data, None) if _has_labels(data) else Labelled(_columns.to_array(data), {})
    columns = _columns.split(data)
    values = _columns.join(columns, 1) if columns else _columns.to_array(data)
    if fields := values.dtype.names:
        return Labelled(
            _columns.join([values[field] for field in fields], values.ndim), {values.ndim: Axis(fields)}
        )
    return Labelled(values, _axes(data), getattr(data, "name", None) if _is_named(data, values) else None)


def _fields_of(record: Any) -> list[Any] | None:
    """Returns the names in a named tuple, or in a database's row, whose `keys` are not what it yields."""
    if isinstance(record, Mapping) or hasattr(record, "shape"):
        return None
    if (fields := getattr(record, "_fields", None)) is None:
        return list(record.keys()) if callable(getattr(record, "keys", None)) else None
    if lost := [field for field in fields if re.fullmatch(r"_\d+", field)]:
        raise BadUpdate(
            f'the field "{lost[0]}" has lost its name, as in itertuples if that is no identifier: '
            f"pass the table itself, {BY_POSITION}"
        )
    return list(fields)


def check_is_no_tally(data: Any) -> None:
    """Refuses what `value_counts` gives in Polars, whose rows come in any order, with their labels beside."""
    columns = [] if hasattr(data, "axes") else list(getattr(_axes(data).get(1), "labels", ()))
    if len(columns) == 2 and columns[1] in ("count", "len") and len(data) > 1:  # One row has totals.
        raise BadUpdate(
            f'the rows of this table have no labels, so "{columns[0]}" would be summed, and not matched: '
            f"pass dict(table.iter_rows()), {BY_POSITION}"
        )


def read_rows(rows: Any) -> tuple[list[NDArray[Any]], Labelled]:
    """Returns a table's columns, and their labelled numbers. The labels of its rows are each bank's own."""
    columns, axis = _split_rows(rows)
    if columns is None:
        table = read(rows)
        if table.values.ndim == 1:
            return [table.values], Labelled(np.zeros((), np.intp), {}, table.title)
        if table.values.ndim != 2:
            raise BadUpdate(f"rows must be one column or a table, and not of shape {table.values.shape}")
        columns, axis = list(table.values.T), table.axes.get(1)
    if not columns or any(column.ndim > 1 for column in columns):
        raise BadUpdate("rows must be one column or a table, which has columns and one value in each cell")
    if any(column.ndim == 0 for column in columns):
        raise BadUpdate("a dictionary of rows has a list of values for each column")
    return columns, Labelled(np.arange(len(columns)), {0: axis} if axis else {})


def _split_rows(rows: Any) -> tuple[list[NDArray[Any]] | None, Axis | None]:
    if isinstance(rows, Mapping):
        return list(map(_columns.to_array, rows.values())), Axis(list(rows))
    if isinstance(rows, np.ndarray) and rows.ndim == 1 and (fields := rows.dtype.names):
        return [_columns.to_array(rows[field]) for field in fields], Axis(fields)
    columns = _columns.split(rows)
    return columns, None if columns is None else _axes(rows).get(1)


def sort_edges(edges: Any, columns: Labelled) -> NDArray[Any]:
    """Returns one list of edges as it is, and one for each column in the order of all banks."""
    given = read(edges)
    if given.values.ndim != 2:
        return given.values
    own = columns.axes.get(0)
    for number, axis in given.axes.items():
        if own and own.sorted and axis.sorted == own.sorted:
            return np.moveaxis(given.values, number, 0).take(axis.order, 0)
    if 0 in given.axes and given.axes[0].sorted:
        raise BadUpdate(f"the edges do not have the labels of the columns: give both the same, {BY_POSITION}")
    if own and len(own.labels) != len(given.values):
        return given.values  # which the caller refuses
    if 0 in given.axes and not (own and own.sorted):
        return given.values.take(given.axes[0].order, 0)
    return columns.sort(given.values)


def pair_rows(first: Any, second: Any) -> tuple[NDArray[Any], NDArray[Any]]:
    """Returns two flat arrays that have each row in the same place."""
    one, other = read(first), read(second)
    values = other.values
    for number in sorted(one.axes.keys() & other.axes.keys()):
        if values.shape[number] > 1:  # A lone column is called "label" in one, and "score" in the other.
            values = _align(values, number, one.axes[number], other.axes[number])
    return one.values.ravel(), values.ravel()


def _align(values: NDArray[Any], number: int, wanted: Axis, own: Axis) -> NDArray[Any]:
    """Labels that only count from 0, as those of a Series that was made of a plain array, mean nothing."""
    lists = [list(wanted.labels), list(own.labels)]
    are_the_same, is_counted = set(lists[0]) == set(lists[1]), list(range(len(lists[0]))) in lists
    if lists[0] == lists[1] or (is_counted and not are_the_same):
        return values
    if is_counted or not are_the_same:
        raise BadUpdate(f"the labels and the scores have different indexes: give both one, {BY_POSITION}")
    return values.take(own.order[wanted.order.argsort()], number)


def _axes(data: Any) -> dict[int, Axis]:
    if hasattr(data, "axes"):  # pandas
        titles = [tuple(index.names) if index.nlevels > 1 else index.name for index in data.axes]
        return dict(enumerate(map(Axis, data.axes, titles)))
    if hasattr(data, "coords"):  # xarray
        return {number: Axis(data[title].values, title) for number, title in enumerate(data.dims)}
    columns = getattr(data, "column_names", None) or getattr(data, "columns", None)  # Arrow, Polars
    return {} if columns is None else {1: Axis(columns)}


def _is_named(data: Any, values: NDArray[Any]) -> bool:
    """A DataFrame's attribute "name" would be its column of that name."""
    return values.ndim == 1 and getattr(data, "name", None) not in (None, "")


def _has_labels(data: Any) -> bool:
    if isinstance(data, list | tuple) and _fields_of(data) is None:
        return any(not isinstance(part, int | float) and _has_labels(part) for part in data)
    return not np.isscalar(data) and bool(read(data).axes)


def _stack(parts: Sequence[Any], axis: Axis | None) -> Labelled:
    """Joins parts along a new first axis. Each takes the order of the first part."""
    found = list(map(read, parts))
    if not found:
        return Labelled(np.zeros(0, np.int64), {})
    first = found[0]
    if any((part._labels(), part.values.shape) != (first._labels(), first.values.shape) for part in found):
        raise BadUpdate("the parts of one argument have different labels or lengths: give them all the same")
    values = _columns.join([first.unsort(part.sort(part.values)) for part in found], 0)
    inner = {number + 1: inner for number, inner in first.axes.items()}
    if axis is not None:
        return Labelled(values, {0: axis} | inner)
    titles = tuple(part.title for part in found)
    return Labelled(values, inner, None if set(titles) == {None} else titles)


def _key(label: Any) -> tuple[str, Any]:
    """Returns what sorts and prints alike at every bank, whichever library holds the label."""
    if isinstance(label, tuple):
        return "tuple", tuple(map(_key, label))
    if isinstance(label, Real | np.bool_) and not isinstance(label, np.timedelta64) and label == label:
        number: Any = label
        return "number", int(number) if float(number).is_integer() else float(number)
    return "text", str(label)
