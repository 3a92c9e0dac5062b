"""A saved head is never loaded into a type that cannot hold it."""

from typing import Any

import numpy as np
import pytest
import torch

import sealedsum
from sealedsum._site import Options, Task
from sealedsum._untrained import Untrained
from sealedsum.torch import SharedBase
from support import PATIENCE_S

BASE = {"base": np.zeros(2, np.float32)}


def task(bank: sealedsum.Bank, head: Any, *, restore: bool = True) -> Task:
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    return Task(bank, Untrained(BASE | {"head": head}, untied=True), 0, options, restore=restore)


@pytest.mark.usefixtures("idle_banks")
def test_a_task_does_not_cut_the_head_down_to_the_type_in_initial() -> None:
    cases: list[tuple[Any, Any]] = [
        (int, 0.75),
        (bool, 0.75),
        (np.int8, 300),
        (np.float16, 1e6),
        (float, np.complex64(1j)),
    ]
    with sealedsum.local_cluster(BASE, banks=2) as cluster:
        bank = cluster.banks()[0]
        for kind, value in cases:
            untrained, trained = np.zeros(2, kind), np.full(2, value)
            task(bank, untrained, restore=False).submit(BASE | {"head": trained}, 1)
            with pytest.raises(sealedsum.CheckpointError, match='cannot hold the saved values of "head"'):
                task(bank, untrained)
            assert np.array_equal(task(bank, np.zeros_like(trained)).model["head"], trained)


@pytest.mark.usefixtures("idle_banks")
def test_a_head_may_have_another_type_if_that_only_rounds_it() -> None:
    cases = [(int, 3.0), (np.int8, 100), (np.float16, 0.1), (np.float32, -np.inf), (np.complex64, 0.1)]
    with sealedsum.local_cluster(BASE, banks=2) as cluster:
        bank = cluster.banks()[0]
        for kind, value in cases:
            task(bank, np.zeros((), kind), restore=False).submit(BASE | {"head": np.array(value)}, 1)
            assert task(bank, np.zeros((), kind)).model["head"] == np.array(value, kind)


def test_a_restart_does_not_cut_down_a_buffer_that_began_as_an_integer() -> None:
    def make_model() -> torch.nn.Module:
        model = torch.nn.ParameterDict({"base": torch.zeros(2)})
        model.register_buffer("threshold", torch.tensor(0))
        return model

    with sealedsum.local_cluster(BASE, banks=1) as cluster:
        (bank,), model = cluster.banks(), make_model()
        shared = SharedBase(bank, model, shared="base")
        model.threshold = model.get_buffer("threshold") + 0.75
        shared.exchange(weight=1, wait=PATIENCE_S)
        with pytest.raises(sealedsum.CheckpointError, match="cannot hold"):
            SharedBase(bank, make_model(), shared="base")
