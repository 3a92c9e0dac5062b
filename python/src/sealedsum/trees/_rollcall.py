"""How the banks of a job find each other, at its start and after any interruption.

First they say hello, round after round, until one round has all the banks that are wanted. Then each of those
shows a card with a new key, and says which job it has come for. Any bank of the roster can read that. The
members of one job then show their cards again under masks, with their settings and their checkpoints.

A bank that is not ready for the cards says hello again. That mixes the round, which brings all back to hello.
There the others say that they are ready, so that it cannot hold up a job which does not need it.
"""

import hashlib
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import Any

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from numpy.typing import NDArray

from sealedsum._records import Manifest
from sealedsum._waiting import Deadline, log
from sealedsum.errors import Forbidden, MissingBanks, MixedQuestions, Overloaded, Terms
from sealedsum.trees._folder import FORMAT
from sealedsum.trees._masks import Sums
from sealedsum.trees._rounds import (
    CELL_BYTES,
    FIRST_REMINDER_S,
    MEETING,
    REMIND_EVERY_S,
    RUNNING,
    Cells,
    Interrupted,
    Rounds,
    from_cells,
    listed,
    to_cells,
)

Cards = dict[str, np.void]

TERM_BYTES = 5
MOST_MIXED_HELLOS = 8
QUIET_S = 10
"""A model whose rounds stand still for so long seems to have no job."""
CARDS_WITHIN_S = 20
"""A bank that has said hello may have left for good, and need not be a member."""
MOST_COLUMNS = 1024
"""The first column that differs is named if it is among so many."""


@dataclass(frozen=True)
class Call:
    """What one bank brings to a roll call."""

    terms: dict[str, str]
    """A digest of each thing that must be the same at every member. One of them is "job"."""
    columns: list[tuple[str, list[str] | None]]
    wanted: list[str] | None
    """The members, if this bank knows them."""
    has_begun: bool
    steps: list[int]
    all_rows: int
    rows: bytes
    """A digest of this bank's rows."""
    claim: Callable[[list[str]], str]
    """Notes that the rows go into a job with these members, or returns why they must not."""
    join_for: float


@dataclass(frozen=True)
class Agreement:
    sums: Sums
    step: int | None
    """The newest checkpoint that every member has."""
    all_rows: bytes
    """A digest of all members' rows."""
    remembered: set[int]
    """What the members remember of that."""


def meet(rounds: Rounds, call: Call, is_first: bool) -> Agreement:
    """Returns once all members are there and agree. Raises at every member if they do not."""
    deadline, quiet_s, is_busy = Deadline(rounds.wait), QUIET_S, is_first and _is_busy(rounds, call)
    while True:
        if is_busy:
            busy = f'model "{rounds.bank.model}" is busy with a job of other banks'
            log.warning("%s waits, because %s", rounds.bank.name, busy)
            rounds.await_turn(quiet_s, deadline)
            if not deadline.left():
                raise Overloaded(f"{busy}: try again later, or have an operator add a second model for trees")
            quiet_s *= 2  # That job's steps may be slower than it seemed.
        if is_busy or is_first:
            rounds.catch_up()
        if agreement := _try_to_meet(rounds, call, deadline):
            return agreement
        is_busy = True


def _is_busy(rounds: Rounds, call: Call) -> bool:
    """Looks at the latest round, which disturbs no job."""
    if not (other := rounds.other_job()):
        return False
    if other.has_same_name:
        _refuse_if_late(rounds, call, other.members)
    return not other.is_over


def _refuse_if_late(rounds: Rounds, call: Call, members: set[str]) -> None:
    """Takes the members of a job with this name. Banks that want none of those may use the name too."""
    if not call.has_begun and not members.isdisjoint(call.wanted or members):
        raise Forbidden(
            f'job "{rounds.job}" has its members, and {rounds.bank.name} is not one of them: '
            "have all banks start a job with another name"
        )


def _try_to_meet(rounds: Rounds, call: Call, deadline: Deadline) -> Agreement | None:
    """Returns None if it is another job's turn."""
    hello = _Hello(rounds, call)
    while True:
        rounds.stage = MEETING
        present, key = hello.until_cards(deadline), X25519PrivateKey.generate()
        try:
            cards = _show_open_cards(rounds, call, present, hello.is_ready, key)
            jobs = {
                bank: card["terms"][list(call.terms).index("job")].tobytes() for bank, card in cards.items()
            }
            members = _members(cards, jobs, rounds.status().quorum)
            if rounds.bank.name in members:
                return _agree(rounds, call, {bank: cards[bank] for bank in members}, key)
            if not members:
                elsewhere = [
                    bank for bank in call.wanted or cards if jobs.get(bank) != jobs[rounds.bank.name]
                ]
                hello.remind(elsewhere, deadline, "They are away, or have called another job first.")
                continue
            if all(jobs[bank] == jobs[rounds.bank.name] for bank in members):
                _refuse_if_late(rounds, call, set(members))
            return None
        except Interrupted:
            continue


