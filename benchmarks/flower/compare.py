"""Times whole rounds of SealedSum and of Flower alternately, with real processes and sockets. Linux only.

docs/flower-comparison.md says what the time includes, and what the values are.
"""

import argparse
import dataclasses
import os
import shutil
import statistics
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import flower_side
import sealedsum_side
from job import TENSORS, Job, Vector, weight
from processes import Processes

SYSTEMS = {
    "sealedsum": sealedsum_side.launch,
    "least-weights": sealedsum_side.launch,
    "lean": flower_side.launch_lean,
    "superlink": flower_side.launch_superlink,
    "secagg": flower_side.launch_superlink,
}
COLUMNS = [
    *("system", "run", "load", "each round, s", "mean, s", "servers' CPU, s", "banks' CPU, s"),
    *("upload, MB", "download, MB", "largest error"),
]
LARGEST_ERROR = 1e-4


@dataclass(frozen=True)
class Outcome:
    rounds_s: list[float]
    servers_cpu_s: float
    banks_cpu_s: float
    """Of all banks together. Both CPU times are for one round."""

    @property
    def round_s(self) -> float:
        return statistics.mean(self.rounds_s)

    @property
    def cpu_s(self) -> float:
        return self.servers_cpu_s + self.banks_cpu_s


def race(job: Job) -> Outcome:
    """A round lasts from when the last bank has one model until the last bank has the next."""
    Path(job.folder, "notes").touch()
    times, cpu = [], []
    with Processes(job) as processes:
        SYSTEMS[job.system](processes)
        for round in range(job.rounds + 1):
            times.append(max(note["time"] for note in job.await_all("model", round)))
            cpu.append(processes.cpu_seconds())
    servers, banks = np.subtract(cpu[-1], cpu[0]) / job.rounds
    return Outcome(np.diff(times).tolist(), servers, banks)


def saved_model(job: Job, round: int) -> list[Vector]:
    with np.load(job.model_path(round)) as saved:
        return list(saved.values())


def largest_error(job: Job) -> float:
    """Checks that in each round all banks got one model, and that it is the weighted average."""
    error, total = 0.0, sum(map(weight, range(job.banks)))
    for round in range(1, job.rounds + 1):
        if len({note["checksum"] for note in job.notes("model", round)}) != 1:
            raise RuntimeError(f"the banks of {job.system} got different models in round {round}")
        before, average = saved_model(job, round - 1), np.zeros(job.parameters)
        for bank in range(job.banks):
            average += np.concatenate(job.update(bank, round, before), dtype=np.float64) * (
                weight(bank) / total
            )
        error = max(error, np.abs(np.concatenate(saved_model(job, round)) - average).max())
    if not error < LARGEST_ERROR:
        raise RuntimeError(f"an average of {job.system} is off by {error}")
    return error


def figures(job: Job, outcome: Outcome) -> list[str]:
    last = job.notes("bytes", job.rounds)
    return [
        " ".join(f"{seconds:.2f}" for seconds in outcome.rounds_s),
        *(f"{figure:.2f}" for figure in (outcome.round_s, outcome.servers_cpu_s, outcome.banks_cpu_s)),
        *(f"{sum(note[way] for note in last) / job.banks / 1e6:.1f}" for way in ("up", "down")),
        f"{largest_error(job):.1e}",
    ]


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def print_ratios(outcomes: dict[str, list[Outcome]]) -> None:
    seconds = {name: statistics.median(o.round_s for o in runs) for name, runs in outcomes.items()}
    cpu = {name: statistics.median(o.cpu_s for o in runs) for name, runs in outcomes.items()}
    for name in outcomes:
        line = f"{name}: median {seconds[name]:.2f} s and {cpu[name]:.1f} core-seconds a round"
        if name != "sealedsum" and "sealedsum" in outcomes:
            line += f"; SealedSum takes {seconds['sealedsum'] / seconds[name]:.2f} of its time"
            line += f" and {cpu['sealedsum'] / cpu[name]:.2f} of its CPU"
        print(line)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--banks", type=int, default=10, help="each is a process, and should have a core")
    parser.add_argument("--parameters", type=int, default=5_000_000, help="a multiple of 10")
    parser.add_argument("--rounds", type=int, default=5, help="in each run")
    parser.add_argument("--runs", type=int, default=3, help="of each system")
    parser.add_argument(
        "--values",
        choices=["steps", "fresh"],
        default="steps",
        help="an update is the last average plus a small step, as in training, or is drawn afresh",
    )
    parser.add_argument(
        "--systems",
        nargs="+",
        choices=SYSTEMS,
        default=["sealedsum", "lean", "secagg"],
        help="least-weights is SealedSum told the smallest weight; "
        "lean and superlink are Flower with no encryption, and secagg is superlink with SecAgg+",
    )
    args = parser.parse_args()
    if args.parameters % len(TENSORS) or min(args.banks, args.parameters, args.rounds, args.runs) < 1:
        parser.error("give positive numbers, and a multiple of 10 parameters")
    return args


def main() -> None:
    args = parse_arguments()
    work = tempfile.mkdtemp(prefix="race-")  # It stays if a run fails, for its logs.
    terms = Job("", args.values, args.banks, args.parameters, args.rounds, inputs=work, folder="")
    terms.write_inputs()
    outcomes: dict[str, list[Outcome]] = {system: [] for system in args.systems}
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    for run in range(1, args.runs + 1):
        for system, runs in outcomes.items():
            job = dataclasses.replace(terms, system=system, folder=tempfile.mkdtemp(dir=work))
            load = os.getloadavg()[0]
            runs.append(race(job))
            print_row([system, str(run), f"{load:.0f}", *figures(job, runs[-1])])
            shutil.rmtree(job.folder)
    shutil.rmtree(work)
    print()
    print_ratios(outcomes)


if __name__ == "__main__":
    main()
