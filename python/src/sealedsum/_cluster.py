"""A real cluster on this machine, with test keys."""

import os
import shutil
import tempfile
import weakref
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal

from sealedsum._bank import Bank
from sealedsum._command import Command, duration, flags
from sealedsum._statement import Stated, as_text, write_founding_file
from sealedsum._tensors import Patterns

Statement = Mapping[str, Any] | str | os.PathLike[str]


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
        command.log_choices()
        self.status_page: str = nodes[0]["admin_url"]
        """The address of the status page."""
        self.operator_kit = self.dir / "operator"
        """An operator's kit, for commands such as `sealedsum round abandon`."""
        self.kits = sorted((self.dir / "banks").iterdir())
        """The banks' kits, in order."""

    def banks(self, model: str | None = None) -> list[Bank]:
        """Opens every kit, for one model; by default the first."""
        return [Bank(kit, model=model) for kit in self.kits]

    def add_model(
        self,
        name: str,
        tensors: Any,
        *,
        quorum: int | None = None,
        local: Patterns = (),
        share: Patterns = (),
        statement: Statement | None = None,
        differences: bool = False,
        step_bound: float | None = None,
        bits: int | None = None,
        outer_rate: float | None = None,
        outer_momentum: float | None = None,
    ) -> None:
        """Starts another model, as `sealedsum model add` does. Integer tensors are summed exactly.

        The other arguments are as in `local_cluster`.
        """
        options = flags(
            kit=self.operator_kit,
            quorum=quorum,
            differences=differences or None,
            step_bound=step_bound,
            bits=bits,
            outer_rate=outer_rate,
            outer_momentum=outer_momentum,
        )
        founding = _founding(tensors, local, share, statement)
        with founding as (path, more), Command(["model", "add", *options, *more, name, path]) as command:
            command.result()
        command.log_choices()

    def close(self) -> None:
        """Stops the cluster and deletes its folder. Leaving a `with` block does the same."""
        self._finalizer()

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


@contextmanager
def _founding(
    base: Any, local: Patterns, share: Patterns, statement: Statement | None
) -> Iterator[tuple[str, list[str]]]:
    """Yields the path of a model's file, and the flags that say more about it."""
    options = [f"--local={pattern}" for pattern in ([local] if isinstance(local, str) else local)]
    options += [f"--share={pattern}" for pattern in ([share] if isinstance(share, str) else share)]
    with tempfile.TemporaryDirectory(prefix="sealedsum-") as folder:
        if isinstance(statement, Mapping):
            Path(folder, "statement.json").write_text(as_text(statement))
            statement = Path(folder, "statement.json")
        if not isinstance(base, str | os.PathLike):
            write_founding_file(base, base := Path(folder, "base.safetensors"))
        stated = statement and Path(statement).expanduser()
        yield str(Path(base).expanduser().absolute()), options + flags(statement=stated)


def _tear_down(command: Command, folder: Path, owner: int) -> None:
    if os.getpid() == owner:  # not in a forked child
        command.__exit__()
        shutil.rmtree(folder)


def local_cluster(
    base: Any,
    *,
    banks: int = 3,
    quorum: int | None = None,
    nodes: int = 3,
    profile: Literal["compact", "standard"] = "compact",
    bound: float | None = None,
    tolerance: float | None = None,
    min_weight: int | None = None,
    max_weight: int = 1_000_000,
    deadline: float = 60,
    retain_rounds: int | None = None,
    local: Patterns = (),
    share: Patterns = (),
    statement: Statement | None = None,
    # These are off by default. Their gains, costs and journal entries are at Holders, NormLimit,
    # InitialDigest, Differences and OuterRate in internal/admin/dealer/clusterfile.go.
    holders: int | None = None,
    norm_limit: float | None = None,
    initial_digest: str | None = None,
    differences: bool = False,
    step_bound: float | None = None,
    bits: int | None = None,
    outer_rate: float | None = None,
    outer_momentum: float | None = None,
) -> LocalCluster:
    """Starts a cluster for notebooks and tests, and returns once round 1 is open.

    A round closes when every bank is in, or when its deadline has passed and a quorum is.

    Args:
        base: the model's tensors, or its safetensors file or folder. Its integer buffers, running statistics
            and masks stay at each bank. If all its tensors are integers, they are summed exactly, with
            weights of 1 and the planner's bound.
        banks: how many kits to deal.
        quorum: banks needed to publish a round; by default all of them.
        nodes: how many server processes to start.
        profile: the way to encrypt.
        bound: the largest magnitude of any value; by default 8, or more if base needs that to train.
        tolerance: the largest error in any averaged value; by default 1e-5, if the bound allows that.
        min_weight: each bank's least weight; by default 1, or with differences a quarter of the cap.
        max_weight: each bank's weight cap.
        deadline: seconds from a round's opening to its close.
        retain_rounds: how many published aggregates to keep.
        local: more tensors to keep at each bank, by name. Wildcards work.
        share: tensors to average, although they look like running statistics or masks.
        statement: more of what the tensors mean, as a dictionary or a JSON file: {"roles": {"1": "buffer"}}.
        holders: how many key holders to start, from 4 to 16; by default the banks share a secret.
        norm_limit: have the holders screen out garbage, and any update with a larger L2 norm. They then
            learn a sketch of each update, so the base needs 4,000 values. By default there is no screen.
        initial_digest: `digest_of` the weights from which every bank must start.
        differences: have banks encrypt their moves from a common base, which starts as `base`. That suits a
            pretrained model. The tolerance is then 1e-3 by default, and there is no `bound`.
        step_bound: with differences, the most that a bank may move any weight in a round; by default 0.5.
        bits: with differences, the bits of each uploaded value, from 8; by default 16, or more if needed.
        outer_rate: with differences, the learning rate of an outer Nesterov optimizer, such as 0.7.
        outer_momentum: that optimizer's momentum, such as 0.9.
    """
    options = flags(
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
        differences=differences or None,
        step_bound=step_bound,
        bits=bits,
        outer_rate=outer_rate,
        outer_momentum=outer_momentum,
    )
    if banks == 1 and isinstance(base, Stated):  # No other bank's frozen weights or settings can differ.
        base = Stated(base, base.roles)
    with _founding(base, local, share, statement) as (path, more):
        folder = Path(tempfile.mkdtemp(prefix="sealedsum-"))
        return LocalCluster(folder, [*flags(model=path), *options, *more])
