"""Real nodes and `sealedsum bench`, in a network and a file system of their own. It needs Linux and root."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NODES = range(1, 6)
BANKS_PER_GENERATOR = 800  # more would run short of open files, and take turns
RATE_WINDOW_S = 5  # of the report's receipted_mb_s

Process = subprocess.Popen[bytes]


def run(*args: object) -> None:
    subprocess.run([str(arg) for arg in args], check=True, capture_output=True)


def enter_private_network() -> None:
    """Start this script again, so that it has every port, and its mounts end with it."""
    if not os.environ.get("OVERLOAD_INSIDE"):
        command = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"OVERLOAD_INSIDE": "1"})
    run("ip", "link", "set", "lo", "up")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def workload(banks: int, quorum: int, parameters: int, deadline_s: int, window_s: int) -> str:
    """One round, to which the banks come evenly over a window."""
    return f"""
seed = 5
give_up_s = {deadline_s + 300}
[federation]
banks = {banks}
quorum = {quorum}
parameters = {parameters}
deadline_s = {deadline_s}
[arrival]
window_s = {window_s}
"""


@dataclass(frozen=True)
class Outcome:
    """What the load generator reports of its one round."""

    report: dict[str, Any]

    def receipts_within(self, seconds: int) -> int:
        first = self.report["rounds"][0]
        megabytes: float = sum((first["receipted_mb_s"] or [])[: seconds // RATE_WINDOW_S]) * RATE_WINDOW_S
        update_bytes: int = first["update_bytes"]
        return round(megabytes * 1e6 / update_bytes)

    def faults(self) -> list[str]:
        """Every broken promise, such as a wrong sum. That banks are left out is what overload means."""
        if not self.report.get("rounds"):
            return [f"no round was played: {self.report}"]
        broken = [text for text in self.report["violations"] if not text.startswith("fairness")]
        return broken + ([] if self.report["rounds"][0]["published"] else ["the round did not publish"])


class Rig:
    """A folder in memory, so that other users of the disk disturb nothing, and the processes that use it."""

    def __init__(self, programs: Path, folder: Path, text: str) -> None:
        self.programs, self.folder, self.workload = programs, folder, folder / "workload.toml"
        self.workload.write_text(text)
        self.processes: list[Process] = []
        self.nodes: list[Process] = []
        self.generators: list[Process] = []
        # The nodes get the first core to themselves, and the banks all the others.
        first, *others = sorted(os.sched_getaffinity(0))
        self.node_cores, self.bank_cores = {first}, set(others)

    def spawn(self, cores: set[int], name: str, *args: object) -> Process:
        """Start a process, whose output goes to NAME.out and NAME.log."""
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, args)]
        with (self.folder / f"{name}.out").open("a") as out, (self.folder / f"{name}.log").open("a") as log:
            environment = os.environ | {"TMPDIR": str(self.folder)}
            self.processes.append(subprocess.Popen(command, stdout=out, stderr=log, env=environment))
        return self.processes[-1]

    def host(self, node: int) -> str:
        return f"127.0.1.{node}"

    def kit(self, node: int) -> Path:
        return self.folder / f"kits/nodes/node-{node}"

    def found_cluster(self) -> None:
        """Deal the kits, start the nodes, and wait until they are ready and at rest."""
        deal = "bench", "deal", self.workload, "--out", self.folder / "kits"
        run(self.programs / "sealedsum", *deal, "--hosts", ",".join(map(self.host, NODES)))
        for node in NODES:
            settings = self.kit(node) / "node.toml"
            settings.write_text(re.sub(r"0\.0\.0\.0|127\.0\.0\.1", self.host(node), settings.read_text()))
            run(self.programs / "sealedsumd", "init", "--kit", self.kit(node))
        self.start_nodes()
        give_up = time.monotonic() + 180
        while not all(map(self.is_ready, NODES)):
            if time.monotonic() > give_up:
                raise TimeoutError("the cluster did not start")
            time.sleep(0.2)
        time.sleep(3)

    def start_nodes(self) -> None:
        run_node = self.programs / "sealedsumd", "run", "--kit"
        self.nodes = [self.spawn(self.node_cores, f"node-{n}", *run_node, self.kit(n)) for n in NODES]

    def is_ready(self, node: int) -> bool:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{self.host(node)}:7401/readyz", timeout=3):
                return True
        except OSError:
            return False

    @contextmanager
    def starved(self) -> Iterator[None]:
        """Leave the nodes about half of their core. Afterwards they get every core, to finish the round."""
        loops = [self.spawn(self.node_cores, "loop", "sh", "-c", "while :; do :; done") for _ in range(6)]
        yield
        end(loops)
        cores = ",".join(map(str, self.node_cores | self.bank_cores))
        for node in self.nodes:
            run("taskset", "--all-tasks", "--pid", "--cpu-list", cores, node.pid)

    def start_banks(self, banks: int) -> None:
        """Return when the round has opened. Without a cluster, the generator starts one of its own."""
        count = -(-banks // BANKS_PER_GENERATOR) if self.nodes else 1
        for i in range(count):
            args: list[object] = [self.programs / "sealedsum-lab", "bench", self.workload, "--json"]
            args += ["--out", self.folder / f"record-{i}.json"]
            args += ["--kits", self.folder / "kits"] if self.nodes else ["--dir", self.folder]
            args += ["--share", f"{i}/{count}", "--coordinator", "127.0.0.1:7398"] if count > 1 else []
            cores = self.bank_cores if self.nodes else self.node_cores | self.bank_cores
            self.generators.append(self.spawn(cores, f"banks-{i}", *args))
        while not self.has_logged("round 1: open"):
            if self.generators[0].poll() is not None:
                raise RuntimeError((self.folder / "banks-0.log").read_text())
            time.sleep(0.02)

    def has_logged(self, text: str) -> bool:
        return text in (self.folder / "banks-0.log").read_text()

    def outcome(self) -> Outcome:
        """Wait until the banks have fetched the result, and the generator has checked the sum."""
        for generator in self.generators:
            generator.wait()
        report = json.loads((self.folder / "banks-0.out").read_text())
        if "rounds" not in report:
            raise RuntimeError(f"the load generator failed: {report}")
        return Outcome(report)

    def receipt_times(self) -> list[float]:
        """The seconds from the opening to each receipt, once there is an outcome."""
        records = [json.loads(path.read_text()) for path in self.folder.glob("record-*.json")]
        calls = list(calls_in(records))
        opened = next(call["start_ns"] for call in calls if call["op"] == "open")
        saved = (call for call in calls if call["op"] == "submit" and call["outcome"] in ("ok", "duplicate"))
        return sorted((call["end_ns"] - opened) / 1e9 for call in saved)


def calls_in(record: Any) -> Iterator[dict[str, Any]]:
    if isinstance(record, dict) and "op" in record:
        yield record
    elif isinstance(record, dict | list):
        for part in record.values() if isinstance(record, dict) else record:
            yield from calls_in(part)


def end(processes: Sequence[Process]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


@contextmanager
def new_rig(programs: Path, text: str) -> Iterator[Rig]:
    with tempfile.TemporaryDirectory(prefix="overload-") as folder:
        run("mount", "-t", "tmpfs", "-o", "size=8g", "overload", folder)
        rig = Rig(programs, Path(folder), text)
        try:
            yield rig
        finally:
            end(rig.processes)
            run("umount", "--lazy", folder)
