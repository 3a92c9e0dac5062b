"""Runs the bundled executable, which does all the cryptography and networking.

Each call is one short-lived process. Plaintext reaches it and leaves it through
sockets and pipes, never through a file.
"""

import fcntl
import json
import logging
import os
import selectors
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

from sealedsum import errors
from sealedsum._ranges import File
from sealedsum._records import Manifest
from sealedsum._stream import Buffers
from sealedsum._waiting import log

EXECUTABLE = str(Path(__file__).parent / "bin" / "sealedsum")
CHUNK_BYTES = 1 << 20
TEXT_BYTES = 1 << 16
STOP_GRACE_S = 10
REQUEST = struct.Struct("<qq")
"""An offset and a count. See cmd/sealedsum/served_file.go."""

# A data loader that forked while a process was being started would inherit that
# process's ends of the pipes, and they would never close. So forks wait.
_starting = threading.Lock()
os.register_at_fork(
    before=_starting.acquire, after_in_parent=_starting.release, after_in_child=_starting.release
)

_warned = set[tuple[str, str]]()

# The key of each encrypted kit, by its lock. Without it, every command would ask the bank's vault again.
_kit_keys: dict[bytes, str] = {}


def flags(**values: object) -> list[str]:
    """Turns max_weight=5 into --max-weight=5, and leaves out None."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value is not None]


def duration(seconds: float | None) -> str | None:
    return None if seconds is None else f"{seconds:.3f}s"


def _environment(args: Sequence[str]) -> dict[str, str] | None:
    """Unlocks the command's kit, if that is encrypted and this process has not done so yet."""
    kit = next((arg for arg in args if arg.startswith("--kit=")), None)
    lock_file = Path(kit.removeprefix("--kit="), "lock.json") if kit else None
    if not kit or not lock_file or args[0] == "kit" or not os.access(lock_file, os.R_OK):
        return None
    lock = lock_file.read_bytes()
    if lock not in _kit_keys:
        _kit_keys[lock] = run("kit", "unlock", kit)["kit_key"]
    return {**os.environ, "SEALEDSUM_KIT_KEY": _kit_keys[lock]}


def _widen(pipe: int) -> None:
    """With the usual 64 kB, the two processes would spend their time waking each other."""
    if hasattr(fcntl, "F_SETPIPE_SZ"):
        with suppress(OSError):  # The system may limit the size of a user's pipes.
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, CHUNK_BYTES)


