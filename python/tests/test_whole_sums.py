"""A sum is for just the rows that were given, and by default it has every bank."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import sealedsum
from sealedsum import Bank, Statistics, local_cluster
from sealedsum._command import run
from support import PATIENCE_S, command, eventually, make_base


def total(banks: list[Bank], numbers: list[int], round: int = 1) -> list[int]:
    def ask(bank: Bank, number: int) -> int:
        return int(Statistics(bank, round=round, wait=PATIENCE_S).sum(number))

    with ThreadPoolExecutor(len(banks)) as pool:
        return list(pool.map(ask, banks, numbers))


@pytest.mark.parametrize("holders", [None, 4])
def test_a_call_that_is_repeated_on_other_rows_never_gets_the_old_answer(
    holders: int | None, tmp_path: Path
) -> None:
    with local_cluster(Statistics.layout(), banks=3, holders=holders) as cluster:
        banks = cluster.banks()
        for round in (1, 2):
            assert total(banks, [1, 2, 3], round) == [6] * 3
            for bank in banks[0], Bank(cluster.kits[0], state_dir=tmp_path):
                for _ in range(2):
                    with pytest.raises(sealedsum.Duplicate, match=f"other rows.*round={round + 1}"):
                        total([bank], [999], round)
            assert total(banks, [1, 2, 3], round) == [6] * 3


def test_the_same_holds_while_the_round_is_open_and_for_averages() -> None:
    with local_cluster(Statistics.layout(), banks=2) as cluster:
        statistics = Statistics(cluster.banks()[0], round=1, wait=0)
        with pytest.raises(sealedsum.NotPublished, match=r"no sum yet\. Round 1 "):
            statistics.averages({"loss": 1}, 10)
        with pytest.raises(sealedsum.Duplicate):
            statistics.averages({"loss": 2}, 10)


def test_every_bank_is_told_who_is_missing_from_a_sum() -> None:
    with local_cluster(Statistics.layout(), banks=4, quorum=3, deadline=1) as cluster:
        *early, late = cluster.banks()

        def ask(bank: Bank) -> None:
            with pytest.raises(sealedsum.MissingBanks, match=f"lacks the rows of {late.name}:"):
                total([bank], [10])
            statistics = Statistics(bank, round=1, allow_missing=True)
            assert (int(statistics.sum(10)), statistics.missing) == (30, [late.name])
            assert bank.fetch(1).manifest.missing == [late.name]

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(ask, early))
        ask(late)


def test_an_added_sum_waits_for_every_bank_and_one_operator_cannot_change_that() -> None:
    with local_cluster(make_base(0), banks=4, quorum=3, deadline=1) as cluster:
        cluster.add_model("statistics", Statistics.layout())
        banks = cluster.banks("statistics")
        assert banks[0].status().quorum == 4
        with pytest.raises(sealedsum.SealedSumError, match="takes two operators"):
            run("settings", f"--kit={cluster.operator_kit}", "--model=statistics", "--quorum=3")
        assert total(banks, [10, 10, 10, 1000]) == [1030] * 4


def test_a_quorum_below_the_roster_is_named_as_the_cause() -> None:
    with local_cluster(Statistics.layout(), banks=4, quorum=3, deadline=3600) as cluster:
        banks = cluster.banks()
        total(banks, [1] * 4)
        eventually(lambda: banks[0].status().open_round == 2)
        with pytest.raises(sealedsum.Terms, match=r"^round 2 has a quorum of only 3.*--quorum 4"):
            total(banks[:1], [1], 2)


def test_numbers_that_are_submitted_again_are_summed_only_among_the_same_banks() -> None:
    with local_cluster({"frauds": np.zeros(1, np.int64)}, banks=4, quorum=3, deadline=3600) as cluster:
        banks = cluster.banks()

        def send(round: int, frauds: list[int]) -> None:
            for bank, count in zip(banks, frauds, strict=False):
                bank.submit({"frauds": np.array([count])}, round=round, wait=PATIENCE_S)

        send(1, [11, 23, 0, 58])
        with pytest.raises(sealedsum.Terms, match="in the sum of round 1"):
            send(2, [11])
        command("settings", "--kit", cluster.operator_kit, "--quorum", 4)  # from round 3 on
        with pytest.raises(sealedsum.Terms, match="some of these numbers may be in the sum of round 1"):
            send(2, [1])
        banks[2].submit({"frauds": np.array([0])}, round=2)  # Zeros may repeat.
        for bank, count in (banks[0], 1), (banks[1], 2), (banks[3], 4):
            bank.submit({"frauds": np.array([count])}, round=2, among="any")
        eventually(lambda: banks[0].status().open_round == 3)
        command("bank", "enrol", "--kit", cluster.operator_kit, "--cap", 1, "outsider")  # from round 4 on
        send(3, [11, 23, 37, 58])
        assert banks[0].fetch(3, wait=PATIENCE_S).tensors["frauds"] == [129]
        for _ in range(2):  # The first refusal must not make the bank forget round 3.
            with pytest.raises(sealedsum.Terms, match="not among just the banks"):
                send(4, [11])
        assert banks[1].submit({"frauds": np.array([23])}, round=4, among="any")


def test_a_call_can_be_repeated_in_another_order_and_after_a_new_key(tmp_path: Path) -> None:
    rows = np.random.default_rng(0).lognormal(3, 1, (5000, 4)).round(2)
    with local_cluster(Statistics.layout(), banks=1) as cluster:
        (bank,), mail = cluster.banks(), tmp_path / "key.mail"
        first = Statistics(bank, round=1, wait=PATIENCE_S).moments(rows).mean
        assert (Statistics(bank, round=1).moments(rows[::-1]).mean == first).all()
        command("key", "rotate", "--authority", cluster.dir / "authority", "--out", mail)
        command("publish", "--kit", cluster.operator_kit, mail)
        assert (Statistics(bank, round=1).moments(rows).mean == first).all()
        with pytest.raises(sealedsum.Duplicate):
            Statistics(bank, round=1).moments(rows[1:])


def test_a_tree_gets_no_total_that_its_leaf_cannot_hold() -> None:
    with local_cluster({"counts": np.zeros(2, np.int64)}, banks=2) as cluster:
        for bank in cluster.banks():
            bank.submit({"counts": np.array([1_500_000_001, -1], np.int32)}, round=1)
        totals = bank.fetch(1, wait=PATIENCE_S)
    for dtype in np.int32, np.uint64, np.float32:
        with pytest.raises(sealedsum.BadRequest, match="cannot hold"):
            totals.like({"counts": np.zeros(2, dtype)})
    assert totals.like({"counts": np.zeros(2, np.float64)})["counts"].tolist() == [3_000_000_002, -2]


def test_a_program_that_has_gone_on_to_new_rows_can_be_started_again() -> None:
    with local_cluster(Statistics.layout(), banks=1) as cluster:
        for _ in range(2):
            for round in range(1, 5):
                statistics = Statistics(cluster.banks()[0], round=round, wait=PATIENCE_S, new_rows=round > 2)
                assert statistics.sum(10 * round) == 10 * round


def test_a_model_for_statistics_does_not_wait_for_the_cadence_of_training() -> None:
    with local_cluster(make_base(0), banks=1) as cluster:
        command("settings", "--kit", cluster.operator_kit, "--cadence", "1h")
        cluster.add_model("statistics", Statistics.layout())
        assert [total(cluster.banks("statistics"), [7], round) for round in (1, 2)] == [[7], [7]]


def test_a_program_that_stops_before_its_first_sum_of_new_rows_can_be_started_again() -> None:
    with local_cluster(Statistics.layout(), banks=1) as cluster:
        for _ in range(2):
            assert [total(cluster.banks(), [round], round) for round in (1, 2)] == [[1], [2]]
            later = Statistics(cluster.banks()[0], round=3, wait=PATIENCE_S, new_rows=True)
        assert later.sum(3) == 3
