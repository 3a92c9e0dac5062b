"""Bug 185: a bank makes its terms stricter, and has missed the latest round, which has the old ones."""

import numpy as np
import pytest
import torch

import sealedsum
from sealedsum.torch import SharedBase
from support import PATIENCE_S, command


def test_a_bank_that_missed_the_last_round_takes_it_only_with_consent() -> None:
    base = {"base": np.ones(4, np.float32)}
    with sealedsum.local_cluster(base, banks=3, quorum=2, deadline=1) as cluster:
        absent, *present = cluster.banks()
        for bank in present:
            bank.submit(base, round=1, weight=1, wait=PATIENCE_S)
        present[0].fetch(1, wait=PATIENCE_S)
        command("terms", "accept", "--kit", absent.kit, "--quorum", 3, "--largest-portion", 0)
        model = torch.nn.ParameterDict({"base": torch.zeros(4)})
        with pytest.raises(sealedsum.Terms):
            SharedBase(absent, model, shared="base").catch_up(wait=PATIENCE_S)
        command("terms", "accept", "--kit", absent.kit, "--quorum", 2, "--largest-portion", 0)
        absent.fetch(1)
        command("terms", "accept", "--kit", absent.kit, "--quorum", 3, "--largest-portion", 0)
        SharedBase(absent, model, shared="base").catch_up(wait=PATIENCE_S)
        torch.testing.assert_close(model["base"].data, torch.ones(4), rtol=0, atol=1e-3)