class Command:
    """A running command. Leaving its `with` block, for whatever reason, ends it."""

    def __init__(
        self, args: Sequence[str], *, output: Iterator[memoryview] | None = None, own_session: bool = False
    ) -> None:
        """With output, the command's --out is a pipe that is read straight into those buffers."""
        self._unfilled = Buffers(output or iter([]))
        self._stdout, self._stderr, self._log = bytearray(), bytearray(), list[str]()
        self._owner = os.getpid()
        environment = _environment(args)
        with _starting, ExitStack() as theirs, ExitStack() as ours:
            # Unlike closing a pipe, shutting a socket down ends it even if a forked child has a copy.
            self._stdin, stdin = socket.socketpair()
            ours.enter_context(self._stdin)
            theirs.enter_context(stdin)
            self._pipes, ends = [], []
            for _ in range(2 if output is None else 3):
                read_end, write_end = os.pipe()
                ours.callback(os.close, read_end)
                theirs.callback(os.close, write_end)
                self._pipes.append(read_end)
                ends.append(write_end)
            if output is not None:
                _widen(ends[2])
            self._process = subprocess.Popen(
                [EXECUTABLE, *args, "--json", *(f"--out=/dev/fd/{fd}" for fd in ends[2:])],
                stdin=stdin.fileno(),
                stdout=ends[0],
                stderr=ends[1],
                pass_fds=ends[2:],
                env=environment,
                start_new_session=own_session,
            )
            self._resources = ours.pop_all()

    def __enter__(self) -> "Command":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def stop(self) -> None:
        """Ends the process, unless this is a forked copy of the program that started it."""
        if os.getpid() != self._owner:
            return
        try:
            self._process.terminate()
            self._resources.close()
            self._process.wait(STOP_GRACE_S)
        except subprocess.TimeoutExpired:
            pass
        finally:
            self._process.kill()
            self._process.wait()

    def result(
        self,
        stdin: Iterator[memoryview] | File | None = None,
        progress: Callable[[int, int], None] | None = None,
        waiting: Callable[[int, float], None] | None = None,
    ) -> Any:
        """Feeds the command, and returns the JSON object that it prints or raises its refusal."""
        unsent = Buffers(stdin if isinstance(stdin, Iterator) else iter([]))
        feed = partial(self._serve, stdin) if isinstance(stdin, File) else partial(self._send, unsent)
        self._stdin.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CHUNK_BYTES)
        with selectors.DefaultSelector() as selector:
            for fd in self._pipes:
                selector.register(fd, selectors.EVENT_READ)
            if isinstance(stdin, File):
                self._stdin.setblocking(True)  # The program may have given sockets a default timeout.
                self._send_all(memoryview(stdin.size.to_bytes(8, "little")))
                selector.register(self._stdin, selectors.EVENT_READ)
            elif stdin is not None:
                self._stdin.setblocking(False)
                selector.register(self._stdin, selectors.EVENT_WRITE)
            while ready := selector.get_map() and selector.select(0 if self._answered() else None):
                for key, _ in ready:
                    more = feed() if key.fileobj is self._stdin else self._receive(key.fd)
                    if not more:
                        selector.unregister(key.fileobj)
                self._read_log(progress, waiting)
        if not self._answered():
            tail = "\n".join(self._log[-20:])
            raise errors.Unavailable(f"sealedsum ended with status {self._process.wait()}; try again\n{tail}")
        answer = json.loads(self._stdout)
        if "error" in answer and "manifest" in answer:
            mixed = errors.MixedQuestions(answer["error"]["message"])
            mixed.manifest = Manifest.from_json(answer["manifest"])
            raise mixed
        if "error" in answer:
            raise errors.from_json(answer["error"])
        if self._unfilled.rest:
            raise errors.Unavailable("sealedsum's output was cut short; try again")
        return answer

    def log_warnings(self) -> None:
        """Passes on what a command that succeeded wrote to standard error."""
        for line in self._log:
            # Every command warns of the same certificate, and a bank that waits runs one every second.
            today = (line, time.strftime("%F"))
            if today not in _warned:
                log.log(logging.INFO if line.startswith("note:") else logging.WARNING, "%s", line)
            if line.startswith("warning: the certificate"):
                _warned.add(today)

    def log_choices(self) -> None:
        """Passes on only what a command that founds a model has chosen for it."""
        for line in self._log:
            if line.startswith(("note:", "warning:")):
                log.warning("%s", line)

    def _answered(self) -> bool:
        """The answer is one line, and the last thing that a command writes."""
        return self._stdout.endswith(b"\n")

    def _send(self, unsent: Buffers) -> bool:
        """Returns whether there is more to send."""
        try:
            unsent.advance(self._stdin.send(unsent.rest[:CHUNK_BYTES]))
            if not unsent.rest:
                self._stdin.shutdown(socket.SHUT_WR)
        except OSError:  # it has stopped reading, and its answer says why
            return False
        return bool(unsent.rest)

    def _serve(self, file: File) -> bool:
        """Answers one request for a range, and returns whether more may come."""
        request = b""
        with suppress(OSError):
            request = self._stdin.recv(REQUEST.size, socket.MSG_WAITALL)
        return len(request) == REQUEST.size and all(map(self._send_all, file.read(*REQUEST.unpack(request))))

    def _send_all(self, data: memoryview) -> bool:
        try:
            self._stdin.sendall(data)
        except OSError:  # it has ended, and its answer says why
            return False
        return True

    def _receive(self, pipe: int) -> bool:
        """Returns whether more may come."""
        for text, text_pipe in zip([self._stdout, self._stderr], self._pipes[:2], strict=True):
            if pipe == text_pipe:
                chunk = os.read(pipe, TEXT_BYTES)
                text.extend(chunk)
                return bool(chunk)
        count = os.readv(pipe, [self._unfilled.rest[:CHUNK_BYTES]])
        self._unfilled.advance(count)
        return count > 0 and bool(self._unfilled.rest)

    def _read_log(
        self, progress: Callable[[int, int], None] | None, waiting: Callable[[int, float], None] | None
    ) -> None:
        *lines, self._stderr[:] = self._stderr.split(b"\n")
        for line in lines:
            if progress and line.startswith(b'{"done"'):
                report = json.loads(line)
                progress(report["done"], report["total"])
            elif waiting and line.startswith(b'{"queue_position"'):
                report = json.loads(line)
                waiting(report["queue_position"], report["queue_wait_s"])
            else:
                self._log.append(line.decode(errors="replace"))


def run(*args: str) -> Any:
    """Runs a command that takes no input."""
    with Command(args) as command:
        answer = command.result()
    command.log_warnings()
    return answer
