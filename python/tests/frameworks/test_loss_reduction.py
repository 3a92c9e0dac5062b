"""The privacy budget holds only if neither the loss nor the weight depends on the number of rows."""

from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest
import torch
from opacus import PrivacyEngine
from torch.nn.functional import binary_cross_entropy_with_logits, cross_entropy, kl_div, mse_loss
from torch.utils.data import DataLoader, TensorDataset
from transformers import Trainer, TrainingArguments

import sealedsum
from sealedsum.privacy import Budget
from sealedsum.transformers import SealedSumCallback


@pytest.fixture(scope="module")
def kit() -> Iterator[Path]:
    with sealedsum.local_cluster({"weight": torch.zeros(2)}, banks=1) as cluster:
        yield cluster.kits[0]


@pytest.fixture
def budget(kit: Path, tmp_path: Path) -> Budget:
    return Budget.create(sealedsum.Bank(kit, state_dir=tmp_path), epsilon=1e6, delta=1e-5)


def private(rows: int, batch: int, **options: Any) -> tuple[Any, ...]:
    model = torch.nn.Linear(3, 4)
    torch.nn.init.zeros_(model.weight), torch.nn.init.zeros_(model.bias)
    return model, *PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0),
        data_loader=DataLoader(TensorDataset(torch.ones(rows, 3)), batch_size=batch),
        noise_multiplier=9,
        max_grad_norm=1e4,
        **options,
    )[1:]


LOSSES: dict[str, list[Any]] = {
    "mean": [
        lambda out, w: out.square().mean(),
        lambda out, w: out.square().sum(1).mean() / 4 + 0.5 * out.abs().mean() + w.square().sum(),
        lambda out, w: out.square().mean(-2).sum(),
        lambda out, w: out.square().sum() / len(out),
        lambda out, w: (out.square() * (1 / out.numel())).sum(),
        lambda out, w: kl_div(out.log_softmax(1), torch.ones_like(out) / 4, reduction="batchmean"),
        lambda out, w: 2 * mse_loss(out, torch.ones_like(out)),
    ],
    "sum": [
        lambda out, w: out.square().sum(),
        lambda out, w: out.square().mean(1).sum() / 12 + w.square().mean(),
        lambda out, w: out.square().sum(0).mean(),
        lambda out, w: out.square().mean() * len(out),
        lambda out, w: sum(row.square().sum() for row in out.unbind()),
        lambda out, w: 0.5 * mse_loss(out, torch.ones_like(out), reduction="sum"),
    ],
    "neither": [lambda out, w: out.square().mean() + out.abs().sum()],
}


@pytest.mark.parametrize("declared", ["mean", "sum"])
@pytest.mark.parametrize("real, number", [(real, i) for real in LOSSES for i in range(len(LOSSES[real]))])
def test_a_loss_of_the_programs_own_is_refused_unless_it_is_as_declared(
    budget: Budget, declared: str, real: str, number: int
) -> None:
    """Later batches have as many rows as some constant of the loss, or as the model has outputs."""
    model, optimizer, loader = private(20, 20, loss_reduction=declared)
    for rows, (x,) in zip([7, 12, 4, 2, 3, 1], budget.batches(loader, optimizer, steps=6), strict=True):
        optimizer.zero_grad()
        LOSSES[real][number](model(x[:rows]), model.weight).backward()
        if real != declared:
            with pytest.raises(sealedsum.BadRequest, match=f'loss_reduction="{declared}"'):
                optimizer.step()
            return
        optimizer.step()


@pytest.mark.parametrize("declared", ["mean", "sum"])
@pytest.mark.parametrize("real", ["mean", "sum"])
def test_the_length_of_a_batch_of_all_rows_is_no_constant(budget: Budget, declared: str, real: str) -> None:
    model, optimizer, loader = private(20, 20, loss_reduction=declared)
    for (x,) in budget.batches(loader, optimizer, steps=2):
        optimizer.zero_grad()
        losses = model(x).square()
        (losses.sum() / len(x) if real == "mean" else losses.mean() * len(x)).backward()
        if real != declared:
            with pytest.raises(sealedsum.BadRequest, match=f'loss_reduction="{declared}"'):
                optimizer.step()
            return
        optimizer.step()


@pytest.mark.parametrize("declared, autocast", [("mean", False), ("sum", False), ("sum", True)])
@pytest.mark.parametrize("real", ["mean", "sum"])
@pytest.mark.parametrize("loss", [binary_cross_entropy_with_logits, cross_entropy])
def test_with_pytorchs_losses_a_rows_gradient_is_the_same_in_any_batch(
    budget: Budget, loss: Any, real: str, declared: str, autocast: bool
) -> None:
    model, optimizer, loader = private(20, 20, loss_reduction=declared)
    gradients = []
    for rows, (x,) in zip([7, 19], budget.batches(loader, optimizer, steps=2), strict=True):
        y = torch.zeros(rows, dtype=torch.int64) if loss is cross_entropy else torch.zeros(rows, 4)
        optimizer.zero_grad()
        with torch.autocast("cpu") if autocast else nullcontext():
            total = loss(model(x[:rows]), y, reduction=real)
        total.backward()
        gradients.append(model.bias.grad_sample[0].clone())
        optimizer.step()
    torch.testing.assert_close(*gradients)


def test_the_row_that_opacus_makes_up_for_an_empty_batch_adds_nothing(budget: Budget) -> None:
    model, optimizer, loader = private(4, 1, rand_on_empty=True)
    loader.collate_fn([(torch.ones(3),)])  # It copies the shapes of an earlier batch.
    loader.batch_sampler.sample_rate = 1e-12
    for (x,) in budget.batches(loader, optimizer, steps=2):
        assert len(x) == 1
        optimizer.zero_grad()
        model(x).mean().backward()
        optimizer.step()
        assert not model.bias.summed_grad.any()


def test_the_trainer_does_not_show_the_number_of_rows(budget: Budget, kit: Path, tmp_path: Path) -> None:
    bank, args = sealedsum.Bank(kit, state_dir=tmp_path), TrainingArguments(str(tmp_path), use_cpu=True)
    model = torch.nn.ParameterDict({"weight": torch.nn.Parameter(torch.zeros(2))})
    trainer = Trainer(model, args, train_dataset=[{}] * 37, callbacks=[SealedSumCallback(bank, every=1)])
    with pytest.raises(sealedsum.BadRequest, match="exact number of rows: pass weight="):
        trainer.train()
