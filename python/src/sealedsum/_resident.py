"""One process for each bank runs its commands, and keeps its connections. See cmd/sealedsum/resident.go.

It ends with the last `Bank` of its kit, or with the program, however that ends.
"""

import os
import socket
import subprocess
import threading
import weakref
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

STOP_GRACE_S = 10

# A data loader that forked while a command was being started would inherit the command's ends of the
# sockets, and they would never close. So forks wait.
starting = threading.Lock()
os.register_at_fork(
    before=starting.acquire, after_in_parent=starting.release, after_in_child=starting.release
)


def end(process: subprocess.Popen[bytes]) -> None:
    """Waits for a process that has been told to end, and kills it if it does not."""
    try:
        with suppress(subprocess.TimeoutExpired):
            process.wait(STOP_GRACE_S)
    finally:
        process.kill()
        process.wait()


class Resident:
    """A running process. Each command holds on to it, so it outlives those that it has begun."""

    def __init__(self, executable: str, environment: dict[str, str]) -> None:
        self._control, theirs = socket.socketpair()
        self._made_for = os.getpid(), executable, environment
        self._control.setblocking(True)  # The program may have given sockets a default timeout.
        with theirs:
            # In a session of its own, so that Ctrl-C interrupts no other thread's call.
            self.process = subprocess.Popen(
                [executable, "resident"],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                cwd="/",
                env=environment,
                start_new_session=True,
            )
        weakref.finalize(self, _dismiss, self.process, self._control, os.getpid())

    def serves(self, executable: str, environment: dict[str, str]) -> bool:
        """A fork needs its own, and so does a program that has changed a variable such as HTTPS_PROXY."""
        return self._made_for == (os.getpid(), executable, environment) and self.process.poll() is None

    def begin(self, sockets: Sequence[socket.socket]) -> None:
        with suppress(ConnectionError):  # It has just died, and the command will show that.
            socket.send_fds(self._control, [b"\0"], [one.fileno() for one in sockets])


def _dismiss(process: subprocess.Popen[bytes], control: socket.socket, owner: int) -> None:
    with control:
        if os.getpid() != owner:
            process.returncode = 0  # It is no child of this fork's.
            return
        with suppress(OSError):
            control.shutdown(socket.SHUT_RDWR)  # Closing would do nothing while a fork has a copy.
    end(process)


class Client:
    """What all the `Bank` objects of one kit share. It can be pickled, and starts a process when it must."""

    def __init__(self, kit: Path) -> None:
        self._kit = kit
        self._resident: Resident | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return client_of, (self._kit,)

    def resident(self, executable: str, environment: dict[str, str]) -> Resident:
        """The caller holds the lock `starting`."""
        if self._resident is None or not self._resident.serves(executable, environment):
            self._resident = Resident(executable, environment)
        return self._resident


_clients = weakref.WeakValueDictionary[Path, Client]()


def client_of(kit: Path) -> Client:
    with starting:
        return _clients.setdefault(kit, Client(kit))
