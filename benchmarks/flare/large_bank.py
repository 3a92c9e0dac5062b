"""A bank of large.py, in either system. It moves its model, meets the other bank, and times the exchange."""

import argparse
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch

WEIGHTS = 1000, 600
WIDTH, LAYER_ROWS = 2048, (2048, 2048, 2048, 2048, 5632, 5632, 5632)
STEP, SAMPLE_EVERY = 2e-3, 997


class Model(torch.nn.ParameterList):
    """Has the matrices of a language model. Every process starts with the same values."""

    def __init__(self, parameters: int, dtype: str) -> None:
        super().__init__()
        random, left = torch.Generator().manual_seed(0), parameters // WIDTH
        values = 0.02 * torch.randn(2 * max(LAYER_ROWS), WIDTH, generator=random)
        while rows := min(left, LAYER_ROWS[len(self) % len(LAYER_ROWS)]):
            self.append(values[len(self) % rows :][:rows].to(getattr(torch, dtype), copy=True))
            left -= rows

    def move(self) -> None:
        steps = torch.empty(2 * max(LAYER_ROWS), WIDTH).uniform_(-STEP, STEP).to(self[0].dtype)
        for tensor in self:
            tensor.data += steps[int(torch.randint(max(LAYER_ROWS), ())) :][: len(tensor)]

    def sample(self) -> torch.Tensor:
        return torch.cat([tensor.data.view(-1)[::SAMPLE_EVERY] for tensor in self]).double()


def play(args: argparse.Namespace, bank: int, model: Model, exchange: Callable[[int], object]) -> None:
    torch.seed()
    for round in range(1, args.rounds + 1):
        model.move()
        sent = model.sample()
        meet(args.folder, f"before-{round}", bank)
        began = time.monotonic()
        exchange(round)
        record = {"began": began, "ended": time.monotonic(), "sent": sent, "got": model.sample()}
        torch.save(record, args.folder / f"{round}-{bank}.pt")
    meet(args.folder, "end", bank)


def meet(folder: Path, place: str, bank: int) -> None:
    (folder / f"{place}.{bank}").touch()
    while len(list(folder.glob(f"{place}.*"))) < len(WEIGHTS):
        time.sleep(0.005)


def in_flare(args: argparse.Namespace, model: Model) -> None:
    import nvflare.client

    flare: Any = nvflare.client

    def exchange(_: int) -> None:
        flare.send(flare.FLModel(params=model.state_dict(), meta={"NUM_STEPS_CURRENT_ROUND": WEIGHTS[bank]}))
        model.load_state_dict(flare.receive().params)

    flare.init()
    bank = int(flare.get_site_name()[-1]) - 1
    model.load_state_dict(flare.receive().params)
    play(args, bank, model, exchange)
    # A site is a child of the server. The last average came with one more task, which needs an answer.
    (args.folder / f"server-{bank}").write_text(Path(f"/proc/{os.getppid()}/status").read_text())
    flare.send(flare.FLModel(params={"0": model[0].data}))


def in_sealedsum(args: argparse.Namespace, model: Model) -> None:
    import sealedsum
    from sealedsum.torch import SharedBase

    bank = sealedsum.Bank(args.kit, progress=False, retry_for=600)
    number = int(bank.name[-1]) - 1

    def exchange(round: int) -> None:
        times = [time.monotonic()]
        bank.submit(model.state_dict(), round=round, after=round - 1, weight=WEIGHTS[number], wait=600)
        times.append(time.monotonic())
        bank.fetch(round, wait=600, into=model.state_dict())
        print(f"{bank.name}: submit {times[1] - times[0]:.1f} s, fetch {time.monotonic() - times[1]:.1f} s")

    if args.shared_base:
        (shared := SharedBase(bank, model)).catch_up()
        play(args, number, model, lambda _: shared.exchange(weight=WEIGHTS[number]))
        return
    if bank.differences:
        bank.give_base(model.state_dict())
    play(args, number, model, exchange)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("parameters", type=int)
    parser.add_argument("dtype")
    parser.add_argument("rounds", type=int)
    parser.add_argument("--kit", help="without it, this is the training script of a FLARE job")
    parser.add_argument("--shared-base", action="store_true")
    args = parser.parse_args()
    (in_sealedsum if args.kit else in_flare)(args, Model(args.parameters, args.dtype))


if __name__ == "__main__":
    main()
