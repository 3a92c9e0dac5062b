"""Which of a model's tensors travel, under which of the federation's names, and which stay."""

from collections.abc import Mapping
from difflib import get_close_matches

import numpy as np

from sealedsum import _tensors
from sealedsum._records import Arrays, Model
from sealedsum._roles import Role, Roles
from sealedsum._tensors import Tensors
from sealedsum.errors import BadUpdate


class Sharing:
    """Matches a model with the federation's layout.

    The running statistics of batch normalization always stay at the bank. They describe its own data,
    and are often far beyond any useful bound. If the layout has room for them, it is filled with the
    values of an untrained layer, and what comes back there is ignored.
    """

    def __init__(self, layout: Mapping[str, tuple[int, ...]], roles: Roles) -> None:
        self._layout = layout
        found = _own_names(layout, roles)
        self.statistics = [n for n in layout if n not in found or roles.of[found[n]] is Role.STATISTIC]
        found = {name: own for name, own in found.items() if name not in self.statistics}
        for name, own in found.items():
            _tensors.check_shape(own, roles.tensors[own], layout[name])
        self.names = {name: [own, *roles.ties[own]] for name, own in found.items()}
        """For each shared tensor of the layout, its names in the model. A tied weight has several."""
        shared = {own for names in self.names.values() for own in names}
        self.private = [name for name in roles.tensors if name not in shared]

    def base_of(self, model: Tensors) -> Arrays:
        """Returns a copy of the model's shared tensors, under the layout's names."""
        found = {name: next((own for own in names if own in model), "") for name, names in self.names.items()}
        if missing := [name for name, own in found.items() if not own]:
            raise BadUpdate(f'tensor "{missing[0]}" of the base is missing from the trained model')
        base = _tensors.to_float32({name: model[own] for name, own in found.items()})
        return {name: array.copy() for name, array in base.items()}

    def placeholders(self, bound: float) -> Arrays:
        return {
            name: np.full(
                self._layout[name], min(1, bound) if "var" in name.split(".")[-1] else 0, np.float32
            )
            for name in self.statistics
        }

    def spread(self, base: Arrays) -> Model:
        """Returns a base under all of the model's names for it."""
        return {own: base[name] for name, names in self.names.items() for own in names}


def _own_names(layout: Mapping[str, tuple[int, ...]], roles: Roles) -> dict[str, str]:
    """Returns the model's name for each of the layout's. Only room for a statistic may go without."""
    known = roles.aliases | {name: name for name in roles.tensors}
    plain = set(map(_tensors.plain_name, known))
    for name in layout:
        if _tensors.plain_name(name) not in plain and not _tensors.is_statistic(name):
            nearest = "".join(get_close_matches(name, roles.tensors, 1, cutoff=0))
            raise BadUpdate(
                f'tensor "{name}" is missing from the model, whose nearest name is "{nearest}": '
                "use the federation's model, or deal the kits for shared_tensors(model, ...)"
            )
    found = _tensors.find([name for name in layout if _tensors.plain_name(name) in plain], known)
    return {name: known[other] for name, other in found.items()}
