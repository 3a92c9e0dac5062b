"""A program that is started again never resets the base or the private head."""

import shutil
from collections import OrderedDict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from torch import nn

import sealedsum
from sealedsum import Bank
from sealedsum.torch import Exchange, SharedBase, shared_tensors
from support import PATIENCE_S, assert_close, command, eventually


def make_model(outputs: int = 1) -> nn.Module:
    torch.manual_seed(0)
    return nn.Sequential(OrderedDict(base=nn.Linear(8, 16), head=nn.Linear(16, outputs)))


def train(model: nn.Module) -> int:
    with torch.no_grad():
        for parameter in model.parameters():
            parameter.add_(0.25)
    return 1


def values(model: nn.Module, part: str) -> dict[str, np.ndarray]:
    return {name: tensor.numpy().copy() for name, tensor in shared_tensors(model, part).items()}


@pytest.fixture
def trained() -> Iterator[tuple[Bank, nn.Module]]:
    """A bank, and its model after one round."""
    model = make_model()
    with sealedsum.local_cluster(values(model, "base"), banks=1) as cluster:
        (bank,) = cluster.banks()
        SharedBase(bank, model, shared="base").exchange(weight=train(model))
        yield bank, model


def test_a_new_process_gets_the_base_and_the_head_back(trained: tuple[Bank, nn.Module]) -> None:
    bank, before = trained
    after = make_model()
    SharedBase(bank, after, shared="base").catch_up()
    np.testing.assert_equal(values(after, "*"), values(before, "*"))


def test_no_lag_lets_an_untrained_model_in(trained: tuple[Bank, nn.Module]) -> None:
    bank, before = trained
    assert SharedBase(bank, make_model(), shared="base", max_lag=5).exchange(weight=1).receipt is None
    assert_close(bank.fetch().tensors, values(before, "base"))


def test_a_lost_head_is_an_error(trained: tuple[Bank, nn.Module]) -> None:
    bank, _ = trained
    shutil.rmtree(bank.checkpoint.parent)
    for start in (SharedBase.catch_up, lambda shared: shared.exchange(weight=1)):
        with pytest.raises(sealedsum.CheckpointError, match="took part in round 1"):
            start(SharedBase(bank, make_model(), shared="base"))


def test_a_damaged_or_unfit_checkpoint_is_an_error(trained: tuple[Bank, nn.Module]) -> None:
    bank, _ = trained
    with pytest.raises(sealedsum.CheckpointError, match="of another model"):
        SharedBase(bank, make_model(outputs=2), shared="base")
    sound = bank.checkpoint.read_bytes()
    flips = [sound[:i] + bytes([sound[i] ^ 1]) + sound[i + 1 :] for i in range(len(sound))]
    for damaged in [b"", sound[:-1], *flips]:
        bank.checkpoint.write_bytes(damaged)
        with pytest.raises(sealedsum.CheckpointError, match="from a backup"):
            SharedBase(bank, make_model(), shared="base")


def test_a_head_is_reset_when_asked_and_the_old_one_is_kept(trained: tuple[Bank, nn.Module]) -> None:
    bank, _ = trained
    old, model = bank.checkpoint.read_bytes(), make_model()
    SharedBase(bank, model, shared="base", restore_head=False).catch_up()
    np.testing.assert_equal(values(model, "head"), values(make_model(), "head"))
    assert old in [path.read_bytes() for path in bank.checkpoint.parent.iterdir()]


def test_a_diverged_head_does_not_replace_the_checkpoint(trained: tuple[Bank, nn.Module]) -> None:
    bank, model = trained
    shared, sound = SharedBase(bank, model, shared="base"), bank.checkpoint.read_bytes()
    shared.catch_up()
    model.state_dict()["head.bias"].fill_(torch.nan)
    with pytest.raises(sealedsum.BadUpdate, match="diverged"):
        shared.exchange(weight=1)
    assert bank.checkpoint.read_bytes() == sound


def test_an_empty_cluster_does_not_restart_the_training(trained: tuple[Bank, nn.Module]) -> None:
    bank, model = trained
    shared = SharedBase(bank, model, shared="base")
    shared.catch_up()
    shared.save()
    with sealedsum.local_cluster(values(model, "base"), banks=1) as empty:
        (moved,) = empty.banks()
        shutil.copytree(bank.checkpoint.parent, moved.checkpoint.parent)
        with pytest.raises(sealedsum.CheckpointError, match="published no round"):
            SharedBase(moved, make_model(), shared="base").catch_up()


