"""Bug 202: `initial` returns copies, so only the values show that one tensor is a slice of another."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum import _slices, _tensors
from sealedsum._site import Options, Task
from support import PATIENCE_S

VIEWS: dict[str, Callable[[torch.Tensor], torch.Tensor]] = {
    "rows": lambda whole: whole[4:20],
    "a column": lambda whole: whole[:, 3],
    "a transposed block": lambda whole: whole[2:18, 5:].T,
    "a reshaped run": lambda whole: whole.view(-1)[7:247].view(2, 10, 12),
}


def state_of(model: nn.Module) -> dict[str, Any]:
    return {name: _tensors.to_numpy(tensor).copy() for name, tensor in model.state_dict().items()}


def run_round(cluster: sealedsum.LocalCluster, make_model: Callable[[], nn.Module], after: int) -> None:
    """Each bank takes a first step of Adam, which moves nearly every value by the same amount, up or down."""
    options = Options(shared=None, clip=False, max_lag=0, wait=PATIENCE_S, optimizer=None)
    for seed, bank in enumerate(cluster.banks(), start=10 * after):
        torch.manual_seed(0)
        model = make_model()
        task = Task(bank, state_of(model), after, options, restore=True)
        model.load_state_dict({name: torch.tensor(array) for name, array in task.model.items()})
        torch.manual_seed(seed)
        for parameter in model.parameters():
            parameter.grad = torch.randn_like(parameter)
        torch.optim.Adam(model.parameters(), lr=0.01).step()
        assert task.submit(state_of(model), 1)


@pytest.mark.parametrize(
    ("view", "shared", "dtype"),
    [
        *((view, "whole", torch.float32) for view in VIEWS),
        ("rows", "whole", torch.bfloat16),
        ("rows", "part", torch.float32),
    ],
)
def test_no_update_is_sent_once_a_slice_has_overwritten_an_average(
    view: str, shared: str, dtype: torch.dtype
) -> None:
    def make_model() -> nn.Module:
        whole = torch.randn(24, 16, dtype=dtype) / 16
        tensors = {"whole": whole, "part": VIEWS[view](whole)}
        return nn.ParameterDict(sorted(tensors.items(), key=lambda item: item[0] != shared))

    with sealedsum.local_cluster({shared: state_of(make_model())[shared]}, banks=2) as cluster:
        run_round(cluster, make_model, 0)  # There is no average to overwrite yet.
        with pytest.raises(sealedsum.BadUpdate, match="seems to be a view"):
            run_round(cluster, make_model, 1)
        assert cluster.banks()[0].status().receipts == 0


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_tensors_that_only_start_as_slices_are_not_refused(dtype: torch.dtype) -> None:
    def make_model() -> nn.Module:
        weight, bias = torch.randn(24, 16, dtype=dtype) / 16, torch.zeros(4000, dtype=dtype)
        heads = {name: view(weight).clone() for name, view in VIEWS.items()}
        biases = {f"bias of {size}": bias[:size].clone() for size in range(1, 12)}
        return nn.ParameterDict({"weight": weight, "bias": bias} | heads | biases)

    base = {"weight": np.zeros((24, 16), np.float32), "bias": np.zeros(4000, np.float32)}
    with sealedsum.local_cluster(base, banks=2) as cluster:
        for after in range(3):
            run_round(cluster, make_model, after)


def test_an_average_that_only_rounds_to_a_private_copy_is_not_refused() -> None:
    """A frozen base comes back with noise, which a script in bfloat16 rounds away."""
    frozen = (torch.randn(64, generator=torch.Generator().manual_seed(0)) / 16).bfloat16().float().numpy()
    given = {"base": frozen + np.float32(1e-6), "head": np.append(frozen, 0)}
    trained = {"base": frozen, "head": np.append(frozen, 1)}
    assert _slices.find(given, trained, ["head"], ["base"]) is None


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_private_copy_of_the_average_is_not_refused_if_training_moves_few_rows(dtype: torch.dtype) -> None:
    """FedProx's anchor for a large embedding has the same values wherever training did not reach."""
    average, old = torch.randn(2, 1000, 4, generator=torch.Generator().manual_seed(0)) / 16
    anchor = average.to(dtype).float().numpy()
    base = anchor.copy()
    base[np.abs(base).max(axis=1).argmin()] += 0.01
    given = {"base": average.numpy(), "anchor": old.to(dtype).float().numpy()}
    assert _slices.find(given, {"base": base, "anchor": anchor}, ["anchor"], ["base"]) is None
