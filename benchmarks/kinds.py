"""Times the commands submit and fetch for each kind of model, over several rounds, and checks each result.

One bank and three nodes share the disk of $TMPDIR. Every round has new values. Linux only.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

TENSORS = 50
AVERAGED = ["--max-weight=1", "--tolerance=1e-3"]
KINDS = {
    "differences": [*AVERAGED, "--differences"],
    "snapshots": [*AVERAGED, "--differences", "--retain-rounds=2"],  # Each later fetch also gives one.
    "compact": AVERAGED,
    "standard": [*AVERAGED, "--profile=standard"],
    "holders": [*AVERAGED, "--holders=4"],
    "sums": [],
}


def create(path: Path, parameters: int, dtype: str) -> None:
    each = parameters // TENSORS
    size = each * int(dtype[-2:]) // 8
    tensors = {
        f"layer{i:02}": {"dtype": dtype, "shape": [each], "data_offsets": [size * i, size * (i + 1)]}
        for i in range(TENSORS)
    }
    header = json.dumps(tensors).encode()
    with path.open("wb") as file:
        file.write(len(header).to_bytes(8, "little") + header)
        file.truncate(8 + len(header) + size * TENSORS)


def tensors_of(path: Path, dtype: str) -> Any:
    with path.open("rb") as file:
        offset = 8 + int.from_bytes(file.read(8), "little")
    stored = {"F32": "<f4", "BF16": "<u2", "I64": "<i8"}[dtype]
    return np.memmap(path, stored, "r+", offset=offset).reshape(TENSORS, -1)


def train(path: Path, dtype: str) -> None:
    rng, tensors = np.random.default_rng(), tensors_of(path, dtype)
    for tensor in tensors:
        values = rng.random(len(tensor), np.float32) * np.float32(0.4) + np.float32(0.01)
        if dtype == "BF16":
            tensor[:] = values.view("<u4") >> 16
        else:
            tensor[:] = values * 1000 if dtype == "I64" else values
    tensors.flush()


def samples(path: Path, dtype: str) -> Any:
    values = tensors_of(path, dtype).reshape(-1)[::997]
    return (values.astype("<u4") << 16).view("<f4") if dtype == "BF16" else values


def pins_in(folder: Path) -> set[bytes]:
    return {path.read_bytes() for path in folder.glob("c/nodes/*/data/store/base/pin")}


def measure(args: argparse.Namespace, folder: Path, kind: str, parameters: int) -> None:
    def run(*words: str) -> bytes:
        return subprocess.run([args.command, *words], check=True, stdout=subprocess.PIPE).stdout

    def timed(call: str, n: int, *words: str) -> None:
        pinned = ["taskset", "-c", args.pinned, *args.under.format(kind=kind, call=call, round=n).split()]
        began, peak = time.monotonic(), 0
        command = subprocess.Popen(
            [*pinned, args.command, call, kit, f"--round={n}", *words], stdout=subprocess.DEVNULL
        )
        # The kernel's own figure at the end would count this script's memory too.
        while not (ended := os.wait4(command.pid, os.WNOHANG))[0]:
            _, _, rest = Path(f"/proc/{command.pid}/status").read_text().partition("VmHWM:")
            peak = int(rest.split()[0]) if rest else peak
            time.sleep(0.002)
        wall, (_, command.returncode, used) = time.monotonic() - began, ended
        if command.returncode:
            raise SystemExit(f"{call} failed")
        cpu = used.ru_utime + used.ru_stime
        figures = f"{wall:.2f} | {cpu:.2f} | {parameters / cpu / 1e6:.0f} | {peak / 1e3:.0f}"
        print(f"| {parameters:.0e} | {kind} | {call} {n} | {figures} |", flush=True)

    dtype = "I64" if kind == "sums" else args.dtype
    update, result = folder / "update.safetensors", folder / "result.safetensors"
    cluster, kit = f"--dir={folder}/c", f"--kit={folder}/c/banks/bank-0001"
    create(update, parameters, dtype)
    train(update, dtype)
    try:
        run("dev", "up", cluster, f"--model={update}", "--banks=1", "--quorum=1", *KINDS[kind])
        for n in range(1, args.rounds + 1):
            train(update, dtype)
            timed("submit", n, "--weight=1", str(update), *([] if kind == "sums" else [f"--after={n - 1}"]))
            while json.loads(run("status", "--json", kit))["newest_round"] <= n:
                time.sleep(0.05)
            pins = pins_in(folder)
            timed("fetch", n, f"--out={result}", f"--like={update}")
            if not abs(samples(result, dtype) - samples(update, dtype)).max() <= 3e-3:
                raise SystemExit("the result is not the bank's update")
            if kind == "snapshots" and n > 1 and not pins_in(folder) - pins:
                raise SystemExit("no node has a new snapshot")
    finally:
        run("dev", "down", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--command", default=Path(__file__).parents[1] / "bin/sealedsum")
    parser.add_argument("--kinds", choices=KINDS, nargs="+", default=list(KINDS))
    parser.add_argument("--parameters", type=float, nargs="+", default=[6e4, 5e6])
    parser.add_argument("--dtype", choices=["F32", "BF16"], default="F32")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--cores", type=int, default=2, help="the bank's; default: 2")
    parser.add_argument("--under", default="", help="such as 'perf record -o {kind}-{call}-{round}'")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    args.pinned = ",".join(map(str, cores[: args.cores]))
    os.sched_setaffinity(0, cores[args.cores :] or cores)
    print("| parameters | kind | call | s | core-s | million for each | MB |\n|" + " --- |" * 7)
    for parameters in args.parameters:
        for kind in args.kinds:
            with tempfile.TemporaryDirectory() as folder:
                measure(args, Path(folder), kind, int(parameters))


if __name__ == "__main__":
    main()
