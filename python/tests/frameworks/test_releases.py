"""Loops go on from the checkpoints that each release left. releases_training_test.go records those."""

import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file

import release_network
from release_loops import play
from sealedsum.privacy import Budget
from support import REPOSITORY, command, eventually

ARCHIVES = sorted(REPOSITORY.glob("testdata/releases/*/training.test-keys.tar.xz"))
WITH_A_NETWORK = [archive for archive in ARCHIVES if archive.parent.name != "5a25a4ca"]
TURN = ("127.0.0.1", 7460)
"""These federations have fixed ports. Whoever listens here may use them."""


def take_turn(stack: ExitStack) -> bool:
    with suppress(OSError):
        stack.enter_context(socket.create_server(TURN))
        return True
    return False


@contextmanager
def running(archive: Path, folder: Path) -> Iterator[None]:
    subprocess.run(["tar", "--no-same-owner", "-xpJf", archive, "-C", folder], check=True)
    with ExitStack() as stack:
        eventually(lambda: take_turn(stack))
        stack.callback(command, "dev", "down", "--dir", folder)
        command("dev", "start", "--dir", folder)
        yield


def for_each(archives: list[Path]) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("archive", archives, ids=lambda archive: archive.parent.name)


@for_each(ARCHIVES)
def test_loops_go_on_with_the_heads_that_a_release_saved(archive: Path, tmp_path: Path) -> None:
    with running(archive, tmp_path):
        bases, heads = zip(*play(tmp_path, until_round=3), strict=True)
    assert bases == pytest.approx([3 * 2 / 8] * 3, abs=1e-4)
    assert heads == (3, 6, 9)


@for_each(WITH_A_NETWORK)
@pytest.mark.parametrize("name", release_network.OPTIMIZERS)
def test_a_networks_tensors_keep_their_roles(archive: Path, name: str, tmp_path: Path) -> None:
    with running(archive, tmp_path):
        before = [load_file(tmp_path / f"{name}-at-bank-{n}.safetensors") for n in release_network.BANKS]
        torch.testing.assert_close(
            release_network.play(tmp_path, name, until_round=2), before, rtol=0, atol=1e-5
        )
        after = release_network.play(tmp_path, name, until_round=3)
    start, step = release_network.network().state_dict(), 2 / 8
    if release_network.OPTIMIZERS[name]:  # Adam's third step, which needs the moments of the first two
        step = 0.01 * (1 - 0.9**3) * step / ((1 - 0.99**3) ** 0.5 * step + 1e-3)
    for n, old, new in zip(release_network.BANKS, before, after, strict=True):
        moved = new["base.first.weight"] - old["base.first.weight"]
        assert moved.flatten().tolist() == pytest.approx([step] * 16, rel=0.01)
        assert (new["head.bias"] - old["head.bias"]).item() == n / 8
        assert new["base.norm.num_batches_tracked"] == 3
        assert new["base.norm.running_mean"][0] == pytest.approx(2 * n * (1 - 0.9**3))
        assert new["base.obs_var"][0] == pytest.approx(3 * 2 / 8, abs=1e-4) and new["base.obs_var"].min() >= 0
        for constant in ("base.frozen.weight", "base.edges", "base.mask"):
            assert torch.equal(new[constant], start[constant])


@for_each(WITH_A_NETWORK)
def test_statistics_and_the_privacy_budget_go_on(archive: Path, tmp_path: Path) -> None:
    with running(archive, tmp_path):
        for round in (1, 2):  # The release has summed the first.
            assert release_network.means(tmp_path, round) == pytest.approx([2 * round] * 3)
    spent = Budget(release_network.bank_of(tmp_path, 1, "network")).spent
    assert spent == pytest.approx(float((tmp_path / "spent").read_text()))
