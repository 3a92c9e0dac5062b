"""Every number that a framework takes as a metric is averaged, and the log names any other metric."""

from collections.abc import Iterator
from enum import IntEnum
from typing import Any

import numpy as np
import pytest
import torch
from flwr.app import MetricRecord, RecordDict

import sealedsum
import sites
from sealedsum import LocalCluster
from sealedsum.flower import _metrics_of

BASE, WEIGHTS = {"w": np.zeros(2, np.float32)}, [1, 1, 2]
Level = IntEnum("Level", {"NONE": 0, "LOW": 1, "HIGH": 2})


@pytest.fixture(scope="module")
def federation() -> Iterator[LocalCluster]:
    with sealedsum.local_cluster(BASE, banks=3) as cluster:
        cluster.add_model("statistics", sealedsum.Statistics.layout())
        yield cluster


def metrics_of(route: str, n: int) -> dict[str, Any]:
    """Of every type that the route accepts. The weighted average of n is 1.25."""
    metrics: dict[str, Any] = {"int": n, "float": float(n), "float64": np.mean([n]), "enum": Level(n)}
    if route != "Message API":
        metrics |= {"bool": n == 2, "text": "1.0", "bytes": b"1"}
    if route != "NumPyClient":
        metrics |= {"list": [np.float64(n), np.float64(-n)]}
    if route == "FLARE":
        metrics |= {"float32": np.float32(n), "int64": np.int64(n), "array": np.array([n, -n])}
        metrics |= {"tensor": torch.tensor(n, dtype=torch.bfloat16, requires_grad=True), "by": {"class": n}}
        metrics |= {"none": None, "complex": 1j}
    return metrics


@pytest.mark.parametrize("options", [{"statistics": "statistics"}, {"reveal_metrics": True}])
@pytest.mark.parametrize("route", sites.ROUTES)
@pytest.mark.usefixtures("idle_banks")
def test_every_number_is_averaged(
    federation: LocalCluster, route: str, options: dict[str, Any], caplog: pytest.LogCaptureFixture
) -> None:
    found = sites.run(
        *(route, federation, lambda: BASE, lambda n, model: (model, WEIGHTS[n], metrics_of(route, n))),
        names=BASE,
        **options,
    )
    for name in metrics_of(route, 0):
        if name in ("text", "bytes", "none", "complex"):
            assert name not in found and f'the metric "{name}" is left out' in caplog.text
        else:
            expected = {"bool": 0.5, "list": [1.25, -1.25], "array": [1.25, -1.25]}.get(name, 1.25)
            assert found["by/class" if name == "by" else name] == pytest.approx(expected, abs=1e-9), name


def test_two_records_of_one_reply_do_not_overwrite_each_other() -> None:
    held_out = MetricRecord({"loss": 2.0})
    reply = RecordDict({"seen": MetricRecord({"loss": 1.0, "n": 7}), "held-out": held_out})
    assert _metrics_of(reply) == {"loss": 1.0, "n": 7, "held-out/loss": 2.0}
