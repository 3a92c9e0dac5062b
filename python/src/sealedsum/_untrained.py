"""What `initial` says of a site's model in Flower or FLARE.

A live model says which tensors are trained, which share memory, and in what order they come. A mapping says
less, and takes its roles from the layout. For the rest, the task is refused until the caller declares it.
"""

import itertools
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import Any, Protocol

import numpy as np

from sealedsum import _storable, _tensors
from sealedsum._bank import Bank
from sealedsum._lockstep import Course, is_part_of
from sealedsum._member import Member
from sealedsum._records import Model
from sealedsum._roles import Role, Roles, is_parameter
from sealedsum._sharded import Sharded
from sealedsum._tensors import Patterns, Tensors
from sealedsum.errors import BadRequest, BadUpdate

OR_THE_MODEL = "or pass the model itself as `initial`"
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
        self._shows_views = self._is_ordered = self._knows_buffers = True
        if isinstance(source, Mapping):
            tensors = {n: one if hasattr(one, "dtype") else np.asarray(one) for n, one in source.items()}
            # `state_dict(keep_vars=True)` gives the parameters as such.
            plain = {name for name in tensors if not is_parameter(tensors[name])}
            self._knows_buffers = buffers is not None or len(plain) < len(tensors)
            named = (
                plain
                if buffers is None and self._knows_buffers
                else _tensors.matching(tensors, buffers or ())
            )
            live = Roles.declared(tensors, named | _of_batch_norm(tensors))
            self._shows_views = bool(untied) or hasattr(source, "_metadata")  # which `state_dict` sets
            self._is_ordered = isinstance(source, OrderedDict)
        else:
            live = _roles_of_model(source, buffers)
        self._may_hide_ties = isinstance(source, Mapping) or _gives_copies(source, live)
        self._copies = _tensors.matching(live.tensors, () if isinstance(untied, int) else untied or ())
        self._live, self.roles = live, replace(live, tensors=_copy(live))

    def roles_in(self, bank: Bank) -> Roles:
        """Where `initial` does not say which tensors are buffers, the founder's word counts."""
        if self._knows_buffers:
            return self.roles
        found = _tensors.find_some([*bank.buffers, *bank.local], self.roles.tensors).values()
        named = {name for name, role in self.roles.of.items() if role is not Role.TRAINED}
        return Roles.declared(self.roles.tensors, {*found, *named})

    def check(self, member: Member, wanted: set[str], *, takes_steps: bool) -> None:
        """Refuses a model that is known to be unfit, or of which too little is known."""
        check_views(member, self._live.tensors)
        member.check_local(wanted)
        if not self._knows_buffers:
            self._check_lone_statistics(member.bank, wanted)
        if takes_steps and not (self._knows_buffers or member.bank._is_stated):
            raise BadUpdate(
                "FedAdam must take no step on a buffer, and neither `initial` nor the founder names those: "
                f"name the tensors that no gradient trains with buffers=, which may be (), {OR_THE_MODEL}"
            )
        head = [name for name in member.sharing.private if member.roles.is_learned(name)]
        if head and not self._shows_views:
            raise BadUpdate(
                f'`initial` may have copies, which would hide it if private "{head[0]}" were tied to a '
                f"shared tensor or a view of one: pass untied=True if no private tensor is, {OR_THE_MODEL}"
            )

    def _check_lone_statistics(self, bank: Bank, wanted: set[str]) -> None:
        """A mean without its variance, or the other way round, is of no layer, and may well be trained."""
        tensors = self.roles.tensors
        layers = Counter(name.rpartition(".")[0] for name in tensors if _tensors.is_statistic(name))
        for name in sorted(wanted.intersection(_tensors.find_some(bank.local, tensors).values())):
            if _tensors.is_statistic(name) and layers[name.rpartition(".")[0]] == 1:
                raise BadUpdate(
                    f'the federation keeps "{name}" at each bank, and it may be trained. If so, have an '
                    "operator name it with --share in 'sealedsum model reshape', or leave it out of shared=. "
                    f"If not, name it with buffers=, {OR_THE_MODEL}"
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


def check_views(member: Member, tensors: Tensors) -> None:
    """Loading a private tensor that is a view of a shared one would overwrite the average."""
    private = [name for name in member.sharing.private if name in tensors]
    if pair := _tensors.overlap(tensors, private, tensors.keys() - set(private)):
        raise BadUpdate(
            f'private "{pair[0]}" is a view of shared "{pair[1]}": take that view in the forward pass, '
            "or share both. If they are not tied, have `initial` and training return a copy for each"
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
