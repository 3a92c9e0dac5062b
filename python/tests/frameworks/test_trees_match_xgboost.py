"""The trees, against XGBoost's own. `make test-xgboost` runs these with its oldest and its newest release."""

import json
import pickle

import numpy as np
import pandas as pd
import pytest
import xgboost

import sealedsum
from played_cluster import PlayedCluster, train_together
from sealedsum.trees import _objectives, _settings

BINARY = {"objective": "binary:logistic"}
EXACT = {"noise": 0, "pipeline": False}
ROWS = 6000
XGBOOST = tuple(map(int, xgboost.__version__.split(".")[:2]))


@pytest.fixture
def banks(tmp_path):
    return PlayedCluster(tmp_path, 3).banks


def table(seed=0, rows=ROWS):
    """Has few distinct values, so that both trainers choose among the same splits."""
    random = np.random.default_rng(seed)
    x = pd.DataFrame(random.integers(-4, 5, (rows, 4)).astype(np.float32), columns=list("abcd"))
    shop, channel = random.integers(0, 9, rows), random.integers(0, 3, rows)
    signal = 0.3 * x.a - 0.15 * x.b * (x.c > 0) + np.sin(shop) + 0.5 * (channel == 1)
    x.loc[random.random(rows) < 0.15, "a"] = np.nan
    x.loc[(random.random(rows) < 0.3) & (signal > 0.5), "d"] = np.nan
    shop[random.random(rows) < 0.05] = -1
    x["shop"] = pd.Categorical.from_codes(shop, [f"shop {i}" for i in range(9)])
    x["channel"] = pd.Categorical.from_codes(channel, ["web", "card", "phone"])
    return x, signal.to_numpy(np.float64) + random.normal(size=rows)


def labels(objective, signal):
    if objective.startswith("multi"):
        return np.digitize(signal, [-0.5, 1.5])
    if objective in ("count:poisson", "reg:tweedie"):
        return np.floor(np.exp(signal / 2))
    return {
        "binary:logistic": signal > 1,
        "reg:logistic": 1 / (1 + np.exp(-signal)),
        "reg:gamma": np.exp(signal / 2),
    }.get(objective, signal)


def matrix(x, y=None, **more):
    return xgboost.DMatrix(x, y, enable_categorical=True, nthread=1, **more)


def pooled(params, x, y, rounds, weight=None, **more):
    """Since XGBoost 3.5, the default for `max_cat_to_onehot` is no limit."""
    return xgboost.train(
        {"nthread": 1, "max_cat_to_onehot": 4} | params, matrix(x, y, weight=weight), rounds, **more
    )


def usual_derivatives(params, y, weight):
    """XGBoost 3.5 takes other steps for some objectives. It is given ours, which the older releases check."""
    if XGBOOST <= (3, 2) or params["objective"] in ("binary:logistic", "reg:logistic", "reg:squarederror"):
        return None
    options = {"num_boost_round": 1, "early_stopping_rounds": None, "class_weight": None} | EXACT
    objective = _objectives.of(_settings.read(params, [], **options))
    return lambda now, _: [(one * weight).T for one in objective.derivatives(now.reshape(ROWS, -1).T, y)]


def margins(model, x):
    return model.predict(matrix(x), output_margin=True)


@pytest.mark.parametrize(
    "params",
    [
        BINARY,
        BINARY | {"scale_pos_weight": 3, "max_delta_step": 0.4},
        BINARY | {"monotone_constraints": {"a": 1, "b": 1, "c": -1}},
        BINARY | {"alpha": 4, "lambda": 20, "gamma": 3},
        BINARY | {"max_cat_threshold": 3},
        BINARY | {"max_cat_to_onehot": 20},
        {"objective": "multi:softprob", "num_class": 3},
        {"objective": "reg:squarederror"},
        {"objective": "reg:logistic"},
        {"objective": "reg:pseudohubererror", "huber_slope": 2},
        {"objective": "count:poisson", "max_delta_step": 0.7},
        {"objective": "reg:gamma"},
        {"objective": "reg:tweedie", "tweedie_variance_power": 1.3},
    ],
    ids=lambda params: " ".join(map(str, [params["objective"], *list(params)[1:]])),
)
def test_without_noise_or_pipeline_they_are_xgboosts_trees(banks, params):
    x, signal = table()
    y, weight = labels(params["objective"], signal), np.random.default_rng(1).uniform(0.5, 2, ROWS)
    params = params | {"max_depth": 3, "base_score": 0.5, "min_child_weight": 1}
    ours = train_together(banks, params, x, y, num_boost_round=4, weight=weight, **EXACT)
    theirs = pooled(params, x, y, 4, weight, obj=usual_derivatives(params, y, weight))
    np.testing.assert_allclose(margins(ours, x), margins(theirs, x), atol=1e-4)
    np.testing.assert_allclose(ours.predict(matrix(x)), theirs.predict(matrix(x)), atol=1e-3)


