"""Personalization, against real clusters."""

import copy
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from threading import Thread

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum.torch import Exchange, SharedBase, shared_tensors
from support import PATIENCE_S, assert_close, average, command, eventually


def make_model(seed: int) -> nn.Module:
    torch.manual_seed(seed)
    base = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.ReLU())
    model = nn.Sequential(OrderedDict(base=base, base_head=nn.Linear(16, 1)))
    for _ in range(seed):
        model(torch.randn(32, 8))  # moves the statistics, and counts batches
    return model


def copy_of(model: nn.Module, part: str = "base") -> dict[str, np.ndarray]:
    return {name: tensor.double().numpy() for name, tensor in shared_tensors(model, part).items()}


def trained_from_a_common_start(bank: sealedsum.Bank, model: nn.Module) -> SharedBase:
    trained = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    model.load_state_dict(make_model(9).state_dict())
    shared = SharedBase(bank, model, shared="base")
    assert shared.catch_up() is None
    model.load_state_dict(trained)
    return shared


def test_one_call_averages_the_base_and_spares_the_rest() -> None:
    dtypes, weights = [torch.float32, torch.float16, torch.bfloat16], [5, 300, 70]
    models = [make_model(seed).to(dtype) for seed, dtype in enumerate(dtypes, start=1)]
    expected = average([copy_of(model) for model in models], weights)
    heads = [copy_of(model, "base_head") for model in models]
    parameters = [list(model.parameters()) for model in models]
    with sealedsum.local_cluster(expected, banks=3) as cluster, ThreadPoolExecutor(3) as pool:
        bases = list(map(trained_from_a_common_start, cluster.banks(), models))
        results = list(pool.map(lambda base, weight: base.exchange(weight=weight), bases, weights))

    assert [result.receipt and result.receipt.weight for result in results] == weights
    assert_close(copy_of(models[0]), expected)
    for i, (model, dtype) in enumerate(zip(models, dtypes, strict=True)):
        for name, tensor in shared_tensors(models[0], "base").items():
            assert torch.equal(model.state_dict()[name], tensor.to(dtype))
        np.testing.assert_equal(copy_of(model, "base_head"), heads[i])
        assert model.state_dict()["base.1.num_batches_tracked"] == i + 1
        assert all(
            a is b and a.dtype == dtype for a, b in zip(model.parameters(), parameters[i], strict=True)
        )


@pytest.mark.usefixtures("idle_banks")
def test_a_decrypted_upload_holds_nothing_private() -> None:
    """The aggregate of a round with one bank in it is that bank's upload, which a second bank decrypts."""
    model = make_model(1)
    for private in ("base_head.weight", "base.0.bias", "base.1.running_var"):
        model.state_dict()[private].fill_(7)
    base = {name: array for name, array in copy_of(model).items() if name != "base.0.bias"}
    with sealedsum.local_cluster(base, banks=2, quorum=1, deadline=0.1) as cluster:
        owner, spy = cluster.banks()
        SharedBase(owner, model, shared="base", private="base.0.bias").exchange(weight=1)
        upload = spy.fetch(1)
    assert list(upload.manifest.banks) == [owner.name]
    assert_close(upload.tensors, base)
    assert max(np.abs(array).max() for array in upload.tensors.values()) < 2


@pytest.mark.usefixtures("idle_banks")
def test_banks_that_miss_rounds_or_join_late_catch_up() -> None:
    models = [make_model(seed) for seed in range(3)]
    with sealedsum.local_cluster(copy_of(models[0]), banks=3, quorum=1, deadline=0.1) as cluster:
        steady, slow, late = map(trained_from_a_common_start, cluster.banks(), models)
        for round in (1, 2):
            assert steady.exchange(weight=1).manifest.round == round

        missed = slow.exchange(weight=1)
        assert (missed.receipt, missed.manifest.round, slow.round) == (None, 2, 2)
        np.testing.assert_equal(copy_of(models[1]), copy_of(models[0]))
        assert list(slow.exchange(weight=1).manifest.banks) == [slow.bank.name]

        assert late.catch_up() is not None
        np.testing.assert_equal(copy_of(models[2]), copy_of(models[1]))
        assert late.exchange(weight=1).receipt is not None

        lenient = SharedBase(steady.bank, models[0], shared="base", round=steady.round, max_lag=2)
        assert lenient.exchange(weight=1).manifest.banks == {steady.bank.name: 1}


