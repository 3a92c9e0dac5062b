"""Times FLARE's unencrypted XGBoost in its simulator, on the rows and with the settings of speed.py.

It needs the package xgboost below 3.4, and not xgboost-cpu. XGBoost's federated server listens on every
interface, so run it in a network namespace that has only loopback. Categories are given as numbers.
"""

import argparse
import json
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import xgboost
from nvflare.app_opt.xgboost.recipes import XGBHorizontalRecipe
from nvflare.private.fed.app.simulator.simulator_runner import SimulatorRunner
from nvflare.recipe import set_per_site_config
from sklearn.metrics import average_precision_score

import tables
from flare_rows import SavedRows

PARAMS = {"objective": "binary:logistic", "eta": 0.1, "max_depth": 6, "max_bin": 64, "min_child_weight": 10}


def as_numbers(x: Any) -> Any:
    return x.assign(merchant=x["merchant"].cat.codes, channel=x["channel"].cat.codes).to_numpy(np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--banks", type=int, default=10)
    parser.add_argument("--trees", type=int, default=100)
    args = parser.parse_args()
    books, (x, y) = tables.deal(tables.payments(0), args.banks, 0)
    ranks = {f"site-{number + 1}": number for number in range(args.banks)}
    params = PARAMS | {"tree_method": "hist", "nthread": 1, "disable_default_eval_metric": 1}
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for site, (rows, labels) in zip(ranks, books, strict=True):
            np.savez(folder / site, x=as_numbers(rows), y=labels)
        recipe = XGBHorizontalRecipe(
            "trees", args.banks, args.trees, early_stopping_rounds=0, xgb_params=params, client_ranks=ranks
        )
        set_per_site_config(recipe, {site: {"data_loader": SavedRows(name)} for site in ranks})
        recipe.export(name)
        SimulatorRunner(f"{name}/trees", f"{name}/work", clients=",".join(ranks), threads=args.banks).run()
        models = list(folder.glob("work/**/model.json"))
        ended, began = (
            max(path.stat().st_mtime for path in paths) for paths in (models, folder.glob("*.ready"))
        )
        booster = xgboost.Booster(model_file=models[0])
    area = round(average_precision_score(y, booster.inplace_predict(as_numbers(x))), 4)
    print(
        json.dumps({"trees": booster.num_boosted_rounds(), "seconds": round(ended - began, 1), "area": area})
    )


if __name__ == "__main__":
    main()
