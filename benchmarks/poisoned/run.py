"""One bank of five sends -8 everywhere, and two operators revert the model, while four honest banks train on.

Every node, bank and operator is a process of its own. The run fails if a training program ends, or if any
honest bank's model is worse after a revert than it was before the poison. See journal/revert.md.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from safetensors.numpy import save_file

import sealedsum
from poisoned_app import task

HERE, COMMAND = Path(__file__).parent, Path(sys.executable).with_name("sealedsum")
HONEST, NODES, PATIENCE_S = range(1, 5), ["node-1", "node-2", "node-3"], 300
FAULTS = ["none", "kill-nodes", "kill-banks", "restore"]


class Run(ExitStack):
    def __init__(self, folder: Path, route: str, *, differences: bool, adopt: bool) -> None:
        super().__init__()
        self.folder, self.route, self.adopt = folder, route, adopt
        self.programs: dict[int, subprocess.Popen[bytes]] = {}
        self.victims, self.down = itertools.cycle(NODES), list[str]()
        self.options = ["--differences", "--step-bound=16"] if differences else []

    def start(self) -> None:
        state = task.initial_model().state_dict()
        self.initial = {name: tensor.numpy() for name, tensor in state.items() if name.startswith("base.")}
        save_file(self.initial, self.folder / "base.safetensors")
        self.callback(self.command, "dev", "down", "--dir=c")
        size = ["--banks=5", "--quorum=5", "--operators=2", f"--max-weight={task.ROWS}", "--deadline=1h"]
        self.command("dev", "up", "--dir=c", "--model=base.safetensors", *size, *self.options)
        self.fifth = sealedsum.Bank(self.kit(5))
        for bank in HONEST if self.route in ("torch", "trainer") else [0]:
            self.launch(bank)

    def kit(self, bank: int) -> Path:
        return self.folder / f"c/banks/bank-{bank:04}"

    def command(self, *words: object, timeout: float | None = None) -> Any:
        line = [str(COMMAND), *map(str, words), "--json"]
        done = subprocess.run(line, cwd=self.folder, capture_output=True, timeout=timeout, check=False)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stdout.decode()}")
        return json.loads(done.stdout)

    def launch(self, bank: int) -> None:
        """Bank 0 stands for one job with all the honest banks."""
        more = {"POISONED_DIR": str(self.folder), "POISONED_ADOPT": "1" * self.adopt, "PYTHONPATH": str(HERE)}
        kits = map(self.kit, [bank] if bank else HONEST)
        with (self.folder / f"bank-{bank}.log").open("a") as log:
            self.programs[bank] = subprocess.Popen(
                [sys.executable, HERE / "honest.py", self.route, *kits],
                env=os.environ | more | {"OMP_NUM_THREADS": "1"},
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.callback(end, self.programs[bank])

    def until(self, what: str, is_so: Callable[[sealedsum.Status], object]) -> sealedsum.Status:
        deadline = time.monotonic() + PATIENCE_S
        while not is_so(status := self.fifth.status()):
            if any(program.poll() is not None for program in self.programs.values()):
                raise RuntimeError(f"a training program has ended, before {what}")
            if time.monotonic() > deadline:
                raise RuntimeError(f"no {what}: {status}")
            time.sleep(0.2)
        return status

    def honest_receipts(self) -> sealedsum.Status:
        return self.until("receipts of all honest banks", lambda now: now.open_round and now.receipts == 4)

    def play(self, *, poison: bool = False) -> None:
        """The fifth bank comes last, and sends the base back or spoils it."""
        status = self.honest_receipts()
        number = status.open_round or 0
        base = self.fifth.fetch(status.base_round).tensors if status.base_round else self.initial
        update = {name: np.full_like(values, -8) if poison else values for name, values in base.items()}
        self.fifth.submit(update, round=number, after=status.base_round, weight=task.ROWS)
        self.fifth.fetch(number, wait=PATIENCE_S)

    def qualities(self) -> list[float]:
        self.honest_receipts()
        return [float((self.folder / f"quality-{bank}").read_text().split()[-1]) for bank in HONEST]

    def kill(self, *nodes: str) -> None:
        """Kills nodes, once those that were killed before are back."""
        if self.down:
            self.command("dev", "start", "--dir=c", "--timeout=5m", *self.down)
        self.down = list(nodes)
        for node in nodes:
            os.kill(int((self.folder / "c/nodes" / node / "pid").read_text().split()[0]), signal.SIGKILL)
        time.sleep(0.5 if nodes else 0)

    def step(self, fault: str) -> None:
        if fault == "kill-nodes":
            self.kill(next(self.victims))
        if fault == "kill-banks":
            for bank, program in list(self.programs.items()):
                time.sleep(0.3)  # so that each has come to another point
                os.killpg(program.pid, signal.SIGKILL)
                self.launch(bank)

    def revert(self, operator: str, good: int, fault: str) -> bool:
        """With kills, the command is killed ever later until it ends by itself."""
        limit = 0.02 if fault == "kill-nodes" else PATIENCE_S
        while True:
            with suppress(subprocess.TimeoutExpired):
                answer = self.command("round", "revert", f"--kit=c/{operator}", "--to", good, timeout=limit)
                return bool(answer["approved"])
            limit *= 1.5

    def restore(self, good: int) -> None:
        self.kill(*NODES)
        for node in NODES:
            shutil.rmtree(self.folder / "c/nodes" / node / "data")
        with suppress(RuntimeError):  # They wait for a backup.
            self.command("dev", "start", "--dir=c", "--timeout=15s")
        self.down = []
        self.command("restore", "--kit=c/operator-2", "backup", "--out=plan.json")
        self.command("key", "confirm", "--authority=c/authority", "--plan=plan.json", "--out=permit.json")
        for operator in ["operator-2", "operator"] * 3:
            try:
                if self.command("restore", f"--kit=c/{operator}", "backup", "--confirmation=permit.json")[
                    "approved"
                ]:
                    return
            except RuntimeError as error:  # The operator who proposed the revert has not seen it take effect.
                if f"you must revert to the result of round {good}" not in str(error):
                    raise
                self.revert(operator, good, "none")
        raise RuntimeError("the restore does not end")

    def spoil_and_revert(self, fault: str) -> None:
        before, good = self.qualities(), self.fifth.status().base_round
        self.play(poison=True)
        if self.adopt:
            self.play()
            print("  poisoned:", self.qualities(), flush=True)
        else:
            self.until("declines of all honest banks", lambda now: now.declined == 4)
        if fault == "restore":
            self.command("backup", "--kit=c/operator", "--out=backup")
        for operator, is_last in ("operator", False), ("operator-2", True):
            self.step(fault)
            if self.revert(operator, good, fault) != is_last:
                raise RuntimeError("the revert does not take exactly two operators")
        self.step(fault)
        at_once = self.qualities()
        if fault == "restore":
            self.restore(good)
        self.step(fault)
        self.play()
        self.kill()
        self.play()
        after, history = self.qualities(), self.fifth.lineage()["rounds"]
        print(f"{fault}: before {before}, reverted {at_once}, two rounds on {after}", flush=True)
        if history[-2]["base"] != good or min(np.subtract([at_once, after], before).flat) < -0.03:
            raise RuntimeError("the good model is not back")


def end(program: subprocess.Popen[bytes]) -> None:
    """Flower and FLARE start processes in sessions of their own, which no signal to the group reaches."""
    if program.poll() is None:
        for process in psutil.Process(program.pid).children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                process.kill()
    program.kill()
    program.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("route", choices=["torch", "trainer", "flower", "flare"])
    parser.add_argument("folder", type=Path, help="a new folder, for the cluster and the logs")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["none", "kill-nodes", "restore"])
    parser.add_argument("--differences", action="store_true")
    parser.add_argument("--adopt", action="store_true", help="the banks decline nothing")
    args = parser.parse_args()
    args.folder.mkdir(parents=True)
    with Run(args.folder.resolve(), args.route, differences=args.differences, adopt=args.adopt) as run:
        run.start()
        for _ in range(5):
            run.play()
        for fault in args.faults:
            run.spoil_and_revert(fault)


if __name__ == "__main__":
    main()
