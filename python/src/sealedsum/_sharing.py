"""Which of a model's tensors travel, under which of the federation's names, and which stay."""

import sys
from collections.abc import Iterator, Mapping
from difflib import get_close_matches
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _ranges, _storable, _tensors, _values
from sealedsum._roles import Role, Roles
from sealedsum._stream import BFLOAT16
from sealedsum._tensors import Patterns, Tensors
from sealedsum._values import Base, Block, Values
from sealedsum.errors import BadUpdate, Terms

BFLOAT16_EPSILON = 2**-7


class Sharing:
    """Matches a model with the federation's layout.

    The running statistics of batch normalization always stay at the bank. They describe its own data,
    and are often far beyond any useful bound. If the layout has room for them, it is filled with the
    values of an untrained layer, and what comes back there is ignored.
    """

    def __init__(self, layout: Mapping[str, tuple[int, ...]], roles: Roles) -> None:
        self._layout, self._roles = layout, roles
        found = _own_names(layout, roles)
        self.statistics = [n for n in layout if n not in found or roles.of[found[n]] is Role.STATISTIC]
        found = {name: own for name, own in found.items() if name not in self.statistics}
        for name, own in found.items():
            if _storable.is_packed(roles.tensors[own]):
                raise BadUpdate(f'tensor "{own}" is sparse or quantized, so it cannot be averaged')
            _tensors.check_shape(own, roles.tensors[own], layout[name])
        self.names = {name: [own, *roles.ties[own]] for name, own in found.items()}
        """For each shared tensor of the layout, its names in the model. A tied weight has several."""
        shared = {own for names in self.names.values() for own in names}
        self.private = [name for name in roles.tensors if name not in shared]
        self._types = {name: _nothing_like(roles.tensors[own]) for name, own in found.items()}

    def check_untied(self, untied: set[str]) -> None:
        """Refuses one tensor for two that the founder has apart, since one average would undo the other."""
        first: dict[str, str] = {}
        for name in sorted(untied & self.names.keys()):
            if (twin := first.setdefault(min(self.names[name]), name)) != name:
                raise BadUpdate(f'"{twin}" and "{name}" are tied here, and not in the founder\'s model')

    def check_consent(self, openings: list[dict[str, list[str]]]) -> None:
        """Refuses a tensor that has stayed at the bank, and that a new shape asks for by another name."""
        for opening in openings:
            kept = self._roles.all_names(opening["kept"])
            for name in opening["shared"]:
                if same := kept.intersection(self.names.get(name, ())):
                    raise Terms(
                        f'a new shape would share "{min(same)}", which used to stay at the bank; if the '
                        f"banks have agreed to that, run 'sealedsum model accept' with --share {name}"
                    )

    def with_role(self, *roles: Role) -> list[str]:
        """Returns the layout's names for the shared tensors that have one of these roles."""
        return [name for name, names in self.names.items() if self._roles.of[names[0]] in roles]

    def matching(self, patterns: Patterns) -> set[str]:
        """Returns the layout's names for the shared tensors that patterns name."""
        named = self._roles.matching(patterns)
        return {name for name, names in self.names.items() if named.intersection(names)}

    def still_frozen(self, base: Base) -> Base:
        """Returns the part of a base that was frozen at the start, and has not been unfrozen since."""
        tensors = {name: self._roles.tensors[self.names[name][0]] for name in self.with_role(Role.FROZEN)}
        return {name: base[name] for name in tensors if not getattr(tensors[name], "requires_grad", False)}

    def base_of(self, model: Tensors) -> Iterator[tuple[str, Any]]:
        """Yields the model's shared tensors, under the layout's names. Each is gathered in its turn."""
        for name, tensor in self._shared_of(model).items():
            _tensors.check_floating(name, tensor)
            _tensors.check_shape(name, tensor, self._layout[name])
            yield name, tensor.detach() if hasattr(tensor, "detach") else _tensors.to_numpy(tensor)

    def update_of(self, model: Tensors, given: Base) -> Iterator[tuple[str, Any]]:
        """Is `base_of`, with what a type such as bfloat16 rounded off the base that the model was given.

        A light bank's share of a step would otherwise be rounded away in every round.
        """
        for name, tensor in self.base_of(model):
            types = {str(like.dtype): like for like in (self._types[name], _nothing_like(tensor))}
            if narrow := [like for like in types.values() if like.itemsize < 4]:
                yield name, _values.mapped(partial(_with_rest, narrow), tensor, given[name])
            else:
                yield name, tensor

    def _shared_of(self, model: Tensors) -> Tensors:
        found = {name: next((own for own in names if own in model), "") for name, names in self.names.items()}
        if missing := [name for name, own in found.items() if not own]:
            raise BadUpdate(f'tensor "{missing[0]}" of the base is missing from the trained model')
        return {name: model[own] for name, own in found.items()}

    def placeholders(self, bound: float) -> Base:
        return {
            name: np.full(
                self._layout[name], min(1, bound) if "var" in name.split(".")[-1] else 0, np.float32
            )
            for name in self.statistics
        }

    def spread(self, base: Base) -> dict[str, Any]:
        """Returns a base under all of the model's names for it, rounded as the model's types would."""
        rounded = {name: _as_loaded(base[name], self._types[name]) for name in self.names}
        return {own: rounded[name] for name, names in self.names.items() for own in names}


def _nothing_like(tensor: Any) -> Any:
    return tensor.new_empty(0) if hasattr(tensor, "new_empty") else np.empty(0, np.asarray(tensor).dtype)


def _with_rest(types: list[Any], trained: Block, given: Block) -> Block:
    loaded = given
    for like in types:
        loaded = _rounded(loaded, like)
    with np.errstate(invalid="ignore"):
        rest = given - loaded
    # A value that training has shrunk, such as a variance, must not change its sign.
    most = np.abs(trained)
    most *= np.float32(BFLOAT16_EPSILON)
    few = np.flatnonzero(~(np.abs(rest) < most))
    most = np.where(trained[few] == loaded[few], np.inf, most[few])
    rest[few] = np.where(np.isfinite(loaded[few]), np.minimum(np.maximum(rest[few], -most), most), 0)
    rest += trained
    return np.asarray(rest)


def _as_loaded(tensor: Values, like: Any) -> Values:
    if isinstance(tensor, np.ndarray):
        return _rounded(tensor, like)
    return _values.mapped(lambda block: _rounded(block, like), tensor)


def _rounded(array: NDArray[np.float32], like: Any) -> NDArray[np.float32]:
    """Returns the array itself if the other tensor's type can hold it."""
    like = _nothing_like(like)
    if like.itemsize >= array.itemsize:
        return array
    if _ranges.dtype_of(like) is BFLOAT16:
        return _ranges.round_to_bfloat16(array)
    if hasattr(like, "new_tensor"):
        return np.asarray(sys.modules["torch"].tensor(array, device="cpu").to(like.dtype).float().numpy())
    return array.astype(like.dtype).astype(np.float32)


def _own_names(layout: Mapping[str, tuple[int, ...]], roles: Roles) -> dict[str, str]:
    """Returns the model's name for each of the layout's. Only room for a statistic may go without."""
    found = roles.own_names(layout)
    for name in layout:
        if name not in found and not _tensors.is_statistic(name):
            nearest = "".join(get_close_matches(name, roles.tensors, 1, cutoff=0))
            raise BadUpdate(
                f'tensor "{name}" is missing from the model, whose nearest name is "{nearest}": '
                "use the federation's model, or deal the kits for shared_tensors(model, ...)"
            )
    return found
