"""A training loop scores each round on all banks' rows."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import torch
from sklearn.metrics import average_precision_score, roc_auc_score

import sealedsum
from example_apps import load
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, command, eventually

ROUNDS = 3


class Learner:
    def __init__(self, task: Any, number: int) -> None:
        self.task, self.model, (self.x, self.y) = task, task.make_model(), task.load_data(number)
        self.model.load_state_dict(task.initial_state())
        self.predictions: list[torch.Tensor] = []

    def train(self) -> int:
        self.task.train(self.model, self.x, self.y)
        return len(self.x)

    def predict(self) -> tuple[Any, Any]:
        self.predictions.append(self.model(self.x).sigmoid().squeeze(1))
        return self.y, self.predictions[-1]

    def run(self, kit: Any, wait: float = PATIENCE_S) -> dict[int, sealedsum.Scores]:
        scoring = sealedsum.Scoring(sealedsum.Bank(kit, model="statistics"), self.predict, wait=wait)
        shared = SharedBase(sealedsum.Bank(kit), self.model, shared="base")
        shared.run(self.train, scoring=scoring, until_round=ROUNDS)
        assert shared.round == ROUNDS
        return scoring.history


def test_each_round_has_the_scores_of_the_pooled_rows(monkeypatch: pytest.MonkeyPatch) -> None:
    learners = [Learner(load("flare/task.py", monkeypatch), number) for number in (1, 2, 3)]
    with sealedsum.local_cluster(shared_tensors(learners[0].model, "base")) as cluster:
        cluster.add_model("statistics", sealedsum.Scoring.layout())
        with ThreadPoolExecutor(len(learners)) as pool:
            histories = list(pool.map(Learner.run, learners, cluster.kits))
    labels = torch.cat([learner.y for learner in learners])
    for round in range(1, ROUNDS + 1):
        pooled = torch.cat([learner.predictions[round - 1] for learner in learners]).detach()
        for scores in (history[round] for history in histories):
            assert scores.roc_auc == pytest.approx(roc_auc_score(labels, pooled), abs=1e-3)
            assert scores.average_precision == pytest.approx(
                average_precision_score(labels, pooled), abs=5e-3
            )


def test_training_goes_on_without_scores(
    monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    learner = Learner(load("flare/task.py", monkeypatch), 1)
    with sealedsum.local_cluster(shared_tensors(learner.model, "base"), banks=2, quorum=1, deadline=0.2) as c:
        c.add_model("statistics", sealedsum.Scoring.layout())
        assert learner.run(c.kits[0], wait=0.2) == {}
    assert caplog.text.count("has no scores") == ROUNDS


def test_a_loop_does_not_get_the_scores_of_another_model(caplog: pytest.LogCaptureFixture) -> None:
    """Bug 221. Both loops choose the same round for their scores, and the first to answer counts."""
    base = {"base": torch.zeros(4)}
    with sealedsum.local_cluster(base, banks=1) as cluster:
        cluster.add_model("cards", base)
        cluster.add_model("scores", sealedsum.Scoring.layout())

        def run(model: str, probabilities: list[float], meanwhile: Any = None) -> dict[int, float]:
            scoring = sealedsum.Scoring(cluster.banks("scores")[0], lambda: ([0, 1], probabilities))
            shared = SharedBase(cluster.banks(model)[0], torch.nn.ParameterDict(base), shared="base")
            shared.run(lambda: 1, after_round=meanwhile, scoring=scoring, until_round=1)
            return {round: scores.roc_auc for round, scores in scoring.history.items()}

        first: dict[int, float] = {}
        second = run("cards", [0.9, 0.1], lambda _: first.update(run("default", [0.1, 0.9])))
    assert (first, second) == ({1: 1}, {})
    assert "with other rows or another call" in caplog.text


def test_a_loop_of_your_own_must_name_the_model_that_it_scores() -> None:
    """Bug 221. Two loops that named none asked the same question, and got each other's scores."""
    with sealedsum.local_cluster(sealedsum.Scoring.layout(), banks=1) as cluster:
        (bank,) = cluster.banks()
        good = sealedsum.Scoring(bank, lambda: ([0, 1], [0.1, 0.9]))
        bad = sealedsum.Scoring(bank, lambda: ([0, 1], [0.9, 0.1]))
        good.prepare()
        bad.prepare()
        with pytest.raises(TypeError, match="model"):
            good.score(1)  # type: ignore[call-arg]
        good.score(1, "default")
        assert bad.score(1, "cards") is None
    assert good.history[1].roc_auc == 1


