"""Translates between Flower's Message API and the records that a `NumPyClient` reads and writes."""

from typing import Any

from flwr.app import ArrayRecord, MessageType, MetricRecord, RecordDict
from flwr.common import Code
from flwr.compat.common.recorddict_compat import recorddict_to_evaluateres, recorddict_to_fitres

from sealedsum._metrics import numbers
from sealedsum._waiting import log
from sealedsum.errors import BadUpdate


def add_instructions(content: RecordDict, category: str) -> None:
    """A mod cannot tell which kind of client is behind it, so the task is given in both forms."""
    prefix = "fitins" if category == MessageType.TRAIN else "evaluateins"
    content[f"{prefix}.parameters"] = content["arrays"]
    content[f"{prefix}.config"] = content["config"]


def is_result(content: RecordDict) -> bool:
    """Whether a `NumPyClient` has answered, which knows no tensor's name."""
    return "fitres.status" in content or "evaluateres.status" in content


def translate_result(content: RecordDict, names: list[str], weight_key: str) -> RecordDict:
    """Returns a `NumPyClient`'s result in the form of the Message API, and any other as it is."""
    if not is_result(content):
        return content
    if "evaluateres.status" in content:
        evaluated = recorddict_to_evaluateres(content)
        return RecordDict({"metrics": _metrics(evaluated, weight_key, loss=evaluated.loss)})
    metrics = _metrics(recorddict_to_fitres(content, keep_input=True), weight_key)
    arrays = list(content.array_records["fitres.parameters"].values())
    if len(arrays) != len(names):
        raise BadUpdate(f"fit returned {len(arrays)} arrays, but `initial` has {len(names)}: return them all")
    return RecordDict({"arrays": ArrayRecord(dict(zip(names, arrays, strict=True))), "metrics": metrics})


def _metrics(result: Any, weight_key: str, **more: float) -> MetricRecord:
    if result.status.code != Code.OK:
        raise BadUpdate(f"the client failed: {result.status.message}")
    metrics, own = numbers(result.metrics), numbers({**more, weight_key: result.num_examples})
    for name in own:
        if name in metrics and metrics[name] != own[name]:
            log.warning('the metric "%s" is left out, since the result itself has a value of that name', name)
    return MetricRecord(metrics | own)
