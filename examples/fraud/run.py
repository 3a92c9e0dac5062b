"""Trains a fraud model at many banks in four ways, one of them through a real local cluster."""

import argparse
import multiprocessing
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch

import report
import together
import training
import transactions
from training import Case, Outcome, Settings
from transactions import Book

WIDTH, LARGE_WIDTH = 128, 2188
SOURCES = {
    "credit": (transactions.by_age_and_definition, "credit data, with three definitions of a bad customer"),
    "credit-by-age": (transactions.by_age, "credit data, with one definition of default"),
    "synthetic": (transactions.generate, "synthetic fraud"),
}


def usable_cores() -> int:
    """In a container these may be far fewer than the machine has."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--banks", type=int, default=10, help="number of banks")
    parser.add_argument("--seeds", type=int, default=3, help="runs of each case")
    parser.add_argument("--rounds", type=int, default=20, help="rounds in each run")
    parser.add_argument("--steps", type=int, default=20, help="each bank's training steps in a round")
    parser.add_argument("--bound", type=float, default=2, help="the federation's bound on values")
    parser.add_argument("--differences", action="store_true", help="send differences, which need no bound")
    parser.add_argument("--large", action="store_true", help="use a base of 5 million parameters")
    parser.add_argument("--data", default="credit", help=f"{', '.join(SOURCES)}, or a .csv or .parquet file")
    parser.add_argument("--label", default="is_fraud", help="the file's column that is 1 for fraud")
    parser.add_argument("--bank-column", help="the file's column that names a row's bank or branch")
    parser.add_argument("--cores", type=int, default=usable_cores(), help="cores to train on")
    parser.add_argument("--plot", type=Path, default=Path("fraud.png"), help="the plot to write")
    return parser.parse_args()


def load(args: argparse.Namespace, seed: int) -> list[Book]:
    if args.data in SOURCES:
        return SOURCES[args.data][0](args.banks, seed)
    return transactions.read(Path(args.data), args.label, args.bank_column, args.banks, seed)


def run_one(args: argparse.Namespace, case: Case, books: list[Book], seed: int, threads: int) -> Outcome:
    torch.set_num_threads(threads)
    extra_frauds = 0 if args.data.startswith("credit") else training.EXTRA_FRAUDS
    width, bound = LARGE_WIDTH if args.large else WIDTH, None if args.differences else args.bound
    settings = Settings(args.rounds, args.steps, width, bound, extra_frauds)
    outcome = training.run(case, books, settings, seed)
    print(f"seed {seed}, {case.value}: {np.nanmean(outcome.areas[-1]):.3f}", file=sys.stderr)
    return outcome


def run_all(args: argparse.Namespace, books: list[list[Book]]) -> dict[Case, list[Outcome]]:
    # Small runs go side by side. A large one needs the memory, and can use every core.
    workers, threads = (1, args.cores) if args.large else (min(args.cores, len(Case) * args.seeds), 1)
    print(f"{len(Case) * args.seeds} runs, {workers} at a time; each may take minutes", file=sys.stderr)
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        runs = {
            case: [pool.submit(run_one, args, case, books[seed], seed, threads) for seed in range(args.seeds)]
            for case in reversed(Case)  # the slowest first
        }
        try:
            return {case: [run.result() for run in runs[case]] for case in Case}
        finally:
            pool.shutdown(cancel_futures=True)


def main() -> None:
    args = parse_arguments()
    try:
        unscaled = [load(args, seed) for seed in range(args.seeds)]
    except (OSError, ValueError) as error:
        sys.exit(str(error))
    sizes = [len(book.train) for book in unscaled[0]]
    source = SOURCES[args.data][1] if args.data in SOURCES else Path(args.data).name
    print(f"{len(sizes)} banks of {sizes[0]:,} to {sizes[-1]:,} training rows; {source}", file=sys.stderr)

    with together.Federation(len(sizes)) as federation:
        books = [federation.at_each_bank(together.scale, of_seed) for of_seed in unscaled]
        outcomes = run_all(args, books)
        verdicts = {
            case: [
                federation.at_each_bank(together.judge, of_seed, outcome.probabilities)[0]
                for of_seed, outcome in zip(books, outcomes[case], strict=True)
            ]
            for case in Case
        }
    report.plot(outcomes, books, source, args.plot)
    print(f"Precision-recall area and log loss on held-out rows ({source})\n")
    print(f"{report.table(outcomes, verdicts)}\nPlot: {args.plot}")


if __name__ == "__main__":
    main()
