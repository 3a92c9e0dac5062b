"""Times a job of trees through a real local cluster, with a process for each bank. Linux only.

The time runs from when every bank has its rows until the last has its model. With --faults, a node is killed
a third of the way through, and the largest bank is killed and started again at two thirds.
"""

import argparse
import hashlib
import json
import multiprocessing
import os
import resource
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any

import psutil
from sklearn.metrics import average_precision_score

import sealedsum
import tables

PROCESSES = multiprocessing.get_context("forkserver")
PROCESSES.set_forkserver_preload(["__main__", "xgboost"])


def at_a_bank(kit: Path, book: tables.Table, args: Any, ready: Any, rounds: Any, models: Any) -> None:
    params = {"objective": "binary:logistic", "eta": 0.1, "max_depth": args.depth, "nthread": args.threads}
    if ready:
        ready.wait()
    bank = sealedsum.Bank(kit, progress=False)
    booster = sealedsum.trees.train(
        bank, params, *book, "speed", args.trees, progress=lambda now: setattr(rounds, "value", now.rounds)
    )
    own, kernel = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    clients = sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children())
    seconds = {
        "python": own.ru_utime + own.ru_stime,
        "kernel": kernel.ru_utime + kernel.ru_stime,
        "client": clients,
    }
    models.put((booster, seconds, own.ru_maxrss >> 10))


def run(cluster: Path, books: list[tables.Table], test: tables.Table, args: Any) -> dict[str, Any]:
    kits = sorted((cluster / "banks").iterdir())
    nodes = [psutil.Process(int(path.read_text())) for path in sorted(cluster.glob("nodes/*/pid"))]
    ready, rounds, models = PROCESSES.Barrier(len(kits) + 1), PROCESSES.RawValue("i"), PROCESSES.Queue()

    def start(number: int, ready: Any) -> Any:
        given = kits[number], books[number], args, ready, rounds, models
        (bank := PROCESSES.Process(target=at_a_bank, args=given, daemon=True)).start()
        return bank

    def await_round(round: int) -> None:
        while rounds.value < round:
            if any(bank.exitcode for bank in banks):
                raise SystemExit("a bank has failed")
            time.sleep(0.05)

    banks = [start(number, ready) for number in range(len(kits))]
    ready.wait()
    began = time.monotonic()
    await_round(1)
    first_tree = time.monotonic() - began
    if args.faults:
        await_round(args.trees // 3)
        nodes.pop(0).kill()
        await_round(args.trees * 2 // 3)
        os.kill(banks[-1].pid, signal.SIGKILL)
        banks[-1] = start(-1, None)
    await_round(args.trees)
    boosters, costs, memory = zip(*(models.get() for _ in kits), strict=True)
    seconds = time.monotonic() - began
    digests = {hashlib.sha256(booster.save_raw()).hexdigest()[:12] for booster in boosters}
    if len(digests) > 1:
        raise SystemExit("the banks have different models")
    return {
        "seconds": round(seconds, 1),
        "first_tree_s": round(first_tree, 1),
        "rounds": sealedsum.Bank(kits[0]).status().latest_published,
        **{f"{part}_cpu_s": round(sum(cost[part] for cost in costs), 1) for part in costs[0]},
        "node_cpu_s": round(sum(sum(node.cpu_times()[:2]) for node in nodes), 1),
        "python_peak_mb": max(memory),
        "model": digests.pop(),
        "area": round(average_precision_score(test[1], boosters[0].inplace_predict(test[0])), 4),
    }


@contextmanager
def new_cluster(args: Any) -> Iterator[Path]:
    layout = sealedsum.trees.layout(args.features, max_depth=args.depth)
    with sealedsum.local_cluster(layout, banks=args.banks, nodes=args.nodes, holders=args.holders) as cluster:
        yield cluster.dir


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "banks": 10,
        "nodes": 3,
        "trees": 100,
        "depth": 6,
        "rows": 240_000,
        "features": 30,
        "threads": 1,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.add_argument(
        "--ratio", type=float, default=50, help="of the largest bank's rows to the smallest's"
    )
    parser.add_argument("--holders", type=int)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--cluster", help="the folder of a running cluster, as lab/nearsites gives it")
    args = parser.parse_args()
    books, test = tables.deal(
        tables.payments(0, args.rows * 5 // 3, args.features), args.banks, 0, args.ratio
    )
    with nullcontext(Path(args.cluster)) if args.cluster else new_cluster(args) as cluster:
        print(*sys.argv[1:], json.dumps(run(cluster, books, test, args)))


if __name__ == "__main__":
    main()