def test_an_exchange_survives_a_timeout_and_an_abandoned_round() -> None:
    models = [make_model(1), make_model(2)]
    expected = average([copy_of(model) for model in models], [1, 1])
    with ThreadPoolExecutor() as pool, sealedsum.local_cluster(expected, banks=2) as cluster:
        first, second = map(trained_from_a_common_start, cluster.banks(), models)
        with pytest.raises(sealedsum.NotPublished):
            first.exchange(weight=1, wait=0)
        np.testing.assert_equal(copy_of(models[0]), copy_of(make_model(1)))

        again = pool.submit(first.exchange, weight=1, wait=PATIENCE_S)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "a test")
        assert again.result().receipt is None  # That update may be in a sum, so the bank trains on.
        next(models[0].base.parameters()).data += 0.125  # type: ignore[union-attr]
        expected = average([copy_of(model) for model in models], [1, 1])
        again = pool.submit(first.exchange, weight=1, wait=PATIENCE_S)
        second.exchange(weight=1)
        receipt = again.result().receipt
    assert receipt is not None
    assert receipt.round == 2
    assert_close(copy_of(models[0]), expected)


def test_a_value_beyond_the_bound_is_an_error_unless_clipped() -> None:
    model = make_model(1)
    model.state_dict()["base.1.weight"][3] = 40
    with sealedsum.local_cluster(copy_of(model), banks=1, bound=8) as cluster:
        (bank,) = cluster.banks()
        with pytest.raises(sealedsum.BadUpdate, match=r'"base.1.weight" has 40 at \[3\]'):
            SharedBase(bank, model, shared="base").exchange(weight=1)
        with pytest.raises(sealedsum.BadUpdate, match=r'"base_head.weight" is not in'):
            SharedBase(bank, model, shared="*")
        with pytest.raises(sealedsum.BadUpdate, match=r'"base.0.bias" .* is not marked as shared'):
            SharedBase(bank, model, shared="base", private="*.bias")
        shared = SharedBase(bank, model := make_model(1), shared="base", clip=True)
        model.state_dict()["base.1.weight"][3] = 40
        shared.exchange(weight=1)
    assert model.state_dict()["base.1.weight"][3].item() == pytest.approx(8, abs=1e-3)


def test_marking_mistakes_are_refused() -> None:
    with pytest.raises(sealedsum.BadRequest, match='"haed" matches no tensor'):
        shared_tensors(make_model(1), "*", private="haed")
    embedding, head = nn.Embedding(4, 4), nn.Linear(4, 4)
    head.weight = embedding.weight
    with pytest.raises(sealedsum.BadUpdate, match=r'private "1.weight" is tied to shared "0.weight"'):
        shared_tensors(nn.Sequential(embedding, head), "0", private="1")


@pytest.mark.filterwarnings("ignore:.*(fork|worker processes).*")
def test_forked_data_loaders() -> None:
    model = make_model(1)
    data = torch.utils.data.TensorDataset(torch.randn(64, 8))
    loader = torch.utils.data.DataLoader(
        data, batch_size=16, num_workers=2, multiprocessing_context="fork", persistent_workers=True
    )
    with sealedsum.local_cluster(copy_of(model), banks=1) as cluster:
        base = SharedBase(cluster.banks()[0], model, shared="base")
        for (batch,) in loader:
            model(batch)
            base.exchange(weight=len(batch))
    assert base.round == 4


