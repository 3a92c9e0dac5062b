"""The heads that a bank had in earlier rounds. After a revert it goes back to one of them."""

import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from sealedsum import _checkpoint
from sealedsum._checkpoint import Checkpoint
from sealedsum.errors import CheckpointError

FEWEST, MOST, ROOM_BYTES = 3, 24, 1 << 30


class EarlierHeads:
    def __init__(self, checkpoint: Path) -> None:
        self._checkpoint, self._folder = checkpoint, checkpoint.with_suffix(".heads")

    def _rounds(self) -> list[int]:
        return sorted(int(file.stem) for file in self._folder.glob("*.safetensors") if file.stem.isdecimal())

    def _path(self, round: int) -> Path:
        return self._folder / f"{round}.safetensors"

    def keep(self, round: int) -> None:
        """Keeps the checkpoint, which is the last of that round's and is about to be replaced."""
        with _checkpoint.writing_in(self._folder), suppress(FileNotFoundError):
            room = min(max(ROOM_BYTES // (self._checkpoint.stat().st_size + 1), FEWEST), MOST)
            self._folder.mkdir(mode=0o700, exist_ok=True)
            self._path(round).unlink(missing_ok=True)
            try:
                os.link(self._checkpoint, self._path(round))  # A checkpoint is replaced, and never changed.
            except OSError:
                shutil.copy(self._checkpoint, self._path(round))
            for surplus in thinned(self._rounds(), room):
                self._path(surplus).unlink()

    def forget(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)

    def keep_first(self, head: Checkpoint) -> None:
        """Keeps the head with which a bank joins, since a revert may go back to before that."""
        self._checkpoint.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        _checkpoint.write(self._path(0), head)

    def newest(self, saved_in: int | None, can_serve: Callable[[int], bool]) -> Iterator[Checkpoint]:
        """Yields the heads of some rounds, the latest first. The checkpoint is of the round saved_in."""
        paths = [] if saved_in is None else [(saved_in, self._checkpoint)]
        paths += [(round, self._path(round)) for round in self._rounds()]
        for round, path in sorted(paths, key=lambda one: -one[0]):
            with suppress(CheckpointError):
                if can_serve(round) and (head := _checkpoint.read(path)):
                    yield head


def thinned(rounds: list[int], room: int) -> list[int]:
    """Returns the rounds to drop. The first and the newest stay, and the gaps between grow with age."""
    kept, dropped = list(rounds), []
    while len(kept) > room:
        older = range(1, len(kept) - (room + 1) // 2)
        dropped.append(kept.pop(min(older, key=lambda i: (kept[i + 1] - kept[i - 1]) / (kept[-1] - kept[i]))))
    return dropped
