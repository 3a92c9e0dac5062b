#!/usr/bin/env python3
"""Hold real processes against every promise that can be seen from outside, and write a report.

It plays the cases, a small Harrowgate, and one run of record_and_check.py for each kind of cluster below.
The folder gets each job's output and report.md. The exit status is 1 if anything was violated.
"""

import argparse
import fnmatch
import itertools
import json
import os
import random
import re
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import CHECKS
from common import now
from federation import OPEN_BUGS
from promise_cases import CASES

HERE = Path(__file__).resolve().parent
RUNS = [
    "--nodes 5 --edges 0.6",
    "--nodes 3 --edges 0.6",
    "--nodes 7 --groups 2 --disasters 0.3",
    "--nodes 3 --holders 4 --disasters 0.3",
    "--nodes 5 --models cards counts --disasters 0.3",
    "--nodes 5 --profile standard --lifetime 240 --drills 0.5",
    "--nodes 3 --edges 0 --drills 0 --disasters 0.3",
    "--nodes 5 --holders 4 --models cards --drills 0.4",
    "--nodes 7 --edges 0.6",
    "--nodes 3 --only lost-before-drain wrong-clock",
    "--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient",
    "--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient",
    "--nodes 3 --models cards --only reshape kill",
    "--nodes 4 --only rot-in-turn",
    "--nodes 3 --only revoke suspend rotate kill",
    "--nodes 5 --only restore revoke rotate kill cut",
    "--nodes 5 --only witnessed vouched acquaintances kept-orders abandon rotate kill pause cut",
    "--nodes 5 --from-kit --disasters 1 --only override restore revoke rotate suspend kill",
]
# These are played in turn, after all the rest, until there have been enough faults.
STORMS = [
    "--nodes 5 --only storm-and-disk",
    "--nodes 3 --holders 4 --only storm-and-disk",
    "--nodes 7 --groups 2 --only storm storm-and-disk",
    "--nodes 3 --models cards --only storm storm-and-disk",
    "--nodes 5 --holders 4 --only storm storm-and-disk",
    "--nodes 3 --only storm-and-disk killed-catching-up",
]

# Their 300 processes would starve any other job.
ALONE = (
    "harrowgate-with-stragglers-a-kill-and-a-burst",
    "a-burst-at-starved-nodes-gets-receipts-or-refusals",
    "starved-nodes-keep-their-goodput-in-a-burst",
    "a-cluster-on-one-core-restarts-under-300-waiting-banks",
)

# These use the project's own harness, which can do what these scripts cannot: cut the power, fail an fsync,
# slow a link, and change the answers of a node that is one of many.
CAMPAIGNS = {
    "campaign-harsh": ("--nodes 5 --harsh", "S1 S2 S3 S7 F9 F10"),
    "campaign-liar": ("--nodes 3 --liar", "X2 X15"),
}

