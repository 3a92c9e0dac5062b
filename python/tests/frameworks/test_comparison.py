"""The comparison with FLARE's homomorphic aggregation, at a size that only checks that it runs."""

import subprocess
import sys

from support import REPOSITORY, TOLERANCE


def test_all_three_systems_give_the_average() -> None:
    script = REPOSITORY / "benchmarks/flare/compare.py"
    table = subprocess.check_output(
        [sys.executable, script, "--banks=2", "--parameters=10000", "--runs=1"], text=True
    )
    rows = [line.strip("| ").split(" | ") for line in table.splitlines()[2:5]]
    assert [row[0] for row in rows] == ["FLARE", "SealedSum compact", "SealedSum standard"]
    assert all(float(row[-1]) < TOLERANCE for row in rows)
