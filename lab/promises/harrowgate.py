"""The consortium's own round: 300 banks in `standard`, each a process of its own behind a link of its own.

HARROWGATE_PARAMETERS sets the size of the model. Each 100,000 parameters need up to 5 GB of disk.
"""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from common import TOLERANCE, now, parse_manifest, read_tensor, write_tensor
from federation import case, expect

SIZE = int(os.environ.get("HARROWGATE_PARAMETERS", "100000"))
UPLOAD = 40 * SIZE  # bytes
WINDOW_S = 20 + SIZE // 5000  # over which banks arrive; four cores need about that long for the work
DEADLINE_S = 2 * WINDOW_S
RANKED = random.Random(1).sample([f"bank-{i:04}" for i in range(1, 301)], 300)
CAPS = {bank: int(10_000_000 / rank**1.2) for rank, bank in enumerate(RANKED, 1)}
FEW, FEW_SIZE = {bank: CAPS[bank] for bank in RANKED[:60]}, 50_000  # for the case of overload


def federation(_, caps=CAPS, size=SIZE, quorum=240):
    return (
        f'[federation]\nname = "harrowgate"\nprofile = "standard"\nparameters = {size}\nbound = 8.0\n'
        f'quorum = {quorum}\nleast_quorum = 20\ndeadline = "{DEADLINE_S}s"\nmanual = true\n'
        "allow_exposing_heavy_banks = true\nallow_fewer_than_five_nodes = true\n"
        + "".join(f'[[bank]]\nname = "{bank}"\ncap = {cap}\n' for bank, cap in caps.items())
        + "[node_defaults]\nbuffer_mb = 64\n"
    )


def update(number, bank, size):
    drawn = np.random.default_rng([number, RANKED.index(bank)]).standard_t(3, size)
    return np.clip(0.05 * drawn, -8, 8).astype(np.float32)


def play(f, number, starts, speeds, meanwhile, caps=CAPS, size=SIZE):
    """Open a round, let every bank submit and fetch, and check all that holds whoever is in it."""
    total, upload = np.zeros(size), 40 * size
    for bank in caps:
        write_tensor(f.folder / f"update-{bank}", update(number, bank, size))
    f.proxy.speeds = speeds
    f.proxy.sent_to.clear()
    f.proxy.sent.clear()
    f.must("round", "open", "--kit", f.operator, "--round", number)
    opened = now()

    def submit(bank):
        time.sleep(max(0, opened + starts[bank] - now()))
        args = "--kit", f.kit(bank), "--round", number, "--weight", caps[bank], "--retry-for", "10m"
        if speeds.get(bank, 1e6) < 1e6:  # as the bank's guide asks
            args += "--uplink-mb-s", speeds[bank] / 1e6
        # Real banks have machines of their own. Here hundreds of them would starve the nodes and the links.
        options = {"link": bank, "nice": bank not in speeds, "kill_after": 900}
        return f.call("submit", "submit", "--no-base", *args, f.folder / f"update-{bank}", **options)

    def fetch(bank):
        out = f.folder / f"update-{bank}"
        answer = f.call(
            "fetch", "fetch", "--kit", f.kit(bank), "--round", number, "--wait", "3m", "--out", out
        )
        expect(answer["code"] == "ok", f"{bank} cannot fetch: {answer.get('message')}")
        return answer["result"]["manifest"]["hash"], hash(out.read_bytes())

    with ThreadPoolExecutor(len(caps) + 1) as pool:
        other = pool.submit(meanwhile)
        answers = dict(zip(caps, pool.map(submit, caps), strict=True))
        other.result()
    for bank, speed in speeds.items():
        took, sent = answers[bank]["end"] - opened, f.proxy.sent[bank] / upload
        print(
            f"  {bank} needs {upload / speed:.0f} s, sent {sent:.0%}: {answers[bank]['code']} at {took:.0f} s"
        )
    codes = Counter(answer["code"] for answer in answers.values())
    odd = [a.get("message") for a in answers.values() if a["code"] not in ("ok", "duplicate", "round_closed")]
    expect(not odd, f"the answers were {codes}: {odd[:2]}")
    with ThreadPoolExecutor(16) as pool:
        expect(len(set(pool.map(fetch, caps))) == 1, "the banks got different results")
    manifest = parse_manifest(
        f.ask(f.nodes[0], f.operator, "GET", f"/v1/rounds/{number}/manifest?detail=full")[1]
    )
    receipts = {
        bank: a["result"].get("receipt") or a["result"]["error"]["receipt"]
        for bank, a in answers.items()
        if a["code"] != "round_closed"
    }
    listed = [(b["bank"], b["weight"], manifest["digests"][b["bank"]]) for b in manifest["banks"]]
    given = sorted((bank, caps[bank], receipt["digest"]) for bank, receipt in receipts.items())
    expect(listed == given, f"receipts and manifest differ in {set(listed) ^ set(given)}")
    for bank in receipts:
        total += caps[bank] * update(number, bank, size).astype(float)
    want = total / sum(map(caps.get, receipts))
    error = np.abs(read_tensor(f.folder / f"update-{RANKED[0]}") - want).max()
    expect(error <= TOLERANCE, f"round {number} is off by {error:.2g}")
    f.must("audit", "--kit", f.operator, "--round", number)
    closed = manifest["open_ms"] / 1000
    print(
        f"  round {number}: {dict(codes)}, closed after {closed:.1f} s, largest error {error:.1e}", flush=True
    )
    return receipts, closed, sorted(answers[bank]["end"] - opened for bank in receipts)


