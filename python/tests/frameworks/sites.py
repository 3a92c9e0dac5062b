"""Runs one training script at every bank through Flower's two APIs or FLARE's filters, in this process."""

import copy
from collections.abc import Callable, Iterable
from itertools import count
from types import SimpleNamespace
from typing import Any

import numpy as np
from flwr.app import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from flwr.supercore.task_identity import TaskIdentity
from nvflare.apis.dxo import DXO, DataKind, MetaKey
from nvflare.apis.fl_constant import ReservedKey
from nvflare.apis.fl_context import FLContext
from nvflare.app_common.abstract.fl_model import FLModel
from nvflare.app_common.utils.fl_model_utils import FLModelUtils

from flower_grid import PushAndPull
from sealedsum import LocalCluster, _tensors
from sealedsum.flare import ROUND, LoadBase, ReceiptAggregator, SubmitBase
from sealedsum.flower import SealedSumFedAvg, SealedSumMod
from support import PATIENCE_S

Model = dict[str, Any]
Script = Callable[[int, Model], tuple[Model, int, Model]]
"""Takes a bank's index and its model, and returns the trained model, its weight and its metrics."""

ROUTES = ["Message API", "NumPyClient", "FLARE"]
RUNS = count(1)


def run(
    route: str,
    cluster: LocalCluster,
    initial: Any,
    script: Script,
    rounds: int = 1,
    names: Iterable[str] = (),
    apart: bool = False,
    **options: Any,
) -> Model:
    """Returns the server's metrics of the last round. A `NumPyClient` takes its arrays for these names.

    Flower's nodes have one mod, as in its simulator. If they are apart, each task has its own, as it has in
    a SuperNode, which starts a process for it.
    """
    options = {"wait": PATIENCE_S} | options
    if route == "FLARE":
        return _run_flare(cluster, initial, script, rounds, options)
    mod = SealedSumMod(initial, **options)
    mods: list[Any] = [lambda *task: (SealedSumMod(initial, **options) if apart else mod)(*task)]
    if route == "NumPyClient":
        app = ClientApp(lambda context: _Client(context.node_id - 2, script, names).to_client(), mods=mods)
    else:
        app = ClientApp(mods=mods)
        app.train()(lambda message, context: _train(script, message, context))
    strategy = SealedSumFedAvg(min_train_nodes=len(cluster.kits), min_available_nodes=1, fraction_evaluate=0)
    grid: Any = _Grid(app, cluster)
    return dict(strategy.start(grid, ArrayRecord(), num_rounds=rounds).train_metrics_clientapp[rounds])


def _train(script: Script, message: Message, context: Context) -> Message:
    given = {name: array.numpy() for name, array in message.content.array_records["arrays"].items()}
    trained, weight, metrics = script(context.node_id - 2, given)
    arrays = ArrayRecord({name: Array(_tensors.to_numpy(tensor)) for name, tensor in trained.items()})
    reply = RecordDict({"arrays": arrays, "metrics": MetricRecord(metrics | {"num-examples": weight})})
    return Message(reply, reply_to=message)


class _Client(NumPyClient):
    def __init__(self, bank: int, script: Script, names: Iterable[str]) -> None:
        self.bank, self.script, self.names = bank, script, names

    def fit(self, parameters: list[Any], config: Model) -> tuple[list[Any], int, Model]:
        trained, weight, metrics = self.script(self.bank, dict(zip(self.names, parameters, strict=True)))
        return [np.array(_tensors.to_numpy(trained[name])) for name in self.names], weight, metrics


class _Grid(PushAndPull):
    def __init__(self, app: ClientApp, cluster: LocalCluster) -> None:
        TaskIdentity.task_id = TaskIdentity.run_id = TaskIdentity.node_id = 1
        run_id, kits = next(RUNS), enumerate(cluster.kits, 2)
        self.nodes = {n: Context(run_id, n, {"sealedsum-kit": str(kit)}, RecordDict(), {}) for n, kit in kits}
        self.app = app

    def get_node_ids(self) -> list[int]:
        return list(self.nodes)

    def send_and_receive(self, messages: Iterable[Message], timeout: float) -> list[Message]:
        return [self.app(copy.deepcopy(one), self.nodes[one.metadata.dst_node_id]) for one in messages]


def _run_flare(cluster: LocalCluster, initial: Any, script: Script, rounds: int, options: Model) -> Model:
    globals()[name := f"initial_{next(RUNS)}"] = initial
    if optimizer := options.pop("optimizer", None):
        options["fedadam"] = vars(optimizer)
    if accept := options.get("accept"):
        globals()[f"{name}_accept"], options["accept"] = accept, f"{__name__}:{name}_accept"
    handlers: Model = {}

    def context_of(site: str) -> FLContext:
        context, engine = FLContext(), SimpleNamespace()
        engine.register_aux_message_handler = lambda _, handler: handlers.setdefault(site, handler)
        engine.send_aux_request = lambda asked, *_: {other: handlers[other]() for other in asked}
        context.set_prop(ReservedKey.ENGINE, engine)
        context.set_prop(ReservedKey.IDENTITY_NAME, site)
        return context

    load_path = f"{__name__}:{name}"
    sites = [(LoadBase(str(kit), load_path, **options), context_of(kit.name)) for kit in cluster.kits]
    server, latest = ReceiptAggregator(), FLModel(params={ROUND: 0})
    server.fl_ctx = context_of("server")

    def answer(bank: int) -> FLModel:
        load, context = sites[bank]
        given = load.process(FLModelUtils.to_shareable(latest), context)
        trained, weight, metrics = script(bank, FLModelUtils.from_shareable(given).params)
        meta = {MetaKey.NUM_STEPS_CURRENT_ROUND: weight, MetaKey.INITIAL_METRICS: metrics}
        result = DXO(DataKind.WEIGHTS, dict(trained), meta).to_shareable()
        return FLModelUtils.from_shareable(SubmitBase().process(result, context))

    for _ in range(rounds):
        server.reset_stats()
        for bank in range(len(sites)):
            server.accept_model(answer(bank))
        latest = server.aggregate_model()
    return latest.metrics or {}
