"""Lets an update that is a fetched dictionary, trained in place, name its own base."""

from collections.abc import Hashable, Mapping
from typing import Any

from numpy.typing import NDArray

from sealedsum._records import Model

# The last round that this process has fetched from each source: a model of a kit.
_last_round: dict[Hashable, int] = {}


class Fetched(dict[str, NDArray[Any]]):
    """The tensors of a round's result. It is made and pickled as a `dict` is, and a copy has no base."""

    source: Hashable = None
    round = 0
    metadata: dict[str, str] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.items())


def stamped(tensors: Model, source: Hashable, round: int, metadata: Mapping[str, str]) -> Fetched:
    fetched = Fetched(sorted(tensors.items()))
    fetched.source, fetched.round, fetched.metadata = source, round, dict(metadata)
    _last_round[source] = round
    return fetched


def stamp_of(tensors: object) -> dict[str, str] | None:
    """Returns the metadata that names the base of an update, if that can be known.

    Once another round has been fetched, the program may have copied its values into the old dictionary.
    """
    if not isinstance(tensors, Fetched) or _last_round.get(tensors.source) != tensors.round:
        return None
    return tensors.metadata