class _Hello:
    def __init__(self, rounds: Rounds, call: Call) -> None:
        self._rounds, self._call = rounds, call
        self._began = time.monotonic()
        self._reminder = self._began + FIRST_REMINDER_S
        self.is_ready = False
        """Whether the last hello had all the banks that this one waits for. Its next hello says so."""

    def until_cards(self, deadline: Deadline) -> list[str]:
        """Returns the banks of the first hello after which this bank is ready, or that another is."""
        rounds, wanted = self._rounds, set(self._call.wanted or ())
        while True:
            manifest, is_any_ready = self._say(wanted, deadline)
            away = sorted(wanted - manifest.banks.keys()) if wanted else manifest.missing
            if strangers := sorted(set(away) - set(manifest.missing)):
                raise MissingBanks(
                    f'job "{rounds.job}" needs {listed(strangers)}, which the roster of model '
                    f'"{rounds.bank.model}" lacks: check the names, or have an operator enrol them'
                )
            has_waited = not wanted and time.monotonic() - self._began >= self._call.join_for
            self.is_ready = not away or has_waited
            if away:
                self.remind(away, deadline)
            if rounds.bank.name in manifest.banks and (self.is_ready or is_any_ready):
                return sorted(manifest.banks)

    def remind(self, away: Sequence[str], deadline: Deadline, why: str = "") -> None:
        if not deadline.left() or time.monotonic() > self._reminder:
            self._reminder = time.monotonic() + REMIND_EVERY_S
            self._rounds.remind(away, deadline, why)

    def _say(self, wanted: set[str], deadline: Deadline) -> tuple[Manifest, bool]:
        rounds, mixed = self._rounds, 0
        while True:
            # A bank of another job would keep interrupting this one, if no hello waited for it.
            enough = wanted if rounds.last_seen <= wanted else ()
            try:
                manifest, ready = rounds.exchange(
                    f"hello {FORMAT}", np.array([self.is_ready]), wanted, enough
                )
                return manifest, bool(ready[0])
            except Interrupted as interrupted:
                if interrupted.manifest and rounds.bank.name in interrupted.manifest.banks:
                    self._check_mix(interrupted.manifest, mixed := mixed + 1)
                else:
                    rounds.catch_up()
            if not deadline.left():
                rounds.remind([], deadline)

    def _check_mix(self, manifest: Manifest, times: int) -> None:
        if times >= MOST_MIXED_HELLOS:
            others = [
                bank for group in manifest.bases if self._rounds.bank.name not in group for bank in group
            ]
            raise MixedQuestions(
                f"{listed(others) or 'some banks'} keep asking something else: have all banks use the same "
                f'release of sealedsum, and use model "{self._rounds.bank.model}" only for trees'
            )


