"""The processes of one bank under DDP or FSDP2. The first talks to the cluster for all of them."""

import gc
import itertools
import math
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from sealedsum._sight import hash_of
from sealedsum._waiting import log
from sealedsum.errors import BadRequest, BadUpdate

FIRST_MEETING_S, LATER_MEETING_S = 30, 600
"""How long a rank waits for the others to make the same call."""
LONGEST_PAUSE_S = 0.02
EVERY_RANK = (
    "with DistributedDataParallel or FSDP2, every rank must make SharedBase, after wrapping the model, and "
    "must make the same calls of run, catch_up, exchange and Budget.batches. "
    "Only the first rank talks to the cluster"
)

_meetings = Counter[tuple[int, ...]]()
"""How many calls this process has made together with each group of ranks."""
_messages = Counter[tuple[int, ...]]()
"""How many messages it has sent to each group, or has had from its first rank."""


def group_of(model: torch.nn.Module) -> "dist.ProcessGroup | None":
    """Returns the ranks that train the model together, also if the caller has taken it out of its wrapper."""
    if not (dist.is_available() and dist.is_initialized()):
        return None
    meshes = [tensor.device_mesh for tensor in model.state_dict().values() if hasattr(tensor, "device_mesh")]
    if meshes:
        widest = max(meshes, key=lambda mesh: mesh.size())
        return dist.group.WORLD if widest.size() == dist.get_world_size() else widest.get_group()
    if dist.get_world_size() == 1:
        return None
    group = _group_among(model.modules(), model) or _group_among(gc.get_objects(), model)
    if group is None and gc.get_freeze_count():  # The collector lists no object that `gc.freeze` has hidden.
        gc.unfreeze()
        group = _group_among(gc.get_objects(), model)
        gc.collect()
        gc.freeze()
    return group


def _group_among(objects: Iterable[Any], model: torch.nn.Module) -> "dist.ProcessGroup | None":
    """Looks for the model's wrapper. Opacus has one of its own, which always spans all the ranks."""
    of_opacus = getattr(
        sys.modules.get("opacus.distributed"), "DifferentiallyPrivateDistributedDataParallel", ()
    )
    own = set(map(id, model.parameters()))
    for wrapper in (one for one in objects if issubclass(type(one), (DistributedDataParallel, of_opacus))):
        group = getattr(wrapper, "process_group", dist.group.WORLD)
        if own & set(map(id, wrapper.parameters())) and group is not None and group.size() > 1:
            return group
    return None


class Ignored:
    """The parameters that DDP or FSDP2 was told to ignore, and so does not keep alike on the ranks."""

    def __init__(self, model: torch.nn.Module, state: Mapping[str, Any], *, is_sharded: bool) -> None:
        by_ddp = {
            id(parameter)
            for module in model.modules()
            if (ignored := getattr(module, "_ddp_params_and_buffers_to_ignore", ()))
            for name, parameter in module.named_parameters()
            if name in ignored or f".{name}" in ignored
        }
        self._first = {
            name: hash_of(one)
            for name, one in state.items()
            if isinstance(one, torch.nn.Parameter) and (is_sharded or id(one) in by_ddp)
        }
        self.any_trains = any(state[name].requires_grad for name in self._first)

    def __bool__(self) -> bool:
        return bool(self._first)

    def hashes(self, state: Mapping[str, Any]) -> dict[str, tuple[bytes, bool]]:
        """Says too whether each trains. One may be frozen now, and have been fitted in `after_round`."""
        now = {name: hash_of(state[name]) for name in self._first if name in state}
        return {n: (one, state[n].requires_grad or one != self._first[n]) for n, one in now.items()}

    @staticmethod
    def check(ranks: list[dict[str, tuple[bytes, bool]]]) -> None:
        for name in ranks[0]:
            hashes, trains = zip(*(rank[name] for rank in ranks if name in rank), strict=True)
            if any(trains) and len(set(hashes)) > 1:
                raise BadUpdate(
                    f'"{name}" is not sharded, and differs between the ranks, so only the first rank\'s '
                    "would be kept: do not have fully_shard or DistributedDataParallel ignore it"
                )


class Ranks:
    def __init__(self, group: "dist.ProcessGroup", patience_s: int | None = None) -> None:
        self._group, self._ranks = group, tuple(dist.get_process_group_ranks(group))
        self.leads = dist.get_rank() == self._ranks[0]
        self._patience_s = FIRST_MEETING_S if patience_s is None else patience_s
        self._has_met = False
        self._store, self._counter = (
            dist.distributed_c10d._get_default_store(),
            f"sealedsum/{self._ranks}/sent",
        )

    def together(self, call: Callable[[], Any], obey: Callable[[Any], object]) -> Any:
        """Runs call on the first rank, and returns its result on all. Until then the others obey `tell`.

        The ranks wait for each other at the store. A collective call would time out during a long round,
        and would be taken for an exchange of gradients by a rank that has not come.
        """
        keys = [f"sealedsum/{self._ranks}/{_meetings[self._ranks]}/{rank}" for rank in self._ranks]
        self._store.set(keys[self._ranks.index(dist.get_rank())], "here")
        if self.leads:
            self._await(keys[1:], "the other ranks have", self._patience_s)
            self._send(True, message := call())
        else:
            # The first often has work of its own. Once it has come, it is awaited for as long as it lives.
            self._await(keys[:1], "the first rank has", math.inf if self._has_met else 2 * self._patience_s)
            is_last, message = self._receive()
            while not is_last:
                obey(message)
                is_last, message = self._receive()
        _meetings[self._ranks] += 1
        self._patience_s, self._has_met = LATER_MEETING_S, True
        return message

    def tell(self, message: Any) -> None:
        self._send(False, message)

    def gather(self, own: Any) -> list[Any]:
        """Returns what each rank has given. All must call it at the same point of a meeting."""
        gathered = [None] * len(self._ranks)
        dist.all_gather_object(gathered, own, self._group)
        return gathered

    def _send(self, is_last: bool, message: Any) -> None:
        _messages[self._ranks] += 1
        self._store.set(self._counter, str(_messages[self._ranks]))
        dist.broadcast_object_list([is_last, message], self._ranks[0], self._group)

    def _receive(self) -> list[Any]:
        pauses = _pauses()
        while (
            not self._store.check([self._counter])
            or int(self._store.get(self._counter)) <= _messages[self._ranks]
        ):
            time.sleep(next(pauses))
        _messages[self._ranks] += 1
        received = [None, None]
        dist.broadcast_object_list(received, self._ranks[0], self._group)
        return received

    def _await(self, keys: list[str], who: str, patience_s: float) -> None:
        began, warn_at_s, pauses = time.monotonic(), FIRST_MEETING_S, _pauses()
        while not self._store.check(keys):
            waited_s = time.monotonic() - began
            if waited_s > patience_s:
                raise BadRequest(
                    f"{who} not made this call in {patience_s} s: {EVERY_RANK}. "
                    "If that is only slowness, call torch.distributed.barrier() first"
                )
            if waited_s > warn_at_s:
                log.warning("rank %d is waiting, since %s not come: %s", dist.get_rank(), who, EVERY_RANK)
                warn_at_s += LATER_MEETING_S
            time.sleep(next(pauses))


def _pauses() -> Iterator[float]:
    return (LONGEST_PAUSE_S / 2 ** max(7 - count, 0) for count in itertools.count())
