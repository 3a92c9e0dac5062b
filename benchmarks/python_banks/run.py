"""Times small rounds in a row with banks in Python and with banks in Go, in turns, on one local cluster.

    .venv/bin/python benchmarks/python_banks/run.py [--banks 30] [--nodes 6] [--values 60000]

Each Python bank is a process, and the Go banks share one. Every average is checked.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
from pathlib import Path
from statistics import median

import numpy as np

import sealedsum

WARM_UP = 3
"""So many of a turn's rounds are not timed."""


def play(kit: Path, first: int, last: int) -> list[float]:
    bank, seconds = sealedsum.Bank(kit, progress=False), []
    for round in range(first, last + 1):
        values, began = np.full(bank.layout["base"], round % 100 / 100, np.float32), time.monotonic()
        bank.submit({"base": values}, round=round, after=round - 1, weight=1, wait=60)
        average = bank.fetch(round, wait=60).tensors["base"]
        seconds.append(time.monotonic() - began)
        assert np.abs(average - values).max() < 1e-3
    return seconds


def in_python(kits: list[Path], first: int, last: int) -> list[list[float]]:
    with multiprocessing.get_context("fork").Pool(len(kits)) as pool:
        return pool.starmap(play, [(kit, first, last) for kit in kits], 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"banks": 30, "nodes": 6, "values": 60_000, "rounds": 20, "turns": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    base = {"base": np.zeros(args.values, np.float32)}
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder, "banks")
        subprocess.run(
            ["go", "build", "-trimpath", "-o", program, "."], cwd=Path(__file__).parent, check=True
        )

        def in_go(kits: list[Path], first: int, last: int) -> list[list[float]]:
            return list(
                json.loads(subprocess.check_output([program, f"-first={first}", f"-last={last}", *kits]))
            )

        medians: dict[str, list[float]] = {"Go": [], "Python": []}
        with sealedsum.local_cluster(base, banks=args.banks, nodes=args.nodes) as cluster:
            for turn, (name, run) in enumerate([("Go", in_go), ("Python", in_python)] * args.turns):
                before = sum(os.times()[2:4])
                seconds = run(cluster.kits, turn * args.rounds + 1, (turn + 1) * args.rounds)
                cpu_ms = 1000 * (sum(os.times()[2:4]) - before) / args.rounds / args.banks
                medians[name].append(median(one for bank in seconds for one in bank[WARM_UP:]))
                print(
                    f"{name}: {medians[name][-1]:.3f} s a round, {cpu_ms:.1f} ms of a core a bank", flush=True
                )
    print(f"ratio {median(medians['Python']) / median(medians['Go']):.3f}")


if __name__ == "__main__":
    main()
