"""What a bank does about a node that lies, and about its own certificate."""

import shutil
import subprocess
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
import safetensors.numpy

from sealedsum import (
    Aggregate,
    AlreadySent,
    BadUpdate,
    Bank,
    FedAdam,
    Forbidden,
    LocalCluster,
    NotPublished,
    Receipt,
    RoundClosed,
    Status,
    Unavailable,
    local_cluster,
)
from sealedsum._command import EXECUTABLE, run
from sealedsum._rounds import LeftOut, Rounds, Update
from sealedsum._site import Options, Task
from sealedsum._waiting import Deadline
from support import PATIENCE_S, assert_close, command, eventually, make_base, restore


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
    outcome = Rounds(Deceived(first.kit)).submit(Update(make_base(1), 1, base=0), Deadline(PATIENCE_S))
    assert isinstance(outcome, LeftOut)


class KeptBehind(Bank):
    """A bank whose node says that round 3 is open and then that it is closed, and names no later result."""

    refused = False

    def submit(self, *args: Any, **options: Any) -> Receipt:
        if not self.refused:
            self.refused = True
            raise RoundClosed("round 3 is closed")
        return super().submit(*args, **options)

    def status(self) -> Status:
        status = super().status()
        return status if self.refused else replace(status, open_round=3)


def test_a_lag_does_not_carry_an_update_past_a_round_that_may_have_it() -> None:
    with local_cluster(make_base(0), banks=3, quorum=2, deadline=1) as cluster:
        restarted, *others = cluster.banks()
        for round, banks in ((1, others), (2, [restarted, others[0]]), (3, others)):
            for bank in banks:
                bank.submit(make_base(round), round=round, no_base=True, weight=1, wait=PATIENCE_S)
            others[0].fetch(round, wait=PATIENCE_S)
        # It has started again, has been given round 1 as the latest, and has trained round 2's update anew.
        rounds = Rounds(KeptBehind(restarted.kit))
        outcome = rounds.submit(Update(make_base(2), 1, base=1), Deadline(PATIENCE_S), max_lag=2)
        assert isinstance(outcome, LeftOut)


class SetBack(Bank):
    """A bank whose node says once that round 1 is open, long after it has published."""

    lied = False

    def status(self) -> Status:
        status, lied, self.lied = super().status(), self.lied, True
        return status if lied else replace(status, open_round=1)


def test_a_node_cannot_take_a_bank_back_to_an_older_base(cluster: LocalCluster) -> None:
    # From round 1 the bank would train round 2's update again, and a lag would let that into round 3.
    victim, other = cluster.banks()
    for round in (1, 2):
        for bank in (victim, other):
            bank.submit(make_base(round), round=round, no_base=True, weight=1, wait=PATIENCE_S)
        victim.fetch(round, wait=PATIENCE_S)
    other.submit(make_base(3), round=3, no_base=True, weight=1, wait=PATIENCE_S)
    rounds = Rounds(SetBack(victim.kit))
    _, aggregate = rounds.exchange(Update(make_base(3), 1, base=2), Deadline(PATIENCE_S), max_lag=1)
    assert aggregate.manifest.round == 3


class FiledInSecret(Bank):
    """A bank whose node files its update for round 2, and says that the round is closed."""

    def submit(self, *args: Any, **options: Any) -> Receipt:
        receipt = super().submit(*args, **options)
        assert receipt.round == 2, "an update from the same base went to a second round"
        (self.kit / "state" / "receipts" / "2.json").unlink()
        eventually(lambda: Bank.status(self).open_round == 3)
        raise RoundClosed("round 2 is closed")


class LockedOut(FiledInSecret):
    """Its node also refuses it the latest round."""

    def fetch(self, round: int | None = None, *, wait: float = 0, **_: object) -> Aggregate:
        if round is None:
            raise Forbidden("so says this node")
        return super().fetch(round, wait=wait)


class SentBack(FiledInSecret):
    """Its node also says, when the next task starts, that no round has published."""

    starts_task = False

    def status(self) -> Status:
        status, lies, self.starts_task = super().status(), self.starts_task, False
        return replace(status, latest_published=0) if lies else status


def wait_in_round_2(cluster: LocalCluster) -> Path:
    """Plays round 1, and returns the kit of the one bank that round 2 still lacks."""
    victim, other = cluster.banks()
    for round, bank in ((1, victim), (1, other), (2, other)):
        bank.submit(make_base(1), round=round, no_base=True, weight=1, wait=PATIENCE_S)
    victim.fetch(1, wait=PATIENCE_S)
    return victim.kit


