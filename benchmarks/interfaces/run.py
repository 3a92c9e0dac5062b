"""Times one bank's submit and fetch through Go, the command and Python, and checks the result. Linux only.

Each row has new values, and a new cluster of three nodes with a tolerance of 1e-3. The bank is pinned.
Memory is the most that it and its commands had resident, less what it had with its model before any call.
"""

import argparse
import json
import os
import select
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from sealedsum._command import EXECUTABLE, run

HERE, TENSORS = Path(__file__).parent, 50
KINDS = {"compact": [], "differences": ["--differences", "--step-bound=1"], "holders": ["--holders=4"]}


def write_bfloat16(path: Path, parameters: int, with_values: bool) -> None:
    each, rng = parameters // TENSORS, np.random.default_rng()
    places = {f"layer{i:02}": [2 * each * i, 2 * each * (i + 1)] for i in range(TENSORS)}
    header = json.dumps(
        {n: {"dtype": "BF16", "shape": [each], "data_offsets": at} for n, at in places.items()}
    )
    with path.open("wb") as file:
        file.write(len(header).to_bytes(8, "little") + header.encode())
        for _ in range(TENSORS if with_values else 0):
            file.write(((rng.random(each, np.float32) - 0.5).view("<u4") >> 16).astype("<u2").data)


def samples_of(path: Path, parameters: int) -> Any:
    values = np.memmap(path, "<u2", "r", offset=path.stat().st_size - parameters // TENSORS * TENSORS * 2)
    return (values[::997].astype("<u4") << 16).view("<f4")


def resident(pid: int) -> int:
    with suppress(psutil.NoSuchProcess, OSError):
        children = map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
        # Until a new process has become the command, it shows Python's memory as its own.
        commands = [child for child in map(psutil.Process, children) if child.name() == "sealedsum"]
        return sum(process.memory_info().rss for process in [psutil.Process(pid), *commands])
    return 0


def until_it_speaks(bank: Any, before: int) -> str:
    started, peak = time.monotonic(), before
    while not select.select([bank.stdout], [], [], 0.005)[0]:
        peak = max(peak, resident(bank.pid))
    if not bank.stdout.readline():
        raise SystemExit("the bank failed")
    return f"{time.monotonic() - started:.3f} | {(peak - before) / 1e6:.0f}"


def start(cores: list[int], *args: object) -> Any:
    command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, args)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def await_round(kit: Path) -> None:
    while not run("status", f"--kit={kit}")["latest_published"]:
        time.sleep(0.1)


def through_command(cores: list[int], kit: Path, file: Path, parameters: int) -> list[str]:
    def call(*args: object) -> str:
        with start(cores, EXECUTABLE, *args, f"--kit={kit}", "--round=1") as command:
            return until_it_speaks(command, 0)

    out, submit = file.with_stem("average"), call("submit", "--after=0", "--weight=1", file)
    await_round(kit)
    fetch = call("fetch", f"--like={file}", f"--out={out}")
    if abs(samples_of(out, parameters) - samples_of(file, parameters)).max() > 3e-3:
        raise SystemExit("the average is not the bank's update")
    return [submit, fetch]


def through_program(bank: Any, kit: Path) -> list[str]:
    bank.stdout.readline()
    before = resident(bank.pid)
    bank.stdin.write(b"\n")
    submit = until_it_speaks(bank, before)
    await_round(kit)
    bank.stdout.readline()
    bank.stdin.write(b"\n")
    fetch = until_it_speaks(bank, before)
    if bank.wait():
        raise SystemExit("the bank failed")
    return [submit, fetch]


def measure(folder: Path, cores: list[int], kind: str, interface: str, parameters: int) -> list[str]:
    file, cluster, kit = folder / "model.safetensors", f"--dir={folder}/c", folder / "c/banks/bank-0001"
    write_bfloat16(file, parameters, kind == "differences")
    run(
        "dev",
        "up",
        cluster,
        f"--model={file}",
        "--banks=1",
        "--quorum=1",
        "--max-weight=1",
        "--tolerance=1e-3",
        *KINDS[kind],
    )
    try:
        if interface == "command":
            write_bfloat16(file, parameters, True)
            return through_command(cores, kit, file, parameters)
        if interface != "go":
            return through_program(start(cores, sys.executable, HERE / "python_bank.py", kit, interface), kit)
        subprocess.run(["go", "build", "-o", folder / "bank", "./bank"], cwd=HERE, check=True)
        return through_program(start(cores, folder / "bank", kit), kit)
    finally:
        run("dev", "down", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    interfaces = ["go", "command", "numpy", "torch"]
    parser.add_argument(
        "--parameters", type=float, nargs="+", default=[1e4, 5e6], help="1e9 needs 35 GB of disk"
    )
    parser.add_argument("--through", choices=interfaces, nargs="+", default=interfaces)
    parser.add_argument("--kind", choices=KINDS, default="compact")
    parser.add_argument("--cores", type=int, default=2, help="the bank's; default: 2")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[args.cores :] or cores)
    print("| parameters | through | submit, s | MB | fetch, s | MB |\n|" + " --- |" * 6)
    for parameters in map(int, args.parameters):
        for interface in args.through:
            with tempfile.TemporaryDirectory() as folder:
                figures = measure(Path(folder), cores[: args.cores], args.kind, interface, parameters)
            print(f"| {parameters:,} | {interface} | {' | '.join(figures)} |", flush=True)


if __name__ == "__main__":
    main()
