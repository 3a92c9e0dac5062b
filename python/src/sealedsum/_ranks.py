"""The processes of one bank under DistributedDataParallel. The first talks to the cluster for all of them."""

import gc
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from sealedsum._waiting import log
from sealedsum.errors import BadRequest

FIRST_MEETING_S, LATER_MEETING_S = 30, 600
"""How long the first rank waits for the others to make the same call."""
EVERY_RANK = (
    "with DistributedDataParallel, every rank must make SharedBase, after wrapping the model, and must make "
    "the same calls of run, catch_up and exchange. Only the first rank talks to the cluster"
)

_meetings = Counter[tuple[int, ...]]()
"""How many calls this process has made together with each group of ranks."""


def group_of(model: torch.nn.Module) -> "dist.ProcessGroup | None":
    """Returns the ranks that train the model together, also if the caller has taken it out of its wrapper."""
    if not (dist.is_available() and dist.is_initialized()):
        return None
    own = set(map(id, model.parameters()))
    for wrapper in (found for found in gc.get_objects() if issubclass(type(found), DistributedDataParallel)):
        if own & set(map(id, wrapper.parameters())) and wrapper.process_group.size() > 1:
            group: dist.ProcessGroup = wrapper.process_group
            return group
    return None


class Ranks:
    def __init__(self, group: "dist.ProcessGroup") -> None:
        self._group, self._ranks = group, tuple(dist.get_process_group_ranks(group))
        self.leads = dist.get_rank() == self._ranks[0]
        self._patience_s = FIRST_MEETING_S

    def together(self, call: Callable[[], Any]) -> Any:
        """Runs call on the first rank, and returns its result on all.

        The ranks wait for each other at the store. A collective call would time out during a long round,
        and would be taken for an exchange of gradients by a rank that has not come.
        """
        store = dist.distributed_c10d._get_default_store()
        keys = [f"sealedsum/{self._ranks}/{_meetings[self._ranks]}/{rank}" for rank in self._ranks]
        result = [None]
        if self.leads:
            self._await_the_others(lambda: store.check(keys[1:]))
            result = [call()]
        store.set(keys[self._ranks.index(dist.get_rank())], "here")
        while not store.check(keys[:1]):
            time.sleep(0.02)
        _meetings[self._ranks] += 1
        self._patience_s = LATER_MEETING_S
        dist.broadcast_object_list(result, self._ranks[0], self._group)
        return result[0]

    def _await_the_others(self, have_come: Callable[[], bool]) -> None:
        began, has_warned = time.monotonic(), False
        while not have_come():
            waited_s = time.monotonic() - began
            if waited_s > self._patience_s:
                raise BadRequest(
                    f"the other ranks have not made this call in {self._patience_s} s: {EVERY_RANK}. "
                    "If they are only slow, call torch.distributed.barrier() first"
                )
            if waited_s > FIRST_MEETING_S and not has_warned:
                log.warning("the first rank is waiting for the others: %s", EVERY_RANK)
                has_warned = True
            time.sleep(0.02)
