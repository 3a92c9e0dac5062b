"""The race against Flower and the real training, at sizes that only check that they run."""

import subprocess
import sys

import pytest

from support import REPOSITORY, TOLERANCE


def rows_of(script: str, *args: str) -> list[list[str]]:
    output = subprocess.check_output([sys.executable, REPOSITORY / "benchmarks" / script, *args], text=True)
    return [line.strip("| ").split(" | ") for line in output.splitlines()[2:] if line.startswith("|")]


@pytest.mark.parametrize(("values", "other"), [("steps", "lean"), ("fresh", "lean"), ("steps", "secagg")])
def test_both_sides_of_the_race_give_the_average(values: str, other: str) -> None:
    sizes = ["--banks=3", "--parameters=10000", "--runs=1", f"--rounds={1 if other == 'secagg' else 2}"]
    rows = rows_of("flower/compare.py", *sizes, f"--values={values}", "--systems", "sealedsum", other)
    assert [row[0] for row in rows] == ["sealedsum", other]
    assert all(float(row[-1]) < TOLERANCE for row in rows)


def test_real_training_downloads_only_low_bits_after_the_first_round() -> None:
    ((job, *_, whole_rounds, too_narrow, _, _, _),) = rows_of(
        "training/low_bits.py", "--jobs=text", "--rounds=2"
    )
    assert (job, whole_rounds, too_narrow) == ("text", "1", "0 of 1")


def test_the_fraud_example_can_be_measured() -> None:
    (row,) = rows_of("training/low_bits.py", "--jobs=fraud", "--rounds=2")
    assert row[7].endswith("of 1")


def test_a_large_model_is_measured_in_both_directions() -> None:
    rows = rows_of("large_model.py", "--parameters=1000000")
    assert [row[0] for row in rows] == ["submit 1", "fetch 1", "submit 2", "fetch 2"]
    assert float(rows[3][2]) < float(rows[1][2])
