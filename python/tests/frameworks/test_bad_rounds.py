"""One bank spoils a round. The other declines it, or adopts it and then obeys the operator's revert.

Each round of honest training adds STEP to the base, and adds the base's mean to the head.
"""

import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn
from transformers import Trainer, TrainingArguments

import sealedsum
import sites
from sealedsum import Bank, Candidate, Declined, FedAdam, LocalCluster, NoWorse, _checkpoint
from sealedsum._earlier_heads import thinned
from sealedsum.torch import SharedBase, shared_tensors
from sealedsum.transformers import SealedSumCallback
from support import PATIENCE_S, command, eventually

STEP = 2**-6
pytestmark = pytest.mark.filterwarnings("ignore:.*pin_memory")


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.base, self.head = nn.Parameter(torch.linspace(0, 0.5, 8)), nn.Parameter(torch.zeros(()))
        self.register_buffer("mask", torch.tensor([0.0, 1.0]))

    def forward(self, x: Any = None) -> dict[str, torch.Tensor]:
        return {"loss": -STEP * self.base.sum() - self.head * self.base.detach().mean()}

    def step(self) -> int:
        self.head.data += self.base.data.mean()
        self.base.data += STEP
        return 1

    def is_after(self, steps: int, head_steps: int | None = None) -> bool:
        """Whether all that it has learnt comes from so many honest rounds."""
        head = sum(0.25 + STEP * step for step in range(steps if head_steps is None else head_steps))
        wanted = Model().base + STEP * steps
        is_exact = self.get_buffer("mask").tolist() == [0, 1]
        return (
            is_exact and torch.allclose(self.base, wanted, atol=1e-3) and abs(self.head.item() - head) < 1e-2
        )


SHARED = ["base", "mask"]


@pytest.fixture
def cluster() -> Iterator[LocalCluster]:
    with sealedsum.local_cluster(shared_tensors(Model(), SHARED), banks=2) as cluster:
        yield cluster


def send(bank: Bank, round: int, after: int, steps: float) -> None:
    tensors = shared_tensors(Model(), SHARED)
    tensors["base"] += STEP * steps
    bank.submit(tensors, round=round, after=after, weight=1, wait=PATIENCE_S)


def poison(bank: Bank, round: int) -> None:
    tensors = {name: np.full(shape, -8.0) for name, shape in bank.layout.items()}
    bank.submit(tensors, round=round, after=round - 1, weight=1, wait=PATIENCE_S)


def revert(cluster: LocalCluster, to: int) -> None:
    command("round", "revert", "--kit", cluster.operator_kit, "--to", to)


def spoil_round_3(cluster: LocalCluster, is_ready: Callable[[sealedsum.Status], object]) -> None:
    """Plays the second bank, and the operator, who reverts to round 2. That abandons round 4."""
    other = cluster.banks()[1]
    for round in 1, 2:
        send(other, round, round - 1, round)
        other.fetch(round, wait=PATIENCE_S)
    poison(other, 3)
    eventually(lambda: (status := other.status()).open_round == 4 and is_ready(status))
    revert(cluster, 2)
    send(other, 5, 2, 3)


# A bank that declines round 3 has trained its head for that round. One that adopts it goes back to that head.
either_way = pytest.mark.parametrize(
    ("options", "is_ready"),
    [({}, lambda status: status.declined == 1), ({"accept": lambda _: True}, lambda status: status.receipts)],
    ids=["declined", "adopted"],
)


def is_mended(model: Model) -> bool:
    model.head.data -= 0.25 + 2 * STEP  # It has been trained from round 2 twice.
    return model.is_after(3)


@either_way
def test_a_loop_that_never_stops_ends_with_the_good_model(
    cluster: LocalCluster, options: Any, is_ready: Any, caplog: pytest.LogCaptureFixture
) -> None:
    shared, loaded = SharedBase(cluster.banks()[0], model := Model(), note="--é 1", **options), list[int]()
    with ThreadPoolExecutor() as pool:
        pool.submit(spoil_round_3, cluster, is_ready)
        shared.run(model.step, after_round=lambda result: loaded.append(result.manifest.round), until_round=5)
    assert is_mended(model)
    assert loaded == ([1, 2, 3, 2, 5] if options else [1, 2, 5])
    assert ("revert has discarded" if options else "declines round 3, since it is") in caplog.text
    history = shared.bank.lineage()
    assert [(one["round"], one["base"]) for one in history["rounds"]] == [(1, 0), (2, 1), (5, 2)]
    assert [bank["note"] for bank in shared.bank.lineage(3, first=3)["rounds"][0]["banks"]] == ["--é 1", ""]
    assert "train less" not in caplog.text


