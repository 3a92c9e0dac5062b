"""Single cases about clocks, links, limits and the ledger's disks."""

import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from common import (
    BANKS,
    CAP,
    PARAMETERS,
    QUORUM,
    TOLERANCE,
    clock_patch,
    now,
    read,
    read_tensor,
    write_tensor,
)
from federation import case, expect

ROOT = Path(__file__).resolve().parents[2]


def clock_is_off(f, node, seconds):
    def off(status):
        health = next(n for n in status["nodes"] if n["name"] == node).get("health")
        said = health and np.datetime64(health["now"][:19]).astype(int)
        return health and abs(said - time.time() - seconds) < 20

    f.set_clock(node, seconds)
    expect(f.wait(off), f"the clock of {node} could not be set")


@case("Q2", nodes=5)
def an_outage_does_not_count_towards_the_deadline_and_a_failover_does(f):
    deadline, away = 30, 20

    def kill(nodes):
        f.kill(*nodes)
        time.sleep(away)
        f.start(*nodes)

    def pause(nodes):
        for number in signal.SIGSTOP, signal.SIGCONT:
            for node in nodes:
                f.signal(node, number)
            time.sleep(away * (number == signal.SIGSTOP))

    f.order("settings", "settings", "--deadline", f"{deadline}s")
    f.play()
    for what, strikes, outages in (
        ("all are killed, and later paused", [(kill, f.nodes), (pause, f.nodes)], 2),
        ("most voters are paused", [(pause, f.nodes[:3])], 1),
        ("two nodes are killed", [(kill, f.nodes[:2])], 0),
    ):
        f.settle()
        f.play(BANKS)
        number, opened = f.wait(lambda status: status["open_round"])["open_round"], now()
        for bank in BANKS[:QUORUM]:
            expect(f.submit(bank, number)["code"] == "ok", f"{bank} got no receipt")
        began = now()
        for strike, nodes in strikes:
            strike(nodes)
            status = f.wait(
                lambda status: all(n.get("health", {}).get("problem", "") == "" for n in status["nodes"])
            )
        lost, shown = (now() - began) * bool(outages), f.status()["deadline_in_s"] + now() - opened
        expect(status and status["open_round"] == number, f"{what}, and the round has closed")
        expect(f.submit(BANKS[QUORUM], number)["code"] == "ok", f"{what}, and a bank is then shut out")
        expect(f.wait(lambda status, number=number: status["open_round"] != number), "it does not close")
        closed = now() - opened
        print(f"  {what}: the deadline was shown at {shown:.1f} s, and the close seen at {closed:.1f} s")
        expect(
            deadline + outages * away - 2 < closed < deadline + lost + 6,
            f"{what}, and it closed at {closed:.0f} s",
        )
        expect(abs(closed - shown) < 3, f"{what}, and the status showed the deadline at {shown:.0f} s")
        f.right(BANKS[0], number)
    f.nobody_exited()


@case("Q2", nodes=3)
def one_wrong_clock_closes_and_opens_no_round_early(f):
    f.order("settings", "settings", "--deadline", "4s", "--cadence", "8s")
    f.play()
    f.play()
    for node in f.nodes:
        for seconds in 20_000, -3000:
            f.wait(lambda status: status["open_round"])
            f.order("settings", "settings", "--cadence", "8s")
            clock_is_off(f, node, seconds)
            first = f.play()["round"]
            # The next round is timed by the checker's clock, from the last moment that it had not opened.
            began = []
            for number in first + 1, first + 2:
                not_yet, give_up = None, now() + 60
                while (asked := now()) < give_up and f.status().get("newest_round", 0) < number:
                    not_yet = asked
                expect(now() < give_up, f"round {number} does not open while {node} is {seconds} s off")
                began.append((not_yet, now()))
                f.play()
                expect(
                    not not_yet or now() > not_yet + 4, f"{node} is {seconds} s off, and a round closed early"
                )
                f.right(BANKS[0], number)
            if began[0][0]:
                expect(began[1][1] > began[0][0] + 8, f"{node} is {seconds} s off, and a round opened early")
        f.set_clock(node, 0)
    f.nobody_exited()


