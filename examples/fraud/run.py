"""Trains a fraud model at many banks in four ways, one of them through a real local cluster."""

import argparse
import multiprocessing
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray

import report
import training
import transactions
from training import Case, Settings
from transactions import Book

WIDTH, LARGE_WIDTH = 128, 2188
SOURCES = {"credit": "Give Me Some Credit: loan default, not fraud", "synthetic": "synthetic fraud"}


def usable_cores() -> int:
    """In a container these may be far fewer than the machine has."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--banks", type=int, default=10, help="number of banks")
    parser.add_argument("--seeds", type=int, default=2, help="runs of each case")
    parser.add_argument("--rounds", type=int, default=30, help="rounds in each run")
    parser.add_argument("--steps", type=int, default=20, help="each bank's training steps in a round")
    parser.add_argument("--bound", type=float, default=2, help="the federation's bound on values")
    parser.add_argument("--large", action="store_true", help="use a base of 5 million parameters")
    parser.add_argument("--data", default="credit", help="credit, synthetic, or a .csv or .parquet file")
    parser.add_argument("--label", default="is_fraud", help="the file's column that is 1 for fraud")
    parser.add_argument("--bank-column", help="the file's column that names a row's bank or branch")
    parser.add_argument("--cores", type=int, default=usable_cores(), help="cores to train on")
    parser.add_argument("--plot", type=Path, default=Path("fraud.png"), help="the plot to write")
    return parser.parse_args()


def load(args: argparse.Namespace, seed: int) -> list[Book]:
    if args.data == "credit":
        return transactions.credit(args.banks, seed)
    if args.data == "synthetic":
        return transactions.generate(args.banks, seed)
    return transactions.read(Path(args.data), args.label, args.bank_column, args.banks, seed)


def run_one(args: argparse.Namespace, case: Case, seed: int, threads: int) -> NDArray[np.float64]:
    torch.set_num_threads(threads)
    settings = Settings(args.rounds, args.steps, LARGE_WIDTH if args.large else WIDTH, args.bound)
    areas = training.run(case, load(args, seed), settings, seed)
    print(f"seed {seed}, {case.value}: {np.nanmean(areas[-1]):.3f}", file=sys.stderr)
    return areas


def main() -> None:
    args = parse_arguments()
    try:
        sizes = [len(book.train) for book in load(args, seed=0)]
    except (OSError, ValueError) as error:
        sys.exit(str(error))
    source = SOURCES.get(args.data, Path(args.data).name)
    print(f"{len(sizes)} banks of {sizes[0]:,} to {sizes[-1]:,} training rows; {source}", file=sys.stderr)

    # Small runs go side by side. A large one needs the memory, and can use every core.
    workers, threads = (1, args.cores) if args.large else (min(args.cores, len(Case) * args.seeds), 1)
    print(f"{len(Case) * args.seeds} runs, {workers} at a time; each may take minutes", file=sys.stderr)
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        runs = {
            case: [pool.submit(run_one, args, case, seed, threads) for seed in range(args.seeds)]
            for case in reversed(Case)  # the slowest first
        }
        try:
            areas = {case: np.array([run.result() for run in runs[case]]) for case in Case}
        finally:
            pool.shutdown(cancel_futures=True)
    report.plot(areas, sizes, source, args.plot)
    print(f"Precision-recall area on held-out rows ({source})\n")
    print(f"{report.table(areas)}\nPlot: {args.plot}")


if __name__ == "__main__":
    main()
