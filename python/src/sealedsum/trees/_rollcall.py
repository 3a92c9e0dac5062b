"""How the banks of a job find each other, at its start and after any interruption.

First they say hello, round after round, until one round has all the banks that are wanted. Then each of those
shows a card with a new key, digests of its settings, and its checkpoints. Neither says anything about a row.
A bank that is not ready for the cards says hello again. That mixes the round, which brings all back to hello.
There the others say that they are ready, so that it cannot hold up a job which does not need it.
"""

import hashlib
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import compress

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from sealedsum._records import Manifest
from sealedsum._waiting import Deadline, log
from sealedsum.errors import Forbidden, MissingBanks, MixedQuestions, Overloaded, Terms
from sealedsum.trees._folder import FORMAT
from sealedsum.trees._masks import Sums
from sealedsum.trees._rounds import (
    FIRST_REMINDER_S,
    REMIND_EVERY_S,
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
    earlier: dict[str, list[str]]
    """The members of the other jobs that have had these rows, by the job's name."""
    join_for: float


@dataclass(frozen=True)
class Agreement:
    sums: Sums
    step: int | None
    """The newest checkpoint that every member has."""
    all_rows: set[int]
    """What the members remember as the sum of the digests of their rows."""


def meet(rounds: Rounds, call: Call) -> Agreement:
    """Returns once all members are there and agree. Raises at every member if they do not."""
    deadline, hello, quiet_s = Deadline(rounds.wait), _Hello(rounds, call), QUIET_S
    while True:
        present = hello.until_cards(deadline)
        key = X25519PrivateKey.generate()
        try:
            cards = _show_cards(rounds, call, present, hello.is_ready, key.public_key().public_bytes_raw())
            if members := _members(rounds, call, cards):
                return _agree(rounds, call, {bank: cards[bank] for bank in members}, key)
        except Interrupted:
            continue
        busy = f'model "{rounds.bank.model}" is busy with a job of other banks'
        log.warning("%s waits, because %s", rounds.bank.name, busy)
        rounds.await_quiet(quiet_s, deadline)
        if not deadline.left():
            raise Overloaded(f"{busy}: try again later, or have an operator add a second model for trees")
        rounds.catch_up()
        hello, quiet_s = _Hello(rounds, call), 2 * quiet_s  # That job's steps may be slower than it seemed.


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
            if away and (not deadline.left() or time.monotonic() > self._reminder):
                self._reminder = time.monotonic() + REMIND_EVERY_S
                rounds.remind(away, deadline)
            if rounds.bank.name in manifest.banks and (self.is_ready or is_any_ready):
                return sorted(manifest.banks)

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


def _show_cards(rounds: Rounds, call: Call, present: list[str], is_ready: bool, key: bytes) -> Cards:
    """Each bank writes its card in its own part of a sum, and leaves the rest zero."""
    form = np.dtype(
        [
            ("key", "V32"),
            ("terms", f"V{TERM_BYTES}", len(call.terms)),
            ("has_begun", "?"),
            ("is_ready", "?"),
            ("objects", "?"),
            ("steps", "<i4", 2),
            ("all_rows", "<i8"),
            ("wanted", "u1", -(-len(present) // 8)),
        ]
    )
    card, place = np.zeros((), form), present.index(rounds.bank.name)
    card["key"], card["terms"] = key, [bytes.fromhex(digest)[:TERM_BYTES] for digest in call.terms.values()]
    card["has_begun"], card["objects"] = call.has_begun, bool(_objection(call, call.wanted or present))
    card["is_ready"], card["steps"], card["all_rows"] = is_ready, [-1, -1, *call.steps][-2:], call.all_rows
    card["wanted"] = np.packbits(np.isin(present, call.wanted or []))
    own = to_cells(card.tobytes())
    cells = np.zeros((len(present), len(own)), np.int64)
    cells[place] = own
    totals = rounds.gather(f"cards of {present}", cells.ravel(), present, CARDS_WITHIN_S).reshape(cells.shape)
    if not np.array_equal(totals[place], own):  # This is the card that it showed before a restart.
        raise Interrupted
    return {
        bank: np.frombuffer(from_cells(one), form, 1)[0] for bank, one in zip(present, totals, strict=True)
    }


def _members(rounds: Rounds, call: Call, cards: Cards) -> list[str]:
    """Chooses one job, as all banks do from the same cards. Returns its members, if this bank is one.

    A job that has begun goes first, and then one whose members are named. Any other has all the banks that
    have named none, so that one which has mistyped the job's name is told so.
    """
    place = list(call.terms).index("job")
    jobs = {bank: card["terms"][place].tobytes() for bank, card in cards.items()}
    naming = sorted((not card["has_begun"], bank) for bank, card in cards.items() if card["wanted"].any())
    named_jobs = {jobs[bank] for _, bank in naming}
    members = [bank for bank in cards if jobs[bank] not in named_jobs]
    if leader := next((bank for _, bank in naming if cards[bank]["is_ready"]), None):
        members = list(compress(cards, np.unpackbits(cards[leader]["wanted"])))
    elif not any(cards[bank]["is_ready"] for bank in members):
        raise Interrupted
    if rounds.bank.name in members:
        return members
    if leader and jobs[rounds.bank.name] == jobs[leader]:
        raise Forbidden(
            f'job "{rounds.job}" has its members, and {rounds.bank.name} is not one of them: '
            "have all banks start a job with another name"
        )
    return []


def _agree(rounds: Rounds, call: Call, cards: Cards, key: X25519PrivateKey) -> Agreement:
    members = list(cards)
    _compare(rounds, call, cards)
    objection = _objection(call, members)
    if (objecting := [bank for bank in members if cards[bank]["objects"]]) or objection:
        objection = objection or f"the rows of {listed(objecting)} have been in a job with other members"
        raise Terms(
            f"{objection}. The difference of two such jobs' sums would show the histograms of a bank that is "
            "in only one. Have the same members, or other rows. If the banks that come or go accept that "
            "risk, pass other_members=True"
        )
    common = set.intersection(*(set(card["steps"].tolist()) for card in cards.values())) - {-1}
    sums = Sums(rounds, key, {bank: card["key"].tobytes() for bank, card in cards.items()})
    return Agreement(
        sums, max(common, default=None), {int(card["all_rows"]) for card in cards.values()} - {0}
    )


def _objection(call: Call, members: Sequence[str]) -> str:
    for job, banks in call.earlier.items():
        if others := sorted(set(banks) ^ set(members)):
            return f'these rows have been in job "{job}", whose members differ by {listed(others)}'
    return ""


def _compare(rounds: Rounds, call: Call, cards: Cards) -> None:
    differences = []
    for place, name in enumerate(call.terms):
        digests = {bank: card["terms"][place].tobytes() for bank, card in cards.items()}
        usual = Counter(digests.values()).most_common(1)[0][0]
        if odd := [bank for bank, digest in digests.items() if digest != usual]:
            where = _first_odd_column(rounds, call, list(cards)) if name == "columns" else ""
            differences.append(f"{name} at {listed(odd)}{where}")
    if differences:
        raise MixedQuestions(
            f'the banks of job "{rounds.job}" differ in {"; in ".join(differences)}. No row has been '
            "summed: have them all make the same call, with the same columns and categories in the same order"
        )


def _first_odd_column(rounds: Rounds, call: Call, members: list[str]) -> str:
    own = np.zeros((2, MOST_COLUMNS), np.int64)
    for place, (name, categories) in enumerate(call.columns[: own.shape[1]]):
        own[:, place] = to_cells(
            b"".join(hashlib.sha256(ascii(part).encode()).digest()[:3] for part in (name, categories))
        )
    is_odd = rounds.gather("columns", own.ravel(), members).reshape(own.shape) != own * len(members)
    place = int(is_odd.any(0).argmax())
    if not is_odd.any() or place >= len(call.columns):
        return ""
    return f", first in {'' if is_odd[0, place] else 'the categories of '}column {call.columns[place][0]!r}"