@pytest.mark.skipif(XGBOOST > (3, 2) or XGBOOST < (3, 1), reason="other releases have other rules for these")
@pytest.mark.parametrize(
    "params",
    [
        BINARY | {"alpha": 20, "max_delta_step": 1},
        BINARY | {"alpha": 20, "monotone_constraints": {"a": 1}},
        BINARY | {"scale_pos_weight": 7},
        *({"objective": name} for name in _objectives.BY_NAME if not name.startswith("multi")),
        {"objective": "multi:softprob", "num_class": 3},
    ],
    ids=str,
)
def test_they_also_have_xgboosts_first_margin_and_its_gain_with_alpha(banks, params):
    x, signal = table()
    y, params = labels(params["objective"], signal), params | {"max_depth": 3, "min_child_weight": 1}
    ours = train_together(banks, params, x, y, num_boost_round=3, **EXACT)
    np.testing.assert_allclose(ours.predict(matrix(x)), pooled(params, x, y, 3).predict(matrix(x)), atol=1e-3)


@pytest.mark.parametrize(
    ("objective", "metrics"),
    [
        ("binary:logistic", ["error", "auc", "aucpr", "logloss"]),
        ("multi:softmax", ["merror", "mlogloss"]),
        ("reg:squarederror", ["mae", "rmse"]),
        ("reg:pseudohubererror", ["mphe"]),
        ("count:poisson", ["poisson-nloglik"]),
        ("reg:gamma", ["gamma-deviance"]),
    ],
)
def test_the_defaults_do_as_well_as_xgboost_and_report_its_scores(banks, objective, metrics):
    (x, signal), (held_out, more) = table(), table(1)
    y, answers, reports = labels(objective, signal), labels(objective, more), []
    params = {"objective": objective, "max_depth": 4, "eval_metric": metrics, "eta": 0.2}
    params |= {"num_class": 3} if objective.startswith("multi") else {}
    ours = train_together(
        banks, params, x, y, num_boost_round=30, valid=(held_out, answers), progress=reports.append
    )

    def scores(model):
        model.set_param([("eval_metric", name) for name in metrics])
        return [float(part.split(":")[-1]) for part in model.eval(matrix(held_out, answers)).split()[1:]]

    assert sorted(report.rounds for report in reports) == sorted([*range(1, 31)] * 3)
    reported = [reports[-1].scores[name] for name in metrics]
    np.testing.assert_allclose(
        reported, scores(ours)[-len(metrics) :], atol=3e-3 if "auc" in metrics else 1e-5
    )
    assert reported[-1] < 1.02 * scores(pooled(params, x, y, 30))[-1]


