"""Four banks fine-tune a pretrained language model together, each with a private head for its own topics."""

import argparse
from pathlib import Path
from typing import Any

import torch
from torch.multiprocessing.spawn import spawn
from transformers import (
    AutoModelForSequenceClassification,
    AutoTokenizer,
    PrinterCallback,
    Trainer,
    TrainingArguments,
    logging,
)

import sealedsum
from messages import messages_of, topics_of
from sealedsum.torch import shared_tensors
from sealedsum.transformers import SealedSumCallback

MESSAGES = [400, 600, 800, 1000]
RATE, HEAD_RATE = 5e-5, 1e-3


def load(name: str, labels: int) -> Any:
    logging.set_verbosity_error()
    logging.disable_progress_bar()
    return AutoModelForSequenceClassification.from_pretrained(name, num_labels=labels)


def bank(number: int, kits: list[Path], options: argparse.Namespace) -> None:
    """What each bank runs. Only the callback is new."""
    torch.set_num_threads(max(torch.get_num_threads() // len(kits), 1))
    model, tokenizer = (
        load(options.model, len(topics_of(number))),
        AutoTokenizer.from_pretrained(options.model),
    )

    def rows(count: int, held_out: bool) -> Any:
        return [
            {**tokenizer(text), "label": label}
            for text, label in messages_of(number, count, held_out=held_out)
        ]

    args = TrainingArguments(
        str(kits[number] / "trainer"),
        max_steps=options.rounds * options.steps,
        lr_scheduler_type="constant",
        logging_strategy="no",
        save_strategy="no",
        dataloader_pin_memory=False,
        disable_tqdm=number > 0,  # The first bank shows the progress bar.
    )
    head = [
        tensor for name, tensor in model.named_parameters() if not name.startswith(model.base_model_prefix)
    ]
    optimizer = torch.optim.AdamW(
        [{"params": model.base_model.parameters()}, {"params": head, "lr": HEAD_RATE}], lr=RATE, fused=True
    )
    federate = SealedSumCallback(sealedsum.Bank(kits[number], progress=False), every=options.steps)
    trainer = Trainer(
        model,
        args,
        train_dataset=rows(MESSAGES[number], False),
        processing_class=tokenizer,
        optimizers=(optimizer, None),
        callbacks=[federate],
    )
    trainer.remove_callback(PrinterCallback)
    trainer.train()

    if number == 0:
        for line in (line for line in trainer.state.log_history if "federation/loss" in line):
            print(f"round {line['sealedsum/round']}: the federation's loss is {line['federation/loss']:.3f}")
    scores, labels, _ = trainer.predict(rows(200, True))
    right = (torch.tensor(scores).argmax(1) == torch.tensor(labels)).float().mean()
    print(
        f"{federate.bank.name} sorts {right:.0%} of new requests rightly into {', '.join(topics_of(number))}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--model", default="distilbert/distilbert-base-uncased", help="an encoder's name or folder"
    )
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--steps", type=int, default=10, help="in each round")
    options = parser.parse_args()
    model = load(options.model, 2)
    base = shared_tensors(model, model.base_model_prefix, metrics=True)
    step_bound = (
        10 * RATE * options.steps
    )  # AdamW stays well within that, and the noise is in proportion to it.
    with sealedsum.local_cluster(
        base,
        banks=len(MESSAGES),
        differences=True,
        step_bound=step_bound,
        max_weight=max(MESSAGES),
        retain_rounds=2,
    ) as cluster:
        print(f"The cluster's status is at {cluster.status_page}")
        spawn(bank, (cluster.kits, options), nprocs=len(MESSAGES))  # type: ignore[no-untyped-call]


if __name__ == "__main__":
    main()
