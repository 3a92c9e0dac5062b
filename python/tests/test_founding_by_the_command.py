"""What the founder's files say is held against each bank's, with the command alone."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from sealedsum._records import Model
from support import eventually
from test_files import WAIT, dev_up, kit, run

FIRST = "--round=1", "--after=0", "--weight=1"
BIAS: Model = {"bias": np.zeros(32, "f4")}
OPERATOR = "--kit=c/operator"


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def network(seed: int, *layers: str) -> Model:
    random = np.random.default_rng(seed)
    return {f"{layer}.weight": random.normal(0, 0.1, (32, 32)).astype("f4") for layer in layers} | BIAS


def save(folder: str, tensors: Model | None = None, **files: Any) -> None:
    Path(folder).mkdir(parents=True, exist_ok=True)
    if tensors:
        save_file(tensors, f"{folder}/model.safetensors")
    for name, content in files.items():
        Path(folder, name + ".json").write_text(json.dumps(content))


def refusal_of(*args: object) -> str:
    return run("submit", kit(1), *args, refusal="bad_update")[1]


def reshape_and_abandon(round: int, *args: object) -> None:
    eventually(lambda: run("status", OPERATOR)[0]["open_round"] == round)
    run("model", "reshape", OPERATOR, "default", *args)
    run("round", "abandon", OPERATOR, f"--round={round}", "--reason=a new shape")
    eventually(lambda: run("status", OPERATOR)[0]["open_round"] == round + 1)


def test_a_folder_that_means_something_else_is_refused_until_a_reshape() -> None:
    head: Model = {"classifier.weight": np.ones((2, 4), "f4")}
    same: dict[str, Any] = {
        "config": {"id2label": {"0": "sound", "1": "fraud"}},
        "adapter_config": {"lora_alpha": 32, "most": float("inf"), "base_model_name_or_path": "org/one"},
        "tokenizer": {"model": {"vocab": {"a": 0, "b": 1}}},
    }
    others: dict[str, dict[str, Any]] = {
        "config.json: id2label": {"config": {"id2label": {"0": "fraud", "1": "sound"}}},
        "tokenizer.json: vocabulary": {"tokenizer": {"model": {"vocab": {"a": 1, "b": 0}}}},
        "base_model_name_or_path": {"adapter_config": {"base_model_name_or_path": "org/two"}},
        "adapter_config.json: lora_alpha": {
            "adapter_config": {"lora_alpha": 8, "base_model_name_or_path": "org/one"}
        },
    }
    save("first", head, **same)
    with dev_up("c", "--banks=1", "--model=first"):
        for name, files in others.items():
            save("own", head, **same | files)
            assert name in refusal_of(*FIRST, "own") and name in refusal_of(*FIRST, "own/model.safetensors")
        reshape_and_abandon(1, "own")
        second = "--round=2", "--after=0", "--weight=1"
        assert "lora_alpha" in refusal_of(*second, "first")  # The bank has not heard of the reshape.
        save("own", adapter_config={"lora_alpha": 8, "base_model_name_or_path": "mirror/one"})
        run("submit", kit(1), *second, "own")


def test_an_ambiguous_file_is_founded_from_its_draft_and_a_wrong_role_can_be_corrected() -> None:
    model: Model = {"bins.edges": np.array([0, 1, 2, 5], "f4"), "score.weight": np.ones(4, "f4")}
    save_file(model, "first")
    save_file(model | {"bins.edges": model["bins.edges"] + 1}, "trained")
    said = run("dev", "up", "--dir=c", "--model=first", refusal="bad_request")[1]
    draft = Path("first.statement.json")
    assert str(draft) in said and list(json.loads(draft.read_text())["roles"]) == ["bins.edges"]
    draft.write_text('{"roles": {"bins.edges": "constant"}}')
    with dev_up("c", "--banks=1", "--model=first", "--statement", draft):
        assert "--share bins.edges" in refusal_of(*FIRST, "trained")
        reshape_and_abandon(1, "first", "--share=bins.edges")
        run("submit", kit(1), "--round=2", "--after=0", "--weight=1", "trained")
        run("fetch", kit(1), WAIT, "--round=2", "--out=out")
    np.testing.assert_allclose(load_file("out")["bins.edges"], [1, 2, 3, 6], atol=1e-4)


def test_a_layer_that_a_new_shape_adds_starts_from_the_operators_file() -> None:
    save_file(network(0, "a", "b"), "first")
    save_file(network(1, "a", "b"), "other")
    save_file(network(0, "a", "b", "c"), "deeper")
    save_file(network(0, "a", "b") | network(1, "c"), "own")
    with dev_up("c", "--banks=1", "--model=first"):
        assert "initial weights" in refusal_of(*FIRST, "other")
        run("model", "reshape", OPERATOR, "default", "deeper")
        run("submit", kit(1), *FIRST, "first")
        eventually(lambda: run("status", OPERATOR)[0]["open_round"] == 2)
        second = "--round=2", "--after=1", "--weight=1"
        assert "added c.weight" in refusal_of(*second, "own")
        reshape_and_abandon(2, "own")  # The operator's file was the wrong one.
        third = "--round=3", "--after=1", "--weight=1"
        assert "added c.weight" in refusal_of(*third, "deeper")
        run("submit", kit(1), *third, "own")


def test_a_move_from_another_seed_is_refused_though_it_fits_the_step_bound() -> None:
    save_file(network(0, "a", "b"), "first")
    save_file(network(1, "a", "b"), "other")
    with dev_up("c", "--banks=1", "--max-weight=1", "--model=first", "--differences", "--step-bound=1"):
        assert "initial weights" in refusal_of(*FIRST, "other")
        run("submit", kit(1), *FIRST, "first")


def test_a_model_may_begin_with_a_router() -> None:
    routes = {"query_0": 1.0, "document_0": 2.0}
    save("first", modules=[{"path": ""}], router_config={"types": dict.fromkeys(routes, "Transformer")})
    for route, value in routes.items():
        save(f"first/{route}", {"w": np.full(4, value, "f4")}, config={"route": route})
    with dev_up("c", "--banks=1", "--model=first"):
        run("submit", kit(1), *FIRST, "first")
        for like, out in ("first", "next"), ("next", "next"), ("first", "next"):
            run("fetch", kit(1), WAIT, "--round=1", "--like", like, "--out", out)
    assert Path("next/router_config.json").exists() and Path("next/query_0/config.json").exists()
    for route, value in routes.items():
        np.testing.assert_allclose(load_file(f"next/{route}/model.safetensors")["w"], value, atol=1e-4)


@pytest.mark.parametrize("start", [[], ["--start=ours"]])
def test_banks_are_compared_with_each_other_in_what_a_bare_file_does_not_say(start: list[str]) -> None:
    head: Model = {"classifier.weight": np.ones((2, 4), "f4")}
    save_file(head, "bare")
    for folder, classes in ("same", ["sound", "fraud"]), ("turned", ["fraud", "sound"]):
        save(folder, head, config={"id2label": dict(enumerate(classes))})
    with dev_up("c", "--banks=3", "--quorum=3", "--model=bare"):
        for bank, update in enumerate(["same", "same", "bare"], 1):
            run("submit", kit(bank), *FIRST, *start, update)
        run("fetch", kit(1), WAIT, "--round=1", "--out=out")
        eventually(lambda: run("status", OPERATOR)[0]["open_round"] == 2)
        for bank, update in enumerate(["same", "turned", "bare"], 1):
            path = "bare" if update == "bare" else f"{update}/model.safetensors"
            save_file({"classifier.weight": np.zeros((2, 4), "f4")}, path)
            run("submit", kit(bank), "--round=2", "--after=1", "--weight=1", update)
        said = run("fetch", kit(3), WAIT, "--round=2", "--out=out", refusal="bad_update")[1]
    assert "bank-0001 and bank-0002 differ in config.json: id2label" in said


def test_an_adapter_on_other_frozen_weights_in_a_folder_is_refused() -> None:
    frozen = network(0, "a", "b")
    releases = {
        "first": frozen,
        "halved": {f"bert.{name}": one.astype("f2") for name, one in frozen.items()},
        "tuned": frozen | {"b.weight": frozen["b.weight"] + np.float32(1e-3)},
    }
    for name, tensors in releases.items():
        save(f"frozen/{name}", tensors)
        save(name, BIAS, adapter_config={"base_model_name_or_path": f"./frozen/{name}"})
    with dev_up("c", "--model=first", "--banks=2"):
        assert "the weights in base_model_name_or_path" in refusal_of(*FIRST, "tuned")
        run("submit", kit(1), *FIRST, "halved")