def test_the_booster_is_saved_explained_and_trained_on(banks, tmp_path):
    x, signal = table()
    y = signal > 1
    model = train_together(banks, BINARY | {"max_depth": 4}, x, y, num_boost_round=10)
    assert type(model) is xgboost.Booster and model.feature_names == list(x)
    expected = margins(model, x)
    for name in ("model.json", "model.ubj"):
        model.save_model(tmp_path / name)
        assert np.array_equal(margins(xgboost.Booster(model_file=tmp_path / name), x), expected)
    assert np.array_equal(margins(pickle.loads(pickle.dumps(model)), x), expected)
    assert np.array_equal(model.inplace_predict(x, predict_type="margin"), expected)

    shap = model.predict(matrix(x), pred_contribs=True)
    np.testing.assert_allclose(shap.sum(1), expected, atol=1e-4)
    theirs = pooled(BINARY | {"max_depth": 4}, x, y, 10).predict(matrix(x), pred_contribs=True)
    np.testing.assert_allclose(np.abs(shap).mean(0)[:-1], np.abs(theirs).mean(0)[:-1], atol=0.1)
    assert set(model.get_score(importance_type="gain")) >= {"a", "d", "shop"}

    own = pooled(BINARY, x[::3], ~y[::3], 5, xgb_model=model)
    assert own.num_boosted_rounds() == 15
    assert np.array_equal(margins(own[:10], x), expected) and not np.allclose(margins(own, x), expected)


def test_early_stopping_keeps_the_trees_up_to_the_best_round(banks):
    (x, signal), (held_out, more), reports = table(rows=1500), table(1), []
    options = {"valid": (held_out, more > 1), "early_stopping_rounds": 5, "progress": reports.append}
    model = train_together(banks, BINARY | {"max_depth": 4, "eta": 0.5}, x, signal > 1, **options)
    losses = [loss for _, loss in sorted({(one.rounds, one.scores["logloss"]) for one in reports})]
    assert (
        model.num_boosted_rounds()
        == model.best_iteration + 1
        == np.argmin(losses) + 1
        == len(losses) - 5
        < 100
    )
    assert model.best_score == min(losses)
    assert float(model.eval(matrix(held_out, more > 1)).split(":")[1]) == pytest.approx(min(losses), abs=1e-5)


def test_monotone_constraints_hold_with_noise_and_the_pipeline(banks):
    random = np.random.default_rng(0)
    x = random.normal(size=(ROWS, 3))
    y = np.sin(3 * x[:, 0]) + x[:, 0] - np.cos(2 * x[:, 1]) * x[:, 2]
    model = train_together(
        banks, {"max_depth": 4, "monotone_constraints": "(1,-1)"}, x, y, num_boost_round=25
    )
    for column, slope in enumerate((1, -1)):
        grid = np.repeat(x[:100, None], 60, 1)
        grid[..., column] = np.linspace(-3, 3, 60)
        changes = slope * np.diff(model.inplace_predict(grid.reshape(-1, 3)).reshape(100, 60))
        assert changes.min() >= 0 and changes.max() > 0


def test_sampling_takes_a_share_of_the_rows_and_of_the_columns(banks):
    x = np.random.default_rng(0).normal(size=(ROWS, 8))

    def trees(job, **params):
        model = train_together(
            banks, {"max_depth": 3} | params, x, x.sum(1), num_boost_round=6, job=job, noise=0
        )
        return json.loads(model.save_raw("json"))["learner"]["gradient_booster"]["model"]["trees"]

    def columns(tree):
        return frozenset(np.compress(np.greater(tree["left_children"], 0), tree["split_indices"]))

    narrow = [columns(tree) for tree in trees("columns", colsample_bytree=0.25)]
    assert max(map(len, narrow)) == 2 and len(set(narrow)) > 1
    assert narrow != [columns(tree) for tree in trees("seed", colsample_bytree=0.25, seed=1)]
    assert all(len(set(tree["split_indices"][3:7])) == 1 for tree in trees("levels", colsample_bylevel=0.1))
    whole = trees("whole")
    assert trees("nodes", colsample_bynode=0.1)[0]["split_indices"] != whole[0]["split_indices"]
    assert trees("rows", subsample=0.5)[0]["loss_changes"][0] == pytest.approx(
        whole[0]["loss_changes"][0] / 2, rel=0.2
    )


def test_class_weights_are_row_weights(banks):
    x, signal = table()
    y, params = labels("multi", signal), {"objective": "multi:softprob", "num_class": 3, "max_depth": 2}
    by_class = train_together(banks, params, x, y, num_boost_round=3, class_weight={0: 2, 2: 5}, noise=0)
    by_row = train_together(
        banks, params, x, y, num_boost_round=3, weight=np.take([2, 1, 5], y), noise=0, job="rows"
    )
    assert by_class.save_raw() == by_row.save_raw()


