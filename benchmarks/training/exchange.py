"""Measures what an exchange of SharedBase costs beside the model, and checks its result.

One bank trains a bfloat16 model of which one tensor, like an embedding, has a quarter of the values.
"""

import argparse
import importlib
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import psutil
import torch

import sealedsum
from sealedsum.torch import SharedBase

ADAPTER_VALUES = 150_000
TOLERANCE = 1e-4
Hook = Callable[[], Any]


class Memory(threading.Thread):
    """Follows the memory of this process and of the commands that it starts from now on."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self._process = psutil.Process()
        self._nodes, self._before = set(self._process.children(True)), self._process.memory_info().rss
        self.most = 0

    def run(self) -> None:
        while True:
            with suppress(psutil.Error):
                own = {self._process, *self._process.children(True)} - self._nodes
                # Until a new process has become the command, it shows this one's memory as its own.
                own = {one for one in own if one == self._process or one.name() == "sealedsum"}
                self.most = max(self.most, sum(one.memory_info().rss for one in own) - self._before)
            time.sleep(0.1)


class Model(torch.nn.ParameterList):
    def __call__(self, **_: Any) -> Any:
        """Only the last tensor gets a gradient, so that the Trainer's own work costs nothing."""
        return {"loss": self[-1].sum()}


def through_trainer(bank: sealedsum.Bank, model: Model, rounds: int, before: Hook, after: Hook) -> None:
    from transformers import Trainer, TrainerCallback, TrainingArguments

    from sealedsum.transformers import SealedSumCallback

    class Before(TrainerCallback):
        def on_step_end(self, *args: Any, **kwargs: Any) -> None:
            before()

    callbacks = [Before(), SealedSumCallback(bank, every=1, after_round=lambda _: after())]
    with tempfile.TemporaryDirectory() as folder:
        args = TrainingArguments(folder, max_steps=rounds, save_strategy="no", remove_unused_columns=False)
        Trainer(model, args, train_dataset=[{"row": 0}], callbacks=callbacks).train()


def through_loop(bank: sealedsum.Bank, model: Model, rounds: int, before: Hook, after: Hook) -> None:
    SharedBase(bank, model).run(lambda: before() or 1, after_round=lambda _: after(), until_round=rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("millions", type=float, help="the model's parameters")
    parser.add_argument("--lora", action="store_true", help="freeze the model, and share only an adapter")
    parser.add_argument("--trainer", action="store_true", help="use the callback of the Hugging Face Trainer")
    parser.add_argument("--differences", action="store_true", help="send differences, and not whole weights")
    parser.add_argument("--rounds", type=int, default=4)
    args = parser.parse_args()
    sizes = [int(args.millions * 1e6) // 4] + [int(args.millions * 1e6) // 64] * 48
    model = Model(torch.empty(size, dtype=torch.bfloat16).uniform_(-0.1, 0.1) for size in sizes)
    model.requires_grad_(not args.lora).append(torch.zeros(ADAPTER_VALUES if args.lora else 1))
    trained = {name: tensor.data for name, tensor in model.named_parameters() if tensor.requires_grad}
    if args.trainer:
        importlib.import_module("transformers.trainer")  # whose memory is not the bank's
    starts, expected = list[float](), list[torch.Tensor]()

    def train() -> None:
        expected[:] = [tensor.add_(0.01)[::997].clone() for tensor in trained.values()]
        starts.append(time.monotonic())

    def check() -> None:
        round, seconds = len(starts), time.monotonic() - starts[-1]
        # The float32 base gathers each round's noise, and rounding it to bfloat16 can double that.
        most = 2 * round * bank.error_bound
        torch.testing.assert_close(
            [tensor[::997] for tensor in trained.values()], expected, rtol=0, atol=most
        )
        print(f"round {round}: {seconds:.2f} s, {memory.most / 1e9:.2f} GB beyond the model", flush=True)

    kind: dict[str, Any] = {"differences": True} if args.differences else {"bound": 8, "tolerance": TOLERANCE}
    with sealedsum.local_cluster(trained, banks=1, max_weight=1, deadline=3600, **kind) as cluster:
        (memory := Memory()).start()
        bank = sealedsum.Bank(cluster.kits[0], progress=False)
        (through_trainer if args.trainer else through_loop)(bank, model, args.rounds, train, check)
        assert bank.status().latest_published == len(starts) == args.rounds
        print(f"checkpoint: {bank.checkpoint.stat().st_size} bytes")


if __name__ == "__main__":
    main()
