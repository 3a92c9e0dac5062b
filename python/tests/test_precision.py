"""Small steps survive the encryption, with every default."""

from typing import Literal

import numpy as np
import pytest

import sealedsum
from support import PATIENCE_S, make_base


@pytest.mark.parametrize("profile", ["compact", "standard"])
def test_twenty_small_steps_add_up(profile: Literal["compact", "standard"]) -> None:
    start = base = make_base(1)
    with sealedsum.local_cluster(start, profile=profile) as cluster:
        banks = cluster.banks()
        for round in range(1, 21):
            update = {name: array + 1e-4 for name, array in base.items()}
            for bank in banks:
                bank.submit(update, round=round, no_base=True, weight=1, wait=PATIENCE_S)
            base = banks[0].fetch(round, wait=PATIENCE_S).tensors
    for name in start:
        np.testing.assert_allclose(base[name] - start[name], 2e-3, rtol=0.05, err_msg=name)