@case("Q2 F1 C6", nodes=3)
def no_clock_causes_a_wrong_sum(f):
    """Every node and every bank has a clock of its own, and at last some are outside their certificates."""
    rng, right = random.Random(1), f.binaries
    number = f.play()["round"]
    f.wait(lambda status: status["open_round"])
    for wrong in [-3000, 20_000, 600], [3000, -3000, -3000], [200_000, 0, -200_000]:
        for node, seconds in zip(f.nodes, wrong, strict=True):
            f.set_clock(node, seconds)
        number, receipts = number + 1, set()
        for bank in BANKS[:6]:
            at, constant = clock_patch(right / "sealedsum", rng.choice(wrong))
            code, copy = (
                bytearray((right / "sealedsum").read_bytes()),
                Path(tempfile.mkdtemp(dir=f.folder)) / "sealedsum",
            )
            code[at : at + 4] = constant
            copy.write_bytes(code)
            copy.chmod(0o700)
            if f.submit(bank, number, program=copy, retry="3s")["code"] == "ok":
                receipts.add(bank)
            copy.unlink()
        print(f"  with the nodes {wrong} s off, {len(receipts)} banks got receipts")
        for node in f.nodes:
            f.set_clock(node, 0)
        f.wait(lambda status: True)
        receipts |= {bank for bank in BANKS if f.submit(bank, number)["code"] in ("ok", "duplicate")}
        inside = {b["bank"] for b in f.right(BANKS[0], number)["banks"]}
        expect(inside == receipts, f"round {number} has {inside}, and the receipts are {receipts}")
        f.wait(lambda status: status["open_round"])
    f.play()
    f.nobody_exited()


def with_caps(caps):
    def edit(text):
        left = list(caps)
        return re.sub(rf"cap = {CAP}\n", lambda _: f"cap = {left.pop(0)}\n", text)

    return edit


def weights_far_apart(f, caps):
    """A giant and seven dwarfs, and then the dwarfs alone, with every value at the bound."""
    edge = np.resize(np.float32([8, -8, 8, 0, 1e-30]), PARAMETERS)
    f.order("settings", "settings", "--deadline", "3s")
    for weights in (
        dict(zip(BANKS, caps, strict=True)),
        dict.fromkeys(BANKS[-QUORUM:], 1),
        {BANKS[0]: caps[0]} | dict.fromkeys(BANKS[-3:], 1),
    ):
        number = f.wait(lambda status: status["open_round"])["open_round"]
        updates = {
            b: np.where(np.arange(PARAMETERS) % 2, edge, edge * (-1) ** i) for i, b in enumerate(weights)
        }

        def send(bank, number=number, weights=weights, updates=updates):
            args = "--kit", f.kit(bank), "--round", number, "--no-base", "--weight", weights[bank]
            return f.call("submit", "submit", *args, write_tensor(f.folder / bank, updates[bank]))["code"]

        with ThreadPoolExecutor(8) as pool:
            codes = set(pool.map(send, weights))
        expect(codes <= {"ok", "round_closed"}, f"the weights {weights} get {codes}")
        answer = f.fetch(BANKS[0], number)
        expect(answer["code"] == "ok", f"round {number} got {answer['code']}: {answer.get('message')}")
        inside = [b["bank"] for b in answer["result"]["manifest"]["banks"]]
        want = np.average(
            [updates[b].astype(float) for b in inside], axis=0, weights=[weights[b] for b in inside]
        )
        error = np.abs(read_tensor(f.folder / "average") - want).max()
        expect(error <= TOLERANCE, f"with the weights {weights} the error is {error:.2g}")
        f.must("audit", "--kit", f.operator, "--round", number)


GIANT = [10**8, 10**7, 10**4, 100, 1, 1, 1, 1]


@case("C6", nodes=3, any_weight=True, profile="standard", edit=with_caps(GIANT))
def weights_a_hundred_million_apart_are_precise_in_standard(f):
    weights_far_apart(f, GIANT)


@case("C6", nodes=3, any_weight=True, edit=with_caps(GIANT))
def weights_a_hundred_million_apart_are_precise_in_compact(f):
    weights_far_apart(f, GIANT)


LARGE = 500_000


