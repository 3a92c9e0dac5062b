"""One failed task, or one round that was left open, does not spoil the rest of a job."""

import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
from flwr.app import ArrayRecord, Error
from flwr.clientapp import ClientApp
from nvflare.app_common.abstract.fl_model import FLModel
from nvflare.app_common.workflows.fedavg import FedAvg
from safetensors.numpy import save_file

import sealedsum
import sites
from sealedsum import _metrics, _outer_errors, _site
from sealedsum.flare import RECEIPT, LiveSitesFedAvg, ReceiptAggregator
from sealedsum.flower import SealedSumFedAvg, SealedSumMod
from support import PATIENCE_S, command, eventually
from test_flower_server_is_not_trusted import Grid

BASE = {"base": np.zeros(4, np.float32)}


def grid_of(cluster: sealedsum.LocalCluster, script: sites.Script, mod: Callable[[], SealedSumMod]) -> Grid:
    """Each task has a mod of its own, as in a SuperNode."""
    app = ClientApp(mods=[lambda *task: mod()(*task)])
    app.train()(lambda message, context: sites._train(script, message, context))
    return Grid(app, list(cluster.kits))


def step(bank: int, model: sites.Model) -> tuple[sites.Model, int, sites.Model]:
    return {name: array + 0.5 for name, array in model.items()}, 1, {"loss": 2.0}


def test_a_failed_first_task_does_not_bar_a_bank_with_a_new_random_head() -> None:
    faults = [OSError("the database is away")]

    def script(bank: int, model: sites.Model) -> Any:
        if bank == 1 and faults:
            raise faults.pop()
        return step(bank, model)

    def mod() -> SealedSumMod:
        head = {"head": np.random.default_rng().random(4, np.float32)}
        return SealedSumMod(BASE | head, untied=True, restore_head=False, wait=PATIENCE_S)

    with sealedsum.local_cluster(BASE, banks=2, quorum=1, deadline=0.1) as cluster:
        (grid := grid_of(cluster, script, mod)).run(SealedSumFedAvg(fraction_evaluate=0), rounds=2)
    assert sum("the task failed" in reply for reply in grid.seen) == 1


def test_a_job_that_begins_in_an_open_round_loses_no_task(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_site, "LOOK_AGAIN_S", PATIENCE_S)
    with sealedsum.local_cluster(BASE, banks=2) as cluster:
        cluster.banks()[0].submit(BASE, round=1, weight=1)
        strategy = SealedSumFedAvg(fraction_evaluate=0)
        grid_of(cluster, step, lambda: SealedSumMod(BASE, wait=PATIENCE_S)).run(strategy, rounds=2)
    assert sorted(receipt.round for receipt in strategy.receipts) == [1, 2, 2, 3, 3]


