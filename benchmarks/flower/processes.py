"""Starts, meters and ends the processes of one run."""

import os
import socket
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from job import HOST, PATIENCE_S, Job


class Processes(ExitStack):
    """One system's processes. They end with the `with` block."""

    def __init__(self, job: Job) -> None:
        super().__init__()
        self.job = job
        self._banks: list[psutil.Process] = []

    def start(self, name: str, *command: object) -> psutil.Popen:
        """A process whose name begins with "bank" counts as a bank's, and any other as a server's."""
        environment = os.environ | self.job.environment()
        environment |= {
            "PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), *sys.path]),
            "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]]),
            "FLWR_HOME": str(Path(self.job.folder, name)),
            "FLWR_TELEMETRY_ENABLED": "0",
            "FLWR_DISABLE_UPDATE_CHECK": "1",
            # Idle threads of the linear algebra library would spin, and be charged to the system.
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }
        with Path(self.job.folder, f"{name}.log").open("w") as log:
            process = psutil.Popen(list(map(str, command)), env=environment, stdout=log, stderr=log)
        self.callback(_stop, process)
        if name.startswith("bank"):
            self._banks.append(process)
        return process

    def call(self, name: str, function: Callable[..., None], *args: int | str) -> None:
        """Runs a function in a new process."""
        self.start(
            name, sys.executable, "-c", f"import {function.__module__} as m; m.{function.__name__}(*{args!r})"
        )

    def cpu_seconds(self) -> tuple[float, float]:
        """Returns what the servers and the banks have used so far."""
        children = psutil.Process().children()
        servers = sum(_cpu_seconds(child) for child in children if child not in self._banks)
        return servers, sum(map(_cpu_seconds, self._banks))

    def free_port(self) -> int:
        """The port stays bound, which keeps it from all but a server that asks for that very one."""
        holder = self.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((HOST, 0))
        port: int = holder.getsockname()[1]
        if sys.platform != "linux":  # Elsewhere it would keep that server out too.
            holder.close()
        return port


def await_port(port: int) -> None:
    for _ in range(PATIENCE_S * 10):
        with suppress(OSError), socket.create_connection((HOST, port)):
            return
        time.sleep(0.1)
    raise TimeoutError(f"nothing listens on port {port}")


def _cpu_seconds(process: psutil.Process) -> float:
    total = 0.0
    for member in [process, *process.children(recursive=True)]:
        with suppress(psutil.NoSuchProcess):
            total += sum(member.cpu_times()[:4])  # its own, and that of its children that have ended
    return total


def _stop(process: psutil.Process) -> None:
    with suppress(psutil.NoSuchProcess):
        for member in [process, *process.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                member.kill()
        process.wait()
