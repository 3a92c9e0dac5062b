"""Nodes leave in the middle of a round, and two disks go while a large or busy round takes uploads."""

import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cases_of_differences import Training, chunks_at, leave_to_the_nodes, short_retention
from cases_of_long_rounds import SIZE, SLACK_S, LongRounds, long_rounds
from common import BANKS, PATIENCE_S, RETAINED, TOLERANCE, now, read, read_tensor, write_tensor
from federation import Federation, case, draws, expect
from harrowgate import CAPS, FEW_SIZE, federation, update

LARGE_SIZE = 11_000_001  # over 120 MiB of sums on each of five nodes


def rounds_to_play(default: int) -> range:
    return range(1, int(os.environ.get("CASE_ROUNDS", default)) + 1)


def add_node(f: Federation) -> None:
    f.named.append(node := f"node-{len(f.named) + 1}")
    f.nodes = [*f.nodes, node]
    f.deal("--add", node)
    f.start(node)
    expect(f.wait(lambda _: f.readiness(node)[0], PATIENCE_S), f"{node} is not ready: {f.readiness(node)[1]}")


def destroy(f: Federation, node: str) -> None:
    f.nodes = [other for other in f.nodes if other != node]
    f.kill(node)
    shutil.rmtree(f.data(node), ignore_errors=True)


def drain(f: Federation, node: str) -> None:
    answer = f.order("drain", "node", "drain", "--yes", node)
    expect(answer["code"] == "ok", f"the drain of {node} fails: {answer.get('message')}")
    destroy(f, node)


def empty(f: Federation, nodes: list[str]) -> None:
    f.kill(*nodes)
    for node in nodes:
        shutil.rmtree(f.data(node))
    f.start(*nodes)


def expect_every_bank(f: Federation, number: int) -> None:
    published = f.wait(lambda status: status["latest_published"] == number, PATIENCE_S)
    expect(published, published or f"round {number} does not publish: {f.status()}")
    listed = [entry["bank"] for entry in f.right(BANKS[0], number)["banks"]]
    expect(listed == BANKS, f"round {number} has {listed}")


@case("A2 A3 A5 S2 C1 C6", nodes=5, edit=long_rounds)
def receipts_outlive_drains_and_revocations_in_mid_round(f: Federation) -> None:
    rounds = LongRounds(f)
    for number in rounds_to_play(3):
        for wave in BANKS[:3], BANKS[3:6], BANKS[6:]:
            rounds.settle()
            node = rounds.rng.choice(f.nodes)
            kind = rounds.rng.choice(["drained", "lost", "revoked", "lost and revoked"])
            print(f"  round {number}: {node} is {kind}", flush=True)
            rounds.submit(wave[0], number)
            with ThreadPoolExecutor() as pool:
                calls = [pool.submit(rounds.submit, bank, number) for bank in wave[1:]]
                time.sleep(rounds.rng.uniform(0, 1))
                if "lost" in kind:
                    destroy(f, node)
                if "revoked" in kind:
                    answer = f.order("revoke", "revoke", "--node", node, "--wait", "1s")
                    expect(answer["code"] == "ok", f"{node} is not revoked: {answer.get('message')}")
                    destroy(f, node)
                drain(f, node)
                for call in calls:
                    call.result()
            add_node(f)
            rounds.counts[kind] += 1
        expect_every_bank(f, number)
        f.right(BANKS[1], 1)
    print(json.dumps(rounds.counts))


@case("A2 D5 D11 S5", nodes=5, edit=short_retention)
def a_snapshot_outlives_the_drain_of_every_node_while_no_bank_calls(f: Federation) -> None:
    last = leave_to_the_nodes(training := Training(f, frozen_rows=20_000))
    f.settle()
    for node in training.rng.sample(f.nodes, len(f.nodes)):
        add_node(f)
        print(f"  {node} is drained while {[n for n in f.nodes if chunks_at(f, n)]} have a snapshot")
        drain(f, node)
    empty(f, training.rng.sample([node for node in f.nodes if chunks_at(f, node)], 2))
    training.expect_common(BANKS[0], last, training.fetch(BANKS[0], last)[1])


def large_rounds(text: str) -> str:
    text = long_rounds(text).replace(f"parameters = {SIZE}", f"parameters = {LARGE_SIZE}")
    return text.replace('"4s"', '"10m"').replace(f"retain_rounds = {RETAINED}", "retain_rounds = 2")


