"""What `initial` says of a site's model in Flower or FLARE.

A live model says which tensors are trained, which share memory, and in what order they come. A mapping says
less. Where a wrong guess would spoil the model, the task is refused, and the error names what to declare.
"""

import itertools
from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import Any, Protocol

import numpy as np

from sealedsum import _storable, _tensors
from sealedsum._lockstep import Course, is_part_of
from sealedsum._member import Member
from sealedsum._records import Model
from sealedsum._roles import Role, Roles
from sealedsum._sharded import Sharded
from sealedsum._tensors import Patterns, Tensors
from sealedsum.errors import BadRequest, BadUpdate

OR_THE_MODEL = "or pass the model itself as `initial`"
DECLARE_BUFFERS = f"name the tensors that no gradient trains with buffers=, which may be (), {OR_THE_MODEL}"
BATCH_NORM = ("running_mean", "running_var", "num_batches_tracked")


class Module(Protocol):
    """A `torch.nn.Module`."""

    def state_dict(self) -> Tensors: ...


Initial = Module | Tensors | Callable[[], Module | Tensors]


class Untrained:
    """A copy of the untrained model, since the script may go on to train the very same tensors."""

    def __init__(
        self, initial: Initial, *, untied: bool | Patterns = False, buffers: Patterns | None = None
    ) -> None:
        source = _resolve(initial)
        if isinstance(source, Mapping):
            live = _roles_of_mapping(source, buffers)
            self._shows_views = bool(untied) or hasattr(source, "_metadata")  # which `state_dict` sets
            self._is_ordered = isinstance(source, OrderedDict)
        else:
            live = _roles_of_model(source, buffers)
            self._shows_views = self._is_ordered = True
        self._may_hide_ties = isinstance(source, Mapping) or _gives_copies(source, live)
        self._copies = _tensors.matching(live.tensors, () if isinstance(untied, int) else untied or ())
        self._live, self.roles = live, replace(live, tensors=_copy(live))

    def check(self, member: Member, *, takes_steps: bool) -> None:
        """Refuses a model that is known to be unfit, or of which too little is known."""
        shared = [own for names in member.sharing.names.values() for own in names]
        self._check_views(member.sharing.private, shared)
        if not self.roles.knows_buffers:
            self._check_statistics(member)
        if takes_steps and not self.roles.knows_buffers:
            raise BadUpdate(
                f'FedAdam must take no step on a buffer, and `initial` does not say whether "{shared[0]}" or '
                f"another tensor is one: {DECLARE_BUFFERS}"
            )

    def _check_views(self, private: list[str], shared: list[str]) -> None:
        """Loading a private tensor that is a view of a shared one would overwrite the average."""
        if pair := self._live.view_among(private, shared):
            raise BadUpdate(
                f'private "{pair[0]}" is a view of shared "{pair[1]}": take that view in the forward pass, '
                "or share both. If they are not tied, have `initial` return a copy for each"
            )
        head = [name for name in private if self.roles.is_learned(name)]
        if head and not self._shows_views:
            raise BadUpdate(
                f'`initial` may have copies, which would hide it if private "{head[0]}" were tied to a '
                f"shared tensor or a view of one: pass untied=True if no private tensor is, {OR_THE_MODEL}"
            )

    def check_apart(self, member: Member, given: Model, trained: Model) -> None:
        """Refuses training that contradicts the caller's word that no private tensor is tied."""

        def courses(names: Iterable[str]) -> dict[str, Course]:
            tensors = self.roles.tensors
            return {
                name: Course(_tensors.to_numpy(tensors[name]), given[name], trained[name])
                for name in names
                if name in trained
                and trained[name].dtype.kind == given[name].dtype.kind == "f"
                and trained[name].shape == given[name].shape == _tensors.shape(tensors[name])
                and not np.array_equal(trained[name], given[name])
            }

        head = courses(n for n in member.sharing.private if self._may_hide_ties and n not in self._copies)
        base = courses(own for names in member.sharing.names.values() for own in names if head)
        for (private, one), (shared, other) in itertools.product(head.items(), base.items()):
            if any(is_part_of(*pair, member.bank.error_bound) for pair in ((one, other), (other, one))):
                raise BadUpdate(
                    f'private "{private}" and shared "{shared}" were given to training apart, and came back '
                    "alike. If they are tied, the private one overwrites each average: take that view in the "
                    f'forward pass, or share both. If training makes that copy, pass untied="{private}"'
                )

    def _check_statistics(self, member: Member) -> None:
        """A statistic is never averaged, so its name alone must not make a tensor one."""
        asked = set(map(_tensors.plain_name, member.sharing.statistics))
        for name in sorted(self.roles.tensors.keys() - _of_batch_norm(self.roles.tensors)):
            if _tensors.plain_name(name) in asked:
                raise BadUpdate(
                    f'"{name}" is named like a running statistic, which is never averaged, but may be '
                    f"trained: {DECLARE_BUFFERS}"
                )

    def check_local(self, member: Member, shared: Patterns | None) -> list[str]:
        """A layout that was made from a file keeps a tensor at the banks if it only looks like a buffer.

        Returns those that it took for constants, which training must not change.
        """
        tensors = self.roles.tensors
        local = set(_tensors.find_some(member.bank.local, tensors).values()) - _of_batch_norm(tensors)
        wanted = _tensors.matching([*tensors, *map(_tensors.plain_name, tensors)], shared or "*")
        doubtful = Role.TRAINED if self.roles.knows_buffers else Role.STATISTIC
        for name in sorted(local):
            if self.roles.of[name] is doubtful and wanted & {name, _tensors.plain_name(name)}:
                raise BadUpdate(
                    f'the federation keeps "{name}" at each bank, and it may be trained. If so, have an '
                    "operator name it with --share in 'sealedsum model reshape', or leave it out of shared=. "
                    f"If not, {DECLARE_BUFFERS}"
                )
        constants = _tensors.find_some(member.bank._constants, tensors).values()
        return [name for name in constants if wanted & {name, _tensors.plain_name(name)}]

    def check_order(self) -> None:
        """Refuses arrays without names if two could change places unnoticed, as they do in a file.

        A file lists its tensors by type and by name, whatever order the model has.
        """
        if self._is_ordered:
            return
        tensors = self.roles.tensors
        by_shape: dict[tuple[int, ...], list[str]] = {}
        for name, tensor in tensors.items():
            by_shape.setdefault(_tensors.shape(tensor), []).append(name)
        for first, second in itertools.chain.from_iterable(map(itertools.pairwise, by_shape.values())):
            if first < second or tensors[first].dtype != tensors[second].dtype:
                raise BadUpdate(
                    f'a NumPyClient knows its arrays only by their order, and "{first}" and "{second}" have '
                    "one shape and may be listed by name, as in a file: have `initial` return an OrderedDict "
                    f"in the client's order, {OR_THE_MODEL}"
                )


