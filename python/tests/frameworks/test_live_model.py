"""What a live model does beside holding tensors: extra state, hooks, statistics and optimizers."""

import copy
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterator
from typing import Any, cast

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum import BadRequest, BadUpdate, Bank
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S


class Head(nn.Linear):
    state: object = None

    def get_extra_state(self) -> object:
        return self.state

    def set_extra_state(self, state: object) -> None:
        self.state = state


def make() -> Any:
    torch.manual_seed(0)
    return nn.Sequential(OrderedDict(base=nn.Linear(4, 4), norm=nn.BatchNorm1d(4), head=Head(4, 1)))


def train(model: nn.Module, optimizer: torch.optim.Optimizer | None = None) -> int:
    optimizer = optimizer or torch.optim.SGD(model.parameters(), lr=0.01)
    model.train()(torch.randn(8, 4) + 3)[0].sum().backward()
    optimizer.step()
    model.zero_grad()
    return 1


@pytest.fixture
def bank() -> Iterator[Bank]:
    with sealedsum.local_cluster(shared_tensors(make(), "base"), banks=1) as cluster:
        yield cluster.banks()[0]


@pytest.fixture
def pair() -> Iterator[list[Bank]]:
    with sealedsum.local_cluster(shared_tensors(make(), "base"), banks=2) as cluster:
        yield cluster.banks()


def test_extra_state_outlives_a_restart_whatever_its_type(bank: Bank) -> None:
    shared = SharedBase(bank, model := make())
    for state in {"threshold": np.float32(0.25), "edges": np.arange(3), "name": "é"}, torch.ones(2), 0.5:
        model.head.state = state
        shared.exchange(weight=train(model), wait=PATIENCE_S)
        SharedBase(bank, again := make()).catch_up()
        assert repr(again.head.state) == repr(state)
    model.head.state = Head
    with pytest.raises(BadUpdate, match=r"head\._extra_state"):
        shared.exchange(weight=train(model))


def test_load_hooks_run_after_a_round_and_after_a_restart() -> None:
    def hooked() -> Any:
        model = make()
        model.base.register_load_state_dict_post_hook(lambda m, _: setattr(m, "cache", m.bias.tolist()))
        model.head.register_load_state_dict_pre_hook(lambda m, s, *_: setattr(m, "cache", s["bias"].tolist()))
        return model

    with sealedsum.local_cluster(shared_tensors(make(), "base"), banks=2) as cluster:
        bank, other = cluster.banks()
        other.submit(
            {n: t + 1 for n, t in shared_tensors(make(), "base").items()}, round=1, after=0, weight=1
        )
        SharedBase(bank, model := hooked()).run(lambda: train(model), until_round=1)
        SharedBase(bank, again := hooked()).catch_up()
    assert model.base.cache == again.base.cache == model.base.bias.tolist()
    assert again.head.cache == model.head.bias.tolist()


def test_a_newcomer_cannot_score_until_it_has_statistics() -> None:
    with sealedsum.local_cluster(shared_tensors(make(), "base"), banks=2, quorum=1, deadline=0.1) as cluster:
        first, late = cluster.banks()
        SharedBase(first, model := make()).run(lambda: train(model), until_round=1)
        SharedBase(first, again := make()).catch_up()
        SharedBase(late, newcomer := make()).catch_up()
    rows = torch.randn(8, 4)
    assert torch.equal(again.eval()(rows), model.eval()(rows))
    for one in newcomer, copy.deepcopy(newcomer):
        with pytest.raises(BadRequest, match="no running statistics"):
            one.eval()(rows)
        torch.optim.swa_utils.update_bn([rows], one)
        one.eval()(rows)
        assert not one.norm._forward_pre_hooks


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_an_untrained_update_is_refused_in_every_round(pair: list[Bank], dtype: torch.dtype) -> None:
    bank, other = pair
    shared = SharedBase(bank, model := make().to(dtype))
    for round in 1, 2:
        with pytest.raises(BadUpdate, match="unchanged"):
            shared.exchange(weight=1)
        assert bank.status().receipts == 0
        model.base.weight.data += 0.1
        other.submit(shared_tensors(model, "base"), round=round, after=round - 1, weight=1, wait=PATIENCE_S)
        assert shared.exchange(weight=1, wait=PATIENCE_S).manifest.round == round