@case("Q10 Q1 Q2 Q3 C1 C4 C6 C9 R1 F4 F15", nodes=5, proxied=True, edit=federation)
def harrowgate_with_stragglers_a_kill_and_a_burst(f):
    rng = random.Random(1)
    stragglers = rng.sample(RANKED, 20)
    able, unable = stragglers[:10], stragglers[10:]
    print(f"  {SIZE:,} parameters, and {UPLOAD / 1e6:.0f} MB from each of {len(CAPS)} banks")
    f.settle()

    def kill_the_busiest():
        give_up = now() + DEADLINE_S
        while f.proxy.sent_to.total() < UPLOAD * len(CAPS) / 2 and now() < give_up:
            time.sleep(0.05)
        f.kill(node := f.proxy.sent_to.most_common(1)[0][0])
        time.sleep(20)
        f.start(node)

    starts = {bank: 0 if bank in stragglers else rng.uniform(0, WINDOW_S) for bank in CAPS}
    speeds = dict.fromkeys(able, UPLOAD / WINDOW_S) | dict.fromkeys(unable, UPLOAD / DEADLINE_S / 2)
    before = processor_time(f)
    receipts, closed, _ = play(f, 1, starts, speeds, kill_the_busiest)
    usual = processor_time(f) - before
    expect(len(receipts) >= 240 and closed >= DEADLINE_S, f"{len(receipts)} banks, closed after {closed} s")
    expect(set(able) <= set(receipts), f"stragglers were held back: {set(able) - set(receipts)}")
    f.settle()

    # Everybody comes at once, and the nodes get a fifth of their time. On a fast machine that is enough,
    # so they also get at most a fifth of the first round's processor time. All the uploads need a third.
    deadline = 15 + SIZE // 20_000
    f.order("settings", "settings", "--quorum", 20, "--deadline", f"{deadline}s")

    def slow_down():
        began, before = now(), processor_time(f)

        def overdrawn():
            return (
                now() < began + deadline
                and processor_time(f) - before > usual / 5 * (now() - began) / deadline
            )

        while now() < began + deadline:
            for number, seconds in (signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02):
                for node in f.nodes:
                    f.signal(node, number)
                time.sleep(seconds)
                while number == signal.SIGSTOP and overdrawn():
                    time.sleep(0.01)
        print(f"  the nodes worked for {processor_time(f) - before:.0f} s, and for {usual:.0f} s in round 1")

    starts = {bank: 0 if bank in able[:5] else 1 for bank in CAPS}
    speeds, refused = dict.fromkeys(able[:5], 3 * UPLOAD / deadline), count_overloaded(f)
    with f.proxy.widened(f.nodes):  # or the banks would wait for the script, and not for the nodes
        outcome = play(f, 2, starts, speeds, slow_down)
    expect(count_overloaded(f) > refused, "the cluster never said that it was overloaded")
    judge_burst(f, deadline, able[:5], *outcome)