@either_way
def test_a_trainer_ends_with_the_good_model(
    cluster: LocalCluster, options: Any, is_ready: Any, tmp_path: Path
) -> None:
    quiet: Any = {"save_strategy": "no", "report_to": [], "use_cpu": True, "disable_tqdm": True}
    args = TrainingArguments(
        str(tmp_path), max_steps=5, lr_scheduler_type="constant", max_grad_norm=0, **quiet
    )
    optimizer = torch.optim.SGD((model := Model()).parameters(), lr=1)
    callback = SealedSumCallback(cluster.kits[0], every=1, weight=1, **options)
    rows: Any = [{"x": 0}] * 8
    trainer = Trainer(model, args, train_dataset=rows, callbacks=[callback], optimizers=(optimizer, None))
    with ThreadPoolExecutor() as pool:
        pool.submit(spoil_round_3, cluster, is_ready)
        trainer.train()
    assert is_mended(model)


@either_way
@pytest.mark.parametrize("route", ["Message API", "FLARE"])
def test_a_job_ends_with_the_good_model(
    cluster: LocalCluster, options: Any, is_ready: Any, route: str
) -> None:
    def script(_: int, given: sites.Model) -> tuple[sites.Model, int, sites.Model]:
        (model := Model()).load_state_dict({name: torch.tensor(array) for name, array in given.items()})
        return model.state_dict(), model.step(), {}

    first: Any = type("FirstBank", (), {"kits": cluster.kits[:1]})
    with ThreadPoolExecutor() as pool:
        pool.submit(spoil_round_3, cluster, is_ready)
        if options:  # The next task must find the round that it has sent to abandoned.
            sites.run(route, first, Model(), script, rounds=5, **options)
        else:
            sites.run(route, first, Model(), script, rounds=4, apart=True, note="job")
    cluster.banks()[0].fetch(5, wait=PATIENCE_S)
    assert cluster.banks()[0].lineage()["rounds"][-1]["banks"][0]["note"] == ("" if options else "job")
    SharedBase(cluster.banks()[0], model := Model()).catch_up()
    assert is_mended(model)


def play(cluster: LocalCluster, rounds: int, **options: Any) -> tuple[SharedBase, Model]:
    own, other = cluster.banks()
    shared = SharedBase(own, model := Model(), **options)
    for round in range(1, rounds + 1):
        send(other, round, round - 1, round)
        shared.exchange(weight=model.step(), wait=PATIENCE_S)
        other.fetch(round)
    return shared, model


def test_a_bank_that_declines_sends_nothing_and_a_restart_declines_again(cluster: LocalCluster) -> None:
    (shared, model), (own, other) = play(cluster, 2), cluster.banks()
    poison(other, 3)
    result = shared.exchange(weight=model.step(), wait=PATIENCE_S)
    assert (result.manifest.round, shared.declined) == (2, 3) and "round revert" in result.declined
    assert model.is_after(2, 3)
    with pytest.raises(Declined, match="declines round 3"):
        shared.exchange(weight=model.step(), wait=0)
    assert (own.status().receipts, own.status().declined) == (0, 1)
    SharedBase(own, again := Model()).run(again.step, until_round=3)
    assert again.is_after(2, 3)
    assert SharedBase(own, Model(), accept=lambda _: True).catch_up() == own.fetch(3).manifest


