"""The example of boosted trees, cut down to a few banks and trees."""

import json
import re
import subprocess
import sys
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
