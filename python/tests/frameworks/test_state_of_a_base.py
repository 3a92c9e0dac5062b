"""After any revert, restore or new shape, a bank has the state of its base, and judges the next one."""

import gc
import shutil
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn
from transformers import Trainer, TrainerCallback, TrainingArguments

import sealedsum
from sealedsum import Bank, CheckpointError, LocalCluster, NoWorse, _backbone, _optimizers
from sealedsum.torch import SharedBase, shared_tensors
from sealedsum.transformers import SealedSumCallback
from support import PATIENCE_S, command, eventually, restore

STEP = 2**-6
pytestmark = pytest.mark.filterwarnings("ignore:.*pin_memory")


class Model(nn.ParameterDict):
    """Each step adds STEP to every weight that trains."""

    def __init__(self, *more: str) -> None:
        super().__init__({name: torch.linspace(0.25, 0.75, 8) for name in ("base", "head", *more)})

    def __call__(self, *_: Any, **__: Any) -> dict[str, Any]:
        return {"loss": -STEP * sum(one.sum() for one in self.parameters())}

    def forward(self, x: Any = None) -> None:
        """The Trainer reads its signature."""

    def step(self) -> int:
        for weight in self.parameters():
            weight.data += STEP * weight.requires_grad
        return 1

    def steps_of(self, *names: str) -> list[float]:
        return [round((self[name].mean().item() - 0.5) / STEP, 1) for name in names]


@pytest.fixture
def cluster() -> Iterator[LocalCluster]:
    with sealedsum.local_cluster(shared_tensors(Model(), "base"), banks=1) as cluster:
        yield cluster


def open_round(bank: Bank) -> int:
    eventually(lambda: bank.status().open_round)
    return bank.status().open_round or 0


def revert(cluster: LocalCluster, to: int) -> None:
    before = open_round(bank := cluster.banks()[0])
    command("round", "revert", "--kit", cluster.operator_kit, "--to", to)
    eventually(lambda: open_round(bank) > before)


def reshape(cluster: LocalCluster, base: Any, folder: Path) -> None:
    sealedsum.write_founding_file(base, folder / "shape")
    round = open_round(cluster.banks()[0])
    command("model", "reshape", "--kit", cluster.operator_kit, "default", folder / "shape")
    command("round", "abandon", "--kit", cluster.operator_kit, "--round", round, "--reason=a new shape")
    eventually(lambda: open_round(cluster.banks()[0]) > round)


def publish(cluster: LocalCluster, steps: float) -> int:
    """Plays a round without the loop."""
    round = open_round(bank := cluster.banks()[0])
    bank.refresh()
    update = {name: np.linspace(0.25, 0.75, 8) + STEP * steps for name in bank.layout}
    bank.submit(update, round=round, after=bank.status().base_round, weight=1, wait=PATIENCE_S)
    bank.fetch(round, wait=PATIENCE_S)
    return round


def play(cluster: LocalCluster, model: Model, rounds: int, **options: Any) -> SharedBase:
    (shared := SharedBase(cluster.banks()[0], model, **options)).run(model.step, until_round=rounds)
    return shared


def train(
    model: Model, folder: Path, steps: int, *callbacks: Any, resumes: bool = False, momentum: float = 0
) -> int:
    plain: Any = {"report_to": [], "use_cpu": True, "disable_tqdm": True, "lr_scheduler_type": "constant"}
    args = TrainingArguments(str(folder), max_steps=steps, max_grad_norm=0, save_steps=1, **plain)
    rows: Any = [{"x": 0}] * 8
    optimizers = torch.optim.SGD(model.parameters(), 1, momentum), None
    trainer = Trainer(model, args, train_dataset=rows, callbacks=[*callbacks], optimizers=optimizers)
    return int(trainer.train(resume_from_checkpoint=resumes).global_step)


