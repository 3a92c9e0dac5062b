"""The fraud example, cut down to a few banks and rounds."""

import re
import subprocess
import sys
from pathlib import Path

import nbformat
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
from nbclient import NotebookClient

from example_apps import EXAMPLES, load

SHARED, PLAINTEXT, SEALEDSUM = (
    "one shared model",
    "personalized, in plaintext",
    "personalized, through SealedSum",
)
WITHIN, TOGETHER, LOG_LOSS = 0, 3, 4


def table_of(program: str, *args: object) -> dict[str, list[float]]:
    output = subprocess.check_output(
        [sys.executable, EXAMPLES / "fraud" / program, *map(str, args)], text=True
    )
    rows = re.findall(r"^\| (.+?) \| (\d.*) \|$", output, re.MULTILINE)
    return {title: [float(cell) for cell in cells.split("|")] for title, cells in rows}


def run(plot: Path, *args: object) -> dict[str, list[float]]:
    table = table_of("run.py", "--seeds=1", "--cores=2", "--plot", plot, *args)
    assert plot.read_bytes().startswith(b"\x89PNG")
    assert {"each bank alone", SHARED, PLAINTEXT, SEALEDSUM} <= table.keys()
    return table


def test_sealedsum_agrees_with_plaintext(tmp_path: Path) -> None:
    table = run(tmp_path / "plot.png", "--data=synthetic", "--banks=4", "--rounds=8")
    assert table[PLAINTEXT][WITHIN] > 0.2  # guessing scores 0.01
    assert table[SEALEDSUM][WITHIN] == pytest.approx(table[PLAINTEXT][WITHIN], abs=0.02)


def test_the_public_credit_data(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    books = load("fraud/transactions.py", monkeypatch).by_age_and_definition(banks=10, seed=0)
    assert sum(len(book.train) + len(book.held_out) for book in books) == pytest.approx(150_000, abs=10)
    table = run(tmp_path / "plot.png", "--banks=3", "--rounds=4")
    assert table[PLAINTEXT][WITHIN] > 0.2  # guessing scores about 0.12
    assert table[SEALEDSUM] == pytest.approx(table[PLAINTEXT], abs=0.02)
    assert table[SEALEDSUM][TOGETHER] > table[SHARED][TOGETHER]
    assert table[SEALEDSUM][LOG_LOSS] < table[SHARED][LOG_LOSS]


def test_training_with_differential_privacy() -> None:
    roc_area, _ = table_of("private.py", "--banks=3", "--rounds=3", "--epsilons=1")["1"]
    assert roc_area > 0.75


def test_the_notebook_runs_and_draws_its_plots() -> None:
    notebook = nbformat.read(EXAMPLES / "fraud/fraud.ipynb", as_version=4)  # type: ignore[no-untyped-call]
    NotebookClient(notebook, timeout=600).execute(cwd=str(EXAMPLES / "fraud"))
    outputs = [output for cell in notebook.cells for output in cell.get("outputs", [])]
    assert sum("image/png" in output.get("data", {}) for output in outputs) == 4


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
    scaled = load("fraud/together.py", monkeypatch).scaled_books(books)
    features = np.vstack([book.train.features for book in scaled])
    np.testing.assert_allclose([features.mean(0), features.std(0)], [[0, 0, 0], [1, 1, 0]], atol=0.02)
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
