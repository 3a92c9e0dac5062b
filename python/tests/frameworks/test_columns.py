"""`Statistics` reads a table a column at a time, each with its own type, unit and missing values."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import sealedsum
from sealedsum import BadUpdate, Statistics
from support import PATIENCE_S

GRADES, LONG = [1, None, 3, 3], 10**17
WITH_GAPS: dict[str, Any] = {
    "category": pd.DataFrame({"n": range(4), "grade": pd.Categorical(GRADES, [1, 2, 3])}),
    "sparse": pd.DataFrame({"n": range(4), "grade": pd.Series(GRADES).astype(pd.SparseDtype(int, np.nan))}),
    "nullable": pd.DataFrame({"n": range(4), "grade": pd.array(GRADES, "Int64")}),
    "pandas on Arrow": pd.DataFrame({"n": range(4), "grade": pd.array(GRADES, "int64[pyarrow]")}),
    "dictionary": {"n": range(4), "grade": pd.Categorical(GRADES)},
    "Polars": pl.DataFrame({"n": range(4), "grade": GRADES}),
    "Arrow": pa.table({"n": range(4), "grade": pa.array(GRADES).dictionary_encode()}),
}
BESIDE_FLOATS: dict[str, Any] = {"x": [0.5, 1.5, 2.5], "id": [LONG - 1, None, LONG + 1]}
WITH_LONG_NUMBERS: dict[str, Any] = {
    "dictionary": BESIDE_FLOATS,
    "pandas": pd.DataFrame(BESIDE_FLOATS | {"id": pd.array(BESIDE_FLOATS["id"], "Int64")}),
    "Polars": pl.DataFrame(BESIDE_FLOATS),
    "Arrow": pa.table(BESIDE_FLOATS),
    "records": pa.table(BESIDE_FLOATS).to_pylist(),
    "rows": [[0.5, LONG - 1], [1.5, np.nan], [2.5, LONG + 1]],
    "structured": np.array([(0.5, LONG - 1), (2.5, LONG + 1)], [("x", "f8"), ("id", "i8")]),
}
DATES = {"opened": np.array(["2020-01-01"], "M8[ns]"), "ends": np.array(["9999-12-31"], "M8[ms]")}
TABLES: list[Any] = [dict, pd.DataFrame, pl.DataFrame, pa.table]


@pytest.fixture(scope="module")
def statistics() -> Iterator[Statistics]:
    with sealedsum.local_cluster(Statistics.layout(), banks=1) as cluster:
        yield Statistics(cluster.banks()[0], round=1, wait=PATIENCE_S)


@pytest.mark.parametrize("form", WITH_GAPS)
def test_a_missing_whole_number_is_not_counted(statistics: Statistics, form: str) -> None:
    assert statistics.histogram(WITH_GAPS[form], [-np.inf, 2, np.inf]).tolist() == [[2, 2], [1, 2]]
    with pytest.raises(BadUpdate, match="masked"):
        statistics.sum(WITH_GAPS[form])


@pytest.mark.parametrize("form", WITH_LONG_NUMBERS)
def test_long_whole_numbers_stay_exact_beside_floats(statistics: Statistics, form: str) -> None:
    rows = WITH_LONG_NUMBERS[form]
    assert statistics.histogram(rows, [-np.inf, LONG, LONG + 2, np.inf])[1].tolist() == [1, 1, 0]
    assert statistics.moments(rows).deviation[1] == pytest.approx(1)


@pytest.mark.parametrize("table", TABLES)
def test_each_column_of_dates_keeps_its_unit(statistics: Statistics, table: Any) -> None:
    edges = np.array(["0001", "2000", "2100", "10000"], "M8[Y]")
    assert statistics.histogram(table(DATES), edges).tolist() == [[0, 1, 0], [0, 0, 1]]


def test_dates_that_fit_no_one_unit_are_refused(statistics: Statistics) -> None:
    with pytest.raises(BadUpdate, match="do not all fit"):
        statistics.moments([dates[0] for dates in DATES.values()])


@pytest.mark.parametrize("table", [*TABLES, lambda columns: list(zip(*columns.values(), strict=True))])
@pytest.mark.parametrize("other", [np.array([7]), DATES["opened"]])
def test_durations_are_not_mixed_with_other_kinds(statistics: Statistics, table: Any, other: Any) -> None:
    with pytest.raises(BadUpdate, match="different kinds"):
        statistics.moments(table({"took": np.array([5], "m8[ms]"), "other": other}))
