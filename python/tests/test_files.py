"""Files as public models have them, in small: through the command, and through `Bank.submit`."""

import dataclasses
import json
import pickle
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

import sealedsum
from sealedsum._command import EXECUTABLE
from sealedsum._records import Model
from sealedsum._tensors import WRAPPERS
from support import PATIENCE_S, eventually

WAIT = f"--wait={PATIENCE_S}s"
SHARED = {"bn.weight", "embedding.weight"}
LOCAL = "--local=*.running_*", "--local=attention"


def model_of(bank: int) -> Model:
    return {
        "embedding.weight": np.array([[11.125, 790 + bank], [0.5, -bank]], np.float32),
        "bn.weight": np.full(64, bank, np.float16),
        "bn.running_mean": np.full(64, -70 - bank, np.float32),
        "bn.running_var": np.array([5739 + bank] + [1e-30] * 63, np.float32),
        "bn.num_batches_tracked": np.array(375_000 + bank),
        "position_ids": np.arange(8)[None],
        "attention.keep": np.tri(3, dtype=bool),
        "attention.bias": np.tri(4, dtype=np.float32)[None, None],
        "attention.additive": np.triu(np.full((3, 3), -np.inf, np.float32), 1),
    }


def assert_is_for(bank: int, got: Model) -> None:
    """Banks 1 and 5 weigh 3 and 1."""
    own, average = model_of(bank), model_of(2)
    assert got.keys() == own.keys()
    for name in own:
        if name in SHARED:
            np.testing.assert_allclose(got[name], average[name], rtol=0, atol=2e-4)
        else:
            np.testing.assert_array_equal(got[name], own[name], strict=True)


def run(*args: object, refusal: str | None = None) -> tuple[Any, str]:
    """Returns the command's answer and its standard error."""
    done = subprocess.run([EXECUTABLE, *map(str, args), "--json"], capture_output=True, text=True)
    answer = json.loads(done.stdout)
    assert answer.get("error", {}).get("code") == refusal, done.stderr
    return answer, done.stderr


def metadata_of(path: str) -> dict[str, str]:
    with safe_open(path, "numpy") as file:
        return dict(file.metadata())


@contextmanager
def dev_up(folder: str, *options: object) -> Iterator[str]:
    try:
        yield run("dev", "up", "--dir", folder, *options)[1]
    finally:
        run("dev", "down", "--dir", folder)


def kit(bank: int, folder: str = "c") -> str:
    return f"--kit={folder}/banks/bank-000{bank}"


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def test_a_real_file_needs_only_its_draft_confirmed() -> None:
    save_file(model_of(1), "one", {"format": "pt", "lm_head.weight": "embedding.weight"})
    save_file(model_of(5), "five")
    save_file(model_of(7) | {"bn.weight": np.full(64, np.nan, np.float16)}, "diverged")
    save_file(model_of(7), "seven")
    assert "one.statement.json" in run("dev", "up", "--dir=c", "--model=one", refusal="bad_request")[1]
    options = "--model=one", "--statement=one.statement.json", "--deadline=1s"
    with dev_up("c", "--banks=3", "--quorum=2", *options) as said:
        assert "running statistics (bn.running_mean, bn.running_var)" in said
        assert "largest value is 791" in said
        assert "the bound is 2048 instead of 8, with a tolerance of 0.0002" in said
        run("submit", kit(1), "--round=1", "--weight=3", "one")
        # What is refused does not replace the bank's own tensors.
        run("submit", kit(1), "--round=1", "--weight=3", "diverged", refusal="bad_update")
        run("submit", kit(1), "--round=1", "--weight=3", "seven", refusal="duplicate")
        run("submit", kit(2), "--round=1", "--weight=1", "five")
        for bank, own in (1, 1), (2, 5):
            run("fetch", kit(bank), WAIT, "--round=1", f"--out=out{bank}")
            assert_is_for(own, load_file(f"out{bank}"))
            assert metadata_of(f"out{bank}")["format"] == "pt"
        assert metadata_of("out1")["lm_head.weight"] == "embedding.weight"
        secret = model_of(1)["bn.running_var"][:4].tobytes()
        assert not any(secret in path.read_bytes() for path in Path("c/banks").rglob("*") if path.is_file())

        # The third bank has submitted nothing.
        assert "--like" in run("fetch", kit(3), "--out=out3")[1]
        assert load_file("out3").keys() == SHARED
        run("fetch", kit(3), "--like=seven", "--out=seven")
        assert_is_for(7, load_file("seven"))
        assert load_file("seven")["bn.weight"].dtype == np.float16
        save_file({"other": np.ones(2)}, "other")
        run("fetch", kit(3), "--like=other", "--out=out4", refusal="bad_request")
        run("fetch", kit(3), "--dtype=int8", "--out=out4", refusal="bad_request")
        assert not Path("out4").exists()

        # A new key leaves the bank's own tensors readable.
        run("key", "rotate", "--authority=c/authority", "--out=new.mail")
        run("publish", "--kit=c/operator", "new.mail")
        run("check", kit(1), "one")
        run("fetch", kit(1), "--out=out1")
        assert_is_for(1, load_file("out1"))


