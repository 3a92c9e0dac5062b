"""What the package of commit 51b61273 saved opens whole. Those files must never be recorded again.

Its SharedBase saved them after round 2, with the kit of the first bank in that release's compact federation.
The n-th of the model's tensors, in the order of their names, had the values n, n + 0.25, n + 0.5, n + 0.75.
"""

import hashlib
import shutil
import subprocess
from pathlib import Path

import torch
from torch import nn

from sealedsum import Bank
from sealedsum._last_update import LastUpdate
from sealedsum.torch import SharedBase
from support import REPOSITORY

RECORDED = Path(__file__).with_name("checkpoints-of-51b61273")
SHA256 = "6b59afbf746727e647de142a34051961f1109351c7cdd431358e4fbf638e8c67"


def make() -> nn.Module:
    frozen, narrow = nn.Parameter(torch.zeros(4), False), torch.zeros(4, dtype=torch.bfloat16)
    model = nn.ParameterDict({"base": torch.zeros(1000), "head": torch.zeros(4)})
    model.frozen, model.narrow, model.norm = frozen, nn.Parameter(narrow), nn.BatchNorm1d(4)
    return model


def test_the_files_are_those_that_were_recorded() -> None:
    assert hashlib.sha256(b"".join(map(Path.read_bytes, sorted(RECORDED.iterdir())))).hexdigest() == SHA256


def test_the_head_and_the_last_update_open_whole_and_outlive_a_save(tmp_path: Path) -> None:
    archive = REPOSITORY / "testdata/releases/51b61273/plain-compact.test-keys.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xpJf", archive, "-C", tmp_path, "./banks"], check=True)
    bank = Bank(tmp_path / "banks/bank-0001")
    shutil.copytree(RECORDED, bank.checkpoint.parent)
    bank.checkpoint.with_suffix(".whole").touch()  # docs/upgrading.md has this step.
    expected = {
        name: (torch.arange(tensor.numel()).view(tensor.shape) % 4 / 4 + n).to(tensor.dtype)
        for n, (name, tensor) in enumerate(sorted(make().state_dict().items()), start=1)
    }
    last = LastUpdate(bank).read()
    assert last is not None and last.round == 2
    for _ in range(2):
        shared = SharedBase(bank, model := make(), shared="base")
        shared._copy_in(shared._member.resume())  # as catch_up does, which needs the cluster
        torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)
        shared.save()
