"""Bug 190: a FLARE job goes on when one site's task fails."""

import os
import traceback
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock

import numpy as np
import pytest
from nvflare.apis.dxo import DXO, DataKind, MetaKey, from_shareable
from nvflare.apis.event_type import EventType
from nvflare.apis.fl_constant import FLContextKey, ReturnCode, RunProcessKey
from nvflare.apis.fl_context import FLContext
from nvflare.apis.job_def import job_from_meta
from nvflare.apis.job_launcher_spec import JobReturnCode
from nvflare.apis.shareable import Shareable, make_reply
from nvflare.app_common.workflows.fedavg import FedAvg
from nvflare.fuel.common.exit_codes import ProcessExitCode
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
        meta = {MetaKey.INITIAL_METRICS: {"loss": 0.5}}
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
    trained = DXO(DataKind.WEIGHTS, initial_state(), {MetaKey.INITIAL_METRICS: {"loss": 0.5}})
    return from_shareable(SubmitBase().process(trained.to_shareable(), context))


def test_a_site_that_missed_the_first_sum_does_not_wait_for_later_ones() -> None:
    """Bug 209. They need an operator, and the site has no part in them."""
    with sealedsum.local_cluster(initial_state(), banks=2, quorum=1, deadline=1) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        first, late = cluster.banks("statistics")
        sealedsum.Statistics(first, round=1).sum([1])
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
    flare.send(flare.FLModel(params={"base": given.params["base"] + site}, metrics={"loss": site}))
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


@pytest.mark.parametrize("code", [JobReturnCode.ABORTED, ProcessExitCode.EXCEPTION])
def test_flare_keeps_a_job_whose_process_has_died_at_one_site(
    code: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 450. The process dies after 25 s. The delay is the real one, and only its timer is not."""

    def timer(delay_s: float, call: Any) -> Any:
        return MagicMock(start=call if delay_s <= 25 else MagicMock())

    monkeypatch.setattr("sealedsum._flare_exit.threading", SimpleNamespace(Timer=timer))
    server, report, context, process = (MagicMock() for _ in range(4))
    context.get_prop.return_value, process.poll.return_value = None, code
    context.get_workspace().get_run_dir.return_value = tmp_path

    def start() -> LoadBase:
        (load := LoadBase("kit", "initial")).handle_event(EventType.START_RUN, context)
        return load

    start().handle_event(EventType.END_RUN, context)
    assert get_return_code(process, "", tmp_path, MagicMock()) == code
    start()
    reported = get_return_code(process, "", tmp_path, MagicMock())
    report.payload = {JobFailureMsgKey.JOB_ID: "job", JobFailureMsgKey.CODE: reported}
    FederatedServer.process_job_failure(server, report)
    server.engine.job_runner.fail_run.assert_not_called()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of bug 450")
def test_flare_keeps_a_job_whose_process_dies_at_its_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("sealedsum._flare_exit.KNOWN_AFTER_S", 3600)  # However slow the machine is.
    server, report, context, process = (MagicMock() for _ in range(4))
    context.get_prop.return_value, process.poll.return_value = None, ProcessExitCode.EXCEPTION
    context.get_workspace().get_run_dir.return_value = tmp_path
    (load := LoadBase("kit", "initial")).handle_event(EventType.START_RUN, context)
    reported = get_return_code(process, "", tmp_path, MagicMock())
    load.handle_event(EventType.END_RUN, context)
    report.payload = {JobFailureMsgKey.JOB_ID: "job", JobFailureMsgKey.CODE: reported}
    FederatedServer.process_job_failure(server, report)
    server.engine.job_runner.fail_run.assert_not_called()


@pytest.mark.parametrize("averages", [{"loss": 1.0}, {}])
def test_a_site_that_falls_silent_after_its_answer_holds_up_no_averages(averages: dict[str, float]) -> None:
    """Bug 190."""
    server = ReceiptAggregator()
    server._summing, server.fl_ctx, server.warning = ["alive", "silent"], MagicMock(), MagicMock()
    ask = server.fl_ctx.get_engine().send_aux_request
    ask.return_value = {"alive": Shareable({AVERAGES: averages}), "silent": make_reply(ReturnCode.TIMEOUT)}
    assert server._ask_for_averages() == averages
    assert sum(call.args[3] for call in ask.call_args_list) <= 180


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of bug 450")
def test_flare_misses_a_job_at_a_site_that_was_restarted() -> None:
    """Such a site has a new token. No task has a timeout, so this is the only way for the job to go on."""

    def is_missed(token: str) -> bool:
        server, heartbeat = MagicMock(), MagicMock()
        heartbeat.get_header.return_value, server._job_reported_clients = [], {"job": {"old"}}
        server.engine.run_processes = {"job": {RunProcessKey.PARTICIPANTS: {"old": MagicMock()}}}
        server.engine.job_runner.get_client_outcome_jobs.return_value = set()
        FederatedServer._sync_client_jobs(server, heartbeat, token)
        return bool(server._notify_dead_job.called)

    if not is_missed("old"):
        pytest.fail("FLARE no longer looks for its jobs in this way")
    assert is_missed("new")
