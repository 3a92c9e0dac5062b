#!/usr/bin/env python3
"""Play single cases against real processes, one step at a time and with no load.

    lab/promises/promise_cases.py bin                   # all of them
    lab/promises/promise_cases.py bin CASE...

Each case is named for what ought to hold. It prints what it saw, and the exit status is 1 if any fails.
It needs what record_and_check.py needs, and uses that script's cluster.
"""

import argparse
import contextlib
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster
from common import BANKS, FIRST, PARAMETERS, QUORUM, Stall, now, values, write_tensor

CASES = {}


class Broken(Exception):
    """A promise did not hold."""


def case(**settings):
    def register(function):
        CASES[function.__name__.replace("_", "-")] = function, settings
        return function

    return register


def expect(holds, text):
    if not holds:
        raise Broken(text)


class Federation(Cluster):
    def status(self, model=FIRST):
        return self.call("status", "status", "--kit", self.operator, "--retry-for", "2s", model=model)[
            "result"
        ]

    def wait(self, condition, seconds=60, model=FIRST):
        """Return the first status that meets the condition, or nothing."""
        give_up = now() + seconds
        while now() < give_up:
            self.start(*self.processes)  # those that have exited, as a service manager would
            if "error" not in (status := self.status(model)) and condition(status):
                return status
            time.sleep(0.1)
        return None

    def settle(self):
        if not self.wait(lambda status: status["disks"]["safe_to_remove_one"]):
            raise Stall(f"the cluster does not settle: {self.status()}")

    def submit(self, bank, number, weight=800_000, model=FIRST, size=PARAMETERS):
        file = write_tensor(self.folder / "update", values(1, model, number, bank, weight, size))
        args = "--kit", self.kit(bank), "--round", number, "--weight", weight, "--retry-for", "20s", file
        return self.call("submit", "submit", *args, model=model)

    def fetch(self, bank, number, wait="30s", model=FIRST):
        args = "--kit", self.kit(bank), "--round", number, "--wait", wait, "--retry-for", "10s"
        return self.call("fetch", "fetch", *args, "--out", self.folder / "average", model=model)

    def play(self, banks=BANKS[:QUORUM], model=FIRST):
        """Publish the open round, and return its manifest."""
        status = self.wait(lambda status: status["open_round"], model=model)
        expect(status, f"no round opens: {self.status(model).get('why')}")
        number = status["open_round"]
        for bank in banks:
            answer = self.submit(bank, number, model=model)
            expect(
                answer["code"] == "ok",
                f"{bank} got {answer['code']} in round {number}: {answer.get('message')}",
            )
        answer = self.fetch(banks[0], number, model=model)
        expect(
            answer["code"] == "ok",
            f"the fetch of round {number} got {answer['code']}: {answer.get('message')}",
        )
        return answer["result"]["manifest"]

    def copy_disk(self, node):
        """Stop a node, copy its data folder, and start it again."""
        self.kill(node)
        target = Path(tempfile.mkdtemp(dir=self.folder)) / "data"
        subprocess.run(["cp", "-a", "--sparse=always", self.data(node), target], check=True)
        self.start(node)
        self.settle()
        return target

    def put_back(self, node, copy):
        shutil.rmtree(self.data(node))
        copy.rename(self.data(node))

    def leader(self):
        nodes = self.status()["nodes"]
        return next(node["name"] for node in nodes if node["health"]["ledger_role"] == "leader")

    def backup(self):
        answer = self.order("backup", "backup", "--out", self.folder / "backup")
        expect(answer["code"] == "ok", f"the backup failed: {answer.get('message')}")

    def restore(self, first):
        """Steps 1 to 4 of docs/administration.md."""
        self.first = first
        self.kill(*self.nodes)
        shutil.rmtree(self.kits / "nodes")
        self.deal("--refound")
        for node in self.nodes:
            args = "restore", "--kit", self.kit(node), "--first-round", first, self.folder / "backup"
            self.must(*args, program="sealedsumd")
        self.start(*self.nodes)

    def resume(self):
        for model in self.models:
            self.order("resume", "round", "resume", "--first-round", self.first, model=model)

    def letters(self, name, *args):
        return self.folder / name, self.must(
            *args, "--authority", self.authority, "--out", self.folder / name
        )