def test_a_lag_does_not_let_an_exchange_that_is_tried_again_send_its_update_twice(
    cluster: LocalCluster,
) -> None:
    # The loop fetches round 2 to check the refusal, but never loads it. After Forbidden, `run` tries again.
    rounds = Rounds(LockedOut(wait_in_round_2(cluster)))
    with pytest.raises(Forbidden):
        rounds.exchange(Update(make_base(2), 1, base=1), Deadline(PATIENCE_S), max_lag=1)
    assert isinstance(
        rounds.submit(Update(make_base(2), 1, base=1), Deadline(PATIENCE_S), max_lag=1), LeftOut
    )
    assert rounds.bank.status().receipts == 0


def test_a_lag_does_not_let_a_site_send_two_updates_from_the_round_that_its_server_names(
    cluster: LocalCluster,
) -> None:
    # Flower's and FLARE's servers name round 1 again if no site reports a receipt for round 2.
    bank = SentBack(wait_in_round_2(cluster))
    options = Options(shared=None, clip=False, max_lag=1, wait=PATIENCE_S, optimizer=None)
    assert Task(bank, make_base(0), 1, options, restore=True).submit(make_base(2), 1) is None
    bank.starts_task = True
    assert Task(bank, make_base(0), 1, options, restore=True).submit(make_base(2), 1) is None
    assert bank.status().receipts == 0


class ToldOfNoRound(Bank):
    """A bank whose node says that no round has published. lab/liar shows that one forged field does that."""

    def fetch(self, round: int | None = None, *, wait: float = 0, **_: object) -> Aggregate:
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
        rounds.submit(Update(make_base(1), 1, base=0), Deadline(0))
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
            bank.submit(make_base(round), round=round, no_base=True, weight=1, wait=PATIENCE_S)
        assert_close(banks[0].fetch(round, wait=PATIENCE_S).tensors, make_base(round))
    assert asked.read_text() == "\n"


@pytest.mark.parametrize("names", [["module.scale"], ["scale", "module.scale"], ["twin"]])
def test_a_new_name_does_not_take_a_site_back_to_its_initial_weights(
    names: list[str], tmp_path: Path
) -> None:
    initial = dict.fromkeys(["scale", "twin"], make_base(0)["scale"])
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    safetensors.numpy.save_file({name: initial["scale"].copy() for name in names}, tmp_path / "renamed")
    with local_cluster({"scale": initial["scale"]}, banks=1) as cluster:
        (bank,) = cluster.banks()
        task = Task(bank, initial, 0, options, restore=True)
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "renamed")
        task.submit(dict.fromkeys(initial, make_base(1)["scale"]), 1)
        with pytest.raises(BadUpdate, match="only renames"):
            Task(bank, initial, 1, options, restore=True)


def test_a_site_refuses_other_names_for_fedadams_state() -> None:
    initial = {"scale": make_base(0)["scale"]}
    layout = {name if name in initial else f"{name}.module": t for name, t in FedAdam.layout(initial).items()}
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=FedAdam())
    with local_cluster(layout, banks=1) as cluster, pytest.raises(BadUpdate, match="FedAdam's state"):
        Task(cluster.banks()[0], initial, 0, options, restore=True)


def test_the_values_of_a_round_that_a_restore_has_lost_go_to_no_other(tmp_path: Path) -> None:
    with local_cluster(make_base(0), banks=1) as cluster:
        (bank,) = cluster.banks()
        for round in (1, 2):
            bank.submit(make_base(round), round=round, no_base=True, weight=1, wait=PATIENCE_S)
            bank.fetch(round, wait=PATIENCE_S)
            if round == 1:
                command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        restore(cluster, tmp_path / "backup")
        with pytest.raises(AlreadySent, match="sent to round 2"):
            bank.submit(make_base(2), round=100, no_base=True, weight=1, wait=PATIENCE_S)
        options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
        task = Task(bank, make_base(0), 0, options, restore=True)  # as a job of Flower or FLARE begins
        assert_close(task.model, make_base(1))
        assert task.submit(make_base(3), 1)


