"""What a tensor is follows from the model, and not from its name or its values."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from peft import LoraConfig, get_peft_model, get_peft_model_state_dict
from torch import nn

import sealedsum
from sealedsum import BadUpdate, Bank, FedAdam
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S


def with_buffer(tensor: torch.Tensor) -> nn.Module:
    model = nn.ParameterDict({"weight": torch.zeros(3)})
    model.register_buffer("kept", tensor.clone())
    return model


def run_all(
    banks: Sequence[Bank],
    models: Sequence[nn.Module],
    train: Callable[[int], int],
    until: int,
    **options: Any,
) -> None:
    def run(i: int) -> None:
        SharedBase(banks[i], models[i], shared="*", **options).run(lambda: train(i), until_round=until)

    with ThreadPoolExecutor(len(banks)) as pool:
        list(pool.map(run, range(len(banks))))


@pytest.mark.parametrize("name", ["amount_moving_mean", "running_var"])
def test_a_parameter_is_averaged_whatever_its_name(name: str, tmp_path: Path) -> None:
    models = [nn.ParameterDict({"amount": torch.zeros(1), name: torch.full((1,), 7.0)}) for _ in range(2)]
    safetensors.torch.save_file({"amount": torch.zeros(1), name: torch.zeros(1)}, tmp_path / "initial")

    def run(bank: Bank, model: nn.Module, step: float, weight: int) -> None:
        def train() -> int:
            model.get_parameter(name).data += step
            return weight

        SharedBase(bank, model, shared="*").run(train, until_round=1, initial=tmp_path / "initial")

    with sealedsum.local_cluster(shared_tensors(models[0], "*"), banks=2) as c, ThreadPoolExecutor(2) as pool:
        list(pool.map(run, c.banks(), models, (1, 5), (3, 1)))
    assert [model[name].item() for model in models] == pytest.approx([2, 2], abs=1e-4)


def test_a_layout_from_a_whole_model_keeps_its_buffers_local_and_loses_no_training() -> None:
    model = with_buffer(torch.ones(3, 3).tril())
    with sealedsum.local_cluster(
        model.state_dict(), banks=1, statement={"roles": {"kept": "constant"}}
    ) as cluster:
        bank = cluster.banks()[0]
        assert list(bank.local) == ["kept"]
        bank.submit(model.state_dict() | {"weight": torch.ones(3)}, round=1, weight=1, after=0)
        bank.fetch(1, wait=PATIENCE_S)
        SharedBase(bank, model, shared="*", restore_head=False).run(lambda: 1, until_round=2)
        torch.testing.assert_close(model.get_parameter("weight"), torch.ones(3), rtol=0, atol=1e-4)
        assert torch.equal(model.get_buffer("kept"), torch.ones(3, 3).tril())

        trained = nn.ParameterDict({"weight": torch.zeros(3), "running_var": torch.ones(1)})
        cluster.add_model("guessed", trained.state_dict(), local="running_var")
        with pytest.raises(BadUpdate, match=r'"running_var" is trained.*--share'):
            SharedBase(cluster.banks("guessed")[0], trained, shared="*")


@pytest.mark.parametrize("stated_by", ["the founder", "each bank"])
@pytest.mark.usefixtures("idle_banks")
def test_a_variance_never_comes_back_negative(stated_by: str) -> None:
    """Its one large value is a live channel's, and the noise is far above any epsilon."""
    truth = np.array([5.0] + [1e-30] * 255)
    models = [with_buffer(torch.ones(256)) for _ in range(2)]

    def train(i: int) -> int:
        models[i].get_buffer("kept").copy_(torch.tensor(truth))
        return 1

    options: Any = {"non_negative": "kept"} if stated_by == "each bank" else {}
    base = shared_tensors(models[0], "*", non_negative=() if options else None)
    with sealedsum.local_cluster(base, banks=2, tolerance=1e-3) as cluster:
        run_all(banks := cluster.banks(), models, train, 2, **options)
        SharedBase(banks[0], restarted := with_buffer(torch.ones(256)), shared="*", **options).catch_up()
    for model in (*models, restarted):
        assert model.get_buffer("kept").min() >= 0
        np.testing.assert_allclose(model.get_buffer("kept"), truth, rtol=0, atol=1e-3)


@pytest.mark.usefixtures("idle_banks")
def test_a_mean_may_turn_negative_through_another_bank() -> None:
    models = [with_buffer(torch.zeros(2)) for _ in range(2)]

    def train(i: int) -> int:
        models[i].get_buffer("kept").add_((0.25, -1)[i])
        return 1

    with sealedsum.local_cluster(shared_tensors(models[0], "*"), banks=2) as cluster:
        run_all(cluster.banks(), models, train, 1)
    np.testing.assert_allclose(models[0].get_buffer("kept"), -0.375, rtol=0, atol=1e-4)


