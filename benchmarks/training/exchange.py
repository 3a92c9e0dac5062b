"""Measures what an exchange of SharedBase costs beside the model, and checks its result.

One bank trains a bfloat16 model of which one tensor, like an embedding, has a quarter of the values.
"""

import argparse
import threading
import time
from contextlib import suppress

import psutil
import torch

import sealedsum
from sealedsum.torch import SharedBase

ADAPTER_VALUES = 150_000
TOLERANCE = 1e-4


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
                self.most = max(self.most, sum(one.memory_info().rss for one in own) - self._before)
            time.sleep(0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("millions", type=float, help="the model's parameters")
    parser.add_argument("--lora", action="store_true", help="freeze the model, and share only an adapter")
    parser.add_argument("--rounds", type=int, default=4)
    args = parser.parse_args()
    sizes = [int(args.millions * 1e6) // 4] + [int(args.millions * 1e6) // 64] * 48
    model = torch.nn.ParameterList(
        torch.empty(size, dtype=torch.bfloat16).uniform_(-0.1, 0.1) for size in sizes
    )
    model.requires_grad_(not args.lora).append(torch.zeros(ADAPTER_VALUES))
    trained = {name: tensor for name, tensor in model.named_parameters() if tensor.requires_grad}
    layout = {name: tensor.detach().to("meta") for name, tensor in trained.items()}
    with sealedsum.local_cluster(
        layout, banks=1, bound=8, tolerance=TOLERANCE, max_weight=1, retain_rounds=1, deadline=3600
    ) as cluster:
        (memory := Memory()).start()
        shared = SharedBase(sealedsum.Bank(cluster.kits[0], progress=False), model, shared=list(trained))
        shared.catch_up()
        for round in range(1, args.rounds + 1):
            expected = [tensor.data.add_(0.01)[::997].clone() for tensor in trained.values()]
            began = time.monotonic()
            receipt = shared.exchange(weight=1).receipt
            seconds = time.monotonic() - began
            assert receipt is not None and shared.round == round
            # The float32 base gathers each round's noise, and rounding it to bfloat16 can double that.
            most = 2 * round * TOLERANCE
            torch.testing.assert_close([t.data[::997] for t in trained.values()], expected, rtol=0, atol=most)
            print(f"round {round}: {seconds:.2f} s, {memory.most / 1e9:.2f} GB beyond the model", flush=True)
        print(f"checkpoint: {shared.bank.checkpoint.stat().st_size} bytes")


if __name__ == "__main__":
    main()