def _blank_card(call: Call, banks: int) -> NDArray[Any]:
    fields = [
        ("key", "V32"),
        ("terms", f"V{TERM_BYTES}", len(call.terms)),
        ("has_begun", "?"),
        ("is_ready", "?"),
        ("objects", "?"),
        ("steps", "<i4", 2),
        ("all_rows", "<i8"),
        ("wanted", "u1", -(-banks // 8)),
    ]
    return np.zeros((), np.dtype(fields))


def _show(card: NDArray[Any], me: str, banks: list[str], add: Callable[[Cells], Cells]) -> Cards:
    """Each bank writes its card in its own part of a sum, and leaves the rest zero."""
    own, place = to_cells(card.tobytes()), banks.index(me)
    cells = np.zeros((len(banks), len(own)), np.int64)
    cells[place] = own
    totals = add(cells.ravel()).reshape(cells.shape)
    if not np.array_equal(totals[place], own):  # This is the card that it showed before a restart.
        raise Interrupted
    return {
        bank: np.frombuffer(from_cells(one), card.dtype, 1)[0]
        for bank, one in zip(banks, totals, strict=True)
    }


def _show_open_cards(
    rounds: Rounds, call: Call, present: list[str], is_ready: bool, key: X25519PrivateKey
) -> Cards:
    card = _blank_card(call, len(present))
    card["key"], card["has_begun"], card["is_ready"] = (
        key.public_key().public_bytes_raw(),
        call.has_begun,
        is_ready,
    )
    card["terms"][list(call.terms).index("job")] = bytes.fromhex(call.terms["job"])[:TERM_BYTES]
    card["wanted"] = np.packbits(np.isin(present, call.wanted or []))
    add = partial(rounds.gather, f"cards of {present}", members=present, patience=CARDS_WITHIN_S)
    return _show(card, rounds.bank.name, present, add)


def _members(cards: Cards, jobs: dict[str, bytes], quorum: int) -> list[str]:
    """Chooses one job, as all banks do from the same cards. Returns its members, or none if all must wait.

    A job whose members have all come for it goes first, and of those one that has begun. Next is that of all
    the banks that have named no members, so that one which has mistyped the job's name is told so. Last is
    one that can never start, whose members are then told that they differ.
    """
    naming = sorted((not card["has_begun"], bank) for bank, card in cards.items() if card["wanted"].any())
    ready = {
        bank: list(compress(cards, np.unpackbits(cards[bank]["wanted"])))
        for _, bank in naming
        if cards[bank]["is_ready"]
    }
    elsewhere = {
        bank: {other for other in members if jobs[other] != jobs[bank]} for bank, members in ready.items()
    }
    for bank, members in ready.items():
        if not elsewhere[bank]:
            return members
    named_jobs = {jobs[bank] for _, bank in naming}
    rest = [bank for bank in cards if jobs[bank] not in named_jobs]
    if any(cards[bank]["is_ready"] for bank in rest) and len(rest) >= quorum:
        return rest
    hopeful = {bank for bank, card in cards.items() if not card["is_ready"]}
    while more := {bank for bank in ready.keys() - hopeful if elsewhere[bank] & hopeful}:
        hopeful |= more
    return next((members for bank, members in ready.items() if bank not in hopeful), [])


def _agree(rounds: Rounds, call: Call, shown: Cards, key: X25519PrivateKey) -> Agreement:
    members, card = list(shown), _blank_card(call, 0)
    if any(one["has_begun"] for one in shown.values()):
        rounds.stage = RUNNING
    sums = Sums(rounds, key, {bank: one["key"].tobytes() for bank, one in shown.items()})
    sums.begin()
    objection, rows = call.claim(members), to_cells(call.rows)
    card["terms"] = [bytes.fromhex(digest)[:TERM_BYTES] for digest in call.terms.values()]
    card["objects"], card["steps"], card["all_rows"] = (
        bool(objection),
        [-1, -1, *call.steps][-2:],
        call.all_rows,
    )

    def add(cells: Cells) -> Cells:
        """The digests of the rows are added up, so that no member's shows."""
        totals, rows[:] = np.split(sums.tell(np.concatenate([cells, rows])), [len(cells)])
        return totals

    cards = _show(card, rounds.bank.name, members, add)
    _compare(rounds, sums, call, cards)
    if objecting := [bank for bank in members if cards[bank]["objects"]]:
        objection = objection or f"the rows of {listed(objecting)} have been in a job with other members"
        raise Terms(
            f"{objection}. The difference of two such jobs' sums would show the histograms of a bank that is "
            "in only one. Have the same members, or other rows. If the banks that come or go accept that "
            "risk, pass other_members=True"
        )
    common = set.intersection(*(set(one["steps"].tolist()) for one in cards.values())) - {-1}
    remembered = {int(one["all_rows"]) for one in cards.values()} - {0}
    return Agreement(sums, max(common, default=None), hashlib.sha256(from_cells(rows)).digest(), remembered)


def _compare(rounds: Rounds, sums: Sums, call: Call, cards: Cards) -> None:
    differences = []
    for place, name in enumerate(call.terms):
        digests = {bank: card["terms"][place].tobytes() for bank, card in cards.items()}
        usual = Counter(digests.values()).most_common(1)[0][0]
        if odd := [bank for bank, digest in digests.items() if digest != usual]:
            where = _first_odd_column(sums, call) if name == "columns" else ""
            differences.append(f"{name} at {listed(odd)}{where}")
    if differences:
        raise MixedQuestions(
            f'the banks of job "{rounds.job}" differ in {"; in ".join(differences)}. No row has been '
            "summed: have them all make the same call, with the same columns and categories in the same order"
        )


def _first_odd_column(sums: Sums, call: Call) -> str:
    own = np.zeros((2, MOST_COLUMNS), np.int64)
    for place, (name, categories) in enumerate(call.columns[: own.shape[1]]):
        own[:, place] = to_cells(
            b"".join(hashlib.sha256(ascii(part).encode()).digest()[:3] for part in (name, categories))
        )
    is_odd = sums.tell(own.ravel()).reshape(own.shape) != own * len(sums.members) % (1 << 8 * CELL_BYTES)
    place = int(is_odd.any(0).argmax())
    if not is_odd.any() or place >= len(call.columns):
        return ""
    return f", first in {'' if is_odd[0, place] else 'the categories of '}column {call.columns[place][0]!r}"
