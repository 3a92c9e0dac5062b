"""The federation's statistics are those of the pooled rows."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from statistics import pstdev
from typing import Any, TypeVar

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from numpy.typing import NDArray

import sealedsum
from sealedsum import Statistics
from sealedsum._command import run
from sealedsum._metrics import Reporter
from support import PATIENCE_S, eventually, make_base

T = TypeVar("T")


def make_rows(count: int) -> NDArray[np.float64]:
    """Columns of very different sizes, with heavy tails, ties, missing values and none at all."""
    random = np.random.default_rng(count)
    columns = [
        random.lognormal(10, 2, count),
        random.normal(-3e-6, 1e-6, count),
        random.poisson(count % 7, count),
        np.where(random.random(count) < 0.3, np.nan, random.normal(0, 1, count)),
        random.normal(1.7e9, 1e7, count),
        np.zeros(count),
        np.full(count, np.nan),
    ]
    return np.column_stack(columns)


ROWS = [make_rows(count) for count in (100_000, 900, 51, 0)]
POOLED = np.vstack(ROWS)


@pytest.fixture(scope="module")
def federation() -> Iterator[sealedsum.LocalCluster]:
    with sealedsum.local_cluster(Statistics.layout(), banks=len(ROWS), retain_rounds=50) as cluster:
        yield cluster


def together(cluster: sealedsum.LocalCluster, ask: Callable[[Statistics, int], T]) -> T:
    """Has every bank ask at once, and returns the answer that they all got."""
    first = cluster.banks()[0].status().latest_published + 1
    banks = [Statistics(bank, round=first, wait=PATIENCE_S) for bank in cluster.banks()]
    with ThreadPoolExecutor(len(banks)) as pool:
        answers = list(pool.map(ask, banks, range(len(banks))))
    for answer in answers:
        np.testing.assert_equal(
            getattr(answer, "__dict__", answer), getattr(answers[0], "__dict__", answers[0])
        )
    return answers[0]


def test_means_and_deviations(federation: sealedsum.LocalCluster) -> None:
    moments = together(federation, lambda statistics, bank: statistics.moments(ROWS[bank]))
    assert_array_equal(moments.count, (~np.isnan(POOLED)).sum(0))
    mean, deviation = np.nanmean(POOLED[:, :-1], 0), np.nanstd(POOLED[:, :-1], 0)
    assert (np.abs(moments.mean[:-1] - mean) <= 1e-7 * deviation).all()
    assert_allclose(moments.deviation[:-1], deviation, rtol=1e-5)
    assert np.isnan([moments.mean[-1], moments.deviation[-1]]).all()


def test_histograms(federation: sealedsum.LocalCluster) -> None:
    edges = [-np.inf, -1, 0, 1, 5, 1e5]
    counts = together(federation, lambda statistics, bank: statistics.histogram(ROWS[bank], edges))
    assert_array_equal(counts, [np.histogram(column[~np.isnan(column)], edges)[0] for column in POOLED.T])
    counts = together(federation, lambda statistics, bank: statistics.histogram(ROWS[bank][:, 2], edges))
    assert_array_equal(counts, np.histogram(POOLED[:, 2], edges)[0], strict=True)


def test_quantiles(federation: sealedsum.LocalCluster) -> None:
    q = [0, 0.01, 0.25, 0.5, 0.999, 1]
    found = together(federation, lambda statistics, bank: statistics.quantiles(ROWS[bank], q))
    expected = np.nanquantile(POOLED[:, :-1], q, axis=0, method="inverted_cdf")
    assert_allclose(found[:, :-1], expected, rtol=1 / 2048)
    assert_array_equal(found[:, 2], expected[:, 2])
    assert np.isnan(found[:, -1]).all()


def test_curves(federation: sealedsum.LocalCluster) -> None:
    random = np.random.default_rng(0)
    labels = [random.random(len(rows)) < 0.01 for rows in ROWS]
    scores = [1 / (1 + np.exp(-random.normal(3 * y - 6, 1.5))) for y in labels]
    found = together(federation, lambda statistics, bank: statistics.scores(labels[bank], scores[bank]))

    truth, values = np.concatenate(labels), np.concatenate(scores)
    frauds, others = np.sort(values[truth]), np.sort(values[~truth])
    assert_array_equal(found.true_positives, len(frauds) - np.searchsorted(frauds, found.thresholds))
    assert_array_equal(found.false_positives, len(others) - np.searchsorted(others, found.thresholds))
    assert found.roc_auc == pytest.approx(np.searchsorted(others, frauds).mean() / len(others), abs=1e-4)
    caught = np.arange(len(frauds), 0, -1)
    precisions = caught / (caught + len(others) - np.searchsorted(others, frauds))
    assert found.average_precision == pytest.approx(precisions.mean(), abs=2e-3)


def test_metrics_are_averaged_unless_too_few_banks_have_them(federation: sealedsum.LocalCluster) -> None:
    def ask(statistics: Statistics, bank: int) -> dict[str, Any]:
        rare = 0.5 if bank < 2 else np.nan
        return statistics.averages({"loss": bank, "pair": [1, bank or np.nan], "rare": rare}, 10 * (bank + 1))

    averages = together(federation, ask)
    assert (averages["loss"], averages["pair"]) == (2, [1, pytest.approx(20 / 9)])
    assert np.isnan(averages["rare"])


@pytest.mark.usefixtures("readable_mixes")
def test_a_bank_that_asks_another_question_is_noticed_and_not_exposed(
    federation: sealedsum.LocalCluster,
) -> None:
    def ask(statistics: Statistics, bank: int) -> None:
        with pytest.raises(sealedsum.MixedQuestions):
            statistics.sum(np.full(1000 if bank == 0 else 3, 77))

    together(federation, ask)
    published = federation.banks()[1].fetch().tensors["cells"]
    assert np.abs(published[10:1000] - 77).min() > 1000


def test_banks_that_start_again_do_not_ask_their_first_question_in_a_later_round(
    federation: sealedsum.LocalCluster,
) -> None:
    """One node can end the banks' programs with a false refusal, and must not mix a round by that."""
    with pytest.raises(TypeError, match="round"):
        Statistics(federation.banks()[0])  # type: ignore[call-arg]

    def ask(statistics: Statistics, bank: int) -> int:
        first = statistics.round
        statistics.sum(1, name="banks")
        if bank > 0:
            statistics = Statistics(statistics.bank, round=first, wait=PATIENCE_S)
            assert statistics.sum(1, name="banks") == len(ROWS)
        return int(statistics.sum(100 * bank, name="losses"))

    assert together(federation, ask) == 600


