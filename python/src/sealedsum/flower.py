"""SealedSum for Flower's Message API. The Flower server sees receipts and metrics, never parameters.

    client = ClientApp(mods=[SealedSumMod(initial_state)])
    SealedSumFedAvg().start(grid, initial_arrays=ArrayRecord(), num_rounds=10)

Each SuperNode names its bank's kit: `flower-supernode --node-config 'sealedsum-kit="/path"'`.
"""

from collections.abc import Callable, Iterable
from dataclasses import asdict
from typing import Any, cast

from flwr.app import Array, ArrayRecord, ConfigRecord, Context, Message, MessageType, MetricRecord
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAvg

from sealedsum._bank import Bank
from sealedsum._records import Receipt
from sealedsum._site import Model, Site, next_base
from sealedsum._tensors import Tensors
from sealedsum.errors import BadRequest, BadUpdate

__all__ = ["SealedSumFedAvg", "SealedSumMod"]

KIT_SETTING = "sealedsum-kit"
RECORD = "sealedsum"
"""Names the task's terms on the way out, the receipt on the way back, and the model in a node's state."""


class SealedSumMod:
    """Gives each task the current model, and replaces a trained model with its receipt.

    Tensors that are not in the kit's layout are private: they carry over from task to task in the
    node's own state. No array of any reply passes this mod, so list it first.

    Args:
        initial: returns the untrained model's tensors. The base must be the same at every bank.
        clip: clip values to the federation's bound, instead of failing the task.
        wait: seconds to wait for a round to publish or to open.
    """

    def __init__(self, initial: Callable[[], Tensors], *, clip: bool = False, wait: float = 3600) -> None:
        self._initial, self._clip, self._wait = initial, clip, wait

    def __call__(
        self, message: Message, context: Context, call_next: Callable[[Message, Context], Message]
    ) -> Message:
        category = message.metadata.message_type.partition(".")[0]
        if category not in (MessageType.TRAIN, MessageType.EVALUATE):
            return _without_arrays(call_next(message, context))
        if RECORD not in message.content.config_records:
            raise BadRequest("the server wants parameters in the clear: give it the strategy SealedSumFedAvg")
        if KIT_SETTING not in context.node_config:
            raise BadRequest(f"this node has no kit: start it with --node-config '{KIT_SETTING}=\"PATH\"'")
        terms = cast(dict[str, Any], message.content.pop(RECORD))
        site = Site(Bank(str(context.node_config[KIT_SETTING])), self._clip, self._wait)

        kept = context.state.array_records.get(RECORD)
        model, follows = site.load(self._initial() if kept is None else _arrays(kept), terms["round"])
        message.content[terms["arrays"]] = ArrayRecord({name: Array(array) for name, array in model.items()})
        reply = call_next(message, context)
        if category == MessageType.TRAIN and reply.has_content():
            trained = _only(reply.content.array_records.values(), "ArrayRecord")
            weight = _only(reply.content.metric_records.values(), "MetricRecord").get(terms["weight"])
            receipt = site.submit(_arrays(trained), weight, follows)
            context.state[RECORD] = trained
            reply.content[RECORD] = ConfigRecord(asdict(receipt))
        return _without_arrays(reply)


def _arrays(record: ArrayRecord) -> Model:
    return {name: array.numpy() for name, array in record.items()}


def _only(records: Iterable[Any], kind: str) -> Any:
    found = list(records)
    if len(found) != 1:
        raise BadUpdate(f"a training reply has {len(found)} {kind}s: return exactly one")
    return found[0]


def _without_arrays(reply: Message) -> Message:
    if reply.has_content():
        for key in list(reply.content.array_records):
            reply.content[key] = ArrayRecord()
    return reply


class SealedSumFedAvg(FedAvg):
    """FedAvg whose averaging happens in SealedSum. Sampling and metrics work as in FedAvg.

    It must sample at least the federation's quorum. Its arrays stay empty, so evaluate on the
    clients, and get the final model with `Bank.fetch`.

    Args:
        resume_from: a published round to start from, instead of the untrained model.
        options: those of FedAvg.
    """

    def __init__(self, *, resume_from: int = 0, **options: Any) -> None:
        super().__init__(**options)
        self.round = resume_from
        """The SealedSum round whose aggregate is the current base."""
        self.receipts: list[Receipt] = []

    def configure_train(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        return self._with_terms(super().configure_train(server_round, ArrayRecord(), config, grid))

    def configure_evaluate(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        return self._with_terms(super().configure_evaluate(server_round, ArrayRecord(), config, grid))

    def aggregate_train(
        self, server_round: int, replies: Iterable[Message]
    ) -> tuple[ArrayRecord | None, MetricRecord | None]:
        replies = list(replies)
        contents = [reply.content for reply in replies if reply.has_content()]
        if any(RECORD not in content for content in contents):
            raise BadRequest("a client answered without a receipt: add SealedSumMod to its ClientApp")
        receipts = [Receipt.from_json(dict(content[RECORD])) for content in contents]
        self.receipts += receipts
        self.round = next_base(self.round, receipts)
        return super().aggregate_train(server_round, replies)

    def _with_terms(self, messages: Iterable[Message]) -> list[Message]:
        messages = list(messages)
        for message in messages:
            message.content[RECORD] = ConfigRecord(
                {"round": self.round, "arrays": self.arrayrecord_key, "weight": self.weighted_by_key}
            )
        return messages
