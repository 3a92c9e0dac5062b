"""Submitting and fetching, against real clusters."""

import json
import pickle
import re
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pytest
import safetensors.numpy

import sealedsum
from sealedsum import LocalCluster, _progress, errors
from sealedsum._command import flags, run
from sealedsum._last_update import LastUpdate
from sealedsum._site import Options, Task
from sealedsum._tensors import matching
from sealedsum._unmoved import FIRST
from sealedsum._waiting import Deadline
from support import PATIENCE_S, REPOSITORY, assert_close, average, command, eventually, make_base, stopped


@pytest.mark.parametrize("profile", ["compact", "standard"])
def test_rounds_give_the_weighted_average(profile: Literal["compact", "standard"]) -> None:
    weights = [1, 40_000, 1_000_000]
    with sealedsum.local_cluster(make_base(0), banks=3, profile=profile) as cluster:
        banks = cluster.banks()
        for round in (1, 2):
            updates = [make_base(10 * round + i) for i in range(3)]
            for bank, update, weight in zip(banks, updates, weights, strict=True):
                receipt = bank.submit(update, round=round, no_base=True, weight=weight, wait=PATIENCE_S)
                assert (receipt.round, receipt.bank, receipt.weight) == (round, bank.name, weight)
            aggregate = banks[0].fetch(round=round, wait=PATIENCE_S)
            assert aggregate.manifest.banks == {b.name: w for b, w in zip(banks, weights, strict=True)}
            assert aggregate.manifest.total_weight == sum(weights)
            assert_close(aggregate.tensors, average(updates, weights))
        assert banks[1].fetch().manifest.round == banks[1].status().latest_published == 2
        aggregate.tensors["dense.bias"] += 1  # the arrays are the caller's


def test_any_float_type_and_memory_order(cluster: LocalCluster) -> None:
    halves = {name: array.astype(np.float16) for name, array in make_base(1).items()}
    doubles = {name: array.astype(">f8", order="F") for name, array in make_base(2).items()}
    first, second = cluster.banks()
    first.submit(halves, round=1, weight=np.int64(3))  # type: ignore[arg-type]
    second.submit(doubles, round=1, weight=5)
    assert_close(first.fetch(1, wait=PATIENCE_S).tensors, average([halves, doubles], [3, 5]))


def test_bad_updates_name_the_tensor(cluster: LocalCluster) -> None:
    bank, base = cluster.banks()[0], make_base(1)
    cases: list[tuple[dict[str, Any], str]] = [
        ({**base, "dense.bias": np.full(300, 8.5)}, '"dense.bias" has 8.5 .* bound of 8'),
        ({**base, "scale": np.float32("nan")}, '"scale" has NaN'),
        ({**base, "dense.bias": np.zeros(299)}, r'"dense.bias" has shape \(299,\)'),
        ({**base, "dense.bias": np.zeros(300, int)}, '"dense.bias" is not floating-point'),
        ({**base, "head": np.zeros(1)}, '"head" is not in'),
        ({"scale": base["scale"]}, '"dense.bias" .* missing'),
    ]
    for update, message in cases:
        with pytest.raises(sealedsum.BadUpdate, match=message):
            bank.submit(update, round=1, weight=1)
    for weight in (0, 1_000_001):
        with pytest.raises(sealedsum.BadUpdate, match="weight"):
            bank.submit(base, round=1, weight=weight)
    assert bank.status().receipts == 0


def test_clipping_is_asked_for_and_spares_the_callers_arrays(cluster: LocalCluster) -> None:
    update = {name: 5 * array for name, array in make_base(1).items()}
    with pytest.raises(sealedsum.BadUpdate, match='"scale" has \\+Inf'):
        cluster.banks()[0].submit({**update, "scale": np.inf}, round=1, weight=1, clip=True)
    for bank in cluster.banks():
        bank.submit(update, round=1, weight=1, clip=True)
    assert update["dense.weight"].max() > 8
    assert_close(bank.fetch(1, wait=PATIENCE_S).tensors, {n: np.clip(a, -8, 8) for n, a in update.items()})


def test_clipping_says_what_it_changed(cluster: LocalCluster, caplog: pytest.LogCaptureFixture) -> None:
    update = make_base(1)
    update["dense.bias"][:2] = -40, 9
    cluster.banks()[0].submit(update, round=1, after=0, weight=1, clip=True)
    assert caplog.messages == [
        'bank-0001 clipped 2 of the 300 values of "dense.bias" to the bound of 8; the largest was 40'
    ]


