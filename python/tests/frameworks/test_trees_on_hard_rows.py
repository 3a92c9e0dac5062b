"""Trees on rows like those of fraud teams: rare labels, heavy tails, many categories, and mistakes."""

import json

import numpy as np
import pandas as pd
import pytest
import xgboost
from sklearn.metrics import average_precision_score, roc_auc_score

from played_cluster import PlayedCluster, at_each, train_together
from sealedsum import BadUpdate, MixedQuestions, Terms
from sealedsum.trees import _boosting, _scales, layout, train

BINARY = {"objective": "binary:logistic"}


@pytest.fixture
def banks(tmp_path):
    return PlayedCluster(tmp_path, 3, layout(6)).banks


def normal(count, seed, columns="abcd"):
    random = np.random.default_rng(seed)
    return pd.DataFrame(random.normal(size=(count, len(columns))), columns=list(columns)), random


def matrix(x, y=None, weight=None):
    return xgboost.DMatrix(x, y, weight=weight, enable_categorical=True, nthread=1)


def gap(banks, params, table, count, rounds, weight=None):
    """Returns the precision-recall area on new rows, less that of XGBoost on the pooled rows."""
    (x, y), (new, answers) = table(count, 1), table(150_000, 2)
    more = {} if weight is None else {"weight": weight}
    ours = train_together(banks, params, x, y, num_boost_round=rounds, **more)
    theirs = xgboost.train(params | {"nthread": 1}, matrix(x, y, weight), rounds)
    own, other = (average_precision_score(answers, one.inplace_predict(new)) for one in (ours, theirs))
    assert other > 0.1
    return own - other


def smallest_leaf(model, x):
    trees = json.loads(model.save_raw("json"))["learner"]["gradient_booster"]["model"]["trees"]
    places = model.predict(matrix(x), pred_leaf=True).astype(int).T
    leaves = [np.less(tree["left_children"], 0) for tree in trees]
    return min(
        np.bincount(own, minlength=len(are))[are].min() for own, are in zip(places, leaves, strict=True)
    )


def test_no_step_overshoots_with_rare_fraud(banks):
    def table(count, seed):
        x, random = normal(count, seed)
        y = random.random(count) < 0.001
        return x + np.outer(y, [4.5, -3, 1, 0]), y

    model, (new, answers) = (
        train_together(banks, BINARY, *table(250_000, 1), num_boost_round=15),
        table(150_000, 2),
    )
    assert average_precision_score(answers, model.inplace_predict(new)) > 0.9


@pytest.mark.parametrize("rate", [0.0005, 0.05])
def test_a_leaf_may_have_a_hundred_rows_and_never_has_under_forty_at_any_rate_of_fraud(banks, rate):
    x, random = normal(80_000, 1)
    x["listed"], x["tiny"] = x.index < 100, (x.index >= 100) & (x.index < 130)
    y = random.random(len(x)) < np.where(x.listed | x.tiny, 0.6, rate)
    model = train_together(banks, BINARY, x, y, num_boost_round=25)
    assert model.inplace_predict(x[x.listed]).mean() > 0.4
    assert smallest_leaf(model, x) >= 40


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 698: no leaf may have so few rows")
def test_frauds_among_under_forty_rows_are_found(banks):
    def table(count, seed):
        x, random = normal(count, seed)
        x["listed"] = x.index % 700 == 0
        return x, random.random(count) < np.where(x.listed, 0.9, 0.01 * np.exp(x.a))

    x, y = table(20_000, 1)
    assert train_together(banks, BINARY, x, y, num_boost_round=20).inplace_predict(x[x.listed]).mean() > 0.5


@pytest.mark.parametrize(("params", "least"), [({}, 40), ({"min_child_weight": 150}, 150)])
def test_noise_makes_no_leaf_seem_large_enough(banks, params, least):
    x, random = normal(20_000, 1)
    y = 3 * x.a + 3 * x.b * x.c + random.normal(size=len(x))
    assert smallest_leaf(train_together(banks, params, x, y, num_boost_round=25), x) >= least


