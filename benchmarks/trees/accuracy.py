"""Compares the precision-recall area of ten unequal banks' trees with that of XGBoost on the pooled rows.

The cluster is played in memory, which gives the very model that a real one does.
"""

import argparse
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xgboost
from sklearn.metrics import average_precision_score

import sealedsum
import tables

sys.path.append(str(Path(__file__).parents[2] / "python/tests/frameworks"))
from played_cluster import PlayedCluster, at_each

TREES, BANKS = 100, 10
PARAMS = {"objective": "binary:logistic", "eta": 0.1, "max_depth": 6, "nthread": 1}
TABLES = ["marketing", "applications", "churn", "payments", "credit"]


def areas(name: str, seed: int, params: dict[str, Any], noise: float) -> list[float]:
    books, (x, y) = tables.deal(getattr(tables, name)(seed), BANKS, seed)

    def of_xgboost(books: list[tables.Table], **more: int) -> xgboost.Booster:
        rows, labels = zip(*books, strict=True)
        matrix = xgboost.DMatrix(pd.concat(rows), np.concatenate(labels), enable_categorical=True, nthread=1)
        return xgboost.train(params | more, matrix, TREES)

    def at_a_bank(bank: sealedsum.Bank, number: int) -> xgboost.Booster:
        return sealedsum.trees.train(bank, params, *books[number], name, TREES, noise=noise, progress=False)

    with tempfile.TemporaryDirectory() as folder:
        ours = at_each(PlayedCluster(Path(folder), BANKS, sealedsum.trees.layout()).banks, at_a_bank)[0]
    models = ours, of_xgboost(books), of_xgboost(books, min_child_weight=10), of_xgboost(books[-1:])
    return [average_precision_score(y, model.inplace_predict(x)) for model in models]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=TABLES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[41, 42, 43])
    parser.add_argument("--noise", type=float, default=1)
    parser.add_argument("--scale-pos-weight", type=float, default=1)
    args = parser.parse_args()
    params = PARAMS | {"scale_pos_weight": args.scale_pos_weight}
    print("| rows | SealedSum | pooled | pooled, min_child_weight=10 | largest bank | gaps to pooled |")
    print("|" + " --- |" * 6)
    for name in args.tables:
        found = np.array([areas(name, seed, params, args.noise) for seed in args.seeds])
        means, gaps = (
            (f"{mean:.4f}" for mean in found.mean(0)),
            (f"{gap:+.4f}" for gap in found[:, 0] - found[:, 1]),
        )
        print(f"| {name} | {' | '.join(means)} | {', '.join(gaps)} |", flush=True)


if __name__ == "__main__":
    main()
