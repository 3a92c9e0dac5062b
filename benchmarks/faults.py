"""Measures what one fault adds to a round, for each kind of fault and each moment.

    python3 benchmarks/faults.py [--cores 8] [--keep FOLDER] [PATTERN ...]

Run it in a built checkout. The cases whose names match a pattern run side by side, each on its own cores.
A line gives the 99th percentiles of the added wait in a healthy round, in the struck one and in the next,
then the struck round's receipt wait, and its nodes' processor time against a healthy round's.
"""

import argparse
import fnmatch
import json
import os
import queue
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
MOMENTS = {"peak": "bytes:50%", "close": "close", "download": "download:30%"}
QUICK_FAULTS = {
    "kill": 'action = "kill"\ntarget = "same-shard"',
    "kill-leader": 'action = "kill"\ntarget = "leader"',
    "pause": 'action = "pause"\ntarget = "same-shard"',
    "pause-leader": 'action = "pause"\ntarget = "leader"',
    "site": 'action = "isolate"\ntarget = "site"\nsite = "b"',
    "site-leader": 'action = "isolate"\ntarget = "site"\nsite = "leader"',
    "slow-link": 'action = "slow-link"\nlink_mb_s = 0.4\ntarget = "same-shard"',
    "slow-site": 'action = "slow-link"\nlink_mb_s = 0.4\ntarget = "site"\nsite = "b"',
    "slow-leader": 'action = "slow-link"\nlink_mb_s = 0.4\ntarget = "leader"',
    "slow-site-leader": 'action = "slow-link"\nlink_mb_s = 0.4\ntarget = "site"\nsite = "leader"',
    "slow-disk": 'action = "slow-disk"\ntarget = "same-shard"',
    "starve": 'action = "starve"\ncpu_share = 0.03\ntarget = "same-shard"',
}
# In a round with a fault the bench keeps asking for the status, which adds to the processor time.
HARMLESS = 'at = "close"\naction = "slow-link"\nlink_mb_s = 10000\ntarget = "leader"\nfor_s = 0.01'


def variant(name: str, rounds: int, fault: str, struck: int) -> str:
    """Returns a workload with that many rounds, no limits, and one fault in place of its own."""
    text = (ROOT / "workloads" / f"{name}.toml").read_text()
    text = re.split(r"^\[\[fault\]\]|^\[limits\]", text, flags=re.MULTILINE)[0]
    text = re.sub(r"^rounds = \d+", f"rounds = {rounds}", text, count=1, flags=re.MULTILINE)
    return f"{text}\n[[fault]]\n{fault}\nrounds = [{struck}]\n"


def cases() -> dict[str, str]:
    made = {}
    for moment, at in MOMENTS.items():
        for name, fault in QUICK_FAULTS.items():
            workload = variant("quick-rounds", 8, f'at = "{at}"\n{fault}', 6)
            made[f"quick/{name}/{moment}"] = f"{workload}\n[[fault]]\n{HARMLESS}\nrounds = [4]\n"
        for name in ("brief-rate", "one-machine", "nearly-full"):
            fault = f'at = "{at}"\naction = "kill"\ntarget = "busiest"\nfor_s = 15'
            made[f"{name}/kill/{moment}"] = variant(name, 3, fault, 2)
    return made


def describe(report: dict[str, Any]) -> str:
    rounds, faulty = report["rounds"], sorted(fault["round"] - 1 for fault in report["faults"])
    struck = faulty[-1]
    healthy, hit, following = rounds[struck - 1 : struck + 2]
    waits = " ".join(f"{r['added_wait_s']['p99']:.2f}" for r in (healthy, hit, following))
    cost = hit["node_cpu_s"] / rounds[faulty[0] if len(faulty) > 1 else struck - 1]["node_cpu_s"]
    left_out = sum(len(r["left_out"] or ()) for r in rounds)
    trouble = [f"{left_out} left out"] * bool(left_out) + report["violations"][:1]
    return f"{waits} receipt {hit['receipt_wait_s']['p99']:.2f} cpu {cost:.2f} {'; '.join(trouble)}".rstrip()


def run(name: str, workload: str, free: "queue.Queue[list[int]]", folder: Path, keeps: bool) -> str:
    path = folder / (name.replace("/", "-") + ".toml")
    path.write_text(workload)
    command = [str(ROOT / "bin" / "sealedsum-lab"), "bench", "--json", str(path)]
    if keeps:
        command += ["--keep", "--dir", str(path.with_suffix(""))]
    cores = free.get()
    done = subprocess.run(
        ["taskset", "-c", ",".join(map(str, cores)), *command], capture_output=True, text=True
    )
    free.put(cores)
    path.with_suffix(".json").write_text(done.stdout)
    try:
        return f"{name} {describe(json.loads(done.stdout))}"
    except (KeyError, ValueError):
        return f"{name} FAILED: {done.stderr[-200:].strip()}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("patterns", nargs="*", default=["quick/*"], help="such as 'quick/pause*/peak'")
    parser.add_argument("--cores", type=int, default=8, help="for each case")
    parser.add_argument("--keep", type=Path, help="keep the reports and the nodes' folders here")
    args = parser.parse_args()
    chosen = {n: w for n, w in cases().items() if any(fnmatch.fnmatch(n, p) for p in args.patterns)}
    if not chosen:
        sys.exit("No case matches. They are: " + ", ".join(cases()))
    cores = sorted(os.sched_getaffinity(0))
    free: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, max(len(cores) - args.cores, 0) + 1, args.cores):
        free.put(cores[first : first + args.cores])
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(free.qsize()) as pool:
        folder = args.keep or Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        for line in pool.map(lambda name: run(name, chosen[name], free, folder, bool(args.keep)), chosen):
            print(line, flush=True)


if __name__ == "__main__":
    main()
