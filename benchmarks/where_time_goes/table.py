#!/usr/bin/env python3
"""Says where the time of each round went, as Markdown tables.

It reads the report of `sealedsum bench --json`, the generators' records from `--out`, and what
sample.py printed on each node's machine. The machines' clocks must agree.
"""

import argparse
import json
import math
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Samples = list[Json]
Counters = Callable[[Json], dict[str, float]]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def growth(samples: Samples, counters: Counters) -> list[tuple[float, float]]:
    """Returns how much the counters grew by each sample. They start from 0 again when a node restarts."""
    last, steps = counters(samples[0]), []
    for sample in samples[1:]:
        now = counters(sample)
        grown = sum(v - last.get(k, 0) if v >= last.get(k, 0) else v for k, v in now.items())
        steps.append((sample["time"], grown))
        last |= now
    return steps


def pick(part: str, *starts: str) -> Counters:
    return lambda sample: {k: v for k, v in sample[part].items() if k.startswith(starts)}


def total(samples: Samples, part: str, *starts: str) -> float:
    return sum(grown for _, grown in growth(samples, pick(part, *starts)))


def finished(samples: Samples, counters: Counters, since: float = 0) -> float:
    """Returns when the counters had made 95% of their growth, since stragglers trickle on to the deadline."""
    steps = [step for step in growth(samples, counters) if step[0] >= since]
    left = 0.95 * sum(grown for _, grown in steps)
    for time, grown in steps:
        left -= grown
        if left <= 0:
            return time
    return math.nan


def print_table(head: list[str], rows: Iterable[list[str]]) -> None:
    print()
    for row in [head, ["---"] + ["--:"] * (len(head) - 1), *rows]:
        print("| " + " | ".join(row) + " |")


def bank_phases(played: list[Json], opened_ns: int) -> dict[str, list[float]]:
    submitted = [t for part in played for t in part["traffic"] if t.get("submitted_ns")]
    traffic = [t for t in submitted if t.get("last_byte_ns")]  # A real bank records no steps.
    events = [e for part in played for e in part["events"] if e.get("outcome") == "ok"]
    phases = {
        "banks had the key": [t["prepared_ns"] for t in traffic],
        "banks had sent their last byte": [t["last_byte_ns"] for t in traffic],
        "banks had a receipt": [t["submitted_ns"] for t in traffic],
        "banks had the manifest": [e["end_ns"] for e in events if e["op"] == "manifest"],
        "banks had the result": [e["end_ns"] for e in events if e["op"] == "download"],
    }
    return {name: [(at - opened_ns) / 1e9 for at in times] for name, times in phases.items()}


def shares_of_time(samples: Samples) -> list[str]:
    """Returns the shares of a machine's processor time, and how often banks waited at its door."""
    everything = total(samples, "processor", "")
    node = [total(samples, "node", where) for where in ("user", "kernel")]
    unused = [total(samples, "processor", state) for state in ("iowait", "steal", "idle")]
    shares = [ticks / everything for ticks in (*node, everything - sum(node) - sum(unused), *unused)]
    heard = [sample["metrics"] for sample in samples if sample["metrics"]]
    short = {
        name.split('"')[1]: sum(metrics.get(name, 0) for metrics in heard) / len(heard)
        for name in heard[0]
        if "short_of" in name
    }
    reasons = ", ".join(f"{name} {share:.0%}" for name, share in short.items() if share >= 0.01)
    return [f"{share:.0%}" for share in shares] + [reasons or "nothing"]


def gigabytes(samples: Samples) -> list[float]:
    counters = [("link", "rx"), ("link", "tx"), ("disk", "written"), ("disk", "read")]
    return [total(samples, *counter) / 1e9 for counter in counters]


def print_limit(report: Json, nodes: Iterable[Samples], options: argparse.Namespace) -> None:
    seconds = cores = 0.0
    for samples in nodes:
        seconds = samples[-1]["time"] - samples[0]["time"]
        cores += (total(samples, "processor", "") - total(samples, "processor", "steal")) / 100 / seconds
    uploaded = report["banks_in"] * report["update_bytes"] / 1e9
    # Each byte comes in once. It and a tenth more, as sums, go out of one node and into another.
    moved = uploaded * 3.2 + report["banks_in"] * report["aggregate_bytes"] / 1e9
    needed = uploaded * options.compute + moved * options.transport
    print(
        f"\nThe hosts left {cores:.1f} cores. {uploaded:.1f} GB of updates need {needed:.0f} core-seconds, "
        f"which is {needed / cores:.0f} s. The ideal close was at {report['ideal_close_s']:.1f} s."
    )


