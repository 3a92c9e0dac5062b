"""Jobs of trees: who is in them, what they refuse, and how they go on after a restart."""

import itertools
import shutil
import threading
import time
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

import sealedsum
from played_cluster import Crash, PlayedCluster, at_each, train_together
from sealedsum import BadRequest, BadUpdate, Forbidden, Incompatible, MissingBanks, MixedQuestions, Terms
from sealedsum._waiting import Deadline
from sealedsum.trees import train
from sealedsum.trees._boosting import Trainer
from sealedsum.trees._rounds import SIGN_CELLS
from support import eventually

PARAMS = {
    "objective": "binary:logistic",
    "max_depth": 3,
    "subsample": 0.8,
    "colsample_bytree": 0.8,
    "nthread": 1,
}
QUIET = {"progress": False, "wait": 300}


def rows(seed, count=500):
    random = np.random.default_rng(seed)
    x = pd.DataFrame(random.normal(size=(count, 3)), columns=["amount", "age", "hour"])
    x["shop"] = pd.Categorical.from_codes(random.integers(0, 5, count), list("vwxyz"))
    return x, x.amount + x.age * x.hour + random.normal(size=count) > 1


def usual(bank, number, **options):
    options = QUIET | {"job": "cards", "num_boost_round": 12, "valid": rows(100 + number)} | options
    return bytes(train(bank, PARAMS, *rows(number), **options).save_raw())


def crash_at(bank, *calls, then=lambda: None):
    count = itertools.count()

    def before(call, round):
        if next(count) in calls:
            then()
            raise Crash

    bank.before = before


def state_of(bank):
    return bank.checkpoint.with_suffix(".trees")


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    """The model of an undisturbed job, and how many rounds that took."""
    cluster = PlayedCluster(tmp_path_factory.mktemp("undisturbed"), 3)
    first, *others = at_each(cluster.banks, usual)
    assert isinstance(first, bytes) and others == [first, first]
    return first, cluster.open - 1


def test_a_tree_costs_one_round(expected):
    assert expected[1] <= 12 + 3 + 13


def test_a_restart_before_any_submit_or_fetch_gives_the_same_model(tmp_path, expected):
    for call in range(2 * expected[1]):
        cluster = PlayedCluster(tmp_path / str(call), 3)
        crash_at(cluster.banks[call % 3], call)
        assert at_each(cluster.banks, usual) == [expected[0]] * 3, call
        assert cluster.open - 1 <= expected[1] + 16


@pytest.mark.parametrize("seed", range(6))
def test_restarts_of_all_members_in_rounds_that_do_not_wait_give_the_same_model(tmp_path, expected, seed):
    cluster, random = PlayedCluster(tmp_path, 5, quorum=2, deadline=0.02), np.random.default_rng(seed)
    members = cluster.banks[:3]
    for bank in members:
        crash_at(bank, *random.integers(0, 90, 2), then=lambda: time.sleep(0.1))
    names = [bank.name for bank in members]
    assert at_each(members, lambda bank, i: usual(bank, i, members=names)) == [expected[0]] * 3


