"""The example of boosted trees, cut down to a few banks and trees."""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xgboost

import sealedsum
from example_apps import EXAMPLES, load


def test_the_trees_are_as_good_as_xgboosts_on_the_pooled_rows(tmp_path: Path) -> None:
    options = ["--banks=3", "--trees=12", f"--out={tmp_path / 'trees.json'}"]
    output = subprocess.check_output([sys.executable, str(EXAMPLES / "trees/run.py"), *options], text=True)
    ours, pooled, _ = map(float, re.findall(r": (0\.\d+)", output))
    assert ours > 0.84 and ours == pytest.approx(pooled, abs=0.005)


def test_xgboost_sends_every_row_to_the_leaf_that_it_was_trained_in(monkeypatch: pytest.MonkeyPatch) -> None:
    """With few distinct values both choose among the same splits, so they must predict alike."""
    random = np.random.default_rng(0)
    x = random.integers(-3, 4, (4000, 3)).astype(np.float32)
    y: Any = random.random(4000) < 1 / (1 + np.exp(1 - x[:, 0] - (x[:, 1] == 0) * x[:, 2]))
    x[random.random(x.shape) < 0.1] = np.nan
    with sealedsum.local_cluster(sealedsum.Statistics.layout(), banks=1) as cluster:
        statistics = sealedsum.Statistics(cluster.banks()[0], round=1)
        model = load("trees/boosting.py", monkeypatch).boost(statistics, x, y, trees=3, depth=2, rate=0.3)
    ours = xgboost.Booster({"nthread": 1}, model_file=bytearray(json.dumps(model).encode()))
    settings = {"objective": "binary:logistic", "max_depth": 2, "nthread": 1, "base_score": y.mean()}
    theirs = xgboost.train(settings, xgboost.DMatrix(x, y, nthread=1), 3)
    np.testing.assert_allclose(ours.inplace_predict(x), theirs.inplace_predict(x), atol=1e-4)


@pytest.mark.parametrize("mistake", ["none", "rate", "names", "order"])
def test_banks_whose_settings_or_columns_differ_are_refused(
    mistake: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    boost = load("trees/boosting.py", monkeypatch).boost

    def train(bank: sealedsum.Bank, errs: bool) -> object:
        random = np.random.default_rng(int(bank.name[-1]))
        x = random.normal(size=(3000, 3))
        y = x[:, 0] + random.normal(size=3000) > 2
        options = {"trees": 1, "depth": 1, "rate": 1.0 if errs and mistake == "rate" else 0.3}
        named = {"columns": "bac" if errs else "abc"} if mistake == "names" else {}
        x = np.roll(x, 1, axis=1) if errs and mistake == "order" else x
        with nullcontext() if mistake == "none" else pytest.raises(sealedsum.MixedQuestions, match="columns"):
            return boost(sealedsum.Statistics(bank, round=1), x, y, **options, **named)

    with ThreadPoolExecutor(3) as pool, sealedsum.local_cluster(sealedsum.Statistics.layout(), banks=3) as c:
        first, *others = pool.map(train, c.banks(), [False, False, True])
    assert others == [first, first]
