"""Shows the progress of long transfers on standard error."""

import logging
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

Progress = Callable[[str, int, int], None]
"""Is told the activity ("uploading" or "downloading"), the bytes done and the bytes in all."""

QUIET_S = 1.0
REDRAW_S = 0.2
LOG_EVERY_S = 10.0


class _Line:
    """One line that is redrawn on a terminal or in a notebook, and repeated now and then in a log."""

    def __init__(self, title: str) -> None:
        self._title = title
        self._live = sys.stderr.isatty() or "ipykernel" in sys.modules
        self._due: float | None = None
        self._shown = False
        self._done = -1

    def update(self, done: int, total: int) -> None:
        if done == self._done:
            return
        self._done, now = done, time.monotonic()
        if self._due is None:
            self._due = now + QUIET_S
        if now >= self._due or (self._shown and done == total):
            self._due, self._shown = now + (REDRAW_S if self._live else LOG_EVERY_S), True
            text = f"{self._title}: {done / 1e6:.1f} of {total / 1e6:.1f} MB ({100 * done // total}%)"
            print(f"\r{text}" if self._live else f"{text}\n", end="", file=sys.stderr, flush=True)

    def close(self) -> None:
        if self._shown and self._live:
            print(file=sys.stderr)


@contextmanager
def reporter(choice: Progress | bool, bank: str, activity: str) -> Iterator[Callable[[int, int], None]]:
    """Yields the function to call with the bytes done and the bytes in all."""
    if callable(choice):
        yield lambda done, total: choice(activity, done, total)
        return
    line = _Line(f"{bank} {activity}")
    try:
        yield line.update if choice else lambda done, total: None
    finally:
        line.close()


def queue_reporter(choice: Progress | bool, bank: str) -> Callable[[int, float], None]:
    """Returns the function to call with a waiting bank's position and expected wait, each 0 if unknown."""
    due: float | None = None

    def report(position: int, wait_s: float) -> None:
        nonlocal due
        now = time.monotonic()
        if due is None:
            # No more news may come of a cluster that is too busy to give a position.
            due = now + QUIET_S if position else now
        if now < due:
            return
        due = now + LOG_EVERY_S
        text = f"{bank} waits for a busy cluster"
        text += f": number {position} in the queue" if position else ""
        text += f", about {max(wait_s, 1):.0f} s to go" if wait_s else ""
        if choice is True:
            print(text, file=sys.stderr, flush=True)
        else:
            logging.getLogger("sealedsum").info(text)

    return report
