"""Shows one bank ruining everybody's model, with garbage, and the key holders' screen refusing it by name."""

import argparse
import logging
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch

import sealedsum
import together
import transactions
from sealedsum.torch import shared_tensors
from training import Learner

WIDTH, STEPS, BOUND, NORM_LIMIT = 128, 20, 8, 40


def submit(bank: sealedsum.Bank, learner: Learner, number: int, *, poisons: bool) -> None:
    update = {name: tensor.numpy() for name, tensor in shared_tensors(learner.model, "base").items()}
    if poisons:  # Every value is within the bound, so the bank's own client has no objection.
        update = {name: np.full_like(values, -BOUND) for name, values in update.items()}
    try:
        bank.submit(update, round=number, after=number - 1, weight=learner.weight, wait=60)
    except sealedsum.RejectedUpdate as refusal:
        if number == 1:
            print(f"  {refusal}")


def train(banks: int, rounds: int, *, holders: int | None, poisoner: int) -> float:
    """Returns the precision-recall area of the honest banks, after the last round."""
    books = together.scaled_books(transactions.by_age(banks, seed=0))
    learners = [Learner(book, WIDTH, seed=0, index=index) for index, book in enumerate(books)]
    with (
        ThreadPoolExecutor(banks) as pool,
        sealedsum.local_cluster(
            shared_tensors(learners[0].model, "base"),
            banks=banks,
            quorum=banks - 1 if holders else banks,
            deadline=2,
            bound=BOUND,
            max_weight=max(learner.weight for learner in learners),
            holders=holders,
            norm_limit=NORM_LIMIT if holders else None,
        ) as cluster,
    ):
        clients = [sealedsum.Bank(kit, progress=False) for kit in cluster.kits]
        for number in range(1, rounds + 1):
            for learner in learners:
                learner.train(STEPS)
            # The poisoner goes first, so that the round cannot close without having heard from it.
            submit(clients[poisoner], learners[poisoner], number, poisons=True)
            honest = [i for i in range(banks) if i != poisoner]
            for done in [pool.submit(submit, clients[i], learners[i], number, poisons=False) for i in honest]:
                done.result()
            for client, learner in zip(clients, learners, strict=True):
                average = client.fetch(number, wait=60).tensors
                learner.model.load_state_dict({k: torch.tensor(v) for k, v in average.items()}, strict=False)
                learner.train(STEPS, head_only=True)
    return float(np.nanmean([learners[i].evaluate() for i in honest]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--banks", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=10)
    args = parser.parse_args()
    logging.getLogger("sealedsum").setLevel(logging.ERROR)
    torch.set_num_threads(1)
    poisoner = args.banks // 2
    for title, holders in (("with the shared secret", None), ("with key holders", 4)):
        print(f"One bank poisons its updates, {title}:")
        area = train(args.banks, args.rounds, holders=holders, poisoner=poisoner)
        print(f"  the other banks' precision-recall area is {area:.3f}")


if __name__ == "__main__":
    main()
