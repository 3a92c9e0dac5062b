import logging
from pathlib import Path

import numpy as np
import pytest

import sealedsum
from sealedsum._command import run
from sealedsum._site import Options, Task
from support import PATIENCE_S, command, eventually, restore


def test_key_holders_refuse_an_oversize_update_unless_it_is_clipped(caplog: pytest.LogCaptureFixture) -> None:
    update = {"base": np.full(10_000, 0.2, np.float32)}  # Its norm is 20.
    with sealedsum.local_cluster(update, banks=3, holders=4, norm_limit=10) as cluster:
        banks = cluster.banks()
        assert (banks[0].holders, banks[0].norm_limit) == (4, 10)
        with pytest.raises(sealedsum.RejectedUpdate, match=r"bank-0001.*own L2 norm is 20"):
            banks[0].submit(update, round=1, weight=5)
        with caplog.at_level(logging.WARNING):
            for bank in banks:
                bank.submit(update, round=1, weight=5, clip=True)
        assert "clipped to the limit of 10" in caplog.text
        np.testing.assert_allclose(banks[1].fetch(1, wait=60).tensors["base"], 0.1, atol=1e-5)


def test_a_small_model_cannot_be_screened() -> None:
    with pytest.raises(sealedsum.BadRequest, match="too small for a norm limit"):
        sealedsum.local_cluster({"base": np.zeros(27, np.float32)}, holders=4, norm_limit=10)


def test_a_site_trains_on_from_the_update_of_an_abandoned_round() -> None:
    """Flower and FLARE start each task afresh, as a program that has been restarted does."""
    initial = {"base": np.zeros(27, np.float32)}
    options = Options(
        shared=None,
        clip=False,
        max_lag=0,
        wait=PATIENCE_S,
        optimizer=None,
    )

    def train(bank: sealedsum.Bank, after: int) -> None:
        task = Task(bank, initial, after, options, restore=True)
        assert task.submit({"base": task.model["base"] + 1}, 1)

    with sealedsum.local_cluster(initial, banks=3, holders=4) as cluster:
        banks = cluster.banks()
        assert banks[0].norm_limit is None
        for bank in banks[:2]:
            train(bank, after=0)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "a pretext")
        for bank in banks:
            train(bank, after=1)
        base = Task(banks[0], initial, 2, options, restore=True).model["base"]
    np.testing.assert_allclose(base, (2 + 2 + 1) / 3, atol=1e-5)


def test_after_a_restore_no_sum_mixes_banks_that_trained_from_different_rounds(tmp_path: Path) -> None:
    """All have fetched the lost round 2, but the first bank trains on from an update that is from round 1."""
    initial = {"base": np.zeros(27, np.float32)}
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)

    def train(banks: list[sealedsum.Bank], after: int) -> None:
        for bank in banks:
            task = Task(bank, initial, after, options, restore=True)
            assert task.submit({"base": task.model["base"] + 1}, 1)

    with sealedsum.local_cluster(initial, banks=4, quorum=3, deadline=3600, holders=4) as cluster:
        behind, *others = banks = cluster.banks()
        train(banks, after=0)
        behind.fetch(1, wait=PATIENCE_S)
        command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        train(banks, after=1)
        behind.fetch(2, wait=PATIENCE_S)
        train(others, after=2)
        restore(cluster, tmp_path / "backup")
        train(banks, after=0)

        def why() -> str:
            return str(run("status", "--kit", str(cluster.operator_kit))["why"])

        advice = f"abandon this one: [{behind.name}]"
        eventually(lambda: advice in why() or behind.status().latest_published > 1)
        assert behind.status().latest_published <= 1

        command("bank", "suspend", "--kit", cluster.operator_kit, behind.name)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 100, "--reason", "two bases")
        train(others, after=100)
        np.testing.assert_allclose(behind.fetch(101, wait=PATIENCE_S).tensors["base"], 5, atol=1e-4)


def test_after_a_restore_banks_of_which_no_side_is_a_quorum_agree_on_one_model(tmp_path: Path) -> None:
    """It follows docs/recovery.md, and one bank has already signed an update for the next round."""
    initial = {"base": np.zeros(27, np.float32)}
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)

    def train(banks: list[sealedsum.Bank], after: int) -> None:
        for bank in banks:
            task = Task(bank, initial, after, options, restore=True)
            assert task.submit({"base": task.model["base"] + 1}, 1)

    with sealedsum.local_cluster(initial, banks=3, deadline=3600, holders=4) as cluster:
        banks = cluster.banks()
        train(banks, after=0)
        banks[0].fetch(1, wait=PATIENCE_S)
        command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        train(banks, after=1)
        agreed = banks[0].fetch(2, wait=PATIENCE_S).tensors
        train(banks[:2], after=2)
        restore(cluster, tmp_path / "backup")
        train(banks, after=0)
        eventually(lambda: "different histories" in run("status", "--kit", str(cluster.operator_kit))["why"])

        def abandon(round: int) -> None:
            command("round", "abandon", "--kit", cluster.operator_kit, "--round", round, "--reason", "bases")

        def have_signed_for(round: int) -> list[bool]:
            return [any((bank.kit / "state" / "signed").glob(f"{round}-*")) for bank in banks]

        abandon(100)
        train(banks[:1], after=100)  # Its loop was stopped too late.
        assert have_signed_for(101) == [True, False, False]
        abandon(101)
        assert not any(have_signed_for(102))
        for bank in banks:
            bank.submit(agreed, round=102, no_base=True, weight=1, wait=PATIENCE_S)
        np.testing.assert_allclose(banks[0].fetch(102, wait=PATIENCE_S).tensors["base"], 2, atol=1e-4)
        train(banks, after=0)
        np.testing.assert_allclose(banks[0].fetch(103, wait=PATIENCE_S).tensors["base"], 3, atol=1e-4)