def large(text):
    return text.replace(f"parameters = {PARAMETERS}", f"parameters = {LARGE}")


@case("S9", nodes=5, profile="standard", proxied=True, edit=large)
def a_lost_disk_makes_no_bank_send_again_what_another_replica_holds(f):
    """The bank is killed too, so that what it sends afterwards can be told from what it sent before."""
    f.settle()
    expect(f.submit(BANKS[0], 1, size=LARGE)["code"] == "ok", "an upload fails")
    whole, every, bank = f.proxy.sent[BANKS[0]], ciphertexts_of(f, BANKS[0], f.nodes), BANKS[1]
    f.proxy.speeds[bank], before = whole / 10, {n: stored(f, n) for n in f.nodes}
    f.submit(bank, 1, size=LARGE, flags=["--uplink-mb-s", 0.5], kill_after=6)
    sent = None
    while sent != (sent := f.proxy.sent[bank]):  # its last bytes are still on their way
        time.sleep(2)
    gained = {node: stored(f, node) - before[node] for node in f.nodes}
    f.kill(lost := max(gained, key=gained.get))
    shutil.rmtree(f.data(lost))
    f.start(lost)
    held = whole * ciphertexts_of(f, bank, set(f.nodes) - {lost}) // every
    expect(held > whole / 4, f"only {held} of {whole} bytes had been stored")
    f.wait(lambda _: f.readiness(lost)[0])
    f.proxy.speeds.clear()
    first = f.proxy.sent[bank]
    expect(f.submit(bank, 1, size=LARGE)["code"] == "ok", "the upload does not resume")
    again = f.proxy.sent[bank] - first
    print(f"  of {whole:,} bytes, other replicas held {held:,}, and the bank then sent {again:,}")
    expect(again <= whole - held + whole / 50, f"{held} of {whole} bytes were held, and it sent {again}")
    for other in BANKS[2:QUORUM]:
        f.submit(other, 1, size=LARGE)
    expect(bank in [b["bank"] for b in f.right(bank, 1)["banks"]], "the bank is not in its round")


def stored(f, node):
    return sum(path.stat().st_size for path in f.data(node).glob("store/rounds/*/pieces/*"))


def ciphertexts_of(f, bank, nodes):
    """Count a bank's different ciphertexts on some disks, by the headers of its pieces."""
    header = re.compile(rb"SSP\d.{24}" + bank.encode().ljust(48, b"\0") + rb".{12}(.{4}).{4}(.{4})", re.S)
    files = (read(path) for node in nodes for path in f.data(node).glob("store/rounds/*/pieces/*"))
    found = (match.groups() for data in files for match in header.finditer(data))
    return sum(int.from_bytes(count, "big") for _, count in set(found))


@case("H8 A3 A2", nodes=3, holders=4, proxied=True)
def with_holders_slow_banks_get_answers_and_all_nodes_can_be_replaced(f):
    f.play()
    f.wait(lambda status: status["open_round"] == 2)
    patient, late = BANKS[-2:]
    f.proxy.speeds = {patient: 15_000, late: 4000}
    with ThreadPoolExecutor() as pool:
        slow = [pool.submit(f.submit, bank, 2, retry="3m") for bank in (patient, late)]
        answer = slow[0].result()
        expect(answer["code"] == "ok", f"a slow bank got {answer['code']}: {answer.get('message')}")
        f.play(BANKS[: QUORUM - 1])
        answer = slow[1].result()
        expect(
            answer["code"] == "round_closed", f"a slower one got {answer['code']}: {answer.get('message')}"
        )
    f.right(BANKS[0], 2)
    founders = list(f.nodes)
    for node in "node-4", "node-5", "node-6":
        f.named.append(node)
        f.nodes.append(node)
        f.deal("--add", node)
        f.start(node)
    f.wait(lambda status: len(status["nodes"]) == 6)
    f.settle()
    f.must("node", "refresh", "--kit", f.operator)
    for node in founders:
        f.play()
        answer = f.order("drain", "node", "drain", "--yes", node, again=["bad_request"])
        expect(answer["code"] == "ok", f"the drain of {node} failed: {answer.get('message')}")
        f.kill(node)
        f.nodes.remove(node)
    f.kill(*f.holders)
    f.start(*f.holders)
    f.right(BANKS[0], f.play()["round"])