def processor_time(f):
    """Return the seconds that the nodes' present processes have used."""
    stats = (Path(f"/proc/{f.processes[node].pid}/stat").read_text().split() for node in f.nodes)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def count_overloaded(f):
    return sum(f.metric(node, 'refusals_total{code="overloaded"') for node in f.nodes)


def judge_burst(f, deadline, stragglers, receipts, closed, times):
    peak = max(node["health"]["peak_rss_bytes"] for node in f.status()["nodes"]) / 1e6
    print(f"  it said `overloaded` {count_overloaded(f):.0f} times, and the largest node took {peak:.0f} MB")
    # Past the deadline it stays open only while banks that had to wait get in, and for one more at most.
    expect(
        deadline <= closed <= max(min(max(deadline, times[-1]), 2 * deadline), times[19]) + 10,
        f"due after {deadline} s, closed after {closed} s",
    )
    expect(peak < 1000, f"a node with a buffer of 64 MB took {peak:.0f} MB")
    f.nobody_exited()
    expect(set(stragglers) <= set(receipts), f"stragglers were held back: {set(stragglers) - set(receipts)}")


@case("Q10", nodes=5, proxied=True, edit=lambda text: federation(text, FEW, FEW_SIZE, 20))
def nodes_that_cannot_keep_up_say_so_and_hold_no_straggler_back(f):
    """Each piece is copied once, and the links between nodes can carry at most 40 of the 60 updates in time.

    That limit is in bytes a second, so no machine is too fast for it.
    """
    deadline, upload, stragglers = 17, 40 * FEW_SIZE, RANKED[10:15]
    f.order("settings", "settings", "--deadline", f"{deadline}s")
    f.settle()
    before = count_overloaded(f)

    def narrow_the_links():
        f.peer_speed = 40 * upload / deadline / len(f.nodes)
        f.rewire()
        time.sleep(deadline)
        f.peer_speed = None
        f.rewire()

    starts = {bank: 0 if bank in stragglers else 1 for bank in FEW}
    speeds = dict.fromkeys(stragglers, 3 * upload / deadline)
    outcome = play(f, 1, starts, speeds, narrow_the_links, FEW, FEW_SIZE)
    expect(count_overloaded(f) > before, "the cluster never said that it was overloaded")
    judge_burst(f, deadline, stragglers, *outcome)


TWENTY = {bank: CAPS[bank] for bank in RANKED[:20]}


@case("Q10 Q13", nodes=5, proxied=True, edit=lambda text: federation(text, TWENTY, FEW_SIZE, 20))
def uploads_finish_behind_narrow_links_between_nodes(f):
    """Bug 137. One copy of everything needs 32 s, and the round waits for every bank."""
    f.settle()
    f.peer_speed = 250_000
    f.rewire()
    _, _, ends = play(f, 1, dict.fromkeys(TWENTY, 0), {}, lambda: None, TWENTY, FEW_SIZE)
    print(f"  the first receipt came after {ends[0]:.0f} s, and the last after {ends[-1]:.0f} s")
    expect(len(ends) == len(TWENTY) and ends[-1] < 2 * 32, f"{len(ends)} banks needed {ends[-1]:.0f} s")
    f.nobody_exited()