# Some promises have no check of their own, but show in all of them when certain things happen. Such a promise
# counts as held only as often as one of these happened in a run that neither stalled nor lost anything.
OCCASIONS = {
    "S2": "wipe rollback", "S3": "eleven", "S5": "repair", "S7": "full", "C7": "summed-fetch",
    "C8": "low-bits", "Q5": "killed-call", "F2": "wipe rollback *old-disks disk-from-*", "F4": "standby-*",
    "F5": "two-disks ledgers *old-disks", "F7": "kill waiting", "F8": "flip-* truncate-* delete-*",
    "F9": "full no-room", "F10": "cut-* pause", "F12": "killed-call", "F13": "rolling", "F14": "*override",
    "A1": "safe-*", "A2": "drain", "A3": "add", "A4": "revoke", "A6": "suspend", "A8": "backup",
    "A9": "restore", "A10": "restore", "A12": "rotate renew revoke suspend drain reshape", "A13": "advice",
    "K2": "renew", "K4": "rotate", "M1": "added-round", "M2": "reshape", "H2": "cheat", "H4": "holder-shift",
    "H5": "old-holder", "B3": "bank-state", "X1": "search", "V4": "submit fetch status audit",
    "Q2": "wrong-clock long-outage", "A16": "forgotten-revocation", "F19": "wipe rollback two-disks ledgers",
    "F25": "recover", "A19": "kit-restore",
    "F18": "flip-witnessed flip-vouched flip-acquaintances flip-kept-orders",
}  # fmt: skip
LOSSES = "recovers", "served", "receipts_count", "exported", "immutable", "chain", "accurate"
GIVEN_UP = {"F6": "**given up** for §F2", "B13": "**given up** for speed; §B19 is what is left"}
IN_PART = {
    "S1": "only the campaign sees an fsync", "S2": "only the campaign cuts the power",
    "S7": "only the campaign fails an fsync", "S3": "given up on fewer than five nodes",
    "F9": "only the campaign fails or hangs a disk", "F10": "only the campaign slows a link",
    "F3": "given up where lost disks may be a majority, a small cluster has lost a node, "
    "or key holders meet two histories",
    "F15": "the ledger's size is not followed", "F16": "only the limit of a minute",
    "F17": "one member, and only kills and lost disks", "K1": "only letters", "K7": "only another bound",
    "K9": "no expired certificate", "M4": "only memory", "X1": "only the key is searched for",
    "X2": "only a fixed list of lies", "X3": "only one operator's orders", "X4": "only a fixed list of lies",
    "X5": "no derived values", "X7": "only a revoked node, and a deleted order",
    "X9": "a flood and nonsense, but no signed lie", "X10": "no attack on decrypted output",
    "X11": "requests are seen, but not timed", "X12": "only from loopback",
    "X15": "only a fixed list of lies",
    "H1": "only that one set is unmasked", "H3": "what holders learn cannot be seen",
    "H5": "no power is cut",
    "H6": "one holder of four, whose shares were spoilt", "B9": "not FLARE's server",
    "B12": "no bank has heard of another bound", "V1": "no earlier release is run",
    "K4": "a round is given up after an expulsion", "A12": "a round is given up after an expulsion",
    "F11": "given up for a node that runs through a lossy override",
    "V4": "only what these scripts use", "A17": "only a confirmation of another first round",
    "Q13": "freezes of up to 13 s", "F19": "no node runs twice",
    "S12": "only that a site's disks can be lost at a receipt", "F22": "the site's processes are paused",
    "D10": "pages are zeroed, and no power is cut",
    "D5": "no backup", "D7": "only consent to the kind", "D8": "no buffers",
    "U1": "five of the orders", "U2": "no proposal expires", "U5": "not with differences",
}  # fmt: skip

# The promises that each bug breaks. No run need meet such a bug, so the report names it for as long as the
# known issues or the limits do.
BUGS = {
    1: "S4 C5 R1 R3 F2 A5", 7: "S4 C1 C5 R1 R3 F2", 13: "S1 S4 C1 X16", 14: "S4 C1 Q3 X16", 15: "S4 R5",
    16: "S4 N10", 18: "A1", 20: "F2 H1 H5", 22: "A10 K4", 44: "K4 A12 S4", 45: "A10 K4 X7", 47: "H1",
    55: "X3 H1", 77: "S12", 99: "A9 B5", 101: "K9", 114: "X7 K4", 115: "Q13", 117: "F3", 135: "X7 X16",
    139: "X9", 145: "B10", 160: "A12 B2", 176: "H4 F3", 183: "F14 C5", 184: "M4", 185: "A12 B5",
    192: "C5 R1 R3 C1 F1 F2 F5", 193: "F20 V3", 195: "K2 F13", 198: "S4 F2 F5", 200: "Q10 Q11", 202: "B5",
    210: "A2", 213: "F11", 218: "K6", 220: "A10 R6", 225: "A9 R1 Q7", 230: "F2 V3", 234: "A10 A4",
    235: "A9", 248: "B7", 253: "B5", 272: "F3", 273: "C6", 277: "Q2", 282: "M1", 286: "C6", 289: "D5",
    293: "A10 M1", 303: "B5", 310: "S4", 326: "C6 B14", 390: "B5", 412: "C6 R1", 437: "Q7", 438: "R3",
    447: "B5", 450: "N81", 464: "F3 F7", 465: "A5", 487: "F17", 511: "Q10", 517: "B11", 521: "K9",
    522: "K9 F25", 523: "S4 R3", 526: "H4 R5", 530: "N83", 545: "K4 A12", 546: "M5", 553: "S4 S15 C5 F25",
    555: "F3", 581: "K9 F25 V3", 585: "A8", 587: "F9", 588: "A15", 590: "Q2",
    632: "F3 Q12", 633: "F3 F9", 634: "Q10", 636: "F22", 637: "F19 F27", 638: "F19", 639: "F9 F10", 640: "Q5",
    631: "X15", 641: "Q2", 646: "Q2", 680: "B5", 683: "Q2",
    595: "U2", 621: "H1", 697: "T1", 698: "T1", 703: "T4", 717: "U3", 721: "B5",
}  # fmt: skip


