"""What a bank does about a node that lies, and about its own certificate."""

import shutil
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from sealedsum import Aggregate, Bank, LocalCluster, NotPublished, Receipt, RoundClosed, Status, Unavailable
from sealedsum._rounds import LeftOut, Rounds
from sealedsum._waiting import Deadline
from support import PATIENCE_S, assert_close, command, make_base


class Deceived(Bank):
    """A bank whose node files its update, says that it came too late, and hides that the round published."""

    def submit(self, *args: Any, **options: Any) -> Receipt:
        receipt = super().submit(*args, **options)
        assert receipt.round == 1, "the same update went to a second round"
        self.fetch(1, wait=PATIENCE_S)
        raise RoundClosed("round 1 is closed")

    def status(self) -> Status:
        return replace(super().status(), latest_published=0)


def test_a_false_refusal_does_not_put_an_update_into_two_rounds(cluster: LocalCluster) -> None:
    first, second = cluster.banks()
    second.submit(make_base(2), round=1, weight=1, wait=PATIENCE_S)
    outcome = Rounds(Deceived(first.kit)).submit(make_base(1), 1, Deadline(PATIENCE_S), stale_after=0)
    assert isinstance(outcome, LeftOut)


class ToldOfNoRound(Bank):
    """A bank whose node says that no round has published. lab/liar shows that one forged field does that."""

    def fetch(self, round: int | None = None, *, wait: float = 0) -> Aggregate:
        if round is None:
            raise NotPublished("no round is published yet; wait for the first")
        return super().fetch(round, wait=wait)

    def status(self) -> Status:
        return replace(super().status(), latest_published=0)


def test_an_update_from_the_initial_weights_enters_no_later_round(cluster: LocalCluster) -> None:
    victim, restarted = cluster.banks()
    for bank in (victim, restarted):
        bank.submit(make_base(1), round=1, weight=1, wait=PATIENCE_S)
    victim.fetch(1, wait=PATIENCE_S)
    victim.submit(make_base(2), round=2, weight=1, after=1, wait=PATIENCE_S)
    shutil.rmtree(restarted.kit / "state")
    rounds = Rounds(ToldOfNoRound(restarted.kit))
    assert rounds.latest(Deadline(0)) is None
    with pytest.raises(NotPublished):
        rounds.submit(make_base(1), 1, Deadline(0), stale_after=0)
    status = victim.status()
    assert (status.open_round, status.receipts) == (2, 1)


def test_a_bank_does_not_go_on_from_an_older_round_than_it_was_told_of(cluster: LocalCluster) -> None:
    banks = cluster.banks()
    for bank in banks:
        bank.submit(make_base(1), round=1, weight=1, wait=PATIENCE_S)
    banks[0].fetch(1, wait=PATIENCE_S)
    rounds = Rounds(banks[0])
    rounds.expect(2)
    with pytest.raises(Unavailable, match="names round 1 as the latest"):
        rounds.latest(Deadline(0))


def test_a_certificate_that_ends_soon_is_logged_once(
    cluster: LocalCluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    kit, renewal = cluster.banks()[0].kit, tmp_path / "renewal.mail"
    command("cert", "renew", "--authority", cluster.dir / "authority", "--lifetime", "24h", "--out", renewal)
    command("join", "accept", "--kit", kit, renewal)
    bank = Bank(kit)
    bank.status()
    bank.submit(make_base(1), round=1, weight=1, wait=PATIENCE_S)
    assert caplog.text.count("the certificate of bank bank-0001 expires at") == 1


def test_an_encrypted_kit_asks_its_vault_once_and_follows_a_rotation(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    asked, letters = tmp_path / "asked", tmp_path / "key.mail"
    command("kit", "encrypt", "--kit", cluster.kits[0], "--command", f"echo >> {asked}; echo sesame")
    asked.unlink()
    banks = cluster.banks()
    command("key", "rotate", "--authority", cluster.dir / "authority", "--out", letters)
    command("publish", "--kit", cluster.operator_kit, letters)
    for round in (1, 2):
        for bank in banks:
            bank.submit(make_base(round), round=round, weight=1, wait=PATIENCE_S)
        assert_close(banks[0].fetch(round, wait=PATIENCE_S).tensors, make_base(round))
    assert asked.read_text() == "\n"
