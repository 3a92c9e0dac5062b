import os
from collections.abc import Iterator
from pathlib import Path

import pytest

import sealedsum
from support import make_base

# The models are tiny, and on a busy machine PyTorch's threads would spend minutes waiting for each other.
os.environ["OMP_NUM_THREADS"] = "1"


@pytest.fixture(autouse=True, scope="session")
def own_state_home(tmp_path_factory: pytest.TempPathFactory) -> None:
    """Keeps the tests' privacy budgets out of the user's folder."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state-home"))


@pytest.fixture
def flare_ports(monkeypatch: pytest.MonkeyPatch) -> None:
    """Keeps other tests off the ports that FLARE's simulator chooses."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "frameworks" / "flare_ports"), os.pathsep)


@pytest.fixture
def readable_mixes(monkeypatch: pytest.MonkeyPatch) -> None:
    """Lets banks have the totals of different questions, as a compromised node would."""
    monkeypatch.setattr("sealedsum._sums._to_sign", lambda _: None)


@pytest.fixture
def idle_banks(monkeypatch: pytest.MonkeyPatch) -> None:
    """Lets a loop send its base back unchanged, in a test whose exact averages rest on that."""
    monkeypatch.setattr("sealedsum._member.Member._check_is_trained", lambda *_: None)


@pytest.fixture
def cluster() -> Iterator[sealedsum.LocalCluster]:
    """Two banks, both needed for a round."""
    with sealedsum.local_cluster(make_base(0), banks=2) as cluster:
        yield cluster
