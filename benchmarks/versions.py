#!/usr/bin/env python3
"""Times builds of several commits in turn on one workload, each with its own load generator.

Run `make build` in a checkout of each, and then, for example,
`python3 benchmarks/versions.py workloads/one-machine-steady.toml ../older/bin bin`.
Every average is checked. Waits are 99th percentiles over banks, with one figure for each round.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path


def play(programs: Path, workload: Path) -> str:
    played = subprocess.run(
        [programs / "sealedsum", "bench", workload, "--json"], capture_output=True, text=True
    )
    if not played.stdout:
        sys.exit(f"{programs} failed:\n{played.stderr[-3000:]}")
    report = json.loads(played.stdout)
    added, receipts = (
        " ".join(f"{r[wait]['p99']:.2f}" for r in report["rounds"])
        for wait in ("added_wait_s", "receipt_wait_s")
    )
    left_out = sum(len(r["left_out"] or []) for r in report["rounds"])
    verdict = "passed" if report["ok"] else f"FAILED: {report['violations'][:3]}"
    return (
        f"added wait {added} s; receipts {receipts} s; nodes {report['node_cpu_s']:.0f} core-s,"
        f" {report['peak_node_rss_mb']:.0f} MB; {left_out} left out; {verdict}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("builds", type=Path, nargs="+", help="the folders of the built programs")
    parser.add_argument("--runs", type=int, default=3, help="of each build; default: 3")
    parser.add_argument("--rounds", type=int, help="in each run; default: the workload's")
    args = parser.parse_args()
    text = args.workload.read_text()
    if args.rounds:
        text = re.sub(r"(?m)^rounds = \d+", f"rounds = {args.rounds}", text)
    with tempfile.TemporaryDirectory() as folder:
        workload = Path(folder, args.workload.name)
        workload.write_text(text)
        for _ in range(args.runs):
            for programs in args.builds:
                print(f"{programs}: {play(programs.resolve(), workload)}", flush=True)


if __name__ == "__main__":
    main()
