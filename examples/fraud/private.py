"""Shows what differential privacy costs: the banks train one model at each of several budgets."""

import argparse
import math
import warnings
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice, repeat
from typing import Any

import numpy as np
import torch
from opacus import PrivacyEngine
from opacus.accountants.utils import get_noise_multiplier
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import report
import sealedsum
import together
import transactions
from sealedsum.privacy import Budget
from sealedsum.torch import SharedBase
from transactions import Book

DELTA, STEPS, BATCH = 1e-6, 10, 512


def make_model(features: int, seed: int) -> nn.Module:
    """It is small, because every parameter gets noise."""
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(features, 32), nn.Tanh(), nn.Linear(32, 1), nn.Flatten(0))


def at_a_bank(kit: Any, book: Book, model: nn.Module, epsilon: float, rounds: int) -> sealedsum.Scores:
    bank = sealedsum.Bank(kit)
    rows = TensorDataset(torch.from_numpy(book.train.features), torch.from_numpy(book.train.fraud))
    size = int(float(f"{len(rows):.2g}"))  # This stands for the figure that a real bank has made public.
    batch = min(BATCH, size // 4)
    loader, rate = DataLoader(rows, batch_size=batch, shuffle=True), 1 / math.ceil(size / batch)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.02)
    if epsilon < np.inf:
        budget = Budget.create(bank, epsilon=epsilon, delta=DELTA, rows=size)
        noise = get_noise_multiplier(
            target_epsilon=epsilon, target_delta=DELTA, sample_rate=rate, steps=rounds * STEPS
        )
        _, optimizer, loader = PrivacyEngine().make_private(
            module=model, optimizer=optimizer, data_loader=loader, noise_multiplier=noise, max_grad_norm=2
        )

    def batches() -> Iterable[Any]:
        if epsilon < np.inf:
            return budget.batches(loader, optimizer, STEPS)
        return islice(chain.from_iterable(repeat(loader)), STEPS)

    def train() -> int:
        for x, y in batches():
            optimizer.zero_grad()
            nn.functional.binary_cross_entropy_with_logits(model(x), y).backward()
            optimizer.step()
        return size

    SharedBase(bank, model, shared="*").run(train, until_round=rounds)
    with torch.no_grad():
        probabilities = model(torch.from_numpy(book.held_out.features)).sigmoid()
    statistics = sealedsum.Statistics(sealedsum.Bank(kit, model="statistics"), round=1)
    return statistics.scores(book.held_out.fraud, probabilities)


def run(books: list[Book], epsilon: float, rounds: int, seed: int) -> sealedsum.Scores:
    models = [make_model(books[0].train.features.shape[1], seed) for _ in books]
    with (
        ThreadPoolExecutor(len(books)) as pool,
        sealedsum.local_cluster(models[0].state_dict(), banks=len(books)) as cluster,
    ):
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        scores, *_ = pool.map(at_a_bank, cluster.kits, books, models, repeat(epsilon), repeat(rounds))
    return scores


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--banks", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--epsilons", type=float, nargs="+", default=[np.inf, 8, 1, 0.25])
    args = parser.parse_args()
    torch.set_num_threads(1)
    warnings.filterwarnings("ignore", "Secure RNG|Full backward hook|Optimal order")
    books = [together.scaled_books(transactions.by_age(args.banks, seed)) for seed in range(args.seeds)]
    print("| epsilon | ROC area | precision-recall area |\n| --- | --- | --- |")
    for epsilon in args.epsilons:
        scores = [run(books[seed], epsilon, args.rounds, seed) for seed in range(args.seeds)]
        areas = np.array([(s.roc_auc, s.average_precision) for s in scores]).T
        print(f"| {epsilon:g} | {' | '.join(map(report.spread, areas))} |", flush=True)


if __name__ == "__main__":
    main()
