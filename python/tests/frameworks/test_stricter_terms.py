"""Bug 185: a bank makes its terms stricter, and has missed the latest round, which has the old ones."""

import numpy as np
import pytest
import torch

import sealedsum
from sealedsum.torch import SharedBase
from support import PATIENCE_S, command


@pytest.mark.xfail(strict=True, raises=sealedsum.Terms, reason="bug 185")
def test_a_bank_that_missed_the_last_round_starts_under_its_stricter_terms() -> None:
    base = {"base": np.ones(4, np.float32)}
    with sealedsum.local_cluster(base, banks=3, quorum=2, deadline=1) as cluster:
        absent, *present = cluster.banks()
        for bank in present:
            bank.submit(base, round=1, weight=1, wait=PATIENCE_S)
        present[0].fetch(1, wait=PATIENCE_S)
        command("terms", "accept", "--kit", absent.kit, "--quorum", 3, "--largest-portion", 0)
        model = torch.nn.ParameterDict({"base": torch.zeros(4)})
        SharedBase(absent, model, shared="base").catch_up(wait=PATIENCE_S)  # run() repeats this for ever