def test_a_trained_tensor_that_is_named_like_a_statistic_is_refused_until_it_is_shared() -> None:
    for bank in 1, 5:
        save_file({"gate.weight": np.ones(3), "gate.running_mean": np.full(3, float(bank))}, f"of{bank}")
    said = run("dev", "up", "--dir=c", "--model=of1", refusal="bad_request")[1]
    assert "gate.running_mean" in said and "--share" in said
    with dev_up("c", "--banks=2", "--quorum=2", "--model=of1", "--share=gate"):
        run("submit", kit(1), "--round=1", "--weight=3", "of1")
        run("submit", kit(2), "--round=1", "--weight=1", "of5")
        run("fetch", kit(1), WAIT, "--round=1", "--out=out")
    np.testing.assert_allclose(load_file("out")["gate.running_mean"], 2, rtol=0, atol=1e-5)


def test_an_added_model_gets_room_and_can_be_overruled() -> None:
    save_file(model_of(1), "one")
    with dev_up("c", "--banks=1", "--parameters=10"):
        run("model", "add", "--kit=c/operator", "trial", "one", *LOCAL)
        run("submit", kit(1), "--model=trial", "--round=1", "--weight=1", "one")
        # A real operator cannot consent for the banks.
        shutil.copytree("c/operator", "olga")
        added, said = run("model", "add", "--kit=olga", "real", "one", "--local=bn.weight", *LOCAL)
        assert (added["plan"]["bound"], added["plan"]["parameters"]) == (2048, 4)
        assert "model accept --kit KIT NAME --bound 2048 --tolerance 0.0002" in said
        run("submit", kit(1), "--model=real", "--round=1", "--weight=1", "one", refusal="terms")
        run("model", "accept", kit(1), "real", "--bound=2048", "--tolerance=0.0002")
        run("submit", kit(1), "--model=real", "--round=1", "--weight=1", "one")
        run("fetch", kit(1), "--model=real", WAIT, "--round=1", "--out=out")
        assert load_file("out")["bn.weight"].tobytes() == model_of(1)["bn.weight"].tobytes()
        # A new shape keeps the choice.
        save_file(model_of(1) | {"new": np.ones(3)}, "wider")
        run("model", "reshape", "--kit=c/operator", "real", "wider")
        about, _ = run("describe", kit(1), "--model=real", "--refresh")
        assert [tensor["name"] for tensor in about["model"]] == ["embedding.weight", "new"]
        # Neither a tolerance nor a bound that is written down gives way.
        add = "model", "add", "--kit=c/operator", "other", "one", *LOCAL
        assert "791" in run(*add, "--tolerance=1e-5", refusal="bad_request")[1]
        assert "a tolerance of 0.0002 would do" in run(*add, "--bound=2048", refusal="bad_request")[1]


