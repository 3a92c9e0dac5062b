"""The loops whose checkpoints each release leaves. Old releases have run this, so it must not change."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch

import sealedsum
from sealedsum.torch import SharedBase


def play(federation: Path, until_round: int) -> list[tuple[float, float]]:
    """Returns each bank's base and head. In a round, bank n adds n / 8 to its base and n to its head."""

    def at_bank(n: int) -> tuple[float, float]:
        model = torch.nn.ParameterDict({"base": torch.zeros(4), "head": torch.zeros(2)})

        def train() -> int:
            model.zero_grad()
            (-n * (model["base"].sum() / 8 + model["head"].sum())).backward()
            torch.optim.SGD(model.parameters(), lr=1).step()
            return 100

        bank = sealedsum.Bank(federation / "banks" / f"bank-000{n}", model="loops")
        SharedBase(bank, model, shared="base").run(train, until_round=until_round)
        return model["base"][0].item(), model["head"][0].item()

    with ThreadPoolExecutor(3) as pool:
        return list(pool.map(at_bank, [1, 2, 3]))


if __name__ == "__main__":
    play(Path(sys.argv[1]), until_round=2)