def _resolve(initial: Any) -> Any:
    """Returns a model or a mapping."""
    if getattr(initial, "__name__", "") == "state_dict" and _is_model(getattr(initial, "__self__", None)):
        return initial.__self__
    source = initial() if callable(initial) and not _is_model(initial) else initial
    if not (_is_model(source) or isinstance(source, Mapping)):
        raise BadRequest(
            f"`initial` gives a {type(source).__name__}: pass a torch.nn.Module, a dictionary of tensors "
            "by name, or a function that returns either"
        )
    return source


def _is_model(candidate: Any) -> bool:
    return hasattr(candidate, "state_dict") and not isinstance(candidate, type | Mapping)


def _gives_copies(model: Any, roles: Roles) -> bool:
    return not set(map(id, model.parameters())) <= set(map(id, roles.tensors.values()))


def _is_parameter(tensor: Any) -> bool:
    return any(kind.__name__ == "Parameter" for kind in type(tensor).__mro__)


def _roles_of_model(model: Any, buffers: Patterns | None) -> Roles:
    """The names are those of its `state_dict`, with what wrappers add, since the script will load that."""
    if buffers is not None:
        raise BadRequest("a model says itself which tensors are buffers: leave out buffers=")
    roles = Roles.of_module(model)
    if any(isinstance(tensor, Sharded) for tensor in roles.tensors.values()):
        raise BadRequest(
            "`initial` is sharded, so this process lacks its values: pass it without fully_shard"
        )
    loaded = [name for name, entry in model.state_dict().items() if hasattr(entry, "requires_grad")]
    names = dict(zip(roles.tensors, loaded, strict=True))
    return replace(
        roles,
        tensors={names[name]: tensor for name, tensor in roles.tensors.items()},
        of={names[name]: role for name, role in roles.of.items()},
        aliases={alias: [names[name] for name in own] for alias, own in roles.aliases.items()},
    )


def _roles_of_mapping(mapping: Tensors, buffers: Patterns | None) -> Roles:
    """Once the buffers are known, only one of those can be a running statistic."""
    tensors = {name: one if hasattr(one, "dtype") else np.asarray(one) for name, one in mapping.items()}
    roles = Roles.declared(tensors)
    if buffers is not None:
        known = _tensors.matching(tensors, buffers) | _of_batch_norm(tensors)
    elif any(map(_is_parameter, tensors.values())):  # as from `state_dict(keep_vars=True)`
        known = {name for name, tensor in tensors.items() if not _is_parameter(tensor)}
    else:
        return replace(roles, knows_buffers=False)
    of = Roles.declared(tensors, statistics=()).of
    for name in known:
        of[name] = Role.STATISTIC if roles.of[name] is Role.STATISTIC else Role.BUFFER
    return replace(roles, of=of)


def _of_batch_norm(tensors: Tensors) -> set[str]:
    """Returns the buffers of PyTorch's batch normalization, which come three to a layer."""
    layers = (name.removesuffix(BATCH_NORM[-1]) for name in tensors if name.endswith(BATCH_NORM[-1]))
    triples = ({layer + part for part in BATCH_NORM} for layer in layers)
    return {name for triple in triples if triple <= tensors.keys() for name in triple}


def _copy(roles: Roles) -> dict[str, Any]:
    """Keeps ties and types."""
    copies: dict[str, Any] = {}
    for name, tensor in roles.tensors.items():
        if twin := next((twin for twin in roles.ties[name] if twin in copies), None):
            copies[name] = copies[twin]
        elif _storable.is_packed(tensor):
            raise BadUpdate(
                f'tensor "{name}" is sparse or quantized, so it cannot be handed to the script: '
                "keep it out of the model's state_dict(), as register_buffer does with persistent=False"
            )
        else:
            copies[name] = (
                tensor.detach().to("cpu", copy=True) if hasattr(tensor, "detach") else tensor.copy()
            )
    return copies