class StopAt(TrainerCallback):
    def __init__(self, step: int) -> None:
        self._step = step

    def on_step_begin(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        if state.global_step == self._step:
            raise InterruptedError


@pytest.mark.parametrize("is_running", [True, False])
@pytest.mark.parametrize("rule", ["default", "NoWorse"])
def test_the_round_after_a_revert_is_judged(cluster: LocalCluster, rule: str, is_running: bool) -> None:
    accept = NoWorse(lambda model: 1 - model["base"].mean()) if rule == "NoWorse" else None
    shared = play(cluster, model := Model(), 3, accept=accept)
    revert(cluster, 2)
    if is_running:
        shared.catch_up()
    spoiled = publish(cluster, -16 if accept else -300)
    shared = shared if is_running else SharedBase(shared.bank, model := Model(), accept=accept)
    shared.catch_up()
    assert (shared.round, shared.declined, model.steps_of("base", "head")) == (2, spoiled, [2, 3])


@pytest.mark.parametrize("earlier", [None, lambda _: True])
def test_a_rule_that_is_new_scores_the_last_base_first(cluster: LocalCluster, earlier: Any) -> None:
    play(cluster, Model(), 2, accept=earlier)
    publish(cluster, -16)
    shared = SharedBase(cluster.banks()[0], Model(), accept=NoWorse(lambda model: 1 - model["base"].mean()))
    shared.catch_up()
    assert (shared.round, shared.declined) == (2, 3)


@pytest.mark.parametrize("between", ["a new shape", "a restore"])
def test_the_default_rule_holds_across(cluster: LocalCluster, between: str, tmp_path: Path) -> None:
    play(cluster, Model(), 2)
    if between == "a restore":
        command("backup", "--kit", cluster.operator_kit, "--out", tmp_path / "backup")
        restore(cluster, tmp_path / "backup")
    else:
        reshape(cluster, shared_tensors(Model("added"), private="head"), tmp_path)
    spoiled = publish(cluster, -300)
    model = Model() if between == "a restore" else Model("added")
    (shared := SharedBase(cluster.banks()[0], model, shared="*", private="head")).catch_up()
    assert (shared.round, shared.declined) == (2, spoiled)


def test_a_bank_that_joined_after_the_named_round_goes_back_to_its_first_head(cluster: LocalCluster) -> None:
    for steps in 1, 2:
        publish(cluster, steps)
    shutil.rmtree(cluster.kits[0] / "state/receipts")
    shared = SharedBase(cluster.banks()[0], model := Model())
    shared._member.head._is_in_doubt = False  # The same kit has played the other banks.
    shared.run(model.step, until_round=3)
    revert(cluster, 1)
    shared.catch_up()
    assert model.steps_of("base", "head") == [1, 0]


def test_a_revert_with_no_head_to_go_back_to_is_an_error(cluster: LocalCluster) -> None:
    shared = play(cluster, Model(), 3)
    shutil.rmtree(shared.bank.checkpoint.with_suffix(".heads"))
    revert(cluster, 1)
    with pytest.raises(CheckpointError, match="no head from before"):
        shared.catch_up()
    SharedBase(shared.bank, model := Model(), restore_head=False).catch_up()
    assert model.steps_of("base", "head") == [1, 0]


def test_a_large_layer_that_was_frozen_comes_back_with_a_restart(
    cluster: LocalCluster, monkeypatch: Any
) -> None:
    def make() -> Model:
        (model := Model("thawed"))["thawed"].requires_grad = False
        return model

    monkeypatch.setattr(_backbone, "KEPT_BYTES", 0)
    shared = play(cluster, model := make(), 2)
    model.requires_grad_()
    shared.run(model.step, until_round=4)
    revert(cluster, 1)
    for call in shared.catch_up, shared.save, partial(shared.exchange, weight=1):
        with pytest.raises(CheckpointError, match='"thawed" was frozen'):
            call()
    SharedBase(shared.bank, model := make()).catch_up()
    assert model.steps_of("base", "head", "thawed") == [1, 2, 0]


def test_a_revert_is_obeyed_after_the_status_has_forgotten_it(
    cluster: LocalCluster, monkeypatch: Any
) -> None:
    shared, status = play(cluster, model := Model(), 3), Bank.status
    revert(cluster, 1)
    publish(cluster, 2)
    monkeypatch.setattr(Bank, "status", lambda bank: replace(status(bank), discarded=()))
    shared.catch_up()
    assert model.steps_of("base", "head") == [2, 2]


class Counting(torch.optim.Optimizer):
    """It makes its state at once, and counts by group, as some optimizers of other libraries do."""

    def __init__(self, params: Any, lr: float = 0.01) -> None:
        super().__init__(params, {"lr": lr, "k": 0})
        for weight in self.param_groups[0]["params"]:
            self.state[weight]["total"] = torch.ones_like(weight)

    def step(self, closure: Any = None) -> Any:
        (group,) = self.param_groups
        group["k"] += 1
        for weight in group["params"]:
            weight.data -= group["lr"] * self.state[weight]["total"].add_(weight.grad) / group["k"]


class Flagging(torch.optim.SGD):
    """Its arguments are not PyTorch's, and it marks a weight when it is made, as some forms of Muon do."""

    def __init__(self, weights: Any, **settings: Any) -> None:
        first, *others = weights
        super().__init__([{"params": [first], "lr": 0.001}, {"params": others}], 0.1, 0.9)
        self.defaults["rate"] = self.param_groups[1]["rate"] = 1.0
        self.param_groups[0]["rate"] = 0.5
        self.state[first]["is_first"] = True

    def step(self, closure: Any = None) -> Any:
        (first,) = self.param_groups[0]["params"]
        first.grad *= self.state[first]["is_first"] * self.param_groups[0]["rate"]
        super().step()


KINDS = ["Adadelta", "Adafactor", "Adam", "Adamax", "ASGD", "LBFGS", "NAdam", "RAdam", "Rprop"]
OPTIMIZERS: list[Any] = [getattr(torch.optim, kind) for kind in KINDS if hasattr(torch.optim, kind)]
OPTIMIZERS += [partial(torch.optim.RMSprop, centered=True, momentum=0.9), Counting, Flagging]
OPTIMIZERS += [partial(torch.optim.Adagrad, initial_accumulator_value=0.5)]


@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("kind", OPTIMIZERS)
def test_an_optimizer_steps_as_a_new_one_does(kind: Any, is_loaded: bool) -> None:
    def steps(model: Model, optimizer: Any) -> torch.Tensor:
        def loss() -> Any:
            optimizer.zero_grad()
            value: Any = sum(weight.sin().square().sum() for weight in model.parameters())
            value.backward()
            return value

        model.load_state_dict(Model().state_dict())
        for _ in range(3):
            loss()
            optimizer.step(loss)
        return torch.cat([*model.parameters()]).detach()

    optimizer = kind((model := Model()).parameters())
    first = steps(model, optimizer)
    if is_loaded:
        state, optimizer = optimizer.state_dict(), kind(model.parameters())
        optimizer.load_state_dict(state)
    if not is_loaded:
        gc.freeze()
    _optimizers.forget_momentum(model)
    gc.unfreeze()
    assert torch.equal(steps(model, optimizer), first)


def test_a_trainers_job_after_a_revert_has_all_its_rounds(cluster: LocalCluster, tmp_path: Path) -> None:
    assert train(Model(), tmp_path, 3, SealedSumCallback(cluster.kits[0], 1, weight=1)) == 3
    revert(cluster, 1)
    assert train(model := Model(), tmp_path, 3, SealedSumCallback(cluster.kits[0], 1, weight=1)) == 3
    assert model.steps_of("base") == [4]


def test_a_trainers_checkpoint_of_a_discarded_round_leaves_no_momentum(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    """Another program has followed the revert, and has played a round since."""
    job = partial(SealedSumCallback, cluster.kits[0], 1, weight=1)
    play(cluster, Model(), 2)
    train(Model(), tmp_path, 1, job(), momentum=0.5)
    revert(cluster, 1)
    play(cluster, Model(), 5)
    train(model := Model(), tmp_path, 2, job(until_round=6), resumes=True, momentum=0.5)
    assert model.steps_of("base", "head") == [3, 4]


def test_a_trainer_resumes_in_the_first_round_of_a_new_shape(tmp_path: Path) -> None:
    with sealedsum.local_cluster(
        shared_tensors(Model(), "base"), banks=1, differences=True, max_weight=8
    ) as cluster:
        job = partial(SealedSumCallback, cluster.kits[0], 4, shared="*", private="head", until_round=3)
        train(Model(), tmp_path / "first", 4, job(until_round=1))
        reshape(cluster, shared_tensors(Model("added"), private="head"), tmp_path)
        with pytest.raises(InterruptedError):
            train(Model("added"), tmp_path, 4, job(), StopAt(2))
        train(model := Model("added"), tmp_path, 4, resumed := job(), resumes=True)
        assert resumed._shared.continues and model.steps_of("base", "added") == [8, 4]
        revert(cluster, 1)
        resumed._shared.catch_up()
    assert model.steps_of("base", "added") == [4, 0]


@pytest.mark.parametrize("order", [1, -1])
def test_two_callbacks_go_on_with_the_last_head(cluster: LocalCluster, order: int, tmp_path: Path) -> None:
    cluster.add_model("cards", shared_tensors(Model("cards"), "cards"))
    for last_step in 5, 0:
        often = SealedSumCallback(cluster.kits[0], 1)
        seldom = SealedSumCallback(cluster.banks("cards")[0], 3, shared="cards")
        with pytest.raises(InterruptedError):
            train(model := Model("cards"), tmp_path, 9, *[often, seldom][::order], StopAt(last_step))
    assert model.steps_of("base", "cards", "head") == [5, 3, 5]
    SharedBase(cluster.banks()[0], alone := Model("cards")).catch_up()
    assert alone.steps_of("base", "cards", "head") == [5, 3, 5]


@pytest.mark.parametrize("first_ends", ["well", "with an error", "with a Trainer's error"])
def test_a_later_stage_keeps_its_training_of_what_an_earlier_one_shared(
    cluster: LocalCluster, first_ends: str, tmp_path: Path
) -> None:
    def stop(_: object) -> None:
        if first_ends != "well":
            raise InterruptedError

    cluster.add_model("cards", shared_tensors(Model("cards"), "cards"))
    model, callback = Model("cards"), SealedSumCallback(cluster.kits[0], 1, weight=1, after_round=stop)
    with suppress(InterruptedError):
        if first_ends == "with a Trainer's error":
            train(model, tmp_path, 1, callback)
        (first := SharedBase(cluster.banks()[0], model)).run(model.step, after_round=stop, until_round=1)
    for _ in range(2):
        SharedBase(cluster.banks("cards")[0], model, shared="cards").run(model.step, until_round=2)
        assert model.steps_of("base", "cards", "head") == [3, 3, 3]
        first = play(cluster, model := Model("cards"), 1)
    assert first.round == 1


def test_a_stage_that_is_only_loaded_can_be_trained_on(cluster: LocalCluster) -> None:
    cluster.add_model("cards", shared_tensors(Model("cards"), "cards"))
    play(cluster, Model("cards"), 1)
    for round in 1, 2:
        (first := SharedBase(cluster.banks()[0], model := Model("cards"))).catch_up()
        (second := SharedBase(cluster.banks("cards")[0], model, shared="cards")).run(
            model.step, until_round=2
        )
        assert first.round == round and model.steps_of("base", "head") == [3, 3]
        publish(cluster, 1.5)  # Another program of the bank trains that model on.
    assert model["base"].detach().numpy().tobytes() not in second.bank.checkpoint.read_bytes()


@pytest.mark.parametrize(
    "name",
    [
        "head",
        pytest.param("base", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 721")),
    ],
)
def test_a_head_outlives_the_kits_key(cluster: LocalCluster, name: str, monkeypatch: Any) -> None:
    cluster.add_model("cards", shared_tensors(Model("cards"), "cards"))
    play(cluster, Model("cards"), 1)
    for _ in range(2):
        (first := SharedBase(cluster.banks()[0], model := Model("cards"))).catch_up()
        SharedBase(cluster.banks("cards")[0], model, shared="cards").run(model.step, until_round=2)
        monkeypatch.setattr("sealedsum._last_update.SealedPart.PURPOSE", "another key")
    assert first.round == 1 and model.steps_of(name) == [3]


def test_a_warm_start_gives_no_model_anothers_head(cluster: LocalCluster) -> None:
    cluster.add_model("cards", shared_tensors(Model("cards"), "cards"))
    play(cluster, Model("cards"), 1)
    SharedBase(cluster.banks()[0], model := Model("cards")).catch_up()
    SharedBase(cluster.banks("cards")[0], model, shared="cards").run(model.step, until_round=2)
    play(cluster, model := Model("cards"), 1)
    assert model.steps_of("cards", "head") == [1, 1]


def test_a_new_shape_is_scored_as_it_starts(cluster: LocalCluster, tmp_path: Path) -> None:
    accept = NoWorse(lambda model: sum(1 - weight.mean() for weight in model.parameters()))
    play(cluster, Model(), 1, accept=accept)
    reshape(cluster, shared_tensors(Model("added"), private="head"), tmp_path)
    assert play(cluster, Model("added"), 3, accept=accept, shared="*", private="head").round == 3


def test_models_that_are_trained_in_turn_have_one_head(cluster: LocalCluster) -> None:
    cluster.add_model("cards", shared_tensors(Model("cards"), "cards"))
    for day in 1, 2, 3:
        play(cluster, model := Model("cards"), day)
        SharedBase(cluster.banks("cards")[0], model, shared="cards").run(model.step, until_round=day)
        assert model.steps_of("base", "head") == [day + 1, 2 * day]


def test_a_decline_that_a_revert_has_settled_counts_no_more(cluster: LocalCluster) -> None:
    shared = play(cluster, Model(), 2)
    publish(cluster, -300)
    shared.catch_up()
    revert(cluster, 2)
    for steps in 20, 40, 60:
        last = publish(cluster, steps)
    shared.catch_up()
    assert shared.round == last


def test_a_resized_tensor_is_not_compared_with_the_old_one(tmp_path: Path) -> None:
    def make(size: int) -> Model:
        (model := Model())["table"] = nn.Parameter(torch.full([size], 2.0 - size % 2 * 4))
        return model

    with sealedsum.local_cluster(shared_tensors(make(300), private="head"), banks=1) as cluster:
        play(cluster, make(300), 2)
        reshape(cluster, base := shared_tensors(make(301), private="head"), tmp_path)
        (bank,) = cluster.banks()
        bank.submit(base, round=4, after=2, weight=1, wait=PATIENCE_S)
        bank.fetch(4, wait=PATIENCE_S)
        (shared := SharedBase(cluster.banks()[0], make(301))).catch_up()
    assert shared.round == 4


@pytest.mark.parametrize(
    "is_trained",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 717")),
    ],
)
def test_added_normalization_has_its_first_statistics_after_a_revert(
    cluster: LocalCluster, is_trained: bool, tmp_path: Path
) -> None:
    def make(*, is_normalized: bool) -> Model:
        (model := Model("cold"))["cold"].requires_grad = False
        model.norm = nn.BatchNorm1d(2) if is_normalized else nn.Identity()
        for statistic in model.buffers():  # It is pretrained.
            statistic += 2
        return model

    play(cluster, make(is_normalized=False), 2)
    reshape(cluster, shared_tensors(model := make(is_normalized=True), private="head"), tmp_path)
    (shared := SharedBase(cluster.banks()[0], model, shared=["base", "norm"])).catch_up()
    for _ in range(2):
        model.get_submodule("norm").train(is_trained)(torch.rand(4, 2))
        shared.exchange(weight=model.step(), wait=PATIENCE_S)
    revert(cluster, 1)
    shared.catch_up()
    torch.testing.assert_close(
        model.get_submodule("norm").state_dict(), make(is_normalized=True).get_submodule("norm").state_dict()
    )
