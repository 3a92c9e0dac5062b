"""The round at which a Trainer's job ends, if its program names none."""

import json
import math
import time
from contextlib import suppress

from sealedsum import _checkpoint
from sealedsum._bank import Bank
from sealedsum._waiting import Deadline, log

LATER_START_S = 60
"""How much later than this bank the others may begin a job. That is a guess, and was not measured."""


class Job:
    """Banks that run one program from one round must end at one round, whatever each of them misses.

    A note in the state folder holds the first round until the job ends, for a restart with no checkpoint.
    """

    def __init__(self, bank: Bank, rounds: int) -> None:
        self._bank, self._rounds, self._began_at = bank, rounds, time.monotonic()
        self._path = bank.checkpoint.with_suffix(".job.json")

    def begin(self, latest: int) -> int:
        """Returns the round that the job began from, which is the latest unless it was cut short before."""
        with suppress(FileNotFoundError, ValueError, KeyError):
            note = json.loads(self._path.read_text())
            if note["rounds"] == self._rounds and note["after"] <= latest <= note["after"] + self._rounds:
                return int(note["after"])
        self._write(latest)
        return latest

    def begin_if_others_do(self, latest: int) -> bool:
        """Returns whether other banks go on after the round that completed a job which was cut short here.

        Nothing at this bank tells a restart of that job from the start of the next. So it trains for a round
        before it asks, and then gives the others as long again.
        """
        bank, patience = self._bank, Deadline(time.monotonic() - self._began_at + LATER_START_S)
        log.warning(
            "round %d completed the job of %s, which waits to see if another follows", latest, bank.name
        )
        while True:
            status = Deadline(math.inf).persist(bank.name, bank.status)
            if status.latest_published > latest or (status.open_round and status.receipts):
                self._write(latest)
                return True
            if not patience.left():
                return False
            patience.pause()

    def end(self) -> None:
        self._path.unlink(missing_ok=True)

    def _write(self, after: int) -> None:
        _checkpoint.replace(self._path, json.dumps({"rounds": self._rounds, "after": after}).encode())