def test_a_program_that_starts_again_reads_the_earlier_answers(federation: sealedsum.LocalCluster) -> None:
    def ask(statistics: Statistics, bank: int) -> int:
        assert statistics.sum(bank) == 6 and statistics.manifest
        return statistics.manifest.round

    again = Statistics(federation.banks()[0], round=together(federation, ask))
    with pytest.raises(sealedsum.Duplicate):
        again.sum(1000)
    assert again.sum(0) == 6


def test_a_late_bank_gets_the_answer_and_sends_its_own_nowhere_else() -> None:
    with sealedsum.local_cluster(Statistics.layout(), banks=4, quorum=3, deadline=1, holders=4) as cluster:
        *others, late = (
            Statistics(bank, round=1, wait=PATIENCE_S, allow_missing=True) for bank in cluster.banks()
        )
        with ThreadPoolExecutor(3) as pool:
            assert list(pool.map(lambda statistics: int(statistics.sum(5)), others)) == [15] * 3
        assert late.sum(5) == 15
        assert late.bank.status().receipts == 0

        # Key holders may have unmasked an abandoned round, so the same answer must be known again.
        eventually(lambda: late.bank.status().open_round == 2)
        with pytest.raises(sealedsum.NotPublished):
            Statistics(late.bank, round=2, wait=0.1, new_rows=True).sum(8)
        run("round", "abandon", f"--kit={cluster.operator_kit}", "--round=2", "--reason=a test")
        with pytest.raises(sealedsum.AlreadySent):
            Statistics(late.bank, round=3, wait=PATIENCE_S, new_rows=True).sum(8)


