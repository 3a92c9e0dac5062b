"""Loops go on from the checkpoints that each release left. releases_training_test.go records those."""

import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from release_loops import play
from support import REPOSITORY, command, eventually

ARCHIVES = sorted(REPOSITORY.glob("testdata/releases/*/training.test-keys.tar.xz"))
TURN = ("127.0.0.1", 7460)
"""These federations have fixed ports. Whoever listens here may use them."""


def take_turn(stack: ExitStack) -> bool:
    with suppress(OSError):
        stack.enter_context(socket.create_server(TURN))
        return True
    return False


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.parent.name)
def test_loops_go_on_with_the_heads_that_a_release_saved(archive: Path, tmp_path: Path) -> None:
    subprocess.run(["tar", "--no-same-owner", "-xpJf", archive, "-C", tmp_path], check=True)
    with ExitStack() as stack:
        eventually(lambda: take_turn(stack))
        stack.callback(command, "dev", "down", "--dir", tmp_path)
        command("dev", "start", "--dir", tmp_path)
        bases, heads = zip(*play(tmp_path, until_round=3), strict=True)
    assert bases == pytest.approx([3 * 2 / 8] * 3, abs=1e-4)
    assert heads == (3, 6, 9)
