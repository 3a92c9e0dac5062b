"""SharedBase, and the tasks of Flower and FLARE, with a new optimizer, a second program and a restore."""

import shutil
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn

import sealedsum
from sealedsum import Aggregate, Bank, CheckpointError, FedAdam, LocalCluster, Status
from sealedsum._last_update import LastUpdate
from sealedsum._rounds import Rounds, Update
from sealedsum._site import Options, Task
from sealedsum._untrained import Untrained
from sealedsum._waiting import Deadline
from sealedsum.torch import SharedBase
from support import PATIENCE_S, command, eventually, restore

ZEROS = {"base": np.zeros(4, np.float32)}


def counter() -> nn.Module:
    return nn.ParameterDict({"base": torch.zeros(4), "head": torch.zeros(())})


def train(model: nn.Module) -> int:
    for tensor in model.state_dict().values():
        tensor += 1
    return 1


def task(bank: Bank, after: int, optimizer: FedAdam | None = None) -> Task:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=optimizer)
    initial = Untrained(ZEROS | {"head": np.zeros((), np.float32)}, untied=True, buffers=())
    return Task(bank, initial, after, options, restore=True)


def finish(task: Task) -> sealedsum.Receipt | None:
    return task.submit({name: np.asarray(array + 1) for name, array in task.model.items()}, 1)


def near(value: float) -> Any:
    return pytest.approx(value, abs=1e-3)


@pytest.fixture
def alone() -> Iterator[LocalCluster]:
    with sealedsum.local_cluster(ZEROS, banks=1) as cluster:
        yield cluster


def run(bank: Bank, until: int, **options: Any) -> nn.Module:
    model = counter()
    SharedBase(bank, model, shared="base", **options).run(lambda: train(model), until_round=until)
    return model


def reshape_after_round_2(
    cluster: LocalCluster, before: FedAdam | None, after: FedAdam | None, file: Path
) -> Bank:
    (bank,) = cluster.banks()
    run(bank, 1, optimizer=before)
    eventually(lambda: bank.status().open_round == 2)  # It keeps its shape.
    last = task(bank, 1, before)
    safetensors.numpy.save_file(after.layout(ZEROS) if after else ZEROS, file)
    command("model", "reshape", "--kit", cluster.operator_kit, "default", file)
    assert finish(last)
    eventually(lambda: bank.status().open_round == 3)
    bank.refresh()
    return bank


def test_turning_fedadam_on_keeps_the_training(alone: LocalCluster, tmp_path: Path) -> None:
    adam = FedAdam()
    bank = reshape_after_round_2(alone, None, adam, tmp_path / "shape")
    assert task(bank, 2, adam).model["base"] == near(2)
    # Adam's first step is about its learning rate, and must start from the trained base.
    assert run(bank, 3, optimizer=adam).state_dict()["base"].numpy() == near(2 + adam.lr)


def test_turning_fedadam_off_goes_on_from_its_last_step(tmp_path: Path) -> None:
    adam = FedAdam()
    with sealedsum.local_cluster(adam.layout(ZEROS), banks=1) as cluster:
        bank = reshape_after_round_2(cluster, adam, None, tmp_path / "shape")
        # After two changes of 1, Adam's mean is 0.19, and its mean square 0.0199.
        assert task(bank, 2).model["base"] == near(adam.lr * (1 + 0.19 / 0.0199**0.5))


def head_in(path: Path) -> float:
    return float(safetensors.numpy.load_file(path)["head"])


def paused_program(bank: Bank) -> Callable[[], object]:
    model = counter()
    shared = SharedBase(bank, model, shared="base")
    shared.catch_up()
    return lambda: shared.exchange(weight=train(model), wait=PATIENCE_S)


def paused_task(bank: Bank) -> Callable[[], object]:
    started = task(bank, 0)
    return lambda: finish(started)


