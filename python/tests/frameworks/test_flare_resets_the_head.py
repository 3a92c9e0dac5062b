"""With restore_head=False, each FLARE job resets a site's head once, whenever the site's first task comes."""

from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from nvflare.apis.dxo import DXO, DataKind, from_shareable
from nvflare.apis.fl_constant import ReservedKey
from nvflare.apis.fl_context import FLContext

import sealedsum
from sealedsum.flare import ROUND, LoadBase, SubmitBase


def initial_state() -> dict[str, Any]:
    return {"base": np.zeros(4, np.float32), "head": np.zeros(2, np.float32)}


def head_given(kit: Path, job: str, after: int, simulator: Path | None = None) -> float:
    """Answers a task in a new context, as a site does that has just started, and adds 1 to its head."""
    load, context = (
        LoadBase(str(kit), f"{__name__}:initial_state", restore_head=False, untied=True),
        FLContext(),
    )
    context.set_prop(ReservedKey.RUN_NUM, job)
    if simulator:
        workspace = SimpleNamespace(get_app_dir=lambda _: str(simulator))
        context.set_prop(ReservedKey.SIMULATE_MODE, True)
        context.set_prop(ReservedKey.ENGINE, SimpleNamespace(get_workspace=lambda: workspace))
    given = from_shareable(load.process(DXO(DataKind.WEIGHTS, {ROUND: after}).to_shareable(), context)).data
    trained = DXO(DataKind.WEIGHTS, given | {"head": given["head"] + 1}, {"NUM_STEPS_CURRENT_ROUND": 1})
    SubmitBase().process(trained.to_shareable(), context)
    return float(given["head"][0])


def test_a_site_that_is_not_in_a_jobs_first_round_starts_with_the_untrained_head() -> None:
    with sealedsum.local_cluster({"base": initial_state()["base"]}, banks=1) as cluster:
        tasks = [("first", 0), ("first", 1), ("second", 2), ("second", 3)]
        assert [head_given(cluster.kits[0], job, after) for job, after in tasks] == [0, 1, 0, 1]


@pytest.mark.usefixtures("idle_banks")
def test_a_site_that_restarts_in_a_jobs_first_round_keeps_what_it_has_trained() -> None:
    with sealedsum.local_cluster({"base": initial_state()["base"]}, banks=2) as cluster:
        assert [head_given(cluster.kits[0], "job", 0) for _ in range(2)] == [0, 1]


def test_each_simulated_job_resets_the_head_though_all_have_one_id(tmp_path: Path) -> None:
    with sealedsum.local_cluster({"base": initial_state()["base"]}, banks=1) as cluster:
        tasks = [("first", 0), ("first", 1), ("second", 2), ("second", 3)]
        heads = [head_given(cluster.kits[0], "simulate_job", after, tmp_path / run) for run, after in tasks]
    assert heads == [0, 1, 0, 1]