def same_round_again(f, manifest):
    """A round that was published must still be there, as it was. Other banks try to fill it again."""
    number = manifest["round"]
    status = f.wait(lambda status: True)
    expect(status, "the cluster does not answer, though every node runs")
    if status["latest_published"] >= number:
        again = f.fetch(BANKS[-1], number)
        expect(again["code"] == "ok", f"round {number} now gives {again['code']}: {again.get('message')}")
        expect(again["result"]["manifest"] == manifest, f"round {number} has changed")
        return
    text = f"round {number} was published, and now the latest round is {status['latest_published']}"
    with contextlib.suppress(Broken):
        while (again := f.play(BANKS[QUORUM:]))["round"] < number:
            pass
        text += (
            f". Round {number} was then published again, as {again['hash'][:8]} after {manifest['hash'][:8]}"
        )
    raise Broken(text)


@case(nodes=5)
def published_rounds_outlive_two_old_disks_and_a_late_voter(f):
    f.play()
    copies = {node: f.copy_disk(node) for node in ("node-1", "node-2")}
    f.kill("node-3", "node-4")
    f.play()
    manifest = f.play()
    time.sleep(10)
    f.kill(*f.nodes)
    for node, copy in copies.items():
        f.put_back(node, copy)
    f.start("node-1", "node-2", "node-3", "node-4")
    f.wait(lambda status: True, 25)
    f.start("node-5")
    f.settle()
    same_round_again(f, manifest)


@case(nodes=3)
def published_rounds_outlive_two_bad_disks_while_the_third_is_sound(f):
    """The old disk dates from a time when node-3 was down, and so knows only two voters."""
    f.play()
    f.kill("node-3")
    f.wait(lambda status: status["nodes"][0]["health"]["ledger_voters"] == ["node-1", "node-2"])
    f.play()
    time.sleep(5)
    f.signal("node-1", signal.SIGSTOP)  # a snapshot of a running machine
    copy = f.folder / "snapshot"
    subprocess.run(["cp", "-a", "--sparse=always", f.data("node-1"), copy], check=True)
    f.signal("node-1", signal.SIGCONT)
    f.start("node-3")
    f.settle()
    f.play()
    manifest = f.play()
    f.settle()
    time.sleep(10)
    f.kill(*f.nodes)
    f.put_back("node-1", copy)
    shutil.rmtree(f.data("node-2"))
    f.start("node-1", "node-2")
    f.wait(lambda status: True, 10)
    f.start("node-3")
    f.settle()
    same_round_again(f, manifest)


@case(nodes=5)
def banks_can_mend_a_result_that_was_lost_just_after_it_published(f):
    f.order("settings", "settings", "--replace-after", "10m")  # so that the case does not race a clock
    f.play()
    f.settle()
    *two, third = f.placement(FIRST, 2, BANKS[0])[0]
    f.kill(third)
    for bank in BANKS[:QUORUM]:
        f.submit(bank, 2)
    f.wait(lambda status: status["latest_published"] == 2)
    f.kill(*two)
    for node in two:
        shutil.rmtree(f.data(node))
    f.start(*f.nodes)
    f.wait(lambda status: not any(node.get("health", {}).get("problem", "") for node in status["nodes"]))
    for bank in BANKS[:QUORUM]:  # each still has its ciphertext
        expect(f.submit(bank, 2)["code"] == "duplicate", f"{bank} has lost its receipt")
    time.sleep(5)
    answer = f.fetch(BANKS[0], 2)
    expect(answer["code"] == "ok", f"round 2 cannot be read: {answer.get('message')}")


@case(nodes=5)
def receipts_outlive_two_stolen_machines_that_are_revoked_together(f):
    f.order("settings", "settings", "--replace-after", "10m")  # so that the case does not race a clock
    f.play()
    for bank in BANKS[: QUORUM - 1]:
        f.submit(bank, 2)
        shutil.rmtree(f.kit(bank) / "state" / "outbox")  # it is saved, so the bank owes nothing more
    time.sleep(10)
    f.settle()
    stolen = f.placement(FIRST, 2, BANKS[0])[0][:2]
    f.kill(*stolen)
    time.sleep(4)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: f.order("revoke", "revoke", "--node", node, "--wait", "1ms"), stolen))
    f.submit(BANKS[QUORUM], 2)
    expect(f.fetch(BANKS[QUORUM], 2)["code"] == "ok", f.status().get("why"))


