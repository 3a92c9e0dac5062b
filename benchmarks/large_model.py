"""Measures the time and memory with which one bank sends and fetches a large model from Python. Linux only.

The bank is a process of its own, and it and its commands are held to a few cores. The cluster gets the rest.
Memory is the most that Python and the command had resident together, sampled every 5 ms.
The model moves by a small step between rounds, so every fetch but the first needs only low bits.
"""

import argparse
import multiprocessing
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import psutil

import sealedsum

TENSORS, SCALE, STEP, WEIGHT = 100, 0.05, 0.003, 1_000_000


def run_bank(kit: Path, cores: list[int], rounds: int, keep_model: bool, driver: Connection) -> None:
    """Tells the driver when each call begins, and then its seconds and its bytes."""
    os.sched_setaffinity(0, cores)
    rng, sizes = np.random.default_rng(1), list[int]()
    bank = sealedsum.Bank(kit, progress=lambda *report: sizes.append(report[-1]))
    initial = rng.standard_normal((len(bank.layout), *bank.layout["layer0"]), np.float32)
    initial *= SCALE
    model = dict(zip(bank.layout, initial, strict=True))
    del initial
    for round in range(1, rounds + 1):
        for name, shape in bank.layout.items():
            model[name] += STEP * rng.standard_normal(shape, np.float32)
        driver.send(f"submit {round}")
        started = time.monotonic()
        bank.submit(model, round=round, no_base=True, weight=WEIGHT, wait=60)
        driver.send((time.monotonic() - started, sizes[-1]))

        samples = {name: tensor[::997].copy() for name, tensor in model.items()}
        if not keep_model:
            model.clear()
        while bank.status().latest_published < round:
            time.sleep(0.2)
        driver.send(f"fetch {round}")
        started = time.monotonic()
        model = bank.fetch(round).tensors
        driver.send((time.monotonic() - started, sizes[-1]))
        if max(np.abs(model[name][::997] - samples[name]).max() for name in samples) > bank.error_bound:
            raise RuntimeError(f"the average of round {round} is not the bank's update")


def peak_until_answer(bank: psutil.Process, answers: Connection) -> int:
    peak = 0
    while not answers.poll(0.005):
        try:
            commands = Path(f"/proc/{bank.pid}/task/{bank.pid}/children").read_text().split()
            # Until a new process has become the command, it shows Python's memory as its own.
            family = [p for p in map(psutil.Process, map(int, commands)) if p.name() == "sealedsum"]
            peak = max(peak, sum(process.memory_info().rss for process in [bank, *family]))
        except psutil.NoSuchProcess:
            pass
    return peak


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--parameters", type=int, default=100_000_000, help="default: 100 million")
    parser.add_argument("--cores", type=int, default=2, help="the bank's; default: 2")
    parser.add_argument("--rounds", type=int, default=2, help="default: 2")
    parser.add_argument(
        "--keep-model", action="store_true", help="hold the update while fetching the average"
    )
    args = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[args.cores :] or cores)
    layout = {f"layer{i}": np.zeros(args.parameters // TENSORS, np.float32) for i in range(TENSORS)}
    with sealedsum.local_cluster(layout, banks=1, max_weight=WEIGHT) as cluster:
        (cluster.kits[0] / "choices.json").write_text('{"whole_downloads": false}')
        spawn = multiprocessing.get_context("spawn")
        answers, theirs = spawn.Pipe(duplex=False)
        terms = (cluster.kits[0], cores[: args.cores], args.rounds, args.keep_model, theirs)
        bank = spawn.Process(target=run_bank, args=terms, daemon=True)
        bank.start()
        theirs.close()
        print("| call | seconds | transferred, MB | peak memory, MB |\n| --- | --- | --- | --- |")
        for _ in range(2 * args.rounds):
            call = answers.recv()
            peak = peak_until_answer(psutil.Process(bank.pid), answers)
            seconds, transferred = answers.recv()
            print(f"| {call} | {seconds:.2f} | {transferred / 1e6:.0f} | {peak / 1e6:.0f} |", flush=True)
        bank.join()
    raise SystemExit(bank.exitcode)


if __name__ == "__main__":
    main()