def test_held_out_rows_show_a_base_that_is_near_and_bad(cluster: LocalCluster) -> None:
    def loss(model: Model) -> torch.Tensor:
        assert not model.training and not torch.is_grad_enabled()
        return 0.5 - model.base.mean()

    def fail(candidate: Candidate) -> None:
        assert candidate.model.base.mean() < 0.2 and not candidate.is_far

    (shared, model), (own, other) = play(cluster, 2, accept=NoWorse(loss)), cluster.banks()
    send(other, 3, 2, -12)
    shared._accept = fail
    with pytest.raises(sealedsum.BadRequest, match="returns nothing"):
        shared.exchange(weight=model.step(), wait=PATIENCE_S)
    assert model.is_after(3) and model.training
    restarted = SharedBase(own, again := Model(), accept=NoWorse(loss))
    assert restarted.catch_up() == own.fetch(2).manifest and again.is_after(2, 3)
    assert "held-out rows is 0.32" in restarted._follower.why


@pytest.mark.parametrize("joins_at", [2, 3])
def test_a_newcomer_gets_earlier_rounds_to_compare_with(cluster: LocalCluster, joins_at: int) -> None:
    own, other = cluster.banks()
    for round, steps in enumerate([1, 2, 400], 1):
        for bank in own, other:
            send(bank, round, round - 1, steps)
        other.fetch(round, wait=PATIENCE_S)
        if round >= joins_at:
            (shared := SharedBase(own, Model(), restore_head=False)).catch_up()
    assert (shared.round, shared.declined) == (2 if joins_at == 2 else 0, 3)


def test_a_program_may_die_at_each_write_of_a_revert(cluster: LocalCluster, monkeypatch: Any) -> None:
    (shared, model), (own, other) = play(cluster, 2, accept=lambda _: True), cluster.banks()
    poison(other, 3)
    shared.exchange(weight=model.step(), wait=PATIENCE_S)
    with pytest.raises(sealedsum.NotPublished):
        shared.exchange(weight=model.step(), wait=0)
    revert(cluster, 2)
    replace, lives = _checkpoint.replace, itertools.count()

    def die_before_or_after(*args: Any) -> None:
        if next(lives) % 2:
            replace(*args)
        raise SystemExit

    monkeypatch.setattr(_checkpoint, "replace", die_before_or_after)
    while True:
        with suppress(SystemExit):
            SharedBase(own, model := Model()).catch_up()
            break
    assert model.is_after(2, 3) and next(lives) == 4


@pytest.mark.parametrize("kind", ["FedAdam", "outer momentum"])
def test_an_outer_optimizer_goes_back_too(kind: str) -> None:
    """Round 5 comes from round 2 just as round 3 did, if it has no trace of round 3."""
    adam, base = FedAdam() if kind == "FedAdam" else None, shared_tensors(Model(), "base")
    more: Any = (
        {}
        if adam
        else {
            "differences": True,
            "step_bound": 0.5,
            "outer_rate": 0.7,
            "outer_momentum": 0.9,
            "max_weight": 1,
        }
    )
    with sealedsum.local_cluster(adam.layout(base) if adam else base, banks=1, **more) as cluster:
        shared = SharedBase(cluster.banks()[0], model := Model(), shared="base", optimizer=adam)
        shared.run(model.step, until_round=3)
        third, local = model.base.detach().clone(), torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
        model()["loss"].backward()
        local.step()
        eventually(lambda: shared.bank.status().open_round == 4)
        revert(cluster, 2)
        shared.run(model.step, until_round=5)
    torch.testing.assert_close(model.base.data, third, rtol=0, atol=1e-3)
    assert not local.state[model.base]


def test_a_revert_brings_back_no_head_that_the_bank_has_given_up(cluster: LocalCluster) -> None:
    play(cluster, 3)
    own = cluster.banks()[0]
    (shared := SharedBase(own, model := Model(), restore_head=False)).catch_up()
    model.step()
    shared.save()
    eventually(lambda: own.status().open_round == 4)
    revert(cluster, 1)
    shared.catch_up()
    assert model.is_after(1, 0)


def test_earlier_heads_thin_out_with_age() -> None:
    kept: list[int] = []
    for round in range(1000):
        kept.append(round)
        kept = sorted(set(kept) - set(thinned(kept, 24)))
    assert len(kept) == 24 and kept[-12:] == list(range(988, 1000)) and kept[0] == 0
    assert all(later - earlier <= 1000 - later for earlier, later in itertools.pairwise(kept[1:]))
