"""In a model of differences, a bank still gives and gets weights."""

import numpy as np
import pytest

import sealedsum
from support import PATIENCE_S


@pytest.mark.parametrize("is_private", [False, True], ids=["from the nodes", "from each bank"])
def test_weights_far_beyond_the_step_bound_are_averaged(is_private: bool) -> None:
    start = {"mask": np.full(600, -1e4, np.float32), "w": np.linspace(-90, 90, 600, dtype=np.float32)}
    digest = sealedsum.digest_of(start) if is_private else None
    with sealedsum.local_cluster(
        start, banks=2, max_weight=4, differences=True, share="mask", initial_digest=digest
    ) as cluster:
        for bank, move, weight in zip(cluster.banks(), [0.4, -0.2], [1, 3], strict=True):
            trained = start | {"w": start["w"] + np.float32(move)}
            if is_private:
                with pytest.raises(sealedsum.BadUpdate, match="give_base"):
                    bank.submit(trained, round=1, weight=weight, after=0)
                with pytest.raises(sealedsum.BadUpdate, match="digest"):
                    bank.give_base(trained)
                bank.give_base(start)
            bank.submit(trained, round=1, weight=weight, after=0, clip=True)
        result = bank.fetch(1, wait=PATIENCE_S)
    assert result.manifest.bases == [["bank-0001", "bank-0002"]]
    np.testing.assert_allclose(result.tensors["w"], start["w"] - 0.05, atol=1e-3, rtol=0)
    np.testing.assert_array_equal(result.tensors["mask"], start["mask"])
