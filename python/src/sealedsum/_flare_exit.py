"""Keeps the death of one site's process from ending a FLARE job at all the others.

FLARE's server fails a job if a site reports that its process has crashed. If the site reports an unknown
end, the server finds the job missing from its heartbeats, and goes on without it. A site takes what it
reports from a file in the job's folder, if there is one.
"""

import threading
from contextlib import suppress
from pathlib import Path

FILE, UNKNOWN = "_process_rc.txt", "127"
KNOWN_AFTER_S = 25.0
"""The server misses only a job that it has seen in a heartbeat, and those come every 10 s. It would wait for
ever for a process that died sooner, so that must still fail the job."""


class UnknownExit:
    """Has a process that dies before `cancel` count as one whose end is unknown."""

    def __init__(self, run_dir: str) -> None:
        self._path = Path(run_dir, FILE)
        self._timer = threading.Timer(KNOWN_AFTER_S, self._write)
        self._timer.daemon = True
        self._timer.start()

    def _write(self) -> None:
        with suppress(OSError), self._path.open("x") as file:
            file.write(UNKNOWN)

    def cancel(self) -> None:
        self._timer.cancel()
        self._timer.join()
        with suppress(FileNotFoundError):
            if self._path.read_text() == UNKNOWN:
                self._path.unlink()
