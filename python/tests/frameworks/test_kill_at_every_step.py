"""Training programs are killed at every step of two rounds, once and twice, and are started again.

Each bank of one federation has its own moments of death, and every round needs all the banks. Each step of
training marks a cell of its own, in the base and in the head, so the averages show what became of it.
"""

import itertools
import multiprocessing
import os
import signal
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn
from transformers import Trainer, TrainingArguments

import sealedsum
from sealedsum import _job
from sealedsum.torch import SharedBase, shared_tensors
from sealedsum.transformers import SealedSumCallback
from support import PATIENCE_S

ROUNDS, EVERY, MOST_STEPS, MARK = 2, 2, 12, 0.125
MOMENTS = EVERY + 3
"""A round has one before each step, before the upload, after the receipt, and after the download."""
DEATHS = [[first, *more] for first in range(ROUNDS * MOMENTS) for more in ([], [first % MOMENTS])]


class Marks(nn.Module):
    def __init__(self, step: Any = None) -> None:
        super().__init__()
        self.base = nn.Parameter(torch.zeros(len(DEATHS), MOST_STEPS))
        self.head, self.step = nn.Parameter(torch.zeros(MOST_STEPS)), step

    def forward(self, x: Any = None) -> dict[str, torch.Tensor]:
        bank, step = self.step()
        return {"loss": -self.base[bank, step] - self.head[step]}


def program(kind: str, kit: Path, index: int, folder: Path, death: int | None) -> None:
    moments = itertools.count()

    def live() -> None:
        if next(moments) == death:
            os.kill(os.getpid(), signal.SIGKILL)

    def step() -> tuple[int, int]:
        live()
        with (folder / "steps").open("ab") as steps:
            return index, steps.tell() + steps.write(b".") - 1

    class Mortal(sealedsum.Bank):
        def submit(self, *args: Any, **options: Any) -> sealedsum.Receipt:
            live()
            receipt = super().submit(*args, **options)
            live()
            return receipt

        def fetch(self, *args: Any, **options: Any) -> sealedsum.Aggregate:
            aggregate = super().fetch(*args, **options)
            live()
            return aggregate

    folder.mkdir(exist_ok=True)
    _job.LATER_START_S = 1  # No job follows this one.
    model = Marks(step)
    optimizer = torch.optim.SGD(model.parameters(), lr=MARK)

    def train() -> int:
        for _ in range(EVERY):
            optimizer.zero_grad()
            model()["loss"].backward()
            optimizer.step()
        return 1

    if kind == "loop":
        SharedBase(Mortal(kit), model).run(train, until_round=ROUNDS)
    else:
        options: dict[str, Any] = {"lr_scheduler_type": "constant", "max_grad_norm": 0, "use_cpu": True}
        args = TrainingArguments(str(folder), max_steps=ROUNDS * EVERY, save_steps=1, **options)
        trainer = Trainer(model, args, train_dataset=[{"x": 0}], optimizers=(optimizer, None))
        trainer.add_callback(SealedSumCallback(Mortal(kit), EVERY))
        trainer.train(resume_from_checkpoint=kind == "resumed Trainer" and any(folder.glob("checkpoint-*")))
    torch.save(model.state_dict(), folder / "final")


def run_until_all_end(kind: str, kits: list[Path], folder: Path) -> None:
    running: dict[Any, Any] = {}

    def start(index: int, deaths: list[int]) -> None:
        args = kind, kits[index], index, folder / str(index), next(iter(deaths), None)
        process = multiprocessing.get_context("fork").Process(target=program, args=args)
        process.start()
        running[process.sentinel] = process, index, deaths

    try:
        for index, deaths in enumerate(DEATHS):
            start(index, deaths)
        while running:
            ended = wait(list(running), PATIENCE_S)
            assert ended, f"these programs never end: {[DEATHS[one[1]] for one in running.values()]}"
            process, index, deaths = running.pop(ended[0])
            process.join()
            if process.exitcode or deaths == DEATHS[index]:
                assert process.exitcode == -signal.SIGKILL, DEATHS[index]
                start(index, deaths[1:])
    finally:
        for process, _, _ in running.values():
            process.kill()
            process.join()


@pytest.mark.parametrize("differences", [False, True], ids=["weights", "differences"])
@pytest.mark.parametrize("kind", ["loop", "resumed Trainer", "new Trainer"])
def test_no_training_counts_twice_no_head_is_reset_and_every_program_ends(
    kind: str, differences: bool, tmp_path: Path
) -> None:
    options: dict[str, Any] = {"differences": True, "step_bound": 4 * MARK} if differences else {}
    base = shared_tensors(Marks(), "base")
    with sealedsum.local_cluster(base, banks=len(DEATHS), max_weight=1, **options) as cluster:
        run_until_all_end(kind, cluster.kits, tmp_path)
        reader = sealedsum.Bank(cluster.kits[0], state_dir=tmp_path / "reader")
        averages = [reader.fetch(round + 1).tensors["base"] for round in range(ROUNDS)]
        status = reader.status()
    assert status.latest_published == ROUNDS and not (status.open_round and status.receipts)
    exact = np.array([np.zeros_like(averages[0]), *averages]) * len(DEATHS) / MARK
    np.testing.assert_allclose(exact, counts := exact.round(), rtol=0, atol=0.25)
    added = np.diff(counts, axis=0)
    assert (added.min(), counts.max()) == (0, 1)
    assert added.sum(axis=2).min() >= EVERY  # Every update has a whole round of training.
    for index, deaths in enumerate(DEATHS):
        final = torch.load(tmp_path / str(index) / "final")
        np.testing.assert_array_equal(final["base"], averages[-1], str(deaths))
        assert (final["head"].numpy()[counts[-1, index] == 1] == MARK).all(), deaths