@pytest.mark.usefixtures("idle_banks")
def test_a_receipt_of_an_abandoned_round_is_not_reported_as_counted() -> None:
    model = make_model()
    with sealedsum.local_cluster(values(model, "base"), banks=3, quorum=2, deadline=0.1) as cluster:
        first, *others = cluster.banks()
        shared = SharedBase(first, model, shared="base")
        with pytest.raises(sealedsum.NotPublished):
            shared.exchange(weight=1, wait=0)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "a test")
        for bank in others:
            bank.submit(values(model, "base"), round=2, no_base=True, weight=1, wait=60)
        eventually(lambda: first.status().latest_published == 2)
        result = shared.exchange(weight=1)
    assert (result.receipt, result.manifest.round) == (None, 2)


def test_a_bank_with_a_receipt_is_not_new_even_if_no_published_round_has_it() -> None:
    """Bug 377."""
    with sealedsum.local_cluster(values(make_model(), "base"), banks=2) as cluster:
        cluster.add_model("added", values(make_model(), "base"))
        for bank in cluster.banks()[0], cluster.banks("added")[0]:
            eventually(lambda bank=bank: bank.status().open_round)  # type: ignore[misc]
            with pytest.raises(sealedsum.NotPublished):
                SharedBase(bank, model := make_model(), shared="base").exchange(weight=train(model), wait=0)
            bank.checkpoint.unlink()
            with pytest.raises(sealedsum.CheckpointError, match="took part in round 1"):
                SharedBase(bank, make_model(), shared="base").catch_up()


def test_after_round_is_called_once_for_a_round_that_the_head_has_not_seen(
    trained: tuple[Bank, nn.Module],
) -> None:
    """Bug 405."""
    seen: list[Exchange] = []
    for _ in range(2):
        SharedBase(trained[0], make_model()).run(lambda: 1, after_round=seen.append, until_round=1)
    assert [exchange.manifest.round for exchange in seen] == [1]


def test_a_later_stage_gets_its_own_head_back_although_an_earlier_one_shares_that() -> None:
    """Bug 446."""
    with sealedsum.local_cluster(values(make_model(), "*"), banks=1) as cluster:
        cluster.add_model("personal", values(make_model(), "base"))
        models = make_model(), make_model()
        for model in models:
            (first := SharedBase(cluster.banks()[0], model)).run(partial(train, model), until_round=1)
            second = SharedBase(cluster.banks("personal")[0], model, shared="base")
            second.run(partial(train, model), until_round=1)
        np.testing.assert_equal(values(models[1], "*"), values(models[0], "*"))
        with pytest.raises(sealedsum.BadRequest, match="loaded its head over the base"):
            first.exchange(weight=1)


@pytest.mark.parametrize("false_start", [None, "another seed", "similar"])
@pytest.mark.usefixtures("idle_banks")
def test_with_round_0_a_half_trained_model_keeps_its_start_and_without_it_new_weights_replace_that(
    false_start: str | None,
) -> None:
    """Bugs 389 and 447."""
    with sealedsum.local_cluster(values(make_model(), "base"), banks=2) as cluster:
        (bank, other), first, second = cluster.banks(), make_model(), make_model()
        if false_start == "another seed":
            first.base = nn.Linear(8, 16)
        else:
            train(first if false_start else second)
        SharedBase(bank, first, round=0).catch_up()
        with pytest.raises(sealedsum.NotPublished):
            SharedBase(bank, second, round=None if false_start else 0).exchange(weight=1, wait=0)
        assert len(SharedBase(other, make_model()).exchange(weight=1).manifest.bases) == 1


