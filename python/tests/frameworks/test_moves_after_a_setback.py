"""Bugs 323, 328 and 500: loops that train on with differences, after a restore or an abandoned round."""

import shutil
from pathlib import Path

import pytest
import torch

import sealedsum
from sealedsum.torch import SharedBase
from support import PATIENCE_S, command, restore

START = {"w": torch.full((600,), 0.5)}


def start_and_train(bank: sealedsum.Bank, *steps: float, wait: float = PATIENCE_S) -> None:
    model = torch.nn.ParameterDict({"w": START["w"].clone()})
    shared = SharedBase(bank, model, shared="w")
    shared.catch_up(wait=PATIENCE_S)
    for step in steps:
        model["w"].data += step
        assert shared.exchange(weight=1, wait=wait).receipt


def test_a_move_is_checked_against_the_lost_round_that_it_came_from(tmp_path: Path) -> None:
    with sealedsum.local_cluster(START, banks=1, max_weight=1, differences=True, step_bound=0.01) as cluster:
        bank = cluster.banks()[0]
        start_and_train(bank, 0.004)
        command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        start_and_train(bank, 0.004, 0.004)
        restore(cluster, tmp_path / "backup")
        with pytest.raises(sealedsum.BadUpdate, match="beyond the step bound"):
            start_and_train(bank, 0.011)
        start_and_train(bank, 0.004)
        assert bank.fetch().tensors["w"] == pytest.approx(0.516, abs=1e-4)


@pytest.mark.parametrize("rounds_in_backup", [0, 1])
def test_a_loop_without_the_lost_base_goes_back_to_the_backup(tmp_path: Path, rounds_in_backup: int) -> None:
    with sealedsum.local_cluster(START, banks=1, max_weight=1, differences=True, step_bound=0.01) as cluster:
        bank, model = cluster.banks()[0], torch.nn.ParameterDict({"w": START["w"].clone()})
        start_and_train(bank, *[0.004] * rounds_in_backup)
        command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        start_and_train(bank, 0.004, 0.004)
        restore(cluster, tmp_path / "backup")
        shutil.rmtree(bank.kit / "state" / "base")
        shared = SharedBase(bank, model, shared="w")
        shared.catch_up(wait=PATIENCE_S)
        model["w"].data += 0.004
        if rounds_in_backup:
            assert shared.exchange(weight=1, wait=PATIENCE_S).receipt is None
            assert model["w"].data.numpy() == pytest.approx(0.504, abs=1e-4)
        else:
            with pytest.raises(sealedsum.Stale, match="start the program again"):
                shared.exchange(weight=1, wait=PATIENCE_S)
        start_and_train(bank, 0.003)
        assert bank.fetch().tensors["w"] == pytest.approx(0.503 + 0.004 * rounds_in_backup, abs=1e-4)


def test_a_loop_goes_on_after_an_abandoned_round_under_a_tight_bound() -> None:
    with sealedsum.local_cluster(START, banks=2, max_weight=1, differences=True, step_bound=0.01) as cluster:
        for round in 1, 2:
            with pytest.raises((sealedsum.NotPublished, sealedsum.Unavailable)):
                start_and_train(cluster.banks()[0], 0.006, wait=2)
            command("round", "abandon", "--kit", cluster.operator_kit, "--round", round, "--reason", "a test")
        for bank in cluster.banks()[1:]:
            bank.submit(START, round=3, after=0, weight=1, wait=PATIENCE_S)
        start_and_train(cluster.banks()[0], 0.006)
        assert bank.fetch().tensors["w"] == pytest.approx(0.505, abs=1e-4)
