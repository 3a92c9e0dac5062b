"""The file in which a bank's private tensors outlive its process."""

import errno
import fcntl
import hashlib
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import numpy as np
import safetensors
import safetensors.numpy

from sealedsum._waiting import log
from sealedsum.errors import CheckpointError, SealedSumError

UNFINISHED = ".unfinished-"
FORMAT = "sealedsum-checkpoint-1"
PAIRS = "real-and-imaginary/"
"""Safetensors lacks complex128, so such a tensor is stored under this prefix, as pairs of float64."""
REMEDY = "Put the file back from a backup, or pass restore_head=False to go on with the head as it is now."


@dataclass(frozen=True)
class Checkpoint:
    round: int
    """The last round that the bank had loaded."""
    tensors: dict[str, Any]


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
        for name in [name for name in tensors if name.startswith(PAIRS)]:
            tensors[name.removeprefix(PAIRS)] = tensors.pop(name).view(np.complex128)[..., 0]
        checkpoint = Checkpoint(int(metadata["round"]), tensors)
        if metadata["format"] != FORMAT or metadata["sha256"] != _checksum(checkpoint):
            raise ValueError("its checksum or format is wrong")
    except OSError as error:  # The library calls any failure to open it "No such file".
        raise CheckpointError(
            f"cannot read {path}, which may be sound all the same. "
            "Check its disk and its permissions, and start the program again."
        ) from error
    except (safetensors.SafetensorError, KeyError, TypeError, ValueError) as error:
        raise CheckpointError(f"cannot read the private head in {path}: {error}. {REMEDY}") from error
    return checkpoint


def write(path: Path, checkpoint: Checkpoint, check: Callable[[], None] | None = None) -> None:
    tensors = {name: np.asarray(array, order="C") for name, array in checkpoint.tensors.items()}
    for name in [name for name in tensors if tensors[name].dtype == np.complex128]:
        tensors[PAIRS + name] = np.stack([tensors[name].real, tensors.pop(name).imag], axis=-1)
    metadata = {"format": FORMAT, "round": str(checkpoint.round), "sha256": _checksum(checkpoint)}
    replace(path, safetensors.numpy.save(tensors, metadata), check)


def keep_copy(path: Path) -> Path | None:
    """Copies a checkpoint that is about to be replaced, since a trained head cannot be made again."""
    if not path.exists():
        return None
    content = path.read_bytes()
    copy = path.with_name(f"{path.stem}-old-{hashlib.sha256(content).hexdigest()[:8]}{path.suffix}")
    replace(copy, content)
    return copy


class HeadFile:
    """The checkpoint, as one program knows it. That may replace only what it has read or written itself.

    A program that was paused would otherwise save its old head over the one that its replacement has trained.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._known: set[str | None] = set()  # checksums

    def read(self) -> Checkpoint | None:
        saved = read(self._path)
        self._known = {_checksum(saved)} if saved else set()
        return saved

    def read_if_sound(self) -> Checkpoint | None:
        """Is `read`, for a program that has the head already, and so can do without a damaged file."""
        return self.read() if self._current() else None

    def take_over(self) -> Path | None:
        """Allows the file to be replaced as it is now, and returns a copy of it."""
        self._known = {self._current()}
        return keep_copy(self._path)

    def write(self, checkpoint: Checkpoint) -> None:
        own = _checksum(checkpoint)
        self._known.add(own)  # A write that is interrupted may have taken effect.
        try:
            write(self._path, checkpoint, self.check)
        except CheckpointError as error:
            aside = self._path.with_name(f"{self._path.stem}-refused-{own[:8]}{self._path.suffix}")
            write(aside, checkpoint)
            raise CheckpointError(f"{error} This program's own head is in {aside}.") from error
        self._known = {own}

    def check(self) -> None:
        if self._current() not in {None, *self._known}:
            raise CheckpointError(
                f"another program has saved a head in {self._path} since this one last used it. "
                "Run only one program for a bank's model, and start it again to go on from that file."
            )

    def _current(self) -> str | None:
        """Returns None if the file is missing or damaged, since a sound head is better than that."""
        try:
            saved = read(self._path)
        except CheckpointError as error:
            if isinstance(error.__cause__, OSError):  # Only the read has failed, so the file may be sound.
                raise
            return None
        return _checksum(saved) if saved else None


class _CannotWrite(SealedSumError, OSError):
    """The state folder's disk is full, or has failed."""


@contextmanager
def writing_in(folder: Path) -> Iterator[None]:
    """Gives a failure of the disk its place, and advice."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO, errno.EACCES):
            raise
        advice = "Nothing that was saved is lost. Make room or mend the disk, and make the same call again"
        raise _CannotWrite(error.errno, f"cannot write in {folder}: {error.strerror}. {advice}") from error


@contextmanager
def _only_writer(folder: Path, *, must_lock: bool) -> Iterator[None]:
    """Waits for other writers, and then deletes what killed ones have left."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        try:
            _lock(descriptor, folder)
        except OSError as error:  # Some network file systems lock no folder. Nothing is deleted there.
            if must_lock:
                raise CheckpointError(
                    f"cannot lock {folder} ({error.strerror}), so a save could overwrite another program's. "
                    "Move the state folder to a local disk, and name it with state_dir=."
                ) from error
        else:
            _delete_unfinished(folder)
        yield
    finally:
        with suppress(OSError):  # Closing is not enough if the program has forked meanwhile.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def _lock(descriptor: int, folder: Path) -> None:
    """Says why it waits, since the program that has the lock may be paused."""
    for _ in range(100):
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        time.sleep(0.02)
    log.warning("waiting for another program that is saving in %s; end it if it is stuck", folder)
    fcntl.flock(descriptor, fcntl.LOCK_EX)


def _delete_unfinished(folder: Path, but: str = "") -> None:
    for other in folder.glob(f"{UNFINISHED}*"):
        if other.name != but:
            with suppress(OSError):
                other.unlink()


def replace(
    path: Path, content: bytes | Callable[[IO[bytes]], object], check: Callable[[], None] | None = None
) -> None:
    """Writes a file so that a crash or a power cut leaves either the old content or the new.

    It calls check at the last moment, while no other program writes in the folder. That may raise.
    If it cannot keep other programs out, the check would mean nothing, and it raises `CheckpointError`.
    """
    with writing_in(path.parent):
        _replace(path, content, check)


def _replace(
    path: Path, content: bytes | Callable[[IO[bytes]], object], check: Callable[[], None] | None
) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with _only_writer(path.parent, must_lock=check is not None):
        descriptor, temporary = tempfile.mkstemp(dir=path.parent, prefix=UNFINISHED)
        try:
            with os.fdopen(descriptor, "wb") as file:
                if callable(content):
                    content(file)
                else:
                    file.write(content)
                file.flush()
                os.fsync(file.fileno())
            if check is not None:
                # A lock may hold on only one machine. A writer that has passed its check now loses its file.
                _delete_unfinished(path.parent, but=Path(temporary).name)
                check()
            try:
                Path(temporary).replace(path)
            except FileNotFoundError:
                raise CheckpointError(
                    f"another program has saved in {path.parent} at the same time. "
                    "Use a state folder from only one machine, and start this program again."
                ) from None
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
