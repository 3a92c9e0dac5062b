"""A large base is never in memory a second time, and never on a disk in the clear."""

import tracemalloc

import pytest
import torch

import sealedsum
from sealedsum import _shelf
from sealedsum._last_update import LastUpdate
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S

VALUES = 4_000_003


def make() -> torch.nn.ParameterDict:
    return torch.nn.ParameterDict({"weight": torch.linspace(-1, 1, VALUES), "still": torch.ones(3, 5).t()})


@pytest.mark.parametrize("on_disk", [False, True])
def test_a_large_base_is_averaged_and_resumed(on_disk: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    if on_disk:
        monkeypatch.setattr(_shelf, "MOST_IN_MEMORY", 0)
    with sealedsum.local_cluster(shared_tensors(make()), banks=2) as cluster:
        bank, other = cluster.banks()
        trained, restarted = make(), make()
        tracemalloc.start()
        try:
            shared = SharedBase(bank, trained)
            trained["weight"].data += 1
            with pytest.raises(sealedsum.NotPublished):
                shared.exchange(weight=1, wait=0)
            (shared := SharedBase(bank, restarted)).catch_up()
            assert torch.equal(restarted["weight"], trained["weight"])
            other.submit(make().state_dict(), round=1, weight=3)
            shared.exchange(weight=1, wait=PATIENCE_S)
            assert tracemalloc.get_traced_memory()[1] < 4 * VALUES or not on_disk
        finally:
            tracemalloc.stop()
        torch.testing.assert_close(restarted["weight"], make()["weight"] + 0.25, rtol=0, atol=1e-4)
        assert (restarted["still"] == 1).all()

        kept = bytearray(LastUpdate(bank).path.read_bytes())
        assert trained["weight"].data[1000:1004].numpy().tobytes() not in kept
        kept[len(kept) // 2] ^= 1
        LastUpdate(bank).path.write_bytes(kept)
        with pytest.raises(sealedsum.CheckpointError, match="damaged"):
            LastUpdate(bank).read()