@pytest.mark.parametrize(
    ("paused", "rounds_before"), [(paused_program, 1), (paused_task, 0), (paused_task, 1)]
)
def test_a_program_that_wakes_up_leaves_the_head_of_its_replacement(
    alone: LocalCluster, paused: Callable[[Bank], Callable[[], object]], rounds_before: int
) -> None:
    (bank,) = alone.banks()
    run(bank, rounds_before)
    wake = paused(bank)
    run(bank, 3)
    kept = {path: path.read_bytes() for path in (bank.checkpoint, LastUpdate(bank).path)}
    with pytest.raises(CheckpointError, match="another program"):
        wake()
    assert {path: path.read_bytes() for path in kept} == kept
    assert head_in(bank.checkpoint) == 3
    assert len(list(bank.checkpoint.parent.glob("*-refused-*"))) == 1


def test_a_program_that_wakes_up_after_saving_its_head_leaves_the_newer_last_update(
    alone: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    (bank,) = alone.banks()
    old, write = task(bank, 0), LastUpdate.write

    def pause_and_write(*args: Any) -> None:
        monkeypatch.undo()
        run(bank, 3)
        write(*args)

    monkeypatch.setattr(LastUpdate, "write", pause_and_write)
    with pytest.raises(CheckpointError, match="another program"):
        finish(old)
    last = LastUpdate(bank).read()
    assert last and last.round == 2


def test_a_program_takes_no_fault_of_its_own_checkpoint_for_another_program(
    alone: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    (bank,), model, rename = alone.banks(), counter(), Path.replace
    shared = SharedBase(bank, model, shared="base")

    def rename_and_interrupt(source: Path, target: Path) -> None:
        rename(source, target)
        raise KeyboardInterrupt

    def interrupted_save() -> None:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Path, "replace", rename_and_interrupt)
            shared.save()

    for fault in (interrupted_save, bank.checkpoint.unlink, lambda: bank.checkpoint.write_bytes(b"rot")):
        fault()
        train(model)
        shared.save()
        assert head_in(bank.checkpoint) == model.state_dict()["head"]


class Impatient(Bank):
    """Fails a test that would otherwise wait for ever, once the loop has made many calls."""

    calls = 0

    def status(self) -> Status:
        self.calls += 1
        assert self.calls < 150, "the loop waits for something that will never come"
        return super().status()

    def fetch(self, round: int | None = None, *, wait: float = 0, **_: object) -> Aggregate:
        if round and (status := super().status()).open_round == round:
            assert status.receipts >= status.quorum, "the loop waits for a round that needs it"
        return super().fetch(round, wait=wait)


def back_up(cluster: LocalCluster, folder: Path) -> Path:
    command("backup", "--kit", cluster.operator_kit, "--out", folder / "backup")
    return folder / "backup"


def restored(cluster: LocalCluster, backup: Path) -> Bank:
    restore(cluster, backup)
    eventually(lambda: cluster.banks()[0].status().open_round == 100)
    return Impatient(cluster.kits[0])


def send(bank: Bank, round: int) -> None:
    bank.submit({"base": np.full(4, round, np.float32)}, round=round, no_base=True, weight=1, wait=PATIENCE_S)
    bank.fetch(round, wait=PATIENCE_S)


@pytest.mark.parametrize("lost_rounds", [0, 2])
@pytest.mark.parametrize("as_task", [False, True])
def test_training_starts_after_a_restore_from_a_backup_with_no_round(
    alone: LocalCluster, tmp_path: Path, as_task: bool, lost_rounds: int
) -> None:
    backup = back_up(alone, tmp_path)
    run(alone.banks()[0], lost_rounds)
    bank = restored(alone, backup)
    assert finish(task(bank, lost_rounds)) if as_task else run(bank, 100)
    assert bank.fetch(100, wait=PATIENCE_S).tensors["base"] == near(lost_rounds + 1)
    assert head_in(bank.checkpoint) == lost_rounds + 1


def test_a_running_program_keeps_its_model_when_a_restore_loses_every_round(
    alone: LocalCluster, tmp_path: Path
) -> None:
    backup, model, initial = back_up(alone, tmp_path), counter(), tmp_path / "initial"
    safetensors.numpy.save_file(ZEROS, initial)
    shared = SharedBase(Impatient(alone.kits[0]), model, shared="base")
    shared.run(lambda: train(model), until_round=2, initial=initial)
    restored(alone, backup)
    shared.run(lambda: train(model), until_round=100, initial=initial)
    assert model.state_dict()["base"].numpy() == near(3)


def test_a_bank_that_restarts_after_a_restore_keeps_its_fedadam_training(tmp_path: Path) -> None:
    adam = FedAdam(lr=1)
    with sealedsum.local_cluster(adam.layout(ZEROS), banks=1) as cluster:
        (bank,) = cluster.banks()
        run(bank, 1, optimizer=adam)
        backup = back_up(cluster, tmp_path)
        before = float(run(bank, 4, optimizer=adam).state_dict()["base"][0])
        run(bank, 5, optimizer=adam)  # The last update is this round's, so the next step starts from round 4.
        after = float(run(restored(cluster, backup), 100, optimizer=adam).state_dict()["base"][0])
    assert after > before


class ToldOfARestore(Bank):
    """A bank whose node says that the cluster was restored from a backup with no round."""

    def status(self) -> Status:
        return replace(super().status(), latest_published=0, latest_unknown=True)


@pytest.mark.parametrize("has_fetched", [False, True])
def test_one_nodes_word_of_a_restore_does_not_start_the_training_again(has_fetched: bool) -> None:
    with sealedsum.local_cluster(ZEROS, banks=2, quorum=1, deadline=0.1) as cluster:
        own, other = cluster.banks()
        send(other, 1)
        rounds = Rounds(ToldOfARestore(own.kit))
        if has_fetched:
            own.fetch(1)
        else:
            rounds.expect(1)
        with pytest.raises(sealedsum.Unavailable, match="no operator has signed"):
            rounds.latest(Deadline(0))


@pytest.fixture
def pair() -> Iterator[LocalCluster]:
    """Two banks, either of which is enough for a round."""
    with sealedsum.local_cluster(ZEROS, banks=2, quorum=1, deadline=0.1, retain_rounds=2) as cluster:
        yield cluster


@pytest.mark.parametrize("as_task", [False, True])
def test_a_straggler_goes_on_from_the_backups_last_round(
    pair: LocalCluster, tmp_path: Path, as_task: bool
) -> None:
    bank, other = Impatient(pair.kits[0]), pair.banks()[1]
    send(other, 1)
    wake = paused_task(bank) if as_task else paused_program(bank)
    send(other, 2)
    restored(pair, back_up(pair, tmp_path))
    wake()
    assert bank.status().receipts == 0
    if as_task:
        assert finish(task(bank, 1))  # The server has had no receipt, so it names round 1 again.
    else:
        wake()
    assert bank.fetch(100, wait=PATIENCE_S).tensors["base"] == near(3)


@pytest.mark.parametrize("backups_round", [0, 1])
def test_a_straggler_does_not_wait_for_the_round_that_overtook_it_once_that_is_lost(
    pair: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, backups_round: int
) -> None:
    bank, other = Impatient(pair.kits[0]), pair.banks()[1]
    if backups_round:
        send(other, 1)
    backup, rounds = back_up(pair, tmp_path), Rounds(bank)
    send(other, backups_round + 1)

    def expect_and_restore(round: int) -> None:
        monkeypatch.undo()
        rounds.expect(round)
        restored(pair, backup)

    monkeypatch.setattr(rounds, "expect", expect_and_restore)
    _, aggregate = rounds.exchange(Update(ZEROS, 1, base=backups_round), Deadline(PATIENCE_S))
    assert (aggregate.manifest.round, list(aggregate.manifest.banks)) == (100, [bank.name])


class Overtaken(Bank):
    """A bank whose next download fails, since the round goes while it is under way."""

    error: type[sealedsum.SealedSumError] | None = None

    def fetch(self, round: int | None = None, *, wait: float = 0, **_: object) -> Aggregate:
        error, self.error = self.error, None
        if error:
            raise error("the round has gone")
        return super().fetch(round, wait=wait)


@pytest.mark.parametrize("error", [sealedsum.Expired, sealedsum.Abandoned])
def test_a_latest_round_that_goes_during_its_download_is_asked_for_again(
    pair: LocalCluster, error: type[sealedsum.SealedSumError]
) -> None:
    bank, other, model = Overtaken(pair.kits[0]), pair.banks()[1], counter()
    shared = SharedBase(bank, model, shared="base")
    send(other, 1)
    bank.error = error
    shared.catch_up(wait=PATIENCE_S)
    send(other, 2)
    bank.error = error
    assert shared.exchange(weight=train(model), wait=PATIENCE_S).manifest.round == 2


def test_a_task_whose_round_expires_while_it_waits_trains_from_the_latest(
    pair: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    bank, other = pair.banks()

    def fetch_too_late(round: int, wait: float) -> Aggregate:
        monkeypatch.undo()
        for later in (1, 2, 3):
            send(other, later)
        raise sealedsum.Expired(f"the aggregate of round {round} is no longer kept")

    monkeypatch.setattr(bank, "fetch", fetch_too_late)
    assert task(bank, 1).base_round == 3


@pytest.mark.parametrize("adam_before", [False, True])
def test_a_program_hears_by_itself_that_fedadam_was_turned_on_or_off(
    tmp_path: Path, adam_before: bool
) -> None:
    before, after = (FedAdam(), None) if adam_before else (None, FedAdam())
    with sealedsum.local_cluster(before.layout(ZEROS) if before else ZEROS, banks=1) as cluster:
        (bank,), file = cluster.banks(), tmp_path / "shape"
        safetensors.numpy.save_file(after.layout(ZEROS) if after else ZEROS, file)
        command("model", "reshape", "--kit", cluster.operator_kit, "default", file)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "new shape")
        eventually(lambda: bank.status().open_round == 2)
        assert run(bank, 2, optimizer=after).state_dict()["head"] == 1


def lose_all_but_the_head(bank: Bank) -> None:
    head = bank.checkpoint.read_bytes()
    shutil.rmtree(bank.kit / "state")
    bank.checkpoint.parent.mkdir(parents=True)
    bank.checkpoint.write_bytes(head)


def test_a_bank_that_has_kept_only_its_head_takes_no_nodes_word_of_a_restore(alone: LocalCluster) -> None:
    (bank,) = alone.banks()
    run(bank, 2)
    lose_all_but_the_head(bank)
    with pytest.raises(sealedsum.Unavailable, match="no operator has signed"):
        SharedBase(ToldOfARestore(bank.kit), counter(), shared="base").catch_up(wait=0)


def test_a_bank_that_has_kept_only_its_head_goes_on_after_a_true_restore(
    alone: LocalCluster, tmp_path: Path
) -> None:
    backup = back_up(alone, tmp_path)
    run(alone.banks()[0], 2)
    bank = restored(alone, backup)
    lose_all_but_the_head(bank)
    assert run(bank, 100).state_dict()["head"] == 3


def test_a_straggler_hears_of_a_restore_that_comes_while_it_asks_for_the_latest_round(
    pair: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bank, other = Bank(pair.kits[0], retry_for=1), pair.banks()[1]
    send(other, 1)
    backup, fetch = back_up(pair, tmp_path), bank.fetch

    def restore_and_fetch(round: int | None = None, *, wait: float = 0) -> Aggregate:
        monkeypatch.undo()
        restored(pair, backup)
        return fetch(round, wait=wait)

    monkeypatch.setattr(bank, "fetch", restore_and_fetch)
    _, aggregate = Rounds(bank).exchange(Update(ZEROS, 1, base=0), Deadline(PATIENCE_S))
    assert aggregate.manifest.round == 1


@pytest.mark.parametrize("backups_round", [0, 1])
def test_fedadam_goes_on_from_the_last_update_after_a_restore(tmp_path: Path, backups_round: int) -> None:
    adam = FedAdam()
    with sealedsum.local_cluster(adam.layout(ZEROS), banks=1) as cluster:
        run(cluster.banks()[0], backups_round, optimizer=adam)
        backup = back_up(cluster, tmp_path)
        lost = run(cluster.banks()[0], 3, optimizer=adam).state_dict()["base"]
        # Round 100 takes the place of round 3, and Adam's step hardly depends on the size of the change.
        again = run(restored(cluster, backup), 100, optimizer=adam).state_dict()["base"]
        assert again.numpy() == near(float(lost[0]))
