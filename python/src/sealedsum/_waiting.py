"""Waiting for the cluster, through outages, until a deadline."""

import logging
import time
from collections.abc import Callable
from typing import TypeVar

from sealedsum.errors import MissingAcks, NotHeld, Overloaded, SealedSumError, Unavailable

log = logging.getLogger("sealedsum")

T = TypeVar("T")

OUTAGES = (Unavailable, Overloaded, MissingAcks, NotHeld)
"""The failures that pass by themselves, after which it is safe to repeat any call."""

FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.1, 2.0
LOG_EVERY_S = 300


class Deadline:
    """The time until which one call keeps waiting. It may be infinitely far away."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds
        self._end = time.monotonic() + seconds
        self._pause = FIRST_PAUSE_S
        self._next_log, self._next_reminder = 0.0, time.monotonic() + LOG_EVERY_S

    def left(self) -> float:
        return max(self._end - time.monotonic(), 0)

    def pause(self) -> None:
        """Sleeps a little longer each time, so that a long wait does not keep the cluster busy."""
        time.sleep(min(self._pause, self.left()))
        self._pause = min(self._pause * 1.3, LONGEST_PAUSE_S)

    def remind(self, bank: str, why: object) -> None:
        """Says now and then what a long wait is for."""
        if time.monotonic() >= self._next_reminder:
            self._next_reminder = time.monotonic() + LOG_EVERY_S
            log.warning("%s is still waiting: %s", bank, why)

    def persist(self, bank: str, call: Callable[[], T], *expected: type[SealedSumError]) -> T:
        """Repeats a call until the deadline, for as long as it meets an outage or an expected error."""
        passing: tuple[type[SealedSumError], ...] = (*OUTAGES, *expected)
        while True:
            try:
                return call()
            except passing as error:
                if not self.left():
                    raise
                if isinstance(error, OUTAGES) and time.monotonic() >= self._next_log:
                    self._next_log = time.monotonic() + LOG_EVERY_S
                    log.warning("%s is waiting for the cluster, and will keep trying: %s", bank, error)
                elif not isinstance(error, OUTAGES):
                    self.remind(bank, error)
            self.pause()
