"""Bug 190: a FLARE job goes on when one site's task fails."""

import logging
import os
import threading
import traceback
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock

import numpy as np
import pytest
from nvflare.apis.dxo import DXO, DataKind, MetaKey, from_shareable
from nvflare.apis.event_type import EventType
from nvflare.apis.fl_constant import FLContextKey, ReturnCode, WorkspaceConstants
from nvflare.apis.fl_context import FLContext
from nvflare.apis.impl.wf_comm_server import WFCommServer
from nvflare.apis.job_def import job_from_meta
from nvflare.apis.job_launcher_spec import JobReturnCode
from nvflare.apis.shareable import Shareable, make_reply
from nvflare.app_common.workflows.fedavg import FedAvg
from nvflare.fuel.common.exit_codes import ProcessExitCode
from nvflare.fuel.utils.log_utils import default_log_dict
from nvflare.private.defs import JobFailureMsgKey
from nvflare.private.fed.server.fed_server import FederatedServer
from nvflare.private.fed.utils.fed_utils import get_return_code
from nvflare.recipe import SimEnv

import sealedsum
from example_apps import load
from sealedsum.flare import (
    AVERAGES,
    ROUND,
    LiveSitesFedAvg,
    LoadBase,
    ReceiptAggregator,
    SealedSumRecipe,
    SubmitBase,
    _keep_errors_at_the_site,
)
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


def test_a_site_whose_update_is_refused_keeps_nobody_waiting_for_its_metrics(
    caplog: pytest.LogCaptureFixture,
) -> None:
    """And FLARE, which would pass the error on to its server, is not told the value: bug 448."""
    with sealedsum.local_cluster(initial_state(), banks=1) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        load, context = LoadBase(str(cluster.kits[0]), f"{__name__}:initial_state"), FLContext()
        load.statistics = "statistics"
        load.process(DXO(DataKind.WEIGHTS, {ROUND: 0}).to_shareable(), context)
        meta = {MetaKey.INITIAL_METRICS: {"loss": 0.5}, MetaKey.NUM_STEPS_CURRENT_ROUND: 1}
        diverged = DXO(DataKind.WEIGHTS, {"base": np.full(4, np.nan, np.float32)}, meta)
        with pytest.raises(sealedsum.BadUpdate) as refusal:
            SubmitBase().process(diverged.to_shareable(), context)
        assert "NaN" not in "".join(traceback.format_exception(refusal.value))
        assert "training diverged" in caplog.text and {one.levelname for one in caplog.records} == {"WARNING"}
        assert cluster.banks("statistics")[0].fetch(1, wait=PATIENCE_S).manifest.banks


def answer_a_task(kit: Path) -> DXO:
    """If the site waited for the other's metrics, it would be for longer than the test may take."""
    load, context = LoadBase(str(kit), f"{__name__}:initial_state", statistics="statistics"), FLContext()
    load.process(DXO(DataKind.WEIGHTS, {ROUND: 0}).to_shareable(), context)
    meta = {MetaKey.INITIAL_METRICS: {"loss": 0.5}, MetaKey.NUM_STEPS_CURRENT_ROUND: 1}
    trained = DXO(DataKind.WEIGHTS, {"base": np.ones(4, np.float32)}, meta)
    return from_shareable(SubmitBase().process(trained.to_shareable(), context))


def test_a_site_that_missed_the_first_sum_does_not_wait_for_later_ones() -> None:
    """Bug 209. They need an operator, and the site has no part in them."""
    with sealedsum.local_cluster(initial_state(), banks=2, quorum=1, deadline=1) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout(), quorum=1)
        first, late = cluster.banks("statistics")
        sealedsum.Statistics(first, round=1, allow_missing=True).sum([1])
        late.fetch(1, wait=PATIENCE_S)
        assert AVERAGES not in answer_a_task(cluster.kits[1]).meta


ONE_FAILS = """
import nvflare.client as flare

flare.init()
site = int(flare.get_site_name()[-1])
while flare.is_running():
    given = flare.receive()
    if site == 3:
        raise RuntimeError("this site has no data today")
    trained, meta = {"base": given.params["base"] + site}, {"NUM_STEPS_CURRENT_ROUND": 1}
    flare.send(flare.FLModel(params=trained, metrics={"loss": site}, meta=meta))
"""


