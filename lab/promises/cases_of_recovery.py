"""Cases of what a cluster keeps: a receipt's witnesses, damaged notes, retained rounds, and expulsions."""

import json
import os
import re
import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from common import BANKS, QUORUM, TOLERANCE, now, read, read_tensor, write_tensor
from federation import Federation, case, expect
from harrowgate import CAPS, FEW_SIZE, federation, update


def receipt(f: Federation, bank: str, number: int) -> dict[str, Any]:
    answer = f.submit(bank, number, retry="60s")
    expect(answer["code"] == "ok", f"{bank} got {answer['code']} in round {number}: {answer.get('message')}")
    return dict(answer["result"]["receipt"])


def names(manifest: dict[str, Any]) -> list[str]:
    return [b["bank"] for b in manifest["banks"]]


@case("S10 F19", nodes=5)
def three_nodes_of_five_have_noted_a_receipt_even_with_two_away(f: Federation) -> None:
    for number, away in enumerate(([], f.nodes[:1], f.nodes[3:]), 1):
        f.settle()
        f.kill(*away)
        expect(f.wait(lambda status, number=number: status["open_round"] == number), "no round opens")
        running = [node for node in f.nodes if node not in away]
        for bank in BANKS[: QUORUM - 1]:
            digest = receipt(f, bank, number)["digest"].encode()
            noted = [node for node in running if digest in read(f.data(node) / "store/witnessed")]
            expect(len(noted) >= 3, f"with {away} away, only {noted} have noted the receipt of {bank}")
        receipt(f, BANKS[QUORUM - 1], number)
        expect(names(f.right(BANKS[0], number)) == BANKS[:QUORUM], f"round {number} has other banks")
        f.start(*away)
    f.nobody_exited()


