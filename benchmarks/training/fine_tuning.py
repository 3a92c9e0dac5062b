"""Four banks fine-tune a language model through a model of differences, or by plain averaging in float64.

Both ways use the same batches. The text is Python's own help, of which each bank has a fifth.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pydoc_data.topics import topics
from typing import Any

import torch
from transformers import AutoConfig, AutoModelForCausalLM, AutoModelForSeq2SeqLM, AutoTokenizer

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors

BANKS, TOKENS, BATCH, WEIGHT = 4, 32, 2, 1_000_000


def average_plainly(models: list[Any]) -> None:
    for tensors in zip(*(model.parameters() for model in models), strict=True):
        mean = sum(tensor.data.double() for tensor in tensors) / len(tensors)
        for tensor in tensors:
            tensor.data.copy_(mean)


def loss_of(model: Any, rows: torch.Tensor) -> Any:
    """A model with an encoder is given the first half of each row, and writes the second."""
    given, wanted = rows.chunk(2, 1) if model.config.is_encoder_decoder else (rows, rows)
    return model(given, labels=wanted.contiguous()).loss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("way", choices=["sealedsum", "float64"])
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--step-bound", type=float)
    parser.add_argument("--bits", type=int)
    args = parser.parse_args()
    text = AutoTokenizer.from_pretrained(args.model)(
        " ".join(" ".join(topics.values()).split()), verbose=False
    )
    *parts, held_out = torch.tensor(text["input_ids"]).unfold(0, TOKENS, TOKENS).chunk(BANKS + 1)
    held_out = held_out[:: len(held_out) // 32]
    has_encoder = AutoConfig.from_pretrained(args.model).is_encoder_decoder
    kind: Any = AutoModelForSeq2SeqLM if has_encoder else AutoModelForCausalLM
    models = [kind.from_pretrained(args.model) for _ in parts]
    optimizers = [torch.optim.AdamW(model.parameters(), lr=5e-5, fused=True) for model in models]
    generators = [torch.Generator().manual_seed(args.seed * BANKS + bank) for bank in range(BANKS)]

    def train(bank: int) -> None:
        for rows in torch.randint(len(parts[bank]), (args.steps, BATCH), generator=generators[bank]):
            loss_of(models[bank], parts[bank][rows]).backward()
            optimizers[bank].step()
            optimizers[bank].zero_grad()

    def loss() -> str:
        with torch.no_grad():
            return f"held-out loss {loss_of(models[0], held_out):.4f}"

    with ExitStack() as stack:
        pool, members = stack.enter_context(ThreadPoolExecutor(BANKS)), []
        if args.way == "sealedsum":
            cluster = sealedsum.local_cluster(
                shared_tensors(models[0]),
                banks=BANKS,
                differences=True,
                step_bound=args.step_bound,
                bits=args.bits,
                retain_rounds=1,
            )
            banks = [sealedsum.Bank(kit, progress=False) for kit in stack.enter_context(cluster).kits]
            members = list(map(SharedBase, banks, models))
        print(f"start: {loss()}", flush=True)
        for round in range(1, args.rounds + 1):
            list(pool.map(train, range(BANKS)))
            began = time.monotonic()
            if members:
                assert all(pool.map(lambda member: member.exchange(weight=WEIGHT).receipt, members))
            else:
                average_plainly(models)
            print(f"round {round}: exchange {time.monotonic() - began:.1f} s, {loss()}", flush=True)
            assert all(map(torch.equal, models[0].parameters(), models[-1].parameters()))


if __name__ == "__main__":
    main()
