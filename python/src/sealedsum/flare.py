"""SealedSum for NVIDIA FLARE's Client API. The FLARE server sees receipts and metrics, never parameters.

    recipe = SealedSumRecipe(
        initial="task:initial_state", kit="/etc/sealedsum/{site}",
        min_clients=20, num_rounds=10, train_script="client.py",
    )

The training script stays as it is. Jobs that are not built from a recipe can use its three parts.
"""

import pkgutil
from dataclasses import asdict, dataclass
from typing import Any

from nvflare.apis.dxo import DXO, DataKind, MetaKey, from_shareable
from nvflare.apis.filter import Filter
from nvflare.apis.fl_constant import ReturnCode
from nvflare.apis.fl_context import FLContext
from nvflare.apis.shareable import Shareable
from nvflare.app_common.abstract.fl_model import FLModel, ParamsType
from nvflare.app_common.aggregators.model_aggregator import ModelAggregator
from nvflare.app_common.aggregators.weighted_aggregation_helper import (
    WeightedAggregationHelper,
    filter_aggregatable_metrics,
)
from nvflare.app_common.workflows.fedavg import FedAvg
from nvflare.job_config.api import FedJob
from nvflare.job_config.defs import FilterType
from nvflare.job_config.script_runner import ScriptRunner
from nvflare.recipe.spec import Recipe

from sealedsum import _tensors
from sealedsum._bank import Bank
from sealedsum._records import Receipt
from sealedsum._site import Model, Site, next_base
from sealedsum.errors import BadRequest

__all__ = ["LoadBase", "ReceiptAggregator", "SealedSumRecipe", "SubmitBase"]

ROUND = "sealedsum_round"
"""The one entry of the server's "model"."""
RECEIPT = "sealedsum_receipt"
"""The one entry of a site's "update"."""
TASK = "sealedsum_task"
"""A private property of a site's run, which the two filters share."""


@dataclass
class _Task:
    site: Site
    model: Model
    follows: int


class LoadBase(Filter):
    """A site's task-data filter: replaces the server's round number with the current model.

    Tensors that are not in the kit's layout are private, and carry over from task to task.

    Args:
        kit: the path of the bank's kit at the site, where {site} stands for the site's name.
        initial: "module:function" that returns the untrained model's tensors.
        clip: clip values to the federation's bound, instead of failing the task.
        wait: seconds to wait for a round to publish or to open.
    """

    def __init__(self, kit: str, initial: str, clip: bool = False, wait: float = 3600) -> None:
        super().__init__()
        self.kit, self.initial, self.clip, self.wait = kit, initial, clip, wait

    def process(self, shareable: Shareable, fl_ctx: FLContext) -> Shareable:
        dxo = from_shareable(shareable)
        if ROUND not in dxo.data:
            raise BadRequest("the server wants parameters in the clear: give it a ReceiptAggregator")
        site = Site(Bank(self.kit.format(site=fl_ctx.get_identity_name())), self.clip, self.wait)
        last: _Task | None = fl_ctx.get_prop(TASK)
        kept = pkgutil.resolve_name(self.initial)() if last is None else last.model
        task = _Task(site, *site.load(kept, dxo.data[ROUND]))
        fl_ctx.set_prop(TASK, task, private=True, sticky=True)
        dxo.data = {name: array.copy() for name, array in task.model.items()}
        return dxo.update_shareable(shareable)


class SubmitBase(Filter):
    """A site's task-result filter: submits the trained base, and lets only its receipt and metrics pass.

    The weight is the result's NUM_STEPS_CURRENT_ROUND, or 1, as in FLARE's own averaging.
    """

    def process(self, shareable: Shareable, fl_ctx: FLContext) -> Shareable:
        if shareable.get_return_code() != ReturnCode.OK:
            return shareable
        dxo = from_shareable(shareable)
        if dxo.data_kind == DataKind.METRICS:
            return shareable
        task: _Task = fl_ctx.get_prop(TASK)
        trained = {name: _tensors.to_numpy(tensor) for name, tensor in dxo.data.items()}
        if dxo.data_kind == DataKind.WEIGHT_DIFF:
            trained = {name: _undo_diff(task.model[name], diff) for name, diff in trained.items()}
        weight = dxo.get_meta_prop(MetaKey.NUM_STEPS_CURRENT_ROUND, 1)
        receipt = task.site.submit(trained, weight, task.follows)
        task.model |= trained
        meta = {
            k: dxo.meta[k]
            for k in (MetaKey.NUM_STEPS_CURRENT_ROUND, MetaKey.INITIAL_METRICS)
            if k in dxo.meta
        }
        return DXO(DataKind.WEIGHTS, {RECEIPT: asdict(receipt)}, meta).update_shareable(shareable)


def _undo_diff(before: Any, diff: Any) -> Any:
    return before ^ diff if diff.dtype == bool else before + diff


class ReceiptAggregator(ModelAggregator):
    """The server's aggregator: logs receipts, averages metrics and names the next base."""

    def __init__(self) -> None:
        super().__init__()
        self.reset_stats()

    def reset_stats(self) -> None:
        self._receipts: list[Receipt] = []
        self._metrics = WeightedAggregationHelper()

    def accept_model(self, model: FLModel) -> None:
        if RECEIPT not in model.params:
            raise BadRequest("a site answered without a receipt: give it the filter SubmitBase")
        receipt = Receipt.from_json(model.params[RECEIPT])
        self.info(str(receipt))
        self._receipts.append(receipt)
        self._metrics.add(
            filter_aggregatable_metrics(model.metrics), receipt.weight, receipt.bank, receipt.round
        )

    def aggregate_model(self) -> FLModel:
        if not self._receipts:
            raise BadRequest("no site returned a receipt: see the sites' logs")
        base = {ROUND: next_base(0, self._receipts)}
        return FLModel(params_type=ParamsType.FULL, params=base, metrics=self._metrics.get_result() or None)


class SealedSumRecipe(Recipe):
    """FLARE's FedAvg workflow, with the averaging done in SealedSum.

    The server saves only the last round's number. Banks get the final model with `Bank.fetch`.

    Args:
        initial, kit, clip, wait: as for `LoadBase`. The initial base must be the same at every bank.
        min_clients: the sites in each round; at least the federation's quorum.
        resume_from: a published round to start from, instead of the untrained model.
        name, num_rounds, train_script, train_args, stop_cond, patience: as for FLARE's FedAvgRecipe.
        script_options: for FLARE's ScriptRunner, such as framework or params_transfer_type.
    """

    def __init__(
        self,
        *,
        initial: str,
        kit: str,
        min_clients: int,
        train_script: str,
        name: str = "sealedsum",
        num_rounds: int = 2,
        train_args: str = "",
        stop_cond: str | None = None,
        patience: int | None = None,
        resume_from: int = 0,
        clip: bool = False,
        wait: float = 3600,
        **script_options: Any,
    ) -> None:
        job = FedJob(name=name, min_clients=min_clients)
        workflow = FedAvg(
            num_clients=min_clients,
            num_rounds=num_rounds,
            model={ROUND: resume_from},
            aggregator=ReceiptAggregator(),
            persistor_id="",
            save_filename=f"{ROUND}.fobs",
            stop_cond=stop_cond,
            patience=patience,
        )
        job.to_server(workflow)
        job.to_clients(ScriptRunner(script=train_script, script_args=train_args, **script_options))
        job.to_clients(LoadBase(kit, initial, clip, wait), tasks=["train"], filter_type=FilterType.TASK_DATA)
        job.to_clients(SubmitBase(), tasks=["train"], filter_type=FilterType.TASK_RESULT)
        super().__init__(job)
