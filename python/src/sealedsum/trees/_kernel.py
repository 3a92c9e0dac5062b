"""The compiled arithmetic, in a process that lasts for one call of `train`.

cmd/sealedsum-trees/main.go has the form of the requests, and internal/bank/grow the meaning of the arrays.
"""

import subprocess
from contextlib import suppress
from pathlib import Path
from typing import IO, Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sealedsum import _command
from sealedsum.errors import Unavailable

Floats = NDArray[np.float64]
Places = NDArray[np.int32]

LOAD, BEGIN, DESCEND, HISTOGRAMS, SPLITS = range(5)
SPLIT = np.dtype([("gain", "f8"), ("trust", "f8"), ("totals", "f8", (2, 3)), ("column", "i8")])
GRADIENT_BITS = 30
TRAINING, VALIDATION = range(2)
"""The two tables."""


class Kernel:
    """It holds the bank's binned rows, and the gradients and places of each numbered descent."""

    def __init__(self, threads: int) -> None:
        program = Path(_command.EXECUTABLE).with_name("sealedsum-trees")
        self._threads, self._units = threads, dict[int, Floats]()
        self._process = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._process.stdin and self._process.stdout
        self._in: IO[bytes] = self._process.stdin
        self._out: Any = self._process.stdout

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._out.close()
        with suppress(BrokenPipeError):
            self._in.close()

    def load(self, table: int, slots: ArrayLike, bins: NDArray[np.uint16]) -> None:
        self._call((LOAD, table, self._threads), np.asarray(slots, np.int32), bins)

    def begin(self, descent: int, table: int, gradients: Floats | None = None) -> None:
        """Puts a table's rows at the root. The gradients have a row for g and one for h."""
        whole: NDArray[np.int32] = np.zeros(0, np.int32)
        if gradients is not None:
            exponents = np.frexp(np.abs(gradients).max(1, initial=1e-200))[1]
            self._units[descent] = units = np.ldexp(1.0, exponents - GRADIENT_BITS)
            whole = np.empty(gradients.shape[::-1], np.int32)
            whole[:, 0], whole[:, 1] = np.rint(gradients / units[:, None])
        self._call((BEGIN, descent, table), whole)

    def descend(self, descent: int, nodes: NDArray[np.int32], turns: NDArray[np.uint8]) -> Places:
        return self._call((DESCEND, descent, 0), nodes, turns)[0].view(np.int32)

    def histograms(self, descent: int, nodes: int, asked: ArrayLike, columns: ArrayLike) -> Floats:
        """Returns g, h and the number of rows for each cell."""
        lists = np.asarray(asked, np.int32), np.asarray(columns, np.int32)
        sums = self._call((HISTOGRAMS, descent, nodes), *lists)[0]
        return np.asarray(sums.view(np.int64).reshape(-1, 3) * [*self._units[descent], 1])

    def splits(
        self, rules: Floats, columns: NDArray[np.int32], leaves: Floats, totals: Floats, allowed: NDArray[Any]
    ) -> tuple[NDArray[Any], NDArray[np.uint8]]:
        found, turns = self._call((SPLITS, 0, 0), rules, columns, leaves, totals, allowed)
        return found.view(SPLIT), turns

    def _call(self, head: tuple[int, int, int], *arrays: NDArray[Any]) -> list[NDArray[np.uint8]]:
        parts = [np.array(head, np.int64), *map(np.ascontiguousarray, arrays)]
        with suppress(BrokenPipeError):  # The read then fails too.
            for part in (np.array([len(parts), *(part.nbytes for part in parts)], np.uint64), *parts):
                self._in.write(part.reshape(-1).data)
            self._in.flush()
        count = int(self._read(8).view(np.uint64)[0])
        return [self._read(int(size)) for size in self._read(8 * count).view(np.uint64)]

    def _read(self, size: int) -> NDArray[np.uint8]:
        data = np.empty(size, np.uint8)
        if size and self._out.readinto(data.data) != size:
            raise Unavailable(
                f"sealedsum-trees ended with status {self._process.wait()}, perhaps for lack of memory: "
                "make the same call again, and the job goes on"
            )
        return data
