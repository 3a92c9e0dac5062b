"""What both sides are given, and what both report."""

import re
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

TENSOR = "base"
BOUND = 8


@dataclass(frozen=True)
class Update:
    """A safetensors file with one tensor, and its weight."""

    path: Path
    weight: int


@dataclass(frozen=True)
class Cost:
    wall_s: float
    cpu_s: float


@dataclass(frozen=True)
class Outcome:
    encryption: Cost
    """Of all banks together, before the first upload."""
    exchange: Cost
    """From the first upload until the last bank has the plaintext aggregate. The CPU time is the banks'."""
    server_cpu_s: float
    server_peak_bytes: int
    upload_bytes: int
    download_bytes: int
    aggregate: NDArray[np.floating]


def now() -> Cost:
    """The machine's clock, which all processes share, and this process's CPU time."""
    return Cost(time.clock_gettime(time.CLOCK_MONOTONIC), time.process_time())


def peak_bytes(pid: int) -> int:
    """The most memory that a process has had resident, on Linux."""
    return peak_in(Path(f"/proc/{pid}/status").read_text())


def peak_in(status: str) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0])


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)
