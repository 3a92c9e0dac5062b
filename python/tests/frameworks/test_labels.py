"""`Statistics` matches labels. Each bank has them in an order of its own, and gets its results in that."""

import sqlite3
from collections import namedtuple
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import sealedsum
from sealedsum import LocalCluster, Statistics, _labels
from support import PATIENCE_S

ORDERS = [["age", "amount", "score"], ["score", "age", "amount"], ["amount", "age", "score"]]
TABLES = [
    pd.DataFrame({"age": [30.0 + n, 50, 41], "amount": [4000.0, 6000, 512 * n], "score": [n, -1.0, 2]})[order]
    for n, order in enumerate(ORDERS)
]
POOLED = pd.concat(TABLES)
EDGES = {"age": [0, 31, 100], "amount": [0, 5000, 9000], "score": [-5, 1, 5]}
FORMS: dict[str, Callable[[Any], Any]] = {
    "DataFrame": lambda table: table,
    "structured array": lambda table: table.to_records(index=False),
    "dictionary": lambda table: table.to_dict("list"),
    "list of dictionaries": lambda table: table.to_dict("records"),
    "list of named tuples": lambda table: list(table.itertuples(index=False)),
    "list of Series": lambda table: [row for _, row in table.iterrows()],
    "Arrow": pa.Table.from_pandas,
}


@pytest.fixture(scope="module")
def federation() -> Iterator[LocalCluster]:
    with sealedsum.local_cluster(Statistics.layout(), banks=3) as cluster:
        yield cluster


def each(cluster: LocalCluster, ask: Callable[[Statistics, int], Any]) -> list[Any]:
    """Returns each bank's answer, or its `MixedQuestions`."""
    first = cluster.banks()[0].status().latest_published + 1

    def at_bank(bank: sealedsum.Bank, n: int) -> Any:
        try:
            return ask(Statistics(bank, round=first, wait=PATIENCE_S), n)
        except sealedsum.MixedQuestions as error:
            return error

    with ThreadPoolExecutor(3) as pool:
        return list(pool.map(at_bank, cluster.banks(), range(3)))


@pytest.mark.parametrize("form", FORMS)
def test_moments_match_columns(federation: LocalCluster, form: str) -> None:
    forms = [FORMS[form], FORMS[form], FORMS["DataFrame"]]
    found = each(federation, lambda statistics, n: statistics.moments(forms[n](TABLES[n])))
    for moments, order in zip(found, ORDERS, strict=True):
        assert_allclose(moments.mean, POOLED[order].mean(), rtol=1e-12)
        assert_allclose(moments.deviation, POOLED[order].std(ddof=0), rtol=1e-9)


def test_quantiles_match_columns(federation: LocalCluster) -> None:
    found = each(federation, lambda statistics, n: statistics.quantiles(TABLES[n], [0, 1]))
    for quantiles, order in zip(found, ORDERS, strict=True):
        assert_array_equal(quantiles, [POOLED[order].min(), POOLED[order].max()])


@pytest.mark.parametrize(
    "edges",
    [
        lambda order: [EDGES[name] for name in order],
        lambda _: EDGES,
        lambda _: pd.DataFrame(EDGES),
        lambda _: pd.DataFrame(EDGES).T,
    ],
)
def test_histograms_match_columns_and_edges(federation: LocalCluster, edges: Callable[[Any], Any]) -> None:
    found = each(federation, lambda statistics, n: statistics.histogram(TABLES[n], edges(ORDERS[n])))
    for counts, order in zip(found, ORDERS, strict=True):
        assert_array_equal(counts, [np.histogram(POOLED[name], EDGES[name])[0] for name in order])


@pytest.mark.parametrize("labels", [["card", "cash", "wire"], [0, 1, 2], [("a", 1), ("a", 10), ("b", 1)]])
def test_sums_match_categories(federation: LocalCluster, labels: list[Any]) -> None:
    """`value_counts` lists the most common first, which is another at each bank."""
    rows = [pd.Series(labels + [labels[n]] * 10**n) for n in range(3)]
    counts, total = [own.value_counts() for own in rows], pd.concat(rows).value_counts().to_dict()
    for form in (pd.Series, dict):
        found = each(federation, lambda statistics, n: statistics.sum(form(counts[n])))  # noqa: B023
        for sums, own in zip(found, counts, strict=True):
            assert sums.tolist() == [total[label] for label in own.index]


def test_sums_match_both_axes(federation: LocalCluster) -> None:
    table = pd.DataFrame([[1, 2], [30, 40]], ["north", "south"], ["fraud", "honest"])
    nested = {"south": {"honest": 40, "fraud": 30}, "north": {"fraud": 1, "honest": 2}}
    own = [table, table[::-1], nested]
    found = each(federation, lambda statistics, n: statistics.sum(own[n]).tolist())
    assert found == [[[3, 6], [90, 120]], [[90, 120], [3, 6]], [[120, 90], [6, 3]]]


