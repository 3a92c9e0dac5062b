"""What a bank keeps about a job, so that it can go on after a restart."""

import fcntl
import hashlib
import io
import json
import re
import shutil
import zipfile
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _checkpoint
from sealedsum._bank import Bank
from sealedsum._waiting import log
from sealedsum.errors import CheckpointError

FORMAT = 2
"""Raise it with any change to what is kept, to what is sent, or to how trees are grown."""
RECORD = "job.json"
Arrays = dict[str, NDArray[Any]]


@dataclass
class Record:
    """It is written before the bank first sends anything about its rows."""

    job: str
    members: list[str]
    terms: dict[str, str]
    rows: str
    """A digest of this bank's rows."""
    labels: str
    """A digest of just their labels, which stays the same while the columns are worked on."""
    all_rows: int = 0
    """A check of all members' rows. Until the members have agreed on that, the record binds nobody."""
    farewell: int = 0
    """Once the model is saved, the first round in which the members tell each other so."""
    is_over: bool = False
    format: int = FORMAT
    more_labels: list[str] = field(default_factory=list)
    """Such digests of the validation rows' labels, and of all labels together."""


class Folder:
    """A record, the last two checkpoints, and at the end only the record and the last checkpoint."""

    def __init__(self, bank: Bank, job: str) -> None:
        self._bank = bank
        plain, digest = re.sub(r"[^\w-]", "_", job, flags=re.ASCII)[:60], hashlib.sha256(ascii(job).encode())
        self.path = bank.checkpoint.with_suffix(".trees") / f"{plain}-{digest.hexdigest()[:12]}"

    def alone(self) -> AbstractContextManager[None]:
        """Waits until this bank has no other job under way in the model, since a round takes one question."""
        warning = f'{self._bank.name} waits for its other job in model "{self._bank.model}" to end'
        return self._locked(self.path.parent / "lock", warning)

    def among_all_jobs(self) -> AbstractContextManager[None]:
        """Keeps this bank's jobs in other models from looking at the records meanwhile."""
        return self._locked(self.path.parent.parent / ".trees-lock")

    @contextmanager
    def _locked(self, path: Path, warning: str = "") -> Iterator[None]:
        with _checkpoint.writing_in(self.path.parent):
            for folder in (self.path.parent.parent, self.path.parent):
                folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = path.open("a")
        with lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                if warning:
                    log.warning("%s", warning)
                fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                yield
            finally:
                fcntl.flock(lock, fcntl.LOCK_UN)  # Closing is not enough if the program has forked meanwhile.

    def record(self) -> Record | None:
        """Returns the record of a job that has begun."""
        try:
            record = _read_record(self.path / RECORD)
        except FileNotFoundError:
            return None
        return record if record.all_rows else None

    def write(self, record: Record) -> None:
        _checkpoint.replace(self.path / RECORD, json.dumps(asdict(record), indent=1).encode())

    def forget(self) -> None:
        with self.among_all_jobs():
            shutil.rmtree(self.path, ignore_errors=True)

    def other_records(self) -> list[Record]:
        """Returns those of this bank's other jobs, in any model."""
        paths = sorted(self.path.parent.parent.glob(f"*.trees/*/{RECORD}"))
        return [_read_record(path) for path in paths if path.parent != self.path]

    def steps(self) -> list[int]:
        """Returns the steps that have a checkpoint, in order."""
        return sorted(int(path.stem) for path in self.path.glob("*.npz") if path.stem.isdecimal())

    def save(self, step: int, arrays: Arrays) -> None:
        """No member is a whole sum behind another, so all have this checkpoint or the one before it."""
        content = io.BytesIO()
        np.savez(content, **arrays)  # type: ignore[arg-type]
        _checkpoint.replace(self._file(step), content.getvalue())
        self.keep_only([kept for kept in self.steps() if kept <= step][-2:])

    def load(self, step: int) -> Arrays | None:
        """Returns None if the checkpoint is damaged, and deletes it. The members then go further back."""
        damage = (zipfile.BadZipFile, ValueError, EOFError, NotImplementedError, FileNotFoundError)
        with suppress(*damage), np.load(io.BytesIO(self._file(step).read_bytes())) as arrays:
            return dict(arrays)
        log.warning("%s is damaged, so the job goes on from an earlier point", self._file(step))
        self._file(step).unlink(missing_ok=True)
        return None

    def keep_only(self, steps: list[int]) -> None:
        for step in set(self.steps()) - set(steps):
            self._file(step).unlink()

    def _file(self, step: int) -> Path:
        return self.path / f"{step}.npz"


def _read_record(path: Path) -> Record:
    try:
        return Record(**json.loads(path.read_bytes()))
    except (ValueError, TypeError) as error:
        raise CheckpointError(
            f"{path} is damaged, or is from a newer release: put it back, or delete its folder. "
            "If that job is under way, the members then repeat it from its start"
        ) from error
