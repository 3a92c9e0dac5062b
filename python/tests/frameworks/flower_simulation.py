"""A program that runs the Flower example's task as a NumPyClient, in Flower's simulator."""

import sys
from typing import Any

import torch
from flwr.app import ArrayRecord, Context
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.serverapp import Grid, ServerApp
from flwr.simulation import run_simulation

from bank_app import task  # type: ignore[import-not-found]
from sealedsum.flower import SealedSumFedAvg, SealedSumMod

BANKS, ROUNDS = 3, 2


class BankClient(NumPyClient):
    def __init__(self, bank: int) -> None:
        self.model, (self.x, self.y) = task.make_model(), task.load_data(bank)

    def load(self, parameters: list[Any]) -> None:
        tensors = map(torch.tensor, parameters)
        self.model.load_state_dict(dict(zip(self.model.state_dict(), tensors, strict=True)))

    def fit(self, parameters: list[Any], config: dict[str, Any]) -> tuple[list[Any], int, dict[str, Any]]:
        self.load(parameters)
        task.train(self.model, self.x, self.y)
        return [tensor.numpy() for tensor in self.model.state_dict().values()], len(self.x), {"note": "text"}

    def evaluate(self, parameters: list[Any], config: dict[str, Any]) -> tuple[float, int, dict[str, Any]]:
        self.load(parameters)
        return task.loss(self.model, self.x, self.y).item(), len(self.x), {}


def client_fn(context: Context) -> Client:
    return BankClient(int(context.node_config["partition-id"]) + 1).to_client()


server = ServerApp()


@server.main()
def main(grid: Grid, context: Context) -> None:
    strategy = SealedSumFedAvg(min_train_nodes=BANKS, min_evaluate_nodes=BANKS)
    result = strategy.start(grid, initial_arrays=ArrayRecord(), num_rounds=ROUNDS)
    print("loss:", result.evaluate_metrics_clientapp[ROUNDS]["loss"])


if __name__ == "__main__":
    mod = SealedSumMod(task.initial_model, kits=sys.argv[1] or None, statistics="statistics")
    client = ClientApp(client_fn, mods=[mod])
    resources: Any = {"init_args": {"num_cpus": 1}, "client_resources": {"num_cpus": 1, "num_gpus": 0}}
    run_simulation(server, client, num_supernodes=BANKS, backend_config=resources)
