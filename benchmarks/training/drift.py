"""Three banks send differences for many rounds. What none of them trains must not change."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

import sealedsum

WEIGHTS, ROWS, WIDTH, STEP = (1000, 600, 250), 256, 16, 1e-3
random = np.random.default_rng()
is_used, is_kept = random.random((ROWS, 1)) < 0.5, random.random((64, 64)) < 0.3
FIRST: dict[str, Any] = {
    "mask": np.triu(np.full((32, 32), -1e9, np.float32), 1),
    "embedding": random.normal(size=(ROWS, WIDTH)).astype(np.float32),
    "pruned": np.where(is_kept, random.normal(size=is_kept.shape), 0).astype(np.float32),
}
IS_TRAINED = {"mask": np.zeros((32, 32), bool), "embedding": is_used.repeat(WIDTH, 1), "pruned": is_kept}


def play(bank: sealedsum.Bank, weight: int, rounds: int) -> tuple[Any, dict[str, Any]]:
    """Returns the last model, and this bank's share of all its moves in float64."""
    own, model = np.random.default_rng(), FIRST
    share = {name: np.zeros(tensor.shape) for name, tensor in FIRST.items()}
    for round in range(1, rounds + 1):
        trained = {name: tensor.copy() for name, tensor in model.items()}
        for name, where in IS_TRAINED.items():
            trained[name][where] += STEP * own.normal(size=where.sum())
            share[name] += (trained[name].astype(np.float64) - model[name]) * weight / sum(WEIGHTS)
        bank.submit(trained, round=round, after=round - 1, weight=weight, wait=600)
        model = bank.fetch(round, wait=600).tensors
    return model, share


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=1000)
    rounds = parser.parse_args().rounds
    with (
        sealedsum.local_cluster(FIRST, share="*", differences=True, max_weight=max(WEIGHTS)) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        banks = [sealedsum.Bank(kit, progress=False) for kit in cluster.kits]
        models, shares = zip(*pool.map(play, banks, WEIGHTS, [rounds] * len(banks)), strict=True)
    print("| tensor | untrained values | of them changed | largest error of the others |\n|" + " --- |" * 4)
    for name, first in FIRST.items():
        last, untrained = models[0][name], ~IS_TRAINED[name]
        changed = np.count_nonzero((last.view(np.uint32) != first.view(np.uint32))[untrained])
        error = np.abs(last - first - sum(share[name] for share in shares)).max()
        print(f"| {name} | {untrained.sum()} | {changed} | {error:.1e} |")
        if changed or any(model[name].tobytes() != last.tobytes() for model in models):
            raise SystemExit(f"{name} has drifted, or differs between banks")


if __name__ == "__main__":
    main()
