#!/usr/bin/env python3
"""Play single cases against real processes, one step at a time and with no load.

    lab/promises/promise_cases.py bin                   # all of them
    lab/promises/promise_cases.py bin CASE...

Each case is named for what ought to hold. It prints what it saw, and the exit status is 1 if any fails.
It needs what record_and_check.py needs, and uses that script's cluster.
"""

import argparse
import contextlib
import http.client
import http.server
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import cases_of_departures  # noqa: F401
import cases_of_differences  # noqa: F401
import cases_of_load  # noqa: F401
import cases_of_long_rounds  # noqa: F401
import cases_of_mends  # noqa: F401
import cases_of_python  # noqa: F401
import cases_of_recovery  # noqa: F401
import cases_of_slack  # noqa: F401
import cases_of_trust  # noqa: F401
import cases_of_two_copies  # noqa: F401
import cases_of_undoing  # noqa: F401
import harrowgate  # noqa: F401
from common import (
    BANKS,
    CAP,
    FIRST,
    PARAMETERS,
    PORT,
    QUORUM,
    TOLERANCE,
    Stall,
    now,
    read_tensor,
    spoil,
    values,
    write_tensor,
)
from federation import CASES, OPEN_BUGS, Broken, Federation, case, expect, files_of, through_liar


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


@case("S4 C5 R1 F2 F5", nodes=5)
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


@case("S4 C5 R1 F2 F5", nodes=3)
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
    f.recover_from_the_sound_disk()
    f.settle()
    same_round_again(f, manifest)


@case("S4 S6 S8", nodes=5)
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


@case("S3 A5", nodes=5)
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


@case("F2 R3", nodes=3)
def a_disk_from_before_a_restore_does_not_win_after_a_full_stop(f):
    copies, manifest = restore_and_keep_old_disks(f)
    f.kill(*f.nodes)
    f.put_back("node-1", copies["node-1"])
    f.start(*f.nodes)
    same_round_again(f, manifest)
    f.play()


@case("F2 R3 A9", nodes=3)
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


@case("K4 A10 F12", nodes=3)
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


@case("X6 A10", nodes=3)
def a_restore_keeps_what_a_bank_has_agreed_to(f):
    f.play()
    f.backup()
    kit = f.kit(BANKS[0])
    f.must("terms", "accept", "--kit", kit, "--quorum", 6, "--largest-portion", 25)
    expect(f.submit(BANKS[0], 2)["code"] == "terms", "the bank ignores its own terms")
    f.restore(100)
    f.hand_out_addresses()
    f.resume()
    f.wait(lambda status: status["open_round"])
    code = f.submit(BANKS[0], 100)["code"]
    terms = f.must("terms", "show", "--kit", kit)
    expect(
        code == "terms", f"a bank that asked for a quorum of 6 got '{code}' with 4; its terms are now {terms}"
    )


@case("A9 A10", nodes=3, models=["cards"])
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


@case("K3", nodes=3, lifetime=25)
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


@case("Q6 M2 B1", nodes=3, models=["cards"])
def an_outage_does_not_make_a_good_update_a_bad_one(f):
    f.play(BANKS[-QUORUM:], model="cards")  # the last bank then sits out a round
    first = f.order("reshape", "model", "reshape", "cards", f.shape("cards", 5000))["next_round"]
    f.play(model="cards")
    f.kill(*f.nodes)
    answer = f.submit(BANKS[-1], first, model="cards", size=5000)
    f.start(*f.nodes)
    expect(f.submit(BANKS[-1], first, model="cards", size=5000)["code"] == "ok", "the update is not good")
    expect(answer["code"] == "unavailable", f"in the outage it got {answer['code']}: {answer['message']}")


@case("R3 M1", nodes=3, models=["cards"])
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


@case("K8", nodes=3, holders=4)
def rounds_go_on_while_the_authorities_are_replaced_as_the_guide_says(f):
    members = f.nodes + f.holders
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