@pytest.mark.parametrize("kind", ["one heavy row", "a heavy tail", "a heavy class"])
def test_heavy_weights_do_not_drown_the_other_rows(banks, kind):
    def table(count, seed):
        x, random = normal(count, seed)
        return x, random.logistic(size=count) < 2.5 * (x.a + x.b * (x.c > 0)) - 8

    y = table(30_000, 1)[1].to_numpy()
    weight = {
        "one heavy row": np.where(np.arange(len(y)) == y.argmin(), 1e5, 1),
        "a heavy tail": np.random.default_rng(0).lognormal(0, 3, len(y)),
        "a heavy class": np.where(y, 40.0, 1),
    }[kind]
    assert gap(banks, BINARY | {"eta": 0.1}, table, len(y), 40, weight) > -0.02


def test_one_large_label_does_not_drown_the_other_rows(banks):
    x, random = normal(20_000, 1)
    y = 20 * x.a + 30 * (x.b > 0) + random.normal(0, 5, len(x))
    model = train_together(banks, {}, x, y.mask(y.index == 0, 1e7), num_boost_round=30)
    assert np.median(np.abs(model.inplace_predict(x) - y)) < 4.5


@pytest.mark.parametrize(
    ("count", "label", "base_score"), [(1, 1e9, None), (30, 99_999, None), (30, 99_999, 500)]
)
def test_placeholders_among_the_labels_do_not_spoil_a_robust_regression(banks, count, label, base_score):
    x, random = normal(6000, 1)
    y = 3 * x.a + random.normal(0, 0.5, len(x))
    params = {"objective": "reg:pseudohubererror", "max_depth": 3, "base_score": base_score}
    model = train_together(banks, params, x, y.mask(y.index < count, label), num_boost_round=50)
    assert np.abs(model.inplace_predict(x) - y).mean() < 0.6


def test_the_noise_of_unfinished_trees_does_not_feed_on_itself(banks):
    x, random = normal(20_000, 1)
    x["shop"] = pd.Categorical.from_codes(codes := random.integers(0, 300, len(x)), range(300))
    y, weight = 100 * (x.a + x.b * (x.c > 0) + np.sin(7 * codes)), random.lognormal(0, 2, len(x))
    model = train_together(banks, {"eta": 1}, x, y, weight=weight, num_boost_round=60)
    assert np.std(model.inplace_predict(x) - y) < 0.5 * y.std()


def test_hundreds_of_light_categories_are_ranked(banks):
    def table(count, seed):
        x, random = normal(count, seed, "ab")
        codes = random.integers(0, 300, count)
        x["shop"] = pd.Categorical.from_codes(codes, range(300))
        return x, random.logistic(size=count) < 6 * (codes % 10 == 3) + 2 * x.a - 10

    assert gap(banks, BINARY | {"eta": 0.2}, table, 90_000, 30) > -0.02


@pytest.mark.parametrize("slope", [-1, 1])
@pytest.mark.parametrize("risk", [0.01, 0.5])
def test_a_monotone_column_parts_off_its_missing_values_on_either_side(banks, slope, risk):
    random = np.random.default_rng(0)
    count = np.where(random.random(20_000) < 0.2, np.nan, random.integers(0, 3, 20_000))
    x, y = pd.DataFrame({"count": count}), random.random(len(count)) < np.where(np.isnan(count), risk, 0.2)
    params = BINARY | {"max_depth": 2, "monotone_constraints": (slope,)}
    predicted = train_together(banks, params, x, y, num_boost_round=20).inplace_predict(x)
    np.testing.assert_allclose(predicted, np.where(np.isnan(count), risk, 0.2), atol=0.025)


def test_the_areas_see_the_smallest_steps(banks):
    (x, random), (new, _), reports = normal(9000, 1), normal(9000, 2), []
    y, answers = (one.a + random.normal(size=len(one)) > 1 for one in (x, new))
    params = BINARY | {"eta": 0.001, "max_depth": 3, "eval_metric": "auc"}
    model = train_together(
        banks, params, x, y, num_boost_round=2, valid=(new, answers), progress=reports.append
    )
    assert reports[-1].scores["auc"] == pytest.approx(
        roc_auc_score(answers, model.inplace_predict(new)), abs=2e-3
    )


