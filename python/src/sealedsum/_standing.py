"""Where one bank's training stands, and the steps from one standing to the next.

Nothing here reads a file or asks the cluster. `Member` does that, and holds the present standing.
"""

from collections.abc import Container
from dataclasses import dataclass, field, replace

import numpy as np

from sealedsum import _fedadam, _initial, _values
from sealedsum._carried import ROOM
from sealedsum._checkpoint import Checkpoint
from sealedsum._fedadam import FedAdam
from sealedsum._initial import START, VALUES_ROW
from sealedsum._values import Base, Block, Values, mapped

ABOVE_ZERO = 0.05
"""A value that noise has made negative becomes this much of its size, since some scalers divide by it."""


@dataclass(frozen=True, eq=False)
class Standing:
    round: int
    """The last round loaded, or 0."""
    base: Base
    """The base of that round, or the initial one. It is float32, whatever the model is."""
    start: Values | None
    """The `start_of` the weights in the base that no round has given."""
    adam: Base
    """FedAdam's state, if the federation uses that."""
    reach: dict[str, float]
    """The largest magnitude in each tensor of the base, before any step of FedAdam."""
    is_known: bool = True
    """If not, base has only the values of a model that has been trained since."""
    is_pending: bool = False
    """Whether the model trains on from the bank's last update, which has reached no round so far."""
    resumed: Checkpoint | None = None
    """The update that was loaded into the model in place of the base."""
    owed: Base = field(default_factory=dict)
    """This bank's steps that the average does not show yet. See `Unmoved`."""

    @property
    def trained_from(self) -> int:
        """The round whose result the model has been trained from. A restore may have lost it."""
        return max(self.round, self.resumed.round if self.resumed else 0)

    @property
    def given(self) -> Base:
        """What the model was last given to train from."""
        return carry_over(self.base, self.resumed.tensors) if self.resumed else self.base


def begin(first: Base, parameters: list[str], optimizer: FedAdam | None, types: str = "") -> Standing:
    start = _initial.start_of(first, parameters, types)
    return Standing(0, first, start, _fresh_state(first, parameters, optimizer), _reach_of(first))


def adopt(
    before: Standing,
    round: int,
    averages: Base,
    base: Base,
    stepped: Base,
    parameters: list[str],
    optimizer: FedAdam | None,
) -> Standing:
    """Returns the standing after a round, whose averages gave that base, and that state of Adam."""
    drawn = [name for name in added(before.base, averages) if name in parameters]
    start = _initial.start_of(base, drawn) if drawn else None
    # A round from before FedAdam was turned on has no state. Adam then starts from its plain average.
    adam = carry_over(_fresh_state(base, parameters, optimizer), stepped)
    return Standing(round, base, start, adam, before.reach | _reach_of(averages))


def added(base: Base, old: Base) -> list[str]:
    """Returns the tensors of a base that an earlier shape lacks, or has in another size."""
    return [name for name in base if name not in old or old[name].shape != base[name].shape]


def resume(before: Standing, last: Checkpoint) -> Standing:
    """Returns the standing from which the model trains on from its last update."""
    is_own = before.is_known and not (before.round or last.round)  # The update's may be of another shape.
    start = before.start if is_own else last.tensors.get(START, None if last.round else before.start)
    adam = carry_over(before.adam, last.tensors)
    return replace(before, start=start, adam=adam, is_pending=True, resumed=last, owed={})


def is_from_another_start(standing: Standing, update: Checkpoint, parameters: list[str]) -> bool:
    """Whether an update of initial weights began with other values, in the tensors that both shapes have."""
    if standing.round or update.round or not standing.is_known or START not in update.tensors:
        return False
    noted, fresh = update.tensors, added(standing.base, update.tensors)
    both = [name for name in parameters if name not in fresh]
    if _values.same(_digest(standing.base, both), np.asarray(noted[START])[VALUES_ROW]):
        return False
    return not all(_values.same(noted.get(f"{START}/{n}"), _digest(standing.base, [n])) for n in both)


def notes_of(standing: Standing, parameters: list[str]) -> Base:
    """Returns what is kept with an update. Adam steps from the start that its state names."""
    notes = standing.adam | ({} if standing.start is None else {START: standing.start})
    if standing.is_known and not standing.trained_from:
        notes |= {f"{START}/{name}": _digest(standing.base, [name]) for name in parameters}
    return notes


def raised(base: Base, non_negative: Container[str], error: float) -> Base:
    """Takes the values that only noise has made negative above zero again."""
    return base | {
        name: mapped(lambda block: np.maximum(block, block * np.float32(-ABOVE_ZERO)), tensor)
        for name, tensor in base.items()
        if name in non_negative and -error <= _values.extent(tensor)[0] < 0
    }


def carry_over(current: Base, new: Base) -> Base:
    """Replaces each tensor for which there is a new one of the same name and shape."""
    fresh = set(added(current, new))
    return {name: tensor if name in fresh else new[name] for name, tensor in current.items()}


def _digest(base: Base, names: list[str]) -> Block:
    return np.asarray(_initial.start_of({name: base[name] for name in names}, names)[VALUES_ROW])


def _reach_of(base: Base) -> dict[str, float]:
    return {name: _values.largest(tensor) for name, tensor in base.items() if name != ROOM}


def _fresh_state(base: Base, parameters: list[str], optimizer: FedAdam | None) -> Base:
    return _fedadam.initial_state({name: base[name] for name in parameters}) if optimizer else {}