@case("V3", nodes=5)
def a_revoked_node_that_restarts_does_not_advise_an_override(f):
    f.play()
    f.kill("node-5")
    f.order("revoke", "revoke", "--node", "node-5", "--wait", "1s")
    f.start("node-5")
    time.sleep(15)
    health = next(node for node in f.status()["nodes"] if node["name"] == "node-5").get("health") or {}
    expect("override" not in health.get("problem", ""), f"the status says of node-5: {health.get('problem')}")


@case("A5 X7 R1 C5", nodes=5)
def a_stolen_node_with_an_override_cannot_replace_the_ledger(f):
    """The thief has also found the authority's permit from an earlier outage."""
    f.play()
    f.kill(*f.nodes)
    f.permitted(1000)
    f.start(*f.nodes)
    f.settle()
    *honest, stolen = f.nodes
    f.kill(stolen)
    f.order("revoke", "revoke", "--node", stolen, "--wait", "1s")
    f.play()
    manifest = f.play()
    f.wait(lambda status: stolen not in status["nodes"][0].get("health", {}).get("ledger_voters", [stolen]))
    with f.cut(f.apart([stolen])):
        answer = f.override(stolen, honest, 1000)
        expect(answer["code"] == "ok", f"the case is wrong: the override fails: {answer.get('message')}")
        f.start(stolen)
        time.sleep(10)
        f.kill(*honest)
    shutil.rmtree(f.data(honest[0]))
    for node in honest:  # the one with the empty disk has only the stolen node to talk to at first
        f.start(node)
        time.sleep(4)
    f.kill(stolen)
    same_round_again(f, manifest)
    expect(f.play()["round"] == manifest["round"] + 1, "the stolen node's override took effect")


@case("A9", nodes=3)
def a_restore_with_any_first_round_is_refused_or_works(f):
    f.play()
    f.backup()
    for first in 2**32, 2**40 - 5, 2**40, 2**53 + 1, 2**63, 2**64 - 1:
        try:
            f.restore(first)
        except Stall:
            expect(first >= 2**40, f"a first round of {first} is refused")
            continue
        f.resume()
        expect([f.play()["round"] for _ in range(2)] == [first, first + 1], f"rounds do not follow {first}")


@case("K4 K6 A12", nodes=3)
def an_expelled_bank_gets_no_new_key_and_the_others_go_on(f):
    f.play()
    f.order("revoke", "revoke", "--bank", BANKS[-1], "--wait", "1s")
    file, _ = f.letters("for-all.mail", "key", "rotate")
    expect(f.order("publish", "publish", file)["code"] != "ok", "a key for a revoked bank was published")
    file, key = f.letters("key.mail", "key", "rotate", "--without", BANKS[-1])
    expect(f.order("publish", "publish", file)["code"] == "ok", "the new key was not published")
    expect(f.play()["key"] == key["id"], "the next round has another key")
    f.call("accept", "join", "accept", "--kit", f.kit(BANKS[-1]), file)
    expect(f.fetch(BANKS[-1], 3, wait="1s")["code"] == "forbidden", "the expelled bank may fetch")
    expect(not list(f.kit(BANKS[-1]).rglob(f"*{key['id']}*")), "the expelled bank has the new key")


def extreme_weights(f):
    edge = np.resize(np.float32([8, -8, 8, 0, 1e-30]), PARAMETERS)
    rounds = [[1] * QUORUM, [CAP] * len(BANKS), [CAP, 1, 1, 1], [1, CAP, CAP, CAP, 2]]
    f.order("settings", "settings", "--deadline", "4s")
    f.play()
    for number, weights in enumerate(rounds, 2):
        updates = [np.where(np.arange(PARAMETERS) % 2, edge, edge * (-1) ** i) for i in range(len(weights))]
        f.wait(lambda status, number=number: status["open_round"] == number)
        for bank, weight, update in zip(BANKS, weights, updates, strict=False):
            args = "--kit", f.kit(bank), "--round", number, "--no-base", "--weight", weight
            f.call("submit", "submit", *args, write_tensor(f.folder / "update", update))
        answer = f.fetch(BANKS[0], number)
        expect(answer["code"] == "ok", f"round {number} got {answer['code']}: {answer.get('message')}")
        inside = [BANKS.index(b["bank"]) for b in answer["result"]["manifest"]["banks"]]
        want = np.average(np.array(updates, float)[inside], axis=0, weights=np.array(weights)[inside])
        error = np.abs(read_tensor(f.folder / "average") - want).max()
        expect(error <= TOLERANCE, f"with the weights {weights} the error is {error:.2g}")