@pytest.mark.parametrize(("eta", "lag"), [(0.3, 3), (1 / 128, 12)])
def test_early_stopping_by_an_area_waits_for_the_trees_that_grow_side_by_side(banks, eta, lag):
    x, reports = normal(3000, 1)[0].assign(a=lambda x: x.a > 0), []
    params = BINARY | {"max_depth": 3, "eval_metric": "auc", "eta": eta}
    options = {"valid": (x, x.a), "early_stopping_rounds": 2, "progress": reports.append}
    assert train_together(banks, params, x, x.a, **options).num_boosted_rounds() == 1
    assert reports[-1].rounds == 1 + 2 + lag


def test_more_rows_than_a_cell_can_count(tmp_path, monkeypatch):
    """A real cell has at least 24 bits, so this gives the masks' arithmetic fewer."""
    from sealedsum.trees._masks import Sums

    tell, x = Sums.tell, normal(100_000, 1, "a")[0]

    def narrow(sums, cells):
        totals = tell(sums, cells)
        if sums.finished == 2:  # The roll call is over.
            sums.limit, sums._digit_bits, sums.real_cells = 2**15, 13, 18
        return totals

    monkeypatch.setattr(Sums, "tell", narrow)
    model = train_together(PlayedCluster(tmp_path, 3).banks, BINARY, x, x.a > 1, num_boost_round=1)
    assert json.loads(model.get_dump(dump_format="json")[0])["split_condition"] == pytest.approx(1, abs=0.06)


@pytest.mark.parametrize("labels", [list("京津沪渝冀豫云辽黑湘皖鲁"), ["да", "но", "он", "мы", "вы", "ты"]])
def test_labels_of_any_script_stay_apart(banks, labels):
    codes = np.arange(6000) // 3 % len(labels)
    x = pd.DataFrame({"region": pd.Categorical.from_codes(codes, labels)})
    model = train_together(banks, {"eta": 0.5}, x, codes * 7 % 5, num_boost_round=15)
    np.testing.assert_allclose(model.predict(matrix(x)), codes * 7 % 5, atol=0.1)
    assert json.loads(model.attr("categories")) == {"region": labels}


def test_columns_with_two_levels_and_a_bank_with_empty_validation_arrays(banks):
    x = normal(1500, 1)[0].set_axis(pd.MultiIndex.from_product([["amount", "age"], ["mean", "max"]]), axis=1)
    y, valid = x["age", "max"], [(np.empty((0, 4)), np.empty(0)), (np.array([]), [])]
    models = at_each(banks, lambda bank, i: train(bank, {}, x, y, "j", 2, valid=[*valid, (x, y)][i]))
    assert all(np.corrcoef(model.predict(matrix(x)), y)[0, 1] > 0.9 for model in models)


@pytest.mark.parametrize(
    ("params", "columns", "why"),
    [
        ({"eta": 2.5}, "abcd", "raised the training loss.*eta below 2.5"),
        ({"gamma": 1e9}, "abcd", "could split.*lower gamma"),
        ({}, "e", "could split.*no column has two values"),
    ],
)
def test_every_member_is_told_why_a_job_has_no_model(banks, params, columns, why):
    x = normal(1500, 1)[0].assign(e=1)
    for _ in range(2):
        for error in at_each(banks, lambda bank, i: train(bank, params, x[list(columns)], x.a, "j", 3)):
            with pytest.raises(BadUpdate, match=why):
                raise error


def call_with_arrays(banks, tables, job="j", **options):
    names = ["amount", "age", "north", "south"]
    return at_each(
        banks,
        lambda bank, i: train(bank, {}, tables[i], tables[i].sum(1), job, 1, feature_names=names, **options),
    )


def customers(seed, count, is_north=True, age=45):
    random, north = np.random.default_rng(seed), np.full(count, is_north)
    return np.column_stack([random.lognormal(3, 1, count), random.normal(age, 12, count), north, ~north])