def open_bugs():
    issues = (HERE.parents[1] / "docs/known-issues.md").read_text()
    limits = (HERE.parents[1] / "journal/limits.md").read_text().partition("\n## ")[2]
    return sorted({int(number) for number in re.findall(r"bugs/(\d+)", issues + limits)})


def play(options, name, *command):
    began = now()
    with (
        (options.out / f"{name}.log").open("w") as log,
        subprocess.Popen([*map(str, command)], stdout=log, stderr=subprocess.STDOUT) as process,
    ):
        _, status, used = os.wait4(process.pid, 0)
    cost = f"{now() - began:.0f} s, {used.ru_utime + used.ru_stime:.0f} core-seconds"
    print(f"{'FAIL' if status else 'ok  '} {name} ({cost})", flush=True)
    return status


def run(options, seed, settings):
    summary = options.out / f"run-{seed}.json"
    args = options.bin, "--seed", seed, "--seconds", options.seconds, "--summary", summary, *settings.split()
    play(options, f"run-{seed}", sys.executable, HERE / "record_and_check.py", *args)
    result = json.loads(summary.read_text()) if summary.exists() else {"violations": ["the script failed"]}
    summary.write_text(json.dumps(result | {"seed": seed, "settings": settings}))
    return result.get("faults", 0)


def storms(options, turns, faults):
    """Play storms until the runs' faults add up. One that had none has failed, and ends this."""
    while sum(faults) < options.faults:
        turn = next(turns)
        faults.append(struck := run(options, options.seed + turn, STORMS[turn % len(STORMS)]))
        if not struck:
            return


def case(options, name):
    if name == "harrowgate":
        promises, command = (
            ["Q10", "C1", "C6"],
            [options.bin / "sealedsum", "bench", HERE / "harrowgate.toml"],
        )
    elif name in CAMPAIGNS:
        settings = f"--seed {options.seed} --duration {options.seconds}s --banks 6 --parameters 9000"
        promises = CAMPAIGNS[name][1].split()
        command = [options.bin / "sealedsum", "campaign", *f"{settings} {CAMPAIGNS[name][0]}".split()]
    elif name == "release":
        promises, command = ["V5"], ["make", "-C", HERE.parents[1], "release-check"]
    else:
        promises = CASES[name][2]
        command = [sys.executable, HERE / "promise_cases.py", options.bin, "--keep", name]
    result = {"name": name, "promises": promises, "held": play(options, f"case-{name}", *command) == 0}
    (options.out / f"case-{name}.json").write_text(json.dumps(result))


def results(runs, cases):
    """Return for each promise how often it held, by the kind of evidence, and what speaks against it."""
    held, against = defaultdict(Counter), defaultdict(set)
    for r in runs:
        failed = {violation.split()[0] for violation in r["violations"]}
        for check in CHECKS:
            for promise in check.__doc__.split():
                if check.__name__ in failed:
                    against[promise].add(f"`{check.__name__}` in run {r['seed']}")
                elif promise not in OCCASIONS or promise == "Q2":
                    held[promise]["answers"] += r.get("applied", {}).get(check.__name__, 0)
        for promise, patterns in OCCASIONS.items() if failed.isdisjoint(LOSSES) else ():
            kinds = {k for p in patterns.split() for k in fnmatch.filter(r.get("happened", {}), p)}
            held[promise]["occasions"] += sum(r["happened"][kind] for kind in kinds)
    for c in cases:
        for promise in c["promises"]:
            held[promise]["cases"] += c["held"]
            against[promise] |= set() if c["held"] else {f"`{c['name']}`"}
    return held, against


