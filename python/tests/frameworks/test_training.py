"""Whole trainings: unattended, from pinned weights, with FedAdam and with FedProx."""

import subprocess
import sys
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn

import sealedsum
from sealedsum import FedAdam
from sealedsum import torch as sealedsum_torch
from sealedsum.torch import SharedBase, proximal_term, shared_tensors
from support import PATIENCE_S, assert_close, command, eventually, stopped


def make_model(seed: int) -> nn.Module:
    torch.manual_seed(seed)
    return nn.Sequential(OrderedDict(base=nn.Linear(8, 16), head=nn.Linear(16, 1)))


def base_of(model: nn.Module) -> dict[str, np.ndarray]:
    return {name: tensor.numpy() for name, tensor in shared_tensors(model, "base").items()}


COUNTER = """
import sys, torch, sealedsum
from sealedsum.torch import SharedBase

model = torch.nn.ParameterDict({"base": torch.zeros(4), "head": torch.zeros(())})

@torch.no_grad()
def train():
    model["base"] += 0.125
    model["head"] += 1
    return 1

def after_round(result):
    print(result.manifest.round, flush=True)
    input()

bank = sealedsum.Bank(sys.argv[1], retry_for=0.5)
SharedBase(bank, model, shared="base").run(train, after_round=after_round, until_round=4)
print(model["head"].item())
"""


def test_one_call_rides_out_an_outage_and_a_kill(tmp_path: Path) -> None:
    log = tmp_path / "log"
    with sealedsum.local_cluster({"base": np.zeros(4)}, banks=1) as cluster, log.open("w") as errors:
        program = [sys.executable, "-c", COUNTER, str(cluster.kits[0])]
        with subprocess.Popen(
            program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors, text=True
        ) as bank:
            assert bank.stdin is not None and bank.stdout is not None
            try:
                assert bank.stdout.readline() == "1\n"
                with stopped(cluster):
                    print(file=bank.stdin, flush=True)
                    eventually(lambda: "is waiting for the cluster" in log.read_text())
                assert bank.stdout.readline() == "2\n"
            finally:
                bank.kill()
        # The kill cut after_round short, so what it did to the head was not saved, and it is called again.
        assert subprocess.check_output(program, input="\n" * 3, text=True).split() == ["2", "3", "4", "4.0"]
        assert_close(cluster.banks()[0].fetch().tensors, {"base": np.full(4, 0.5)})


