"""Flower and FLARE ask the model what each tensor is. With plain arrays they are right, or refuse by name."""

from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from numpy.testing import assert_allclose, assert_array_equal
from safetensors.torch import load_file, save_file
from torch import nn

import sealedsum
import sites
from sealedsum import FedAdam, LocalCluster, _tensors
from sealedsum.torch import shared_tensors
from sites import Model
from support import PATIENCE_S

WEIGHTS = [3, 7]
every_route = pytest.mark.parametrize("route", sites.ROUTES)
Make = Callable[[], nn.Module]


def module(buffers: Model | None = None, **parameters: torch.Tensor) -> nn.Module:
    model = nn.Module()
    for name, tensor in parameters.items():
        model.register_parameter(name, nn.Parameter(tensor))
    for name, tensor in (buffers or {}).items():
        model.register_buffer(name, tensor)
    return model


def arrays(model: nn.Module) -> Model:
    return OrderedDict((name, _tensors.to_numpy(tensor)) for name, tensor in model.state_dict().items())


def train(
    route: str,
    cluster: LocalCluster,
    make: Make,
    step: Callable[[int, Any], object],
    rounds: int,
    initial: Any = None,
    **options: Any,
) -> list[Model]:
    """Each task loads its arrays into a new model, and steps it. Returns what the first bank had loaded."""
    loaded = []

    def script(bank: int, given: Model) -> tuple[Model, int, Model]:
        model = make()
        model.load_state_dict({name: torch.tensor(array) for name, array in given.items()})
        if bank == 0:
            loaded.append(arrays(model))
        with torch.no_grad():
            step(bank, model)
        return model.state_dict(), WEIGHTS[bank], {}

    names = list(make().state_dict())
    sites.run(route, cluster, make() if initial is None else initial, script, rounds, names, **options)
    return loaded


def federation(make: Make, shared: Any = "*", **options: Any) -> LocalCluster:
    return sealedsum.local_cluster(shared_tensors(make(), shared), banks=2, **options)


@contextmanager
def refused(caplog: pytest.LogCaptureFixture, *words: str) -> Iterator[None]:
    """Flower's server gets only the kind of an error, and the bank's log has its words."""
    caplog.clear()
    with pytest.raises(sealedsum.BadUpdate) as error:
        yield
    for word in words:
        assert word in f"{error.value} {caplog.text}"


def rest(bank: int, model: Any) -> None:
    pass


@every_route
def test_a_view_is_refused_before_any_training(route: str, caplog: pytest.LogCaptureFixture) -> None:
    """Bug 202. Loading the private row would overwrite the average of the whole."""

    def make() -> nn.Module:
        whole = torch.zeros(2, 3)
        return module(whole=whole, row=whole[0])

    with federation(make, "whole") as cluster:
        for initial in (make(), make, make().state_dict, lambda: make().state_dict()):
            with refused(caplog, 'private "row" is a view of shared "whole"'):
                train(route, cluster, make, rest, 1, initial)
        with refused(caplog, '"row"', "untied=True"):
            train(route, cluster, make, rest, 1, arrays(make()))
        assert cluster.banks()[0].status().receipts == 0


@every_route
@pytest.mark.parametrize("plain", [False, True])
def test_a_head_that_equals_the_base_is_no_view(route: str, plain: bool) -> None:
    def make() -> nn.Module:
        return module(base=torch.arange(2.0), head=torch.arange(2.0))

    options: Model = {"initial": arrays(make()), "untied": True} if plain else {}
    with federation(make, "base") as cluster:
        loaded = train(
            route, cluster, make, lambda n, m: [m.base.add_(n + 1), m.head.add_(n + 1)], 3, **options
        )
    assert_allclose(loaded[2]["base"], np.arange(2) + 2 * 1.7, atol=1e-3)
    assert_array_equal(loaded[2]["head"], np.arange(2) + 2)


def test_a_hidden_tie_returns_just_what_an_untied_script_may() -> None:
    """So such a script must name its copy in `untied=`."""

    def result(model: Any, fit: Any) -> Model:
        model.load_state_dict({"base": torch.full((2,), 3.0), "head": torch.ones(2)})
        with torch.no_grad():
            fit(model)
        return arrays(model)

    tied: Any = module(base=torch.zeros(2))
    tied.head = nn.Parameter(tied.base.data[:])
    untied = module(base=torch.zeros(2), head=torch.zeros(2))
    honest = result(untied, lambda m: m.head.copy_(m.base.sub_(1)))  # Its head is a target network.
    np.testing.assert_equal(result(tied, lambda m: m.base.add_(1)), honest)


@pytest.mark.parametrize("route", sites.ROUTES[:2])
def test_simulated_banks_may_train_the_very_model_that_is_initial(route: str) -> None:
    model = nn.DataParallel(module(base=torch.zeros(2), head=torch.zeros(1)))
    with federation(lambda: model, "base") as cluster:
        loaded = train(route, cluster, lambda: model, lambda n, m: [p.add_(n + 1) for p in m.parameters()], 2)
    assert_allclose(loaded[1]["module.base"], 1.7, atol=1e-3)
    assert_array_equal(loaded[1]["module.head"], 1)


