"""The first values of the tensors that new shapes have added. Every round of an earlier shape needs them."""

from collections.abc import Container
from contextlib import suppress

import numpy as np

from sealedsum import _standing, _values
from sealedsum._bank import Bank
from sealedsum._checkpoint import Checkpoint
from sealedsum._last_update import LastUpdate
from sealedsum._values import Base
from sealedsum.errors import CheckpointError

PROVEN_IN = "proven-in-shape/"
"""The file has this once a round has been trained from its values. It names the newest shape at that time."""


class _Added(LastUpdate):
    SUFFIX, PURPOSE = ".added", "added tensors"


class FirstValues:
    """An untrained model has them, and so can correct them. Any other model relies on the state folder.

    Once a round has been trained from them, only another shape can change them.
    """

    def __init__(self, bank: Bank) -> None:
        self._bank, self._file = bank, _Added(bank)
        self._own: Base = {}
        self._kept: Base | None = None
        self._made: Container[str] = ()
        self._trained: Container[str] = ()

    def begin(self, base: Base) -> None:
        """Takes the values of an untrained model."""
        self._own = {name: base[name] for name in self._bank._added if name in base}
        self._made, self._trained = self._own, ()

    def doubt(self, made: Container[str], round: int) -> None:
        """Notes that the model may have been trained from a round, apart from those tensors that are made."""
        self._made = made
        if self._own and round:
            self._trained = {tensor["name"] for tensor in self._bank._last_heard(round)["model"]}

    def settle(self, averages: Base) -> Base:
        """Records the first values, and returns those that a round lacks."""
        if not self._own:
            return {}
        if self._kept is None:
            self._kept = self.kept()
        kept, lacking = self._kept, _standing.added(self._own, averages)
        shape = np.frombuffer(self._bank._shape_order.encode(), np.uint8).astype(np.float32)
        is_proven = _values.same(kept.get(PROVEN_IN), shape)
        unknown = set(_standing.added(self._own, kept))
        first = {name: kept[name] for name in self._own if name not in unknown}
        for name, own in self._own.items():
            is_made = name in self._made
            if (name in unknown and (is_made or name not in self._trained)) or (
                is_made and name in lacking and not is_proven
            ):
                first[name] = own
        if lost := [name for name in lacking if name not in first]:
            raise CheckpointError(
                f'the base lacks "{lost[0]}", which has been trained since, and its first values are not in '
                f"{self._file.path}: start the program again with an untrained model"
            )
        wanted = kept | first | ({} if lacking else {PROVEN_IN: shape})
        if not all(_values.same(kept.get(name), values) for name, values in wanted.items()):
            self._file.write(Checkpoint(0, wanted))
            self._kept = wanted
        return {name: first[name] for name in lacking}

    def kept(self) -> Base:
        """Returns all that are on record, even of tensors that are no longer shared."""
        with suppress(CheckpointError):
            return (self._file.read() or Checkpoint(0, {})).tensors
        return {}
