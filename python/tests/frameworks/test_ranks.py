"""One bank with two ranks under DistributedDataParallel."""

import gc
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.multiprocessing.spawn import spawn
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader, TensorDataset

import sealedsum
from sealedsum import BadRequest, BadUpdate, Bank, _carried, _ranks
from sealedsum.torch import SharedBase, proximal_term, shared_tensors
from support import PATIENCE_S, command, eventually


class Sum(nn.Module):
    """Its gradient is its input, at every value."""

    def __init__(self) -> None:
        super().__init__()
        self.base, self.head = nn.Parameter(torch.zeros(4)), nn.Parameter(torch.zeros(2))

    def forward(self, x: float) -> torch.Tensor:
        return x * (self.base.sum() + self.head.sum())


def enter(rank: int, program: Callable[[int, Path], None], kit: Path, store: Path) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", init_method=f"file://{store}", rank=rank, world_size=2)
    program(rank, kit)
    dist.barrier()
    dist.destroy_process_group()


def trains(rank: int, kit: Path) -> None:
    bank, other = Bank(kit), Bank(kit.with_name("bank-0002"))
    if rank:
        bank.submit = bank.fetch = bank.status = None  # type: ignore[method-assign, assignment]
    base = 0.0
    for until, unwrapped in (2, False), (3, True):  # The second time is a restart.
        wrapper = DistributedDataParallel(model := Sum())
        gc.freeze()  # Bug 394
        shared = SharedBase(bank, model if unwrapped else wrapper, shared="base")

        def train(wrapper: nn.Module = wrapper, shared: SharedBase = shared) -> int:
            nonlocal base
            wrapper.zero_grad()
            wrapper(-0.25 * (1 + 2 * rank)).backward()  # The ranks' mean is -0.5.
            torch.optim.SGD(wrapper.parameters(), lr=1).step()
            if rank:
                other.submit(
                    {"base": np.full(4, 2.0)}, round=shared.round + 1, no_base=True, weight=3, wait=PATIENCE_S
                )
            base = (base + 0.5 + 3 * 2.0) / 4
            return 1

        shared.run(train, until_round=until)
        assert shared.round == until
        np.testing.assert_allclose(model.base.data, base, rtol=0, atol=1e-4)
        assert model.head.tolist() == [0.5 * until] * 2
    model.base.data[0] = torch.nan
    with pytest.raises(BadUpdate, match="NaN"):
        shared.exchange(weight=1)


def reports_by_the_first_ranks_layout(rank: int, kit: Path) -> None:
    """Only that rank hears of a new shape, here one with room for metrics."""
    shared = SharedBase(Bank(kit), DistributedDataParallel(Sum()), shared="base")
    if rank == 0:
        shared.bank.layout = shared.bank.layout | {_carried.ROOM: _carried.SHAPE}
    shared.run(lambda: 1, until_round=0, report_to=print)


def misuses(rank: int, kit: Path) -> None:
    early = SharedBase(Bank(kit), model := Sum(), shared="base")
    wrapper = DistributedDataParallel(model)
    with pytest.raises(BadRequest, match="after wrapping"):
        early.exchange(weight=1)
    if rank == 0:
        _ranks.FIRST_MEETING_S = 1
        with pytest.raises(BadRequest, match="every rank must make SharedBase"):
            SharedBase(Bank(kit), wrapper, shared="base")


def lacks_the_first_rank(rank: int, kit: Path) -> None:
    """Bug 393."""
    wrapper = DistributedDataParallel(Sum())
    SharedBase(Bank(kit), wrapper, shared="base")  # A second one must not wait for ever either.
    if rank:
        _ranks.FIRST_MEETING_S = 1
        with pytest.raises(BadRequest, match="every rank must make SharedBase"):
            SharedBase(Bank(kit), wrapper, shared="base")


def adds_fedprox_to_shards(rank: int, kit: Path) -> None:
    """Bug 395."""
    model: Any = fully_shard(Sum())
    penalty = proximal_term(model, mu=0.5, shared="base")
    with torch.no_grad():
        model.base += 2
    loss = model(1.0) + penalty()
    loss.backward()
    assert (loss.item(), model.base.grad.full_tensor().tolist()) == (8 + 4, [1 + 1] * 4)