class WithMaster(torch.optim.SGD):
    def step(self, closure: Any = None) -> Any:
        for weight in self.param_groups[0]["params"]:
            master = self.state[weight].setdefault("precise", weight.detach().clone())
            weight.data.copy_(master.sub_(weight.grad, alpha=0.01))


class Lookahead(torch.optim.Optimizer):
    def __init__(self, weights: Any, key: str = "behind") -> None:
        self.key = key
        self.inner, self.state = torch.optim.SGD(weights, lr=0.01), defaultdict(dict)

    def step(self, closure: Any = None) -> Any:
        self.inner.step()
        for weight in self.inner.param_groups[0]["params"]:
            weight.data.lerp_(self.state[weight].setdefault(self.key, weight.detach().clone()), 0.5)


class ListAhead(Lookahead):
    def __init__(self, weights: Any) -> None:
        super().__init__(weights)
        self.param_groups = self.inner.param_groups
        self.slow = [[weight.detach().clone() for weight in group["params"]] for group in self.param_groups]

    def step(self, closure: Any = None) -> Any:
        self.inner.step()


class Ftrl(torch.optim.SGD):
    def step(self, closure: Any = None) -> Any:
        for weight in self.param_groups[0]["params"]:
            weight.data.copy_(
                -0.01 * self.state[weight].setdefault("z", -100 * weight.data).add_(weight.grad)
            )


class OwnAdam(torch.optim.AdamW):
    pass


@pytest.mark.parametrize("kind", [WithMaster, Lookahead, ListAhead, Ftrl])
def test_an_optimizer_with_weights_of_its_own_is_refused_unless_it_is_made_anew(
    bank: Bank, kind: Any
) -> None:
    shared = SharedBase(bank, model := make())
    for harmless in OwnAdam(model.parameters()), torch.optim.ASGD(model.parameters()):
        shared.exchange(weight=train(model, harmless), wait=PATIENCE_S)
    shared.exchange(weight=train(model, kind(model.parameters())), wait=PATIENCE_S)
    kept = kind(model.parameters())
    with pytest.raises(BadRequest, match=f"optimizer {kind.__name__} keeps a copy"):
        shared.exchange(weight=train(model, kept))
    assert bank.status().receipts == 0


def test_master_weights_outside_the_model_are_refused_once_they_outlive_a_round(bank: Bank) -> None:
    shared = SharedBase(bank, model := make().bfloat16())
    for _ in range(2):
        optimizer = torch.optim.SGD((master := copy.deepcopy(model).float()).parameters(), lr=0.1)
        train(master, optimizer)
        model.load_state_dict(master.state_dict())
        shared.exchange(weight=1, wait=PATIENCE_S)
    train(master, optimizer)
    model.load_state_dict(master.state_dict())
    with pytest.raises(BadRequest, match="optimizer SGD keeps a copy"):
        shared.exchange(weight=1)


def test_weights_that_are_loaded_before_catching_up_are_the_start(pair: list[Bank]) -> None:
    models = make(), make()
    first, second = (SharedBase(bank, model) for bank, model in zip(pair, models, strict=True))
    models[1].base.load_state_dict(nn.Linear(4, 4).state_dict())
    assert first.catch_up() is second.catch_up() is None
    with pytest.raises(sealedsum.NotPublished):
        first.exchange(weight=train(models[0]), wait=0)
    with pytest.raises(BadUpdate, match="same initial weights"):
        second.exchange(weight=train(models[1]), wait=PATIENCE_S)


def test_a_buffer_that_moves_is_no_training() -> None:
    (model := make()).base.register_buffer("seen", torch.zeros(1))
    with sealedsum.local_cluster(shared_tensors(model, "base"), banks=2) as cluster:
        shared = SharedBase(cluster.banks()[0], model)
        model.base.seen += 1
        with pytest.raises(BadUpdate, match="unchanged"):
            shared.exchange(weight=1, wait=0)