def calls_of_the_protocol():
    spec = (ROOT / "docs/openapi.yaml").read_text()
    return [
        (method.upper(), path)
        for path, text in re.findall(r"^  (/v1/\S+):\n((?:    .*\n|\n)*)", spec, re.M)
        for method in re.findall(r"^    (get|post|put):", text, re.M)
    ]


@case("X9 F11 F15", nodes=3)
def a_bank_that_floods_and_sends_nonsense_stops_nobody(f):
    f.play()
    stop, count, calls, hostile = threading.Event(), [0], calls_of_the_protocol(), BANKS[-2:]
    numbers = [0, 1, 2, 3, 4, 5, -1, 2**31, 2**63, 2**64 - 1, 2**64, "x", "%00", "..%2f.."]
    fields = re.findall(r"^        (\w+): ", (ROOT / "docs/openapi.yaml").read_text(), re.M)

    def junk(rng, depth=0):
        simple = [None, True, -1, 2**64 - 1, 1e308, "", "00" * 16, "00" * 32, "A" * 5000]
        if depth > 1 or (depth and rng.random() < 0.6):
            return rng.choice(simple)
        inner = {name: junk(rng, depth + 1) for name in rng.sample(fields, rng.choice([0, 1, 1, 2, 30]))}
        return [inner] * rng.randint(0, 3) if depth and rng.random() < 0.5 else inner

    def flood(seed):
        rng = random.Random(seed)
        connection = f.connect(f.nodes[seed % 3], hostile[0], 5)
        while not stop.is_set():
            method, path = rng.choice(calls)
            path = path.replace(
                "{hash}", ",".join(rng.randbytes(32).hex() for _ in range(rng.choice([1, 1, 40])))
            )
            path = re.sub(r"{\w+}", lambda _: str(rng.choice(numbers)), path)
            path += rng.choice(["", "", "?wait_ms=-1", "?after=18446744073709551615", "?detail=x&round=0"])
            bodies = (
                json.dumps(junk(rng)).encode(),
                b"SSP2" + rng.randbytes(rng.choice([0, 120, 70_000])),
                b"[" * 9999,
            )
            try:
                connection.request(method, path, None if method == "GET" else rng.choice(bodies))
                connection.getresponse().read()
                count[0] += 1
            except (OSError, http.client.HTTPException):
                connection.close()

    idle = [f.connect(f.nodes[0], hostile[1], 5) for _ in range(400)]

    def answers(connection):
        try:
            connection.request("GET", "/v1/ping")
            return bool(connection.getresponse().read() is not None)
        except (OSError, http.client.HTTPException):
            return False

    kept = [connection.sock for connection in idle if answers(connection) and connection.sock]
    expect(len(kept) <= 256, f"one bank has {len(kept)} connections to one node")
    with ThreadPoolExecutor(12) as pool:
        floods = [pool.submit(flood, seed) for seed in range(12)]
        try:
            for _ in range(6):
                f.right(BANKS[0], f.play()["round"])
        finally:
            stop.set()
        for one in floods:
            one.result()
    peak = max(node["health"]["peak_rss_bytes"] for node in f.status()["nodes"]) / 1e6
    print(f"  {count[0]:,} hostile calls were answered, and the largest node took {peak:.0f} MB")
    expect(count[0] > 500 and peak < 500, "too few calls, or too much memory")
    f.nobody_exited()
    f.nobody_crashed()


@case("F15 R5", nodes=3, edit=lambda text: text.replace("retain_rounds = 24", "retain_rounds = 2"))
def disks_and_a_banks_state_keep_no_more_than_the_retained_rounds(f):
    def sizes(rounds):
        for _ in range(rounds):
            f.play()
        f.settle()
        time.sleep(6)
        f.play()
        folders = [
            f.kit(BANKS[0]) / "state",
            f.kit(BANKS[1]) / "state",
            *(f.data(n) / "store" for n in f.nodes),
        ]
        f.settle()
        return [sum(len(read(Path(at, n))) for at, _, names in os.walk(d) for n in names) for d in folders]

    f.order("settings", "settings", "--deadline", "100ms")
    early, late = sizes(3), sizes(20)
    print(f"  bytes after 4 rounds: {early}; after 25: {late}")
    # A manifest is kept for good, and the last round's uploads may still be there.
    expect(all(b - a < 21 * 10_000 + 500_000 for a, b in zip(early, late, strict=True)), "they grow")