def test_mistakes_are_refused_before_anything_is_sent(federation: sealedsum.LocalCluster) -> None:
    statistics = Statistics(federation.banks()[0], round=1)
    mistakes: dict[str, Callable[[], object]] = {
        "takes 40002 cells": lambda: statistics.sum(np.zeros(20_000, np.int64)),
        "coarser unit": lambda: statistics.sum(2**50),
        "send int64": lambda: statistics.sum(1.5),
        "infinity": lambda: statistics.moments([1, np.inf]),
        "edges must rise": lambda: statistics.histogram([1], [2, 1]),
        "from 0 to 1": lambda: statistics.quantiles([1], 50),
        "apply a sigmoid": lambda: statistics.scores([0, 1], [-2.5, 3]),
        "label of 0 or 1": lambda: statistics.scores([-1, 1], [0.1, 0.9]),
    }
    for problem, mistake in mistakes.items():
        with pytest.raises(ValueError, match=problem):
            mistake()
    assert statistics.bank.status().receipts == 0
    federation.add_model("weights", make_base(0))
    with pytest.raises(sealedsum.BadRequest, match="is averaged"):
        Statistics(federation.banks("weights")[0], round=1)


def test_banks_that_have_heard_of_different_bounds_get_the_right_answers(
    federation: sealedsum.LocalCluster,
) -> None:
    # One operator can change the bound, and a program keeps the one that it started with.
    def ask(statistics: Statistics, bank: int) -> list[float]:
        if bank:
            statistics.bank.bound = 2**24
        loss = statistics.averages({"loss": bank - 0.75}, 1000)["loss"]
        return [loss, float(statistics.moments(ROWS[bank][:, 0]).mean)]

    assert_allclose(together(federation, ask), [0.75, POOLED[:, 0].mean()], rtol=1e-6)


def test_masked_values_are_missing(federation: sealedsum.LocalCluster) -> None:
    column: Any = np.ma.masked_equal([1, 2, 3, -999], -999)
    moments = together(federation, lambda statistics, _: statistics.moments(column))
    assert (int(moments.count), float(moments.mean)) == (3 * len(ROWS), 2)
    counts = together(federation, lambda statistics, _: statistics.histogram([column], [-np.inf, np.inf]))
    assert counts.ravel().tolist() == [len(ROWS)] * 3 + [0]
    found = together(federation, lambda statistics, _: statistics.averages({"loss": column}, 1))
    assert_array_equal(found["loss"], [1, 2, 3, np.nan])


def test_dates_and_durations_are_seconds_whatever_unit_each_bank_has(
    federation: sealedsum.LocalCluster,
) -> None:
    months = np.array(["1969-12", "2026-01", "NaT", "2026-03", "2026-08"], "datetime64[M]")
    dates = [months.astype(f"datetime64[{unit}]") for unit in ("M", "D", "250ms", "ns")]
    since = [own - np.datetime64("1970-01-01") for own in dates]
    seconds = months[~np.isnat(months)].astype("datetime64[s]").astype(np.float64)
    for rows in dates, since:

        def ask(statistics: Statistics, bank: int, rows: Any = rows) -> Any:
            own = rows[bank]
            moments, median = statistics.moments(own), statistics.quantiles(own, 0.5)
            counts = [statistics.histogram(own, edges) for edges in (own[[0, 1, 3]], [-np.inf, 0, np.inf])]
            return [moments.count, moments.mean, moments.deviation], median, counts

        moments, median, counts = together(federation, ask)
        assert_allclose(moments, [16, seconds.mean(), seconds.std()], rtol=1e-12)
        assert_allclose(median, seconds[1], rtol=1 / 2048)
        assert_array_equal(counts, [[4, 8], [4, 12]])