@pytest.mark.parametrize(("offset", "scale"), [(1.7e9, 1e5), (0, 1e-30), (0, -1e30)])
def test_columns_of_any_size_get_fine_bins(banks, offset, scale):
    plain = np.random.default_rng(0).normal(size=(ROWS, 1))
    x = np.hstack([offset + scale * plain, np.full((ROWS, 1), 7), np.full((ROWS, 1), np.nan)])
    model = train_together(banks, {"max_depth": 4}, x, plain[:, 0], num_boost_round=30)
    assert np.abs(model.inplace_predict(x) - plain[:, 0]).mean() < 0.04


@pytest.mark.parametrize("scale", [1e-2, 1e12])
def test_labels_of_any_size_are_fitted_in_the_cells_of_a_large_federation(tmp_path, scale):
    x, signal = table()
    params = {"max_depth": 3, "min_child_weight": 1, "base_score": 0}
    ours = train_together(
        PlayedCluster(tmp_path, 3, bits=28).banks, params, x, scale * signal, num_boost_round=4, **EXACT
    )
    np.testing.assert_allclose(margins(ours, x) / scale, margins(pooled(params, x, signal, 4), x), atol=1e-3)


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize(
    ("params", "y", "expected"),
    [
        (BINARY, 0, 0),
        (BINARY | {"lambda": 0, "min_child_weight": 0, "eta": 1}, 1, 1),
        ({}, 7, 7),
        ({"objective": "count:poisson"}, 0, 0),
        ({"objective": "multi:softmax", "num_class": 4}, 2, 2),
    ],
)
def test_labels_that_never_vary_are_predicted(banks, params, y, expected):
    x = table(rows=300)[0]
    model = train_together(banks, params, x, np.full(300, y), num_boost_round=3, valid=(x[:1], np.array([y])))
    np.testing.assert_allclose(model.predict(matrix(x)), expected, atol=1e-4)


def test_pandas_types_and_many_categories(banks):
    random = np.random.default_rng(0)
    codes, flag, count = (
        np.minimum(random.zipf(1.5, ROWS), 5000),
        random.random(ROWS) < 0.5,
        np.arange(ROWS) % 7,
    )
    x = pd.DataFrame({0: pd.Categorical(3 * codes, range(0, 15_003, 3)), "flag": flag, "größe": count})
    x["größe"] = x["größe"].astype("Int64").mask(count == 3)
    x['a "b"\\\t'] = pd.Categorical.from_codes(flag.astype(int), ["Zürich", "東京"])
    x["flag"] = codes == 1
    y = pd.Series(2.0 * (codes == 2) + flag + (count == 3), index=np.arange(ROWS)[::-1])
    model = train_together(banks, {"max_depth": 3, "eta": 0.5}, x, y, num_boost_round=12)
    assert np.abs(model.predict(matrix(x)) - y.to_numpy()).mean() < 0.03


def test_a_total_that_outgrows_its_unit_is_summed_again(tmp_path, monkeypatch):
    x, signal = table()
    expected = train_together(
        PlayedCluster(tmp_path / "a", 3).banks, {}, x, signal, num_boost_round=3, noise=0
    )
    monkeypatch.setattr("sealedsum.trees._boosting.HEADROOM", 1)
    monkeypatch.setattr("sealedsum.trees._scales.totals_of", lambda _: [1e-3, 1e-3])
    model = train_together(PlayedCluster(tmp_path / "b", 3).banks, {}, x, signal, num_boost_round=3, noise=0)
    np.testing.assert_allclose(margins(model, x), margins(expected, x), atol=1e-5)


def test_the_model_does_not_depend_on_threads_or_on_the_size_of_a_round(tmp_path):
    x, signal = table(rows=140_000)
    models = [
        train_together(
            PlayedCluster(tmp_path / str(threads), 2, sealedsum.trees.layout(features)).banks,
            {"nthread": threads, "max_depth": 9},
            x,
            signal,
            num_boost_round=10,
        ).save_raw()
        for threads, features in ((1, 1), (2, 30))
    ]
    assert models[0] == models[1]
