"""The round at which a Trainer's job ends, if its program names none."""

import json
from contextlib import suppress

from sealedsum import _checkpoint
from sealedsum._bank import Bank


class Job:
    """Banks that run one program from one round must end at one round, whatever each of them misses.

    A note in the state folder holds the first round until the job ends, for a restart with no checkpoint.
    """

    def __init__(self, bank: Bank, rounds: int) -> None:
        self._path, self._rounds = bank.checkpoint.with_suffix(".job.json"), rounds

    def begin(self, latest: int) -> int:
        """Returns the round that the job began from, which is the latest unless it was cut short before."""
        with suppress(FileNotFoundError, ValueError, KeyError):
            note = json.loads(self._path.read_text())
            if note["rounds"] == self._rounds and note["after"] <= latest <= note["after"] + self._rounds:
                return int(note["after"])
        _checkpoint.replace(self._path, json.dumps({"rounds": self._rounds, "after": latest}).encode())
        return latest

    def end(self) -> None:
        self._path.unlink(missing_ok=True)