@case("F18 V3", nodes=3)
def a_node_with_damaged_notes_says_so_and_waits_for_two_others(f: Federation) -> None:
    node, late, _ = f.nodes
    f.play()
    f.wait(lambda status: status["open_round"] == 2)
    for bank in BANKS[: QUORUM - 1]:
        receipt(f, bank, 2)
    f.settle()
    f.kill(node)
    notes = {f.data(node) / "store" / name: bytearray() for name in ("witnessed", "vouched")}
    for path, data in notes.items():
        data += path.read_bytes()
        data[len(data) // 2] ^= 1
        path.write_bytes(data)
    with f.cut([(node, late), (late, node)]):
        f.start(node)
        until = now() + 12
        while now() < until:
            expect(not f.readiness(node)[0], f"{node} is ready, and has heard only one other node")
            time.sleep(0.2)
        expect(all(read(path) == data for path, data in notes.items()), "a note in doubt was written over")
    expect(f.wait(lambda _: f.readiness(node)[0]), f"{node} does not heal: {f.readiness(node)[1]}")
    expect(f.wait(lambda status: "witnessed" in json.dumps(status)), "the status does not name the file")
    expect(f.metric(node, "damaged_notes") == len(notes), "the metric does not count the notes")
    f.settle()
    f.kill(late)  # so that the round needs the healed node's signature
    receipt(f, BANKS[QUORUM - 1], 2)
    expect(names(f.right(BANKS[0], 2)) == BANKS[:QUORUM], "the round has other banks")
    for path, data in notes.items():
        expect(read(path.with_suffix(".damaged")) == data, f"the damaged {path.name} was not kept")


@case("R11 R5", nodes=5)
def a_lower_retention_spares_the_rounds_that_have_opened(f: Federation) -> None:
    def retain(*args: object) -> None:
        answer = f.order("settings", "settings", "--retain-rounds", *args)
        expect(answer["code"] == "ok", f"the retention was refused: {answer.get('message')}")

    early = [f.play()["round"] for _ in range(3)]
    f.wait(lambda status: status["open_round"] == 4)
    retain(2)
    early.append(f.play()["round"])
    for _ in range(4):
        f.play()
    f.settle()
    f.kill(*f.nodes)
    f.start(*f.nodes)
    f.settle()
    for number in early:
        f.right(BANKS[-1], number)
    retain(2, "--expire-now")
    latest = f.play()["round"]
    gone = f.wait(lambda _: f.fetch(BANKS[-2], early[-1])["code"] == "expired", 30)
    expect(gone, "--expire-now has expired nothing")
    for number in latest - 1, latest:
        f.right(BANKS[-2], number)


@case("A16 A10 K6", nodes=5)
def whoever_was_expelled_after_the_backup_stays_out_of_a_restored_cluster(f: Federation) -> None:
    revoked, struck_off, leaked = BANKS[-3:]
    f.play()
    f.backup()
    serial = f.must("cert", "show", "--kit", f.kit(leaked))["serial"]
    for flag, whom in ("--bank", revoked), ("--serial", serial):
        expect(f.order("revoke", "revoke", flag, whom, "--wait", "1s")["code"] == "ok", f"{whom} stays")
    without = [f"--without={bank}" for bank in (revoked, struck_off, leaked)]
    mail, _ = f.letters("key.mail", "key", "rotate", *without)
    f.restore(100)
    f.hand_out_addresses()
    expect(f.order("rotate", "publish", mail)["code"] == "ok", "the new key is refused")
    f.resume()
    expect(f.wait(lambda status: status["open_round"] == 100), f"no round opens: {f.status().get('why')}")
    for bank in revoked, struck_off, leaked:
        codes = f.submit(bank, 100)["code"], f.fetch(bank, 1)["code"]
        expect(codes == ("forbidden", "forbidden"), f"{bank} got {codes} for a submit and a fetch")
    f.play()
    expect(names(f.right(BANKS[0], 100)) == BANKS[:QUORUM], "the round has other banks")


@case("Q12 Q5 C1", nodes=5, edit=lambda text: federation(text, size=FEW_SIZE // 10, quorum=len(CAPS)))
def a_cluster_on_one_core_restarts_under_300_waiting_banks(f: Federation) -> None:
    updates = {bank: update(1, bank, FEW_SIZE // 10) for bank in CAPS}

    def submit(bank: str) -> dict[str, Any]:
        args = "--kit", f.kit(bank), "--round", 1, "--weight", CAPS[bank], "--retry-for", "3m"
        file = write_tensor(f.folder / f"update-{bank}", updates[bank])
        return dict(f.call("submit", "submit", *args, file))

    f.settle()
    f.must("round", "open", "--kit", f.operator, "--round", 1)
    f.kill(*f.nodes)
    with ThreadPoolExecutor(len(CAPS)) as pool:
        pending = pool.map(submit, CAPS)
        time.sleep(15)
        cores, started = os.sched_getaffinity(0), now()
        os.sched_setaffinity(0, {min(cores)})  # of this thread, and so of what it starts
        f.start(*f.nodes)
        os.sched_setaffinity(0, cores)
        answers = list(pending)
    odd = [(a["code"], a["message"]) for a in answers if a["code"] != "ok"]
    expect(not odd, f"{len(odd)} banks have no receipt: {odd[:2]}")
    ends = sorted(answer["end"] - started for answer in answers)
    print(f"  the first receipt came {ends[0]:.0f} s after the start, and the last {ends[-1]:.0f} s")
    answer = f.fetch(next(iter(CAPS)), 1)
    expect(answer["code"] == "ok", f"the round gives {answer['code']}: {answer.get('message')}")
    want = np.average([*updates.values()], axis=0, weights=[*map(float, CAPS.values())])
    error = np.abs(read_tensor(f.folder / "average") - want).max()
    expect(error <= TOLERANCE, f"the round is off by {error:.2g}")
    f.nobody_exited()


@case("A19 V3", nodes=5)
def nodes_that_could_not_unpack_a_backup_do_not_advise_an_override(f: Federation) -> None:
    """Bug 592. Four disks become full just as their nodes have the operator's word."""
    manifests = [f.play(), f.play()]
    f.backup()
    f.kill(*f.nodes)
    for node in f.nodes:
        shutil.rmtree(f.data(node))
    f.start(*f.nodes)
    backup, plan, confirmation = (f.folder / name for name in ("backup", "plan", "confirmation"))
    answer = f.order("restore", "restore", backup, "--out", plan, again=["bad_request"])
    expect(answer["code"] == "ok", f"there is no plan: {answer.get('message')}")
    f.must("key", "confirm", "--authority", f.authority, "--plan", plan, "--out", confirmation)

    def restore(patience: str) -> Any:
        args = "--confirmation", confirmation, "--kit", f.operator, "--retry-for", patience
        return f.call("restore", "restore", backup, *args)

    def limit_files(node: str, size: int) -> None:
        resource.prlimit(f.processes[node].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def fill_disk(node: str) -> None:
        give_up = now() + 60
        while not (f.data(node) / "incoming" / "restore").exists() and now() < give_up:
            time.sleep(0.001)
        limit_files(node, 0)

    def advises_a_restore(text: str) -> bool:
        return "sealedsum restore" in text and not re.search("--first-round|sealedsum recover", text)

    with ThreadPoolExecutor() as pool:
        filled = pool.map(fill_disk, f.nodes[1:])
        answer = restore("15s")
        list(filled)
    expect(answer["code"] != "ok", "the case is wrong: the disks were full too late")
    f.start(*f.nodes)
    for node in f.nodes:
        limit_files(node, resource.RLIM_INFINITY)
    give_up = now() + 60
    while not all(advises_a_restore(f.readiness(node)[1]) for node in f.nodes):
        expect(now() < give_up, f"the nodes say: {[f.readiness(node)[1] for node in f.nodes]}")
        time.sleep(0.2)
    expect(advises_a_restore(step := f.status()["next_step"]), f"the status says: {step}")
    for flags in ("--missed-nothing",), f.permitted(10**9):
        answer = f.call("recover", "recover", *flags, "--kit", f.operator)
        expect(answer["code"] != "ok" and advises_a_restore(answer["message"]), f"recover says: {answer}")
    answer = restore("60s")
    expect(answer["code"] == "ok", f"the same restore fails again: {answer.get('message')}")
    for manifest in manifests:
        expect(f.right(BANKS[-1], manifest["round"])["hash"] == manifest["hash"], "a round has changed")
    f.right(BANKS[0], f.play()["round"])
