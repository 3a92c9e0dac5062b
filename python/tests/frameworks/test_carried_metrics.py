"""Metrics travel with an update, whatever their size."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch

import sealedsum
from sealedsum._carried import Carried
from sealedsum.torch import SharedBase, shared_tensors


def make() -> torch.nn.Module:
    return torch.nn.ParameterDict({"weight": torch.zeros(2)})


def test_an_average_is_close_in_proportion_to_the_largest_value() -> None:
    rng, error = np.random.default_rng(0), 1e-5
    for _ in range(300):
        values, weights = rng.normal(size=4) * 10 ** rng.uniform(-5, 11), rng.uniform(1, 1000, 4)
        sent = [Carried({"loss": value}, 4) for value in values]
        cells = np.average([one.cells() for one in sent], axis=0, weights=weights)
        read = sent[0].averages(cells + rng.uniform(-error, error, cells.shape), error)
        assert read["loss"] == pytest.approx(np.average(values, weights=weights), abs=3e-5 * max(abs(values)))


@pytest.mark.parametrize("other", [{}, {"accuracy": 1}, {"loss": np.nan}, {"loss": 1e30}])
@pytest.mark.usefixtures("idle_banks")
def test_unlike_metrics_have_no_average(other: dict[str, float]) -> None:
    def exchange(bank: sealedsum.Bank, metrics: Any) -> dict[str, float]:
        return SharedBase(bank, make()).exchange(weight=1, metrics=metrics).metrics

    with (
        sealedsum.local_cluster(shared_tensors(make(), metrics=True), banks=2) as c,
        ThreadPoolExecutor() as pool,
    ):
        assert list(pool.map(exchange, c.banks(), [{"loss": 1}, other])) == [{}, {}]


def test_one_argument_reports_to_mlflow(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    import mlflow  # It reads that setting as it is imported.

    monkeypatch.setenv("MLFLOW_TRACKING_URI", (tmp_path / "runs").as_uri())
    monkeypatch.setenv("MLFLOW_ALLOW_FILE_STORE", "true")
    with sealedsum.local_cluster(shared_tensors(make(), metrics=True), banks=1) as cluster:
        with mlflow.start_run() as run:
            shared = SharedBase(cluster.banks()[0], make())
            shared.run(lambda: {"weight": 5, "tokens": 3e9}, until_round=1, report_to="mlflow")
        assert mlflow.get_run(run.info.run_id).data.metrics == {
            "federation/tokens": pytest.approx(3e9, rel=1e-4)
        }
        cluster.add_model("bare", shared_tensors(make()))
        with pytest.raises(sealedsum.BadRequest, match="metrics=True"):
            SharedBase(cluster.banks("bare")[0], make()).run(lambda: 1, report_to="mlflow")