def test_averages_match_labels(federation: LocalCluster) -> None:
    recall = pd.Series({"fraud": 0.25, "honest": 1.0})
    own = [recall, recall[::-1], recall / 2]
    found = each(federation, lambda s, n: s.averages(pd.Series({"loss": n, "recall": own[n]}), 1 + n // 2))
    assert [one["recall"] for one in found] == [[0.1875, 0.75], [0.75, 0.1875], [0.1875, 0.75]]
    assert found[0]["loss"] == 1.25


def test_scores_match_rows(federation: LocalCluster) -> None:
    table = pd.DataFrame({"label": [0, 0, 1], "score": [0.1, 0.2, 0.9]}, [7, 5, 9])
    scores = [table.score, table.score[::-1], pd.Series(table.score.to_numpy())]
    assert each(federation, lambda s, n: s.scores(table.label, scores[n]).roc_auc) == [1, 1, 1]
    truth = pd.DataFrame({"fraud": [1, 0], "honest": [0, 1]})
    guesses = [truth * 0.9, truth[["honest", "fraud"]] * 0.9, truth.to_numpy() * 0.9]
    assert each(federation, lambda s, n: s.scores(truth, guesses[n]).roc_auc) == [1, 1, 1]


CROSSED = pd.crosstab(pd.Series([0, 0, 1], name="truth"), pd.Series([0, 1, 1], name="guess"))


@pytest.mark.parametrize(
    ("call", "usual", "other"),
    [
        ("moments", TABLES[0], TABLES[0].rename(columns={"age": "years"})),
        ("moments", TABLES[0], TABLES[1].to_numpy()),
        ("moments", TABLES[0].age, TABLES[0].amount),
        ("sum", {"card": 1, "cash": 2}, {"card": 1, "wire": 2}),
        ("sum", CROSSED, CROSSED.T),
        ("sum", [CROSSED[0], CROSSED[1]], [CROSSED[1], CROSSED[0]]),
    ],
)
def test_other_labels_give_no_answer(federation: LocalCluster, call: str, usual: Any, other: Any) -> None:
    found = each(federation, lambda statistics, n: getattr(statistics, call)(usual if n else other))
    assert [type(one) for one in found] == [sealedsum.MixedQuestions] * 3


def test_labels_that_cannot_be_matched_are_refused_at_the_bank(federation: LocalCluster) -> None:
    statistics, rows = Statistics(federation.banks()[0], round=1000, wait=0), pd.Series([0, 1])
    point = namedtuple("point", "x y")
    questions: dict[str, Callable[[], Any]] = {
        '"age" appears twice': lambda: statistics.moments(TABLES[0][["age", "age"]]),
        "different labels": lambda: statistics.moments([point(1, 2), {"x": 1, "z": 2}]),  # type: ignore[arg-type]
        "different kinds": lambda: statistics.moments({"n": [1], "took": np.array([1], "m8[s]")}),
        "labels of the columns": lambda: statistics.histogram(TABLES[0], dict.fromkeys("abc", (0, 1))),
        "different indexes": lambda: statistics.scores(rows, rows[::-1]),
    }
    for why, ask in questions.items():
        with pytest.raises(sealedsum.BadUpdate, match=why):
            ask()


def test_a_databases_rows_are_matched_by_their_names() -> None:
    database = sqlite3.connect(":memory:")
    database.row_factory = sqlite3.Row
    for query in "select 1 as frauds, 20 as cards", "select 20 as cards, 1 as frauds":
        rows = database.execute(query).fetchall()
        one, (columns, table) = _labels.read(rows[0]), _labels.read_rows(rows * 3)
        assert one.sort(one.values).tolist() == [20, 1]
        assert [columns[i].tolist() for i in table.sort(table.values)] == [[20] * 3, [1] * 3]


def test_labels_that_a_library_has_dropped_are_refused() -> None:
    frame = pd.DataFrame({"card fraud": [1], "wire fraud": [2]})
    with pytest.raises(sealedsum.BadUpdate, match="has lost its name"):
        _labels.read_rows(list(frame.itertuples(index=False)))
    with pytest.raises(sealedsum.BadUpdate, match="would be summed"):
        _labels.check_is_no_tally(pl.Series("region", [1, 2, 2]).value_counts())
    _labels.check_is_no_tally(pl.DataFrame({"fraud": [0, 1]}).select(pl.col("fraud").sum(), pl.len()))
