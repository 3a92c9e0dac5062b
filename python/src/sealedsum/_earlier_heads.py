"""The heads that a bank had in earlier rounds. After a revert it goes back to one of them."""

import os
import shutil
from collections.abc import Callable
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

    def newest(self, is_discarded: Callable[[int], bool]) -> Checkpoint | None:
        """Returns the last head that owes nothing to a discarded round."""
        for path in self._checkpoint, *map(self._path, reversed(self._rounds())):
            with suppress(CheckpointError):
                if (head := _checkpoint.read(path)) and not is_discarded(head.round):
                    return head
        return None


def thinned(rounds: list[int], room: int) -> list[int]:
    """Returns the rounds to drop. The first and the newest stay, and the gaps between grow with age."""
    kept, dropped = list(rounds), []
    while len(kept) > room:
        older = range(1, len(kept) - (room + 1) // 2)
        dropped.append(kept.pop(min(older, key=lambda i: (kept[i + 1] - kept[i - 1]) / (kept[-1] - kept[i]))))
    return dropped