def test_no_nanosecond_of_a_date_is_lost(federation: sealedsum.LocalCluster) -> None:
    days = np.datetime64("2026-01-01") + np.arange(3)
    times = days[1] + np.array([-1, 0, 1, 500], "timedelta64[ns]")
    rows: Any = np.ma.masked_array(times, [False, False, False, True])
    assert together(federation, lambda s, _: s.histogram(rows, days)).tolist() == [4, 8]
    assert together(federation, lambda s, _: s.histogram(rows, days[:2])).tolist() == [8]
    waits = np.array([1100], "timedelta64[ms]")
    assert together(federation, lambda s, _: s.histogram(waits, [0, 1.1, 2])).tolist() == [0, 4]
    moments = together(federation, lambda s, _: s.moments(rows))
    assert_allclose(moments.deviation, np.std([-1e-9, 0, 1e-9]), rtol=1e-5)


@pytest.mark.parametrize("kind", ["timedelta64[D]", "timedelta64[s]", "timedelta64[ms]", "datetime64[M]"])
def test_a_quantile_of_a_few_whole_units_is_exact(federation: sealedsum.LocalCluster, kind: str) -> None:
    rows = np.array([-4095, -31, 0, 7, 30, 673, 2049, 4095], kind)
    found = together(federation, lambda s, bank: s.quantiles(rows[bank :: len(ROWS)], np.arange(1, 9) / 8))
    assert_allclose(found, rows.astype(kind[: kind.index("[")] + "[ms]").astype(np.int64) / 1000, rtol=1e-15)


@pytest.mark.parametrize("unit", ["s", "as"])
def test_times_that_one_float_cannot_tell_apart_are_counted_exactly(
    federation: sealedsum.LocalCluster, unit: str
) -> None:
    rows = (4 * 10**17 + np.arange(6)).astype(f"timedelta64[{unit}]")
    assert together(federation, lambda s, _: s.histogram(rows, rows[[1, 2, 4]])).tolist() == [4, 12]


def test_a_tiny_deviation_is_right(federation: sealedsum.LocalCluster) -> None:
    """The columns differ only in their last bits, are tiny, or are constant."""
    steps = np.array([0, 1, 1, 0, 0, 0, 3, 1, 1, 1, 2])
    columns = [x + steps * np.spacing(x) for x in (1e-8, 0.1, 1.7e9)] + [1e-15 + steps * 3e-18]
    rows = np.column_stack([*columns, np.full(len(steps), 0.1), 0 * steps])
    found = together(federation, lambda s, bank: s.moments(rows[bank :: len(ROWS)]))
    assert_allclose(found.deviation, [pstdev(column) for column in rows.T.tolist()], rtol=1e-6)
    times = (19 * 10**17 + steps).astype("timedelta64[as]")
    found = together(federation, lambda s, bank: s.moments(times[bank :: len(ROWS)]))
    assert_allclose(found.deviation, steps.std() * 1e-18, rtol=1e-6)


@pytest.mark.parametrize("step", [1e-20, 1e-23, 1e-29])
def test_a_deviation_too_fine_to_measure_is_refused(federation: sealedsum.LocalCluster, step: float) -> None:
    def ask(statistics: Statistics, bank: int) -> None:
        with pytest.raises(sealedsum.BadUpdate, match="every bank scale"):
            statistics.moments([1e-15 + bank * step])

    together(federation, ask)


def test_dates_are_not_summed_with_numbers(federation: sealedsum.LocalCluster) -> None:
    def ask(statistics: Statistics, bank: int) -> None:
        with pytest.raises(sealedsum.MixedQuestions):
            statistics.moments(DATES if bank else [20454])

    together(federation, ask)


