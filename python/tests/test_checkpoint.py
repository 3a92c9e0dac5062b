"""The folder of checkpoints."""

import errno
import fcntl
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors

from sealedsum import CheckpointError, SealedSumError, _checkpoint
from sealedsum._checkpoint import Checkpoint, HeadFile
from support import PATIENCE_S, eventually


def test_what_a_killed_writer_has_left_goes_with_the_next_write(tmp_path: Path) -> None:
    (tmp_path / ".unfinished-killed").write_bytes(b"half")
    _checkpoint.replace(tmp_path / "head", b"whole")
    assert [path.name for path in tmp_path.iterdir()] == ["head"]


def head(round: int) -> Checkpoint:
    return Checkpoint(round, {"head": np.full(4, round, np.float32)})


def rounds_in(folder: Path) -> list[int]:
    return sorted(saved.round for path in folder.iterdir() if (saved := _checkpoint.read(path)))


def test_a_failed_read_does_not_let_a_program_overwrite_a_newer_head(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, new = HeadFile(tmp_path / "head"), HeadFile(tmp_path / "head")
    old.write(head(2))
    new.read()
    new.write(head(8))

    def fail_once(*_: Any) -> None:
        monkeypatch.undo()
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(safetensors, "safe_open", fail_once)
    with pytest.raises(CheckpointError, match="own head is in"):
        old.write(head(3))
    assert rounds_in(tmp_path) == [3, 8]
    new.write(head(9))


def test_a_damaged_head_is_still_replaced(tmp_path: Path) -> None:
    path = tmp_path / "head"
    file = HeadFile(path)
    file.write(head(1))
    sound = path.read_bytes()
    for damaged in (b"", bytes(len(sound)), sound[:9], sound[:-1], sound[:-1] + b"\xff"):
        path.write_bytes(damaged)
        file.write(head(2))
        assert rounds_in(tmp_path) == [2]


def test_where_no_folder_can_be_locked_a_paused_program_overwrites_no_head(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, new = HeadFile(tmp_path / "head"), HeadFile(tmp_path / "head")
    old.write(head(2))
    new.read()
    look, saved = old.check, [2]

    def no_lock(*_: Any) -> None:
        raise OSError(errno.ENOLCK, "No locks available")

    def look_and_pause() -> None:
        look()
        new.write(head(8))
        saved.append(8)

    monkeypatch.setattr(fcntl, "flock", no_lock)
    monkeypatch.setattr(old, "check", look_and_pause)
    with pytest.raises(CheckpointError, match=r"cannot lock.*own head is in"):
        old.write(head(3))
    assert rounds_in(tmp_path) == sorted([saved[-1], 3])


def test_a_full_disk_gives_an_error_with_its_place_and_advice(tmp_path: Path) -> None:
    """Bug 451."""

    def fill(_: object) -> None:
        raise OSError(errno.ENOSPC, "No space left on device")

    with pytest.raises(SealedSumError, match=f"{tmp_path.name}: No space.*Make room"):
        _checkpoint.replace(tmp_path / "head", fill)


def test_where_each_machine_has_its_own_locks_a_paused_program_overwrites_no_head(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 143. The other program is already saving when this one begins, and ends just after its look."""
    path, has_begun, has_looked = tmp_path / "head", threading.Event(), threading.Event()
    old, new = HeadFile(path), HeadFile(path)
    old.write(head(2))
    new.read()
    look, make = old.check, tempfile.mkstemp

    def make_late(**options: Any) -> Any:
        if not has_begun.is_set():
            has_begun.set()
            has_looked.wait(PATIENCE_S)
        return make(**options)

    def look_and_pause() -> None:
        look()
        has_looked.set()
        other.result()

    monkeypatch.setattr(fcntl, "flock", lambda *_: None)
    monkeypatch.setattr(tempfile, "mkstemp", make_late)
    monkeypatch.setattr(old, "check", look_and_pause)
    with ThreadPoolExecutor() as pool:
        other = pool.submit(new.write, head(8))
        has_begun.wait(PATIENCE_S)
        with pytest.raises(CheckpointError, match="own head is in"):
            old.write(head(3))
    assert rounds_in(tmp_path) == [3, 8]


def test_a_wait_for_another_programs_save_says_so(tmp_path: Path, caplog: pytest.LogCaptureFixture) -> None:
    with ThreadPoolExecutor() as pool, _checkpoint._only_writer(tmp_path, must_lock=True):
        pool.submit(HeadFile(tmp_path / "head").write, head(1))
        eventually(lambda: "waiting for another program" in caplog.text)
    assert rounds_in(tmp_path) == [1]
