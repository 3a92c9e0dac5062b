"""Bug 199: statistics of whole numbers that a float64 does not hold."""

from decimal import Decimal

import numpy as np
import pytest

import sealedsum
from sealedsum import Statistics


def test_long_whole_numbers_are_not_rounded() -> None:
    far, near = 10**17, np.arange(-10, 10)
    with sealedsum.local_cluster(Statistics.layout(), banks=1) as cluster:
        statistics = Statistics(cluster.banks()[0], round=1)
        assert statistics.histogram(far + near, [0, far, far + 1, 2 * far]).tolist() == [10, 1, 9]
        assert statistics.histogram(far + near, [-np.inf, far, np.inf]).tolist() == [10, 10]
        assert statistics.histogram([float(far)], [0, far + 1, 2 * far]).tolist() == [1, 0]
        unsigned = np.ma.masked_equal(np.array([2**64 - 2, 2**64 - 1, 7], np.uint64), 7)
        edges = np.array([0, 2**64 - 1, 2**64 - 1], np.uint64)
        assert statistics.histogram(unsigned, edges).tolist() == [1, 1]
        moments = statistics.moments(np.stack([far + near, near], axis=1))
        assert moments.deviation == pytest.approx([near.std()] * 2)
        assert moments.mean == pytest.approx([far, near.mean()])


def test_long_decimals_are_not_rounded() -> None:
    """A database's NUMERIC column comes as these."""
    with sealedsum.local_cluster(Statistics.layout(), banks=1) as cluster:
        statistics = Statistics(cluster.banks()[0], round=1)
        for far, step in (10**17, Decimal(1)), (10**15, Decimal("0.01")), (0, Decimal("0.1")):
            rows = np.array([far + n * step for n in range(-15, 15)])
            edges = np.array([-np.inf, far, far + step, far + 11 * step, np.inf])
            assert statistics.histogram(rows, edges).tolist() == [15, 1, 10, 4]
            assert statistics.moments(rows).deviation == pytest.approx(np.arange(30).std() * float(step))