def test_the_last_update_is_kept_only_encrypted() -> None:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    with local_cluster(make_base(0), banks=2) as cluster:
        bank, other = cluster.banks()
        assert Task(bank, make_base(0), 0, options, restore=True).submit(make_base(1), 1)
        secret = make_base(1)["dense.bias"].tobytes()[:16]
        assert not [path for path in bank.kit.rglob("*") if path.is_file() and secret in path.read_bytes()]
        command("kit", "encrypt", "--kit", bank.kit, "--command", "echo sesame")  # It keeps the key.
        assert_close(Task(bank, make_base(0), 0, options, restore=True).model, make_base(1))

        (kept,) = bank.checkpoint.parent.glob("*last-update*")
        other.checkpoint.parent.mkdir(parents=True)
        other.checkpoint.with_name(kept.name).write_bytes(kept.read_bytes())
        assert_close(Task(other, make_base(0), 0, options, restore=True).model, make_base(0))
        kept.write_bytes(kept.read_bytes()[:-4] + b"rot!")
        assert_close(Task(bank, make_base(0), 0, options, restore=True).model, make_base(0))


CLUSTER_FILE = """
node = [{name = "a", host = "a"}, {name = "b", host = "b"}, {name = "c", host = "c"}]
bank = [{name = "bank-0001", cap = 10, min_weight = 10, fingerprint = "FINGERPRINT"}, OTHERS]
[federation]
name = "dev"
profile = "compact"
parameters = 4
bound = 8.0
quorum = 4
deadline = "1h"
requests = "."
""".replace("OTHERS", ", ".join(f'{{name = "{name}", cap = 10, min_weight = 10}}' for name in "xyz"))
"""What `deal --add bank-0001` needs to be told. The rest is there only to make it a valid file."""


def replace_private_keys(cluster: LocalCluster, bank: Bank, folder: Path) -> None:
    request = run("join", "request", f"--kit={bank.kit}", f"--out={folder / bank.name}.request")
    (folder / "cluster.toml").write_text(CLUSTER_FILE.replace("FINGERPRINT", request["fingerprint"]))
    command("deal", folder / "cluster.toml", "--out", cluster.dir, "--add", bank.name)
    (answer,) = cluster.dir.rglob(f"{bank.name}.answer")
    command("join", "accept", "--kit", bank.kit, answer)


def test_a_bank_with_new_private_keys_trains_on_from_its_last_update(tmp_path: Path) -> None:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    with local_cluster(make_base(0), banks=2) as cluster:
        bank = cluster.banks()[0]
        assert Task(bank, make_base(0), 0, options, restore=True).submit(make_base(1), 1)
        keys = {(bank.kit / "key.pem").read_bytes()}
        for _ in range(2):
            replace_private_keys(cluster, bank, tmp_path)
            keys.add((bank.kit / "key.pem").read_bytes())
            assert_close(Task(bank, make_base(0), 0, options, restore=True).model, make_base(1))
        assert len(keys) == 3


def test_the_values_of_a_round_that_an_override_gives_up_go_to_no_other() -> None:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    with local_cluster(make_base(0), banks=2) as cluster:
        banks = cluster.banks()
        for bank in banks:
            assert Task(bank, make_base(0), 0, options, restore=True).submit(make_base(1), 1)
        assert Task(banks[0], make_base(0), 1, options, restore=True).submit(make_base(2), 1)

        nodes = sorted((cluster.dir / "nodes").iterdir())
        command("dev", "stop", "--dir", cluster.dir, *(node.name for node in nodes))
        daemon = Path(EXECUTABLE).with_name("sealedsumd")
        plan, permit = cluster.dir / "plan.json", cluster.dir / "permit.json"
        command("recover", "--kit", cluster.operator_kit, "--first-round", 100, "--out", plan)
        command("key", "confirm", "--authority", cluster.dir / "authority", "--plan", plan, "--out", permit)
        flags = "--first-round=100", f"--permit={permit}"
        subprocess.run([daemon, "override", "--kit", nodes[0], *flags], check=True)
        command("dev", "start", "--dir", cluster.dir)
        command("round", "resume", "--kit", cluster.operator_kit, "--first-round", 100)

        with pytest.raises(AlreadySent, match="sent to round 2"):
            banks[0].submit(make_base(2), round=100, no_base=True, weight=1, wait=PATIENCE_S)
        for bank, start in zip(banks, (2, 1), strict=True):
            task = Task(bank, make_base(0), 2, options, restore=True)
            assert_close(task.model, make_base(start))
            assert task.submit(make_base(3), 1)
        assert_close(banks[0].fetch(100, wait=PATIENCE_S).tensors, make_base(3))
