"""Bug 187: the round that is open at a `model reshape` is completed by programs of its own shape."""

from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn

import sealedsum
from sealedsum import LocalCluster
from sealedsum._records import Model
from sealedsum._site import Options, Task
from sealedsum._untrained import Untrained
from sealedsum.torch import SharedBase
from support import PATIENCE_S, command, eventually


def base(width: int) -> Model:
    return {"kept": np.zeros(4, np.float32), "widened": np.zeros(width, np.float32)}


def reshape(cluster: LocalCluster, open_round: int, width: int, file: Path) -> None:
    eventually(lambda: cluster.banks()[0].status().open_round == open_round)
    safetensors.numpy.save_file(base(width), file)
    command("model", "reshape", "--kit", cluster.operator_kit, "default", file)


def task(cluster: LocalCluster, after: int, initial: Model) -> None:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    task = Task(cluster.banks()[0], Untrained(initial, untied=True), after, options, restore=True)
    assert task.submit({name: array + 1 for name, array in task.model.items()}, 1)


def loop(cluster: LocalCluster, after: int, initial: Model) -> None:
    (bank,) = cluster.banks()
    bank.refresh()
    model = nn.ParameterDict({name: torch.tensor(array) for name, array in initial.items()})

    def train() -> int:
        for tensor in model.state_dict().values():
            tensor += 1
        return 1

    SharedBase(bank, model, shared="*").run(train, until_round=after + 1)


@pytest.mark.parametrize("program", ["task", "loop"])
def test_each_round_is_completed_by_a_program_of_its_shape(program: str, tmp_path: Path) -> None:
    play = task if program == "task" else loop
    with sealedsum.local_cluster(base(3), banks=1) as cluster:
        play(cluster, 0, base(3))
        for round, width in (2, 3), (3, 5):  # In round 3, the base, the round and the next all differ.
            reshape(cluster, round, width + 2, tmp_path / "shape")
            play(cluster, round - 1, base(width))
        play(cluster, 3, base(7))
        last = cluster.banks()[0].fetch(4, wait=PATIENCE_S).tensors
    assert last["kept"] == pytest.approx([4] * 4, abs=1e-3)
    assert last["widened"] == pytest.approx([1] * 7, abs=1e-3)


def test_the_first_round_keeps_its_pinned_weights(tmp_path: Path) -> None:
    with sealedsum.local_cluster(base(3), banks=1, initial_digest=sealedsum.digest_of(base(3))) as cluster:
        reshape(cluster, 1, 5, tmp_path / "shape")
        with pytest.raises(sealedsum.BadUpdate, match="must start from"):
            task(cluster, 0, {name: array + 1 for name, array in base(3).items()})
        task(cluster, 0, base(3))


@pytest.mark.parametrize("open_round", [1, 2])
def test_a_task_that_comes_early_takes_no_added_tensor_for_private(open_round: int, tmp_path: Path) -> None:
    """In the checkpoint, it would stop every task of the new shape."""
    old = base(3) | {"head": np.zeros(2, np.float32)}
    added = {"added": np.zeros(2, np.float32)}
    options = Options([*base(3), *added], clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    with sealedsum.local_cluster(base(3), banks=1) as cluster:
        if open_round == 2:
            task(cluster, 0, old)
        eventually(lambda: cluster.banks()[0].status().open_round == open_round)
        safetensors.numpy.save_file(base(3) | added, tmp_path / "shape")
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "shape")
        for restore in True, False:
            with pytest.raises(sealedsum.BadUpdate, match='does not share "added" yet'):
                Task(
                    cluster.banks()[0],
                    Untrained(old | added, untied=True),
                    open_round - 1,
                    options,
                    restore=restore,
                )
        task(cluster, open_round - 1, old)
        in_time = Task(
            cluster.banks()[0], Untrained(old | added, untied=True), open_round, options, restore=True
        )
        assert in_time.model["head"].tolist() == [open_round] * 2
        assert in_time.submit(in_time.model, 1)
