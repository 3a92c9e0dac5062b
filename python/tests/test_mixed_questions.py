"""No bank gets the totals of a round whose banks made different calls."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import sealedsum
from support import PATIENCE_S, command


@pytest.mark.parametrize("holders", [0, 4])
def test_the_answers_to_different_questions_cannot_be_decrypted(holders: int) -> None:
    def ask(bank: sealedsum.Bank) -> list[int]:
        with pytest.raises(sealedsum.MixedQuestions):
            sealedsum.Statistics(bank, round=1, wait=PATIENCE_S).sum([7], name=bank.name)
        with pytest.raises(sealedsum.MixedQuestions):
            bank.fetch(1)
        return list(sealedsum.Statistics(bank, round=2, wait=PATIENCE_S).sum([7]))

    with sealedsum.local_cluster(sealedsum.Statistics.layout(), banks=3, holders=holders) as cluster:
        with ThreadPoolExecutor(3) as pool:
            assert list(pool.map(ask, cluster.banks())) == [[21]] * 3
        command("audit", "--kit", cluster.operator_kit, "--round=1")
