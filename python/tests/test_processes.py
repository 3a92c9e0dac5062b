"""Ctrl-C, forks, crashes, and what is left behind."""

import gc
import os
import pickle
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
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


def test_ctrl_c_ends_a_wait_and_leaves_no_process(cluster: LocalCluster) -> None:
    script = """
import signal, sys, psutil, sealedsum
signal.signal(signal.SIGINT, signal.default_int_handler)
bank = sealedsum.Bank(sys.argv[1])
try:
    print("ready", flush=True)
    bank.fetch(round=1, wait=3600)
except KeyboardInterrupt:
    print("open:", bank.status().open_round)
del bank
print("children:", psutil.Process().children())
"""
    with python(script, cluster.kits[0]) as process:
        process.stdout.readline()
        eventually(lambda: any(child.net_connections() for child in process.children()))
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=PATIENCE_S)[0] == "open: 1\nchildren: []\n"


def resident_of(bank: sealedsum.Bank) -> psutil.Process:
    return psutil.Process(bank._run.keywords["client"]._resident.process.pid)


def play(banks: list[sealedsum.Bank], round: int) -> None:
    for bank in banks:
        bank.submit(base := make_base(round), round=round, after=round - 1, weight=1, wait=PATIENCE_S)
    for bank in banks:
        assert_close(bank.fetch(round, wait=PATIENCE_S).tensors, base)
        assert bank.status().latest_published == round


def test_one_process_serves_a_kit_and_keeps_no_file_open(cluster: LocalCluster) -> None:
    banks = cluster.banks()
    resident = resident_of(banks[0])
    for round in 1, 2:
        play([pickle.loads(pickle.dumps(bank)) for bank in banks], round)
    assert resident_of(cluster.banks()[0]) == resident != resident_of(banks[1])
    eventually(lambda: not [file for file in resident.open_files() if str(cluster.dir) in file.path])
    eventually(lambda: len(resident.net_connections("unix")) == 2)  # Its input, and a copy of that.
    del banks
    gc.collect()
    assert not resident.is_running()


def test_an_interrupt_ends_only_its_own_call(cluster: LocalCluster) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    first, second = cluster.banks()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(first.fetch, 1, wait=PATIENCE_S)
        resident = resident_of(first)
        with pytest.raises(KeyboardInterrupt):
            first.submit(make_base(1) | {"scale": sealedsum.LazyTensor((), interrupt)}, round=1, weight=1)
        play([first, second], 1)
        assert_close(waiting.result().tensors, make_base(1))
    assert resident_of(first) == resident


def test_a_killed_resident_process_costs_a_waiting_call_only_time(cluster: LocalCluster) -> None:
    banks = cluster.banks()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(banks[0].fetch, 1, wait=PATIENCE_S)
        eventually((resident := resident_of(banks[0])).net_connections)
        resident.kill()
        eventually(lambda: not resident.is_running())
        play(banks, 1)
        assert_close(waiting.result().tensors, make_base(1))


def test_a_resident_process_ends_with_a_killed_program_whose_fork_lives_on(cluster: LocalCluster) -> None:
    script = """
import os, signal, sys, sealedsum
bank = sealedsum.Bank(sys.argv[1])
if (fork := os.fork()) == 0:
    signal.pause()
print(fork, flush=True)
bank.fetch(round=1, wait=3600)
"""
    with python(script, cluster.kits[0]) as process:
        fork = psutil.Process(int(process.stdout.readline()))
        try:
            (resident,) = set(process.children()) - {fork}
            eventually(resident.net_connections)
            process.kill()
            eventually(lambda: not running(resident))
        finally:
            fork.kill()


def test_each_call_goes_by_the_kit_and_the_environment_as_they_are_now(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    play(banks := cluster.banks(), 1)
    resident, key = resident_of(bank := banks[0]), bank.kit / "key.pem"
    key.rename(moved := key.with_suffix(".moved"))
    for call in bank.status, bank.fetch:
        with pytest.raises(sealedsum.BadRequest, match=r"key\.pem"):
            call()
    moved.rename(key)
    play(banks, 2)
    assert resident_of(bank) == resident
    monkeypatch.setenv("NO_PROXY", "example.org")
    bank.status()
    assert resident_of(bank).environ()["NO_PROXY"] == "example.org"
    assert not resident.is_running()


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
