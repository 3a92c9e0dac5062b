"""What each of a model's tensors is. A live model is asked, since names and values can mislead.

PyTorch is not imported here, since the package works without it, and whoever has a model has imported it.
"""

import sys
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field, replace
from enum import Enum
from functools import cached_property
from importlib import import_module
from typing import Any

from sealedsum import _tensors
from sealedsum._sharded import Sharded
from sealedsum._tensors import Patterns, Tensors
from sealedsum.errors import BadRequest, BadUpdate

NO_STATISTICS = (
    "its normalization layers have no running statistics yet, since those stay at each bank. "
    "Train for a round before you score, or call torch.optim.swa_utils.update_bn(loader, model)"
)


class Role(Enum):
    TRAINED = "trained"
    """A parameter that gets gradients."""
    FROZEN = "frozen"
    """A parameter that gets none."""
    BUFFER = "buffer"
    """No parameter: a constant, or something that the model measures."""
    STATISTIC = "statistic"
    """A running statistic of a normalization layer. It describes one bank's data, and never leaves it."""


@dataclass(frozen=True, eq=False)
class Roles:
    """A model's tensors, and the role of each."""

    tensors: dict[str, Any]
    """The tensors themselves, and not copies."""
    of: dict[str, Role]
    aliases: dict[str, list[str]] = field(default_factory=dict)
    """The model's names, by those that another library gives the same tensors. One may fit several."""
    has_adapters: bool = False
    """Whether it is a pretrained model with adapters, so that its frozen tensors come from a file."""
    module: Any = None
    """The `torch.nn.Module`, if the roles come from one."""
    holders: dict[str, Any] = field(default_factory=dict)
    """The modules whose extra state is no tensor, by that state's name."""

    @classmethod
    def of_module(cls, module: Any) -> "Roles":
        """Asks a `torch.nn.Module`. Names lack the parts that wrappers add."""
        found = list(entries(module))
        originals = _originals(module, found)
        # A hook that copies and renames a parameter leaves no trace, but for the parameter's absence.
        listed = set(map(id, originals))
        unlisted = any(id(parameter) not in listed for parameter in module.parameters())
        unknown = Role.TRAINED if unlisted else Role.BUFFER
        tensors = {name: tensor for name, tensor, _ in found}
        roles = {
            name: unknown if original is None else _role(name, original)
            for (name, _, _), original in zip(found, originals, strict=True)
        }
        adapted = [part for part in module.modules() if hasattr(part, "peft_config")]
        aliases = _adapter_names(adapted[0], tensors) if adapted else _pretrained_names(module, tensors)
        holders = {name: one for name, one in extra_state_holders(module).items() if name not in tensors}
        return cls(tensors, roles, aliases, bool(adapted), module=module, holders=holders)

    @classmethod
    def declared(cls, tensors: Tensors, buffers: Container[str]) -> "Roles":
        """Takes the caller's word. Any other tensor is trained, unless its type cannot have a gradient."""
        trained = {name for name in tensors if name not in buffers and _tensors.is_continuous(tensors[name])}
        return cls(dict(tensors), {n: Role.TRAINED if n in trained else _role(n, None) for n in tensors})

    @cached_property
    def ties(self) -> dict[str, list[str]]:
        """For each tensor, the other names under which the same memory appears."""
        return _tensors.ties(self.tensors)

    def meaning(self, allowed: Container[str]) -> "Roles":
        """Returns these roles, in which a name that fits several tensors stands only for those allowed."""
        narrowed = {name: [one for one in own if one in allowed] for name, own in self.aliases.items()}
        return replace(self, aliases=self.aliases | {name: own for name, own in narrowed.items() if own})

    def matching(self, patterns: Patterns) -> set[str]:
        """Returns the tensors that patterns name, with or without the parts that wrappers add."""
        named = _tensors.matching([*self.tensors, *map(_tensors.plain_name, self.tensors)], patterns)
        return {name for name in self.tensors if named & {name, _tensors.plain_name(name)}}

    def own_names(self, names: Iterable[str]) -> dict[str, str]:
        """Returns the model's name for each of the federation's that it has. It never guesses between two."""
        known = {name: [name] for name in self.tensors} | self.aliases
        fitting = {name: known[other] for name, other in _tensors.find_some(names, known).items()}
        taken = {own[0] for own in fitting.values() if len(own) == 1}
        found = {}
        for name, own in fitting.items():
            first, *others = [one for one in own if one not in taken] or own
            if rival := next((other for other in others if other not in self.ties[first]), None):
                raise BadUpdate(
                    f'tensor "{name}" of the federation\'s base may be "{first}" or "{rival}": '
                    "say which with shared="
                )
            found[name] = first
        return found

    def all_names(self, names: Iterable[str]) -> set[str]:
        """Returns each of the model's tensors that one of the federation's names could stand for."""
        plain = set(map(_tensors.plain_name, names))
        known = [*((name, [name]) for name in self.tensors), *self.aliases.items()]
        return {one for name, own in known if _tensors.plain_name(name) in plain for one in own}

    def is_learned(self, name: str) -> bool:
        """Counters and running statistics are not learned: a few batches make them again."""
        return _tensors.is_continuous(self.tensors[name]) and self.of[name] is not Role.STATISTIC

    def lack_statistics(self, model: Tensors) -> bool:
        """Whether the model has running statistics, and all are still those of a new layer."""
        arrays = [_tensors.to_numpy(model[name]) for name in self.of if self.of[name] is Role.STATISTIC]
        return bool(arrays) and all((array == 0).all() or (array == 1).all() for array in arrays)


