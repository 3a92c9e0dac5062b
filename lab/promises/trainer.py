"""A bank's training program, for cases_of_python.py. It writes down what it was given and what it made.

    trainer.py KIT FOLDER UNTIL_ROUND

Each call of `train` has a weight of its own, so a manifest says exactly which updates are in a round.
"""

import os
import sys
import time
from pathlib import Path

import numpy as np
import torch

import sealedsum
from sealedsum.torch import SharedBase

kit, folder, until = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
model = torch.nn.Module()
model.base = torch.nn.Parameter(torch.zeros(40_001))
model.head = torch.nn.Parameter(torch.zeros(1))
shared = SharedBase(sealedsum.Bank(kit, retry_for=2, progress=False), model, shared="base")


def train():
    count = len(list(folder.glob(f"{kit.name}-*.npz")))
    start = model.base.detach().numpy().copy()
    with torch.no_grad():
        model.base += torch.from_numpy(np.random.default_rng().normal(0, 0.01, len(start)).astype(np.float32))
        model.head += 1
    with (folder / kit.name).open("wb") as file:
        made = {"update": model.base.detach(), "head": model.head.detach()}
        np.savez(file, start=start, after=shared.round, process=os.getpid(), **made)
    (folder / kit.name).rename(folder / f"{kit.name}-{900_000 + count}.npz")
    while (folder / f"hold-{kit.name}").exists():
        time.sleep(0.05)
    return 900_000 + count


shared.run(train, until_round=until)
