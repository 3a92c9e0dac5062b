"""Times FLARE's homomorphic aggregation and SealedSum's two profiles alternately, on the same updates.

docs/flare-comparison.md says what each side's time includes.
"""

import argparse
import os
import statistics
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

import flare_side
import sealedsum_side
from measures import BOUND, TENSOR, Outcome, Update, print_row

LARGEST_WEIGHT, SKEW, SCALE = 10_000_000, 1.2, 0.05
COLUMNS = [
    *("system", "run", "load", "first upload to aggregate, s", "encryption, s"),
    *("upload, MB", "download, MB", "server CPU, s", "banks' CPU, s", "encryption CPU, s"),
    *("server peak, MB", "largest error"),
]


def make_updates(folder: Path, banks: int, parameters: int) -> tuple[list[Update], NDArray[np.float64]]:
    """Returns heavy-tailed updates with Zipf weights, and their weighted average."""
    rng = np.random.default_rng(1)
    updates = [Update(folder / f"bank-{i}", int(LARGEST_WEIGHT / i**SKEW)) for i in range(1, banks + 1)]
    total = np.zeros(parameters)
    for update in updates:
        values = (SCALE * rng.standard_t(3, parameters)).clip(-BOUND, BOUND).astype(np.float32)
        safetensors.numpy.save_file({TENSOR: values}, update.path)
        total += update.weight * values.astype(np.float64)
    return updates, total / sum(update.weight for update in updates)


def figures(outcome: Outcome, expected: NDArray[np.float64]) -> list[str]:
    tenths = [
        *(outcome.upload_bytes / 1e6, outcome.download_bytes / 1e6),
        *(outcome.server_cpu_s, outcome.exchange.cpu_s, outcome.encryption.cpu_s),
    ]
    return [
        *(f"{cost.wall_s:.2f}" for cost in (outcome.exchange, outcome.encryption)),
        *(f"{figure:.1f}" for figure in tenths),
        f"{outcome.server_peak_bytes / 1e6:.0f}",
        f"{np.abs(outcome.aggregate - expected).max():.1e}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--banks", type=int, default=40, help="each needs 1 GB of memory and 0.7 GB of disk")
    parser.add_argument("--parameters", type=int, default=5_000_000, help="in each update")
    parser.add_argument("--nodes", type=int, default=3, help="of SealedSum")
    parser.add_argument("--runs", type=int, default=3, help="of each system")
    args = parser.parse_args()

    systems: dict[str, Callable[[list[Update]], Outcome]] = {
        "FLARE": flare_side.run,
        "SealedSum compact": lambda updates: sealedsum_side.run(updates, "compact", args.nodes),
        "SealedSum standard": lambda updates: sealedsum_side.run(updates, "standard", args.nodes),
    }
    seconds: dict[str, list[float]] = {name: [] for name in systems}
    with tempfile.TemporaryDirectory() as folder:
        updates, expected = make_updates(Path(folder), args.banks, args.parameters)
        print_row(COLUMNS)
        print_row(["---"] * len(COLUMNS))
        for run in range(1, args.runs + 1):
            for name, system in systems.items():
                load = os.getloadavg()[0]
                outcome = system(updates)
                seconds[name].append(outcome.exchange.wall_s)
                print_row([name, str(run), f"{load:.0f}", *figures(outcome, expected)])
    print()
    for name, times in seconds.items():
        median, flare = statistics.median(times), statistics.median(seconds["FLARE"])
        print(f"{name}: median {median:.2f} s, {flare / median:.1f} times FLARE's speed")


if __name__ == "__main__":
    main()
