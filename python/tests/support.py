"""What several test files share."""

import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from numpy.typing import NDArray

from sealedsum import LocalCluster

REPOSITORY = Path(__file__).parents[2]
TOLERANCE = 1e-3
PATIENCE_S = 300


def make_base(seed: int) -> dict[str, NDArray[Any]]:
    """A base that is larger than any pipe's buffer, with a scalar in it."""
    rng = np.random.default_rng(seed)
    shapes = {"dense.weight": (300, 500), "dense.bias": (300,), "scale": ()}
    return {name: np.asarray(rng.uniform(-4, 4, shape), np.float32) for name, shape in shapes.items()}


def average(updates: Sequence[Mapping[str, Any]], weights: Sequence[int]) -> dict[str, NDArray[Any]]:
    return {
        name: np.average([np.asarray(u[name], np.float64) for u in updates], axis=0, weights=weights)
        for name in updates[0]
    }


def assert_close(actual: Mapping[str, Any], expected: Mapping[str, Any]) -> None:
    assert actual.keys() == expected.keys()
    for name in expected:
        assert actual[name].shape == np.shape(expected[name])
        np.testing.assert_allclose(actual[name], expected[name], rtol=0, atol=TOLERANCE, err_msg=name)


def command(*args: object) -> None:
    """Runs the wheel's sealedsum command."""
    subprocess.run([sys.executable, "-m", "sealedsum", *map(str, args)], check=True)


@contextmanager
def stopped(cluster: LocalCluster) -> Iterator[None]:
    """Kills every node, and starts them all again afterwards."""
    folders = sorted((cluster.dir / "nodes").iterdir())
    for folder in folders:
        psutil.Process(int((folder / "pid").read_text())).send_signal(signal.SIGKILL)
    try:
        yield
    finally:
        start = [sys.executable, "-m", "sealedsum", "dev", "start", "--dir", str(cluster.dir)]
        processes = [subprocess.Popen([*start, folder.name]) for folder in folders]
        assert [process.wait() for process in processes] == [0] * len(folders)


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.05)


def run_guide(document: str = "docs/bank-guide.md", until: str | None = None) -> None:
    """Runs the Python of a document as one program, up to a heading or to its end."""
    text = (REPOSITORY / document).read_text()
    snippets = re.findall(r"```python\n(.*?)```", text[: text.index(until) if until else None], re.DOTALL)
    assert snippets
    subprocess.run([sys.executable, "-c", "\n".join(snippets)], cwd=REPOSITORY, check=True)


def restore(cluster: LocalCluster, backup: Path) -> None:
    """Destroys every node's disk, and carries on from the backup with round 100."""
    command("dev", "stop", "--dir", cluster.dir, *(node.name for node in (cluster.dir / "nodes").iterdir()))
    for node in (cluster.dir / "nodes").iterdir():
        shutil.rmtree(node / "data")
    command("dev", "restore", "--dir", cluster.dir, "--first-round", 100, backup)
    command("dev", "start", "--dir", cluster.dir)
    command("round", "resume", "--kit", cluster.operator_kit, "--first-round", 100)
