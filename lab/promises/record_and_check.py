#!/usr/bin/env python3
"""Record what SealedSum's clients send and get back while its nodes fail, and check the record.

It uses only the real programs, each node and key holder in its own process, and none of the project's
test code. It needs Linux and NumPy, but not root. Run `make build` first.

    lab/promises/record_and_check.py bin --seconds 300 --seed 1
    lab/promises/record_and_check.py bin --nodes 7 --groups 2 --holders 4 --models cards counts --lifetime 150
    lab/promises/record_and_check.py bin --only two-old-disks --episodes 1     # one kind of episode, once
    lab/promises/record_and_check.py bin --check record.jsonl                  # check a record again

Eight banks upload to every round, and readers fetch and question single nodes, without pause. Banks and
operators are killed in mid-call. Banks also repeat themselves, run twice at once, come late, send bad input
and damage their state. Meanwhile episodes of overlapping faults and operators' orders hit the cluster. After
each episode everything is started again, and a new round must publish with no operator. Every call and answer
goes into a record, which is then held against the promises. Last, the record is doctored, to show that each
check can fail.

Most episodes keep within the limits of docs/guarantees.md. The edges are the faults behind known bugs, and
some cannot be survived: the cluster may then stop and ask for an operator, but it must give no wrong answer.

The seed fixes the values and the draws, but not the timing. SIGKILL spares the page cache, so this says
nothing about fsync. A full disk is played by a limit on the size of files, or by a very large reserve. Links
are cut only between nodes, so that a node that is cut off can still give a bank a stale answer.

It exits 0 if all holds. Otherwise it exits 1, and keeps the record and the nodes' logs. TMPDIR says where.
"""

import argparse
import contextlib
import json
import re
import shutil
import signal
import statistics
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from checks import History, blind_checks, check, histories
from cluster import PANIC_IN_A_REQUEST, Cluster
from common import (
    CARDS,
    COUNTS,
    Stall,
    now,
)
from load import Load
from nemesis import Nemesis


def count_low_bits(h):
    """Count the fetches that took fewer bytes than another of the same round."""
    most = defaultdict(int)
    for e in h.reads:
        most[e["manifest"]["round"]] = max(most[e["manifest"]["round"]], e["bytes"])
    return sum(e["bytes"] < most[e["manifest"]["round"]] for e in h.reads)


def summarise(events, violations, applied):
    h, models = History(events), histories(events)
    faults = Counter(e["kind"] for e in h.by_op["fault"])
    notes = (
        "fault",
        "episode",
        "recovery",
        "repair",
        "degraded",
        "exit",
        "panic",
        "archive",
        "search",
        "stall",
        "run",
        "listing",
        "served",
        "waiting",
        "advice",
        "operator",
        "operator-gone",
        "restore-again",
        "evidence",
        "different-histories",
    )
    calls = Counter(e["op"] for e in events if e["op"] not in notes)
    killed = sum(e["code"] == "killed" for e in events)
    print("faults:", json.dumps(dict(sorted(faults.items()))))
    print(
        "calls that succeeded:",
        json.dumps(Counter(e["op"] for e in events if e["code"] == "ok" and e["op"] in calls)),
    )
    print("submits:", json.dumps(Counter(e["code"] for m in models for e in m.submits)))
    print("fetches:", json.dumps(Counter(e["code"] for m in models for e in m.fetches)))
    print("checks applied:", json.dumps(applied))
    print(f"fetches by low bits: {sum(map(count_low_bits, models))}; clients killed in mid-call: {killed}; "
          f"nodes that stopped by themselves: {len(h.by_op['exit'])}")  # fmt: skip
    print(f"overrides that the cluster asked for: {len(h.by_op['operator'])}")
    print(f"overrides for a node that was lost for good: {len(h.by_op['operator-gone'])}")
    print(f"rounds that key holders refused after a restore: {len(h.by_op['different-histories'])}")
    if seconds := [e["seconds"] for e in h.by_op["recovery"]]:
        print(f"from healing to a round: median {statistics.median(seconds):.1f} s, max {max(seconds):.1f} s")
    print(f"largest error: {max((e['error'] for m in models for e in m.reads), default=0):.1e}")
    rounds = sum(len(m.manifests) for m in models)
    print(
        f"{len(violations)} violations in {rounds} rounds, {faults.total()} faults and {calls.total()} calls"
    )
    happened = faults + Counter(e["op"] for e in events if e["code"] == "ok" and e["op"] not in faults)
    happened["low-bits"] = sum(map(count_low_bits, models))
    happened["killed-call"] = killed
    happened["summed-fetch"] = sum(len(m.reads) for m in models if m.model == COUNTS)
    happened["added-round"] = sum(len(m.manifests) for m in models[1:])
    happened["cheat"] = sum(e["code"] == "rejected_update" for e in h.submits)
    happened["waited-for-a-voter"] = sum(not e["went_on"] for e in h.by_op["waiting"])
    receipts = sum(len(m.receipts) for m in models)
    return {"rounds": rounds, "receipts": receipts, "faults": faults.total(), "calls": calls.total(),
            "happened": happened}  # fmt: skip


