"""How the banks of a job find each other, at its start and after any interruption.

First they say hello, round after round, until one round has all the banks that are wanted. Then each of those
shows a card with a new key, digests of its settings, and its checkpoints. Neither says anything about a row.
A bank that is not ready for the cards says hello again. That mixes the round, which brings all back to hello.
"""

import hashlib
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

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

TERM_BYTES = 5
MOST_MIXED_HELLOS = 8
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
    deadline, hello = Deadline(rounds.wait), _Hello(rounds, call)
    while True:
        present = hello.until_all_are_there(deadline)
        key = X25519PrivateKey.generate()
        try:
            cards = _show_cards(rounds, call, present, key.public_key().public_bytes_raw())
            if agreement := _agree(rounds, call, cards, key):
                return agreement
        except Interrupted:
            continue
        busy = f'model "{rounds.bank.model}" is busy with a job of other banks'
        log.warning("%s waits, because %s", rounds.bank.name, busy)
        rounds.await_quiet(deadline)
        if not deadline.left():
            raise Overloaded(f"{busy}: try again later, or have an operator add a second model for trees")
        rounds.catch_up()


class _Hello:
    def __init__(self, rounds: Rounds, call: Call) -> None:
        self._rounds, self._call = rounds, call
        self._began = time.monotonic()
        self._reminder = self._began + FIRST_REMINDER_S

    def until_all_are_there(self, deadline: Deadline) -> list[str]:
        rounds, wanted, mixed = self._rounds, set(self._call.wanted or ()), 0
        while True:
            try:
                manifest, knowing = rounds.exchange(
                    f"hello {FORMAT}", np.array([len(wanted) > 0], np.int64), wanted
                )
            except Interrupted as interrupted:
                if interrupted.manifest and rounds.bank.name in interrupted.manifest.banks:
                    mixed += 1
                    self._check_mix(interrupted.manifest, mixed)
                else:
                    rounds.catch_up()
                if not deadline.left():
                    rounds.remind([], deadline)
                continue
            mixed = 0
            away = sorted(wanted - manifest.banks.keys()) if wanted else manifest.missing
            if strangers := sorted(set(away) - set(manifest.missing)):
                raise MissingBanks(
                    f'job "{rounds.job}" needs {listed(strangers)}, which the roster of model '
                    f'"{rounds.bank.model}" lacks: check the names, or have an operator enrol them'
                )
            has_waited = knowing[0] > 0 or time.monotonic() - self._began >= self._call.join_for
            is_ready = rounds.bank.name in manifest.banks and (not away or (not wanted and has_waited))
            if not deadline.left() or (not is_ready and time.monotonic() > self._reminder):
                self._reminder = time.monotonic() + REMIND_EVERY_S
                if not is_ready or away:
                    rounds.remind(away, deadline)
            if is_ready:
                return sorted(manifest.banks)

    def _check_mix(self, manifest: Manifest, times: int) -> None:
        if times >= MOST_MIXED_HELLOS:
            others = [
                bank for group in manifest.bases if self._rounds.bank.name not in group for bank in group
            ]
            raise MixedQuestions(
                f"{listed(others) or 'some banks'} keep asking something else: have all banks use the same "
                f'release of sealedsum, and use model "{self._rounds.bank.model}" only for trees'
            )


def _show_cards(rounds: Rounds, call: Call, present: list[str], key: bytes) -> dict[str, np.void]:
    """Each bank writes its card in its own part of a sum, and leaves the rest zero."""
    form = np.dtype(
        [
            ("key", "V32"),
            ("terms", f"V{TERM_BYTES}", len(call.terms)),
            ("has_begun", "?"),
            ("objects", "?"),
            ("steps", "<i4", 2),
            ("all_rows", "<i8"),
            ("wanted", "u1", -(-len(present) // 8)),
        ]
    )
    card, place = np.zeros((), form), present.index(rounds.bank.name)
    card["key"], card["terms"] = key, [bytes.fromhex(digest)[:TERM_BYTES] for digest in call.terms.values()]
    card["has_begun"], card["objects"] = call.has_begun, bool(_objection(call, call.wanted or present))
    card["steps"], card["all_rows"] = [-1, -1, *call.steps][-2:], call.all_rows
    card["wanted"] = np.packbits(np.isin(present, call.wanted or []))
    own = to_cells(card.tobytes())
    cells = np.zeros((len(present), len(own)), np.int64)
    cells[place] = own
    totals = rounds.gather(f"cards of {present}", cells.ravel(), present).reshape(cells.shape)
    if not np.array_equal(totals[place], own):  # This is the card that it showed before a restart.
        raise Interrupted
    return {
        bank: np.frombuffer(from_cells(one), form, 1)[0] for bank, one in zip(present, totals, strict=True)
    }


def _agree(rounds: Rounds, call: Call, cards: dict[str, np.void], key: X25519PrivateKey) -> Agreement | None:
    """Returns None if the model is busy with a job of other banks. All banks see the same cards."""
    me, job = rounds.bank.name, list(call.terms).index("job")
    leader = min(
        cards, key=lambda bank: (not cards[bank]["has_begun"], not cards[bank]["wanted"].any(), bank)
    )
    is_wanted = np.unpackbits(cards[leader]["wanted"])
    members = [bank for bank, wanted in zip(cards, is_wanted, strict=False) if wanted] or list(cards)
    if me not in members:
        if cards[me]["terms"][job] != cards[leader]["terms"][job]:
            return None
        raise Forbidden(
            f'job "{rounds.job}" keeps the members that it began with, and {me} is not one of them: '
            "have all banks start a job with another name"
        )
    cards = {bank: cards[bank] for bank in members}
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


def _compare(rounds: Rounds, call: Call, cards: dict[str, np.void]) -> None:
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
