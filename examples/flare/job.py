"""Trains three banks in FLARE's simulator, averaging through a local SealedSum cluster.

Run it with `make example-flare`. In a real job, only the recipe differs from plain FedAvg.
"""

import os
import tempfile
from pathlib import Path
from typing import Any

from nvflare.recipe import SimEnv

import sealedsum
import task
from sealedsum.flare import SealedSumRecipe

BANKS, ROUNDS = 3, 3


def start_cluster() -> sealedsum.LocalCluster:
    """The federation's layout has the base alone, so each bank keeps its head."""
    base = {name: tensor for name, tensor in task.initial_state().items() if name.startswith("base.")}
    cluster = sealedsum.local_cluster(base, banks=BANKS, bound=2)
    cluster.add_model("statistics", sealedsum.Statistics.layout())  # for the banks' metrics
    return cluster


def make_recipe(
    cluster: sealedsum.LocalCluster, statistics: str | None = "statistics", **options: Any
) -> SealedSumRecipe:
    return SealedSumRecipe(
        initial="task:initial_model",
        kit=str(cluster.kits[0].with_name("{site}")),
        statistics=statistics,
        min_clients=BANKS,
        num_rounds=ROUNDS,
        train_script=str(Path(__file__).with_name("client.py")),
        **options,
    )


def main() -> None:
    os.environ["OMP_NUM_THREADS"] = "1"  # the sites share this machine
    with start_cluster() as cluster, tempfile.TemporaryDirectory() as workspace:
        sites = SimEnv(clients=[kit.name for kit in cluster.kits], workspace_root=workspace)
        make_recipe(cluster).execute(sites)
        print("A bank fetches the result:", cluster.banks()[0].fetch(ROUNDS, wait=60))


if __name__ == "__main__":
    main()
