"""Runs the app on a real SuperLink and three SuperNodes, with a local SealedSum cluster.

Run it with `make example-flower`. Everything listens on loopback only.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import sealedsum
from bank_app import task

BANKS, ROUNDS = 3, 3
HOST = "127.0.0.1"


def start_cluster() -> sealedsum.LocalCluster:
    """The federation's layout has the base alone, so each bank keeps its head."""
    base = {name: tensor for name, tensor in task.initial_state().items() if name.startswith("base.")}
    cluster = sealedsum.local_cluster(base, banks=BANKS, bound=2)
    cluster.add_model("statistics", sealedsum.Statistics.layout())  # for the banks' metrics
    return cluster


class Deployment(ExitStack):
    """Flower's own processes. They end with the `with` block."""

    def __init__(self) -> None:
        super().__init__()
        self.home = Path(self.enter_context(tempfile.TemporaryDirectory()))

    def start_superlink(self) -> int:
        """Returns its port."""
        port = free_port()
        flags = ["--insecure", f"--port={port}", "--disable-runtime-dependency-installation"]
        superlink = self._start("superlink", "flower-superlink", *flags)
        while not is_listening(port):
            if superlink.poll() is not None:
                raise RuntimeError((self.home / "superlink.log").read_text())
            time.sleep(0.1)
        return port

    def start_supernodes(self, port: int, kits: list[Path]) -> None:
        for bank, kit in enumerate(kits, start=1):
            flags = ["--insecure", f"--superlink={HOST}:{port}", f"--port={free_port()}"]
            self._start(
                kit.name, "flower-supernode", *flags, f'--node-config=bank={bank} sealedsum-kit="{kit}"'
            )

    def run_app(self, port: int, app: Path | None = None) -> None:
        app = app or Path(__file__).parent
        (self.home / "cli").mkdir()
        connection = f'[superlink.example]\naddress = "{HOST}:{port}"\ninsecure = true\n'
        (self.home / "cli/config.toml").write_text(connection)
        settings = f"--run-config=banks={BANKS} rounds={ROUNDS}"
        command = ["flwr", "run", str(app), "example", settings, "--stream"]
        subprocess.run(command, env=self._environment("cli"), check=True)
        # `flwr run` exits 0 once the run has been started, whatever becomes of it.
        while not (status := self._status()).startswith("finished"):
            time.sleep(0.5)
        if status != "finished:completed":
            raise RuntimeError(f"the run ended as {status}")

    def _status(self) -> str:
        listing = subprocess.check_output(
            ["flwr", "ls", "example", "--format=json"], env=self._environment("cli")
        )
        return str(json.loads(listing)["runs"][0]["status"])

    def _start(self, name: str, *command: str) -> subprocess.Popen[bytes]:
        with (self.home / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                command, env=self._environment(name), stdout=log, stderr=log, start_new_session=True
            )
        self.callback(stop, process)
        return process

    def _environment(self, name: str) -> dict[str, str]:
        return os.environ | {
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
            "FLWR_HOME": str(self.home / name),
            "FLWR_TELEMETRY_ENABLED": "0",
            "FLWR_DISABLE_UPDATE_CHECK": "1",
            "OMP_NUM_THREADS": "1",
        }


def stop(process: subprocess.Popen[bytes]) -> None:
    """Ends a process and those that it started."""
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def free_port() -> int:
    """A closed connection keeps its port for a minute, from all but a server that asks for that very one."""
    with socket.create_server((HOST, 0)) as server, socket.create_connection(server.getsockname()):
        server.accept()[0].close()
        return int(server.getsockname()[1])


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def main() -> None:
    with start_cluster() as cluster, Deployment() as flower:
        port = flower.start_superlink()
        flower.start_supernodes(port, cluster.kits)
        flower.run_app(port)
        print("A bank fetches the result:", cluster.banks()[0].fetch(ROUNDS))


if __name__ == "__main__":
    main()