def little_memory(text):
    text = text.replace(f"parameters = {PARAMETERS}", "parameters = 2000000")
    return text.replace(f"quorum = {QUORUM}", f"quorum = {len(BANKS)}") + "[node_defaults]\nbuffer_mb = 8\n"


@case("M4", nodes=3, profile="standard", proxied=True, edit=little_memory)
def a_busy_model_does_not_keep_another_from_memory(f):
    full = (8 << 20) / 2 - 1_310_720  # no further piece fits in the first model's half
    f.must("model", "add", "cards", f.shape("cards", PARAMETERS), "--kit", f.operator)
    f.play(BANKS, "cards")
    f.proxy.speeds, seen = {f"slow-{bank}": 300_000 for bank in BANKS}, []
    with ThreadPoolExecutor(len(BANKS)) as pool:
        args = {"size": 2_000_000, "retry": "5m", "kill_after": 500}
        busy = [pool.submit(f.submit, bank, 1, link=f"slow-{bank}", **args) for bank in BANKS]
        try:
            f.wait(lambda _: seen.extend(f.metric(n, "buffer_bytes") for n in f.nodes) or max(seen) > full)
            expect(max(seen) > full, f"the first model holds only {max(seen)} bytes of the memory")
            for _ in range(3):
                f.right(BANKS[0], f.play(BANKS, "cards")["round"], "cards")
            expect(not any(upload.done() for upload in busy), "the rounds waited for the busy model")
        finally:
            f.proxy.speeds.clear()
        expect(all(upload.result()["code"] == "ok" for upload in busy), "the busy model's uploads failed")


@case("F16 F8", nodes=3)
def a_voter_finds_rot_in_its_ledger_and_mends_it(f):
    for node in f.nodes:
        f.play()
        f.settle()
        log, database = f.folder / f"{node}.log", next(f.data(node).glob("ledger/log-*/member/snap/db"))
        f.wait(
            lambda _, database=database: b"expiry/bank/bank-0002" in read(database)
        )  # it is saved in a batch
        before, began = len(read(log)), now()
        places = [match.start() for match in re.finditer(rb"expiry/bank/bank-0002", read(database))]
        expect(places, "the record was not found")  # nothing reads or rewrites this one
        with database.open("r+b", buffering=0) as file:
            for at in places:
                os.pwrite(file.fileno(), b"d", at)
        while not re.search(rb"damage|corrupt", read(log)[before:]) and now() < began + 60:
            time.sleep(0.05)
        print(f"  {node} found it after {now() - began:.1f} s")
        expect(now() < began + 60, f"{node} does not find the rot")
        f.wait(lambda _, node=node: f.readiness(node)[0])
        f.settle()
    f.right(BANKS[0], f.play(BANKS[-QUORUM:])["round"])


@case("F17", nodes=3, etcd=True)
def with_an_etcd_of_your_own_receipts_outlive_kills_and_lost_disks(f):
    manifests = []
    for lost in f.nodes:
        number = f.wait(lambda status: status["open_round"])["open_round"]
        for bank in BANKS[: QUORUM - 1]:
            expect(f.submit(bank, number)["code"] == "ok", f"{bank} got no receipt")
            shutil.rmtree(f.kit(bank) / "state" / "outbox")
        f.kill(*f.nodes)
        f.stop_etcd()
        shutil.rmtree(f.data(lost))
        f.start(*f.nodes)
        f.start_etcd()
        f.play(BANKS[QUORUM - 1 : QUORUM])
        manifests.append(f.right(BANKS[0], number))
        expect(len(manifests[-1]["banks"]) == QUORUM, "a receipt was lost")
        f.settle()
    expect([f.right(BANKS[-1], m["round"]) for m in manifests] == manifests, "a round has changed")
    expect(not any(list(f.data(node).glob("ledger/log-*")) for node in f.nodes), "the nodes ran a ledger")
    f.backup()
    f.must("audit", "--kit", f.operator, "--export", f.folder / "backup")