def test_an_optimizer_whose_copy_is_known_goes_on_from_the_average(pair: list[Bank]) -> None:
    optimizer = Lookahead((model := make()).parameters(), "slow_buffer")
    pair[1].submit({n: t + 1 for n, t in shared_tensors(model, "base").items()}, round=1, after=0, weight=1)
    SharedBase(pair[0], model).exchange(weight=train(model, optimizer), wait=PATIENCE_S)
    average = model.base.weight.detach().clone()
    train(model, optimizer)
    assert (model.base.weight - average).abs().max() < 0.05


def test_weights_that_replace_trained_ones_before_round_1_are_not_overwritten(bank: Bank) -> None:
    SharedBase(bank, model := make()).catch_up()
    train(model)
    SharedBase(bank, model).catch_up()
    assert torch.equal(model.base.weight, make().base.weight)
    train(model)
    nn.init.ones_(model.base.weight)
    with pytest.raises(BadRequest, match="corrected initial weights"):
        SharedBase(bank, model).catch_up()
    assert (model.base.weight == 1).all()


def test_weights_that_are_written_unseen_before_catching_up_are_the_start() -> None:
    base = shared_tensors(model := make(), "base")
    with sealedsum.local_cluster(base, banks=1, initial_digest=sealedsum.digest_of(base)) as cluster:
        shared = SharedBase(cluster.banks()[0], model)
        model.base.weight.data.mul_(2)
        with pytest.raises(BadUpdate, match="must start from"):
            shared.catch_up()


def test_weights_that_are_loaded_after_catching_up_are_no_training(bank: Bank) -> None:
    (shared := SharedBase(bank, model := make())).catch_up()
    model.base.load_state_dict(nn.Linear(4, 4).state_dict())
    with pytest.raises(BadRequest, match="other weights were loaded"):
        shared.exchange(weight=train(model))
    assert bank.status().receipts == 0


def test_a_step_shows_such_weights_if_no_gradient_does(bank: Bank) -> None:
    """FSDP2 too gives the model's tensors their gradients by assignment."""
    (shared := SharedBase(bank, model := make())).catch_up()
    model.base.load_state_dict(nn.Linear(4, 4).state_dict())
    model.base.bias.grad = torch.ones(4)
    torch.optim.SGD(model.parameters(), lr=0.01).step()
    with pytest.raises(BadRequest, match="other weights were loaded"):
        shared.exchange(weight=1)


def test_noise_that_training_takes_off_again_is_no_other_start(bank: Bank) -> None:
    (shared := SharedBase(bank, model := make())).catch_up()
    model.base.weight.data += (noise := torch.randn(4, 4))
    train(model.bfloat16().float())
    model.base.weight.data -= noise
    assert shared.exchange(weight=1, wait=PATIENCE_S).receipt


def after_an_average(pair: list[Bank], optimizer: Any = None) -> tuple[SharedBase, Any, Any]:
    """Returns a loop, its model, and the weights that the average has replaced."""
    shared = SharedBase(pair[0], model := make())
    pair[1].submit({n: t + 1 for n, t in shared_tensors(model, "base").items()}, round=1, after=0, weight=1)
    model.optimizer = optimizer and optimizer(model.parameters())
    train(model, model.optimizer)
    own = copy.deepcopy(model.state_dict())
    shared.exchange(weight=1, wait=PATIENCE_S)
    return shared, model, own


def test_a_copy_that_is_put_back_before_training_is_refused(pair: list[Bank]) -> None:
    shared, model, own = after_an_average(pair)
    model.load_state_dict(own)
    with pytest.raises(BadRequest, match="its own copy"):
        shared.exchange(weight=train(model), wait=0)


class Halved(torch.optim.SGD):
    def step(self, closure: Any = None) -> Any:
        for weight in self.param_groups[0]["params"]:
            half = self.state[weight].setdefault("half", weight.detach() / 2)
            weight.data.copy_(2 * half.sub_(weight.grad, alpha=0.005))


def test_an_optimizer_that_computes_the_weights_from_unknown_state_is_refused(pair: list[Bank]) -> None:
    shared, model, _ = after_an_average(pair, Halved)
    with pytest.raises(BadRequest, match="copy"):
        shared.exchange(weight=train(model, model.optimizer), wait=0)