@pytest.mark.parametrize("profile", ["compact", "standard"])
def test_a_variance_that_is_averaged_does_not_come_back_negative(profile: str) -> None:
    """Earlier versions dealt such layouts."""
    shared = {name: model_of(1)[name] for name in ("bn.running_var", "bn.weight")}
    save_file(shared, "shared")
    save_file(shared | {"position_ids": np.arange(8)}, "whole")
    with dev_up(
        "c", "--banks=1", "--model=shared", "--share=*", "--bound=6000", "--profile", profile
    ) as said:
        assert "coarsens the tolerance from the usual 1e-05 to 0.001" in said
        assert "position_ids" in run("submit", kit(1), "--round=1", "--weight=1000", "whole")[1]
        run("fetch", kit(1), WAIT, "--round=1", "--out=out")
        from_python = sealedsum.Bank("c/banks/bank-0001").fetch().tensors
    for got in load_file("out"), from_python:
        assert got["bn.running_var"].min() >= 0
        np.testing.assert_allclose(got["bn.running_var"], shared["bn.running_var"], rtol=0, atol=1e-3)
        np.testing.assert_array_equal(got["position_ids"], np.arange(8))


def test_tied_weights_come_back_equal() -> None:
    table = np.random.default_rng(0).normal(size=(50, 40))
    model = {"wte.weight": table, "lm_head.weight": table}
    with sealedsum.local_cluster(model, banks=1) as cluster:
        bank = cluster.banks()[0]
        bank.submit(model, round=1, weight=1, after=0)
        got = bank.fetch(1, wait=PATIENCE_S).tensors
    np.testing.assert_array_equal(got["wte.weight"], got["lm_head.weight"])
    np.testing.assert_allclose(got["wte.weight"], table, rtol=0, atol=1e-5)


def test_plain_submit_takes_a_whole_model(caplog: pytest.LogCaptureFixture) -> None:
    with sealedsum.local_cluster(model_of(1), banks=2, local=["*.running_*", "attention"]) as cluster:
        assert "the bound is 2048" in caplog.text
        cluster.add_model("again", model_of(1), local=["*.running_*", "attention"])
        for model in None, "again":
            first, second = cluster.banks(model)
            assert first.layout.keys() == SHARED
            first.submit(model_of(1), round=1, weight=3, after=0, clip=True)
            second.submit({f"module.{n}": t for n, t in model_of(5).items()}, round=1, weight=1, after=0)
            one, five = first.fetch(1, wait=PATIENCE_S), second.fetch(1)
            assert_is_for(1, one.tensors)
            assert_is_for(5, five.tensors)
            assert one.digest == five.digest


@pytest.mark.parametrize(
    ("name", "values"), [("bn/moving_variance:0", [2440.0, 1.0]), ("mask", [0.0, -1e9, 0.0])]
)
def test_a_statistic_or_a_mask_that_is_shared_is_never_clipped(name: str, values: list[float]) -> None:
    update = {name: np.array(values)}
    with sealedsum.local_cluster(update, banks=1, share="*", bound=8) as cluster:
        for clip in False, True:
            with pytest.raises(sealedsum.BadUpdate, match=f'"{name}".*at the bank'):
                cluster.banks()[0].submit(update, round=1, weight=1, after=0, clip=clip)


def train(source: str, target: str, step: float) -> None:
    """Keeps the metadata, as a program does that writes a file like the one it read."""
    save_file({name: array + step for name, array in load_file(source).items()}, target, metadata_of(source))


