"""A bank's privacy budget counts every step that it has ever taken."""

import math
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest
import torch
from opacus import PrivacyEngine
from opacus.accountants import RDPAccountant
from opacus.data_loader import DPDataLoader
from opacus.schedulers import LambdaNoise
from opacus.utils.adaptive_clipping.adaptive_clipping_utils import PrivacyEngineAdaptiveClipping
from torch.utils.data import DataLoader, TensorDataset

import private_bank
import sealedsum
from private_bank import BATCH, NOISE, ROWS, STEPS, make_private, step
from sealedsum.privacy import Budget, _unpredictable_generator
from support import PATIENCE_S, run_guide

DELTA = 1e-5


def epsilon_of(steps: int) -> float:
    accountant = RDPAccountant()
    for _ in range(steps):
        accountant.step(noise_multiplier=NOISE, sample_rate=BATCH / ROWS)
    return float(accountant.get_epsilon(DELTA))


def new_budget(bank: sealedsum.Bank, epsilon: float) -> Budget:
    return Budget.create(bank, epsilon=epsilon, delta=DELTA, rows=ROWS)


def sized_for(bank: sealedsum.Bank, loader: Any) -> Budget:
    return Budget.create(bank, epsilon=9, delta=DELTA, rows=len(loader.dataset))


@pytest.fixture(scope="module")
def federation() -> Iterator[sealedsum.LocalCluster]:
    with sealedsum.local_cluster(make_private()[0].state_dict(), banks=1) as cluster:
        yield cluster


@pytest.fixture
def bank(federation: sealedsum.LocalCluster, tmp_path: Path) -> sealedsum.Bank:
    return sealedsum.Bank(federation.kits[0], state_dir=tmp_path)


def test_the_budget_survives_a_kill_and_a_repeated_round_and_ends_the_training(
    federation: sealedsum.LocalCluster,
) -> None:
    bank = federation.banks()[0]
    budget = Budget.create(bank, epsilon=epsilon_of(5 * STEPS + 1), delta=DELTA, rows=ROWS)

    def run(dies_at_step: int) -> tuple[int, bool]:
        program = [sys.executable, private_bank.__file__, str(bank.kit), str(dies_at_step)]
        done = subprocess.run(program, capture_output=True, text=True)
        return done.stdout.count("step"), "BudgetSpent" in done.stderr

    assert run(dies_at_step=STEPS + 3) == (STEPS + 3, False)
    assert budget.spent == pytest.approx(epsilon_of(2 * STEPS))
    # Round 2 is trained a second time, and is paid for a second time.
    assert run(dies_at_step=0) == (3 * STEPS, True)
    assert bank.status().latest_published == 4
    assert budget.spent == pytest.approx(epsilon_of(5 * STEPS))
    _, optimizer, loader = make_private()
    with pytest.raises(sealedsum.BudgetSpent):
        Budget(bank).batches(loader, optimizer)


def test_a_lost_or_damaged_budget_is_not_a_fresh_one(bank: sealedsum.Bank) -> None:
    with pytest.raises(sealedsum.CheckpointError, match="no privacy budget"):
        Budget(bank)
    path = Budget.create(bank, epsilon=1, delta=DELTA).path
    with pytest.raises(sealedsum.BadRequest, match="has a budget already"):
        Budget.create(bank, epsilon=100, delta=DELTA)
    path.write_bytes(path.read_bytes()[:-1] + b"x")
    with pytest.raises(sealedsum.CheckpointError, match="is damaged"):
        Budget(bank)


def test_steps_with_other_settings_add_up(bank: sealedsum.Bank) -> None:
    budget, (_, optimizer, loader) = new_budget(bank, 9), make_private()
    assert len(list(budget.batches(loader, optimizer, steps=25))) == 25
    optimizer.noise_multiplier = 3
    budget.batches(loader, optimizer)
    assert epsilon_of(25) < budget.spent < epsilon_of(25 + STEPS)
    with pytest.raises(sealedsum.BadRequest, match="make_private"):
        budget.batches(loader, optimizer.original_optimizer)