def by_hand(model: Any, rule: Callable[[Any], object], steps: int) -> int:
    """Each step has the gradients of two batches, for a loss that is least where every weight is 0.25."""
    for _ in range(steps):
        for _ in range(2):
            torch.autograd.backward([(w - 0.25).square().sum() / 4 for w in model.base.parameters()])
        with torch.no_grad():
            rule(model.base)
        model.zero_grad()
    return 1


def rounds_by_hand(pair: list[Bank], rule: Callable[[Any], object], steps: int) -> Iterator[Any]:
    """Yields the model after each exchange. The other bank always sends ones."""
    shared = SharedBase(pair[0], model := make())
    ones = {name: torch.ones_like(tensor) for name, tensor in shared_tensors(model, "base").items()}
    for round in range(1, 5):
        pair[1].submit(ones, round=round, after=round - 1, weight=1, wait=PATIENCE_S)
        shared.exchange(weight=by_hand(model, rule, steps), wait=PATIENCE_S)
        pair[1].fetch(round)
        yield model


@pytest.mark.parametrize(("steps", "after_pytorch"), [(1, False), (3, False), (3, True)])
def test_a_copy_outside_any_optimizer_is_refused(pair: list[Bank], steps: int, after_pytorch: bool) -> None:
    copies: dict[Any, torch.Tensor] = {}

    def from_the_copy(base: nn.Module) -> None:
        if after_pytorch:
            torch.optim.SGD(base.parameters(), lr=0.01).step()
        for weight in base.parameters():
            weight.copy_(copies.setdefault(weight, weight.clone()).sub_(cast(Any, weight.grad), alpha=0.01))

    rounds = rounds_by_hand(pair, from_the_copy, steps)
    next(rounds)
    next(rounds)  # A step goes back in this round, and the next round's last step shows why.
    with pytest.raises(BadRequest, match="a copy of its own"):
        next(rounds)


def test_unknown_state_is_refused_at_its_second_step_from_an_average(pair: list[Bank]) -> None:
    shared, model, _ = after_an_average(pair, Halved)
    for _ in range(2):
        train(model, model.optimizer)
    for weight in model.base.parameters():
        weight.data += 0.5  # It has made no leap now, so only the shift can show the copy.
    with pytest.raises(BadRequest, match="a copy of its own"):
        shared.exchange(weight=1, wait=0)


class Newton(torch.optim.SGD):
    pass


@pytest.mark.parametrize("steps", [1, 3])
@pytest.mark.parametrize("kind", [None, torch.optim.SGD, Newton])
def test_honest_steps_that_land_where_the_bank_was_pass(pair: list[Bank], kind: Any, steps: int) -> None:
    def to_the_least(base: nn.Module) -> None:
        if kind:
            kind(base.parameters(), lr=1).step()
        for weight in () if kind else base.parameters():
            weight.sub_(cast(Any, weight.grad))

    for model in rounds_by_hand(pair, to_the_least, steps):
        np.testing.assert_allclose(model.base.bias.detach(), 0.625, atol=1e-3)
        np.testing.assert_allclose(model.base.weight.detach(), 0.625, atol=1e-3)


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_private_projection_must_be_the_founders_unless_it_is_personal_or_changes(is_saved: bool) -> None:
    def projected(seed: int) -> Any:
        model = make()
        torch.manual_seed(seed)
        for name, shape in ("projection", (4, 4)), ("queue", (4, 4)), ("own", (4, 4)), ("mean", (1, 4)):
            model.register_buffer(name, torch.randn(shape), persistent=is_saved)
        angles = torch.outer(torch.arange(64.0 + seed), torch.logspace(0, -3, 8))
        model.register_buffer("sines", angles.sin(), persistent=False)
        return model

    def train_once(model: Any) -> int:
        model.queue += 1
        return train(model)

    with sealedsum.local_cluster(shared_tensors(projected(0), "base", personal="own"), banks=2) as cluster:
        shared = SharedBase(bank := cluster.banks()[0], model := projected(1))
        with pytest.raises(BadUpdate, match=r'differ.*: "?buffer projection"?\. '):
            shared.exchange(weight=train_once(model), wait=0)
        (model := projected(1)).projection = projected(0).projection
        with pytest.raises(sealedsum.NotPublished):
            SharedBase(bank, model, restore_head=False).exchange(weight=train_once(model), wait=0)
        assert bank.status().receipts == 1
