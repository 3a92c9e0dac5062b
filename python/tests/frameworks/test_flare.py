"""The FLARE example, in FLARE's simulator."""

import os
import pickle
import re
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from nvflare.apis.dxo import from_shareable
from nvflare.client.config import TransferType
from nvflare.fuel.utils.constants import FrameworkType
from nvflare.recipe import SimEnv

import sealedsum
from example_apps import load, plaintext_bases, plaintext_rounds
from flare_spy import Spy
from sealedsum.flare import SealedSumRecipe
from support import assert_close

pytestmark = pytest.mark.usefixtures("flare_ports")


@pytest.mark.parametrize("transfer", [TransferType.FULL, TransferType.DIFF])
def test_training_matches_plaintext_and_the_server_sees_only_receipts(
    transfer: TransferType, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    example = load("flare/job.py", monkeypatch)
    expected = plaintext_rounds(example.task, example.BANKS, example.ROUNDS)
    statistics = "statistics" if transfer == TransferType.FULL else None
    (seen := tmp_path / "seen").mkdir()
    with example.start_cluster() as cluster:
        recipe = example.make_recipe(
            cluster, statistics=statistics, params_transfer_type=transfer, stop_cond="loss < 0"
        )
        recipe.add_server_input_filter(Spy(str(seen)), tasks=["train"])
        recipe.add_server_output_filter(Spy(str(seen)), tasks=["train"])
        recipe.execute(SimEnv(clients=[kit.name for kit in cluster.kits], workspace_root=str(tmp_path)))
        for number, (base, _) in enumerate(expected, start=1):
            assert_close(cluster.banks()[0].fetch(number, wait=60).tensors, base)

    messages = [path.read_bytes() for path in seen.iterdir()]
    entries = [name for message in messages for name in from_shareable(pickle.loads(message)).data]
    assert entries.count("sealedsum_receipt") == example.BANKS * example.ROUNDS
    assert set(entries) == {"sealedsum_receipt", "sealedsum_round"}
    assert not any(b"numpy" in message or b"torch" in message for message in messages)

    # A site reports the loss of the model that it was given. The server must see only that of all the sites.
    answers = [
        dxo for dxo in map(from_shareable, map(pickle.loads, messages)) if "sealedsum_receipt" in dxo.data
    ]
    assert not any("loss" in repr(answer.meta) for answer in answers)
    logged = (tmp_path / "sealedsum/server/log.txt").read_text()  # `stop_cond` has FLARE log the metrics.
    losses = [float(loss) for loss in re.findall(r"global metrics: {'loss': (.*)}", logged)]
    assert len(losses) == (example.ROUNDS if statistics else 0)
    if statistics:
        assert losses[1:] == pytest.approx([loss for _, loss in expected[:-1]], abs=1e-4)


def test_a_second_job_continues_the_base_and_the_heads(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    example = load("flare/job.py", monkeypatch)
    expected = plaintext_bases(example.task, example.BANKS, 2 * example.ROUNDS)
    with example.start_cluster() as cluster:
        for job in (1, 2):
            sites = SimEnv(clients=[kit.name for kit in cluster.kits], workspace_root=f"{tmp_path}/{job}")
            example.make_recipe(cluster).execute(sites)
            round = job * example.ROUNDS
            assert_close(cluster.banks()[0].fetch(round, wait=60).tensors, expected[round - 1])


def test_a_job_with_fedadam_from_pinned_weights(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    example, adam = load("flare/job.py", monkeypatch), sealedsum.FedAdam(lr=0.02, betas=(0.5, 0.9))
    base = {name: t for name, t in example.task.initial_state().items() if name.startswith("base.")}
    layout, digest = adam.layout(base), sealedsum.digest_of(base)
    with sealedsum.local_cluster(
        layout, banks=example.BANKS, tolerance=1e-5, initial_digest=digest
    ) as cluster:
        recipe = example.make_recipe(cluster, statistics=None, optimizer=adam)
        recipe.execute(SimEnv(clients=[kit.name for kit in cluster.kits], workspace_root=str(tmp_path)))
        before, last = (cluster.banks()[0].fetch(example.ROUNDS + n, wait=60).tensors for n in (-1, 0))
    assert_close({name: last[f"fedadam/start/{name}"] for name in base}, adam.step(before)[0])


TASK = """
import torch

def make():
    model = torch.nn.Linear(2, 2, bias=False, dtype=torch.{dtype})
    model.weight.data.zero_()
    return model
"""
SCRIPT = """
import nvflare.client as flare
import numpy, torch
import task_of_{dtype} as task

flare.init()
site, model = int(flare.get_site_name()[-1]), task.make()
while flare.is_running():
    given = flare.receive().params["weight"]
    assert given.dtype == {given}, given.dtype
    flare.send(flare.FLModel(params={{"weight": given + site}}, meta={{"NUM_STEPS_CURRENT_ROUND": 1}}))
"""


@pytest.mark.parametrize(
    ("dtype", "given", "options"),
    [
        ("bfloat16", "torch.bfloat16", {}),
        ("bfloat16", "torch.bfloat16", {"params_transfer_type": TransferType.DIFF}),
        ("float16", "torch.float16", {"server_expected_format": "numpy"}),
        ("float32", "numpy.float32", {"framework": FrameworkType.NUMPY}),
    ],
)
def test_a_script_gets_the_kind_of_tensor_that_the_job_declares(
    dtype: str, given: str, options: dict[str, Any], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / f"task_of_{dtype}.py").write_text(TASK.format(dtype=dtype))
    (script := tmp_path / "script.py").write_text(SCRIPT.format(dtype=dtype, given=given))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), os.pathsep)
    with sealedsum.local_cluster({"weight": np.zeros((2, 2))}, banks=2) as cluster:
        kit, initial = str(cluster.kits[0].with_name("{site}")), f"task_of_{dtype}:make"
        recipe = SealedSumRecipe(initial=initial, kit=kit, min_clients=2, train_script=str(script), **options)
        recipe.execute(SimEnv(clients=[kit.name for kit in cluster.kits], workspace_root=f"{tmp_path}/work"))
        assert_close(cluster.banks()[0].fetch(2, wait=60).tensors, {"weight": np.full((2, 2), 3)})
