"""FedAdam, computed at the banks."""

import json
from collections.abc import Iterator, Mapping
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np

from sealedsum import _checkpoint, _tensors, _values
from sealedsum._carried import ROOM
from sealedsum._ranges import LazyTensor
from sealedsum._records import Arrays, Model
from sealedsum._statement import Stated
from sealedsum._tensors import Tensors
from sealedsum._values import Base, Values
from sealedsum.errors import BadUpdate, CheckpointError

NOTE = ".fedadam.json"
PREFIX = "fedadam/"
START, MEAN, SPREAD = f"{PREFIX}start/", f"{PREFIX}mean/", f"{PREFIX}spread/"
NO_STEP = -0.05
"""A spread is a root, so never negative. If its first value is below this, no gradient trains the tensor."""


# FedAdam is meant to help when the banks' data differ a lot. No gain was measured: a test shows only that it
# follows the paper's formulas, within 1e-3. It is off because it makes each update four times as large. Pass
# it as `optimizer` if plain averaging trains badly and the links can bear that. See
# journal/python-training.md.
@dataclass(frozen=True)
class FedAdam:
    """The server optimizer of Reddi et al., "Adaptive Federated Optimization" (2021), without a server.

    Adam's step needs the average in the clear, so every bank takes it for itself. A bank that missed a
    round would lack Adam's state, so the state travels with each update, and any one aggregate is enough
    to compute the next base. That makes an update four times as large. Deal the kits for
    `FedAdam.layout(base)`, and give every bank the same settings.

    Args:
        lr: the server's learning rate.
        betas: how slowly the running mean and the running square of the changes forget.
        tau: keeps the step small where the changes are tiny. It should be well above the noise.
    """

    lr: float = 0.01
    betas: tuple[float, float] = (0.9, 0.99)
    tau: float = 1e-3

    @staticmethod
    def layout(base: Tensors) -> Arrays:
        """Returns the base with room for Adam's state, to deal kits or start a local cluster with."""
        arrays = _tensors.to_float32(base)
        state = initial_state(
            {n: a for n, a in arrays.items() if n.split(".")[-1] not in (ROOM, *_tensors.STATISTICS)}
        )
        arrays |= {name: _values.whole(tensor) for name, tensor in state.items()}
        if isinstance(base, Stated):
            return Stated(
                arrays, {**base.roles, **dict.fromkeys(state, "trained")}, base.context, base.buffers
            )
        return arrays

    def step(self, aggregate: Mapping[str, np.ndarray]) -> tuple[Arrays, Arrays]:
        """Returns the next base, and the state to send with updates of it. Buffers get the plain average."""
        base: Model = {}
        state: Model = {}
        forget_mean, forget_square = self.betas
        for name in (name for name in aggregate if START + name in aggregate):
            if (aggregate[SPREAD + name].flat[:1] < NO_STEP).any():
                base[name] = aggregate[name]
                continue
            start = aggregate[START + name]
            change = aggregate[name] - start
            mean = forget_mean * aggregate[MEAN + name] + (1 - forget_mean) * change
            # The root travels, and not the square, which would be lost in the noise.
            spread = np.sqrt(forget_square * aggregate[SPREAD + name] ** 2 + (1 - forget_square) * change**2)
            base[name] = start + self.lr * mean / (spread + self.tau)
            state |= {START + name: base[name], MEAN + name: mean, SPREAD + name: spread}
        return _tensors.to_float32(base), _tensors.to_float32(state)


def steps(adam: FedAdam, aggregate: Base) -> Iterator[tuple[str, Values]]:
    """Yields the next base and its state, with only one tensor and its state in memory at a time."""
    for name in (name for name in aggregate if START + name in aggregate):
        base, state = adam.step(
            {key + name: np.asarray(aggregate[key + name]) for key in ("", START, MEAN, SPREAD)}
        )
        yield from (base | state).items()


def initial_state(base: Base, first_spread: float = 0) -> Base:
    state: Base = {}
    for name, tensor in base.items():
        state |= {
            START + name: tensor,
            MEAN + name: _zeros(tensor, 0),
            SPREAD + name: _zeros(tensor, first_spread),
        }
    return state


def _zeros(like: Values, first: float) -> Values:
    zeros = LazyTensor(like.shape, lambda start, stop: np.where(np.arange(start, stop), 0, first))
    return _values.whole(zeros) if isinstance(like, np.ndarray) else zeros


def check_room(layout: Mapping[str, tuple[int, ...]], parameters: list[str]) -> None:
    """A tensor whose state has another name would take no step, and so keep its initial weights."""
    with_room = {*parameters, *(name for name in layout if START + name in layout)}
    needed = {prefix + name for name in with_room for prefix in (START, MEAN, SPREAD)}
    if wrong := needed ^ {name for name in layout if name.startswith(PREFIX)}:
        raise BadUpdate(
            "the federation's room for FedAdam's state is not that of FedAdam.layout(base): "
            f'see "{min(wrong)}"'
        )


def no_step(update: Base, bound: float) -> Base:
    """Returns a state that tells whoever fetches the round to take the plain average of these tensors."""
    return initial_state(update, -min(1, bound))


def note(checkpoint: Path, adam: FedAdam) -> None:
    """Keeps the settings for the last round's step, which a program without FedAdam may have to take."""
    path, settings = checkpoint.with_suffix(NOTE), json.dumps(asdict(adam), default=float).encode()
    if not path.exists() or path.read_bytes() != settings:
        _checkpoint.replace(path, settings)


def recall(checkpoint: Path) -> FedAdam:
    path = checkpoint.with_suffix(NOTE)
    try:
        return FedAdam(**json.loads(path.read_bytes()))
    except (OSError, TypeError, ValueError) as error:
        raise CheckpointError(
            f"the latest round needs a last step of FedAdam, whose settings are not in {path}: copy that "
            "file from another bank, or write the federation's settings there, "
            f"as in {json.dumps(asdict(FedAdam()))}"
        ) from error
