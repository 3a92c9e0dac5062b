"""A bank's access to its federation."""

import operator
import os
import time
from pathlib import Path

import safetensors.numpy

from sealedsum import _tensors
from sealedsum._command import Command, duration, flags, run
from sealedsum._progress import Progress, reporter
from sealedsum._records import Aggregate, Manifest, Receipt, Status
from sealedsum._tensors import Tensors
from sealedsum.errors import BadRequest, BadUpdate, RoundNotOpen

POLL_S = 0.25


class Bank:
    """One bank. It holds no connection, so it can be shared by threads, forked and pickled.

    Args:
        kit: the folder that the bank was dealt.
        state_dir: where receipts and unpublished ciphertext are kept; by default inside the kit.
        retry_for: seconds to keep trying through an outage before raising `Unavailable`.
        uplink_mb_s: the speed of the bank's link. A very slow link then starts with one piece at a time.
        progress: whether to show long transfers on standard error, or a function to call instead.
    """

    def __init__(
        self,
        kit: str | os.PathLike[str],
        *,
        state_dir: str | os.PathLike[str] | None = None,
        retry_for: float = 60,
        uplink_mb_s: float | None = None,
        progress: Progress | bool = True,
    ) -> None:
        self.kit = Path(kit).absolute()
        about = run("describe", *flags(kit=self.kit))
        self.name: str = about["bank"]
        self.bound: float = about["bound"]
        """The largest magnitude that a value may have."""
        self.layout: dict[str, tuple[int, ...]] = {t["name"]: tuple(t["shape"]) for t in about["model"]}
        """The shape of each tensor of the federation's shared base."""
        self._progress = progress
        self._uplink = flags(uplink_mb_s=uplink_mb_s)
        self._access = flags(kit=self.kit, retry_for=duration(retry_for))
        state = None if state_dir is None else Path(state_dir).absolute()
        self._transfer = [*self._access, *flags(state_dir=state, progress="json")]

    def __repr__(self) -> str:
        return f"Bank({str(self.kit)!r})"

    def submit(
        self, tensors: Tensors, *, round: int, weight: int, clip: bool = False, wait: float = 0
    ) -> Receipt:
        """Encrypts an update and uploads it. It is saved once, and only once, this returns.

        After any failure it is safe to call again: the upload resumes, or `Duplicate` is
        raised with the receipt that was missed.

        Args:
            tensors: exactly the tensors of `layout`, in any floating-point type.
            round: the open round.
            weight: a whole number from 1 to the bank's cap, such as its number of transactions.
            clip: clip values to the bound, instead of raising `BadUpdate`.
            wait: seconds to wait for the round to open.
        """
        if operator.index(weight) < 1:
            raise BadUpdate(f"the weight must be at least 1, not {weight}")
        self.check_layout(tensors)
        arrays = _tensors.to_float32(tensors)
        if clip:
            arrays = {name: _tensors.clip(array, self.bound) for name, array in arrays.items()}
        update = safetensors.numpy.save(arrays)
        terms = flags(round=_checked(round), weight=operator.index(weight))
        args = ["submit", "-", *self._transfer, *self._uplink, *terms]
        deadline = time.monotonic() + wait
        while True:
            try:
                with reporter(self._progress, self.name, "uploading") as report, Command(args) as command:
                    return Receipt.from_json(command.result(update, report)["receipt"])
            except RoundNotOpen:
                if time.monotonic() >= deadline:
                    raise
                time.sleep(POLL_S)

    def fetch(self, round: int | None = None, *, wait: float = 0) -> Aggregate:
        """Downloads, verifies and decrypts a round's aggregate, by default the latest.

        Raises `NotPublished` if there is none after wait seconds.
        """
        number = None if round is None else _checked(round)
        args = ["fetch", *self._transfer, *flags(round=number, wait=duration(wait))]
        with (
            reporter(self._progress, self.name, "downloading") as report,
            Command(args, output=True) as command,
        ):
            manifest = Manifest.from_json(command.result(progress=report)["manifest"])
        tensors = safetensors.numpy.load(bytes(command.output))
        return Aggregate(manifest, {name: tensors[name] for name in self.layout})

    def status(self) -> Status:
        """Asks the cluster which round is open and which was published last."""
        return Status.from_json(run("status", *self._access))

    def check_layout(self, tensors: Tensors) -> None:
        """Raises `BadUpdate` unless tensors have exactly the names and shapes of `layout`."""
        for name in tensors:
            if name not in self.layout:
                raise BadUpdate(f'tensor "{name}" is not in the federation\'s base: leave it out')
        for name, shape in self.layout.items():
            if name not in tensors:
                raise BadUpdate(f'tensor "{name}" of the base is missing: add it, with shape {shape}')
            if (actual := _tensors.shape(tensors[name])) != shape:
                raise BadUpdate(f'tensor "{name}" has shape {actual}, but the federation needs {shape}')


def _checked(round: int) -> int:
    if operator.index(round) < 1:
        raise BadRequest(f"there is no round {round}: rounds are numbered from 1")
    return operator.index(round)