def test_a_fetched_file_names_the_base_of_what_is_trained_from_it() -> None:
    save_file({"base": np.zeros(4, np.float32)}, "start", {"format": "pt"})

    def submit(bank: int, round: int, *args: str, refusal: str | None = None) -> str:
        return run("submit", kit(bank), f"--round={round}", "--weight=1", *args, refusal=refusal)[1]

    def fetch(round: int, out: str) -> None:
        run("fetch", kit(1), WAIT, f"--round={round}", "--out", out)
        eventually(lambda: run("status", kit(1))[0]["open_round"] == round + 1)

    with dev_up("c", "--banks=2", "--quorum=2", "--model=start"):
        for bank in 1, 2:
            submit(bank, 1, "start")
        fetch(1, "first")
        train("first", "a", 1)
        assert "--after says 0" in submit(1, 2, "--after=0", "a", refusal="bad_update")
        submit(1, 2, "--after=1", "a")
        submit(2, 2, "a")  # It has fetched nothing itself.
        fetch(2, "second")

        train("first", "stale", 2)
        assert "--ignore-metadata" in submit(1, 3, "stale", refusal="stale")
        save_file(load_file("stale"), "stripped")
        assert "an earlier call gave round 1" in submit(1, 3, "--no-base", "stripped", refusal="stale")
        train("first", "carried", 3)
        submit(1, 3, "--after=2", "carried", refusal="bad_update")
        submit(1, 3, "--after=2", "--ignore-metadata", "carried")
        # Another federation's round says nothing here, and nor does another model's.
        for key in "sealedsum.federation", "sealedsum.model":
            save_file({"base": np.full(4, 4.0)}, "foreign", metadata_of("first") | {key: "other"})
            assert "names no base" in submit(2, 3, "foreign", refusal="bad_update")
        submit(2, 3, "--no-base", "foreign")
        fetch(3, "third")
    np.testing.assert_allclose(load_file("third")["base"], 3.5, atol=1e-4)
    first, third = metadata_of("first"), metadata_of("third")
    assert first.pop("sealedsum.manifest") != third.pop("sealedsum.manifest")
    assert third == first | {"sealedsum.round": "3"}


def test_a_fetched_dictionary_names_its_base_until_another_is_fetched() -> None:
    with sealedsum.local_cluster({"w": np.zeros(4)}, banks=2, quorum=1, deadline=0.2) as cluster:
        slow, quick = cluster.banks()

        def play(round: int) -> None:
            quick.submit(
                {"w": np.full(4, float(round))}, round=round, no_base=True, weight=1, wait=PATIENCE_S
            )
            quick.fetch(round, wait=PATIENCE_S)

        play(1)
        model = slow.fetch().tensors
        model["w"] += 0.5
        play(2)
        with pytest.raises(sealedsum.Stale):
            slow.submit(model, round=3, weight=1, wait=PATIENCE_S)
        with pytest.raises(sealedsum.BadUpdate, match="from round 1, and --after says 2"):
            slow.submit(model, round=3, weight=1, after=2)
        model["w"][:] = slow.fetch().tensors["w"] + 0.5
        with pytest.raises(sealedsum.BadUpdate, match="names no base"):
            slow.submit(model, round=3, weight=1, wait=PATIENCE_S)
        slow.submit(model, round=3, after=2, weight=1)
        np.testing.assert_allclose(slow.fetch(3, wait=PATIENCE_S).tensors["w"], 2.5, atol=1e-4)


def test_removing_noise_keeps_every_value_within_the_tolerance() -> None:
    """These only look like variances and like a tied pair."""
    table = np.array([[1.0, 2.0, 3.0]])
    near = {f"{n}.log_var": np.array(-1.05e-5) for n in range(300)}
    start = near | {"wte.weight": table, "lm_head.weight": table, "scaler.var_": np.zeros(4000)}
    update = start | {"lm_head.weight": table + 1.1e-5}
    with sealedsum.local_cluster(start, banks=1) as cluster:
        bank = cluster.banks()[0]
        bank.submit(update, round=1, weight=1, after=0)
        got = bank.fetch(1, wait=PATIENCE_S).tensors
    assert max(np.abs(got[name] - update[name]).max() for name in update) <= bank.error_bound <= 1e-5
    assert got["scaler.var_"].min() >= 0


