"""Times rounds of a large model at two banks: SealedSum against FLARE's unencrypted FedAvg. Linux only.

docs/flare-comparison.md says what each side's time includes.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import torch
from nvflare.app_opt.pt.recipes.fedavg import FedAvgRecipe
from nvflare.client.config import ExchangeFormat

import sealedsum
from large_bank import WEIGHTS, Model
from measures import peak_bytes, peak_in, print_row

HERE = Path(__file__).parent.absolute()
TOLERANCE = 1e-3
POLL_S = 0.05
LARGE_CHUNKS = {
    "NVFLARE_STREAMING_CHUNK_SIZE": str(8 << 20),
    "NVFLARE_STREAMING_WINDOW_SIZE": str(128 << 20),
    "NVFLARE_TENSOR_DOWNLOAD_CHUNK_SIZE": str(64 << 20),
}
COLUMNS = [
    "system",
    "median round, s",
    "each round, s",
    "servers' peak, MB",
    "the largest's",
    "largest error",
]


def run_all(commands: list[list[Any]], **options: Any) -> None:
    """Ends the others if one fails, since they would wait for it."""
    running = [subprocess.Popen([sys.executable, *map(str, command)], **options) for command in commands]
    try:
        while (codes := [one.poll() for one in running]) != [0] * len(running):
            if any(codes):
                raise SystemExit("a bank or a server failed")
            time.sleep(0.1)
    finally:
        for one in running:
            one.kill()


def flare(folder: Path, job: list[Any], *, is_tuned: bool = True, is_lean: bool = False) -> list[int]:
    """Runs a job in FLARE's simulator, where the server and each site are a process, with no TLS."""
    parameters, dtype, rounds = job
    FedAvgRecipe(
        name="job",
        model={"class_path": "large_bank.Model", "args": {"parameters": parameters, "dtype": dtype}},
        min_clients=len(WEIGHTS),
        num_rounds=rounds + 1,
        train_script=str(HERE / "large_bank.py"),
        train_args=" ".join(map(str, [folder, *job])),
        server_expected_format=ExchangeFormat.PYTORCH,  # which streams the tensors one by one
        enable_tensor_disk_offload=is_lean,
        server_memory_gc_rounds=int(is_lean),
    ).export(str(folder))
    environment = {"MALLOC_ARENA_MAX": "4"} if is_lean else LARGE_CHUNKS if is_tuned else {}
    if is_tuned:
        file = folder / "job/app/config/config_fed_server.json"
        config = json.loads(file.read_text()) | {"server": {"task_request_interval": POLL_S}}
        config["workflows"][0]["args"]["task_check_period"] = POLL_S
        file.write_text(json.dumps(config))
    (local := folder / "workspace/local").mkdir(parents=True)
    allowed = {"format_version": 2, "class_allow_list": ["nvflare.", "large_bank."]}
    (local / "resources.json").write_text(json.dumps(allowed))
    simulator = ["-m", "nvflare.private.fed.app.simulator.simulator", folder / "job", "-w", local.parent]
    sites = ["-n", len(WEIGHTS), "-t", len(WEIGHTS), "-l", "error"]
    run_all([simulator + sites], env=os.environ | environment, stdout=sys.stderr, start_new_session=True)
    return [max(peak_in(status.read_text()) for status in folder.glob("server-*"))]


def sealed(folder: Path, job: list[Any], *flags: str, **settings: Any) -> list[int]:
    with sealedsum.local_cluster(
        Model(*job[:2]).state_dict(),
        banks=len(WEIGHTS),
        tolerance=TOLERANCE,
        min_weight=min(WEIGHTS),
        max_weight=max(WEIGHTS),
        deadline=3600,
        **settings,
    ) as cluster:
        banks = [[HERE / "large_bank.py", folder, *job, "--kit", kit, *flags] for kit in cluster.kits]
        run_all(banks, stdout=sys.stderr)
        return [peak_bytes(int(pid.read_text())) for pid in cluster.dir.glob("nodes/*/pid")]


SYSTEMS: dict[str, Callable[[Path, list[Any]], list[int]]] = {
    "flare-default": partial(flare, is_tuned=False),
    "flare-quick": flare,
    "flare-lean": partial(flare, is_lean=True),
    "weights": partial(sealed, bound=0.5),
    "differences": partial(sealed, differences=True),
    "shared-base": lambda folder, job: sealed(folder, job, "--shared-base", differences=True),
}


def outcome_of(folder: Path, round: int) -> tuple[float, float]:
    """Returns a round's seconds, and its largest error against float64."""
    banks = [torch.load(folder / f"{round}-{bank}.pt") for bank in range(len(WEIGHTS))]
    average = sum(weight * bank["sent"] for weight, bank in zip(WEIGHTS, banks, strict=True)) / sum(WEIGHTS)
    seconds = max(bank["ended"] for bank in banks) - min(bank["began"] for bank in banks)
    return seconds, float(torch.stack([bank["got"] - average for bank in banks]).abs().max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=float, default=5e7, help="1e9 needs 70 GB of disk")
    parser.add_argument("--dtype", choices=["bfloat16", "float32"], default="bfloat16")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--systems", choices=SYSTEMS, nargs="+", default=list(SYSTEMS), help="in this order")
    args = parser.parse_args()
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    for name in args.systems:
        with tempfile.TemporaryDirectory() as folder:
            peaks = SYSTEMS[name](Path(folder), [int(args.parameters), args.dtype, args.rounds])
            outcomes = [outcome_of(Path(folder), round + 1) for round in range(args.rounds)]
        seconds, errors = zip(*outcomes, strict=True)
        times = f"{statistics.median(seconds):.1f}", ", ".join(f"{one:.1f}" for one in seconds)
        print_row([name, *times, f"{sum(peaks) / 1e6:.0f}", f"{max(peaks) / 1e6:.0f}", f"{max(errors):.1e}"])
        if not all(error <= TOLERANCE for error in errors):
            raise SystemExit(f"{name} did not give the average")


if __name__ == "__main__":
    main()
