import logging

import numpy as np
import pytest

import sealedsum


def test_key_holders_refuse_an_oversize_update_unless_it_is_clipped(caplog: pytest.LogCaptureFixture) -> None:
    ones = {"base": np.ones(400, np.float32)}  # Its norm is 20.
    with sealedsum.local_cluster(ones, banks=3, holders=4, norm_limit=10) as cluster:
        banks = cluster.banks()
        with pytest.raises(sealedsum.RejectedUpdate, match="bank-0001"):
            banks[0].submit(ones, round=1, weight=5)
        with caplog.at_level(logging.WARNING):
            for bank in banks:
                bank.submit(ones, round=1, weight=5, clip=True)
        assert "clipped to the limit of 10" in caplog.text
        np.testing.assert_allclose(banks[1].fetch(1, wait=60).tensors["base"], 0.5, atol=1e-5)
