"""Where a model's values come from when a program joins the federation with it."""

from dataclasses import dataclass
from enum import Enum


class OwnHead(Enum):
    """Why a model keeps the private tensors that it has, instead of the checkpoint's."""

    NEW = "new"
    """The caller gives the saved head up."""
    RESTORED = "restored"
    """The caller says that it is the bank's trained head. It may be older than the saved one."""
    CONTINUED = "continued"
    """Hashes show that it was trained on from the saved one."""


@dataclass(frozen=True)
class Origin:
    """By default the model is untrained, as the program has just made it.

    Only then do its values say what the initial weights are, and which private tensors were never trained.
    For any other model, the state folder says that.
    """

    is_untrained: bool = True
    own: frozenset[str] = frozenset()
    """The tensors whose values are known to come from this bank's earlier training, if it changed them."""
    head: OwnHead | None = None
    round: int | None = None
    """The round that the shared tensors were trained from, if training is to go on from them as they are."""
    start: str = ""
    """Names the initial weights that the model was trained from, if that is known."""
    made: frozenset[str] = frozenset()
    """The tensors that are known to be as the program made them, although the model is not untrained."""
