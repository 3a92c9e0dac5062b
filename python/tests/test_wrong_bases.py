"""In a model of differences, a move is measured from the very base that it was trained from."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from safetensors.numpy import save_file

import sealedsum
from sealedsum import Bank, LocalCluster
from sealedsum._rounds import LeftOut, Rounds, Update
from sealedsum._waiting import Deadline
from support import PATIENCE_S, command, eventually, restore

START = {"w": np.full(600, 0.5, np.float32)}


def cluster_of(start: Any = START, banks: int = 1, **options: Any) -> LocalCluster:
    return sealedsum.local_cluster(start, banks=banks, max_weight=1, differences=True, **options)


def play(bank: Bank, round: int, update: Any) -> Any:
    bank.submit(update, round=round, after=round - 1, weight=1, wait=PATIENCE_S)
    return dict(bank.fetch(round, wait=PATIENCE_S).tensors)


def reshape_after_round_1(cluster: LocalCluster, file: Path) -> Any:
    command("model", "reshape", "--kit", cluster.operator_kit, "default", file)
    for bank in cluster.banks():
        bank.submit({"w": START["w"] + 0.1}, round=1, after=0, weight=1)
    results = [dict(bank.fetch(1, wait=PATIENCE_S).tensors) for bank in cluster.banks()]
    eventually(lambda: bank.status().open_round == 2)
    return results[0]


def test_a_base_that_is_given_again_is_replaced_or_refused(tmp_path: Path) -> None:
    wrong, right = ({"new": np.full(600, value, np.float32)} for value in (0.25, 0.5))
    save_file(START | right, tmp_path / "wider")
    with cluster_of(step_bound=0.2) as cluster:
        base, bank = reshape_after_round_1(cluster, tmp_path / "wider"), cluster.banks()[0]
        bank.give_base(base | wrong, after=1)
        bank.give_base(base | right, after=1)
        assert (play(bank, 2, base | right)["new"] == 0.5).all()
        with pytest.raises(sealedsum.BadUpdate, match="already sent a move"):
            bank.give_base(base | wrong, after=1)


def test_a_move_from_a_lost_round_is_refused_if_the_bank_lacks_that_base(tmp_path: Path) -> None:
    with cluster_of() as cluster:
        bank = cluster.banks()[0]
        play(bank, 1, {"w": START["w"] + 0.1})
        command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        play(bank, 2, {"w": START["w"] + 0.2})
        restore(cluster, tmp_path / "backup")
        forgetful = Bank(cluster.kits[0], state_dir=tmp_path / "state")
        with pytest.raises(sealedsum.Stale, match="fetch round 1 with --restored"):
            forgetful.submit({"w": START["w"] + 0.3}, round=100, after=2, weight=1, wait=PATIENCE_S)


def test_banks_are_told_when_a_round_goes_on_from_the_backup(tmp_path: Path) -> None:
    with cluster_of(banks=2) as cluster:
        banks = cluster.banks()
        for round in 1, 2:
            for bank in banks:
                update = {"w": START["w"] + 0.1 * round}
                bank.submit(update, round=round, after=round - 1, weight=1, wait=PATIENCE_S)
            banks[round - 1].fetch(round, wait=PATIENCE_S)
            if round == 1:
                command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        restore(cluster, tmp_path / "backup")
        for after, bank in enumerate(banks, 1):
            bank.submit({"w": START["w"] + 0.3}, round=100, after=after, weight=1, wait=PATIENCE_S)
        fetch = ["fetch", f"--kit={cluster.kits[1]}", "--round=100", f"--wait={PATIENCE_S}s", "--out=result"]
        done = subprocess.run([sys.executable, "-m", "sealedsum", *fetch], capture_output=True, cwd=tmp_path)
    assert b"all go on from the result of round 1" in done.stderr


def test_small_moves_of_a_row_add_up() -> None:
    first, moving = np.full((64, 16), 1e-3, np.float32), np.arange(64) % 8 != 0
    base = {"embedding": first, "bias": np.zeros(512, np.float32)}
    with cluster_of(base) as cluster:
        bank = cluster.banks()[0]
        step = (bank.error_bound / 100 * moving[:, None]).astype(np.float32)
        for round in 1, 2:
            base = play(bank, round, base | {"embedding": base["embedding"] + step})
    assert (base["embedding"] != first)[moving].any(axis=1).all()


def test_what_a_name_suggests_holds_only_while_the_weights_bear_it_out() -> None:
    zeros, table = np.zeros(20_000, np.float32), np.linspace(0, 0.1, 20_000, dtype=np.float32).reshape(20, -1)
    start = {"raw_variance": zeros, "variance": zeros, "lm_head.weight": table, "wte.weight": table}
    with cluster_of(start) as cluster:
        bank = cluster.banks()[0]
        moves = {"raw_variance": -2e-5, "variance": 1e-9, "lm_head.weight": 0.01, "wte.weight": 0.01}
        base = play(bank, 1, {name: start[name] + np.float32(move) for name, move in moves.items()})
        assert base["raw_variance"].mean() == pytest.approx(-2e-5, rel=0.1)
        assert base["variance"].min() >= 0
        assert (base["wte.weight"] == base["lm_head.weight"]).all()
        base = play(bank, 2, base | {"wte.weight": base["wte.weight"] + np.float32(1e-5)})
        assert (base["wte.weight"] - base["lm_head.weight"]).mean() == pytest.approx(1e-5, rel=0.1)


def test_whole_weights_that_are_named_like_a_variance_leave_zero() -> None:
    zeros = np.zeros(20_000, np.float32)
    with sealedsum.local_cluster({"raw_variance": zeros}, banks=1, max_weight=1) as cluster:
        bank = cluster.banks()[0]
        result = play(bank, 1, {"raw_variance": zeros - 1e-15})["raw_variance"]
    # The noise is symmetric, and may be exactly zero. A value that was raised is missing below zero.
    below, above = (result < 0).mean(), (result > 0).mean()
    assert below > 0.4 and abs(below - above) < 0.05


def test_a_variance_that_was_once_sent_negative_is_protected_again() -> None:
    zeros = np.zeros(500, np.float32)
    with sealedsum.local_cluster({"variance": zeros}, banks=1, max_weight=1) as cluster:
        bank = cluster.banks()[0]
        first = play(bank, 1, {"variance": np.append(zeros[1:], np.float32(-1e-12))})
        assert play(bank, 2, first)["variance"].min() >= 0


@pytest.mark.parametrize("caller", ["command", "python"])
def test_a_base_is_given_for_the_round_after_one_that_was_abandoned(caller: str, tmp_path: Path) -> None:
    wider = START | {"new": START["w"]}
    save_file(wider, tmp_path / "wider")
    with cluster_of() as cluster:
        bank, operator = cluster.banks()[0], ("--kit", cluster.operator_kit)
        play(bank, 1, START)
        eventually(lambda: bank.status().open_round == 2)
        command("model", "reshape", *operator, "default", tmp_path / "wider")
        command("round", "abandon", *operator, "--round", 2, "--reason", "a test")
        eventually(lambda: bank.status().open_round == 3)
        if caller == "command":
            command("base", "--kit", bank.kit, "--after", 1, tmp_path / "wider")
        else:
            bank.give_base(wider, after=1)
        bank.submit(wider, round=3, after=1, weight=1)
        assert (bank.fetch(3, wait=PATIENCE_S).tensors["new"] == 0.5).all()


def test_a_model_outlives_first_values_that_differ(tmp_path: Path) -> None:
    save_file(START | {"new": START["w"]}, tmp_path / "wider")
    with cluster_of(banks=2) as cluster:
        base = reshape_after_round_1(cluster, tmp_path / "wider")
        for n, bank in enumerate(cluster.banks()):
            own = base | {"new": START["w"] + n}
            bank.give_base(own, after=1)
            bank.submit(own, round=2, after=1, weight=1)
        with pytest.raises(sealedsum.BadUpdate, match="no result"):
            bank.fetch(2, wait=PATIENCE_S)
        for bank in cluster.banks():
            bank.give_base(own, after=2)
            bank.submit(own | {"w": own["w"] + 0.1}, round=3, after=2, weight=1, wait=PATIENCE_S)
        result = bank.fetch(3, wait=PATIENCE_S).tensors
    assert (result["new"] == own["new"]).all()
    assert result["w"] == pytest.approx(own["w"] + 0.1, abs=1e-3)


def test_one_operator_cannot_turn_the_outer_optimizer_off(tmp_path: Path) -> None:
    save_file(START, tmp_path / "buffers", {"sealedsum.buffers": '["w"]'})
    with cluster_of(outer_rate=0.1) as cluster:
        base = reshape_after_round_1(cluster, tmp_path / "buffers")
        with pytest.raises(sealedsum.Terms, match="--buffer"):
            play(cluster.banks()[0], 2, {"w": base["w"] + 0.1})
        command("model", "accept", "--kit", cluster.kits[0], "default", "--buffer", "w")
        result = play(cluster.banks()[0], 2, {"w": base["w"] + 0.1})
    assert result["w"] == pytest.approx(base["w"] + 0.1, abs=1e-3)


def test_a_weight_may_move_only_where_float32_can_keep_the_tolerance() -> None:
    """Bug 336. The limit is 16 here. Just below it, each average lies midway between two float32 values."""
    near = np.linspace(15.9, 15.99, 600, dtype=np.float32)
    start, move = {"large": near * 55, "beyond": near + np.float32(0.2), "near": near}, 2**-14 + 2**-20
    with cluster_of(start, banks=2, step_bound=0.001, tolerance=1e-6) as cluster:
        bank, idle = cluster.banks()
        for name in "large", "beyond":
            with pytest.raises(sealedsum.BadUpdate, match="coarser tolerance"):
                bank.submit(start | {name: start[name] + 2**-14}, round=1, after=0, weight=1)
        idle.submit(start, round=1, after=0, weight=1)
        result = play(bank, 1, start | {"near": near + np.float32(move)})
    assert np.abs(result["near"] - (near.astype(np.float64) + move / 2)).max() <= 1e-6
    assert all((result[name] == start[name]).all() for name in ("large", "beyond"))


@pytest.mark.parametrize("differences", [False, True])
def test_a_lag_counts_only_rounds_that_have_published(differences: bool) -> None:
    options: dict[str, Any] = {"banks": 2, "max_weight": 1, "quorum": 1, "deadline": 1}
    with sealedsum.local_cluster(START, differences=differences, **options) as cluster:
        quick, late = cluster.banks()
        if differences:  # The nodes may replace their copy of it.
            late.give_base(START)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "a test")
        quick.submit(START, round=2, after=0, weight=1, wait=PATIENCE_S)
        quick.fetch(2, wait=PATIENCE_S)
        outcome = Rounds(late).submit(Update(START, 1, base=0), Deadline(PATIENCE_S), max_lag=1)
        assert isinstance(outcome, sealedsum.Receipt) and outcome.round == 3


def test_a_loop_passes_over_abandoned_rounds_while_none_is_open() -> None:
    with cluster_of(banks=2, quorum=1, deadline=1) as cluster:
        (quick, late), operator = cluster.banks(), ("--kit", cluster.operator_kit)
        command("round", "abandon", *operator, "--round", 1, "--reason", "a test")
        eventually(lambda: quick.status().open_round == 2)
        command("settings", *operator, "--manual", "--yes")
        quick.submit(START, round=2, after=0, weight=1, wait=PATIENCE_S)
        quick.fetch(2, wait=PATIENCE_S)
        rounds, status = Rounds(late), quick.status()
        assert status.open_round is None
        assert isinstance(rounds.submit(Update(START, 1, base=0), Deadline(PATIENCE_S)), LeftOut)
        with pytest.raises((sealedsum.NotPublished, sealedsum.Unavailable)):  # It waits for the next round.
            rounds.submit(Update(START, 1, base=0), Deadline(1), max_lag=1)