def test_only_a_jobs_first_round_has_an_extra_task_and_that_has_the_runs_timeout(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("sealedsum.flower.behind", list)
    with sealedsum.local_cluster(BASE, banks=2) as cluster:
        grid = Mock(wraps=grid_of(cluster, step, lambda: SealedSumMod(BASE, wait=PATIENCE_S)))
        SealedSumFedAvg(fraction_evaluate=0).start(grid, ArrayRecord(), num_rounds=2, timeout=45)
    assert [call.kwargs["timeout"] for call in grid.send_and_receive.call_args_list if call.args] == [45]


def test_a_site_whose_late_update_is_in_the_next_round_does_not_train_for_it_again() -> None:
    """Bug 491. The second bank's second task ends only once its round has published."""
    tasks: list[int] = []

    def script(bank: int, model: sites.Model) -> Any:
        tasks.append(bank)
        if bank == 1 and tasks.count(1) == 2:
            cluster.banks()[0].fetch(2, wait=PATIENCE_S)
        elif bank == 0 and tasks.count(0) < 3:  # Only round 2 is to close before both have sent.
            deadline = "100ms" if tasks.count(0) == 1 else "1h"
            eventually(lambda: cluster.banks()[0].status().open_round == tasks.count(0))
            command("settings", "--kit", cluster.operator_kit, "--deadline", deadline)
        return step(bank, model)

    with sealedsum.local_cluster(BASE, banks=2, quorum=1, deadline=3600) as cluster:
        strategy = SealedSumFedAvg(fraction_evaluate=0)
        grid_of(cluster, script, lambda: SealedSumMod(BASE, max_lag=1, wait=PATIENCE_S)).run(strategy, 4)
    assert len({(receipt.bank, receipt.round) for receipt in strategy.receipts}) == len(tasks) == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site that is cut off holds up its job")
def test_a_site_that_waits_for_the_nodes_holds_up_no_other() -> None:
    """The second site stands for one that is cut off. The first is a quorum, and should go on."""
    has_gone_on, tasks, was_held = threading.Event(), list[int](), list[bool]()

    def script(bank: int, model: sites.Model) -> Any:
        tasks.append(bank)
        if bank == 0 and tasks.count(0) == 2:
            has_gone_on.set()
        elif bank == 1 and tasks.count(1) == 1:
            cluster.banks()[0].fetch(1, wait=PATIENCE_S)
            was_held.append(not has_gone_on.wait(3))
        return step(bank, model)

    with sealedsum.local_cluster(BASE, banks=2, quorum=1, deadline=0.1) as cluster:
        strategy = SealedSumFedAvg(fraction_evaluate=0)
        grid_of(cluster, script, lambda: SealedSumMod(BASE, wait=PATIENCE_S)).run(strategy, 2)
    assert was_held == [False]


def answer(site: str, round: int) -> FLModel:
    receipt = {"round": round, "bank": f"bank of {site}", "weight": 1, "digest": ""}
    return FLModel(params={RECEIPT: receipt}, meta={"client_name": site})


def test_flare_gives_no_task_to_a_site_that_is_a_round_ahead(monkeypatch: pytest.MonkeyPatch) -> None:
    workflow = LiveSitesFedAvg(num_clients=2, aggregator=(server := ReceiptAggregator()))
    monkeypatch.setattr(FedAvg, "sample_clients", lambda _: ["ahead", "behind"])
    monkeypatch.setattr(workflow, "get_client_disconnect_time", lambda _: None)
    server.info = print
    for site, round in ("ahead", 3), ("behind", 2):
        server.accept_model(answer(site, round))
    server.aggregate_model()
    assert workflow.sample_clients(2) == ["behind"]


def test_flare_gives_one_more_task_to_a_site_that_is_a_round_behind() -> None:
    server = ReceiptAggregator()
    server.info = print
    for site, round in ("ahead", 2), ("behind", 1):
        server.accept_model(answer(site, round))
    assert server.level(lambda asked, _: [answer("behind", 2)] * (asked == ["behind"])) == 2


def test_a_site_that_fails_its_extra_task_holds_nobody_back() -> None:
    server = ReceiptAggregator()
    server.info = print
    for site, round in ("ahead", 2), ("sound", 1), ("failed", 1):
        server.accept_model(answer(site, round))
    server.aggregate_model()
    assert server.level(lambda *_: [answer("sound", 2)]) == 2
    assert server.pace.to_train(["ahead", "sound", "failed"]) == ["ahead", "sound", "failed"]


def test_a_job_goes_on_if_only_the_sites_that_are_behind_had_a_task_and_those_failed() -> None:
    server = ReceiptAggregator()
    server.info = print
    for site, round in ("ahead", 3), ("behind", 2):
        server.accept_model(answer(site, round))
    server.aggregate_model()
    assert server.pace.to_train(["ahead", "behind"]) == ["behind"]
    server.reset_stats()
    server.aggregate_model()
    assert server.pace.round == 3
    assert server.pace.to_train(["ahead", "behind"]) == ["ahead", "behind"]
    with pytest.raises(sealedsum.BadRequest, match="no site returned a receipt"):
        server.aggregate_model()


def test_flower_sends_no_words_of_an_error_outside_the_mod(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Error, "__init__", Error.__init__)
    _outer_errors.hide_words()
    own, outer = sealedsum.BadRequest("this node has no kit"), ValueError("JANE DOE")
    _outer_errors.allow(own)
    for error in own, outer:
        try:
            raise error
        except Exception:
            assert (Error(2, str(error)).reason == str(error)) == (error is own)


def test_the_first_use_of_an_added_model_waits_out_an_outage(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_site, "Bank", Mock(side_effect=[sealedsum.Unavailable("away"), bank := Mock()]))
    context = Mock(node_config={"sealedsum-kit": "kit"})
    assert SealedSumMod(BASE)._bank(context, "statistics") is bank


def test_metrics_return_after_a_step_that_a_bank_missed(tmp_path: Path) -> None:
    """The first bank's answer to that step is still in the open round, and it is always the slower one."""
    both_have_begun = threading.Barrier(2)

    def script(bank: int, model: sites.Model) -> Any:
        both_have_begun.wait(PATIENCE_S)
        if bank == 0:
            with suppress(sealedsum.MixedQuestions):
                slow.fetch(1, wait=PATIENCE_S)
        return step(bank, model)

    save_file(sealedsum.Statistics.layout(), tmp_path / "cells")
    with sealedsum.local_cluster(BASE, banks=2) as cluster:
        command("model", "add", "--kit", cluster.operator_kit, "statistics", tmp_path / "cells")
        _metrics.send(slow := cluster.banks("statistics")[0], 1, {"loss": 1.0}, 1, PATIENCE_S, "that step")
        grid = grid_of(cluster, script, lambda: SealedSumMod(BASE, statistics="statistics", wait=PATIENCE_S))
        result = grid.run(SealedSumFedAvg(fraction_evaluate=0), rounds=2)
    assert result.train_metrics_clientapp[2]["loss"] == pytest.approx(2)
