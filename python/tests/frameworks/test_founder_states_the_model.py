"""A live model states what its tensors mean, and a bank whose model means something else sends nothing."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import torch
import transformers
from peft import LoraConfig, get_peft_model
from torch import nn

import sealedsum
from sealedsum import BadUpdate
from sealedsum._site import Options, Task
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, command

LORA = "*lora_*"


def bert(release: int = 0, **settings: Any) -> Any:
    torch.manual_seed(release)
    sizes = {"vocab_size": 9, "hidden_size": 8, "intermediate_size": 8, "max_position_embeddings": 4}
    config: Any = sizes | {"num_hidden_layers": 1, "num_attention_heads": 2} | settings
    library: Any = transformers
    return library.BertForSequenceClassification(library.BertConfig(**config))


def adapted(release: int = 0, alpha: int = 8, **settings: Any) -> Any:
    pretrained = bert(release, **settings)
    torch.manual_seed(0)
    return get_peft_model(pretrained, LoraConfig(r=2, lora_alpha=alpha))


def test_other_frozen_weights_and_settings_are_refused_by_name(tmp_path: Path) -> None:
    sealedsum.write_founding_file(shared_tensors(adapted(), LORA), tmp_path / "base.safetensors")
    with sealedsum.local_cluster(tmp_path / "base.safetensors", banks=2) as cluster:
        bank = cluster.banks()[0]
        others = {
            "frozen.*embeddings": adapted(release=1),
            "lora_alpha": adapted(alpha=16),
            "num_attention_heads": adapted(num_attention_heads=4),
        }
        for words, model in others.items():
            with pytest.raises(BadUpdate, match=words):
                SharedBase(bank, model, shared=LORA)
            with pytest.raises(BadUpdate, match=words):
                bank.submit(shared_tensors(model, LORA), round=1, after=0, weight=1)
        options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
        with pytest.raises(BadUpdate, match="frozen"):
            Task(bank, adapted(release=1).state_dict(), 0, options, restore=True)
        assert bank.status().receipts == 0
        for model in adapted().bfloat16(), adapted().half(), adapted(hidden_dropout_prob=0.3):
            shared = SharedBase(bank, model, shared=LORA)
        model.load_state_dict(adapted(release=1).state_dict())
        next(one for one in model.parameters() if one.requires_grad).data += 0.1
        with pytest.raises(BadUpdate, match="frozen"):
            shared.exchange(weight=1, wait=0)


def test_a_new_shape_lets_all_banks_change_their_frozen_weights(tmp_path: Path) -> None:
    with sealedsum.local_cluster(shared_tensors(adapted(), LORA), banks=2) as cluster:
        bank, operator = cluster.banks()[0], ("--kit", cluster.operator_kit)
        running = SharedBase(bank, model := adapted(), shared=LORA)
        sealedsum.write_founding_file(shared_tensors(adapted(1), LORA), tmp_path / "new")
        command("model", "reshape", *operator, "default", tmp_path / "new")
        command("round", "abandon", *operator, "--round=1", "--reason=a new release")
        next(one for one in model.parameters() if one.requires_grad).data += 0.1
        with pytest.raises(BadUpdate, match="frozen"):
            running.exchange(weight=1, wait=PATIENCE_S)
        SharedBase(cluster.banks()[1], adapted(1), shared=LORA)


def test_a_loop_compares_what_a_new_shape_has_begun_to_record(tmp_path: Path) -> None:
    with sealedsum.local_cluster(dict(shared_tensors(adapted(), LORA)), banks=1) as cluster:
        running = SharedBase(bank := cluster.banks()[0], adapted(release=1), shared=LORA)
        sealedsum.write_founding_file(shared_tensors(adapted(), LORA), tmp_path / "new")
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "new")
        running.exchange(weight=1, wait=PATIENCE_S)
        command("describe", "--kit", bank.kit, "--refresh")
        with pytest.raises(BadUpdate, match="frozen"):
            running.exchange(weight=1, wait=PATIENCE_S)


def test_loops_with_other_scales_get_no_average_though_the_founder_stated_none() -> None:
    with sealedsum.local_cluster(dict(shared_tensors(adapted(), LORA)), banks=2) as cluster:
        models = adapted(alpha=8), adapted(alpha=16)
        first, second = (SharedBase(*pair, shared=LORA) for pair in zip(cluster.banks(), models, strict=True))
        for model in models:
            next(one for one in model.parameters() if one.requires_grad).data += 0.01
        with pytest.raises(sealedsum.NotPublished):
            first.exchange(weight=1, wait=0)
        with pytest.raises(BadUpdate, match="lora_alpha"):
            second.exchange(weight=1, wait=PATIENCE_S)


def test_personal_layers_may_differ() -> None:
    def make(seed: int) -> nn.Module:
        torch.manual_seed(seed)
        return nn.ModuleDict({"own": nn.Linear(2, 2).requires_grad_(False), "base": nn.Linear(2, 2)})

    with sealedsum.local_cluster(shared_tensors(make(0), personal="own"), banks=2) as cluster:
        assert SharedBase(cluster.banks()[0], make(1)).catch_up() is None


def test_a_tie_that_the_founder_lacks_is_refused() -> None:
    model: Any = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2))
    with sealedsum.local_cluster(shared_tensors(model), banks=2) as cluster:
        model[1].weight = model[0].weight
        with pytest.raises(BadUpdate, match=r'"0\.weight" and "1\.weight" are tied'):
            SharedBase(cluster.banks()[0], model)


def test_classes_in_another_order_are_refused_only_if_the_classifier_is_shared() -> None:
    first, other = (bert(id2label=dict(enumerate(order))) for order in ("abc", "cba"))
    with sealedsum.local_cluster(shared_tensors(first), banks=2) as cluster:
        with pytest.raises(BadUpdate, match="id2label"):
            SharedBase(cluster.banks()[0], other)
        cluster.add_model("body", shared_tensors(first, "bert"))
        SharedBase(cluster.banks("body")[0], other, shared="bert")


def test_labels_in_another_order_are_refused() -> None:
    table = pd.DataFrame(np.eye(2), index=["amount", "night"], columns=["cards", "wires"])
    base = {"table": table, "coef": table["cards"]}
    with sealedsum.local_cluster(base, banks=1) as cluster:
        (bank,) = cluster.banks()
        for name, turned in [*((n, one[::-1]) for n, one in base.items()), ("table", table.iloc[:, ::-1])]:
            with pytest.raises(BadUpdate, match=f"labels.*{name}|{name}.*labels"):
                bank.submit(base | {name: turned}, round=1, after=0, weight=1)
        bank.submit(base, round=1, after=0, weight=1)
        np.testing.assert_allclose(bank.fetch(1, wait=PATIENCE_S).tensors["table"], table, atol=1e-4)


def test_labels_that_count_from_0_are_compared_too() -> None:
    counts = pd.Series([1, 1, 1, 0]).value_counts()
    with (
        sealedsum.local_cluster({"counts": counts}, banks=2) as cluster,
        pytest.raises(BadUpdate, match="labels"),
    ):
        cluster.banks()[0].submit({"counts": counts.sort_index()}, round=1)


def test_banks_that_draw_a_small_added_tensor_differently_get_no_blend(tmp_path: Path) -> None:
    def make(added: float | None = None) -> Any:
        more = {} if added is None else {"added": torch.full((2,), added)}
        return nn.ParameterDict({"first": torch.zeros(2)} | more)

    with sealedsum.local_cluster(shared_tensors(make()), banks=2) as cluster:
        sealedsum.write_founding_file(shared_tensors(make(0.0)), tmp_path / "new")
        command("model", "reshape", "--kit", cluster.operator_kit, "default", tmp_path / "new")
        for bank in cluster.banks():
            bank.submit({"first": np.ones(2)}, round=1, after=0, weight=1)
        bank.fetch(1, wait=PATIENCE_S)
        for bank, added, error in zip(
            cluster.banks(), (1.0, 2.0), (sealedsum.NotPublished, BadUpdate), strict=True
        ):
            (shared := SharedBase(bank, model := make(added), shared="*")).catch_up()
            model["first"].data += 0.1
            with pytest.raises(error, match="start" if error is BadUpdate else None):
                shared.exchange(weight=1, wait=PATIENCE_S if error is BadUpdate else 2)
