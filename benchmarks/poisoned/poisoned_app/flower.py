"""Flower's client and server."""

from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import Grid, ServerApp

from poisoned_app import task
from sealedsum.flower import SealedSumFedAvg, SealedSumMod

client = ClientApp(mods=[SealedSumMod(task.initial_model, accept=task.ACCEPT)])
server = ServerApp()


@client.train()
def train(message: Message, context: Context) -> Message:
    model = task.initial_model()
    model.load_state_dict(message.content.array_records["arrays"].to_torch_state_dict())
    metrics = MetricRecord({"num-examples": task.train(model, int(context.node_config["bank"]))})
    reply = RecordDict({"arrays": ArrayRecord(model.state_dict()), "metrics": metrics})
    return Message(reply, reply_to=message)


@server.main()
def main(grid: Grid, _: Context) -> None:
    strategy = SealedSumFedAvg(min_train_nodes=4, min_available_nodes=4, fraction_evaluate=0)
    strategy.start(grid, initial_arrays=ArrayRecord(), num_rounds=1000)
