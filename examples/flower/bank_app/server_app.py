"""An ordinary Flower server, but for the strategy. It has no kit, no key and no model."""

from flwr.app import ArrayRecord, Context
from flwr.serverapp import Grid, ServerApp

from sealedsum.flower import SealedSumFedAvg

app = ServerApp()


@app.main()
def main(grid: Grid, context: Context) -> None:
    banks, rounds = int(context.run_config["banks"]), int(context.run_config["rounds"])
    strategy = SealedSumFedAvg(min_train_nodes=banks, min_evaluate_nodes=banks)  # was: FedAvg(...)
    strategy.start(grid, initial_arrays=ArrayRecord(), num_rounds=rounds)  # was: the model's arrays
    print(*strategy.receipts, sep="\n")