def test_layers_keep_their_names_if_initial_is_a_file(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    def make() -> nn.Module:
        return module(input=torch.zeros(2), hidden=torch.ones(2))

    def step(bank: int, model: Any) -> None:
        model.hidden += 1

    save_file(make().state_dict(), path := tmp_path / "initial.safetensors")
    in_order = OrderedDict((name, load_file(path)[name]) for name in ("input", "hidden"))
    with federation(make) as cluster:
        with refused(caplog, '"hidden" and "input"', "OrderedDict"):
            train("NumPyClient", cluster, make, step, 1, lambda: load_file(path))
        assert cluster.banks()[0].status().receipts == 0
        train("Message API", cluster, make, step, 1, lambda: load_file(path))
        for initial in (in_order, dict(in_order), make()):
            train("NumPyClient", cluster, make, step, 1, initial)
        found = cluster.banks()[0].fetch(4, wait=PATIENCE_S).tensors
    assert_allclose([found["input"], found["hidden"]], [[0, 0], [5, 5]], atol=1e-3)


@every_route
@pytest.mark.parametrize("buffers", [None, "undeclared", ["variance"]])
@pytest.mark.usefixtures("idle_banks")
def test_a_variance_never_comes_back_negative(route: str, buffers: Any) -> None:
    def make() -> nn.Module:
        model = module({"variance": torch.ones(64)}, weight=torch.zeros(2))
        model.norm = nn.BatchNorm1d(64)
        return model

    def step(bank: int, model: Any) -> None:
        model.variance.fill_(1e-30)
        model.norm.running_var.fill_(1e-30 * (bank + 1))

    options: Model = {} if buffers is None else {"initial": arrays(make())}
    options |= {"buffers": buffers} if isinstance(buffers, list) else {}
    with federation(make) as cluster:
        last = train(route, cluster, make, step, 2, **options)[-1]
    assert last["variance"].min() >= 0 and last["variance"].max() < 1e-3
    assert_array_equal(last["norm.running_var"], np.float32(1e-30))


@every_route
def test_a_parameter_is_averaged_whatever_its_name(route: str) -> None:
    def make() -> nn.Module:
        return module(amount=torch.zeros(1), amount_moving_mean=torch.zeros(1))

    def step(bank: int, model: Any) -> None:
        model.amount_moving_mean += bank + 1

    with federation(make) as cluster:
        train(route, cluster, make, step, 1)
        loaded = train(route, cluster, make, step, 2, arrays(make()))
    assert_allclose([one["amount_moving_mean"][0] for one in loaded], [1.7, 3.4], atol=1e-3)


@every_route
@pytest.mark.usefixtures("idle_banks")
def test_a_layout_from_a_file_keeps_no_parameter_in_silence(
    route: str, caplog: pytest.LogCaptureFixture
) -> None:
    def make() -> nn.Module:
        return module(amount=torch.zeros(1), running_var=torch.ones(2))

    with sealedsum.local_cluster(arrays(make()), banks=2, local="running_var") as cluster:
        for initial in (make(), make().state_dict(keep_vars=True), arrays(make())):
            with refused(caplog, '"running_var"', "--share"):
                train(route, cluster, make, rest, 1, initial)
        loaded = train(
            route, cluster, make, lambda n, model: model.running_var.add_(n + 1), 2, shared="amount"
        )
    assert_array_equal(loaded[1]["running_var"], 2)


@every_route
@pytest.mark.parametrize("plain", [False, True])
def test_fedadam_takes_no_step_on_a_buffer(route: str, plain: bool, caplog: pytest.LogCaptureFixture) -> None:
    def make() -> nn.Module:
        return module({"variance": torch.full((4,), 0.05)}, weight=torch.zeros(2))

    def step(bank: int, model: Any) -> None:
        model.variance.lerp_(torch.full((4,), 0.0025), 0.5)
        model.weight += 1

    adam = FedAdam()
    options: Model = {"initial": arrays(make())} | ({"buffers": "variance"} if plain else {})
    base = arrays(make()) if plain else shared_tensors(make(), "*")  # Only that states the roles.
    with sealedsum.local_cluster(adam.layout(base), banks=2) as cluster:
        if plain:
            with refused(caplog, "FedAdam", "buffers="):
                train(route, cluster, make, step, 1, arrays(make()), optimizer=adam)
        loaded = train(route, cluster, make, step, 4, optimizer=adam, **options)
    assert_allclose([one["variance"][0] for one in loaded], 0.0025 + 0.0475 / 2 ** np.arange(4), atol=1e-4)
    assert_allclose(loaded[1]["weight"], 0.01 * 0.1 / (0.1 + 1e-3), atol=1e-4)


@every_route
@pytest.mark.parametrize(("hidden", "clip"), [(-np.inf, False), (-1e9, True), (0.3, False)])
def test_a_mask_keeps_its_values(
    route: str, hidden: float, clip: bool, caplog: pytest.LogCaptureFixture
) -> None:
    def make() -> nn.Module:
        return module({"mask": torch.full((3, 3), hidden).triu(1)}, weight=torch.zeros(2))

    def step(bank: int, model: Any) -> None:
        model.weight += 1

    plain = arrays(make())
    layout = {"weight": np.zeros(2), "mask": np.zeros((3, 3))}
    if hidden < 0:
        with sealedsum.local_cluster(layout, banks=2) as cluster:
            for initial in None, plain:
                with refused(caplog, '"mask"', "--local"):
                    train(route, cluster, make, step, 1, initial, clip=clip)
    with sealedsum.local_cluster(layout, banks=2, local=["mask"] if hidden < 0 else []) as cluster:
        loaded = train(route, cluster, make, step, 2, clip=clip)
        loaded += train(route, cluster, make, step, 1, plain, clip=clip, untied=True, buffers="mask")
        loaded += train(route, cluster, make, step, 1, plain, clip=clip, untied=True)
    for round, one in enumerate(loaded):
        assert_array_equal(one["mask"], plain["mask"])
        assert_allclose(one["weight"], round, atol=1e-3)


@every_route
@pytest.mark.filterwarnings("ignore")  # PyTorch is moving its quantization to another package.
@pytest.mark.usefixtures("idle_banks")
def test_a_private_tensor_may_change_its_shape(route: str) -> None:
    def make() -> nn.Module:
        torch.manual_seed(0)
        model: Any = nn.Sequential(nn.Linear(4, 3), nn.Linear(3, 2))
        quantization: Any = torch.ao.quantization
        model.qconfig = quantization.get_default_qat_qconfig("x86")
        prepared: nn.Module = quantization.prepare_qat(model.train())
        return prepared

    def step(bank: int, model: Any) -> None:
        model(torch.ones(8, 4))
        model[1].bias += 1

    with federation(make, ["0.weight", "0.bias"]) as cluster:
        loaded = train(route, cluster, make, step, 2) + train(route, cluster, make, step, 1)
    assert [one["0.weight_fake_quant.scale"].shape for one in loaded] == [(1,), (3,), (3,)]
    assert_allclose(loaded[2]["1.bias"], loaded[0]["1.bias"].astype(np.float64) + 2, atol=1e-6)


@every_route
@pytest.mark.parametrize(("dtype", "unit"), [(torch.bfloat16, 2.0**-7), (torch.float16, 2.0**-10)])
@pytest.mark.usefixtures("idle_banks")
def test_a_light_banks_steps_add_up_in_a_narrow_type(
    route: str, dtype: torch.dtype, unit: float, caplog: pytest.LogCaptureFixture
) -> None:
    """Each step is the least that the type can take, so 30% of it is rounded away."""

    def make() -> nn.Module:
        return module(row=torch.ones(4, dtype=dtype))

    def step(bank: int, model: Any) -> None:
        model.row += unit if bank == 0 else 0

    with federation(make, tolerance=1e-5) as cluster:
        train(route, cluster, make, step, 4)
        assert_allclose(
            cluster.banks()[0].fetch(4, wait=PATIENCE_S).tensors["row"], 1 + 1.2 * unit, atol=5e-5
        )
        with refused(caplog, '"row"', str(dtype).removeprefix("torch.")):
            train(route, cluster, make, step, 1, {"row": np.ones(4, np.float32)})


@every_route
@pytest.mark.parametrize("plain", [False, True])
def test_unrelated_initial_models_are_refused(
    route: str, plain: bool, caplog: pytest.LogCaptureFixture
) -> None:
    """The program has no seed, so each site makes another model."""

    def make() -> nn.Module:
        return nn.Linear(32, 32)

    def script(bank: int, given: Model) -> tuple[Model, int, Model]:
        return {name: array + 1e-3 for name, array in given.items()}, WEIGHTS[bank], {}

    with federation(make) as cluster, refused(caplog, "initial"):
        initial = (lambda: arrays(make())) if plain else make
        sites.run(route, cluster, initial, script, 2, make().state_dict(), apart=True)


@every_route
@pytest.mark.usefixtures("idle_banks")
def test_a_tensor_that_the_script_unfreezes_keeps_its_training(route: str) -> None:
    def make() -> nn.Module:
        model = module(base=torch.zeros(2), backbone=torch.zeros(3, dtype=torch.bfloat16))
        model.get_parameter("backbone").requires_grad_(False)
        return model

    with federation(make, "base") as cluster:
        loaded = train(route, cluster, make, lambda _, model: model.base.add_(1), 2)
        loaded += train(route, cluster, make, lambda _, model: model.backbone.add_(1), 2)
        loaded += train(route, cluster, make, rest, 2)
    assert [one["backbone"][0] for one in loaded] == [0, 0, 0, 1, 2, 2]


def test_a_tensor_that_no_framework_carries_is_refused_by_name(caplog: pytest.LogCaptureFixture) -> None:
    def make() -> nn.Module:
        return module({"graph": torch.eye(3).to_sparse()}, base=torch.zeros(2))

    with federation(make, "base") as cluster, refused(caplog, '"graph" is sparse'):
        train("Message API", cluster, make, rest, 1)