def print_round(
    report: Json, played: list[Json], nodes: dict[str, Samples], opened: float, opened_ns: int
) -> None:
    phases = bank_phases(played, opened_ns)
    published = min(phases["banks had the manifest"], default=0) + opened
    ninety = quantile(phases["banks had a receipt"], 0.9)
    for name, counters, since in [
        ("nodes had taken 95% of their bytes", pick("link", "rx"), opened),
        ("nodes had written 95% of theirs", pick("disk", "written"), opened),
        ("nodes had served 95% of the result", pick("link", "tx"), published),
    ]:
        phases[name] = [finished(samples, counters, since) - opened for samples in nodes.values()]
    marks = {name: [quantile(times, share) for share in (0.5, 0.9, 1)] for name, times in phases.items()}
    print_table(
        ["seconds from the opening until", "half", "90%", "the last", "long tail"],
        ([name, *(f"{at:.1f}" for at in (*m, m[2] - m[1]))] for name, m in marks.items()),
    )
    print_table(
        ["a bank's wait in seconds", "typical", "slowest 1%"],
        (
            [name, *(f"{report[name + '_wait_s'][rank]:.1f}" for rank in ("p50", "p99"))]
            for name in ("receipt", "added")
        ),
    )
    print_table(
        [
            *(f"until {ninety:.0f} s", "computing", "its system calls", "carrying packets", "on disk"),
            *("taken by the host", "idle", "banks queued for", "GB in; out; written; read, in the round"),
        ],
        (
            [
                name,
                *shares_of_time([sample for sample in samples if sample["time"] <= opened + ninety]),
                "; ".join(f"{size:.1f}" for size in gigabytes(samples)),
            ]
            for name, samples in nodes.items()
        ),
    )
    uploaded = report["banks_in"] * report["update_bytes"] / 1e9
    came, _, written, read = map(sum, zip(*map(gigabytes, nodes.values()), strict=True))
    from_banks = sum(t["up_bytes"] for part in played for t in part["traffic"]) / 1e9
    spent = sum(total(samples, "node", "") for samples in nodes.values()) / 100
    print(
        f"\n{report['banks_in']} banks were in, and {len(report['left_out'])} left out. "
        f"For each byte uploaded, the banks sent {from_banks / uploaded:.2f}, "
        f"{(came - from_banks) / uploaded:.2f} went between nodes, {written / uploaded:.2f} were written and "
        f"{read / uploaded:.2f} read. The nodes spent {spent / uploaded:.1f} core-seconds on a GB."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("--records", type=Path, nargs="+", required=True, help="generator 0's comes first")
    parser.add_argument("--samples", type=Path, nargs="+", required=True, help="node-1's comes first")
    parser.add_argument(
        "--compute", type=float, default=1.7, help="the least core-seconds for a GB of updates"
    )
    parser.add_argument(
        "--transport", type=float, default=0.15, help="those of plain TCP, for a GB in or out"
    )
    options = parser.parse_args()
    records = [json.loads(path.read_text()) for path in options.records]
    samples = [[json.loads(line) for line in path.read_text().split("\n")[:-1]] for path in options.samples]
    cluster = records[0]["cluster"]
    began = datetime.fromisoformat(cluster["began"]).timestamp()
    for at, report in enumerate(json.loads(options.report.read_text())["rounds"]):
        opened_ns = cluster["rounds"][at]["opened_ns"]
        opened, took = began + opened_ns / 1e9, report["round_time_s"]["max"]
        nodes = {
            f"node-{number}": [
                sample for sample in own if opened - 0.5 <= sample["time"] <= opened + took + 0.5
            ]
            for number, own in enumerate(samples, 1)
        }
        print(f"\n## Round {report['round']}, which took {took:.1f} s")
        print_limit(report, nodes.values(), options)
        print_round(report, [r["rounds"][at] for r in records], nodes, opened, opened_ns)


if __name__ == "__main__":
    main()
