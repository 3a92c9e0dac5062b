"""An ordinary Flower client, but for the mod."""

from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp

from bank_app import task
from sealedsum.flower import SealedSumMod

app = ClientApp(mods=[SealedSumMod(task.initial_model, statistics="statistics")])  # was: ClientApp()


@app.train()
def train(message: Message, context: Context) -> Message:
    model = task.make_model()
    model.load_state_dict(message.content["arrays"].to_torch_state_dict())
    x, y = task.load_data(int(context.node_config["bank"]))
    task.train(model, x, y)
    reply = {"arrays": ArrayRecord(model.state_dict()), "metrics": MetricRecord({"num-examples": len(x)})}
    return Message(RecordDict(reply), reply_to=message)


@app.evaluate()
def evaluate(message: Message, context: Context) -> Message:
    model = task.make_model()
    model.load_state_dict(message.content["arrays"].to_torch_state_dict())
    x, y = task.load_data(int(context.node_config["bank"]))
    metrics = MetricRecord({"loss": task.loss(model, x, y).item(), "num-examples": len(x)})
    return Message(RecordDict({"metrics": metrics}), reply_to=message)
