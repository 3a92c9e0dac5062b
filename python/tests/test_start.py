"""The initial weights come from one bank."""

from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import numpy as np
import pytest

import sealedsum
from sealedsum import Aggregate, Bank, LocalCluster, agree_on_start
from support import PATIENCE_S, assert_close, make_base


@pytest.mark.parametrize("profile", ["compact", "standard"])
def test_every_bank_gets_the_sources_weights(profile: Literal["compact", "standard"]) -> None:
    def start(bank: Bank) -> Aggregate:
        tensors = make_base(1) if bank.name == "bank-0008" else None
        return agree_on_start(bank, tensors, source="bank-0008", wait=PATIENCE_S)

    with ThreadPoolExecutor(8) as pool, sealedsum.local_cluster(make_base(0), banks=8, profile=profile) as c:
        banks = c.banks()
        results = [*pool.map(start, banks), start(banks[0]), banks[1].fetch()]
    assert len({result.digest for result in results}) == 1
    for name, array in make_base(1).items():
        np.testing.assert_allclose(results[0].tensors[name], array, rtol=0, atol=banks[0].error_bound)


def test_a_quorum_cannot_start_without_the_source() -> None:
    with sealedsum.local_cluster(make_base(0), banks=2, quorum=1, deadline=0.1) as cluster:
        source, other = cluster.banks()
        with pytest.raises(sealedsum.NotPublished, match="needs bank-0001"):
            agree_on_start(other, None, source=source.name, wait=1)
        assert other.status().latest_published == 0
        agree_on_start(source, make_base(1), source=source.name)
        assert_close(agree_on_start(other, None, source=source.name).tensors, make_base(1))


def test_two_sources_are_found_out(cluster: LocalCluster) -> None:
    with ThreadPoolExecutor() as pool:
        calls = [
            pool.submit(agree_on_start, bank, make_base(seed), source=bank.name)
            for seed, bank in enumerate(cluster.banks())
        ]
    assert all(isinstance(call.exception(), sealedsum.VerificationFailed) for call in calls)


def test_a_bank_that_holds_other_weights_is_found_out(cluster: LocalCluster) -> None:
    source, odd = cluster.banks()
    with ThreadPoolExecutor() as pool:
        call = pool.submit(agree_on_start, source, make_base(1), source=source.name)
        odd.submit({name: 0 * array for name, array in make_base(1).items()}, round=1, weight=1)
        odd.submit(make_base(2), round=2, weight=1, wait=PATIENCE_S)
        with pytest.raises(sealedsum.VerificationFailed, match="not hold the same"):
            call.result()


def test_a_round_of_training_is_not_taken_for_a_start(cluster: LocalCluster) -> None:
    for bank in cluster.banks():
        bank.submit(make_base(1), round=1, weight=1)
    bank.fetch(1, wait=PATIENCE_S)
    with pytest.raises(sealedsum.NotPublished, match="round of training"):
        agree_on_start(bank, make_base(2), source=bank.name, wait=0)
    assert bank.status().receipts == 0


def test_banks_that_have_a_least_weight() -> None:
    def start(bank: Bank, weight: int) -> Aggregate:
        return agree_on_start(bank, make_base(weight), source="bank-0001", weight=weight, wait=PATIENCE_S)

    with ThreadPoolExecutor() as pool, sealedsum.local_cluster(make_base(0), min_weight=500) as cluster:
        for result in pool.map(start, cluster.banks(), [500, 2000, 9000]):
            assert_close(result.tensors, make_base(500))
