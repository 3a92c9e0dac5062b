"""Ctrl-C, forks, crashes, and what is left behind."""

import os
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

import sealedsum
from sealedsum import LocalCluster
from support import PATIENCE_S, assert_close, eventually, make_base


@contextmanager
def python(script: str, *args: object) -> Iterator[psutil.Popen]:
    process = psutil.Popen([sys.executable, "-c", script, *map(str, args)], stdout=subprocess.PIPE, text=True)
    with process:
        try:
            yield process
        finally:
            if process.poll() is None:
                process.kill()


def running(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_ctrl_c_ends_a_wait_and_its_process(cluster: LocalCluster) -> None:
    script = """
import signal, sys, psutil, sealedsum
signal.signal(signal.SIGINT, signal.default_int_handler)
bank = sealedsum.Bank(sys.argv[1])
print("ready", flush=True)
try:
    bank.fetch(round=1, wait=3600)
except KeyboardInterrupt:
    print("children:", psutil.Process().children())
"""
    with python(script, cluster.kits[0]) as process:
        process.stdout.readline()
        eventually(lambda: any(child.num_threads() > 3 for child in process.children()))
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=PATIENCE_S)[0] == "children: []\n"


def test_an_interrupted_upload_can_be_repeated(cluster: LocalCluster) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    base = make_base(1)
    with pytest.raises(KeyboardInterrupt):
        sealedsum.Bank(cluster.kits[0], progress=interrupt).submit(base, round=1, weight=2)
    for bank in cluster.banks():
        try:
            receipt = bank.submit(base, round=1, weight=2)
        except sealedsum.Duplicate as duplicate:
            receipt = duplicate.receipt
        assert receipt.weight == 2
    aggregate = bank.fetch(1, wait=PATIENCE_S)
    assert aggregate.manifest.total_weight == 4
    assert_close(aggregate.tensors, base)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_children_hold_up_no_transfer(cluster: LocalCluster) -> None:
    """Like a data loader's workers, the children inherit whatever is open, and outlive the calls."""
    children: list[int] = []
    done = threading.Event()

    def fork_often() -> None:
        while not done.wait(0.005) and len(children) < 100:
            if (pid := os.fork()) == 0:
                signal.pause()
                os._exit(0)
            children.append(pid)

    banks, base = cluster.banks(), make_base(1)
    forker = threading.Thread(target=fork_often)
    forker.start()
    try:
        for bank in banks:
            bank.submit(base, round=1, weight=1)
        assert_close(banks[0].fetch(1, wait=PATIENCE_S).tensors, base)
    finally:
        done.set()
        forker.join()
        for pid in children:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
    assert children


def test_a_forked_child_can_call_and_its_exit_leaves_the_cluster_up() -> None:
    script = """
import os, sys, sealedsum
cluster = sealedsum.local_cluster({"w": [0.0]}, banks=2)
first, second = cluster.banks()
if os.fork() == 0:
    first.submit({"w": [1.0]}, round=1, weight=1)
    sys.exit()
assert os.wait()[1] == 0
second.submit({"w": [3.0]}, round=1, weight=1)
print(round(second.fetch(1, wait=300).tensors["w"].item(), 2), cluster.dir)
"""
    with python(script) as process:
        value, folder = process.communicate(timeout=PATIENCE_S)[0].split()
    assert value == "2.0"
    assert not Path(folder).exists()


def test_a_cluster_does_not_outlive_a_killed_program(tmp_path: Path) -> None:
    script = """
import signal, sys, tempfile, sealedsum
tempfile.tempdir = sys.argv[1]
cluster = sealedsum.local_cluster({"w": [0.0]})
print("up", flush=True)
signal.pause()
"""
    with python(script, tmp_path) as process:
        process.stdout.readline()
        family = process.children(recursive=True)
        assert len(family) == 4
        process.kill()
        eventually(lambda: not any(map(running, family)))


def test_plaintext_reaches_no_file(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", None)
    monkeypatch.chdir(tmp_path)
    base = make_base(1)
    base["dense.bias"][:] = 0.8125
    plaintexts, searches = [base["dense.bias"][:4].tobytes()], []

    def search(*_: object) -> None:
        searches.append([p for p in tmp_path.rglob("*") if any(text in contents(p) for text in plaintexts)])

    with sealedsum.local_cluster(base, banks=2) as cluster:
        assert cluster.dir.is_relative_to(tmp_path)
        for kit in cluster.kits:
            bank = sealedsum.Bank(kit, progress=search)
            bank.submit(base, round=1, weight=1)
        # The average has a little noise, so one fetch shows which bytes to look for during the next.
        plaintexts.append(bank.fetch(1, wait=PATIENCE_S).tensors["dense.bias"][:4].tobytes())
        assert plaintexts[1] in bank.fetch(1, wait=PATIENCE_S).tensors["dense.bias"].tobytes()
        search()
    assert len(searches) >= 4
    assert not any(searches)
    assert not list(tmp_path.iterdir())


def contents(path: Path) -> bytes:
    try:
        return path.read_bytes() if path.is_file() else b""
    except FileNotFoundError:  # a node has just deleted it
        return b""
