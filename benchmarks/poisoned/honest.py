"""honest.py ROUTE KIT...: trains at these banks until it is ended."""

import logging
import os
import runpy
import sys
from pathlib import Path
from typing import Any

import torch

import sealedsum
from poisoned_app import task

HERE = Path(__file__).parent


def with_torch(kit: Path) -> None:
    from sealedsum.torch import SharedBase

    model, bank = task.initial_model(), int(kit.name[-4:])
    SharedBase(sealedsum.Bank(kit), model, accept=task.ACCEPT).run(lambda: task.train(model, bank))


def with_trainer(kit: Path) -> None:
    from transformers import Trainer, TrainingArguments

    from sealedsum.transformers import SealedSumCallback

    model, bank, every = task.initial_model(), int(kit.name[-4:]), 20

    class OnAllRows(Trainer):
        def compute_loss(self, *_: Any, **__: Any) -> torch.Tensor:
            if self.state.global_step % every == 0:
                task.note_quality(model, bank)
            return task.loss(model, *task.rows(bank))

    quiet: Any = {"save_strategy": "no", "report_to": [], "use_cpu": True, "disable_tqdm": True}
    rate: Any = {"learning_rate": 0.005, "weight_decay": 1, "lr_scheduler_type": "constant"}
    args = TrainingArguments(
        os.environ["POISONED_DIR"], max_steps=10**6, remove_unused_columns=False, **quiet, **rate
    )
    callback = SealedSumCallback(kit, every=every, weight=task.ROWS, accept=task.ACCEPT)
    rows: Any = [{"x": 0}] * 8
    OnAllRows(model, args, train_dataset=rows, callbacks=[callback]).train()


def with_flower(*kits: Path) -> None:
    sys.path.append(str(HERE.parents[1] / "examples/flower"))
    example = runpy.run_path(str(HERE.parents[1] / "examples/flower/run.py"))
    with example["Deployment"]() as flower:
        port = flower.start_superlink()
        flower.start_supernodes(port, kits)
        flower.run_app(port, HERE)


def with_flare(*kits: Path) -> None:
    from nvflare.recipe import SimEnv

    from sealedsum.flare import SealedSumRecipe

    SealedSumRecipe(
        initial="poisoned_app.task:initial_model",
        kit=str(kits[0].with_name("{site}")),
        min_clients=len(kits),
        num_rounds=1000,
        train_script=str(HERE / "flare_site.py"),
        accept=task.ACCEPT and "poisoned_app.task:anything",
    ).execute(SimEnv(clients=[kit.name for kit in kits], workspace_root=os.environ["POISONED_DIR"]))


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    globals()[f"with_{sys.argv[1]}"](*map(Path, sys.argv[2:]))