@pytest.mark.usefixtures("idle_banks")
def test_with_round_0_a_bank_that_never_had_the_others_start_is_still_refused() -> None:
    with sealedsum.local_cluster(values(make_model(), "base"), banks=2) as cluster:
        (bank, other), model = cluster.banks(), make_model()
        for _ in range(2):
            train(model)
            (shared := SharedBase(bank, model, round=0)).catch_up()
        with pytest.raises(sealedsum.NotPublished):
            shared.exchange(weight=1, wait=0)
        with pytest.raises(sealedsum.BadUpdate, match="did not start from the same initial weights"):
            SharedBase(other, make_model()).exchange(weight=1)


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.usefixtures("idle_banks")
def test_a_new_shape_before_any_result_keeps_the_start_common(seed: int, tmp_path: Path) -> None:
    """The bank that had sent trains on from its update, unless the new program has other weights."""

    def reshaped() -> nn.Module:
        torch.manual_seed(seed)
        return nn.Sequential(OrderedDict(base=nn.Linear(8, 16), more=nn.Linear(16, 16)))

    with sealedsum.local_cluster(values(make_model(), "base"), banks=2) as cluster:
        (bank, other), old, new = (
            cluster.banks(),
            nn.ModuleDict({"base": make_model().get_submodule("base")}),
            reshaped(),
        )
        with pytest.raises(sealedsum.NotPublished):
            SharedBase(bank, old).exchange(weight=train(old), wait=0)
        save_file(values(new, "*"), tmp_path / "new")
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "new")
        command("round", "abandon", "--kit", cluster.operator_kit, "--round=1", "--reason=a test")
        eventually(lambda: bank.status().open_round == 2)
        (shared := SharedBase(bank, new, shared="*")).catch_up()
        assert_close(values(new, "base"), values(reshaped() if seed else old, "base"))
        with ThreadPoolExecutor() as pool:
            sent = pool.submit(shared.exchange, weight=train(new), wait=PATIENCE_S)
            SharedBase(other, reshaped(), shared="*").exchange(weight=1, wait=PATIENCE_S)
        assert len(sent.result().manifest.bases) == 1


@pytest.mark.parametrize("case", ["initial", "corrected", "one more layer", "round 0 with FedAdam"])
@pytest.mark.usefixtures("idle_banks")
def test_an_update_from_before_any_result_overwrites_no_new_start(case: str, tmp_path: Path) -> None:
    """With FedAdam the new shape has one more layer too. Only there are the other weights the same."""
    adam = sealedsum.FedAdam() if "FedAdam" in case else None
    layout = adam.layout if adam else dict

    def make(*, is_new: bool) -> nn.Module:
        model = nn.ModuleDict({"base": make_model().get_submodule("base")})
        for parameter in model.parameters():
            parameter.data += 0.05 * (is_new and not adam)
        model.update({"more": nn.Linear(16, 16)} if is_new and case not in ("initial", "corrected") else {})
        return model

    old, new = make(is_new=False), make(is_new=True)
    with sealedsum.local_cluster(layout(values(old, "*")), banks=2) as cluster:
        bank, other = cluster.banks()
        (shared := SharedBase(bank, old, optimizer=adam)).catch_up()
        with pytest.raises(sealedsum.NotPublished):
            shared.exchange(weight=train(old), wait=0)
        save_file(layout(values(new, "*")), file := tmp_path / "new")
        command("model", "reshape", "--kit", cluster.operator_kit, "default", file)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round=1", "--reason=a test")
        eventually(lambda: bank.status().open_round == 2)
        shared = SharedBase(bank, new, shared="*", optimizer=adam, round=0 if adam else None)
        shared.catch_up(initial=file if case == "initial" else None)
        assert_close(values(new, "base"), values(old if adam else make(is_new=True), "base"))
        with pytest.raises(sealedsum.NotPublished):
            shared.exchange(weight=1, wait=0)
        result = SharedBase(other, make(is_new=True), shared="*", optimizer=adam).exchange(weight=1)
    assert len(result.manifest.bases) == 1


def test_a_new_shape_that_shares_less_keeps_the_update_that_was_sent(tmp_path: Path) -> None:
    with sealedsum.local_cluster(values(make_model(), "*"), banks=2) as cluster:
        bank, old, new = cluster.banks()[0], make_model(), make_model()
        with pytest.raises(sealedsum.NotPublished):
            SharedBase(bank, old, shared="*").exchange(weight=train(old), wait=0)
        save_file(values(new, "base"), tmp_path / "new")
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "new")
        command("round", "abandon", "--kit", cluster.operator_kit, "--round=1", "--reason=a test")
        eventually(lambda: bank.status().open_round == 2)
        SharedBase(bank, new, shared="base", restore_head=False).catch_up()
    assert_close(values(new, "base"), values(old, "base"))


def test_similar_initial_weights_that_are_loaded_into_the_same_model_are_kept() -> None:
    with sealedsum.local_cluster(values(make_model(), "base"), banks=2) as cluster:
        train(model := make_model())
        SharedBase(cluster.banks()[0], model).catch_up()
        model.load_state_dict(make_model().state_dict())
        SharedBase(cluster.banks()[0], model).catch_up()
    assert_close(values(model, "base"), values(make_model(), "base"))