def play(cluster, options):
    loads = [Load(cluster, options.seed, model) for model in cluster.models]
    nemesis = Nemesis(cluster, loads, options)
    cluster.note("run", seed=options.seed, options=sys.argv[2:])
    try:
        cluster.up()
        for load in loads:
            load.begin()
        if options.lifetime:
            loads[0].workers.append(loads[0].pool.submit(nemesis.keep_renewing))
        until, cluster.interrupts = now() + options.seconds, True
        nemesis.wait_for_rounds("no round has published")
        nemesis.wait_until_whole()
        for node in cluster.nodes:
            nemesis.copy_disk(node)
        for count in range(1, options.episodes + 1):
            kinds = nemesis.episode()
            print(f"episode {count}, round {nemesis.load.latest}: {' '.join(kinds)}", file=sys.stderr)
            if now() > until:
                break
        nemesis.export()
    except Stall as stall:
        cluster.note("stall", message=str(stall))
    finally:
        for load in loads:
            load.stopping.set()
        with cluster.hands_off:
            cluster.nodes = cluster.holders = []  # so that nothing starts them again
        try:
            for load in loads:
                with contextlib.suppress(Stall):
                    load.end()
        finally:
            cluster.down()
        for name, message in cluster.crashes(PANIC_IN_A_REQUEST).items():  # the process outlives these
            cluster.note("panic", node=name, message=message)


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, kinds = (
        parser.add_argument,
        {"nargs": "+", "default": [], "choices": Nemesis.KINDS, "metavar": "KIND"},
    )
    add("bin", type=Path, help="the folder with the programs")
    add("--seconds", type=float, default=300, help="how long to begin new episodes")
    add("--episodes", type=int, default=10_000, help="the most episodes")
    add("--seed", type=int, default=1)
    add("--nodes", type=int, default=5, help="3 or more; one more comes and goes")
    add("--groups", type=int, default=1, choices=[1, 2, 4], help="each needs three nodes")
    add("--holders", type=int, default=0, help="how many key holders, with the screen; 4 or more")
    add("--profile", default="compact", choices=["compact", "standard"])
    add("--models", nargs="+", default=[], choices=[CARDS, COUNTS], help="add an averaged or a summed model")
    add("--lifetime", type=int, help="let certificates last so many seconds, and renew them in time")
    add("--drills", type=float, default=0.2, help="the share of episodes that are drills")
    add("--edges", type=float, default=0.25, help="the share of episodes that are edges")
    add("--disasters", type=float, default=0.15, help="the share of the others that have a disaster")
    add("--without", **kinds, help=f"leave out some of: {', '.join(Nemesis.KINDS)}")
    add("--only", **kinds, help=f"leave out all others. These run only so: {', '.join(Nemesis.SLOW)}")
    add("--from-kit", action="store_true", help="recover and restore from an operator's kit")
    add("--recover-once", action="store_true", help="let `recover` wait, instead of repeating it every 5 s")
    add("--record", type=Path, help="write the record here too")
    add("--check", type=Path, metavar="RECORD", help="play nothing, and check this record")
    add("--summary", type=Path, help="write the counts and the violations here, as JSON")
    parser.set_defaults(any_weight=False)
    options = parser.parse_args()
    if options.nodes < 3 * options.groups:
        parser.error("each group needs three nodes")
    if {"eleven-expired", "expired-node"} & set(options.only) and not options.lifetime:
        parser.error("that needs --lifetime")
    return options


def main():
    options, folder = parse_options(), None
    if options.check:
        events = [json.loads(line) for line in options.check.read_text().splitlines()]
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        folder = Path(tempfile.mkdtemp(prefix="record-")).resolve()
        cluster = Cluster(folder, options)
        try:
            play(cluster, options)
        finally:
            events = list(cluster.events)
            for path in filter(None, [folder / "record.jsonl", options.record]):
                path.write_text("".join(json.dumps(event) + "\n" for event in events))
            for disk in folder.glob("copy-*"):
                shutil.rmtree(disk)

    violations, applied = check(events)
    if not violations:
        violations = [f"{name} cannot fail" for name in blind_checks(events, events[0]["seed"])]
    shown = Counter()
    for violation in violations:
        shown[kind := re.sub(r"\d+", "", violation)[:90]] += 1
        if shown[kind] <= 2:
            print("VIOLATION", violation)
    if folder and violations:
        print(f"The record and the nodes' logs are in {folder}")
    elif folder:
        shutil.rmtree(folder)
    counts = summarise(events, violations, applied)
    if options.summary:
        options.summary.write_text(json.dumps({**counts, "applied": applied, "violations": violations}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