@case("C6", nodes=3, any_weight=True)
def extreme_weights_and_values_are_precise_in_compact(f):
    extreme_weights(f)


@case("C6", nodes=3, any_weight=True, profile="standard")
def extreme_weights_and_values_are_precise_in_standard(f):
    extreme_weights(f)


@case("C10 X6 A6", nodes=3)
def orders_that_would_overflow_or_lose_precision_are_refused(f):
    f.play()
    for args in [
        ("bank", "cap", "--cap", 2**40, "--min-weight", CAP // 4, BANKS[0]),
        ("bank", "cap", "--cap", 2**64 - 1, BANKS[0]),
        ("bank", "enrol", "--cap", 2**40, "newcomer"),
        ("settings", "--quorum", 1),
    ]:
        expect(f.order("order", *args)["code"] != "ok", f"{args} was accepted")
    codes = [f.order("order", "bank", "cap", "--cap", CAP, "--min-weight", 1, bank)["code"] for bank in BANKS]
    expect(codes.count("ok") < QUORUM, "a quorum of banks may have a weight of 1")
    expect(f.submit(BANKS[-1], 2, weight=1000)["code"] == "bad_update", "too small a weight was taken")
    first = f.order("order", "bank", "cap", "--cap", CAP - 1, BANKS[-1])["next_round"]
    expect(f.submit(BANKS[-1], 2, weight=CAP)["code"] == "ok", "a new cap applies to the open round")
    f.play(BANKS[1:QUORUM])
    f.wait(lambda status: status["open_round"] == first)
    expect(f.submit(BANKS[-1], first, weight=CAP)["code"] == "bad_update", "the new cap does not apply")


@case("C9 A11", nodes=3)
def an_audit_fails_if_any_file_of_a_backup_is_changed_or_lacking(f):
    f.play()
    f.play()
    f.backup()
    folder, rng, missed = f.folder / "backup", random.Random(1), []
    for path in sorted(path for path in folder.rglob("*") if path.is_file() and path.suffix != ".json"):
        for how in "flip", "truncate", "delete":
            if data := spoil(rng, path, how):
                if f.call("audit", "audit", "--kit", f.operator, "--export", folder)["code"] == "ok":
                    missed.append(f"{how} {path.relative_to(folder)}")
                path.write_bytes(data)
    f.must("audit", "--kit", f.operator, "--export", folder)
    expect(not missed, f"the audit passes after: {missed}")


@case("R7 R2", nodes=3)
def a_node_that_changes_its_answers_gets_no_false_average_written(f):
    f.play()
    f.play(BANKS[QUORUM:])
    f.settle()
    truth, out, rng = (f.folder / "average").read_bytes(), f.folder / "forged", random.Random(1)

    def flip(word):
        def change(path, body):
            at = random.Random(f"{seed} {path}").randrange(len(body))
            return body[:at] + bytes([body[at] ^ 1]) + body[at + 1 :] if word in path else body

        return change

    def replay(word):
        def change(path, body):
            with contextlib.closing(f.connect(f.nodes[0], BANKS[0], 10)) as connection:
                older = f.get(connection, FIRST, path.removeprefix("/v1").replace("rounds/2", "rounds/1"))
            return older[1] if word in path else body

        return change

    lies = [flip("nothing")] + [flip("manifest")] * 20 + [flip("shards")] * 5
    codes = []
    for change in [*lies, replay("manifest"), replay("shards"), replay("rounds")]:
        seed = rng.random()
        out.unlink(missing_ok=True)
        with through_liar(f, BANKS[0], change, liars=2) as (kit, _):
            answer = f.call(
                "fetch", "fetch", "--kit", kit, "--round", 2, "--retry-for", "500ms", "--out", out
            )
        codes.append(answer["code"])
        expect(out.read_bytes() == truth if answer["code"] == "ok" else not out.exists(), "a false average")
        expect(codes[0] == "ok", f"a fetch fails even without a lie: {answer.get('message')}")
    expect(codes.count("ok") < len(codes) / 2, f"the lies did not reach the bank: {codes}")


@case("B2", nodes=3)
def a_bank_that_was_away_catches_up_in_a_dozen_calls(f):
    f.order("settings", "settings", "--deadline", "100ms")
    f.play(BANKS[-QUORUM:])
    f.fetch(BANKS[-1], 1)
    for _ in range(40):
        latest = f.play()["round"]
    with through_liar(f, BANKS[-1], lambda _, body: body, liars=2) as (kit, asked):
        shutil.copytree(
            f.kit(BANKS[-1]) / "state", kit / "state", ignore=shutil.ignore_patterns("nodes.json")
        )
        f.must("fetch", "--kit", kit, "--out", f.folder / "average")
    small = [path for path in asked if "/shards/" not in path]
    expect(0 < len(small) <= 15, f"it took {len(small)} small calls: {small}")
    expect(
        all(f"/rounds/{latest}/" in path for path in set(asked) - set(small)), "it downloaded other rounds"
    )


def stranger(f):
    """Deal another federation with the same names, and return its folder."""
    f.must("deal", f.folder / "cluster.toml", "--out", f.folder / "foreign", "--make-keys")
    return f.folder / "foreign"


@case("K1", nodes=3)
def a_damaged_foreign_or_replayed_letter_changes_nothing(f):
    kit, file, rng = f.kit(BANKS[0]), f.folder / "bad.mail", random.Random(1)
    older, _ = f.letters("older.mail", "cert", "renew")
    newer, _ = f.letters("newer.mail", "key", "rotate")
    f.must("join", "accept", "--kit", kit, newer)
    f.must("cert", "renew", "--authority", stranger(f) / "authority", "--out", f.folder / "foreign.mail")
    before = files_of(kit)
    for mail in older, newer, f.folder / "foreign.mail":
        f.call("accept", "join", "accept", "--kit", kit, mail)
        expect(files_of(kit) == before, f"{mail.name} changed the kit")
    newest = f.letters("newest.mail", "key", "rotate")[0].read_bytes()
    for path in (f.authority / "keys").glob("*.pem"):
        expect(path.read_bytes().split(b"\n")[1] not in newest, "the letters have a key in the clear")
    for _ in range(5):  # a file has letters for everybody, so the damage must be all over it
        file.write_bytes(bytes(b ^ (i > 100 and rng.random() < 0.003) for i, b in enumerate(newest)))
        expect(f.call("accept", "join", "accept", "--kit", kit, file)["code"] != "ok", "damage was accepted")
        expect(files_of(kit) == before, "a damaged letter changed the kit")


@case("K7", nodes=3)
def a_key_with_another_bound_needs_each_banks_consent(f):
    f.play()
    other = f.folder / "other.toml"
    other.write_text((f.folder / "cluster.toml").read_text().replace("bound = 8.0", "bound = 16.0"))
    (f.folder / "plan.json").write_text(json.dumps(f.must("plan", "--cluster", other)))
    f.must("key", "new", "--plan", f.folder / "plan.json", "--out", f.folder / "new.pem")
    file, key = f.letters("key.mail", "key", "rotate", "--key", f.folder / "new.pem")
    first = f.order("publish", "publish", file)["next_round"]
    f.play()
    f.wait(lambda status: status["open_round"] == first)
    for bank in BANKS[:QUORUM]:
        expect(f.submit(bank, first)["code"] == "terms", f"{bank} used the key without consent")
        f.must("key", "accept", "--kit", f.kit(bank), key["id"])
    expect(f.play()["key"] == key["id"], "the new key is not in use")


@case("K9 X12 X5", nodes=3)
def every_port_refuses_a_foreign_revoked_or_wrong_certificate(f):
    f.play()
    node, foreign = f.nodes[0], stranger(f)
    spec = (Path(__file__).resolve().parents[2] / "docs/openapi.yaml").read_text()
    calls = [
        (method.upper(), re.sub(r"{\w+}", "1", path.replace("{hash}", "0" * 64).replace("{shard}", "0")))
        for path, text in re.findall(r"^  (/v1/\S+):\n((?:    .*\n|\n)*)", spec, re.M)
        for method in re.findall(r"^    (get|post|put):", text, re.M)
    ]
    expect(len(calls) > 25, "the list of calls was not found")

    def ask(connection, method, path):
        try:
            connection.request(method, path, headers={"Sealedsum-Protocol": f.protocol})
            answer = connection.getresponse()
            answer.read()
            return answer.status
        except (OSError, http.client.HTTPException):
            connection.close()
            return None

    def connect(kit, port):
        tls = ssl.create_default_context(cafile=f.operator / "node-ca.pem")
        tls.check_hostname = False
        if kit:
            tls.load_cert_chain(kit / "cert.pem", kit / "key.pem")
        return contextlib.closing(http.client.HTTPSConnection(f.hosts(node)[1], port, context=tls, timeout=3))

    def refuses(connection, some, who):
        taken = [(call, status) for call in some if (status := ask(connection, *call)) not in (None, 403)]
        expect(not taken, f"{who} was not refused: {taken}")

    for kit in None, foreign / "operator", foreign / "nodes" / node, foreign / "banks" / BANKS[0]:
        with connect(kit, PORT) as connection:
            refuses(connection, calls, kit)
    for kit in None, foreign / "nodes" / node, f.operator, f.kit(BANKS[0]):
        for port in PORT + 2, PORT + 3:
            with connect(kit, port) as connection:
                refuses(connection, [("GET", "/version"), ("GET", "/members")], f"{kit} at port {port}")
    with connect(f.operator, PORT) as connection:
        refuses(
            connection, [c for c in calls if re.search("/peer/|/holder/|begin|commit", c[1])], "an operator"
        )
    with connect(f.kit(BANKS[-1]), PORT) as connection:
        others = "/peer/|/holder/|/sum$|/ledger|/overview|/consents|/certificates|/tip"
        refuses(connection, [c for c in calls if re.search(others, c[1])], "a bank")
        expect(ask(connection, "GET", "/v1/latest") == 200, "a bank is refused")
        f.order("revoke", "revoke", "--bank", BANKS[-1])
        refuses(connection, calls, "a revoked bank")
    with socket.create_connection((f.hosts(node)[1], PORT + 1), 3) as admin:
        admin.sendall(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")
        metrics = admin.makefile("rb").read()
    expect(b"sealedsum_" in metrics and b"bank-000" not in metrics, "the metrics name a bank")


@case("K10", nodes=3)
def an_encrypted_kit_never_has_a_secret_in_the_clear(f):
    kit = f.kit(BANKS[0])
    private = [(kit / name).read_bytes().split(b"\n")[1] for name in ("key.pem", "seal-key.pem")]
    os.environ["SEALEDSUM_PASSPHRASE"] = "a passphrase for one test"
    f.must("kit", "encrypt", "--kit", kit)
    file, key = f.letters("key.mail", "key", "rotate")
    f.order("publish", "publish", file)
    f.play()
    expect(f.play()["key"] == key["id"], "the new key is not in use")
    secrets = private + [path.read_bytes().split(b"\n")[1] for path in (f.authority / "keys").glob("*.pem")]
    clear = [path.name for path, data in files_of(kit).items() if any(secret in data for secret in secrets)]
    expect(not clear, f"in the clear: {clear}")
    for path in f.kit(BANKS[1]) / "key.pem", *f.kit(BANKS[1]).glob("keys/*.pem"):
        path.chmod(0o666)
        expect(f.fetch(BANKS[1], 2)["code"] != "ok", f"{path.name} is used, though anybody can write it")
        path.chmod(0o600)


@case("V2", nodes=3)
def what_is_too_old_or_too_new_is_refused_and_left_alone(f):
    f.play()
    f.backup()
    f.kill(node := f.nodes[-1])
    current, protocol = next(f.data(node).glob("format-*")), f.protocol
    for number in 1, 99:
        for file, args in (
            (f.kit(BANKS[0]) / "federation.json", ["status", "--kit", f.kit(BANKS[0])]),
            (f.folder / "backup/index.json", ["audit", "--kit", f.operator, "--export", f.folder / "backup"]),
        ):
            text = file.read_text()
            file.write_text(json.dumps(json.loads(text) | {"version": number}))
            before, code = files_of(file.parent), f.call("old", *args)["code"]
            expect(code == "incompatible", f"{file.name} of version {number} gets {code}")
            expect(files_of(file.parent) == before, f"the folder of {file.name} was changed")
            file.write_text(text)
        current = current.rename(current.with_name(f"format-{number}"))
        before = files_of(f.data(node))
        answer = f.call("old", "run", "--kit", f.kit(node), program="sealedsumd", kill_after=20)
        expect("incompatible" in answer.get("message", ""), f"data of format {number}: {answer}")
        expect(files_of(f.data(node)) == before, "the data folder was changed")
        f.protocol = str(number)
        with contextlib.closing(f.connect(f.nodes[0], BANKS[0], 5)) as connection:
            expect(f.get(connection, FIRST, "/latest")[0] == "incompatible", f"protocol {number} is served")
        f.protocol = protocol


@case("H7", nodes=3, holders=4)
def with_holders_the_same_values_do_not_go_to_two_rounds(f):
    def send(number):
        file = write_tensor(f.folder / "same", values(1, FIRST, 1, BANKS[-1], 1, PARAMETERS))
        args = "--kit", f.kit(BANKS[-1]), "--round", number, "--weight", CAP, "--retry-for", "20s", file
        return f.call("submit", "submit", "--no-base", *args)["code"]

    f.play()
    f.wait(lambda status: status["open_round"] == 2)
    expect(send(2) == "ok", "the first upload is refused")
    f.order("abandon", "round", "abandon", "--round", 2, "--reason", "test")
    f.wait(lambda status: status["open_round"] == 3)
    expect(send(3) != "ok", "the values of an abandoned round were sent to the next")
    f.play()


@case("A9 A10", nodes=3, holders=4)
def with_holders_banks_that_saw_a_lost_round_go_on_after_a_restore(f):
    f.play()
    f.backup()
    f.play()
    f.restore(100)
    f.hand_out_addresses()
    f.resume()
    f.play()
    f.play()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("bin", type=Path, help="the folder with the programs")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"some of: {', '.join(CASES)}")
    parser.add_argument("--keep", action="store_true", help="keep the folder of a case that fails")
    options, failed = parser.parse_intermixed_args(), 0
    for name in options.cases or CASES:
        function, settings, _ = CASES[name]
        usual = {"bin": options.bin, "groups": 1, "models": [], "holders": 0, "profile": "compact"}
        folder = Path(tempfile.mkdtemp(prefix="case-")).resolve()
        federation, keep = (
            Federation(
                folder, argparse.Namespace(**usual | {"lifetime": None, "any_weight": False} | settings)
            ),
            False,
        )
        try:
            federation.up()
            function(federation)
            federation.nobody_crashed()
            print(f"ok    {name}", flush=True)
        except (Broken, Stall, KeyError, OSError) as failure:
            failed, keep = failed + 1, options.keep
            expected = f", as open bug {OPEN_BUGS[name]} makes it" if name in OPEN_BUGS else ""
            print(f"FAIL  {name}{expected}: {failure}" + f" (see {folder})" * keep, flush=True)
        finally:
            federation.down()
            if not keep:
                shutil.rmtree(folder)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
