"""A tensor of which FSDP2 gives each rank a part."""

import sys
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

ask_other_ranks: ContextVar[Callable[[str], None] | None] = ContextVar("ask_other_ranks", default=None)
"""Has the others join in gathering a tensor, while only the first rank runs a call."""


class Sharded:
    """Looks like the whole tensor. `detach` gathers its values, for which every rank is needed."""

    def __init__(self, name: str, parts: Any) -> None:
        self.name, self.parts = name, parts

    def __getattr__(self, name: str) -> Any:
        return getattr(self.parts, name)

    def data_ptr(self) -> int:
        """Is equal for tied weights."""
        return id(self.parts)

    def new_empty(self, size: Any) -> Any:
        return sys.modules["torch"].empty(size, dtype=self.parts.dtype, device=self.parts.device)

    def detach(self) -> Any:
        if ask := ask_other_ranks.get():
            ask(self.name)
        return self.parts.detach().full_tensor()

    def copy_(self, whole: Any) -> None:
        """Takes this rank's part of values that every rank has."""
        split = sys.modules["torch.distributed.tensor"].distribute_tensor
        self.parts.copy_(split(whole, self.parts.device_mesh, self.parts.placements, src_data_rank=None))
