"""The Python program of run.py, with NumPy in float32 or PyTorch in bfloat16. It is like bank/main.go."""

import sys
from collections.abc import Callable
from typing import Any

import numpy as np

import sealedsum


def timed(call: Callable[[], object]) -> None:
    print("ready", flush=True)
    input()
    call()
    print("done", flush=True)


def main(kit: str, library: str) -> None:
    bank, rng, model = sealedsum.Bank(kit, progress=False), np.random.default_rng(), dict[str, Any]()
    for name, shape in bank.layout.items():
        model[name] = rng.random(shape, np.float32) - 0.5
        if library == "torch":
            import torch

            model[name] = torch.from_numpy(model[name]).bfloat16()
    samples = {name: tensor[::997] + 0 for name, tensor in model.items()}
    timed(lambda: bank.submit(model, round=1, after=0, weight=1))
    for tensor in model.values():
        tensor[::997] = 0
    timed(lambda: bank.fetch(1, into=model))
    if max(abs(model[name][::997] - samples[name]).max() for name in model) > 3e-3:
        raise SystemExit("the average is not the bank's update")


if __name__ == "__main__":
    main(*sys.argv[1:])