def test_running_statistics_are_never_clipped() -> None:
    update = {"norm.running_var": np.full(4, 2440.0)}
    with sealedsum.local_cluster(update, banks=1, bound=8) as cluster:
        for clip in (False, True):
            with pytest.raises(sealedsum.BadUpdate, match="running_var") as refused:
                cluster.banks()[0].submit(update, round=1, weight=1, clip=clip)
            assert "clip the update" not in str(refused.value)


def test_waiting_outlasts_an_outage(cluster: LocalCluster, caplog: pytest.LogCaptureFixture) -> None:
    first, second = (sealedsum.Bank(kit, retry_for=0.1) for kit in cluster.kits)
    with ThreadPoolExecutor() as pool:
        with stopped(cluster):
            calls: list[Future[Any]] = [
                pool.submit(first.submit, make_base(1), round=1, weight=1, wait=PATIENCE_S),
                pool.submit(second.submit, make_base(1), round=1, weight=1, wait=PATIENCE_S),
            ]
            eventually(lambda: caplog.text.count("is waiting") >= 2 or any(call.done() for call in calls))
        for call in calls:
            assert isinstance(call.exception(), sealedsum.Duplicate | None)
    assert_close(first.fetch(1, wait=PATIENCE_S).tensors, make_base(1))


def test_refusals_are_exceptions(cluster: LocalCluster, tmp_path: Path) -> None:
    (first, second), base = cluster.banks(), make_base(1)
    with pytest.raises(sealedsum.BadRequest, match="not a kit"):
        sealedsum.Bank(tmp_path)
    with pytest.raises(sealedsum.Forbidden):
        sealedsum.Bank(cluster.operator_kit)
    with pytest.raises(sealedsum.BadRequest, match="numbered from 1"):
        first.fetch(round=0)
    with pytest.raises(sealedsum.RoundNotOpen):
        first.submit(base, round=2, no_base=True, weight=1)
    with pytest.raises(sealedsum.NotPublished) as early:
        first.fetch()
    assert early.value.retry

    receipt = first.submit(base, round=1, weight=7)
    with pytest.raises(sealedsum.Duplicate) as duplicate:
        first.submit(make_base(2), round=1, weight=8)
    assert pickle.loads(pickle.dumps(duplicate.value)).receipt == receipt

    command("round", "abandon", "--kit", cluster.operator_kit, "--round", 1, "--reason", "a test")
    with pytest.raises(sealedsum.Abandoned):
        second.fetch(round=1)
    command("dev", "down", "--dir", cluster.dir)
    with pytest.raises(sealedsum.Unavailable):
        sealedsum.Bank(first.kit, retry_for=0.1).fetch()


def test_every_code_has_a_class() -> None:
    source = (REPOSITORY / "internal/shared/refusal/refusal.go").read_text()
    assert set(re.findall(r'Code = "(\w+)"', source)) == set(errors.BY_CODE)
    assert all(kind.__name__ in sealedsum.__all__ for kind in errors.BY_CODE.values())


def test_a_bank_can_wait_for_its_round_to_open(cluster: LocalCluster) -> None:
    first, second = cluster.banks()
    with ThreadPoolExecutor() as pool:
        early = pool.submit(first.submit, make_base(1), round=2, no_base=True, weight=1, wait=PATIENCE_S)
        for bank in (first, second):
            bank.submit(make_base(2), round=1, weight=1)
        assert early.result().round == 2


def test_progress(
    cluster: LocalCluster, capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_progress, "QUIET_S", 0)
    sealedsum.Bank(cluster.kits[0]).submit(make_base(1), round=1, weight=1)
    assert re.search(r"bank-0001 uploading: .* MB \(100%\)", capsys.readouterr().err)

    reports = []
    bank = sealedsum.Bank(cluster.kits[1], progress=lambda *report: reports.append(report))
    bank.submit(make_base(2), round=1, weight=1)
    bank.fetch(1, wait=PATIENCE_S)
    assert [activity for activity, done, total in reports if done == total] == ["uploading", "downloading"]
    sealedsum.Bank(cluster.kits[0], progress=False).fetch()
    assert capsys.readouterr().err == ""


def test_the_core_imports_no_framework() -> None:
    check = "import sys, sealedsum; assert not {'torch', 'flwr', 'nvflare'} & sys.modules.keys()"
    subprocess.run([sys.executable, "-c", check], check=True)


def test_common_mistakes_get_their_cure(cluster: LocalCluster) -> None:
    bank, base = cluster.banks()[0], make_base(1)
    with pytest.raises(sealedsum.BadUpdate, match="a dictionary of tensors by name, not a list"):
        bank.submit(list(base.values()), round=1, weight=1)
    with pytest.raises(sealedsum.BadUpdate, match=r"the weight must be an int, not 10\.5"):
        bank.submit(base, round=1, weight=10.5)  # type: ignore[arg-type]
    with pytest.raises(sealedsum.BadRequest, match="the round must be an int"):
        bank.fetch("1")  # type: ignore[arg-type]


