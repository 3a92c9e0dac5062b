"""What a bank does once the cluster has lost something that the bank has seen."""

import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

import sealedsum
from sealedsum._rounds import LeftOut, Rounds, Update
from sealedsum._waiting import Deadline
from support import PATIENCE_S, command, eventually, restore, stopped

MODEL = {"base": np.ones(2, np.float32), "head": np.ones(2, np.float32)}


def play(bank: sealedsum.Bank, round: int) -> None:
    trained = {name: values * round for name, values in MODEL.items()}
    bank.submit(trained, round=round, after=round - 1, weight=1, wait=PATIENCE_S)
    bank.fetch(round, wait=PATIENCE_S)


def test_a_tensor_stays_private_though_a_restore_has_lost_that_order(tmp_path: Path) -> None:
    save_file(MODEL, tmp_path / "model")
    with sealedsum.local_cluster(MODEL, banks=1) as cluster:
        bank, operator = cluster.banks()[0], f"--kit={cluster.operator_kit}"
        play(bank, 1)
        command("backup", operator, "--out", tmp_path / "backup")
        command("model", "reshape", operator, "default", tmp_path / "model", "--local", "head")
        bank.refresh()
        restore(cluster, tmp_path / "backup")
        bank.refresh()
        with pytest.raises(sealedsum.Terms, match="head, which used to stay at the bank"):
            bank.submit({name: 2 * values for name, values in MODEL.items()}, round=100, after=1, weight=1)


def test_a_loop_shows_the_nodes_that_their_ledger_has_gone_back(tmp_path: Path) -> None:
    with sealedsum.local_cluster(MODEL, banks=1) as cluster:
        bank, nodes = cluster.banks()[0], list((cluster.dir / "nodes").iterdir())
        command("dev", "stop", "--dir", cluster.dir, *(node.name for node in nodes))
        for node in nodes:
            shutil.copytree(node / "data", tmp_path / node.name)
        command("dev", "start", "--dir", cluster.dir)
        play(bank, 1)
        with stopped(cluster):
            for node in nodes:
                shutil.move(node / "data", node / "lost")
                shutil.move(tmp_path / node.name, node / "data")
        eventually(lambda: bank.status().open_round == 1)
        with pytest.raises(sealedsum.NotPublished):
            Rounds(bank).submit(Update(MODEL, 1, base=1), Deadline(0))
        eventually(lambda: any("lost writes" in (node / "log").read_text() for node in nodes))


@contextmanager
def closed_with_pieces_lost(cluster: sealedsum.LocalCluster) -> Iterator[sealedsum.Bank]:
    first, second = cluster.banks()
    first.submit(MODEL, round=1, after=0, weight=1, wait=PATIENCE_S)
    with stopped(cluster):
        for folder in ("pieces", "partials"):
            for path in cluster.dir.glob(f"nodes/*/data/store/rounds/*/{folder}"):
                shutil.rmtree(path)
    with ThreadPoolExecutor() as pool:
        receipt = pool.submit(second.submit, MODEL, round=1, after=0, weight=1, wait=PATIENCE_S)
        eventually(lambda: first.status().closed_round == 1)
        assert not receipt.done(), "a bank has its receipt for a round that cannot publish as things stand"
        yield first
        receipt.result()


def test_a_bank_that_waits_in_short_calls_sends_its_lost_pieces_again() -> None:
    with sealedsum.local_cluster(MODEL, banks=2) as cluster, closed_with_pieces_lost(cluster) as bank:

        def has_published() -> bool:
            with suppress(sealedsum.NotPublished):
                return len(bank.fetch(1, wait=1).manifest.banks) == 2
            return False

        eventually(has_published)


def test_a_loop_that_has_started_again_sends_its_lost_pieces_again() -> None:
    with sealedsum.local_cluster(MODEL, banks=2) as cluster, closed_with_pieces_lost(cluster) as bank:
        assert isinstance(Rounds(bank).submit(Update(MODEL, 1, base=0), Deadline(PATIENCE_S)), LeftOut)
        assert len(bank.fetch(1).manifest.banks) == 2