DATES = np.array(["2026-01-01", "NaT"], "datetime64[D]")
MASKED = np.ma.masked_equal([1, 0], 0)
WOULD_BE_MISREAD: dict[str, Callable[[Statistics], object]] = {
    "months, which have no fixed length": lambda s: s.moments(np.array([1], "timedelta64[M]")),
    "durations with no unit": lambda s: s.quantiles(np.array([1], "timedelta64"), 0.5),
    "dates as edges of durations": lambda s: s.histogram(DATES - DATES[0], DATES[[0, 0]]),
    "dates among numbers": lambda s: s.quantiles(np.array([0.5, np.datetime64(1, "ns")], object), 0.5),
    "dates as edges": lambda s: s.histogram([1], DATES[[0, 0]]),
    "dates as scores": lambda s: s.scores([1], DATES[:1], [0, 1]),
    "complex numbers": lambda s: s.moments([1j]),
    "a masked term": lambda s: s.sum(MASKED),
    "a masked label": lambda s: s.scores(MASKED, [0.5, 0.5]),
    "a masked score": lambda s: s.scores([0, 1], MASKED),
    "a masked update": lambda s: s.bank.submit({"cells": MASKED.repeat(8000)}, round=s.round),
    "a weight with a fraction": lambda s: s.averages({"loss": 1}, 1.9),  # type: ignore[arg-type]
    "a negative weight": lambda s: s.averages({"loss": 1}, -1),
    "a huge weight": lambda s: s.averages({"loss": 1}, 2**48),
}


@pytest.mark.parametrize("case", WOULD_BE_MISREAD)
def test_what_would_be_misread_is_refused(federation: sealedsum.LocalCluster, case: str) -> None:
    def ask(statistics: Statistics, _: int) -> None:
        with pytest.raises(sealedsum.BadUpdate):
            WOULD_BE_MISREAD[case](statistics)

    published = federation.banks()[0].status().latest_published
    together(federation, ask)
    status = federation.banks()[0].status()
    assert (status.latest_published, status.receipts) == (published, 0)


def test_an_infinite_metric_is_not_averaged_away(federation: sealedsum.LocalCluster) -> None:
    found = together(federation, lambda s, bank: s.averages({"loss": [1, bank or np.inf]}, 10))
    assert_array_equal(found["loss"], [1, np.nan])


def test_a_share_that_no_float_can_hold_is_taken_as_meant(federation: sealedsum.LocalCluster) -> None:
    values = np.arange(1, 101)
    found = together(federation, lambda s, bank: s.quantiles(values[bank :: len(ROWS)], values / 100))
    assert_array_equal(found, values)


def test_values_beyond_the_range_do_not_matter_unless_the_answer_is(
    federation: sealedsum.LocalCluster,
) -> None:
    column = [-np.inf, -1e40, -1e-50, 0, 1e-50, 3, 1e40, np.inf]
    found = together(federation, lambda statistics, _: statistics.quantiles(column, [0, 0.5, 0.75, 1]))
    assert_array_equal(found, [-np.inf, 0, 3, np.inf])
    assert together(federation, lambda s, bank: s.moments([2 if bank else 1e-30])).mean == 1.5


@pytest.mark.parametrize(("size", "call"), [(1e-50, "quantiles"), (-1e40, "quantiles"), (1e-23, "moments")])
def test_an_answer_beyond_the_range_is_refused_at_every_bank(
    federation: sealedsum.LocalCluster, size: float, call: str
) -> None:
    def ask(statistics: Statistics, bank: int) -> None:
        with pytest.raises(sealedsum.BadUpdate, match="every bank scale"):
            statistics.moments([size * bank]) if call == "moments" else statistics.quantiles([size], 0.5)

    together(federation, ask)


def test_a_sites_weight_with_a_fraction_gives_no_average_and_holds_up_no_other_site(
    federation: sealedsum.LocalCluster,
) -> None:
    reporters = [Reporter(bank, PATIENCE_S) for bank in federation.banks()]
    round = reporters[0].open_round()
    for reporter, weight in zip(reporters, [1.9, 1, 1, 1], strict=True):
        assert (shapes := reporter.send(round, {"loss": weight}, weight, "evaluation"))
    assert np.isnan(reporters[1].averages(round, shapes, "evaluation")["loss"])