def restore_and_keep_old_disks(f):
    f.play()
    f.backup()
    for _ in range(4):  # a cluster of any age has had some elections
        f.kill(node := f.leader())
        f.start(node)
        f.settle()
    f.play()
    copies = {node: f.copy_disk(node) for node in f.nodes}
    f.restore(100)
    f.resume()
    f.play()
    manifest = f.play()
    f.settle()
    return copies, manifest


@case(nodes=3)
def a_disk_from_before_a_restore_does_not_win_after_a_full_stop(f):
    copies, manifest = restore_and_keep_old_disks(f)
    f.kill(*f.nodes)
    f.put_back("node-1", copies["node-1"])
    f.start(*f.nodes)
    same_round_again(f, manifest)
    f.play()


@case(nodes=3)
def a_leader_that_restarts_with_a_disk_from_before_a_restore_catches_up(f):
    """The other nodes keep running. It shows only if the node is back before they have a new leader."""
    copies, manifest = restore_and_keep_old_disks(f)
    f.kill(node := f.leader())
    f.data(node).rename(f.folder / "set-aside")
    copies[node].rename(f.data(node))
    f.start(node)
    time.sleep(5)
    f.settle()
    same_round_again(f, manifest)
    lost = f.fetch(BANKS[-1], 2)
    expect(lost["code"] == "abandoned", f"a round that the restore lost gives {lost['code']}")
    f.play()


@case(nodes=3)
def the_newest_file_brings_the_newest_key_back_after_a_restore(f):
    f.play()
    f.backup()
    f.order("revoke", "revoke", "--bank", BANKS[-1])
    key_file, key = f.letters("key.mail", "key", "rotate", "--without", BANKS[-1])
    f.order("publish", "publish", key_file)
    f.play()
    newest_file, _ = f.letters("renewal.mail", "cert", "renew")
    f.order("publish", "publish", newest_file)
    f.restore(100)
    f.order("revoke", "revoke", "--bank", BANKS[-1])
    for file in newest_file, key_file, newest_file:  # the last is what the refusal of the second advises
        answer = f.order("publish", "publish", file)
        print(f"  publish {file.name}: {answer['code']} {answer.get('message', '')}")
    f.resume()
    manifest = f.play()
    expelled = manifest["key"] in "".join(path.name for path in f.kit(BANKS[-1]).glob("keys/*"))
    expect(
        manifest["key"] == key["id"], f"round 100 has the replaced key; the expelled bank has it: {expelled}"
    )


@case(nodes=3)
def a_restore_keeps_what_a_bank_has_agreed_to(f):
    f.play()
    f.backup()
    kit = f.kit(BANKS[0])
    f.must("terms", "accept", "--kit", kit, "--quorum", 6, "--largest-portion", 25)
    expect(f.submit(BANKS[0], 2)["code"] == "terms", "the bank ignores its own terms")
    f.restore(100)
    shutil.copy(f.authority / "federation.json", kit)  # step 5
    f.resume()
    f.wait(lambda status: status["open_round"])
    code = f.submit(BANKS[0], 100)["code"]
    terms = json.loads((kit / "federation.json").read_text())["terms"]
    expect(
        code == "terms", f"a bank that asked for a quorum of 6 got '{code}' with 4; its terms are now {terms}"
    )


@case(nodes=3, models=["cards"])
def a_backup_of_a_cluster_that_has_not_resumed_can_be_restored(f):
    manifests = {model: f.play(model=model) for model in f.models}
    f.backup()
    f.play()
    f.restore(100)
    f.backup()  # from a timer
    f.restore(200)
    f.resume()
    for model in f.models:
        after = f.play(model=model)
        expect(after["previous_manifest"] == manifests[model]["hash"], "the chain is broken")
    f.backup()
    f.must("audit", "--kit", f.operator, "--export", f.folder / "backup")