def trains_a_head_of_its_own(rank: int, kit: Path) -> None:
    model = Sum()
    fully_shard(model, ignored_params={model.head})
    (shared := SharedBase(Bank(kit), model, shared="base")).save()
    model.head.data += rank
    for trains_now in True, False:
        model.head.requires_grad_(trains_now)
        with pytest.raises(BadUpdate, match="differs between the ranks"):
            shared.save()


def trains_a_head_that_ddp_ignores(rank: int, kit: Path) -> None:
    model = Sum()
    DistributedDataParallel._set_params_and_buffers_to_ignore_for_model(model, ["head"])  # type: ignore[no-untyped-call]
    (shared := SharedBase(Bank(kit), DistributedDataParallel(model), shared="base")).save()
    model.head.data += rank
    with pytest.raises(BadUpdate, match="differs between the ranks"):
        shared.save()

    # If it is frozen, one rank can save by itself, and the ranks are compared in the next round.
    model.head.requires_grad_(False)
    shared = SharedBase(Bank(kit), DistributedDataParallel(model), shared="base", restore_head=False)
    if rank == 0:
        shared.save()
    model.head.data += 1
    with pytest.raises(BadUpdate, match="differs between the ranks"):
        shared.exchange(weight=1)


def judges_on_shards_and_goes_back(rank: int, kit: Path) -> None:
    other = Bank(kit.with_name("bank-0002"))
    model: Any = fully_shard(Sum())
    optimizer = torch.optim.SGD(model.parameters(), lr=0.25, momentum=0.5)
    shared = SharedBase(Bank(kit), model, shared="base", accept=sealedsum.NoWorse(lambda m: 10 - m(1.0)))

    def play(round: int, value: float) -> str:
        optimizer.zero_grad()
        model(-1.0).backward()
        optimizer.step()
        if rank:
            other.submit(
                {"base": np.full(4, value)}, round=round, after=shared.round, weight=1, wait=PATIENCE_S
            )
        return shared.exchange(weight=1, wait=PATIENCE_S).declined

    def has_round_1() -> bool:
        return shared.round == 1 and np.allclose(model.base.full_tensor().data, 0.5, rtol=0, atol=1e-4)

    assert not play(1, 0.75) and not play(2, 1.0)
    if rank == 0:
        eventually(lambda: other.status().open_round == 3)
        command("round", "revert", "--kit", kit.parents[1] / "operator", "--to", 1)
    shared.catch_up()
    assert has_round_1() and not optimizer.state[model.base]
    assert not play(4, 1.25)
    base = model.base.full_tensor().data
    assert "held-out" in play(5, -8.0) and shared.declined == 5
    assert torch.equal(model.base.full_tensor().data, base)


def pays_once(rank: int, kit: Path) -> None:
    """Bug 404. Opacus takes seconds to import, which the other programs' ranks are spared."""
    from opacus import PrivacyEngine

    from sealedsum.privacy import Budget

    if rank == 0:
        Budget.create(Bank(kit), epsilon=1, delta=1e-5, rows=1000)
    model, engine = DistributedDataParallel(nn.Linear(4, 1)), PrivacyEngine(accountant="rdp")
    wrapped, optimizer, loader = engine.make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
        data_loader=DataLoader(TensorDataset(torch.randn(1000, 4)), batch_size=100),
        noise_multiplier=2,
        max_grad_norm=1,
    )
    budget = Budget(Bank(kit))
    for (rows,) in budget.batches(loader, optimizer):
        optimizer.zero_grad()
        wrapped(rows).mean().backward()
        optimizer.step()
    assert budget.spent == pytest.approx(engine.get_epsilon(1e-5))
    with pytest.raises(sealedsum.BudgetSpent):
        budget.batches(loader, optimizer, steps=1000)


@pytest.mark.parametrize(
    "program",
    [
        trains,
        reports_by_the_first_ranks_layout,
        misuses,
        lacks_the_first_rank,
        adds_fedprox_to_shards,
        trains_a_head_of_its_own,
        trains_a_head_that_ddp_ignores,
        judges_on_shards_and_goes_back,
        pays_once,
    ],
)
def test_every_rank_has_the_average_or_is_told_what_to_do(
    program: Callable[[int, Path], None], tmp_path: Path
) -> None:
    with sealedsum.local_cluster(shared_tensors(Sum(), "base"), banks=2) as cluster:
        spawn(enter, (program, cluster.kits[0], tmp_path / "store"), nprocs=2)  # type: ignore[no-untyped-call]