@pytest.mark.usefixtures("idle_banks")
def test_run_sits_out_a_round_whose_update_the_holders_reject(caplog: pytest.LogCaptureFixture) -> None:
    torch.manual_seed(0)
    models = [nn.Sequential(OrderedDict(base=nn.Sequential(nn.Linear(64, 64)))) for _ in range(2)]
    models[1].load_state_dict(models[0].state_dict())
    with sealedsum.local_cluster(
        copy_of(models[0]), banks=2, quorum=1, deadline=0.1, holders=4, norm_limit=20
    ) as cluster:
        rejected, other = (
            SharedBase(b, m, shared="base") for b, m in zip(cluster.banks(), models, strict=True)
        )
        results: list[Exchange] = []

        def train() -> int:
            if not results:
                models[0].state_dict()["base.0.weight"].fill_(7)  # Its norm is 448.
            return 1

        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(rejected.run, train, after_round=results.append, until_round=2)
            eventually(lambda: "sits out round 1" in caplog.text or running.done())
            other.exchange(weight=1)
            running.result(PATIENCE_S)

    assert [(result.manifest.round, result.receipt is not None) for result in results] == [
        (1, False),
        (2, True),
    ]
    assert_close(copy_of(models[0]), copy_of(models[1]))


def test_with_key_holders_run_trains_on_after_an_abandoned_round(caplog: pytest.LogCaptureFixture) -> None:
    models = [nn.Linear(4, 4, bias=False) for _ in range(3)]
    results: list[Exchange] = []

    def run(bank: sealedsum.Bank, model: nn.Linear) -> None:
        def train() -> int:
            model.weight.data += 1  # From the same base, this would give the same update again.
            return 1

        nn.init.zeros_(model.weight)
        SharedBase(bank, model, shared="*").run(train, after_round=results.append, until_round=3)

    with sealedsum.local_cluster(shared_tensors(models[0], "*"), banks=3, holders=4) as cluster:
        banks = cluster.banks()
        threads = [Thread(target=run, args=pair, daemon=True) for pair in zip(banks, models, strict=True)]
        for thread in threads[:2]:
            thread.start()
        eventually(lambda: banks[2].status().receipts == 2)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "a pretext")
        threads[2].start()
        eventually(lambda: len(results) == 6 or "until somebody mends this" in caplog.text)

    assert sorted(result.manifest.round for result in results) == [2, 2, 2, 3, 3, 3]
    for model in models:
        np.testing.assert_allclose(model.weight.data, (2 + 2 + 1) / 3 + 1, atol=1e-4)


def test_with_key_holders_a_restarted_bank_trains_on_from_its_last_update() -> None:
    restarted = copy.deepcopy(first := nn.Linear(4, 4, bias=False))
    with sealedsum.local_cluster(shared_tensors(first, "*"), banks=3, holders=4) as cluster:
        bank = cluster.banks()[0]
        shared = SharedBase(bank, first, shared="*")
        first.weight.data += 0.125
        with pytest.raises(sealedsum.NotPublished):
            shared.exchange(weight=1, wait=0)
        command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "a pretext")
        base = SharedBase(bank, restarted, shared="*")
        assert base.catch_up() is None
        assert torch.equal(restarted.weight, first.weight)
        result = base.exchange(weight=1, wait=PATIENCE_S)  # It has not trained, so this is the same update.
        assert (result.manifest.round, result.receipt, bank.status().receipts) == (0, None, 0)


@pytest.mark.parametrize("missed", [1, 2])
@pytest.mark.usefixtures("idle_banks")
def test_a_late_update_goes_to_the_last_round_and_to_none_after_it(missed: int) -> None:
    """Nobody else would join a later round. Here it would publish, so that the test cannot hang."""
    model = make_model(0)
    base = copy_of(model)
    with sealedsum.local_cluster(base, banks=2, quorum=1, deadline=0.1) as cluster:
        steady, slow = cluster.banks()

        def publish(round: int) -> None:
            steady.submit(base, round=round, no_base=True, weight=1, wait=PATIENCE_S)
            steady.fetch(round, wait=PATIENCE_S)

        def train() -> int:
            for round in range(2, 2 + missed):
                publish(round)
            return 1

        publish(1)
        shared = SharedBase(slow, model, shared="base", max_lag=2)
        shared.run(train, until_round=3)
        assert shared.round == slow.status().latest_published == 3
        assert (slow.name in slow.fetch(3).manifest.banks) == (missed == 1)
