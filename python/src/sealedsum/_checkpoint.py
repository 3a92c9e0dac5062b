"""The file in which a bank's private tensors outlive its process."""

import fcntl
import hashlib
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import safetensors
import safetensors.numpy

from sealedsum._records import Model
from sealedsum.errors import CheckpointError

UNFINISHED = ".unfinished-"
FORMAT = "sealedsum-checkpoint-1"
REMEDY = "Put the file back from a backup, or pass restore_head=False to go on with the head as it is now."


@dataclass(frozen=True)
class Checkpoint:
    round: int
    """The last round that the bank had loaded."""
    tensors: Model


def read(path: Path) -> Checkpoint | None:
    """Returns None only if there is no file. One that cannot be read must not count as a fresh start."""
    try:
        path.stat()
    except FileNotFoundError:
        return None
    try:
        with safetensors.safe_open(path, "numpy") as file:
            metadata = file.metadata() or {}
            tensors = {name: file.get_tensor(name) for name in file.keys()}  # noqa: SIM118
        checkpoint = Checkpoint(int(metadata["round"]), tensors)
        if metadata["format"] != FORMAT or metadata["sha256"] != _checksum(checkpoint):
            raise ValueError("its checksum or format is wrong")
    except (safetensors.SafetensorError, OSError, KeyError, TypeError, ValueError) as error:
        raise CheckpointError(f"cannot read the private head in {path}: {error}. {REMEDY}") from error
    return checkpoint


def write(path: Path, checkpoint: Checkpoint) -> None:
    tensors = {name: np.asarray(array, order="C") for name, array in checkpoint.tensors.items()}
    metadata = {"format": FORMAT, "round": str(checkpoint.round), "sha256": _checksum(checkpoint)}
    replace(path, safetensors.numpy.save(tensors, metadata))


def keep_copy(path: Path) -> Path | None:
    """Copies a checkpoint that is about to be replaced, since a trained head cannot be made again."""
    if not path.exists():
        return None
    content = path.read_bytes()
    copy = path.with_name(f"{path.stem}-old-{hashlib.sha256(content).hexdigest()[:8]}{path.suffix}")
    replace(copy, content)
    return copy


@contextmanager
def _only_writer(folder: Path) -> Iterator[None]:
    """Waits for other writers, and then deletes what killed ones have left."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        with suppress(OSError):  # Some network file systems lock no folder. Nothing is deleted there.
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            for leftover in folder.glob(f"{UNFINISHED}*"):
                leftover.unlink()
        yield
    finally:
        with suppress(OSError):  # Closing is not enough if the program has forked meanwhile.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def replace(path: Path, content: bytes) -> None:
    """Writes a file so that a crash or a power cut leaves either the old content or the new."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with _only_writer(path.parent):
        descriptor, temporary = tempfile.mkstemp(dir=path.parent, prefix=UNFINISHED)
        try:
            with os.fdopen(descriptor, "wb") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            Path(temporary).replace(path)
        finally:
            Path(temporary).unlink(missing_ok=True)
    for folder in (path.parent, path.parent.parent):  # The first may be new as well.
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _checksum(checkpoint: Checkpoint) -> str:
    digest = hashlib.sha256(str(checkpoint.round).encode())
    for name, array in sorted(checkpoint.tensors.items()):
        digest.update(repr((name, array.dtype.str, array.shape)).encode())
        digest.update(array.tobytes())
    return digest.hexdigest()
