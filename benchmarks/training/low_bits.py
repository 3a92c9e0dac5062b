"""Trains real models through a local cluster, and shows what the low bits save."""

import argparse
import json
import statistics
import subprocess
import sys
from collections import Counter
from typing import Any

import torch

import sealedsum
from jobs import JOBS

COLUMNS = [
    *("job", "bound", "parameters", "whole, MB", "mean of the later rounds, MB", "saved"),
    *("rounds that fetched it whole", "too narrow", "low bits", "would do", "score, first and last"),
]


def window_of(bank: sealedsum.Bank) -> Any:
    command = [sys.executable, "-m", "sealedsum", "status", "--json", f"--kit={bank.kit}"]
    return json.loads(subprocess.check_output(command))["window"]


def train(job: str, rounds: int, bound: float | None) -> list[str]:
    make_banks, own_bound = JOBS[job]
    bound, trainers = bound or own_bound, make_banks()
    base, cap = trainers[0].shared.state_dict(), max(trainer.weight for trainer in trainers)
    sizes, scores = [], []
    with sealedsum.local_cluster(
        base, banks=len(trainers), bound=bound, max_weight=cap, deadline=3600
    ) as cluster:
        for kit in cluster.kits:
            (kit / "choices.json").write_text('{"whole_downloads": false}')
        banks = cluster.banks()
        for round in range(1, rounds + 1):
            for bank, trainer in zip(banks, trainers, strict=True):
                trainer.train()
                bank.submit(
                    trainer.shared.state_dict(), round=round, after=round - 1, weight=trainer.weight, wait=60
                )
            downloads = Counter[int]()
            for bank, trainer in zip(banks, trainers, strict=True):
                average = bank.fetch(round, wait=60)
                trainer.shared.load_state_dict(
                    {name: torch.from_numpy(t) for name, t in average.tensors.items()}
                )
                downloads[average.downloaded_bytes] += 1
            (size,) = downloads  # Every bank has the same last average, so all must fare alike.
            sizes.append(size)
            scores.append(trainers[0].score())
            print(f"{job}, round {round}: {size:,} bytes, score {scores[-1]:.3f}", file=sys.stderr)
        window = window_of(banks[0])
    later = statistics.mean(sizes[1:])
    return [
        *(job, f"{bound:g}", f"{sum(tensor.numel() for tensor in base.values()):,}"),
        *(f"{sizes[0] / 1e6:.3g}", f"{later / 1e6:.3g}", f"{1 - later / sizes[0]:.0%}"),
        " ".join(str(round) for round, size in enumerate(sizes, 1) if size == sizes[0]),
        f"{window['too_narrow']} of {window['rounds']}",
        *(str(window["low_bits"]), str(window["needed"]), f"{scores[0]:.3f}, {scores[-1]:.3f}"),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS), help="jobs.py describes them")
    parser.add_argument("--rounds", type=int, default=30, help="at least 2; the status looks back over 32")
    parser.add_argument("--bound", type=float, help="in place of each job's own")
    parser.add_argument("--cores", type=int, default=2, help="to train on")
    args = parser.parse_args()
    if args.rounds < 2:
        parser.error("the first round is always downloaded whole, so give at least 2")
    torch.set_num_threads(args.cores)
    for cells in COLUMNS, ["---"] * len(COLUMNS):
        print(f"| {' | '.join(cells)} |")
    for job in args.jobs:
        print(f"| {' | '.join(train(job, args.rounds, args.bound))} |", flush=True)


if __name__ == "__main__":
    main()
