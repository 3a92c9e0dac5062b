#!/usr/bin/env python3
"""Measures what a byte and a bank cost three nodes that have two cores each.

Run `make build`, and then `python3 benchmarks/node_cost.py bin workloads/node-standard.toml`.
It needs Linux, eight cores, and room in TMPDIR, which should be on a real disk.
The banks get the cores that are left. Every average is checked, and a cost includes the round's downloads.
"""

import argparse
import contextlib
import json
import os
import re
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

NODES, CORES_PER_NODE = 3, 2
# A new cluster times its processors once, which is no part of a round's cost.
SETTLE_S = 8


def on_cores(cores: list[int], *words: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)]


def figure(pid: int, file: str, name: str) -> int:
    return int(re.findall(rf"^{name}:\s+(\d+)", Path(f"/proc/{pid}/{file}").read_text(), re.M)[0])


def play(programs: Path, workload: Path, port: int, cores: list[int]) -> None:
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        bench = on_cores(cores[NODES * CORES_PER_NODE :], programs / "sealedsum", "bench")
        kits, hosts = folder / "kits", ",".join(["127.0.0.1"] * NODES)
        deal = ["deal", workload, "--hosts", hosts, "--zones", "a,b,c", "--port", port]
        subprocess.check_output([*bench, *map(str, [*deal, "--data-dir", folder / "data", "--out", kits])])
        pids = []
        for i in range(NODES):
            daemon = on_cores(cores[i * CORES_PER_NODE :][:CORES_PER_NODE], programs / "sealedsumd")
            kit = ["--kit", str(kits / "nodes" / f"node-{i + 1}")]
            subprocess.run([*daemon, "init", *kit], check=True, capture_output=True)
            node = cleanup.enter_context(subprocess.Popen([*daemon, "run", *kit], stderr=subprocess.DEVNULL))
            cleanup.callback(node.kill)
            pids.append(node.pid)
        time.sleep(SETTLE_S)
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        played = subprocess.run(
            [*bench, str(workload), "--kits", str(kits), "--json"], capture_output=True, text=True
        )
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        banks_seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
        if played.returncode:
            sys.exit(f"{workload} failed:\n{played.stderr[-3000:]}")
        read, written = (
            sum(figure(pid, "io", name) for pid in pids) / 1e9 for name in ("read_bytes", "write_bytes")
        )
        resident = max(figure(pid, "status", "VmHWM") for pid in pids) * 1024 / 1e6

    rounds = json.loads(played.stdout)["rounds"]
    seconds = sum(r["node_cpu_s"] for r in rounds)
    gigabytes = sum(sum(r["receipted_mb_s"]) for r in rounds) * 5 / 1000  # each rate is that of 5 s
    banks = int(re.findall(r"^banks = ([\d_]+)", workload.read_text(), re.M)[0]) * len(rounds)
    print(
        f"{workload.stem}: {seconds / gigabytes:.2f} core-s/GB, {1000 * seconds / banks:.1f} ms a bank;"
        f" a GB wrote {written / gigabytes:.2f} and read {read / gigabytes:.2f}; {resident:.0f} MB resident"
    )
    sent = sum(r["bytes_up_per_bank"] / r["update_bytes"] for r in rounds) / len(rounds)
    print(f"  the banks: {banks_seconds / gigabytes:.2f} core-s/GB with encryption; they sent {sent:.2f}")
    for r in rounds:
        wait = r["receipt_wait_s"]
        print(
            f"  {r['node_cpu_s']:.1f} core-s, {r['ingest_mb_s']:.0f} MB/s,"
            f" receipts {wait['p50']:.2f} s (p50) and {wait['p99']:.2f} s (p99),"
            f" round {r['round_time_s']['p99']:.1f} s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the folder of the built programs")
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--port", type=int, default=27400, help="the first of the nodes' ports")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < NODES * CORES_PER_NODE + 2:
        parser.error(f"this needs eight cores, and has {len(cores)}")
    for workload in args.workloads:
        play(args.bin, workload, args.port, cores)


if __name__ == "__main__":
    main()
