"""Bug 223: a constant of the base, such as an attention mask, gets none of a round's noise."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
import torch

import sealedsum
from sealedsum._site import Options, Task
from sealedsum._unmoved import Unmoved
from sealedsum._untrained import Untrained
from sealedsum._values import whole
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, command

MASK = np.tril(np.ones((16, 16), np.float32))


def make_model() -> torch.nn.Module:
    model = torch.nn.Linear(2, 2)
    model.register_buffer("mask", torch.tensor(MASK))
    model.register_buffer("edges", torch.linspace(0.1, 0.9, 64))
    return model


def task(bank: sealedsum.Bank, initial: Untrained | dict[str, Any], after: int) -> Task:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None, non_negative=())
    return Task(bank, initial, after, options, restore=True)


@pytest.mark.parametrize("adam", [None, sealedsum.FedAdam()])
def test_constant_buffers_stay_exact_through_rounds_and_restarts(adam: sealedsum.FedAdam | None) -> None:
    base = shared_tensors(make_model(), "*")
    with sealedsum.local_cluster(adam.layout(base) if adam else base, banks=1) as cluster:
        for until in (2, 2, 3):
            model = make_model()
            shared = SharedBase(cluster.banks()[0], model, shared="*", optimizer=adam)
            shared.run(lambda: 1, until_round=until)
            for name, constant in make_model().named_buffers():
                assert torch.equal(model.get_buffer(name), constant)


def test_a_task_keeps_a_mask_exact() -> None:
    initial: dict[str, Any] = {"mask": MASK, "weight": np.zeros(2, np.float32)}
    with sealedsum.local_cluster(initial, banks=1, share="mask") as cluster:
        for after in range(3):
            given = task(cluster.banks()[0], initial, after)
            assert np.array_equal(given.model["mask"], MASK)
            assert given.submit(given.model | {"weight": given.model["weight"] + 0.25}, 1)


def test_a_trained_tensor_that_was_taken_for_a_mask_is_refused() -> None:
    initial: dict[str, Any] = {"mask": MASK, "weight": np.zeros(2, np.float32)}
    with sealedsum.local_cluster(initial, banks=1, statement={"roles": {"mask": "constant"}}) as cluster:
        (bank,), trained = cluster.banks(), initial | {"mask": MASK * 0.9}
        with pytest.raises(sealedsum.BadUpdate, match=r'"mask".*--share'):
            task(bank, Untrained(initial, untied=True), 0).submit(trained, 1)
        with pytest.raises(sealedsum.BadUpdate, match=r'"mask".*--share'):
            bank.submit(trained, round=1, weight=1, after=0)
        assert bank.submit(initial, round=1, weight=1, after=0).round == 1


@pytest.mark.usefixtures("idle_banks")
def test_a_tensor_that_only_another_bank_trains_gets_the_average() -> None:
    with sealedsum.local_cluster({"mask": MASK}, banks=2) as cluster:
        for bank, step in zip(cluster.banks(), (0, 1), strict=True):
            assert task(bank, {"mask": MASK}, 0).submit({"mask": MASK + step}, 1)
        assert np.allclose(task(cluster.banks()[0], {"mask": MASK}, 1).model["mask"], MASK + 0.5, atol=0.01)


def test_steps_within_the_error_bound_are_not_undone() -> None:
    with sealedsum.local_cluster(shared_tensors(make_model(), "*"), banks=1, tolerance=1e-3) as cluster:
        (bank,), model = cluster.banks(), make_model()
        shared = SharedBase(bank, model, shared="*", non_negative=())
        model.get_buffer("mask").add_(1e-6)
        shared.exchange(weight=1, wait=PATIENCE_S)
        average = bank.fetch(1).tensors["mask"]
        assert np.array_equal(model.get_buffer("mask"), average)
        assert np.array_equal(task(bank, make_model().state_dict(), 1).model["mask"], average)


def test_adam_gathers_no_steps_for_a_tensor_while_it_is_kept_exact() -> None:
    """Those would all be taken at once, when a frozen layer is first trained."""
    adam, model = sealedsum.FedAdam(lr=0.3), make_model()
    with sealedsum.local_cluster(adam.layout(shared_tensors(model, "*")), banks=1) as cluster:
        (bank,) = cluster.banks()
        SharedBase(bank, model, shared="*", optimizer=adam).run(lambda: 1, until_round=4)
        sent = bank.fetch(4).tensors
        assert np.allclose(sent["fedadam/start/mask"], MASK, rtol=0, atol=2 * bank.error_bound)
        assert np.allclose(sent["fedadam/mean/mask"], 0, rtol=0, atol=2 * bank.error_bound)


def test_a_mask_stays_exact_when_the_next_round_has_a_finer_tolerance(tmp_path: Path) -> None:
    initial, file = {"mask": MASK}, tmp_path / "base"
    safetensors.numpy.save_file(initial, file)
    with sealedsum.local_cluster(initial, banks=1, tolerance=1e-3) as cluster:
        command("model", "reshape", "--kit", cluster.operator_kit, "default", file, "--tolerance", "1e-5")
        for after in range(3):
            given = task(cluster.banks()[0], initial, after)
            assert np.array_equal(given.model["mask"], MASK)
            assert given.submit(given.model, 1)


@pytest.mark.parametrize("steps", [(0, 0.02), (0.0001, 0.0002), (0.0003, -0.01)])
@pytest.mark.usefixtures("idle_banks")
def test_small_moves_add_up_to_their_plain_average(steps: tuple[float, float]) -> None:
    """Bug 228. Each round moves the average by a fifth of the tolerance at most."""
    with sealedsum.local_cluster({"mask": MASK}, banks=2, tolerance=1e-3) as cluster:
        banks = cluster.banks()
        for after in range(12):
            for bank, step, weight in zip(banks, steps, (99, 1), strict=True):
                given = task(bank, {"mask": MASK}, after)
                assert given.submit({"mask": given.model["mask"] + step}, weight)
        for bank in banks:
            moved = (task(bank, {"mask": MASK}, 12).model["mask"] - MASK).mean()
            assert moved == pytest.approx(12 * np.average(steps, weights=(99, 1)), abs=3e-4)


def test_small_moves_outlast_a_restart_and_a_round_that_their_bank_misses() -> None:
    unmoved = Unmoved({"mask": MASK}, {})
    unmoved.note({"mask": MASK + 0.02})
    both = sealedsum.Manifest(1, 100, {"heavy": 99, "light": 1}, 0)
    unmoved.settle(sealedsum.Aggregate(both, {"mask": MASK + 0.0002}), "light", 1e-3)
    restarted = Unmoved({"mask": MASK}, unmoved.to_keep() | {"mask": MASK + 0.04})
    alone = sealedsum.Manifest(2, 99, {"heavy": 99}, 1)
    values, owed = restarted.settle(sealedsum.Aggregate(alone, {"mask": MASK + 1e-5}), "light", 1e-3)
    assert values["mask"] is MASK
    assert whole(owed["mask"]) == pytest.approx(0.02, abs=1e-6)


def test_a_parameter_that_no_bank_changes_stays_exact() -> None:
    model = torch.nn.ParameterDict({"mask": torch.tensor(MASK), "unused": torch.linspace(-1, 1, 50)})
    first = shared_tensors(model, "*")
    with sealedsum.local_cluster(first, banks=1) as cluster:
        SharedBase(cluster.banks()[0], model, shared="*").run(lambda: 1, until_round=2)
    torch.testing.assert_close(shared_tensors(model, "*"), first, rtol=0, atol=0)


@pytest.mark.usefixtures("idle_banks")
def test_a_bank_that_restores_the_average_by_itself_sends_no_step_twice() -> None:
    """Its program's values are within the error bound of the average, and yet the tensor has moved."""
    with sealedsum.local_cluster({"mask": MASK}, banks=2, tolerance=1e-3) as cluster:
        own, other = cluster.banks()
        for bank, step in (own, 1.01), (other, 0.99):
            assert task(bank, {"mask": MASK}, 0).submit({"mask": MASK + step}, 1)
        restored = own.fetch(1, wait=PATIENCE_S).tensors
        for bank, initial in (own, restored), (other, {"mask": MASK}):
            given = task(bank, initial, 1)
            assert given.submit(given.model, 1)
        assert np.allclose(own.fetch(2, wait=PATIENCE_S).tensors["mask"], MASK + 1, rtol=0, atol=2e-3)


