"""Flower in three ways. In its favour, none has TLS or an evaluation step, and all state is in memory."""

from contextlib import suppress
from pathlib import Path
from time import sleep
from typing import Any

from flwr.app import Context, Message
from flwr.client import Client, NumPyClient, start_client
from flwr.client.mod import secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.common import ndarrays_to_parameters
from flwr.server import LegacyContext, ServerConfig, start_server
from flwr.server.strategy import FedAvg
from flwr.server.workflow import DefaultWorkflow, SecAggPlusWorkflow
from flwr.serverapp import Grid, ServerApp

from job import HOST, MAX_WEIGHT, Job, Vector, weight
from processes import Processes, await_port

PYPROJECT = """
[project]
name = "race"
version = "1.0.0"
[tool.flwr.app]
publisher = "race"
[tool.flwr.app.components]
serverapp = "race_server:app"
clientapp = "race_client:app"
"""


class Bank(NumPyClient):
    def __init__(self, job: Job, index: int) -> None:
        self.job, self.index = job, index

    def fit(
        self, parameters: list[Vector], config: dict[str, Any]
    ) -> tuple[list[Vector], int, dict[str, Any]]:
        """Flower hands out each round's model with the next round's task."""
        job, round = self.job, config["round"]
        job.got_model(self.index, round - 1, parameters)
        update = job.update(self.index, round, parameters)
        if job.system == "lean":
            up, down = (sum(tensor.nbytes for tensor in tensors) for tensors in (update, parameters))
            job.note("bytes", round, up=up, down=down)
        return update, weight(self.index), {}


def strategy(job: Job) -> FedAvg:
    return FedAvg(
        fraction_evaluate=0,
        min_fit_clients=job.banks,
        min_available_clients=job.banks,
        initial_parameters=ndarrays_to_parameters(job.initial()),
        on_fit_config_fn=lambda round: {"round": round},
    )


def launch_lean(processes: Processes) -> None:
    """The deprecated start_server is Flower's leanest: it neither polls nor starts processes."""
    port = processes.free_port()
    processes.call("server", run_lean_server, port)
    await_port(port)
    for index in range(processes.job.banks):
        processes.call(f"bank{index}", run_lean_bank, index, port)


def run_lean_server(port: int) -> None:
    job = Job.from_environment()
    config = ServerConfig(num_rounds=job.rounds + 2)  # so that it still runs when its CPU time is read
    start_server(server_address=f"{HOST}:{port}", config=config, strategy=strategy(job))


def run_lean_bank(index: int, port: int) -> None:
    client = Bank(Job.from_environment(), index).to_client()
    start_client(server_address=f"{HOST}:{port}", client=client, insecure=True)


def launch_superlink(processes: Processes) -> None:
    """A SuperLink, with a SuperNode for each bank, is how Flower is meant to be deployed."""
    job, port = processes.job, processes.free_port()
    flags = ["--insecure", f"--port={port}", "--disable-runtime-dependency-installation"]
    processes.start("superlink", "flower-superlink", *flags)
    for index in range(job.banks):
        flags = ["--insecure", f"--superlink={HOST}:{port}", f"--port={processes.free_port()}"]
        processes.start(f"bank{index}", "flower-supernode", *flags, f"--node-config=bank={index}")
    app, home = Path(job.folder, "app"), Path(job.folder, "cli")
    app.mkdir()
    home.mkdir()
    (app / "pyproject.toml").write_text(PYPROJECT)
    for side in ("server", "client"):
        (app / f"race_{side}.py").write_text(f"import flower_side\napp = flower_side.{side}_app()\n")
    (home / "config.toml").write_text(f'[superlink.race]\naddress = "{HOST}:{port}"\ninsecure = true\n')
    await_port(port)
    if processes.start("cli", "flwr", "run", app, "race").wait():
        raise RuntimeError(Path(job.folder, "cli.log").read_text())


def server_app() -> ServerApp:
    job, app = Job.from_environment(), ServerApp()

    @app.main()
    def main(grid: Grid, context: Context) -> None:
        while len(list(grid.get_node_ids())) < job.banks:
            sleep(0.2)
        # The shares and the threshold are those of Flower's own example.
        secure = SecAggPlusWorkflow(num_shares=3, reconstruction_threshold=2, max_weight=MAX_WEIGHT)
        workflow = DefaultWorkflow(fit_workflow=secure if job.system == "secagg" else None)
        workflow(grid, LegacyContext(context, ServerConfig(num_rounds=job.rounds + 1), strategy(job)))

    return app


def client_app() -> ClientApp:
    job = Job.from_environment()

    def make_client(context: Context) -> Client:
        return Bank(job, int(context.node_config["bank"])).to_client()

    def count_bytes(message: Message, context: Context, call_next: Any) -> Message:
        down = payload(message)
        reply: Message = call_next(message, context)
        job.note("bytes", int(message.metadata.group_id), up=payload(reply), down=down)
        return reply

    return ClientApp(make_client, mods=[count_bytes, *([secaggplus_mod] if job.system == "secagg" else [])])


def payload(message: Message) -> int:
    total = 0
    for record in message.content.values():
        with suppress(IndexError):  # Flower cannot count a record with an empty list, and those are tiny.
            total += record.count_bytes()
    return total
