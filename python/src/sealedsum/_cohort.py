"""Keeps all the sums of a summed model among the same banks.

Statistics repeat numbers: every call counts the same rows, and every round of scores the same frauds. If a
bank were in only one of two such sums, their difference would be its own count. So the first sum chooses the
banks. No other bank answers later. Each of them signs the names of them all into its later answers, and
nodes and key holders put those in no other sum.
"""

import json
from contextlib import suppress

from sealedsum import _checkpoint
from sealedsum._bank import Bank
from sealedsum._records import Manifest
from sealedsum.errors import Abandoned, AlreadySent, CheckpointError, Expired, MixedQuestions

REMEDY = (
    "If all banks have new rows, or accept that one of them may be singled out, have them all start "
    "Statistics with new_rows=True, or use a new summed model."
)


class Cohort:
    """A file beside the checkpoint: the round of the first sum, and its banks once they are known."""

    def __init__(self, bank: Bank) -> None:
        self._bank, self._path = bank, bank.checkpoint.with_suffix(".cohort")

    def has_begun(self) -> bool:
        return self._read()[0] != 0

    def leaves_out_the_bank(self) -> bool:
        banks = self._read()[1]
        return banks is not None and self._bank.name not in banks

    def begin(self, round: int) -> None:
        """Lets this round choose the banks."""
        if self._read()[0] != round:
            self._write(round, None)

    def note(self, manifest: Manifest) -> None:
        """Keeps the banks of the first sum, which the cluster will not keep for ever."""
        if self._read() == (manifest.round, None):
            self._write(manifest.round, sorted(manifest.banks))

    def banks_for(self, round: int, latest: int, wait: float) -> list[str] | None:
        """Returns the banks that may answer a round, or None if it is the first sum, which any bank may."""
        first, banks = self._read()
        if not first:  # A bank that joins late must not take the place of one that is left out.
            first = latest or round
            # Both numbers are one node's word, and a far round that was noted would bar all earlier ones.
            if first == round:
                self._await_end_of(latest or round - 1, wait)
                self.begin(first)
        if first == round:
            return None
        if banks is None and round <= latest < first:
            self._bank.fetch(round, wait=wait)  # The client sends nothing to a round whose result it has.
            return None
        if banks is None and latest < first and round < first:
            raise AlreadySent(
                f'this bank has offered an answer to round {first} of "{self._bank.model}", which may '
                f"yet have a sum of these rows over other banks than round {round}. {REMEDY}"
            )
        if banks is None:
            try:
                manifest = self._bank.fetch(first, wait=wait).manifest
            except MixedQuestions as mixed:
                assert mixed.manifest
                manifest = mixed.manifest
            except (Abandoned, Expired) as error:
                raise AlreadySent(
                    f'round {first} of "{self._bank.model}" may have a sum of these rows, and nobody can '
                    f"show which banks are in it ({error}). {REMEDY}"
                ) from error
            self._write(first, banks := sorted(manifest.banks))
        return banks

    def _await_end_of(self, round: int, wait: float) -> None:
        """Returns once two nodes vouch for a round, or an operator has signed it away."""
        if round:
            with suppress(Abandoned, MixedQuestions):
                self._bank.fetch(round, wait=wait)

    def _read(self) -> tuple[int, list[str] | None]:
        try:
            saved = json.loads(self._path.read_bytes())
            return saved["first"], saved["banks"]
        except FileNotFoundError:
            return 0, None
        except (ValueError, KeyError, TypeError) as error:
            raise CheckpointError(f"{self._path} is damaged: put back another bank's copy") from error

    def _write(self, first: int, banks: list[str] | None) -> None:
        _checkpoint.replace(self._path, json.dumps({"first": first, "banks": banks}).encode())
