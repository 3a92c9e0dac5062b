"""Times the statistics through Python, and a backup and its restore through the command, and checks each.

Each row has new values, and a new cluster of three nodes on this machine.
"""

import argparse
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy

import sealedsum
from sealedsum._command import run

BANKS, ROUNDS = 3, 3


def timed(what: str, size: str, call: Callable[[], Any]) -> Any:
    began = time.monotonic()
    result = call()
    print(f"| {what} | {size} | {time.monotonic() - began:.2f} |", flush=True)
    return result


def time_statistics(rows: int, columns: int) -> None:
    rng, size = np.random.default_rng(), f"{rows:,} rows of {columns}"
    data = rng.lognormal(3, 1, (BANKS, rows, columns))
    pooled, labels, guesses = data.reshape(-1, columns), data[:, :, 0] > 100, rng.random((BANKS, rows))
    with sealedsum.local_cluster(sealedsum.Statistics.layout(), banks=BANKS) as cluster:
        banks = [sealedsum.Statistics(bank, round=1) for bank in cluster.banks()]

        def ask(what: str, call: Callable[[int], Any]) -> Any:
            with ThreadPoolExecutor(BANKS) as pool:
                return timed(what, size, lambda: list(pool.map(call, range(BANKS))))[0]

        moments = ask("moments", lambda i: banks[i].moments(data[i]))
        counts = ask("histogram", lambda i: banks[i].histogram(data[i], [0, 10, 20, 40, np.inf]))
        medians = ask("quantiles", lambda i: banks[i].quantiles(data[i], [0.5]))
        ask("scores", lambda i: banks[i].scores(labels[i], guesses[i]))
    np.testing.assert_allclose(moments.mean, pooled.mean(axis=0), rtol=1e-4)
    np.testing.assert_allclose(np.ravel(medians), np.median(pooled, axis=0), rtol=0.02)
    np.testing.assert_equal(counts.sum(), pooled.size)


def time_backup(folder: Path, parameters: int) -> None:
    rng, size = np.random.default_rng(), f"{ROUNDS} rounds of {parameters:,}"
    file, cluster, operator = folder / "model.safetensors", f"--dir={folder}/c", f"--kit={folder}/c/operator"
    model = {"weights": np.zeros(parameters, np.float32)}
    safetensors.numpy.save_file(model, file)
    run("dev", "up", cluster, f"--model={file}", "--banks=1", "--quorum=1", "--max-weight=1")
    try:
        bank = sealedsum.Bank(folder / "c/banks/bank-0001", progress=False)
        for n in range(1, ROUNDS + 1):
            model["weights"] = rng.random(parameters, np.float32)
            bank.submit(model, round=n, after=n - 1, weight=1)
            bank.fetch(n, wait=600)
        for what in "backup", "backup again":
            timed(what, size, partial(run, "backup", operator, f"--out={folder}/backup"))
        run("dev", "down", cluster)
        for data in folder.glob("c/nodes/*/data"):
            shutil.rmtree(data)
        timed("restore", size, partial(run, "dev", "restore", cluster, "--first-round=9", f"{folder}/backup"))
        timed("start after it", size, partial(run, "dev", "start", cluster))
        restored = timed("first fetch after it", size, partial(bank.fetch, ROUNDS, wait=600))
        np.testing.assert_allclose(restored.tensors["weights"], model["weights"], atol=1e-2)
    finally:
        run("dev", "down", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=float, nargs="*", default=[7e2, 1.3e6])
    parser.add_argument("--columns", type=int, default=23)
    parser.add_argument("--parameters", type=float, nargs="*", default=[3e4, 2.3e7])
    args = parser.parse_args()
    print("| call | input | s |\n| --- | --- | --- |")
    for rows in args.rows:
        time_statistics(int(rows), args.columns)
    for parameters in args.parameters:
        with tempfile.TemporaryDirectory() as folder:
            time_backup(Path(folder), int(parameters))


if __name__ == "__main__":
    main()
