from collections.abc import Iterator

import pytest

import sealedsum
from support import make_base


@pytest.fixture
def cluster() -> Iterator[sealedsum.LocalCluster]:
    """Two banks, both needed for a round."""
    with sealedsum.local_cluster(make_base(0), banks=2) as cluster:
        yield cluster
