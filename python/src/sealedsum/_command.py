"""Runs the bundled executable, which does all the cryptography and networking.

A bank's commands run in its resident process, and any other in a process of its own. Plaintext reaches
them and leaves them through a socket, never through a file.
"""

import json
import logging
import os
import selectors
import socket
import struct
import subprocess
import time
from base64 import b64encode
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from sealedsum import _resident, errors
from sealedsum._ranges import File
from sealedsum._records import Manifest
from sealedsum._resident import Client
from sealedsum._stream import Buffers
from sealedsum._waiting import log

EXECUTABLE = str(Path(__file__).parent / "bin" / "sealedsum")
CHUNK_BYTES, TEXT_BYTES = 1 << 20, 1 << 16
REQUEST = struct.Struct("<qq")
"""An offset and a count. See cmd/sealedsum/served_file.go."""

_warned = set[tuple[str, str]]()

# The key of each encrypted kit, by its lock. Without it, every new process would ask the bank's vault again.
_kit_keys: dict[bytes, str] = {}


def flags(**values: object) -> list[str]:
    """Turns max_weight=5 into --max-weight=5, and leaves out None."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value is not None]


def duration(seconds: float | None) -> str | None:
    return None if seconds is None else f"{seconds:.3f}s"


def _environment(args: Sequence[str]) -> dict[str, str]:
    """Unlocks the command's kit, if that is encrypted and this process has not done so yet."""
    kit = next((arg for arg in args if arg.startswith("--kit=")), None)
    lock_file = Path(kit.removeprefix("--kit="), "lock.json") if kit else None
    if not kit or not lock_file or args[0] == "kit" or not os.access(lock_file, os.R_OK):
        return dict(os.environ)
    lock = lock_file.read_bytes()
    if lock not in _kit_keys:
        _kit_keys[lock] = run("kit", "unlock", kit)["kit_key"]
    return {**os.environ, "SEALEDSUM_KIT_KEY": _kit_keys[lock]}


class Command:
    """A running command. Leaving its `with` block, for whatever reason, ends it."""

    def __init__(
        self, args: Sequence[str], client: Client | None = None, *, own_session: bool = False
    ) -> None:
        self._stdout, self._stderr, self._log = bytearray(), bytearray(), list[str]()
        self._owner, self._args, environment = os.getpid(), [*args, "--json"], _environment(args)
        with _resident.starting, ExitStack() as theirs, ExitStack() as ours:
            # Unlike closing a pipe, shutting a socket down ends it even if a forked child has a copy.
            pairs = [socket.socketpair() for _ in range(3)]
            self._data, self._answer, self._errors = (ours.enter_context(pair[0]) for pair in pairs)
            ends = [theirs.enter_context(pair[1]) for pair in pairs]
            for end in self._data, self._answer, self._errors, *ends:
                end.setblocking(True)  # The program may have given sockets a default timeout.
                with suppress(OSError):
                    end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CHUNK_BYTES)
            self._resident = client and client.resident(EXECUTABLE, environment)
            if self._resident:
                self._process = self._resident.process
                self._resident.begin(ends)
            else:
                streams: Any = dict(zip(("stdin", "stdout", "stderr"), ends, strict=True))
                self._process = subprocess.Popen(
                    [EXECUTABLE, *self._args], env=environment, start_new_session=own_session, **streams
                )
            self._sockets = ours.pop_all()

    def __enter__(self) -> "Command":
        return self

    def __exit__(self, *_: object) -> None:
        """Ends the command, unless this is a forked copy of the program that started it."""
        if os.getpid() != self._owner:
            return None
        resident, self._resident = self._resident, None  # A traceback must not keep the process alive.
        with self._sockets, suppress(ConnectionError):
            if not resident:
                self._process.terminate()
                self._sockets.close()
                return _resident.end(self._process)
            with suppress(OSError):
                self._answer.shutdown(socket.SHUT_WR)
            self._answer.settimeout(_resident.STOP_GRACE_S)
            try:
                while self._answer.recv(TEXT_BYTES):
                    pass
            except TimeoutError:
                self._process.kill()
                self._process.wait()

    def result(
        self,
        given: bytes | File | None = None,
        output: Iterator[memoryview] | None = None,
        progress: Callable[[int, int], None] | None = None,
        waiting: Callable[[int, float], None] | None = None,
    ) -> Any:
        """Feeds the command, reads its output straight into buffers, and returns its JSON object."""
        more: Any
        unfilled = Buffers(output or iter([]))
        with suppress(ConnectionError):  # It has ended, and its answer says why.
            if self._resident:
                words = [b64encode(os.fsencode(arg)).decode() for arg in self._args]
                self._answer.sendall(json.dumps(words).encode())
            if isinstance(given, File):
                self._data.sendall(given.size.to_bytes(8, "little"))
            elif given is not None:
                self._data.sendall(given)
                self._data.shutdown(socket.SHUT_WR)
        with selectors.PollSelector() as selector:
            selector.register(self._answer, selectors.EVENT_READ, self._stdout)
            selector.register(self._errors, selectors.EVENT_READ, self._stderr)
            if output or isinstance(given, File):
                selector.register(self._data, selectors.EVENT_READ)
            while ready := selector.get_map() and selector.select(0 if self._answered() else None):
                for key, _ in ready:
                    if key.data is not None:
                        key.data.extend(more := _unless_ended(os.read, key.fd, TEXT_BYTES) or b"")
                    elif isinstance(given, File):
                        more = self._serve(given)
                    else:
                        count = _unless_ended(os.readv, key.fd, [unfilled.rest[:CHUNK_BYTES]]) or 0
                        unfilled.advance(count)
                        more = count and unfilled.rest
                    if not more:
                        selector.unregister(key.fileobj)
                self._read_log(progress, waiting)
        if not self._answered():
            _resident.end(self._process)
            tail = "\n".join(self._log[-20:])
            raise errors.Unavailable(f"sealedsum ended with status {self._process.wait()}; try again\n{tail}")
        answer = json.loads(self._stdout)
        if "error" in answer and "manifest" in answer:
            mixed = errors.MixedQuestions(answer["error"]["message"])
            mixed.manifest = Manifest.from_json(answer["manifest"])
            raise mixed
        if "error" in answer:
            raise errors.from_json(answer["error"])
        if unfilled.rest:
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

    def _serve(self, file: File) -> bool:
        """Answers one request for a range, and returns whether more may come."""
        request = _unless_ended(self._data.recv, REQUEST.size, socket.MSG_WAITALL) or b""
        for part in file.read(*REQUEST.unpack(request)) if len(request) == REQUEST.size else ():
            _unless_ended(self._data.sendall, part)
        return len(request) == REQUEST.size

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


def _unless_ended(call: Callable[..., Any], *args: object) -> Any:
    """Returns None if the command has closed its socket. Its answer then says why."""
    with suppress(ConnectionError):
        return call(*args)


def run(*args: str, client: Client | None = None, given: bytes | File | None = None, **more: Any) -> Any:
    """Runs a command to its end. See `Command.result`."""
    with Command(args, client) as command:
        answer = command.result(given, **more)
    command.log_warnings()
    return answer