@case(nodes=3, lifetime=25)
def a_round_outlives_the_expiry_of_every_certificate(f):
    f.play()
    for bank in BANKS[:3]:
        f.submit(bank, 2)
        shutil.rmtree(f.kit(bank) / "state" / "outbox")
    time.sleep(30)
    file, _ = f.letters("renewal.mail", "cert", "renew")
    for kit in f.operator, *map(f.kit, BANKS + f.nodes):
        f.must("join", "accept", "--kit", kit, file)
    f.kill(*f.nodes)
    shutil.rmtree(f.data("node-1"))
    f.start(*f.nodes)
    expect(len(f.play(BANKS[3:4])["banks"]) == QUORUM, "a receipt was lost")
    expect(f.fetch(BANKS[0], 2)["code"] == f.fetch(BANKS[5], 1)["code"] == "ok", "a round cannot be read")
    f.play()
    f.backup()
    f.must("audit", "--kit", f.operator, "--export", f.folder / "backup")


@case(nodes=3, models=["cards"])
def an_outage_does_not_make_a_good_update_a_bad_one(f):
    f.play(BANKS[-QUORUM:], model="cards")  # the last bank then sits out a round
    first = f.order("reshape", "model", "reshape", "cards", f.shape("cards", 5000))["next_round"]
    f.play(model="cards")
    f.kill(*f.nodes)
    answer = f.submit(BANKS[-1], first, model="cards", size=5000)
    f.start(*f.nodes)
    expect(f.submit(BANKS[-1], first, model="cards", size=5000)["code"] == "ok", "the update is not good")
    expect(answer["code"] == "unavailable", f"in the outage it got {answer['code']}: {answer['message']}")


@case(nodes=3, models=["cards"])
def the_list_of_models_never_goes_back_to_an_earlier_round(f):
    """This is what `sealedsum model list` shows. The wrong answer lasts only for a moment."""
    published = f.play(model="cards")["round"]
    for node in f.nodes * 3:
        f.kill(node)
        f.start(node)
        give_up, summary = now() + 30, {}
        while now() < give_up and not summary:
            with contextlib.suppress(OSError), contextlib.closing(f.connect(node, BANKS[0], 5)) as connection:
                while (answer := f.get(connection, FIRST, "/status"))[0] != "ok" and now() < give_up:
                    pass
                summary = json.loads(answer[1]).get("models", [{}])[0]
        expect(
            summary.get("latest_published", published) >= published,
            f"after round {published}, {node} says {summary}",
        )
        f.settle()


@case(nodes=3, holders=4)
def rounds_go_on_while_the_authorities_are_replaced_as_the_guide_says(f):
    guide = (Path(__file__).resolve().parents[2] / "docs/operations.md").read_text()
    who = re.search(r"2\. Every (.*?) runs `sealedsum cert trust", guide, re.S)[1]
    members = f.nodes + f.holders * ("holder" in who)
    f.play()
    f.must("cert", "rotate", "--authority", f.authority, "--out", f.folder / "trust")
    for kit in f.operator, *map(f.kit, BANKS + members):
        f.must("cert", "trust", "--kit", kit, f.folder / "trust")
    for member in members:
        f.kill(member)
        f.start(member)
        f.settle()
    f.order("publish", "publish", f.letters("renewal.mail", "cert", "renew")[0])
    f.play()


@case(nodes=5)
def a_revoked_node_that_restarts_does_not_advise_an_override(f):
    f.play()
    f.kill("node-5")
    f.order("revoke", "revoke", "--node", "node-5", "--wait", "1s")
    f.start("node-5")
    time.sleep(15)
    health = next(node for node in f.status()["nodes"] if node["name"] == "node-5").get("health") or {}
    expect("override" not in health.get("problem", ""), f"the status says of node-5: {health.get('problem')}")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("bin", type=Path, help="the folder with the programs")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"some of: {', '.join(CASES)}")
    parser.add_argument("--keep", action="store_true", help="keep the folder of a case that fails")
    options, failed = parser.parse_intermixed_args(), 0
    for name in options.cases or CASES:
        function, settings = CASES[name]
        usual = {"bin": options.bin, "groups": 1, "models": [], "holders": 0, "profile": "compact"}
        folder = Path(tempfile.mkdtemp(prefix="case-")).resolve()
        federation, keep = (
            Federation(folder, argparse.Namespace(**usual | {"lifetime": None} | settings)),
            False,
        )
        try:
            federation.up()
            function(federation)
            print(f"ok    {name}", flush=True)
        except (Broken, Stall) as failure:
            failed, keep = failed + 1, options.keep
            print(f"FAIL  {name}: {failure}" + f" (see {folder})" * keep, flush=True)
        finally:
            federation.down()
            if not keep:
                shutil.rmtree(folder)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