def _state_of(module: Any) -> Iterator[tuple[str, Any, Any]]:
    nn = sys.modules["torch"].nn
    parallel = (nn.DataParallel, nn.parallel.DistributedDataParallel)
    for name, entry in module.state_dict(keep_vars=True).items():
        parts, part, owner = [], module, module
        for word in name.split("."):
            if word != "_orig_mod" and not (word == "module" and isinstance(part, parallel)):
                parts.append(word)
            owner, part = part, getattr(part, word, part)
        yield ".".join(parts), entry, owner


def extra_state_holders(module: Any) -> dict[str, Any]:
    return {name: owner for name, _, owner in _state_of(module) if has_a_loader(name, owner)}


def unsaved_buffers(module: Any) -> dict[str, Any]:
    """Returns those that `state_dict` leaves out."""
    return {
        _tensors.plain_name(f"{prefix}.{name}".lstrip(".")): buffer
        for prefix, part in (module.named_modules() if module is not None else ())
        for name, buffer in part.named_buffers(recurse=False)
        if name in getattr(part, "_non_persistent_buffers_set", ())
    }


def entries(module: Any) -> Iterator[tuple[str, Any, Any]]:
    """Yields the plain name of each tensor of a `torch.nn.Module`, the tensor, and the module that has it."""
    torch = sys.modules["torch"]
    for plain, tensor, owner in _state_of(module):
        if not isinstance(tensor, torch.Tensor):
            continue
        if torch.nn.parameter.is_lazy(tensor):
            raise BadRequest(f'tensor "{plain}" has no shape yet: run the model on one batch first')
        if tensor.is_meta:
            raise BadRequest(
                f'tensor "{plain}" is offloaded, so this process does not have its values: '
                "pass a model without offloading"
            )
        yield plain, Sharded(plain, tensor) if hasattr(tensor, "device_mesh") else tensor, owner


def has_a_loader(name: str, owner: Any) -> bool:
    """Whether an entry is what `get_extra_state` makes, and `set_extra_state` takes back."""
    none = sys.modules["torch"].nn.Module.set_extra_state
    return name.split(".")[-1] == "_extra_state" and getattr(type(owner), "set_extra_state", none) is not none


def _originals(module: Any, found: list[tuple[str, Any, Any]]) -> list[Any]:
    """Returns the parameter or buffer behind each entry, or None. A hook may detach, copy or rename it."""
    own = {id(tensor): tensor for tensor in (*module.buffers(), *module.parameters())}
    by_place = {_tensors.place(tensor): tensor for tensor in own.values() if _tensors.is_whole(tensor)}
    originals = []
    for name, entry, owner in found:
        tensor = entry.parts if isinstance(entry, Sharded) else entry
        named = getattr(owner, name.split(".")[-1], None)
        if id(tensor) in own or has_a_loader(name, owner):
            originals.append(tensor)
        else:
            originals.append(by_place.get(_tensors.place(tensor), own.get(id(named))))
    return originals


def _role(name: str, original: Any) -> Role:
    """Libraries have their own classes of normalization, and all keep PyTorch's names for its buffers."""
    if is_parameter(original):
        return Role.TRAINED if original.requires_grad else Role.FROZEN
    return Role.STATISTIC if name.split(".")[-1] in _tensors.STATISTICS else Role.BUFFER


def _adapter_names(adapted: Any, tensors: Tensors) -> dict[str, list[str]]:
    """Asks PEFT what its adapter files call the model's tensors. Every adapter's file has the same names."""
    if not hasattr(adapted, "active_adapter") or callable(adapted.active_adapter):
        return {}
    as_saved = import_module("peft").get_peft_model_state_dict
    state = adapted.state_dict(keep_vars=True)
    own = {_place(tensor): name for name, tensor in tensors.items()}
    names: dict[str, list[str]] = {}
    for adapter in adapted.peft_config:
        in_file = as_saved(adapted, state_dict=dict(state), adapter_name=adapter, save_embedding_layers=False)
        for name, tensor in in_file.items():
            if (place := _place(tensor)) in own and own[place] not in names.setdefault(name, []):
                names[name].append(own[place])
    return names


def _place(tensor: Any) -> object:
    is_bare = hasattr(tensor, "device_mesh") and not isinstance(tensor, Sharded)
    return _tensors.place(Sharded("", tensor) if is_bare else tensor)


def _pretrained_names(module: Any, tensors: Tensors) -> dict[str, list[str]]:
    """Transformers saves a model that has no head without the prefix that it has under one."""
    prefix = getattr(module, "base_model_prefix", "") + "."
    short = {name.removeprefix(prefix): name for name in tensors if name.startswith(prefix)}
    names = {name: [own, name] if name in tensors else [own] for name, own in short.items()}
    for saved, own in _saved_names(module, tensors).items():
        names |= {name: [own] for name in (saved, saved.removeprefix(prefix)) if name not in tensors}
    return names


def _saved_names(module: Any, tensors: Tensors) -> dict[str, str]:
    """Transformers 5 renames some models' tensors when it saves them. Those that it splits are left out."""
    to_saved = getattr(sys.modules.get("transformers.core_model_loading"), "revert_weight_conversion", None)
    if to_saved is None or not hasattr(module, "base_model_prefix"):
        return {}
    blanks = {name: sys.modules["torch"].empty(one.shape, device="meta") for name, one in tensors.items()}
    own = {id(blank): name for name, blank in blanks.items()}
    saved = to_saved(module, blanks)
    return {name: own[id(blank)] for name, blank in saved.items() if own.get(id(blank), name) != name}


def is_parameter(tensor: Any) -> bool:
    return "torch" in sys.modules and isinstance(tensor, sys.modules["torch"].nn.Parameter)
