"""The checkpoint has what trains or changes, and a restart gives that back and nothing else."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from peft import LoraConfig, get_peft_model
from torch import nn

import sealedsum
from sealedsum import BadRequest, Bank, CheckpointError, _checkpoint, _sight
from sealedsum._backbone import HASH
from sealedsum._untouched import UNTOUCHED
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, command, eventually


@pytest.fixture
def bank() -> Iterator[Bank]:
    with sealedsum.local_cluster({"base": np.zeros(2)}, banks=1) as cluster:
        yield cluster.banks()[0]


def plain(seed: int = 0) -> nn.Module:
    frozen = nn.Parameter(torch.randn(10_000, generator=torch.Generator().manual_seed(seed)), False)
    return nn.ParameterDict({"base": torch.zeros(2), "head": torch.zeros(2), "frozen": frozen})


def adapted(release: int) -> Any:
    torch.manual_seed(release)
    layers = nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Linear(16, 1))
    layers(torch.randn(8, 16))  # The running statistics belong to the release.
    torch.manual_seed(0)
    model = get_peft_model(layers, LoraConfig(target_modules=["0"], r=2))
    model.base, model.head = nn.Parameter(torch.zeros(2)), nn.Parameter(torch.zeros(2))
    return model


def exchange(
    bank: Bank, model: nn.Module, train: Callable[[], object] = lambda: None, **options: Any
) -> None:
    options.setdefault("shared", "base")
    shared = SharedBase(bank, model, **options)
    shared.catch_up()
    model.state_dict()["head"].add_(1)
    train()
    assert shared.exchange(weight=1, wait=PATIENCE_S).receipt


def saved_names(bank: Bank) -> set[str]:
    return {n for n in safetensors.numpy.load_file(bank.checkpoint) if not n.startswith((HASH, UNTOUCHED))}


@pytest.mark.parametrize("checkpoint_has_everything", [False, True])
def test_a_restart_takes_a_newer_pretrained_model_only_with_consent(
    bank: Bank, checkpoint_has_everything: bool
) -> None:
    old, new = adapted(1), adapted(2)
    if checkpoint_has_everything:  # as earlier versions wrote it
        old.head.data += 1
        private = {name: tensor.numpy() for name, tensor in old.state_dict().items() if name != "base"}
        _checkpoint.write(bank.checkpoint, _checkpoint.Checkpoint(0, private))
        bank.checkpoint.with_suffix(".whole").touch()
    else:
        exchange(bank, old)
    with pytest.raises(CheckpointError, match="create the empty file") as refusal:
        exchange(bank, adapted(2))
    assert bank._last_receipt() == (not checkpoint_has_everything)
    Path(str(refusal.value).split()[-1]).touch()
    exchange(bank, new)
    # A checkpoint without marks is refused only after the training, which is kept.
    expected = adapted(2).state_dict() | {"head": torch.full((2,), 2.0 + checkpoint_has_everything)}
    torch.testing.assert_close(new.state_dict(), expected, rtol=0, atol=0)
    assert saved_names(bank) == {n for n, p in new.named_parameters() if p.requires_grad} - {"base"}


def test_a_checkpoint_with_a_frozen_layer_in_it_opens_whole_again_and_again(bank: Bank) -> None:
    private = {name: tensor.numpy() + 1 for name, tensor in plain(1).state_dict().items() if name != "base"}
    _checkpoint.write(bank.checkpoint, _checkpoint.Checkpoint(0, private))
    bank.checkpoint.with_suffix(".whole").touch()
    with pytest.raises(CheckpointError, match='"frozen"'):  # The program's may be a newer release.
        exchange(bank, refused := plain(2))
    (model := plain(3)).load_state_dict(safetensors.torch.load_file(bank.checkpoint), strict=False)
    exchange(bank, model)
    for steps, one in enumerate([refused, model], start=2):
        assert np.array_equal(one.state_dict()["frozen"], private["frozen"])
        assert one.state_dict()["head"].tolist() == [steps, steps]


def test_a_frozen_layer_that_was_made_at_random_is_refused_by_name_and_can_be_had_back(bank: Bank) -> None:
    exchange(bank, plain(1))
    kept = bank.checkpoint.with_suffix(".frozen.safetensors")
    with pytest.raises(CheckpointError, match=f'frozen "frozen" .*{kept.name}'):
        SharedBase(bank, plain(2), shared="base")
    (model := plain(2)).load_state_dict(safetensors.torch.load_file(kept), strict=False)
    exchange(bank, model)
    assert torch.equal(model.state_dict()["frozen"], plain(1).state_dict()["frozen"])
    with pytest.raises(CheckpointError, match="create the empty file") as refusal:
        SharedBase(bank, plain(3), shared="base")
    Path(str(refusal.value).split()[-1]).touch()
    exchange(bank, model := plain(3))
    expected = plain(3).state_dict() | {"head": torch.full((2,), 3.0)}
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)


def test_one_random_layer_in_a_pretrained_model_is_not_taken_for_a_new_release(bank: Bank) -> None:
    exchange(bank, adapted(1))
    (model := adapted(1)).state_dict()["base_model.model.2.weight"].normal_()
    with pytest.raises(CheckpointError, match=r"model\.2\.weight"):
        SharedBase(bank, model, shared="base")


def test_a_frozen_tensor_that_changes_is_saved_even_if_pytorch_did_not_count_the_write(bank: Bank) -> None:
    first = plain()
    exchange(bank, first, lambda: first.get_parameter("frozen").data[1234:1235].add_(1))
    for _ in range(2):
        exchange(bank, restarted := plain())
        assert torch.equal(restarted.state_dict()["frozen"], first.state_dict()["frozen"])


def test_freezing_the_head_and_unfreezing_the_rest_loses_nothing(bank: Bank) -> None:
    exchange(bank, plain())
    for expected in (2, 3):
        model = plain()
        model.get_parameter("head").requires_grad = False
        model.get_parameter("frozen").requires_grad = True
        exchange(bank, model)
        assert model.state_dict()["head"].tolist() == [expected] * 2


def test_the_frozen_tensors_are_hashed_once(bank: Bank, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_sight, "hash_of", hashed := Mock(wraps=_sight.hash_of))
    SharedBase(bank, plain(), shared="base").run(lambda: 1, until_round=3)
    assert (hashed.call_count, saved_names(bank)) == (1, {"head"})


@pytest.mark.filterwarnings("ignore")
def test_quantization_aware_training_starts_again() -> None:
    def make() -> nn.Module:
        torch.manual_seed(0)
        model: Any = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 2))
        quantization: Any = torch.ao.quantization
        model.qconfig, model.head = quantization.get_default_qat_qconfig("x86"), nn.Parameter(torch.zeros(2))
        prepared: nn.Module = quantization.prepare_qat(model.train())
        return prepared

    base, rows, trained = ["0.weight", "0.bias"], torch.randn(8, 4), make()
    with sealedsum.local_cluster(shared_tensors(trained, base), banks=1) as cluster:
        (bank,) = cluster.banks()
        exchange(bank, trained, lambda: trained(rows), shared=base)
        SharedBase(bank, restarted := make(), shared=base).catch_up()
        torch.testing.assert_close(restarted.state_dict(), trained.state_dict(), rtol=0, atol=0)
        assert torch.equal(restarted(rows), trained(rows))
        exchange(bank, fresh := make(), lambda: fresh(rows), shared=base, restore_head=False)


def with_buffer(tensor: torch.Tensor) -> nn.Module:
    model = nn.ParameterDict({"base": torch.zeros(2), "head": torch.zeros(2)})
    model.register_buffer("kept", tensor)
    return model


def test_a_buffer_that_training_has_resized_is_told_from_another_models(bank: Bank) -> None:
    model = with_buffer(torch.zeros(2, 3))
    exchange(bank, model, lambda: setattr(model, "kept", torch.ones(5, 3)))
    for _ in range(2):
        exchange(bank, restarted := with_buffer(torch.zeros(2, 3)))
        assert torch.equal(restarted.get_buffer("kept"), torch.ones(5, 3))
    with pytest.raises(CheckpointError, match=r'another model: tensor "kept"'):
        SharedBase(bank, with_buffer(torch.zeros(2, 4)), shared="base")


KINDS: dict[str, Callable[[torch.Tensor], torch.Tensor]] = {
    "sparse": lambda dense: dense.to_sparse(),
    "compressed rows": lambda dense: dense.to_sparse_csr(),
    "complex128": lambda dense: dense.to(torch.complex128) * (0.1 + 0.3j),
    "complex scalar": lambda dense: dense.sum().to(torch.complex128) * 1j,
    "quantized": lambda dense: torch.quantize_per_tensor(dense, 0.5, 0, torch.qint8),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", KINDS)
def test_a_buffer_that_numpy_lacks_is_saved_and_restored(bank: Bank, kind: str) -> None:
    model, trained = with_buffer(KINDS[kind](torch.eye(3))), KINDS[kind](torch.ones(3, 3).triu())
    assert list(shared_tensors(model, "*")) == ["base", "head"]
    exchange(bank, model, lambda: setattr(model, "kept", trained))
    exchange(bank, restarted := with_buffer(KINDS[kind](torch.eye(3))))
    torch.testing.assert_close(restarted.get_buffer("kept"), trained, rtol=0, atol=0)


def test_a_tensor_without_values_is_refused_by_name() -> None:
    for layer in (nn.LazyLinear(2), nn.Linear(2, 2, device="meta")):
        with pytest.raises(BadRequest, match=r'"1\.weight"'):
            shared_tensors(nn.Sequential(nn.Linear(2, 2), layer), "0")


@pytest.mark.parametrize("into_the_base", [False, True])
def test_a_new_shape_that_moves_a_tensor_keeps_the_rest_of_the_head(
    into_the_base: bool, tmp_path: Path
) -> None:
    def make() -> nn.Module:
        return nn.ParameterDict({name: torch.zeros(2) for name in ("base", "moved", "head")})

    before, after = (["base"], ["base", "moved"])[:: 1 if into_the_base else -1]
    safetensors.torch.save_file(shared_tensors(make(), after), tmp_path / "shape")
    with sealedsum.local_cluster(shared_tensors(make(), before), banks=1) as cluster:
        (bank,), old = cluster.banks(), make()
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "shape")
        exchange(bank, old, lambda: old.state_dict()["moved"].add_(0.5), shared=before)
        eventually(lambda: bank.status().open_round == 2)
        for head in (2, 3):
            exchange(bank, new := make(), shared=after)
            assert new.state_dict()["head"].tolist() == [head] * 2
            assert new.state_dict()["moved"].tolist() == [0 if into_the_base else 0.5] * 2
        copies = [safetensors.numpy.load_file(path) for path in bank.checkpoint.parent.glob("*-old-*")]
        assert [copy["moved"].tolist() for copy in copies] == [[0.5, 0.5]] * into_the_base
