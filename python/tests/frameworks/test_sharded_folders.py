"""A model goes from PyTorch or from `save_pretrained` to a round and back, in its own shards and types."""

import json
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers

import sealedsum
from sealedsum._command import run
from sealedsum.torch import SharedBase
from support import PATIENCE_S


def llama(seed: int) -> Any:
    torch.manual_seed(seed)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 3, "num_attention_heads": 4}
    library: Any = transformers
    return library.LlamaForCausalLM(library.LlamaConfig(vocab_size=500, **sizes)).to(torch.bfloat16)


def test_a_folder_and_a_live_model_in_bfloat16_get_the_same_average(tmp_path: Path) -> None:
    saved, live, folder, out = llama(1), llama(2), tmp_path / "saved", tmp_path / "next"
    for trained, first in zip(live.parameters(), saved.parameters(), strict=True):
        trained.data.lerp_(first.data, 0.75)  # Unrelated weights would be refused.
    saved.save_pretrained(folder, max_shard_size="40KB")
    mean = {
        name: (t.double() + live.state_dict()[name].double()) / 2 for name, t in saved.state_dict().items()
    }
    with sealedsum.local_cluster(live.state_dict(), banks=2) as cluster:
        run("model", "add", f"--kit={cluster.operator_kit}", "llama", str(folder))
        access = [f"--kit={cluster.kits[0]}", "--model=llama", "--round=1"]
        bank = cluster.banks("llama")[1]
        bank.submit(live.state_dict(), round=1, after=0, weight=1, wait=PATIENCE_S)
        run("submit", *access, "--after=0", "--weight=1", str(folder))
        bank.fetch(1, wait=PATIENCE_S, into=dict(live.named_parameters()))
        run("fetch", *access, f"--like={folder}", f"--out={out}", f"--wait={PATIENCE_S}s")

    index = "model.safetensors.index.json"
    assert len(set(json.loads((out / index).read_text())["weight_map"].values())) > 2
    assert {file.name for file in out.iterdir()} == {file.name for file in folder.iterdir()}
    loaded = transformers.AutoModelForCausalLM.from_pretrained(out, dtype="auto").state_dict()
    for name, tensor in live.state_dict().items():
        torch.testing.assert_close(loaded[name], tensor, rtol=0, atol=0)
        torch.testing.assert_close(tensor.double(), mean[name], rtol=2**-8, atol=2e-5)


@pytest.mark.parametrize("shard_size", ["40KB", "1GB"])
def test_python_founds_a_model_on_a_folder_and_starts_from_it(shard_size: str, tmp_path: Path) -> None:
    (pretrained := llama(1)).save_pretrained(folder := tmp_path / "saved", max_shard_size=shard_size)
    with sealedsum.local_cluster(folder, banks=1, differences=True) as cluster:
        shared = SharedBase(cluster.banks()[0], model := llama(2))
        with pytest.raises(sealedsum.BadRequest, match="one index"):
            shared.catch_up(initial=tmp_path)
        shared.run(lambda: 10**6, initial=folder, until_round=1)
    torch.testing.assert_close(model.state_dict(), pretrained.state_dict(), rtol=0, atol=0)