def test_no_step_is_taken_with_less_noise_than_was_paid_for(bank: sealedsum.Bank) -> None:
    budget, (model, optimizer, loader) = new_budget(bank, 9), make_private()
    batches = budget.batches(loader, optimizer)
    optimizer.noise_multiplier = 2 * NOISE
    step(model, optimizer, *next(batches))
    before = model.state_dict()["weight"].clone()
    optimizer.noise_multiplier = 0.99 * NOISE
    with pytest.raises(sealedsum.BadRequest, match="noise"):
        step(model, optimizer, *next(batches))
    assert torch.equal(model.state_dict()["weight"], before)
    step(model, optimizer, *next(budget.batches(loader, optimizer, steps=1)))


def test_no_more_steps_are_taken_than_were_paid_for(bank: sealedsum.Bank) -> None:
    budget, (model, optimizer, loader) = new_budget(bank, 9), make_private()
    for x, y in budget.batches(loader, optimizer, steps=2):
        step(model, optimizer, x, y)
    before = model.state_dict()["weight"].clone()
    with pytest.raises(sealedsum.BadRequest, match="paid for"):
        step(model, optimizer, *next(iter(loader)))
    assert torch.equal(model.state_dict()["weight"], before)


def test_steps_that_were_paid_for_in_two_calls_can_all_be_taken(bank: sealedsum.Bank) -> None:
    budget, (model, optimizer, loader) = new_budget(bank, 9), make_private()
    optimizer.noise_multiplier = 2 * NOISE
    budget.batches(loader, optimizer, steps=2)  # These cost less, and must not be taken with less noise.
    optimizer.noise_multiplier = NOISE
    for x, y in [*budget.batches(loader, optimizer, steps=2), *budget.batches(loader, optimizer, steps=2)]:
        step(model, optimizer, x, y)
    with pytest.raises(sealedsum.BadRequest, match="paid for"):
        step(model, optimizer, x, y)


def test_a_seed_that_other_banks_know_decides_neither_the_noise_nor_the_batches(bank: sealedsum.Bank) -> None:
    budget, batches, noises = Budget.create(bank, epsilon=9, delta=DELTA), [], []
    for _ in range(2):
        model, optimizer, loader = make_private()
        x, y = next(budget.batches(loader, optimizer))
        batches.append(x.tolist())
        step(model, optimizer, torch.zeros_like(x), torch.zeros_like(y))
        noises.append(model.state_dict()["weight"].tolist())
    assert batches[0] != batches[1] and noises[0] != noises[1]

    generator = _unpredictable_generator(torch.device("cpu"))
    guess = torch.Generator().manual_seed(generator.initial_seed())
    noise = torch.randn(100_000, generator=generator)
    assert not torch.equal(noise, torch.randn(100_000, generator=guess))
    assert float(noise.std()) == pytest.approx(1, abs=0.02)


def test_the_guides_recipe() -> None:
    run_guide("docs/privacy.md")


def test_the_budget_pays_for_the_rate_that_the_sampler_uses(bank: sealedsum.Bank) -> None:
    """Bug 370."""
    budget, (_, optimizer, loader) = new_budget(bank, 9), make_private()
    loader.sample_rate /= 10
    batches = budget.batches(loader, optimizer)
    assert budget.spent == pytest.approx(epsilon_of(STEPS))
    loader.batch_sampler.sample_rate *= 2
    with pytest.raises(sealedsum.BadRequest, match=r"sample rate of 0\.2"):
        next(batches)


