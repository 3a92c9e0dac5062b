#!/usr/bin/env python3
"""Measures what an idle cluster costs: it has an open round, and nobody uploads.

Run `make build`, and then `python3 benchmarks/idle.py bin`. It needs Linux, since it reads /proc.
A wake-up is one of a thread's voluntary context switches.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path


def usage(pid: int) -> tuple[float, int]:
    """Returns the processor seconds and the wake-ups of a process so far."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    lines = "".join(status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status")).splitlines()
    return seconds, sum(int(line.split()[1]) for line in lines if line.startswith("voluntary_ctxt_switches"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the folder with sealedsum and sealedsumd")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--settle", type=float, default=20, help="seconds to wait before measuring")
    parser.add_argument("--seconds", type=float, default=15, help="seconds to measure")
    args = parser.parse_args()

    def sealedsum(*words: object) -> bytes:
        return subprocess.check_output([str(word) for word in (args.bin / "sealedsum", *words, "--json")])

    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary) / "cluster"
        try:
            sealedsum("dev", "up", "--dir", folder, "--nodes", args.nodes, "--banks", 3, "--parameters", 1000)
            nodes = json.loads(sealedsum("status", "--kit", folder / "operator"))["nodes"]
            pids = [int((folder / "nodes" / node["name"] / "pid").read_text()) for node in nodes]
            time.sleep(args.settle)
            before = [usage(pid) for pid in pids]
            time.sleep(args.seconds)
            after = [usage(pid) for pid in pids]
        finally:
            sealedsum("dev", "down", "--dir", folder)

    total_ms = 0.0
    for node, start, end in zip(nodes, before, after, strict=True):
        ms, wakeups = 1000 * (end[0] - start[0]) / args.seconds, (end[1] - start[1]) / args.seconds
        role = node["health"]["ledger_role"]
        print(f"{node['name']:8} {role:7} {ms:6.1f} ms {wakeups:6.0f} wake-ups a second")
        total_ms += ms
    print(f"all nodes: {total_ms:.1f} ms of processor time a second")


if __name__ == "__main__":
    main()
