"""Bug 190: a FLARE job goes on when one site's task fails."""

import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from nvflare.apis.dxo import DXO, DataKind, MetaKey
from nvflare.apis.fl_context import FLContext
from nvflare.recipe import SimEnv

import sealedsum
from example_apps import load
from sealedsum.flare import ROUND, LoadBase, SubmitBase
from support import PATIENCE_S, command

pytestmark = pytest.mark.usefixtures("flare_ports")


def test_a_job_goes_on_without_a_suspended_bank(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    example = load("flare/job.py", monkeypatch)
    base = {name: t for name, t in example.task.initial_state().items() if name.startswith("base.")}
    banks = example.BANKS
    with sealedsum.local_cluster(base, banks=banks, quorum=banks - 1, deadline=3600) as cluster:
        names = [kit.name for kit in cluster.kits]
        command("bank", "suspend", "--kit", cluster.operator_kit, names[-1])  # from round 2 on
        recipe = example.make_recipe(cluster, statistics=None)
        recipe.execute(SimEnv(clients=names, workspace_root=str(tmp_path)))
        assert list(cluster.banks()[0].fetch(example.ROUNDS, wait=PATIENCE_S).manifest.banks) == names[:-1]


def initial_state() -> dict[str, Any]:
    return {"base": np.zeros(4, np.float32)}


def test_a_site_whose_update_is_refused_keeps_nobody_waiting_for_its_metrics() -> None:
    with sealedsum.local_cluster(initial_state(), banks=1) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        load, context = LoadBase(str(cluster.kits[0]), f"{__name__}:initial_state"), FLContext()
        load.statistics = "statistics"
        load.process(DXO(DataKind.WEIGHTS, {ROUND: 0}).to_shareable(), context)
        meta = {MetaKey.INITIAL_METRICS: {"loss": 0.5}}
        diverged = DXO(DataKind.WEIGHTS, {"base": np.full(4, np.nan, np.float32)}, meta)
        with pytest.raises(sealedsum.BadUpdate, match="diverged"):
            SubmitBase().process(diverged.to_shareable(), context)
        assert cluster.banks("statistics")[0].fetch(1, wait=PATIENCE_S).manifest.banks


class HeldUp(Exception):
    """A site has used up its `wait`."""


def answer_a_task(kit: Path, wait: float) -> None:
    load, context = LoadBase(str(kit), f"{__name__}:initial_state", wait=wait), FLContext()
    load.statistics = "statistics"
    load.process(DXO(DataKind.WEIGHTS, {ROUND: 0}).to_shareable(), context)
    trained = DXO(DataKind.WEIGHTS, initial_state(), {MetaKey.INITIAL_METRICS: {"loss": 0.5}})
    started = time.monotonic()
    SubmitBase().process(trained.to_shareable(), context)
    if time.monotonic() - started >= wait:
        raise HeldUp


def test_a_site_that_missed_the_first_sum_does_not_wait_for_later_ones() -> None:
    """Bug 209. They need an operator, and the site has no part in them."""
    with sealedsum.local_cluster(initial_state(), banks=2, quorum=1, deadline=1) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        first, late = cluster.banks("statistics")
        sealedsum.Statistics(first, round=1).sum([1])
        late.fetch(1, wait=PATIENCE_S)
        answer_a_task(cluster.kits[1], PATIENCE_S)


@pytest.mark.xfail(strict=True, raises=HeldUp, reason="bug 190")
def test_a_site_that_fails_before_it_has_metrics_keeps_nobody_waiting() -> None:
    """The second site's task fails before its script runs, so it does nothing here."""
    with sealedsum.local_cluster(initial_state(), banks=2) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        answer_a_task(cluster.kits[0], 20)