@pytest.mark.parametrize("harm", ["lost", "damaged"])
def test_a_bank_whose_checkpoints_are_gone_gets_the_same_model(tmp_path, expected, harm):
    cluster = PlayedCluster(tmp_path, 3)
    folder = state_of(cluster.banks[1])

    def spoil():
        files = list(folder.glob("*/*.npz"))
        assert len(files) == 2
        for file in files:
            content = bytearray(file.read_bytes())
            content[len(content) // 2] ^= 1
            file.write_bytes(content)
        if harm == "lost":
            shutil.rmtree(folder)

    crash_at(cluster.banks[1], 46, then=spoil)
    assert at_each(cluster.banks, usual) == [expected[0]] * 3


def test_a_bank_that_has_lost_its_folder_cannot_come_back_with_other_rows(tmp_path, expected):
    cluster, seeds = PlayedCluster(tmp_path, 3), [0, 1, 2]
    crash_at(
        cluster.banks[1], 30, then=lambda: (shutil.rmtree(state_of(cluster.banks[1])), seeds.insert(1, 7))
    )
    for error in at_each(cluster.banks, lambda bank, i: usual(bank, seeds[i])):
        assert isinstance(error, BadUpdate) and "now has other rows" in str(error)
    assert at_each(cluster.banks, usual) == [expected[0]] * 3


def test_a_finished_job_gives_its_model_again_but_not_for_another_call(tmp_path, expected):
    cluster = PlayedCluster(tmp_path, 3)
    at_each(cluster.banks, usual)
    bank, rounds = cluster.banks[0], cluster.open
    assert usual(bank, 0) == expected[0]
    with pytest.raises(BadUpdate, match="began with other rows"):
        usual(bank, 1)
    with pytest.raises(BadRequest, match="began with other num_boost_round"):
        usual(bank, 0, num_boost_round=13)
    assert cluster.open == rounds and not cluster.entries


@pytest.mark.parametrize("quorum", [2, 3])
def test_a_member_that_is_away_is_named_and_another_job_can_run_before_it_goes_on(
    tmp_path, expected, quorum, caplog, monkeypatch
):
    monkeypatch.setattr("sealedsum.trees._rounds.FIRST_REMINDER_S", 0.1)
    monkeypatch.setattr("sealedsum.trees._rounds.REMIND_EVERY_S", 0.1)
    cluster = PlayedCluster(tmp_path, 3, quorum=quorum)

    def leave(progress):
        if progress.rounds == 8:
            # The others' patience ends only once both are in a round that lacks this bank.
            left_at = cluster.open
            eventually(lambda: len(cluster.entries) == 2 or cluster.open > left_at)
            caplog.clear()
            eventually(
                lambda: all(f'{n}: job "cards" is waiting for bank-0003.' in caplog.text for n in "12")
            )
            monkeypatch.setattr(Deadline, "left", lambda _: 0)
            raise sealedsum.SealedSumError("it has left")

    results = at_each(cluster.banks, lambda bank, i: usual(bank, i, progress=i == 2 and leave))
    for error in results[:2]:
        assert isinstance(error, MissingBanks) and 'job "cards" is waiting for bank-0003.' in str(error)
    monkeypatch.undo()
    trials = at_each(cluster.banks, lambda bank, i: usual(bank, i, job="a/trial", num_boost_round=2))
    assert isinstance(trials[0], bytes) and trials == [trials[0]] * 3
    assert at_each(cluster.banks, usual) == [expected[0]] * 3


def test_a_restart_of_a_member_waits_for_no_other_bank(tmp_path, expected):
    cluster = PlayedCluster(tmp_path, 4, quorum=3, deadline=100_000)
    *members, other = cluster.banks
    other.seen = time.monotonic()
    crash_at(members[1], 30)
    names = [bank.name for bank in members]
    assert at_each(members, lambda bank, i: usual(bank, i, members=names)) == [expected[0]] * 3


def test_a_job_takes_the_banks_that_come_and_then_keeps_them(tmp_path, expected):
    cluster, has_begun, refused = PlayedCluster(tmp_path, 5, quorum=3), threading.Event(), threading.Event()
    late = cluster.banks[3]

    def let_it_in(progress):
        has_begun.set()
        eventually(
            lambda: refused.is_set() or late.seen > time.monotonic() - 0.5 or late.name in cluster.entries
        )

    def program(bank, number):
        if bank is not late:
            return usual(bank, number, join_for=0, progress=let_it_in)
        has_begun.wait()
        try:
            return usual(bank, number)
        finally:
            refused.set()

    *models, error = at_each(cluster.banks[:4], program)
    assert models == [expected[0]] * 3
    assert isinstance(error, Forbidden) and "bank-0004 is not one of them" in str(error)


@pytest.mark.parametrize("second", ["south", "north"])
def test_the_jobs_of_two_groups_take_turns(tmp_path, expected, monkeypatch, second):
    monkeypatch.setattr("sealedsum.trees._rollcall.QUIET_S", 0.5)
    cluster = PlayedCluster(tmp_path, 6, quorum=3)
    names = [bank.name for bank in cluster.banks]
    groups = [{"job": "north", "members": names[:3]}, {"job": second, "members": names[3:]}]
    assert at_each(cluster.banks, lambda bank, i: usual(bank, i % 3, **groups[i // 3])) == [expected[0]] * 6


@pytest.mark.parametrize("stranger", ["waits for a bank that never comes", "leaves after its hello"])
def test_a_bank_of_another_job_does_not_hold_up_a_job(tmp_path, expected, monkeypatch, stranger):
    monkeypatch.setattr("sealedsum.trees._rollcall.CARDS_WITHIN_S", 1)
    monkeypatch.setattr("sealedsum.trees._rollcall.QUIET_S", 0.5)
    cluster, finished = PlayedCluster(tmp_path, 6, quorum=3), []
    names = [bank.name for bank in cluster.banks]

    def leave(call, round):
        if finished or (stranger == "leaves after its hello" and call == "fetch"):
            raise sealedsum.SealedSumError("it has left")

    def program(bank, number):
        if number == 3:
            return usual(bank, number, job="other", members=names[3:])
        while not cluster.entries and cluster.open == 1:  # The stranger is first.
            time.sleep(0.01)
        return finished.append(usual(bank, number, members=names[:3]))

    cluster.banks[3].before = leave
    assert str(at_each(cluster.banks[:4], program)[3]) == "it has left"
    assert finished == [expected[0]] * 3


def test_the_same_rows_are_in_no_job_with_other_members_unless_all_allow_it(tmp_path):
    cluster = PlayedCluster(tmp_path, 4, quorum=3)
    names = [bank.name for bank in cluster.banks]
    at_each(cluster.banks, lambda bank, i: usual(bank, i, num_boost_round=1, members=names))

    def without_one(allow):
        options = {"job": "fewer", "num_boost_round": 1, "members": names[:3]}
        return at_each(cluster.banks[:3], lambda bank, i: usual(bank, i, other_members=allow[i], **options))

    errors = without_one([True, True, False])
    assert all(isinstance(error, Terms) for error in errors)
    assert "the rows of bank-0003" in str(errors[0]) and "by bank-0004" in str(errors[2])
    assert all(isinstance(model, bytes) for model in without_one([True] * 3))


@pytest.mark.parametrize(("seed", "held_out"), [(200, 100), (100, 300), (200, 0)])
def test_validation_rows_are_in_no_job_with_other_members_either(tmp_path, seed, held_out):
    banks = PlayedCluster(tmp_path, 4, quorum=3).banks
    names = [bank.name for bank in banks]
    at_each(banks, lambda bank, i: usual(bank, i, num_boost_round=1, members=names))

    def next_month(bank, i):
        sets = [rows(one + i, 500 if one <= 100 else 400 + one) for one in (seed, held_out)]
        return train(bank, PARAMS, *sets[0], "next", 1, valid=sets[1], members=names[:3], **QUIET)

    assert all(isinstance(error, Terms) for error in at_each(banks[:3], next_month))


def test_of_two_jobs_side_by_side_with_other_members_the_later_is_refused(tmp_path):
    first, second = (PlayedCluster(tmp_path, 4, quorum=3, deadline=0.05) for _ in range(2))
    for bank in second.banks:
        bank.checkpoint = bank.checkpoint.with_stem("second")
    names, finished = [bank.name for bank in first.banks], []

    def program(bank, i):
        if i >= 4:  # The others are waiting for the fourth bank.
            eventually(lambda: first.open > 1)
            return finished.append(usual(bank, i - 4, num_boost_round=1, members=names[:3]))
        if i == 3:
            eventually(lambda: len(finished) == 3)
        return usual(bank, i, job="all four", num_boost_round=1, members=names)

    assert all(isinstance(error, Terms) for error in at_each(first.banks + second.banks[:3], program)[:4])


@pytest.mark.parametrize("late", [False, True])
def test_jobs_that_share_a_bank_take_turns(tmp_path, expected, monkeypatch, late):
    monkeypatch.setattr("sealedsum.trees._rollcall.QUIET_S", 0.2)
    cluster = PlayedCluster(tmp_path, 5, quorum=3, deadline=0.3)
    names = [bank.name for bank in cluster.banks]
    jobs = {"wires": names[2:], "cards": names[:3]}

    def program(bank, i):
        eventually(lambda: not late or i < 3 or cluster.open > 4)
        options = {"other_members": True, "num_boost_round": 2}
        return [usual(bank, i, job=job, members=of, **options) for job, of in jobs.items() if bank.name in of]

    one, two, (wires, cards), four, five = at_each(cluster.banks, program)
    assert one == two == [cards] and four == five == [wires]


@pytest.mark.parametrize("seed", range(3))
def test_jobs_with_random_members_and_crashes_all_end(tmp_path, monkeypatch, seed):
    monkeypatch.setattr("sealedsum.trees._rollcall.QUIET_S", 0.3)
    banks, random = PlayedCluster(tmp_path, 6, quorum=3, deadline=0.3).banks, np.random.default_rng(seed)
    names = [bank.name for bank in banks]
    jobs = {job: random.choice(names, random.integers(3, 5), replace=False).tolist() for job in "abc"}
    for bank in banks:
        crash_at(bank, *random.integers(0, 150, random.integers(2)))

    def program(bank, i):
        options = {"other_members": True, "num_boost_round": 3}
        return {
            job: usual(bank, i, job=job, members=of, **options) for job, of in jobs.items() if bank.name in of
        }

    models = at_each(banks, program)
    assert all(len({models[names.index(name)][job] for name in of}) == 1 for job, of in jobs.items())


def test_a_bank_that_names_no_members_waits_for_a_quorum_of_its_own_job(tmp_path, expected, monkeypatch):
    monkeypatch.setattr("sealedsum.trees._rollcall.QUIET_S", 0.2)
    cluster = PlayedCluster(tmp_path, 6, quorum=3, deadline=0.3)
    names = [bank.name for bank in cluster.banks]

    def program(bank, i):
        eventually(lambda: i in (0, 3, 4) or cluster.open > 4)
        return usual(bank, i % 3, **({"join_for": 0} if i < 3 else {"job": "named", "members": names[3:]}))

    assert at_each(cluster.banks, program) == [expected[0]] * 6


def test_banks_that_call_two_jobs_in_opposite_orders_are_told(tmp_path, monkeypatch):
    monkeypatch.setattr("sealedsum.trees._rollcall.QUIET_S", 0.5)
    monkeypatch.setattr("sealedsum.trees._rounds.FIRST_REMINDER_S", 0.5)
    monkeypatch.setattr("sealedsum.trees._rounds.REMIND_EVERY_S", 0.5)
    banks, errors = PlayedCluster(tmp_path, 4, quorum=3, deadline=0.3).banks, []
    names = [bank.name for bank in banks]
    jobs = [{"job": "cards", "members": names[:3]}, {"job": "wires", "members": names[1:]}]

    def leave(call, round):
        if len(errors) >= 3:
            raise sealedsum.SealedSumError("it has left")

    def program(bank, i):
        errors.extend(at_each([bank], lambda *_: usual(bank, i, **jobs[i // 2])))

    banks[3].before = leave
    at_each(banks, program)
    assert all(isinstance(one, MixedQuestions) and "job at bank-0003" in str(one) for one in errors[:3])


def test_a_late_bank_is_refused_without_a_call_to_the_members_even_after_their_job(tmp_path, expected):
    cluster, errors = PlayedCluster(tmp_path, 4, quorum=3), []
    *members, late = cluster.banks
    late.before = lambda call, round: call == "fetch" or pytest.fail("it has interrupted the job")

    def call_late(progress=None):
        errors.extend(at_each([late], usual))

    names = [bank.name for bank in members]
    models = at_each(members, lambda bank, i: usual(bank, i, members=names, progress=i == 0 and call_late))
    call_late()
    assert models == [expected[0]] * 3 and [type(error) for error in errors] == [Forbidden] * 13


def test_a_stranger_that_keeps_interrupting_undoes_no_step(tmp_path, expected, monkeypatch):
    cluster, intrusions = PlayedCluster(tmp_path, 4, quorum=3), []
    *members, stranger = cluster.banks

    steps, step = {}, Trainer.step

    def note(trainer, sums):
        steps.setdefault(sums.place, []).append(trainer.model.step)
        step(trainer, sums)

    monkeypatch.setattr(Trainer, "step", note)

    def intrude(manifest, sent):
        if manifest.round >= 14 and manifest.round % 8 == 0 and len(intrusions) < 30:
            intrusions.append(manifest.round)
            cluster.entries[stranger.name] = "hello", np.zeros(cluster.cells, np.int64)
            cluster.notes[stranger.name] = None

    cluster.watch, names = intrude, [bank.name for bank in members]
    assert at_each(members, lambda bank, i: usual(bank, i, members=names)) == [expected[0]] * 3
    assert 3 <= len(intrusions) < 30
    for own in steps.values():  # Only a step that was interrupted is begun again.
        assert own == sorted(own) and 2 <= len(own) - len(set(own)) <= len(intrusions)


def test_an_outsider_sees_nothing_that_depends_on_the_settings(tmp_path, monkeypatch):
    """With the same keys at the roll call, two jobs must look alike, but for cells that are random."""
    monkeypatch.setattr(X25519PrivateKey, "generate", lambda: X25519PrivateKey.from_private_bytes(bytes(32)))

    def rounds(name, **options):
        cluster, seen = PlayedCluster(tmp_path / name, 3), []
        cluster.watch = lambda manifest, sent: seen.append(sum(sent.values()))
        at_each(cluster.banks, lambda bank, i: usual(bank, i, num_boost_round=2, **options))
        return seen

    first, again, other = rounds("first"), rounds("again"), rounds("other", noise=2)
    assert all(np.array_equal(one, two) for one, two in zip(first[:2], other[:2], strict=True))
    for one, two in zip(first[3:-1], again[3:-1], strict=True):
        assert (one != two)[:-SIGN_CELLS].all()


def test_a_job_that_0_1_0_finished_gives_its_model_and_another_is_refused_by_name(tmp_path):
    bank, stored = PlayedCluster(tmp_path, 1).banks[0], Path(__file__).with_name("trees-of-52238234")
    shutil.copytree(stored, bank.checkpoint.parent)
    x, params = np.arange(1200.0).reshape(400, 3) ** 2 % 101, {"objective": "binary:logistic", "max_depth": 2}
    options = {"feature_names": list("abc"), "valid": (x, x[:, 0] > 60), "early_stopping_rounds": 2}
    model = train(bank, params, x, x[:, 0] > 60, "finished", 4, **options)
    np.testing.assert_allclose(model.inplace_predict(x), np.load(stored / "predictions.npy"), atol=1e-6)
    renamed = options | {"feature_names": ["a 1", "b 1", "c 1"]}  # As columns with two levels now are.
    assert train(bank, params, x, x[:, 0] > 60, "finished", 4, **renamed).feature_names[0] == "a 1"
    with pytest.raises(Incompatible, match='job "unfinished" was left unfinished'):
        train(bank, params, x, x[:, 0] > 60, "unfinished", 4, **options)


def test_members_that_cannot_make_a_sum_are_refused(tmp_path):
    banks = PlayedCluster(tmp_path, 3).banks
    with pytest.raises(Terms, match=r"has 2 members.*needs 3 banks"):
        usual(banks[0], 0, members=["bank-0001", "bank-0002"])
    for error in at_each(banks, lambda bank, i: usual(bank, i, members=[*(b.name for b in banks), "bnak"])):
        assert isinstance(error, MissingBanks) and "needs bnak" in str(error)


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ({"params": PARAMS | {"learning_rate": 0.1}}, "eta at bank-0002"),
        ({"job": "other"}, "job at bank-0002"),
        ({"valid": rows(9), "noise": 0}, "valid at bank-0002; in noise at bank-0002"),
        ({"x": rows(1)[0][["amount", "hour", "age", "shop"]]}, "columns at bank-0002, first in column"),
        ({"x": rows(1)[0].iloc[:, :3]}, "columns at bank-0002"),
        (
            {"x": np.zeros((500, 4)), "feature_names": ["age", "amount", "hour", "shop"]},
            "columns at bank-0002, first in column 'a",
        ),
        (
            {"x": rows(1)[0].assign(shop=lambda x: x.shop.cat.reorder_categories(list("zyxwv")))},
            "first in the categories of column 'shop'",
        ),
    ],
)
def test_banks_that_differ_are_named_before_any_row_is_summed(tmp_path, monkeypatch, change, named):
    cluster = PlayedCluster(tmp_path, 3)

    def call(bank, number, change):
        x, y = rows(number)
        return train(
            bank, **{"params": PARAMS, "x": x, "y": y, "job": "j", "num_boost_round": 1} | QUIET | change
        )

    with monkeypatch.context() as patch:
        patch.delattr("sealedsum.trees._masks.Sums.add")
        for error in at_each(cluster.banks, lambda bank, i: call(bank, i, change if i == 1 else {})):
            assert isinstance(error, MixedQuestions) and named in str(error)
    same = {"params": PARAMS | {"learning_rate": "0.3", "reg_lambda": 1, "nthread": 2, "tree_method": "hist"}}
    models = at_each(cluster.banks, lambda bank, i: call(bank, i, same if i == 1 else {}).save_raw())
    assert models == [models[0]] * 3 and isinstance(models[0], bytearray)


@pytest.mark.parametrize(
    ("change", "error", "named"),
    [
        ({"params": {"rate_drop": 0.1, "booster": "dart"}}, BadRequest, "support rate_drop, booster='dart'"),
        ({"params": {"objective": "rank:ndcg"}}, BadRequest, "objective='rank:ndcg'"),
        ({"params": {"eval_metric": "auc"}}, BadRequest, "eval_metric='auc'"),
        ({"params": {"max_depth": 0}}, BadRequest, "max_depth must be a whole number from 1 up to 16"),
        ({"params": {"eta": float("nan")}}, BadRequest, "eta must be"),
        ({"params": {"eta": 0.1, "learning_rate": 0.2}}, BadRequest, "eta is given twice"),
        ({"params": {"objective": "multi:softprob"}}, BadRequest, "needs num_class"),
        ({"params": {"scale_pos_weight": 9}}, BadRequest, "scale_pos_weight has no meaning"),
        ({"params": PARAMS | {"base_score": 1}}, BadRequest, "base_score"),
        ({"params": {"monotone_constraints": {"amuont": 1}}}, BadRequest, "'amuont'"),
        ({"params": {"monotone_constraints": {"shop": 1}}}, BadRequest, "categories of 'shop'"),
        ({"early_stopping_rounds": 5}, BadRequest, "needs validation rows"),
        ({"members": "bank-0001"}, BadRequest, "a list of banks' names"),
        ({"job": ""}, BadRequest, "job must be a name"),
        ({"y": np.full(500, 2)}, BadUpdate, "from 0 to 1"),
        ({"y": np.full(500, np.nan)}, BadUpdate, "none missing"),
        ({"y": np.zeros(499)}, BadUpdate, "500 rows"),
        ({"weight": np.full(500, -1)}, BadUpdate, "not negative"),
        ({"x": rows(0)[0].assign(age=np.inf)}, BadUpdate, "'age' has infinity"),
        ({"x": rows(0)[0].assign(age="old")}, BadUpdate, "'age' has the type"),
        ({"x": rows(0)[0].rename(columns={"age": "age[0]"})}, BadUpdate, "XGBoost does not take"),
        ({"x": np.zeros(500)}, BadUpdate, "two axes"),
        ({"x": np.zeros((500, 2))}, BadUpdate, "training rows have no names.*feature_names"),
        ({"x": pd.DataFrame(np.zeros((500, 2)))}, BadUpdate, "training rows have no names"),
        ({"valid": (np.zeros((500, 4)), rows(1)[1])}, BadUpdate, "validation rows have no names"),
        ({"x": np.zeros((500, 2)), "feature_names": ["age"]}, BadUpdate, "must list the 2 columns"),
        ({"x": np.zeros((500, 2)), "feature_names": ["age", "age"]}, BadUpdate, "the same name"),
        ({"feature_names": ["age", "amount", "hour", "shop"]}, BadUpdate, "in their order"),
        ({"valid": (rows(1)[0].iloc[:, ::-1], rows(1)[1])}, BadUpdate, "in the same order"),
    ],
)
def test_a_mistake_is_refused_by_name_before_the_cluster_is_asked(tmp_path, change, error, named):
    cluster, (x, y) = PlayedCluster(tmp_path, 1), rows(0)
    with pytest.raises(error, match=named):
        train(cluster.banks[0], **{"params": PARAMS, "x": x, "y": y, "job": "j"} | change)
    assert cluster.open == 1


def test_progress_is_shown(tmp_path, capsys):
    usual(PlayedCluster(tmp_path, 1).banks[0], 0, progress=True)
    lines = capsys.readouterr().err.splitlines()
    assert lines[0].startswith("bank-0001, cards: round 1 of 12, validation logloss 0.")
    assert "round 12 of 12" in lines[-1]


def test_300_banks_of_which_some_have_no_rows_grow_the_pooled_trees(tmp_path):
    x, y = rows(0, 280)
    params, options = (
        PARAMS | {"subsample": 1, "max_depth": 2, "min_child_weight": 3},
        {"num_boost_round": 2, "noise": 0},
    )
    many = train_together(
        PlayedCluster(tmp_path / "a", 300, bits=34, deadline=5).banks, params, x, y, **options
    )
    one = train_together(PlayedCluster(tmp_path / "b", 1).banks, params, x, y, **options)
    assert np.ptp(one.inplace_predict(x)) > 0.1
    np.testing.assert_allclose(many.inplace_predict(x), one.inplace_predict(x), atol=1e-5)