@case("V1", nodes=3)
def a_caller_one_protocol_ahead_is_served(f):
    number, f.protocol = f.play()["round"], str(int(f.protocol) + 1)
    for path in "/v1/status", "/v1/latest", f"/v1/rounds/{number}/manifest":
        expect(f.ask(f.nodes[0], f.kit(BANKS[0]), "GET", path)[0] == 200, f"{path} is refused")


def ends(f, node, seconds=60):
    """Return a node's exit status and last words, or nothing if it goes on running."""
    give_up = now() + seconds
    while f.processes[node].poll() is None and now() < give_up:
        time.sleep(0.05)
    f.note_exits([node])
    return None if node in f.processes else (f.events[-1]["status"], f.events[-1]["message"])


@case("F13", nodes=3)
def a_node_that_is_ready_again_carries_a_round_while_the_next_is_stopped(f):
    """A receipt that was given without one node must be published without the next, and without its bank."""
    manifests = [f.play()]
    f.settle()
    for node in f.nodes * 2:
        number = manifests[-1]["round"] + 1
        f.signal(node, signal.SIGTERM)
        expect((end := ends(f, node)) and end[0] == 0, f"SIGTERM did not end {node} well: {end}")
        f.play(BANKS[1:QUORUM] if len(manifests) > 1 else BANKS[:QUORUM])
        manifests.append(f.right(BANKS[0], number))
        expect(len(manifests[-1]["banks"]) == QUORUM, "a receipt was lost")
        f.wait(lambda status, number=number: status["open_round"] > number)
        expect(f.submit(BANKS[0], number + 1)["code"] == "ok", f"no receipt is given without {node}")
        shutil.rmtree(f.kit(BANKS[0]) / "state" / "outbox")
        f.start(node)
        give_up = now() + 60
        while not f.readiness(node)[0]:
            expect(now() < give_up, f"{node} does not get ready: {f.readiness(node)[1]}")
            time.sleep(0.01)
    expect([f.right(BANKS[-1], m["round"]) for m in manifests] == manifests, "a round has changed")
    expect(sum(e["op"] == "exit" for e in f.events) == 2 * len(f.nodes), "a node stopped by itself")


def revoke_and_see_off(f, node, how):
    """Revoke a node that is `how` just then. Once it can reach the others, it must exit and say why."""
    f.settle()
    with f.cut(f.apart([node])) if how == "cut off" else contextlib.nullcontext():
        if how == "paused":
            f.signal(node, signal.SIGSTOP)
        elif how in ("stopped", "wiped"):
            f.kill(node)
        f.nodes.remove(node)  # so that nothing starts it again
        answer = f.order("revoke", "revoke", "--node", node, "--wait", "1s")
        expect(answer["code"] == "ok", f"the revocation failed: {answer.get('message')}")
        if how != "running":
            f.right(BANKS[0], f.play()["round"])
    if how == "wiped":
        shutil.rmtree(f.data(node))
    if how in ("stopped", "wiped"):
        f.strays.append(node)
        f.start(node)
    f.signal(node, signal.SIGCONT)
    began, end = now(), ends(f, node)
    expect(
        end and end[0] == 3 and "revoked" in end[1], f"{node} was {how} when it was revoked, and then: {end}"
    )
    print(f"  {node} was {how}, and exited after {now() - began:.1f} s")
    f.strays.clear()
    f.right(BANKS[0], f.play()["round"])
    answer = f.order("drain", "node", "drain", "--yes", node, again=["bad_request"])
    expect(answer["code"] == "ok", f"the drain failed: {answer.get('message')}")


@case("A13 A5", nodes=8)
def a_revoked_node_exits_wherever_it_was_at_the_time(f):
    f.play()
    for how in "running", "cut off", "paused", "stopped", "wiped":
        f.settle()
        revoke_and_see_off(f, f.leader(), how)
    expect(sum(e["op"] == "exit" for e in f.events) == 5, "a node that was not revoked has stopped")