def test_a_site_that_fails_before_it_has_metrics_keeps_nobody_waiting(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The sum of the metrics needs all three sites, and `wait` is longer than the test may take."""
    (tmp_path / "task_of_zeros.py").write_text("import numpy\ninitial = {'base': numpy.zeros(4, 'f4')}")
    (script := tmp_path / "script.py").write_text(ONE_FAILS)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), os.pathsep)
    with sealedsum.local_cluster(initial_state(), banks=3) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        recipe = SealedSumRecipe(
            initial="task_of_zeros:initial",
            kit=str(cluster.kits[0].with_name("{site}")),
            statistics="statistics",
            min_clients=3,
            num_rounds=1,
            train_script=str(script),
        )
        recipe.execute(SimEnv(clients=[kit.name for kit in cluster.kits], workspace_root=f"{tmp_path}/work"))
        assert [cluster.banks(model)[0].status().receipts for model in ("default", "statistics")] == [2, 2]
    assert "the federation's metrics are missing" in "".join(map(Path.read_text, tmp_path.rglob("log.txt")))


def test_a_job_for_all_sites_goes_on_without_a_dead_one(monkeypatch: pytest.MonkeyPatch) -> None:
    """Bug 450. FLARE ends a job once fewer sites than its min_clients are alive."""
    workflow, meta = LiveSitesFedAvg(num_clients=3, aggregator=ReceiptAggregator()), {"min_clients": 3}
    workflow.fl_ctx = FLContext()
    workflow.fl_ctx.set_prop(FLContextKey.JOB_META, meta)
    workflow.engine = SimpleNamespace(get_clients=lambda: [SimpleNamespace(name=name) for name in "abc"])
    monkeypatch.setattr(workflow, "get_client_disconnect_time", {"b": 1.0}.get)
    monkeypatch.setattr(FedAvg, "run", lambda _: None)
    workflow.run()
    assert job_from_meta(meta).min_sites == 1
    assert workflow.sample_clients(3) == ["a", "c"]


@pytest.fixture
def provisioned(tmp_path: Path) -> Iterator[Any]:
    """Starts a job at a site outside the simulator, and returns a function that fires an event there."""
    context, factory = MagicMock(), logging.getLogRecordFactory()
    context.get_prop.return_value, context.get_workspace().get_run_dir.return_value = None, tmp_path
    fire = partial(LoadBase("kit", f"{__name__}:initial_state").handle_event, fl_ctx=context)
    fire(EventType.ABOUT_TO_START_RUN)
    yield fire
    logging.setLogRecordFactory(factory)
    _keep_errors_at_the_site.cache_clear()


@pytest.mark.parametrize("code", [JobReturnCode.ABORTED, ProcessExitCode.EXCEPTION])
def test_flare_keeps_a_job_whose_process_has_died_at_one_site(
    code: int, tmp_path: Path, provisioned: Any
) -> None:
    """Bug 450. The process may die at once."""
    server, report, process = (MagicMock() for _ in range(3))
    process.poll.return_value = code
    provisioned(EventType.END_RUN)
    assert get_return_code(process, "", tmp_path, MagicMock()) == code
    provisioned(EventType.ABOUT_TO_START_RUN)
    reported = get_return_code(process, "", tmp_path, MagicMock())
    report.payload = {JobFailureMsgKey.JOB_ID: "job", JobFailureMsgKey.CODE: reported}
    FederatedServer.process_job_failure(server, report)
    server.engine.job_runner.fail_run.assert_not_called()


@pytest.mark.usefixtures("provisioned")
def test_a_scripts_error_stays_out_of_the_log_that_a_site_streams(tmp_path: Path) -> None:
    """The handlers have the levels of FLARE's own configuration."""
    logger = logging.Logger("script")
    for handler in default_log_dict["handlers"].values():
        if "filename" in handler:
            logger.addHandler(file := logging.FileHandler(tmp_path / handler["filename"]))
            file.setLevel(handler["level"])
    logger.critical("could not convert 'Ada Lovelace'")
    assert "Lovelace" in (tmp_path / "log.txt").read_text()
    assert not (tmp_path / WorkspaceConstants.ERROR_LOG_FILE_NAME).read_text()


def test_a_result_without_a_weight_is_refused(caplog: pytest.LogCaptureFixture) -> None:
    with sealedsum.local_cluster(initial_state(), banks=1) as cluster:
        load, context = LoadBase(str(cluster.kits[0]), f"{__name__}:initial_state"), FLContext()
        load.process(DXO(DataKind.WEIGHTS, {ROUND: 0}).to_shareable(), context)
        with pytest.raises(sealedsum.BadUpdate):
            SubmitBase().process(DXO(DataKind.WEIGHTS, {"base": np.ones(4, "f4")}).to_shareable(), context)
        assert 'report one as meta["NUM_STEPS_CURRENT_ROUND"]' in caplog.text
        assert cluster.banks()[0].status().open_round == 1


@pytest.mark.parametrize("averages", [{"loss": 1.0}, {}])
def test_a_site_that_falls_silent_after_its_answer_holds_up_no_averages(averages: dict[str, float]) -> None:
    """Bug 190."""
    server = ReceiptAggregator()
    server._summing, server.fl_ctx, server.warning = ["alive", "silent"], MagicMock(), MagicMock()
    ask = server.fl_ctx.get_engine().send_aux_request
    ask.return_value = {"alive": Shareable({AVERAGES: averages}), "silent": make_reply(ReturnCode.TIMEOUT)}
    assert server._ask_for_averages() == averages
    assert sum(call.args[3] for call in ask.call_args_list) <= 180


@pytest.mark.parametrize("answering, dead", [("ac", "b"), ("abc", ""), ("", "")])
def test_flare_misses_a_job_at_a_site_that_was_restarted(
    answering: str, dead: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 450. Such a site's job answers no more. If none does, it is the server that is cut off."""
    workflow, asked_twice = LiveSitesFedAvg(num_clients=3, aggregator=ReceiptAggregator()), threading.Event()
    workflow.fl_ctx, workflow.engine, workflow.communicator = FLContext(), MagicMock(), WFCommServer()
    workflow.engine.get_clients.return_value = [SimpleNamespace(name=name) for name in "abc"]
    workflow.engine.new_context = FLContext
    workflow.communicator._engine, workflow.communicator._dead_client_grace = MagicMock(), 0
    workflow.communicator.fire_event = MagicMock()

    def ask(sites: list[str], *_: Any, **__: Any) -> dict[str, Shareable]:
        if workflow.engine.send_aux_request.call_count > 1:
            asked_twice.set()
        return {site: make_reply(ReturnCode.OK if site in answering else ReturnCode.ERROR) for site in sites}

    workflow.engine.send_aux_request.side_effect = ask
    monkeypatch.setattr("sealedsum.flare.ROLL_CALL_S", 0.01)
    monkeypatch.setattr(FedAvg, "run", lambda _: asked_twice.wait(PATIENCE_S))
    workflow.run()
    workflow.communicator._check_dead_clients()
    assert asked_twice.is_set()
    assert set("abc") - set(workflow.sample_clients(3)) == set(dead)