def test_a_plan_with_no_room_takes_no_negative_running_variance() -> None:
    """At this bound float32 alone uses half of the tolerance. No plan of an earlier version has room."""
    model = {"bn.running_var": np.zeros(4000), "log_var": np.full(4, -1.0)}
    with sealedsum.local_cluster(model, banks=1, share="*", bound=8192) as cluster:
        bank = cluster.banks()[0]
        with pytest.raises(sealedsum.BadUpdate, match=r'"bn.running_var" has -0.0011 .*at the bank'):
            bank.submit(model | {"bn.running_var": np.full(4000, -1.1e-3)}, round=1, weight=1, after=0)
        bank.submit(model, round=1, weight=1, after=0)
        assert bank.fetch(1, wait=PATIENCE_S).tensors["bn.running_var"].min() == 0


def test_a_complex_weight_is_not_taken_for_a_buffer() -> None:
    model = {"w": np.ones(2), "spectral.weights1": np.full(2, 1j)}
    with pytest.raises(sealedsum.SealedSumError, match=r"spectral.weights1.*name it as local"):
        sealedsum.local_cluster(model, banks=1).close()


def test_local_tensors_older_than_the_banks_update_are_not_put_back() -> None:
    save_file(model_of(1), "one")
    save_file(model_of(2), "two")
    with dev_up("c", "--banks=1", "--model=one", *LOCAL):
        run("submit", kit(1), "--round=1", "--weight=1", "one")
        shutil.copytree("c/banks/bank-0001/state", "backup")
        eventually(lambda: run("status", kit(1))[0]["open_round"] == 2)
        submit = "submit", kit(1), "--round=2", "--no-base", "--weight=1", "two"
        run(*submit)
        fetch = "fetch", kit(1), "--state-dir=backup", WAIT, "--round=2", "--out=out"
        assert "--like" in run(*fetch)[1]
        assert load_file("out").keys() == SHARED
        run(*submit, "--state-dir=backup", refusal="duplicate")
        run(*fetch)
    assert_is_for(2, load_file("out"))


def test_a_round_that_the_bank_missed_has_the_local_tensors_of_its_last_update_or_none() -> None:
    """Bugs 260 and 407. One folder is an old copy, and one is as a kill just before the receipt leaves it."""

    def play(round: int, bank: int) -> Any:
        save_file(model_of(round), "update")
        eventually(lambda: run("status", kit(bank))[0]["open_round"] == round)
        answer, _ = run("submit", kit(bank), f"--round={round}", "--no-base", "--weight=1", "update")
        return answer["receipt"]["signed"]

    def fetch(state: str) -> Model:
        run("fetch", kit(1), f"--state-dir={state}", WAIT, "--round=3", "--out=out")
        return load_file("out")

    save_file(model_of(1), "one")
    own = "c/banks/bank-0001/state"
    with dev_up("c", "--banks=2", "--quorum=1", "--deadline=100ms", "--model=one", *LOCAL):
        play(1, bank=1)
        for copy in "old", "killed":
            shutil.copytree(own, copy)
        nonce = play(2, bank=1)["nonce"]
        shutil.copy(f"{own}/local/2.age", f"killed/local/2-{nonce}.sent")
        play(3, bank=2)
        assert fetch("old").keys() == SHARED
        for state in own, "killed", own:
            np.testing.assert_array_equal(fetch(state)["bn.running_mean"], model_of(2)["bn.running_mean"])


def test_tied_tensors_come_back_equal_whatever_their_names() -> None:
    """Bug 412. A copy that is trained apart does not part the others, and no step is undone in silence."""
    table = np.random.default_rng(1).normal(0, 0.02, (100, 16)).astype(np.float32)
    model = {name: table.copy() for name in ("a_copy", "slow", "words", "vocab_projector")}
    with sealedsum.local_cluster(model, banks=1) as cluster:
        bank = cluster.banks()[0]
        with pytest.raises(sealedsum.BadUpdate, match=r'"slow" .*taken to be tied'):
            bank.submit(model | {"a_copy": table + 1, "slow": table + 2e-6}, round=1, weight=1)
        bank.submit(model | {"a_copy": table + 1, "slow": table + 3e-5}, round=1, weight=1)
        average = bank.fetch(1, wait=PATIENCE_S).tensors
    np.testing.assert_array_equal(average["words"], average["vocab_projector"])
    np.testing.assert_allclose(average["a_copy"], table + 1, rtol=0, atol=1e-5)
    assert (average["slow"] - average["words"]).mean() == pytest.approx(3e-5, rel=0.05)