def test_noise_that_the_budget_cannot_vouch_for_changes_no_weight(bank: sealedsum.Bank) -> None:
    """Bug 371."""
    budget, model = Budget.create(bank, epsilon=9, delta=DELTA), torch.nn.Linear(4, 2)
    rows, before = TensorDataset(torch.randn(ROWS, 4), torch.randint(2, (ROWS,))), model.weight.clone()
    wrapped, optimizer, loss, loader = PrivacyEngineAdaptiveClipping().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(rows, batch_size=BATCH),
        criterion=torch.nn.CrossEntropyLoss(),
        noise_multiplier=NOISE,
        max_grad_norm=1,
        grad_sample_mode="ghost",
    )
    x, y = next(budget.batches(loader, optimizer))
    loss(wrapped(x), y).backward()
    with pytest.raises(sealedsum.BadRequest, match="manual_seed"):
        optimizer.step()
    assert torch.equal(model.weight, before)
    optimizer.__class__ = type("Homemade", (type(optimizer),), {})
    with pytest.raises(sealedsum.BadRequest, match="cannot vouch for the noise of Homemade"):
        budget.batches(loader, optimizer)


@pytest.mark.parametrize(
    "mode",
    [
        {"grad_sample_mode": "ghost", "max_grad_norm": 1},
        {"clipping": "per_layer", "max_grad_norm": [1.0, 0.3]},
    ],
)
def test_noise_for_a_smaller_norm_than_rows_are_clipped_to_is_refused(
    bank: sealedsum.Bank, mode: Any
) -> None:
    budget, model = Budget.create(bank, epsilon=9, delta=DELTA), torch.nn.Linear(4, 2)
    wrapped, optimizer, *losses, loader = PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(TensorDataset(torch.randn(ROWS, 4), torch.randint(2, (ROWS,))), BATCH),
        noise_multiplier=NOISE,
        **mode,
    )
    loss = losses[0] if losses else torch.nn.CrossEntropyLoss()

    def take_a_step() -> None:
        x, y = next(budget.batches(loader, optimizer, steps=1))
        optimizer.zero_grad()
        loss(wrapped(x), y).backward()
        optimizer.step()

    take_a_step()
    optimizer.max_grad_norm *= 0.95  # as Opacus's schedulers do
    with pytest.raises(sealedsum.BadRequest, match="they are clipped to"):
        take_a_step()


