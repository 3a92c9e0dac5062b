"""A real cluster on this machine, with test keys."""

import os
import shutil
import tempfile
import weakref
from pathlib import Path
from typing import Literal

import numpy as np
import safetensors.numpy

from sealedsum import _tensors
from sealedsum._bank import Bank
from sealedsum._command import Command, duration, flags, run
from sealedsum._tensors import Tensors


class LocalCluster:
    """A running cluster. It stops, and its folder is deleted, on `close` or when the program ends."""

    def __init__(self, folder: Path, options: list[str]) -> None:
        self.dir = folder / "cluster"
        """The folder to give to `sealedsum dev` commands."""
        # In a session of its own, so that interrupting a notebook's cell leaves it running.
        command = Command(["dev", "up", "--attach", *flags(dir=self.dir), *options], own_session=True)
        self._finalizer = weakref.finalize(self, _tear_down, command, folder, os.getpid())
        try:
            nodes = command.result()["nodes"]
        except BaseException:
            self.close()
            raise
        self.status_page: str = nodes[0]["admin_url"]
        """The address of the status page."""
        self.operator_kit = self.dir / "operator"
        """An operator's kit, for commands such as `sealedsum round abandon`."""
        self.kits = sorted((self.dir / "banks").iterdir())
        """The banks' kits, in order."""

    def banks(self, model: str | None = None) -> list[Bank]:
        """Opens every kit, for one model; by default the first."""
        return [Bank(kit, model=model) for kit in self.kits]

    def add_model(self, name: str, tensors: Tensors) -> None:
        """Starts another model, as `sealedsum model add` does. Integer tensors are summed exactly."""
        path = self.dir.parent / "added.safetensors"
        _save_layout(tensors, path)
        run("model", "add", *flags(kit=self.operator_kit), name, str(path))

    def close(self) -> None:
        """Stops the cluster and deletes its folder. Leaving a `with` block does the same."""
        self._finalizer()

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _save_layout(tensors: Tensors, path: Path) -> None:
    blank = {
        name: np.zeros(_tensors.shape(tensor), np.float16 if _tensors.is_floating(tensor) else np.int64)
        for name, tensor in tensors.items()
    }
    safetensors.numpy.save_file(blank, path)


def _tear_down(command: Command, folder: Path, owner: int) -> None:
    if os.getpid() == owner:  # not in a forked child
        command.stop()
        shutil.rmtree(folder)


def local_cluster(
    base: Tensors,
    *,
    banks: int = 3,
    quorum: int | None = None,
    nodes: int = 3,
    profile: Literal["compact", "standard"] = "compact",
    bound: float = 8,
    tolerance: float | None = None,
    min_weight: int = 1,
    max_weight: int = 1_000_000,
    deadline: float = 60,
    retain_rounds: int | None = None,
    # These three are off by default. Their gains, costs and journal entries are at Holders, NormLimit and
    # InitialDigest in internal/admin/dealer/clusterfile.go.
    holders: int | None = None,
    norm_limit: float | None = None,
    initial_digest: str | None = None,
) -> LocalCluster:
    """Starts a cluster for notebooks and tests, and returns once round 1 is open.

    A round closes when every bank is in, or when its deadline has passed and a quorum is.

    Args:
        base: the shared base. Only its names, shapes and types are used. Integer tensors are summed
            exactly, with weights of 1 and the planner's bound, whatever the other arguments say.
        banks: how many kits to deal.
        quorum: banks needed to publish a round; by default all of them.
        nodes: how many server processes to start.
        profile: the way to encrypt.
        bound: the largest magnitude of any value.
        tolerance: the largest error in any averaged value; by default 1e-5, up to a bound of 8.
        min_weight: each bank's least weight.
        max_weight: each bank's weight cap.
        deadline: seconds from a round's opening to its close.
        retain_rounds: how many published aggregates to keep.
        holders: how many key holders to start, from 4 to 16; by default the banks share a secret.
        norm_limit: have the holders screen out garbage, and any update with a larger L2 norm. They then
            learn a sketch of each update, so the base needs 4,000 values. By default there is no screen.
        initial_digest: `digest_of` the weights from which every bank must start.
    """
    folder = Path(tempfile.mkdtemp(prefix="sealedsum-"))
    _save_layout(base, folder / "layout.safetensors")
    options = flags(
        model=folder / "layout.safetensors",
        banks=banks,
        quorum=banks if quorum is None else quorum,
        nodes=nodes,
        profile=profile,
        bound=bound,
        tolerance=tolerance,
        min_weight=min_weight,
        max_weight=max_weight,
        deadline=duration(deadline),
        retain_rounds=retain_rounds,
        holders=holders,
        initial_digest=initial_digest,
        norm_limit=norm_limit,
    )
    return LocalCluster(folder, options)