@pytest.mark.usefixtures("idle_banks")
def test_a_bank_that_misses_a_round_keeps_nobody_waiting_for_its_scores() -> None:
    base = {"base": torch.zeros(4)}
    with sealedsum.local_cluster(base, banks=2, quorum=1, deadline=0.1) as cluster:
        cluster.add_model("scores", sealedsum.Scoring.layout())
        (punctual, late), scores = cluster.banks(), cluster.banks("scores")[1]

        def train_slowly() -> int:
            punctual.submit(base, round=1, weight=1)
            punctual.fetch(1, wait=PATIENCE_S)
            return 1

        scoring = sealedsum.Scoring(scores, lambda: ([0, 1], [0.1, 0.9]))
        SharedBase(late, torch.nn.ParameterDict(base)).run(train_slowly, scoring=scoring, until_round=1)
        assert (scores._last_receipt(), scoring.history) == (1, {})


def scores_of_a_round_with_a_late_update() -> sealedsum.Scores | None:
    """That round waits for the punctual bank, which waits for the scores of the one before."""
    base, held_out = {"base": torch.zeros(4)}, lambda: ([0, 1], [0.1, 0.9])
    with sealedsum.local_cluster(base, banks=2, quorum=1, deadline=0.1) as cluster:
        cluster.add_model("scores", sealedsum.Scoring.layout())
        operator = "--kit", cluster.operator_kit
        command("settings", *operator, "--model=scores", "--quorum=2")
        command("round", "abandon", *operator, "--model=scores", "--round=1", "--reason=x")
        eventually(lambda: cluster.banks("scores")[0].status().open_round == 2)
        command("settings", *operator, "--deadline=1h")
        (punctual, late), model = cluster.banks(), torch.nn.ParameterDict(base)
        waiting, scoring = (
            sealedsum.Scoring(bank, held_out, wait=PATIENCE_S) for bank in cluster.banks("scores")
        )

        def train_slowly() -> int:
            punctual.submit(base, round=1, after=0, start=shared._member.start, weight=1)
            punctual.fetch(1, wait=PATIENCE_S)
            model["base"].data += 1
            return 1

        shared = SharedBase(late, model, max_lag=1)
        waiting.prepare()
        with ThreadPoolExecutor() as pool:
            run = pool.submit(shared.run, train_slowly, scoring=scoring, until_round=2)
            eventually(lambda: late._last_receipt() == 2)
            assert waiting.score(1, "default") is None
            waiting.prepare()
            punctual.submit(base, round=2, after=1, weight=1)
            run.result()  # It waits for no scores, since the others may not be coming to that sum.
        assert cluster.banks("scores")[1]._last_receipt() == 3
        return waiting.score(2, "default")


def test_a_bank_whose_late_update_enters_the_next_round_keeps_nobody_waiting_for_its_scores() -> None:
    """Bug 530."""
    scores_of_a_round_with_a_late_update()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the rest of bug 530")
def test_a_round_with_a_late_update_has_scores() -> None:
    if scores_of_a_round_with_a_late_update() is None:
        pytest.fail("every bank is in the round, and it has no scores")


def test_training_goes_on_if_the_model_of_the_scores_is_removed() -> None:
    with sealedsum.local_cluster({"base": torch.zeros(4)}, banks=1) as cluster:
        cluster.add_model("scores", sealedsum.Scoring.layout())
        scoring = sealedsum.Scoring(cluster.banks("scores")[0], lambda: ([0, 1], [0.1, 0.9]))
        scoring.prepare()
        command("model", "remove", "--kit", cluster.operator_kit, "scores", "--yes")
        eventually(lambda: scoring.score(1, "default") is None)