@pytest.mark.usefixtures("idle_banks")
def test_a_suspended_bank_waits_and_says_why(
    caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(sealedsum_torch, "LOCKED_OUT_PAUSE_S", 0.1)
    model = make_model(0)
    options = {"banks": 2, "quorum": 1, "deadline": 0.1}
    with ThreadPoolExecutor() as pool, sealedsum.local_cluster(base_of(model), **options) as cluster:  # type: ignore[arg-type]
        bank = cluster.banks()[0]
        operator = ["--kit", cluster.operator_kit]
        # A change of the roster counts from the next round.
        command("bank", "suspend", *operator, bank.name)
        command("round", "abandon", *operator, "--round", 1, "--reason", "a test")
        running = pool.submit(SharedBase(bank, model, shared="base").run, lambda: 1, until_round=1)
        eventually(lambda: running.done() or "is left out until" in caplog.text)
        command("bank", "enrol", *operator, "--cap", 10, bank.name)
        command("round", "abandon", *operator, "--round", 2, "--reason", "a test")
        running.result(PATIENCE_S)
    assert "is left out until" in caplog.text


@pytest.mark.usefixtures("idle_banks")
def test_a_slow_bank_is_told_that_it_is_left_out(caplog: pytest.LogCaptureFixture) -> None:
    models = [make_model(0), make_model(0)]
    with sealedsum.local_cluster(base_of(models[0]), banks=2, quorum=1, deadline=0.1) as cluster:
        fast, slow = (SharedBase(b, m, shared="base") for b, m in zip(cluster.banks(), models, strict=True))
        slow.run(lambda: fast.exchange(weight=1).manifest.total_weight, until_round=3)
    assert caplog.text.count("bank-0002 is left out") == 3
    assert "round 3 published before the update was ready" in caplog.text


@pytest.mark.usefixtures("idle_banks")
def test_banks_start_from_a_file_or_a_seed_that_has_the_pinned_digest(tmp_path: Path) -> None:
    models, source = [make_model(seed) for seed in range(3)], base_of(make_model(1))
    safetensors.numpy.save_file(source, file := tmp_path / "initial.safetensors")
    safetensors.numpy.save_file(base_of(models[0]), other := tmp_path / "other.safetensors")
    digest = sealedsum.digest_of(source)
    with sealedsum.local_cluster(source, initial_digest=digest) as cluster, ThreadPoolExecutor(3) as pool:
        bases = [SharedBase(b, m, shared="base") for b, m in zip(cluster.banks(), models, strict=True)]
        for initial in (None, other):
            with pytest.raises(sealedsum.BadUpdate, match=f"must start from {digest}"):
                bases[0].catch_up(initial=initial)
        with pytest.raises(sealedsum.BadUpdate, match=f"must start from {digest}"):
            bases[0].exchange(weight=1)
        files = [file, None, file]
        list(pool.map(lambda base, file: base.run(lambda: 1, until_round=1, initial=file), bases, files))
        # Once a round has published, the initial weights no longer matter.
        assert bases[0].catch_up(initial=other)
    assert_close(base_of(models[0]), source)
    np.testing.assert_equal(base_of(models[0]), base_of(models[2]))


def test_fedadam_is_the_papers_and_a_bank_that_was_away_needs_one_download() -> None:
    adam, models = FedAdam(lr=0.05, tau=1e-2), [make_model(0) for _ in range(2)]
    x = models[0].state_dict()["base.weight"].double()
    mean, square = torch.zeros_like(x), torch.zeros_like(x)
    layout = FedAdam.layout(base_of(models[0]))
    options = {"banks": 2, "quorum": 1, "deadline": 0.1, "tolerance": 1e-5, "retain_rounds": 2}
    with sealedsum.local_cluster(layout, **options) as cluster:  # type: ignore[arg-type]
        banks = cluster.banks()
        with pytest.raises(sealedsum.BadRequest, match="trains with FedAdam"):
            SharedBase(banks[0], models[0], shared="base")
        bases = [SharedBase(b, m, shared="base", optimizer=adam) for b, m in zip(banks, models, strict=True)]
        for turn in (0, 0, 0, 0, 1, 1, 0):
            bases[turn].catch_up()
            change = 0.02 * torch.randn(x.shape)
            models[turn].state_dict()["base.weight"] += change
            bases[turn].exchange(weight=1)
            mean, square = 0.9 * mean + 0.1 * change, 0.99 * square + 0.01 * change**2
            x += 0.05 * mean / (square.sqrt() + 1e-2)
        bases[1].catch_up()
    np.testing.assert_allclose(base_of(models[0])["base.weight"], x, rtol=0, atol=1e-3)
    np.testing.assert_equal(base_of(models[0]), base_of(models[1]))


def test_fedprox_pulls_only_the_base_back() -> None:
    model = make_model(0)
    penalty = proximal_term(model, 0.1, shared="base")
    assert penalty().item() == 0
    for tensor in model.state_dict().values():
        tensor += 2
    torch.autograd.backward(penalty())
    gradient = model.get_parameter("base.weight").grad
    torch.testing.assert_close(gradient, torch.full((16, 8), 0.1 * 2))
    assert model.get_parameter("head.weight").grad is None


@pytest.mark.usefixtures("idle_banks")
def test_a_running_loop_misses_no_round_to_a_renewal_and_a_new_key(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    models, letters = [make_model(0), make_model(0)], tmp_path / "letters"
    with sealedsum.local_cluster(base_of(models[0]), banks=2) as cluster, ThreadPoolExecutor() as pool:
        receipts = []

        def after_round(result: sealedsum_torch.Exchange) -> None:
            receipts.append(result.receipt is not None)
            if words := {1: ("cert", "renew"), 2: ("key", "rotate")}.get(result.manifest.round):
                command(*words, "--authority", cluster.dir / "authority", "--out", letters)
                command("publish", "--kit", cluster.operator_kit, letters)

        first, second = (
            SharedBase(b, m, shared="base") for b, m in zip(cluster.banks(), models, strict=True)
        )
        other = pool.submit(second.run, lambda: 1, until_round=5)
        first.run(lambda: 1, after_round=after_round, until_round=5)
        other.result(PATIENCE_S)
        assert [len(list((kit / "keys").iterdir())) for kit in cluster.kits] == [2, 2]
    assert receipts == [True] * 5
    assert "left out" not in caplog.text
