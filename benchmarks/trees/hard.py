"""Compares three unequal banks' trees with XGBoost on the pooled rows, on the tables of generated.py.

Both have only the objective as a parameter, and grow 100 trees. The cluster is played in memory.
"""

import argparse
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import xgboost
from sklearn.metrics import average_precision_score

import generated
import sealedsum

sys.path.append(str(Path(__file__).parents[2] / "python/tests/frameworks"))
from played_cluster import PlayedCluster, at_each

TREES, MOST_GAP, MOST_ERROR = 100, 0.02, 1.1


def compare(seed: int, eta: float) -> str:
    table = generated.draw(seed)
    x, y, weight, rows = table.x, table.y, table.weight, table.rows
    params, ends = (
        {"objective": table.objective, "eta": eta, "nthread": 1},
        [0, rows // 10, rows * 4 // 10, rows],
    )

    def at_a_bank(bank: sealedsum.Bank, number: int) -> Any:
        own = slice(ends[number], ends[number + 1])
        return sealedsum.trees.train(
            bank, params, x[own], y[own], "j", TREES, weight=weight[own], progress=False
        )

    def score(model: xgboost.Booster) -> float:
        found = model.inplace_predict(x[rows:], predict_type="margin")
        if table.objective == "binary:logistic":
            return float(average_precision_score(y[rows:], found))
        return float(np.sqrt(np.mean(np.square(found - y[rows:]))))

    with tempfile.TemporaryDirectory() as folder:
        ours = at_each(PlayedCluster(Path(folder), 3, sealedsum.trees.layout(10)).banks, at_a_bank)[0]
    matrix = xgboost.DMatrix(x[:rows], y[:rows], weight=weight[:rows], enable_categorical=True, nthread=1)
    pooled = score(xgboost.train(params, matrix, TREES))
    if isinstance(ours, Exception):
        return f"| {seed} | {rows} | {table.about} | {str(ours).split(',')[0]} | {pooled:.4g} | refused |"
    own = score(ours)
    is_met = own >= pooled - MOST_GAP if table.objective == "binary:logistic" else own <= MOST_ERROR * pooled
    return f"| {seed} | {rows} | {table.about} | {own:.4g} | {pooled:.4g} | {'met' if is_met else 'missed'} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(6000, 6120))
    parser.add_argument("--eta", type=float, default=0.3)
    args = parser.parse_args()
    print("| seed | rows | table | SealedSum | pooled | target |\n|" + " --- |" * 6)
    for seed in args.seeds:
        print(compare(seed, args.eta), flush=True)


if __name__ == "__main__":
    main()
