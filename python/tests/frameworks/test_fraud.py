"""The fraud example, cut down to a few banks and rounds."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

from example_apps import EXAMPLES, load


def run(plot: Path, *args: object) -> dict[str, float]:
    """Returns each case's mean area."""
    command = [sys.executable, EXAMPLES / "fraud/run.py", "--seeds=1", "--cores=2", "--plot", plot, *args]
    table = subprocess.check_output(list(map(str, command)), text=True)
    assert plot.read_bytes().startswith(b"\x89PNG")
    areas = {case: float(area) for case, area in re.findall(r"^\| (.+?) \| (\d\.\d+)", table, re.MULTILINE)}
    assert len(areas) == 4
    return areas


def test_sealedsum_agrees_with_plaintext(tmp_path: Path) -> None:
    areas = run(tmp_path / "plot.png", "--data=synthetic", "--banks=4", "--rounds=8")
    assert areas["personalized, in plaintext"] > 0.2  # guessing scores 0.01
    assert areas["personalized, through SealedSum"] == pytest.approx(
        areas["personalized, in plaintext"], abs=0.02
    )


def test_the_public_credit_data(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    books = load("fraud/transactions.py", monkeypatch).credit(banks=10, seed=0)
    assert sum(len(book.train) + len(book.held_out) for book in books) == pytest.approx(150_000, abs=10)
    areas = run(tmp_path / "plot.png", "--banks=3", "--rounds=4")
    assert areas["personalized, in plaintext"] > 0.2  # guessing scores 0.07
    assert areas["personalized, through SealedSum"] == pytest.approx(
        areas["personalized, in plaintext"], abs=0.02
    )


def test_a_large_base_on_a_banks_own_file(tmp_path: Path) -> None:
    pyarrow.parquet.write_table(make_table(), tmp_path / "book.parquet")
    options = ["--large", "--banks=2", "--rounds=1", "--steps=2", "--label=bad", "--bank-column=branch"]
    run(tmp_path / "plot.png", "--data", tmp_path / "book.parquet", *options)


def make_table() -> pa.Table:
    amount = np.random.default_rng(0).lognormal(size=400)
    columns = {
        "amount": amount,
        "age": [None, *range(399)],
        "constant": np.ones(400),
        "note": ["text"] * 400,
        "branch": ["north"] * 300 + ["south"] * 100,
        "bad": amount > 2,
    }
    return pa.table(columns)


def test_reading_a_csv_file(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    read, path = load("fraud/transactions.py", monkeypatch).read, tmp_path / "book.csv"
    pyarrow.csv.write_csv(make_table(), path)
    books = read(path, "bad", "branch", banks=20, seed=0)
    assert [(book.train.features.shape, len(book.held_out)) for book in books] == [
        ((75, 3), 25),
        ((225, 3), 75),
    ]
    assert all(np.isfinite(book.train.features).all() for book in books)
    assert (
        sum(len(book.train) + len(book.held_out) for book in read(path, "bad", None, banks=2, seed=0)) > 396
    )
    with pytest.raises(ValueError, match='no column "is_fraud"'):
        read(path, "is_fraud", None, banks=2, seed=0)
    with pytest.raises(ValueError, match="only 0 and 1"):
        read(path, "amount", None, banks=2, seed=0)


def test_average_precision(monkeypatch: pytest.MonkeyPatch) -> None:
    area = load("fraud/training.py", monkeypatch).average_precision
    assert area(np.array([4, 3, 2, 1]), np.array([1, 0, 1, 0])) == pytest.approx((1 + 2 / 3) / 2)
    assert area(np.zeros(4), np.array([1, 0, 0, 0])) == 0.25