def fetch_under_faults(rounds: LongRounds, bank: str, number: int) -> None:
    """The bank is killed in its first download, and a node in its second."""
    f, rng = rounds.f, rounds.rng
    args = "--kit", f.kit(bank), "--round", number, "--out", f.folder / "average"
    f.call("fetch", "fetch", *args, kill_after=rng.uniform(0.1, 0.8))
    with ThreadPoolExecutor() as pool:
        call = pool.submit(f.right, bank, number)
        time.sleep(rng.uniform(0.1, 0.6))
        f.kill(node := rng.choice(f.nodes))
        call.result()
    rounds.restart([node])


@case("S3 S14 C1 C6 B17", nodes=5, profile="standard", edit=large_rounds)
def a_large_round_outlives_two_disks_ten_seconds_after_a_receipt(f: Federation) -> None:
    """Another bank is in the middle of its upload. The rest have destroyed their state."""
    rounds = LongRounds(f, LARGE_SIZE)
    for number in rounds_to_play(1):
        for *early, late in BANKS[:3], BANKS[3:6], BANKS[6:]:
            rounds.settle()
            with ThreadPoolExecutor() as pool:
                list(pool.map(rounds.submit, early, [number] * len(early)))
                time.sleep(SLACK_S - (lead := rounds.rng.uniform(0.5, 2)))
                call = pool.submit(f.submit, late, number, size=LARGE_SIZE)
                time.sleep(lead)
                empty(f, nodes := rounds.rng.sample(f.nodes, 2))
                print(f"  round {number}: {nodes} are emptied; {late} got {call.result()['code']}")
            rounds.submit(late, number)
        expect_every_bank(f, number)
        files = [path for node in f.nodes for path in f.data(node).glob("store/rounds/*/results/*/*")]
        expect(any(read(path).startswith(b"shrink\n") for path in files), "the round was not a large one")
        for bank in BANKS[1:4]:
            fetch_under_faults(rounds, bank, number)
    f.nobody_exited()


@case("S3 C1 C6", nodes=5, edit=lambda text: federation(text, size=FEW_SIZE, quorum=len(CAPS)))
def a_busy_round_outlives_two_disks_ten_seconds_after_a_receipt(f: Federation) -> None:
    """Four banks upload at any time. Only those with a receipt of under 10 s can send again."""
    rng, receipted = draws(), dict[str, float]()

    def submit(bank: str) -> None:
        file = write_tensor(f.folder / f"update-{bank}", update(1, bank, FEW_SIZE))
        args = "--kit", f.kit(bank), "--round", 1, "--weight", CAPS[bank], "--retry-for", "3m", file
        answer = f.call("submit", "submit", *args)
        expect(answer["code"] in ("ok", "duplicate"), f"{bank} has no receipt: {answer}")
        receipted.setdefault(bank, answer["end"])
        file.unlink()
        time.sleep(max(0, answer["start"] + 0.4 - now()))  # so that the uploads outlast the fault

    f.settle()
    f.must("round", "open", "--kit", f.operator, "--round", 1)
    with ThreadPoolExecutor(4) as pool:
        calls = pool.map(submit, CAPS)
        time.sleep(SLACK_S + rng.uniform(5, 15))
        nodes, struck = rng.sample(f.nodes, 2), now()
        f.kill(*nodes)
        safe = [bank for bank, at in list(receipted.items()) if at <= struck - SLACK_S]
        for bank in safe:
            shutil.rmtree(f.kit(bank) / "state")
        print(f"  {nodes} are emptied after {len(receipted)} receipts, of which {len(safe)} are 10 s old")
        empty(f, nodes)
        list(calls)
        list(pool.map(submit, [bank for bank in CAPS if bank not in safe]))
    expect(safe, "no receipt was 10 s old")
    answer = f.fetch(safe[0], 1, wait=f"{PATIENCE_S}s")
    expect(answer["code"] == "ok", f"the round gives {answer['code']}: {f.status().get('why')}")
    want = sum(cap * update(1, bank, FEW_SIZE).astype(float) for bank, cap in CAPS.items())
    error = np.abs(read_tensor(f.folder / "average") - want / sum(CAPS.values())).max()
    expect(error <= TOLERANCE, f"the round is off by {error:.2g}")
    f.nobody_exited()