@pytest.mark.parametrize("as_frozen_parameter", [False, True])
def test_fedadam_gives_what_no_gradient_trains_its_plain_average(as_frozen_parameter: bool) -> None:
    adam, targets, weights = FedAdam(), (0.002, 0.004), (3, 1)
    models = [with_buffer(torch.full((4,), 0.05)) for _ in targets]
    for model in models if as_frozen_parameter else ():
        model.kept = nn.Parameter(model.get_buffer("kept"), requires_grad=False)

    def train(i: int) -> int:
        models[i].state_dict()["kept"].lerp_(torch.full((4,), targets[i]), 0.5)
        models[i].state_dict()["weight"].add_(1)
        return weights[i]

    with sealedsum.local_cluster(adam.layout(shared_tensors(models[0], "*")), banks=2) as cluster:
        run_all(cluster.banks(), models, train, 6, optimizer=adam)
        by_hand, _ = adam.step(cluster.banks()[0].fetch().tensors)
    target = np.average(targets, weights=weights)
    for base in (models[0].state_dict(), models[1].state_dict(), by_hand):
        np.testing.assert_allclose(base["kept"], target + (0.05 - target) / 2**6, rtol=0, atol=3e-5)
        steps = [0.01 * (1 - 0.9**n) / (np.sqrt(1 - 0.99**n) + 1e-3) for n in range(1, 7)]
        np.testing.assert_allclose(base["weight"], sum(steps), rtol=0, atol=1e-4)


MASKS = [
    nn.Transformer.generate_square_subsequent_mask(3),
    torch.full((3, 3), -1e9).triu(1),
    torch.tensor(torch.finfo(torch.float32).min),
    torch.arange(100.0),
]


@pytest.mark.parametrize("options", [{}, {"clip": True}, {"optimizer": FedAdam()}], ids=str)
@pytest.mark.parametrize("kits_have_them", [False, True])
def test_constants_keep_their_values_whatever_those_are(
    kits_have_them: bool, options: dict[str, Any]
) -> None:
    def make() -> nn.Module:
        return nn.Sequential(*map(with_buffer, MASKS))

    def train(_: int) -> int:
        model.state_dict()["0.weight"].add_(1)
        return 1

    named = make().state_dict() if kits_have_them else shared_tensors(make(), "*")
    layout: dict[str, Any] = {name: torch.zeros_like(tensor) for name, tensor in named.items()}
    layout["3.kept"] = MASKS[3]
    local = {name: layout.pop(name) for name in ("0.kept", "1.kept", "2.kept") if kits_have_them}
    layout = FedAdam.layout(layout) if "optimizer" in options else layout
    with sealedsum.local_cluster(layout | local, banks=1, local=list(local), share="3.kept") as c:
        for until in (2, 3):
            model = make()
            run_all(c.banks(), [model], train, until, **options)
            assert all(map(torch.equal, model.buffers(), MASKS))
            assert model.state_dict()["0.weight"].min() > 0.02


def test_shared_tensors_leaves_out_what_no_bound_fits() -> None:
    assert ["kept" in shared_tensors(with_buffer(mask), "*") for mask in MASKS] == [False, False, False, True]


@pytest.mark.parametrize("clip", [False, True])
def test_a_buffer_beyond_the_bound_that_changes_is_refused_and_never_clipped(clip: bool) -> None:
    cases = [(-torch.inf, 0, {}), (100, 99, {"kept": np.zeros(())}), (1, 100, {"kept": np.zeros(())})]
    for first, trained, room in cases:
        with sealedsum.local_cluster({"weight": np.zeros(3)} | room, banks=1) as cluster:
            model = with_buffer(torch.tensor(float(first)))
            shared = SharedBase(cluster.banks()[0], model, shared="*", clip=clip)
            model.get_buffer("kept").fill_(trained)
            with pytest.raises(BadUpdate, match=r'"kept" .* private'):
                shared.exchange(weight=1, wait=PATIENCE_S)


def test_a_buffer_that_comes_within_the_bound_is_shared() -> None:
    with sealedsum.local_cluster({"weight": np.zeros(3), "kept": np.zeros(())}, banks=1) as cluster:
        model, (bank,) = with_buffer(torch.tensor(100.0)), cluster.banks()
        shared = SharedBase(bank, model, shared="*", clip=True)
        model.get_buffer("kept").fill_(1)
        shared.exchange(weight=1, wait=PATIENCE_S)
        for value in (model.get_buffer("kept"), bank.fetch(1).tensors["kept"]):
            np.testing.assert_allclose(value, 1, rtol=0, atol=1e-4)


def test_kits_for_pefts_adapter_file_serve_the_model() -> None:
    def make() -> Any:
        torch.manual_seed(0)
        config = LoraConfig(target_modules=["0"], modules_to_save=["1"], r=2)
        return get_peft_model(nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1)), config)

    model, first = make(), get_peft_model_state_dict(make())
    with sealedsum.local_cluster(first, banks=1) as cluster:
        (bank,) = cluster.banks()
        shared = SharedBase(bank, model, shared=["*lora_*", "*modules_to_save*"])
        for parameter in model.parameters():
            parameter.data += 0.5 * parameter.requires_grad
        shared.exchange(weight=1, wait=PATIENCE_S)
        for name, average in bank.fetch().tensors.items():
            np.testing.assert_allclose(average, first[name].double() + 0.5, rtol=0, atol=1e-4)
        with pytest.raises(BadUpdate, match=r'nearest name is "0\.weight"'):
            SharedBase(bank, nn.Sequential(nn.Linear(4, 4, bias=False)), shared="*")
