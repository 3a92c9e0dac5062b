"""The round at which a Trainer's job ends, if its program names none."""

import itertools
import json
import math
import time
from collections.abc import Callable
from contextlib import suppress

from sealedsum import _checkpoint
from sealedsum._bank import Bank
from sealedsum._waiting import Deadline, log

LATER_START_S = 60
"""How much later than this bank the others may begin a job. That is a guess, and was not measured."""


class Job:
    """Banks that run one program from one round must end at one round, whatever each of them misses.

    A note in the state folder holds the first round until the job ends, for a restart with no checkpoint.
    It then holds the last, from which the other banks may begin the next job before this one does.
    """

    def __init__(self, bank: Bank, rounds: int) -> None:
        self._bank, self._rounds, self._began_at = bank, rounds, time.monotonic()
        self._path = bank.checkpoint.with_suffix(".job.json")

    def begin(
        self, latest: int, is_discarded: Callable[[int], bool], *, is_newcomer: bool
    ) -> tuple[int, bool]:
        """Returns the round that the job began from, and whether the other banks must confirm its end.

        That round is the latest, unless the job was cut short before. A newcomer takes the other banks to
        have run this program from the first round, and another bank from the end of its own last job.
        If that was followed by rounds which a revert has discarded, the next job begins after those.
        """
        away_since = 0 if is_newcomer else latest
        with suppress(FileNotFoundError, ValueError, KeyError):
            note = json.loads(self._path.read_text())
            after, rounds = int(note["after"]), note["rounds"]
            if rounds == self._rounds and after <= latest:
                if not note.get("has_ended") and latest <= after + rounds:
                    return after, bool(note.get("is_guess")) or 0 < rounds == latest - after
                if note.get("has_ended") and self._bank._last_receipt() <= after:
                    away_since = next(n for n in itertools.count(after) if not is_discarded(n + 1))
        missed = (latest - away_since) % self._rounds if self._rounds and latest > 0 else 0
        self._write(latest - missed, is_guess=missed > 0)
        return latest - missed, missed > 0

    def begin_if_others_do(self, latest: int) -> bool:
        """Returns whether other banks go on after the round that seems to have completed this bank's job.

        Nothing at this bank tells a late start in that job from the start of the next. So it trains for a
        round before it asks, and then gives the others as long again.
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

    def end(self, began: int, latest: int) -> None:
        if latest == began + self._rounds:
            self._write(latest, has_ended=True)
        else:
            self._path.unlink(missing_ok=True)

    def _write(self, after: int, *, is_guess: bool = False, has_ended: bool = False) -> None:
        note = {"rounds": self._rounds, "after": after, "is_guess": is_guess, "has_ended": has_ended}
        _checkpoint.replace(self._path, json.dumps(note).encode())