def test_a_model_with_thousands_of_tensors_can_be_added() -> None:
    """Bug 415."""
    model = {f"model.layers.0.mlp.experts.{n}.gate_proj.weight": np.ones((2, 2), "f4") for n in range(4000)}
    save_file(model, "experts")
    with dev_up("c", "--banks=1", "--parameters=2"):
        run("model", "add", "--kit=c/operator", "experts", "experts")
        bank = sealedsum.Bank("c/banks/bank-0001", model="experts")
        bank.submit(model, round=1, weight=1, wait=PATIENCE_S)
        assert bank.fetch(1, wait=PATIENCE_S).tensors.keys() == model.keys()


def test_a_damaged_copy_of_mere_metadata_stops_no_fetch() -> None:
    save_file({"base": np.ones(4)}, "one", {"format": "pt"})
    with dev_up("c", "--banks=1", "--model=one"):
        run("submit", kit(1), "--round=1", "--weight=1", "one")
        Path("c/banks/bank-0001/state/local/1.age").write_bytes(b"")
        assert "cannot be read" in run("fetch", kit(1), WAIT, "--round=1", "--out=out")[1]
    np.testing.assert_allclose(load_file("out")["base"], 1, atol=1e-5)


def test_a_bank_that_has_not_heard_of_new_roles_is_not_refused() -> None:
    def model(value: float, head: float) -> Model:
        return {"base": np.full(4, value, np.float32), "head": np.full(2, head, np.float32)}

    save_file(model(1, 1), "one")
    save_file(model(1, 7), "seven")
    with dev_up("c", "--banks=3", "--quorum=3", "--model=one"):
        second, third = (sealedsum.Bank(f"c/banks/bank-000{bank}") for bank in (2, 3))
        run("model", "reshape", "--kit=c/operator", "default", "one", "--local=head")
        for bank in 1, 2, 3:
            run("submit", kit(bank), "--round=1", "--weight=1", "one")
        eventually(lambda: run("status", "--kit=c/operator")[0]["open_round"] == 2)
        run("submit", kit(1), "--round=2", "--no-base", "--weight=1", "seven")
        second.submit(model(2, 5), round=2, no_base=True, weight=1)
        third.submit(model(12, 40), round=2, no_base=True, weight=1, clip=True)
        for bank, head in (1, 7), (2, 5), (3, 40):
            run("fetch", kit(bank), WAIT, "--round=2", "--out=out")
            np.testing.assert_allclose(load_file("out")["base"], (1 + 2 + 8) / 3, atol=1e-5)
            np.testing.assert_array_equal(load_file("out")["head"], head)


def test_a_tensor_that_has_become_shared_is_not_rounded_to_the_type_of_the_others() -> None:
    """Bug 294."""
    save_file({"base": np.ones(4, np.float16), "head": np.full(2, 7.002, np.float32)}, "one")
    with dev_up("c", "--banks=1", "--model=one", "--local=head"):
        unaware = sealedsum.Bank("c/banks/bank-0001")
        run("model", "reshape", "--kit=c/operator", "default", "one", "--share=head")
        run("model", "accept", kit(1), "default", "--share=head")
        run("submit", kit(1), "--round=1", "--weight=1", "one")
        eventually(lambda: run("status", "--kit=c/operator")[0]["open_round"] == 2)
        run("submit", kit(1), "--round=2", "--no-base", "--weight=1", "one")
        for head in {"head": np.zeros(2, np.float32)}, Model():
            into: Model = {"base": np.zeros(4, np.float16), **head}
            rest = unaware.fetch(2, wait=PATIENCE_S, into=into).tensors
            np.testing.assert_allclose((into | rest)["head"], 7.002, rtol=0, atol=1e-3)