def test_adaptive_clipping_shows_no_more_of_a_row_than_is_paid_for(
    bank: sealedsum.Bank, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A row moves the count of unclipped rows by a half, and the two parts of its noise add up to 2."""
    budget = Budget.create(bank, epsilon=999, delta=DELTA, rows=100)
    monkeypatch.setattr(torch.special, "ndtri", torch.zeros_like)

    def count_after(*parts: torch.Tensor) -> float:
        model = torch.nn.Linear(1, 1, bias=False)
        _, optimizer, loader = PrivacyEngine().make_private(
            module=model,
            optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
            data_loader=DataLoader(TensorDataset(torch.ones(100, 1)), batch_size=10),
            noise_multiplier=1,
            max_grad_norm=1,
            clipping="adaptive",
            target_unclipped_quantile=0.5,
            clipbound_learning_rate=1,
            max_clipbound=9,
            min_clipbound=0.1,
            unclipped_num_std=1,
        )
        while len(next(budget.batches(loader, optimizer, steps=1))[0]) < sum(map(len, parts)):
            pass  # The test's own rows must fit a batch that was drawn.
        for part in parts:
            optimizer.signal_skip_step(part is not parts[-1])
            optimizer.zero_grad()
            model(part).mean().backward()
            optimizer.step()
        return -10 * math.log(optimizer.max_grad_norm)

    clipped = torch.full((8, 1), 5.0)
    for row, half in (0.1, 0.5), (5.0, -0.5):
        more = count_after(torch.cat([clipped, torch.tensor([[row]])])) - count_after(clipped)
        assert more == pytest.approx(half, abs=1e-4)
    with pytest.raises(sealedsum.BadRequest, match="take each batch whole"):
        count_after(clipped[:4], clipped[4:])
    without_noise = count_after(clipped)
    monkeypatch.setattr(torch.special, "ndtri", torch.ones_like)
    assert count_after(clipped) - without_noise == pytest.approx(1 + math.sqrt(3), abs=1e-4)


def test_a_default_type_of_16_bits_draws_no_more_rows_than_are_paid_for(bank: sealedsum.Bank) -> None:
    model, rows = torch.nn.Linear(1, 1), TensorDataset(torch.ones(500_000, 1))
    _, optimizer, loader = PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(rows, batch_size=100),
        noise_multiplier=1,
        max_grad_norm=1,
    )
    batches = sized_for(bank, loader).batches(loader, optimizer, steps=1)
    torch.set_default_dtype(torch.bfloat16)
    try:
        (batch,) = next(batches)
    finally:
        torch.set_default_dtype(torch.float32)
    assert len(batch) < 300


def test_parameters_that_would_round_the_noise_away_are_refused(bank: sealedsum.Bank) -> None:
    budget, (model, optimizer, loader) = new_budget(bank, 9), make_private()
    model.to(torch.bfloat16)
    with pytest.raises(sealedsum.BadRequest, match="float32"):
        budget.batches(loader, optimizer)
    assert budget.spent == 0


def test_an_old_copy_of_the_budget_refunds_nothing(bank: sealedsum.Bank) -> None:
    """Bug 145."""
    budget, (_, optimizer, loader) = new_budget(bank, 9), make_private()
    old = budget.path.read_bytes()
    for _ in range(2):
        Budget(bank).batches(loader, optimizer)
        budget.path.write_bytes(old)
    assert budget.spent == pytest.approx(epsilon_of(2 * STEPS))


def test_a_new_budget_does_not_erase_what_a_lost_one_had_spent(bank: sealedsum.Bank, tmp_path: Path) -> None:
    """Bug 145. An account with nothing in it may be left of a `create` that was killed."""
    _, optimizer, loader = make_private()
    Budget.create(bank, epsilon=1, delta=DELTA).path.unlink()
    (budget := new_budget(bank, 9)).batches(loader, optimizer)
    budget.path.unlink()
    with pytest.raises(sealedsum.BadRequest, match="copy that file"):
        Budget.create(bank, epsilon=99, delta=DELTA)
    budget.path.write_bytes(next(tmp_path.rglob("privacy.spent")).read_bytes())
    assert (Budget(bank).epsilon, Budget(bank).spent) == pytest.approx((9, epsilon_of(STEPS)))


@pytest.mark.parametrize("persistent", [False, True])
def test_batches_that_workers_draw_ahead_pay_for_no_step(bank: sealedsum.Bank, persistent: bool) -> None:
    """Bug 145. The batches span three epochs."""
    budget, (model, optimizer, loader) = new_budget(bank, 99), make_private()
    vars(loader).update(num_workers=1, prefetch_factor=4, persistent_workers=persistent)
    for x, y in budget.batches(loader, optimizer, steps=2 * len(loader) + 1):
        step(model, optimizer, x, y)
        with pytest.raises(sealedsum.BadRequest, match="paid for"):
            step(model, optimizer, x[:1], y[:1])


def private_layer(outputs: int, **mode: Any) -> tuple[Any, ...]:
    """Returns a layer, and all that `make_private` returns beside its wrapper."""
    model, rows = torch.nn.Linear(4, outputs), TensorDataset(torch.randn(200, 4), torch.arange(200) % 2)
    return model, *PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(rows, batch_size=100),
        noise_multiplier=9,
        max_grad_norm=0.001,
        **mode,
    )[1:]


@pytest.mark.parametrize("mode", ["hooks", "ghost"])
def test_paid_steps_are_taken_on_no_other_batches(bank: sealedsum.Bank, mode: str) -> None:
    """Bug 145."""
    model, optimizer, *losses, loader = private_layer(2, grad_sample_mode=mode)
    loss = losses[0] if losses else torch.nn.CrossEntropyLoss()

    def step_in_parts(x: torch.Tensor, y: torch.Tensor) -> None:
        for part in 1, 0:
            optimizer.signal_skip_step(bool(part))
            optimizer.zero_grad()
            loss(model(x[part::2]), y[part::2]).backward()
            optimizer.step()

    batches = sized_for(bank, loader).batches(loader, optimizer, steps=9)
    step_in_parts(*(used := next(batches)))
    before = model.weight.clone()
    with pytest.raises(sealedsum.BadRequest, match="no batch that was paid for"):
        step_in_parts(*used)
    x, y = next(batches)
    with pytest.raises(sealedsum.BadRequest, match="the 200 rows"):
        step_in_parts(*loader.dataset.tensors)
    assert torch.equal(model.weight, before)
    step_in_parts(x[1:], y[1:])


def test_ghost_clipping_clips_each_row_of_a_column_of_losses(bank: sealedsum.Bank) -> None:
    plain = torch.nn.BCEWithLogitsLoss()
    model, optimizer, loss, loader = private_layer(1, grad_sample_mode="ghost", criterion=plain)
    batches = sized_for(bank, loader).batches(loader, optimizer)
    x, _ = next(batches)
    loss(model(x), torch.ones(len(x), 1)).backward()
    optimizer.step()
    assert 0 < model.bias.summed_grad.abs() <= len(x) * optimizer.max_grad_norm
    x, _ = next(batches)
    optimizer.zero_grad()
    plain(model(x), torch.ones(len(x), 1)).backward()
    with pytest.raises(sealedsum.BadRequest, match="only the loss that make_private returned"):
        optimizer.step()


def test_a_loss_that_divides_by_the_batchs_class_weights_is_refused(bank: sealedsum.Bank) -> None:
    model, optimizer, loader = private_layer(2)
    batches = sized_for(bank, loader).batches(loader, optimizer, steps=3)

    def step_with(**options: Any) -> None:
        x, y = next(batches)
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(x), y, **options).mean().backward()  # type: ignore[no-untyped-call]
        optimizer.step()

    before, weights = model.weight.clone(), torch.tensor([1.0, 500])
    with pytest.raises(sealedsum.BadRequest, match="class weights"):
        step_with(weight=weights)
    assert torch.equal(model.weight, before)
    step_with(weight=weights, reduction="none")
    step_with()


@pytest.mark.parametrize("reduction", ["mean", "sum"])
def test_autocast_needs_a_sum_of_the_losses(bank: sealedsum.Bank, reduction: str) -> None:
    model, optimizer, loader = private_layer(2, loss_reduction=reduction)
    x, y = next(sized_for(bank, loader).batches(loader, optimizer))
    with torch.autocast("cpu"):
        loss = torch.nn.CrossEntropyLoss(reduction=reduction)(model(x), y)
    loss.backward()
    before = model.weight.clone()
    with pytest.raises(sealedsum.BadRequest, match="autocast") if reduction == "mean" else nullcontext():
        optimizer.step()
    assert torch.equal(model.weight, before) == (reduction == "mean")


def test_ghost_clipping_trains_no_layer_that_it_does_not_clip(bank: sealedsum.Bank) -> None:
    model, optimizer, loss, loader = private_layer(2, grad_sample_mode="ghost")
    optimizer.original_optimizer.add_param_group({"params": (late := torch.nn.Linear(4, 4)).parameters()})
    x, y = next(sized_for(bank, loader).batches(loader, optimizer))
    loss(model(late(x)), y).backward()
    with pytest.raises(sealedsum.BadRequest, match="frozen at make_private"):
        optimizer.step()


def test_an_old_copy_of_the_whole_state_folder_refunds_nothing(bank: sealedsum.Bank, tmp_path: Path) -> None:
    budget, (_, optimizer, loader) = new_budget(bank, 9), make_private()
    old = {file: file.read_bytes() for file in tmp_path.rglob("*") if file.is_file()}
    budget.batches(loader, optimizer)
    for file, content in old.items():
        file.write_bytes(content)
    assert budget.spent > 0


def test_a_backup_that_is_copied_over_all_files_refunds_nothing(
    federation: sealedsum.LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 145."""
    machine, (_, optimizer, loader) = tmp_path / "machine", make_private()
    monkeypatch.setenv("XDG_STATE_HOME", str(machine / "home"))
    budget = new_budget(sealedsum.Bank(federation.kits[0], state_dir=machine / "state"), 9)
    budget.batches(loader, optimizer)
    shutil.copytree(machine, tmp_path / "backup")
    budget.batches(loader, optimizer)
    shutil.copytree(tmp_path / "backup", machine, dirs_exist_ok=True)
    assert budget.spent == pytest.approx(epsilon_of(2 * STEPS))


def test_a_machine_that_is_restored_whole_trains_only_once_its_steps_are_recorded(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 145. Only the cluster knows of the rounds since."""
    machine, model = tmp_path / "machine", make_private()[0]
    monkeypatch.setenv("XDG_STATE_HOME", str(machine / "home"))

    def start(bank: sealedsum.Bank) -> Budget:
        monkeypatch.setattr("sealedsum._account._compared", set())
        (budget := Budget(bank)).batches(*make_private()[:0:-1])
        return budget

    with sealedsum.local_cluster(model.state_dict(), banks=1, retain_rounds=2) as cluster:
        new_budget(bank := sealedsum.Bank(cluster.kits[0], state_dir=machine / "state"), 9)
        for round in range(1, 7):
            if round == 2:
                shutil.copytree(machine, tmp_path / "backup")
            start(bank)
            bank.submit(
                {n: t + round / 9 for n, t in model.state_dict().items()},
                round=round,
                after=round - 1,
                weight=1,
                wait=PATIENCE_S,
            )
            bank.fetch(round, wait=PATIENCE_S)
        shutil.rmtree(machine)
        shutil.copytree(tmp_path / "backup", machine)
        with pytest.raises(sealedsum.CheckpointError, match="5 rounds from round 2 on"):
            start(bank)
        Budget(bank).add_forgotten(noise_multiplier=NOISE, sample_rate=BATCH / ROWS, steps=5 * STEPS)
        assert start(bank).spent == pytest.approx(epsilon_of(7 * STEPS))


def test_several_batches_are_not_accumulated_into_one_step(bank: sealedsum.Bank) -> None:
    budget, (model, optimizer, loader) = new_budget(bank, 9), make_private()
    batches = budget.batches(loader, optimizer)
    optimizer.signal_skip_step()
    step(model, optimizer, *next(batches))
    with pytest.raises(sealedsum.BadRequest, match="no batch that was paid for"):
        step(model, optimizer, *next(batches))


@pytest.mark.parametrize("fault", ["whole batch", "outside that layer", "16 bits", ""])
def test_ghost_clipping_takes_no_gradient_that_it_does_not_bound(bank: sealedsum.Bank, fault: str) -> None:
    model, optimizer, loss, loader = private_layer(2, grad_sample_mode="ghost")
    x, y = next(sized_for(bank, loader).batches(loader, optimizer))
    with torch.autocast("cpu", enabled=fault == "16 bits"):
        out = model(x) + (x @ model.weight.T if fault == "outside that layer" else 0)
        losses = loss(out, y) + (out.square().mean() if fault == "whole batch" else out.square().mean(1))
    before = model.weight.clone()
    with pytest.raises(sealedsum.BadRequest, match=fault) if fault else nullcontext():
        losses.backward()
        optimizer.step()
    assert torch.equal(model.weight, before) == bool(fault)


def test_a_compiled_loss_is_refused(bank: sealedsum.Bank) -> None:
    model, optimizer, loader = private_layer(2)
    x, y = next(sized_for(bank, loader).batches(loader, optimizer))
    loss = torch.nn.CrossEntropyLoss()
    torch.compile(loss, backend="aot_eager")(model(x), y).backward()
    with pytest.raises(sealedsum.BadRequest, match="compiled loss"):
        optimizer.step()
    optimizer.zero_grad()
    loss(torch.compile(torch.nn.Tanh(), backend="aot_eager")(model(x)), y).backward()
    optimizer.step()


@pytest.mark.parametrize("loss", [torch.nn.functional.mse_loss, torch.nn.functional.l1_loss])
@pytest.mark.parametrize("least", [1, 1.0])
def test_a_loss_that_divides_by_the_rows_weights_is_refused(
    bank: sealedsum.Bank, loss: Any, least: float
) -> None:
    model, optimizer, loader = private_layer(1)
    x, y = next(sized_for(bank, loader).batches(loader, optimizer))
    loss(model(x)[:, 0], y.float(), weight=least + 499 * y).backward()
    with pytest.raises(sealedsum.BadRequest, match="class weights"):
        optimizer.step()
    optimizer.zero_grad()
    (loss(model(x)[:, 0], y.float(), weight=1.0 + 499 * y, reduction="sum") / len(x)).backward()
    optimizer.step()


def test_weights_of_tasks_are_not_taken_for_those_of_rows(bank: sealedsum.Bank) -> None:
    (model, optimizer, loader), weights = private_layer(2), torch.tensor([1.0, 3])
    batches, before = (
        sized_for(bank, loader).batches(loader, optimizer),
        model.weight.clone(),
    )
    for (x, _), is_of_each_row in zip(batches, [False, True], strict=True):
        losses = model(x).square() if is_of_each_row else model(x).square().mean(0)
        optimizer.zero_grad()
        ((losses * weights.expand_as(losses)).sum() / weights.expand_as(losses).sum()).backward()
        optimizer.step()
    assert not torch.equal(model.weight, before)


def test_ghost_clipping_takes_no_backward_pass_but_its_own(bank: sealedsum.Bank) -> None:
    model, optimizer, loss, loader = private_layer(2, grad_sample_mode="ghost")
    x, y = next(sized_for(bank, loader).batches(loader, optimizer))
    loss(model(x), y).backward()
    model(x).square().mean().backward()
    with pytest.raises(sealedsum.BadRequest, match="only the loss that make_private returned"):
        optimizer.step()


def test_a_compiled_model_does_not_hide_autocast(bank: sealedsum.Bank) -> None:
    model, optimizer, loader = private_layer(2)
    x, y = next(sized_for(bank, loader).batches(loader, optimizer))
    with torch.autocast("cpu"):
        out = torch.compile(torch.nn.Sequential(model), backend="aot_eager")(x)
        loss = torch.nn.CrossEntropyLoss()(out, y)
    loss.backward()
    with pytest.raises(sealedsum.BadRequest, match="autocast"):
        optimizer.step()


def sizes_for(budget: Budget, rows: int, *, drop_last: bool = False, **noise: float) -> tuple[float, ...]:
    """Returns all that decides how much noise an epoch has."""
    model, engine = torch.nn.Linear(1, 1), PrivacyEngine(accountant="rdp")
    _, optimizer, loader = (engine.make_private_with_epsilon if noise else engine.make_private)(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(TensorDataset(torch.ones(rows, 1)), batch_size=100, drop_last=drop_last),
        max_grad_norm=1,
        **(noise or {"noise_multiplier": 9}),
    )
    steps = len(list(budget.batches(loader, optimizer)))
    return steps, loader.batch_sampler.sample_rate, optimizer.expected_batch_size, optimizer.noise_multiplier


@pytest.mark.parametrize(
    "settings", [{}, {"drop_last": True}, {"target_epsilon": 1, "target_delta": DELTA, "epochs": 3}]
)
def test_one_row_changes_neither_the_noise_nor_the_rate_nor_the_steps(
    bank: sealedsum.Bank, settings: Any
) -> None:
    budget = new_budget(bank, 9)
    (sizes,) = {sizes_for(budget, rows, **settings) for rows in (ROWS - 1, ROWS, ROWS + 1, ROWS + 10)}
    assert sizes[:3] == (10, 0.1, 100)
    assert sizes_for(Budget(bank, rows=2 * ROWS), ROWS, **settings)[:3] == (20, 0.05, 100)


def test_without_a_figure_the_rows_are_counted_once_with_noise_that_is_paid_for(
    federation: sealedsum.LocalCluster, tmp_path: Path
) -> None:
    banks = [sealedsum.Bank(federation.kits[0], state_dir=tmp_path / str(i)) for i in range(20)]
    sizes = [sizes_for(Budget.create(bank, epsilon=0.5, delta=DELTA), 3000) for bank in banks]
    assert len(set(sizes)) > 2 and all(15 < steps < 45 for steps, *_ in sizes)
    assert sizes_for(Budget(banks[0]), 3001) == sizes[0]
    (steps, rate, _, noise), accountant = sizes[0], RDPAccountant()
    accountant.history = [(noise, rate, 2 * steps)]
    assert 0 < Budget(banks[0]).spent - accountant.get_epsilon(DELTA) < 0.002


def test_other_calls_of_opacus_show_no_row_either(bank: sealedsum.Bank) -> None:
    budget, rows = new_budget(bank, 9), DataLoader(TensorDataset(torch.ones(ROWS + 1, 1)), batch_size=BATCH)

    def made(make: Any, loader: Any, **noise: float) -> Any:
        sgd = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters(), lr=0.1)
        return make(module=model, optimizer=sgd, data_loader=loader, max_grad_norm=1, **noise)[:0:-1]

    loader, optimizer = made(
        PrivacyEngine().make_private, DPDataLoader.from_data_loader(rows), noise_multiplier=9
    )
    assert len(list(budget.batches(loader, optimizer))) == STEPS and optimizer.expected_batch_size == BATCH
    loader, optimizer = made(PrivacyEngine().make_private, rows, noise_multiplier=9)
    loader.batch_sampler.sample_rate *= 2
    with pytest.raises(sealedsum.BadRequest, match="was scaled"):
        budget.batches(loader, optimizer)
    engine = PrivacyEngine(accountant="rdp")
    loader, optimizer = made(
        engine.make_private_with_epsilon, rows, target_epsilon=1, target_delta=DELTA, epochs=1
    )
    LambdaNoise(optimizer, noise_lambda=lambda epoch: 1 / (epoch + 1))
    with pytest.raises(sealedsum.BadRequest, match="schedule of noise"):
        budget.batches(loader, optimizer)


def test_sizes_that_may_show_the_number_of_rows_are_refused(bank: sealedsum.Bank) -> None:
    budget, model = new_budget(bank, 9), torch.nn.Linear(1, 1)
    arguments = {
        "module": model,
        "optimizer": torch.optim.SGD(model.parameters(), lr=0.1),
        "data_loader": DataLoader(TensorDataset(torch.ones(ROWS, 1)), batch_sampler=[[0], [1]]),
        "noise_multiplier": 9,
        "max_grad_norm": 1,
    }
    _, optimizer, loader = PrivacyEngine().make_private(**arguments)
    with pytest.raises(sealedsum.BadRequest, match="had no batch_size"):
        budget.batches(loader, optimizer)
    loader.batch_sampler.sample_rate = 0.25
    assert len(list(budget.batches(loader, optimizer))) == 4 and optimizer.expected_batch_size == ROWS / 4
    model = arguments["module"] = torch.nn.Linear(1, 1)
    arguments["optimizer"] = torch.optim.SGD(model.parameters(), lr=0.1)
    _, optimizer, loader = PrivacyEngine.make_private.__wrapped__(PrivacyEngine(), **arguments)
    with pytest.raises(sealedsum.BadRequest, match="before you call make_private"):
        budget.batches(loader, optimizer)
    with pytest.raises(sealedsum.BadRequest, match="whole number"):
        Budget(bank, rows=0)
