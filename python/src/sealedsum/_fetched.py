"""Lets an update that is a fetched dictionary, trained in place, name its own base."""

from collections.abc import Hashable, Mapping
from typing import Any

from numpy.typing import NDArray

from sealedsum._records import Model

# The last round that this process has fetched from each source: a model of a kit.
_last_round: dict[Hashable, int] = {}


class Fetched(dict[str, NDArray[Any]]):
    """The tensors of a round's result. A copy made with `dict` or `copy` has no base."""

    def __init__(self, tensors: Model, source: Hashable, round: int, metadata: Mapping[str, str]) -> None:
        super().__init__(tensors)
        self.source, self.round, self.metadata = source, round, dict(metadata)
        _last_round[source] = round


def stamp_of(tensors: object) -> dict[str, str] | None:
    """Returns the metadata that names the base of an update, if that can be known.

    Once another round has been fetched, the program may have copied its values into the old dictionary.
    """
    if not isinstance(tensors, Fetched) or _last_round.get(tensors.source) != tensors.round:
        return None
    return tensors.metadata