def test_a_fetch_that_is_cut_short_voids_a_tensor_that_has_become_shared() -> None:
    """Bug 302."""

    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    save_file({name: np.ones(2, np.float32) for name in ("base", "between", "head", "own")}, "one")
    with dev_up("c", "--banks=1", "--model=one", "--local=between", "--local=head", "--local=own"):
        unaware = sealedsum.Bank("c/banks/bank-0001")
        run("model", "reshape", "--kit=c/operator", "default", "one", "--share=between", "--share=head")
        run("model", "accept", kit(1), "default", "--share=between", "--share=head")
        run("submit", kit(1), "--round=1", "--weight=1", "one")
        eventually(lambda: run("status", "--kit=c/operator")[0]["open_round"] == 2)
        run("submit", kit(1), "--round=2", "--no-base", "--weight=1", "one")
        for round in 2, None:
            into = {name: np.full(2, 5.0) for name in ("base", "head", "own")}
            with pytest.raises(KeyboardInterrupt):
                unaware.fetch(round, wait=PATIENCE_S, into=into, each=interrupt)
            np.testing.assert_allclose(into["base"], 1, rtol=0, atol=1e-3)
            assert np.isnan(into["head"]).all()
            assert np.isfinite(into["own"]).all()


def test_a_fetched_dictionary_is_copied_and_stored_like_any_other() -> None:
    with sealedsum.local_cluster({"w": np.zeros(4)}, banks=1) as cluster:
        bank = cluster.banks()[0]
        bank.submit({"w": np.ones(4)}, round=1, weight=1, after=0)
        aggregate = bank.fetch(1, wait=PATIENCE_S)
    assert dataclasses.asdict(aggregate)["tensors"].keys() == {"w"}
    assert type(pickle.loads(pickle.dumps(aggregate.tensors))) is dict


def test_one_operator_cannot_have_a_local_tensor_sent() -> None:
    save_file({"base": np.ones(4), "head.weight": np.ones(2)}, "one")
    save_file({"base": np.ones(4)}, "narrow")
    submit = "submit", kit(1), "--no-base", "--weight=1", "one"
    with dev_up("c", "--banks=1", "--model=one", "--local=head"):
        # A shape between the two hides nothing.
        run("model", "reshape", "--kit=c/operator", "default", "narrow")
        run("model", "reshape", "--kit=c/operator", "default", "one")
        run(*submit, "--round=1")
        eventually(lambda: run("status", "--kit=c/operator")[0]["open_round"] == 2)
        for _ in range(2):
            assert "head.weight" in run(*submit, "--round=2", refusal="terms")[1]
        run("model", "accept", kit(1), "default", "--share=head")
        run(*submit, "--round=2")
        assert run("fetch", kit(1), WAIT, "--round=2", "--out=out")[0]["local"] == []


@pytest.mark.parametrize("wrapper", sorted(WRAPPERS))
def test_nor_can_it_under_a_wrappers_name(wrapper: str) -> None:
    own = {"base": np.ones(4), "head.weight": np.full(2, 7.0)}
    save_file(own, "one")
    save_file({"base": np.ones(4), f"{wrapper}.head.weight": np.ones(2)}, "two")
    with dev_up("c", "--banks=1", "--model=one", "--local=head"):
        run("model", "reshape", "--kit=c/operator", "default", "two")
        bank = sealedsum.Bank(kit(1).removeprefix("--kit="))
        bank.submit(own, round=1, after=0, weight=1, wait=PATIENCE_S)
        bank.fetch(1, wait=PATIENCE_S)
        with pytest.raises(sealedsum.SealedSumError, match=r"head\.weight") as refused:
            bank.submit(own, round=2, after=1, weight=1, wait=PATIENCE_S)
        assert refused.value.code == "terms"