STARVED_DEADLINE = 20


@contextlib.contextmanager
def starved(f):
    """Have all the nodes share one core with twenty busy processes."""
    cores = os.sched_getaffinity(0)

    def confine(pids, cores):
        for pid in pids:
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    nodes = [f.processes[node].pid for node in f.nodes]
    busy = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(20)]
    try:
        confine(nodes + [process.pid for process in busy], {min(cores)})
        yield
    finally:
        for process in busy:
            process.kill()
            process.wait()
        confine(nodes, cores)


def open_starved_round(f, number):
    """Return when it is due."""
    f.settle()
    f.must("round", "open", "--kit", f.operator, "--round", number)
    return now() + STARVED_DEADLINE


def submit_after(f, bank, number, delay=0):
    time.sleep(delay)
    args = "--kit", f.kit(bank), "--round", number, "--weight", CAPS[bank], "--retry-for", "10m"
    return f.call("submit", "submit", "--no-base", *args, f.folder / f"update-{bank}", kill_after=900)


def in_time(answers, due):
    return sum(answer["code"] == "ok" and answer["end"] < due for answer in answers)


def rush(f, number, starts):
    """Return how many receipts starved nodes gave by the deadline, and how often they said `overloaded`."""
    before, due = count_overloaded(f), open_starved_round(f, number)
    with ThreadPoolExecutor(len(starts)) as pool:
        with starved(f):
            answers = pool.map(lambda bank: submit_after(f, bank, number, starts[bank]), starts)
            time.sleep(max(0, due - now()))
        receipts = in_time(answers, due)
    refused = count_overloaded(f) - before
    print(f"  {len(starts)} banks: {receipts} receipts in time, and `overloaded` {refused:.0f} times")
    return receipts, refused


def prepare_to_starve(f):
    for bank in CAPS:
        write_tensor(f.folder / f"update-{bank}", update(1, bank, SIZE))
    f.order("settings", "settings", "--deadline", f"{STARVED_DEADLINE}s")


@case("Q10", nodes=5, edit=lambda text: federation(text, quorum=20))
def a_burst_at_starved_nodes_gets_receipts_or_refusals(f):
    """Bug 200. The first round shows that these nodes can give receipts. A faster core may hide the bug."""
    prepare_to_starve(f)
    due = open_starved_round(f, 1)
    with starved(f), ThreadPoolExecutor(2) as pool:
        answers = list(pool.map(lambda bank: submit_after(f, bank, 1), RANKED[:20]))
    receipts, took = in_time(answers, due), now() - due + STARVED_DEADLINE
    print(f"  20 banks in turn: {receipts} receipts in time, and the last after {took:.0f} s")
    expect(all(a["code"] == "ok" for a in answers), f"banks in turn get {[a['code'] for a in answers]}")
    expect(receipts, "the case is wrong: the nodes are too slow even for banks that come in turn")
    expect(f.wait(lambda status: status["latest_published"] == 1), "the first round does not publish")
    receipts, refused = rush(f, 2, dict.fromkeys(CAPS, 1))
    expect(receipts or refused >= 20, "no bank got a receipt in time, and few were told of the overload")


@case("Q11", open_bug=200, nodes=5, edit=lambda text: federation(text, quorum=20))
def starved_nodes_keep_their_goodput_in_a_burst(f):
    """Thirty banks at two a second are about what these nodes can take. The burst has ten times as many."""
    prepare_to_starve(f)
    best, _ = rush(f, 1, {bank: i / 2 for i, bank in enumerate(RANKED[:30])})
    expect(best >= 20, f"only {best} of 30 banks that came two a second got a receipt in time")
    expect(f.wait(lambda status: status["latest_published"] == 1), "the first round does not publish")
    receipts, _ = rush(f, 2, dict.fromkeys(CAPS, 1))
    expect(receipts >= 0.85 * best, f"a burst got {receipts} receipts in time, where {best} fit")