def test_a_pattern_that_matches_nothing_gets_a_short_hint() -> None:
    names = [f"layers.{i}.lora_A.weight" for i in range(100)]
    with pytest.raises(sealedsum.BadRequest, match=r'"\*lora_A\*" would match layers\.0.* and 94 more$'):
        matching(names, "lora_A")
    with pytest.raises(sealedsum.BadRequest, match=r"choose from layers\.42\.lora_A.* and 94 more$"):
        matching(names, "layer.42.lora_A")


def test_clipping_waits_for_the_bound_that_its_round_opens_with(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    update = {name: 5 * array for name, array in make_base(1).items()}
    safetensors.numpy.save_file({name: np.array(array) for name, array in update.items()}, tmp_path / "base")
    with sealedsum.local_cluster(make_base(0), banks=1) as cluster:
        (bank,) = cluster.banks()

        def raise_the_bound_and_end_round_1(_: Deadline) -> None:
            monkeypatch.undo()
            limits = "--bound=64", "--tolerance=1e-4"
            command("model", "accept", "--kit", bank.kit, "default", *limits)
            command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "base", *limits)
            bank.submit(make_base(1), round=1, weight=1, wait=PATIENCE_S)

        monkeypatch.setattr(Deadline, "pause", raise_the_bound_and_end_round_1)
        bank.submit(update, round=2, no_base=True, weight=1, clip=True, wait=PATIENCE_S)
        average = bank.fetch(2, wait=PATIENCE_S).tensors["dense.weight"]
    np.testing.assert_allclose(average, update["dense.weight"], atol=1e-3)


def rotate_to_bound(cluster: LocalCluster, bound: int) -> None:
    """The key is in use from round 2 on."""
    key, letters, plan = (cluster.dir / name for name in ("new.pem", "new.mail", "plan.json"))
    size = sum(array.size for array in make_base(0).values())
    limits = flags(parameters=size, bound=bound, tolerance=1e-4, total_weight=10**7)
    plan.write_text(json.dumps(run("plan", *limits)))
    made = run("key", "new", *flags(plan=plan, out=key))
    command("key", "rotate", "--authority", cluster.dir / "authority", "--key", key, "--out", letters)
    command("key", "accept", "--kit", cluster.kits[0], made["id"])
    command("publish", "--kit", cluster.operator_kit, letters)


@pytest.mark.parametrize(("before", "after"), [(8, 64), (64, 8)])
def test_clipping_uses_the_bound_of_a_new_key(before: int, after: int) -> None:
    update = {name: 5 * array for name, array in make_base(1).items()}
    with sealedsum.local_cluster(make_base(0), banks=1, bound=before, tolerance=1e-4) as cluster:
        (bank,) = cluster.banks()
        rotate_to_bound(cluster, after)
        bank.submit(make_base(1), round=1, weight=1, wait=PATIENCE_S)
        bank.submit(update, round=2, no_base=True, weight=1, clip=True, wait=PATIENCE_S)
        expected = {name: np.clip(array, -after, after) for name, array in update.items()}
        assert_close(bank.fetch(2, wait=PATIENCE_S).tensors, expected)


@pytest.mark.parametrize("clip", [False, True])
def test_the_loop_sends_and_keeps_values_within_the_bound_of_a_new_key(clip: bool) -> None:
    options = Options(shared=None, clip=clip, max_lag=0, wait=PATIENCE_S, optimizer=None)
    update = {name: 5 * array for name, array in make_base(1).items()}
    with sealedsum.local_cluster(make_base(0), banks=1, tolerance=1e-4) as cluster:
        (bank,) = cluster.banks()
        rotate_to_bound(cluster, 64)
        bank.submit(make_base(1), round=1, weight=1, wait=PATIENCE_S)
        eventually(lambda: bank.status().open_round == 2)
        assert Task(bank, make_base(0), 1, options, restore=True).submit(update, 1)
        assert_close(bank.fetch(2, wait=PATIENCE_S).tensors, update)
        kept = LastUpdate(bank).read()
        assert kept is not None
        assert_close({n: array for n, array in kept.tensors.items() if not n.startswith(FIRST)}, update)


def test_a_path_may_begin_with_the_home_folder(
    cluster: sealedsum.LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HOME", str(cluster.dir))
    bank = sealedsum.Bank("~/banks/bank-0001", state_dir="~/state")
    assert (bank.kit, bank.checkpoint.parents[1]) == (cluster.kits[0], cluster.dir / "state")
