"""Trees through real clusters. The other tests of trees play the cluster in memory."""

import multiprocessing
import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xgboost
from safetensors.numpy import save_file

import sealedsum
from example_apps import EXAMPLES
from played_cluster import PlayedCluster, at_each
from support import PATIENCE_S, command, eventually, restore, run_guide, stopped

LAYOUT = sealedsum.trees.layout(features=3, max_depth=2)


def train(bank, number, **options):
    x = np.random.default_rng(number).normal(size=(1000, 3))
    params = {"objective": "binary:logistic", "max_depth": 2, "subsample": 0.8, "nthread": 1}
    options = {"job": "cards", "num_boost_round": 11, "progress": False, "wait": PATIENCE_S} | options
    options["feature_names"] = ["amount", "age", "hour"]
    return bytes(sealedsum.trees.train(bank, params, x, x[:, 0] > x[:, 1] ** 2, **options).save_raw())


def undisturbed(folder, banks, **options):
    """A real cluster of a few banks has the played one's bound, and so must give the very same model."""
    models = at_each(PlayedCluster(folder, banks).banks, lambda bank, i: train(bank, i, **options))
    assert isinstance(models[0], bytes)
    return models


def train_until_killed(bank):
    train(bank, 0, progress=lambda progress: progress.rounds == 9 and os.kill(os.getpid(), signal.SIGKILL))


def test_the_example_does_as_well_as_xgboost_on_the_pooled_rows(tmp_path: Path) -> None:
    options = ["--banks=3", "--trees=12", f"--out={tmp_path / 'trees.json'}"]
    output = subprocess.check_output([sys.executable, str(EXAMPLES / "trees/run.py"), *options], text=True)
    ours, pooled, smallest = map(float, re.findall(r": (0\.\d+)", output))
    assert ours > 0.36 and ours == pytest.approx(pooled, abs=0.01) and ours > smallest + 0.02
    assert xgboost.Booster(model_file=tmp_path / "trees.json").num_boosted_rounds() == 12
    assert (tmp_path / "trees.png").stat().st_size


def test_the_guide() -> None:
    run_guide("docs/trees.md")


def test_a_killed_bank_killed_nodes_and_an_abandoned_round_change_nothing(tmp_path: Path) -> None:
    with ThreadPoolExecutor(2) as pool, sealedsum.local_cluster(LAYOUT, banks=3) as cluster:
        first, *others = cluster.banks()
        doomed = multiprocessing.get_context("spawn").Process(target=train_until_killed, args=[first])
        doomed.start()
        models = pool.map(train, others, [1, 2])
        doomed.join()
        assert doomed.exitcode == -signal.SIGKILL
        with stopped(cluster):
            pass
        eventually(lambda: first.status().open_round)
        command(
            "round",
            "abandon",
            "--kit",
            cluster.operator_kit,
            "--reason=test",
            "--round",
            first.status().open_round,
        )
        assert [train(first, 0), *models] == undisturbed(tmp_path, 3)


def test_a_restore_from_a_backup_and_a_new_shape_change_nothing(tmp_path: Path) -> None:
    save_file(sealedsum.trees.layout(features=5, max_depth=4), wider := tmp_path / "wider.safetensors")
    with sealedsum.local_cluster(LAYOUT, banks=3) as cluster:
        operator = f"--kit={cluster.operator_kit}"
        events = {
            2: lambda: command("backup", operator, "--out", tmp_path / "backup"),
            4: lambda: restore(cluster, tmp_path / "backup"),
            8: lambda: command("model", "reshape", operator, "default", wider),
        }

        def disturb(progress):
            events.pop(progress.rounds, lambda: None)()

        models = at_each(cluster.banks(), lambda bank, i: train(bank, i, progress=i == 0 and disturb))
        assert not events and models == undisturbed(tmp_path, 3)


def test_with_key_holders_a_member_that_is_away_is_named_and_then_joins(tmp_path: Path) -> None:
    with sealedsum.local_cluster(LAYOUT, banks=3, holders=4) as cluster:
        banks = cluster.banks()
        with pytest.raises(sealedsum.MissingBanks, match=r"waiting for bank-0002, bank-0003\."):
            train(banks[0], 0, num_boost_round=2, wait=10)
        models = at_each(banks, lambda bank, i: train(bank, i, num_boost_round=2))
        assert models == undisturbed(tmp_path, 3, num_boost_round=2)


def test_some_banks_of_the_roster_run_a_job_without_an_operator(tmp_path: Path) -> None:
    with sealedsum.local_cluster(LAYOUT, banks=4, quorum=3, deadline=0.2) as cluster:
        banks = cluster.banks()[1:]
        models = at_each(banks, lambda bank, i: train(bank, i, num_boost_round=2, join_for=0))
        assert models == undisturbed(tmp_path, 3, num_boost_round=2)


@pytest.mark.parametrize("model", [None, "added"])
def test_a_job_waits_for_no_bank_that_is_not_its_member(tmp_path: Path, model: str | None) -> None:
    first = sealedsum.Statistics.layout() if model else LAYOUT
    with sealedsum.local_cluster(first, banks=4, quorum=3, deadline=100_000) as cluster:
        if model:
            cluster.add_model(model, LAYOUT, quorum=3)
        banks = cluster.banks(model)[1:]
        names = [bank.name for bank in banks]
        models = at_each(banks, lambda bank, i: train(bank, i, num_boost_round=2, members=names))
        assert models == undisturbed(tmp_path, 3, num_boost_round=2)


def test_a_model_for_other_sums_is_refused() -> None:
    with sealedsum.local_cluster(sealedsum.Statistics.layout(), banks=1) as cluster:
        bank = cluster.banks()[0]
        with pytest.raises(sealedsum.BadRequest, match=r"sealedsum\.trees\.layout"):
            train(bank, 0)