@pytest.mark.parametrize("count", [300, 30_000])
@pytest.mark.parametrize("order", [[1, 0, 2, 3], [1, 2, 0, 3]])
def test_an_array_with_swapped_columns_is_refused_and_can_be_put_right(tmp_path, count, order):
    banks = PlayedCluster(tmp_path, 3, quorum=2).banks
    tables, names = [customers(0, count), customers(1, 2000), customers(2, 2000)], [one.name for one in banks]
    for error in call_with_arrays(banks, [tables[0][:, order], *tables[1:]], members=names):
        assert isinstance(error, MixedQuestions) and "bank-0001's 'amount' looks like their 'age'" in str(
            error
        )
    assert all(isinstance(one, Terms) for one in call_with_arrays(banks[1:], tables[1:], members=names[1:]))
    assert all(isinstance(one, xgboost.Booster) for one in call_with_arrays(banks, tables, members=names))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 697: the counts are the same in either order"
)
def test_swapped_columns_with_one_distribution_are_refused(banks):
    tables, names = [normal(2000, seed)[0] for seed in range(3)], list("abcd")
    given = [tables[0][list("bacd")].to_numpy(), *(table.to_numpy() for table in tables[1:])]
    results = at_each(
        banks, lambda bank, i: train(bank, {}, given[i], tables[i].a, "j", 1, feature_names=names)
    )
    assert all(isinstance(result, MixedQuestions) for result in results)


def test_later_counts_of_the_gradients_show_no_single_row(banks, monkeypatch):
    x, counts, of = normal(3000, 1)[0], [], _scales.Scale.of
    monkeypatch.setattr(_scales.Scale, "of", lambda sizes: counts.append(sizes) or of(sizes))
    train_together(banks, {}, x, x.a.mask(x.index == 0, 1e4), num_boost_round=3)
    last = counts[-1].reshape(-1, _scales.STEPS)
    assert not last[:, _scales.EDGES > 100].any() and last[:, :400].std() > 1


def test_banks_with_other_customers_are_not_taken_for_swapped(banks):
    tables = [customers(0, 2000, is_north=False, age=20), customers(1, 2000), customers(2, 2000, age=70)]
    assert all(isinstance(model, xgboost.Booster) for model in call_with_arrays(banks, tables))


@pytest.mark.parametrize("seed", range(5))
def test_many_columns_of_one_family_are_not_taken_for_swapped(banks, seed):
    random, names = np.random.default_rng(seed), [f"v{i}" for i in range(30)]
    tables = [random.normal(random.normal(0, 0.5, 30), 1, (2000, 30)) for _ in banks]
    models = at_each(
        banks,
        lambda bank, i: train(
            bank, {"max_depth": 1}, tables[i], tables[i][:, 0], "j", 1, feature_names=names
        ),
    )
    assert all(isinstance(model, xgboost.Booster) for model in models)


def noises(monkeypatch, banks, work):
    """Returns the noise that each bank has added to the root's g, in units of the limit on one row."""
    found, with_noise = {}, _boosting.Trainer._with_noise

    def see(trainer, parts):
        sent = list(with_noise(trainer, parts))
        found.setdefault(len(trainer._rows.y), (sent[0] - parts[0].own)[:, 0] / parts[0].scale[0])
        return sent

    with monkeypatch.context() as patch:
        patch.setattr(_boosting.Trainer, "_with_noise", see)
        assert all(isinstance(model, xgboost.Booster) for model in at_each(banks, work))
    return found


def test_the_noise_is_whole_without_that_of_a_member_with_no_rows(banks, monkeypatch):
    x = normal(9000, 1, "abcdefghijklmnopqrstuvwxyz")[0]
    tables = [x[:0], x[:4000], x[4000:]]
    found = noises(monkeypatch, banks, lambda bank, i: train(bank, {}, tables[i], tables[i].a, "j", 1))
    assert min(found[4000].std(), found[5000].std()) > 0.9 and not found[0].any()


def test_a_member_that_hides_a_change_of_its_rows_gets_other_noise(tmp_path, monkeypatch):
    x = normal(9000, 1, "abcdefghijklmnopqrstuvwxyz")[0]
    tables, found = [x[:2000], x[2000:5000], x[5000:]], []
    monkeypatch.setattr("sealedsum.trees._rows.Rows.digest", lambda rows: bytes(len(rows.y)))
    for size in (1, 1e9):

        def work(bank, i, size=size):
            weight = np.full(len(tables[i]), size if i == 0 else 1)
            return train(bank, {}, tables[i], tables[i].a, "j", 1, weight=weight)

        found.append(noises(monkeypatch, PlayedCluster(tmp_path / str(size), 3).banks, work)[4000][:400])
    assert abs(np.corrcoef(*found)[0, 1]) < 0.2
