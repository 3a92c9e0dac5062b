"""Keeps what a privacy budget has spent, so that no old copy of a bank's files gives any of it back.

The account is in several files, and the longest counts. If all are old, the cluster shows that, since it
has rounds with updates of which the bank's files know nothing.
"""

import fcntl
import hashlib
import json
import math
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sealedsum import _checkpoint
from sealedsum._bank import Bank
from sealedsum._checkpoint import Checkpoint
from sealedsum._waiting import Deadline
from sealedsum.errors import BadRequest, CheckpointError

History = NDArray[np.float64]
"""A row for each run of steps: their noise multiplier, their sample rate, and how many they were."""

_compared: set[tuple[Path, str]] = set()
"""The accounts and models that this process has compared with the cluster."""


@dataclass
class Account:
    limits: NDArray[np.float64]
    history: History
    rows: dict[str, int]
    """For each model, the public figure for its number of rows."""
    rounds: dict[str, int]
    """For each model, the round up to which the history has the steps of the bank's updates."""

    @classmethod
    def of(cls, saved: Checkpoint) -> "Account":
        def by_model(prefix: str) -> dict[str, int]:
            named = (name for name in saved.tensors if name.startswith(prefix))
            return {name.removeprefix(prefix): int(saved.tensors[name][0]) for name in named}

        return cls(saved.tensors["limits"], saved.tensors["history"], by_model("rows/"), by_model("rounds/"))

    def to_save(self) -> Checkpoint:
        tensors = {"limits": self.limits, "history": self.history}
        for prefix, numbers in ("rows/", self.rows), ("rounds/", self.rounds):
            tensors |= {prefix + model: np.array([number], np.float64) for model, number in numbers.items()}
        return Checkpoint(0, tensors)

    def steps(self) -> int:
        return int(self.history[:, 2].sum())

    def add(self, noise_multiplier: float, sample_rate: float, steps: int) -> None:
        if len(self.history) and tuple(self.history[-1, :2]) == (noise_multiplier, sample_rate):
            self.history = self.history.copy()
            self.history[-1, 2] += steps
        elif steps:
            self.history = np.vstack([self.history, [noise_multiplier, sample_rate, steps]])


class Files:
    """A bank's account: beside its checkpoints, in its state folder, and in the user's own folder."""

    def __init__(self, bank: Bank) -> None:
        self._bank, self.path = bank, bank.checkpoint.with_name("privacy.budget")
        state = self.path.parent.parent
        self._twin = state / "privacy.spent"
        genesis = json.loads((bank.kit / "federation.json").read_bytes())["genesis"]
        name = hashlib.sha256(f"{genesis} {bank.name} {state.resolve()}".encode()).hexdigest()[:32]
        self._copies = [self._twin]
        with suppress(RuntimeError, OSError):  # A container may have no such folder.
            home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "sealedsum")
            home.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._copies += [home / f"{name}.spent"] if os.access(home, os.W_OK) else []

    @contextmanager
    def locked(self) -> Iterator[None]:
        self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self.path.with_suffix(".lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def create(self, account: Account) -> None:
        with self.locked():
            if self.path.exists():
                raise BadRequest(f"this bank has a budget already, in {self.path}: open it with Budget(bank)")
            for copy in filter(_may_have_spent, self._copies + self._numbered()):
                raise BadRequest(
                    f"this bank has had a budget, and {copy} has what was spent: copy that file to "
                    f"{self.path}, or delete it if the bank will never train on any of the same rows again"
                )
            self.write(account, is_complete=True)

    def read(self) -> Account:
        remedy = "Put back a copy that is up to date, since an older one has forgotten what was spent."
        try:
            saved = _checkpoint.read(self.path)
        except CheckpointError as error:
            raise CheckpointError(f"the privacy budget in {self.path} is damaged. {remedy}") from error
        if saved is None:
            raise CheckpointError(
                f"there is no privacy budget in {self.path}. If this bank has never trained on these rows, "
                f"call Budget.create. Otherwise the file is lost. {remedy}"
            )
        accounts = [Account.of(saved)]
        for path in self._copies + self._numbered():
            with suppress(CheckpointError):
                if copy := _checkpoint.read(path):
                    accounts.append(Account.of(copy))
        return replace(max(accounts, key=Account.steps), limits=accounts[0].limits)

    def write(self, account: Account, *, is_complete: bool = False) -> None:
        """With is_complete, the caller vouches for all rounds so far. Otherwise it has paid for the next."""
        bank = self._bank
        covered = bank.status().latest_published if is_complete else bank._last_receipt() + 1
        account.rounds[bank.model] = max(account.rounds.get(bank.model, 0), covered)
        newest = self._twin.with_name(f"privacy.{account.steps()}.spent")
        for path in newest, *self._copies, self.path:
            _checkpoint.write(path, account.to_save())
        for older in set(self._numbered()) - {newest}:
            older.unlink(missing_ok=True)

    def _numbered(self) -> list[Path]:
        """These copies have their steps in their names, so a backup that is copied in replaces none."""
        return list(self._twin.parent.glob("privacy.*.spent"))

    def check_is_current(self) -> None:
        """Raises `CheckpointError` if the bank has been in a round that its files do not know."""
        bank = self._bank
        if (self.path, bank.model) in _compared:
            return
        if forgotten := Deadline(math.inf).persist(bank.name, self._forgotten_rounds):
            raise CheckpointError(
                f"{bank.name} has updates in {len(forgotten)} rounds from round {min(forgotten)} on, of "
                f"which its state folder knows nothing. So {self.path} is an old copy: put back a newer "
                f"{self._twin.name}, or record the steps of those rounds with Budget.add_forgotten"
            )
        _compared.add((self.path, bank.model))

    def _forgotten_rounds(self) -> set[int]:
        bank = self._bank
        latest = bank.status().latest_published
        known = max(self.read().rounds.get(bank.model, 0), bank._last_signed())
        unread, own = set[int]([latest] if latest > known else []), set[int]()
        read: set[int] = set()
        while unread := unread - read:
            lineage = bank.lineage(max(unread), first=known + 1)
            read |= {max(unread), *(one["round"] for one in lineage["rounds"])}
            unread |= set(lineage["discarded"])
            own |= {r["round"] for r in lineage["rounds"] if bank.name in (b["bank"] for b in r["banks"])}
        return own


def _may_have_spent(copy: Path) -> bool:
    """A `create` that was cut short leaves an empty account."""
    with suppress(CheckpointError):
        saved = _checkpoint.read(copy)
        return saved is not None and len(saved.tensors["history"]) > 0
    return True