def test_clipping_to_the_norm_limit_scales_only_what_training_has_moved() -> None:
    model = torch.nn.Module()
    model.trained, model.frozen = (torch.nn.Parameter(torch.ones(4), trains) for trains in (True, False))
    model.register_buffer("table", torch.linspace(0.01, 0.02, 4000))
    first = shared_tensors(model, "*")
    with sealedsum.local_cluster(first, banks=1, holders=4, norm_limit=5) as cluster:
        shared = SharedBase(cluster.banks()[0], model, shared="*", clip=True)
        model.state_dict()["trained"][:2] = 7
        assert shared.exchange(weight=1, wait=PATIENCE_S).receipt
    now = model.state_dict()
    assert all(torch.equal(now[name], first[name]) for name in ("frozen", "table"))
    assert float(now["trained"][0] / now["trained"][2]) == pytest.approx(7, abs=1e-3)
    assert float(torch.cat([*now.values()]).norm()) == pytest.approx(5, abs=0.01)


def test_clipping_to_the_norm_limit_does_not_turn_fedadam_against_the_training() -> None:
    """The update has the weights twice, so its norm is 5.6."""
    model, adam = torch.nn.ParameterDict({"w": torch.full((1000,), 0.12)}), sealedsum.FedAdam(lr=0.1)
    with sealedsum.local_cluster(
        adam.layout(model.state_dict()), banks=1, holders=4, norm_limit=5
    ) as cluster:
        shared = SharedBase(bank := cluster.banks()[0], model, shared="*", clip=True, optimizer=adam)
        model["w"].data += 0.012
        assert shared.exchange(weight=1, wait=PATIENCE_S).receipt
        sent = bank.fetch(1).tensors
    assert sent["w"] / sent["fedadam/start/w"] == pytest.approx(1.1, abs=1e-3)
    assert np.linalg.norm([*sent.values()]) == pytest.approx(5, abs=0.01)