def report(options):
    runs, cases = (
        [json.loads(path.read_text()) for path in sorted(options.out.glob(f"{kind}-*.json"))]
        for kind in ("run", "case")
    )
    version = subprocess.check_output([options.bin / "sealedsum", "--version"], text=True).strip()
    counts = "rounds", "receipts", "faults", "calls"
    lines = [
        f"`{version}`",
        "",
        f"| seed | cluster | {' | '.join(counts)} | violations |",
        "| --- " * 7 + "|",
    ]
    for r in runs:
        cells = " | ".join(f"{r.get(count, 0):,}" for count in counts)
        lines.append(f"| {r['seed']} | `{r['settings']}` | {cells} | {len(r['violations'])} |")
    totals = " | ".join(f"{sum(r.get(count, 0) for r in runs):,}" for count in counts)
    violations = sum(len(r["violations"]) for r in runs)
    failed = sum(not c["held"] and c["name"] not in OPEN_BUGS for c in cases)
    asked, gone = (
        sum(r.get("happened", {}).get(op, 0) for r in runs) for op in ("operator", "operator-gone")
    )
    lines += [f"| all | | {totals} | {violations} |", ""]
    lines += [
        f"{len(cases) - failed} of {len(cases)} cases passed. Overrides that a cluster asked for: {asked}, "
        f"and {gone} for a node that was lost for good."
    ]
    lines += ["", "| promise | result |", "| --- | --- |"]
    held, against = results(runs, cases)
    for promise in re.findall(
        r"^\| §(\w+) ", (HERE / "promises.md").read_text().split("## Given up")[0], re.M
    ):
        evidence = ", ".join(f"{kind}: {count:,}" for kind, count in held[promise].items() if count)
        limit = f" in part: {IN_PART[promise]}" if promise in IN_PART else ""
        result = f"held{limit} ({evidence})" if evidence else "not checked"
        if against[promise]:
            result = f"**a check of it failed**: {', '.join(sorted(against[promise]))}"
        if known := [str(bug) for bug in open_bugs() if promise in BUGS.get(bug, "").split()]:
            result = f"**broken** by open bug {', '.join(known)}; otherwise {result}"
        lines.append(f"| §{promise} | {GIVEN_UP.get(promise, result)} |")
    if unplaced := [bug for bug in open_bugs() if bug not in BUGS]:
        lines += ["", f"These bugs are open too, and are not yet counted against any promise: {unplaced}."]
    (options.out / "report.md").write_text("\n".join(lines) + "\n")
    print(f"{violations} violations and {failed} failed cases; see {options.out / 'report.md'}")
    return 1 if violations or failed else 0


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("bin", type=Path, help="the folder with the programs")
    add("out", type=Path, help="the folder for the results; the report covers all that is in it")
    add(
        "--seed",
        type=int,
        default=random.randrange(10**5, 10**6),
        help="the first run's; a new one by default",
    )
    add("--runs", type=int, default=len(RUNS), help="how many runs; they go round the kinds of cluster")
    add("--seconds", type=int, default=300, help="how long each run begins new episodes")
    add("--faults", type=int, default=0, help="add runs of storms until all the runs have had so many faults")
    add("--jobs", type=int, default=1, help="how many at once; each needs about two cores")
    add("--no-cases", action="store_true", help="play only the runs")
    add("--only", nargs="+", default=["*"], metavar="CASE", help="play only the cases with these patterns")
    add(
        "--release",
        action="store_true",
        help="also build a release twice, which takes 15 core-minutes or more",
    )
    options = parser.parse_args()
    options.bin = options.bin.resolve()
    options.out.mkdir(parents=True, exist_ok=True)
    names = [*["release"] * options.release, *CAMPAIGNS, "harrowgate", *CASES] * (not options.no_cases)
    names = [name for name in names if any(fnmatch.fnmatch(name, pattern) for pattern in options.only)]
    with ThreadPoolExecutor(options.jobs) as pool:
        jobs = [pool.submit(run, options, options.seed + i, RUNS[i % len(RUNS)]) for i in range(options.runs)]
        turns, faults = itertools.count(options.runs), []
        for job in jobs:
            job.add_done_callback(lambda done: faults.append(done.result()))
        jobs += [pool.submit(case, options, name) for name in names if name not in ALONE]
        jobs += [pool.submit(storms, options, turns, faults) for _ in range(options.jobs)]
        for job in jobs:
            job.result()
    for name in names:
        if name in ALONE:
            case(options, name)
    return report(options)


if __name__ == "__main__":
    sys.exit(main())
