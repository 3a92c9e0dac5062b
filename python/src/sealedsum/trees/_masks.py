"""Sums that can be read only once every member of a job is in them.

Histograms repeat numbers: a node's is the sum of its children's. If a bank were in only one of two such sums,
their difference would be its own histogram. A round can close without a member, and after a restart it can
mix two questions. So pairs of members agree on random masks, which one adds and the other subtracts. The
masks cancel in the total of all members, and any other total is uniformly random.

Every bank of the roster can fetch that total, so one more mask stays on it, which only the members know.
"""

import hashlib
import hmac
import math
import secrets
from collections.abc import Mapping

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from sealedsum.errors import BadUpdate
from sealedsum.trees._kernel import Floats
from sealedsum.trees._rounds import CELL_BYTES, Cells, Rounds, from_cells, to_cells

NEIGHBOURS = 8
"""The members form a ring, and each shares masks with so many on either side."""
KEY_CELLS = len(to_cells(bytes(32)))
FRACTION_BITS, REAL_BITS = 80, 224
"""A real number is sent as a whole number of 2^-80, in several cells."""


class Sums:
    """The members' sums since one roll call, which gave each of them a new key."""

    def __init__(self, rounds: Rounds, own: X25519PrivateKey, keys: Mapping[str, bytes]) -> None:
        self._rounds, self._count = rounds, 0
        self.finished = 0
        """How many sums every member has been in."""
        self.members = sorted(keys)
        self.place = self.members.index(rounds.bank.name)
        self.limit = 1 << rounds.bound.bit_length() - 1
        """Totals must be below this in size."""
        self._session = hashlib.sha256(repr(sorted(keys.items())).encode()).digest()
        ring = sorted(keys, key=lambda bank: hashlib.sha256(self._session + bank.encode()).digest())
        place = ring.index(me := rounds.bank.name)
        near = {ring[(place + step) % len(ring)] for step in range(-NEIGHBOURS, NEIGHBOURS + 1)} - {me}
        self._own, self._keys = own, keys
        self._pairs = [(bank < me, self._key_with(bank, b"masks")) for bank in near]
        self._common = b""
        self._digit_bits = (self.limit // len(keys)).bit_length() - 1
        self.real_cells = -(-REAL_BITS // self._digit_bits)
        """How many cells a real number takes."""

    def _key_with(self, bank: str, purpose: bytes) -> bytes:
        secret = self._own.exchange(X25519PublicKey.from_public_bytes(self._keys[bank]))
        return hashlib.sha256(secret + self._session + purpose).digest()

    def begin(self) -> None:
        """Makes the first sum, in which the first member sends the others a common key."""
        me, first = self._rounds.bank.name, self.members[0]
        letters, common = (
            np.zeros((len(self.members), KEY_CELLS), np.int64),
            to_cells(secrets.token_bytes(32)),
        )
        if me == first:
            letters[:] = [common ^ to_cells(self._key_with(bank, b"letter")) for bank in self.members]
        letter = self.tell(letters.ravel()).reshape(letters.shape)[self.place]
        self._common = from_cells(letter ^ to_cells(self._key_with(first, b"letter")))[:32]
        if me == first:
            self._pairs.append((True, self._common))

    def tell(self, cells: Cells) -> Cells:
        """Adds up cells of three bytes that say nothing about a row, and returns three bytes of each."""
        return self._total(cells, "") & (1 << 8 * CELL_BYTES) - 1

    def add(self, cells: Cells, question: str = "") -> Cells:
        """Returns the members' totals, which must be below `limit`. A member's own numbers need not be."""
        return self._total(cells, question)

    def _total(self, cells: Cells, question: str) -> Cells:
        self._count += 1

        def mask(key: bytes, count: int = len(cells)) -> Cells:
            counter = modes.CTR((self._count << 64).to_bytes(16, "big"))
            Cipher(algorithms.AES(key), counter).encryptor().update_into(zeros[: 8 * count], stream)
            return np.frombuffer(stream, "<i8", count)

        # The rest of the last round is random, so that nobody sees the sum's length.
        spare = -len(cells) % self._rounds.room
        zeros, stream = memoryview(bytes(8 * (len(cells) + spare))), bytearray(8 * (len(cells) + spare) + 15)
        filled = np.concatenate([cells, mask(secrets.token_bytes(32), spare)], dtype=np.int64)
        masked = filled[: len(cells)]
        for adds, key in self._pairs:
            (np.add if adds else np.subtract)(masked, mask(key), out=masked)
        # The round's name is public, and the question names the trees.
        asked = hmac.new(self._common, f"question {len(cells)} {question}".encode(), "sha256").hexdigest()
        name = f"{self._session.hex()} {self._count} {asked}"
        totals = self._rounds.gather(name, self._wrap(filled), self.members)[: len(cells)]
        self.finished += 1
        return self._wrap(totals - mask(self._common) if self._common else totals)

    def _wrap(self, cells: Cells) -> Cells:
        return ((cells + self.limit) & (2 * self.limit - 1)) - self.limit

    def to_counts(self, counts: Cells, most: int) -> Cells:
        """Returns one cell for each count, or several if a total of up to `most` would wrap around."""
        if most < self.limit:
            return counts
        places = self._digit_bits * np.arange(-(-most.bit_length() // self._digit_bits))
        return np.ravel(np.sign(counts) * (np.abs(counts) >> places[:, None] & (1 << self._digit_bits) - 1))

    def from_counts(self, totals: Cells, most: int) -> Cells:
        if most < self.limit:
            return totals
        places = self._digit_bits * np.arange(-(-most.bit_length() // self._digit_bits))
        return np.asarray((totals.reshape(len(places), len(totals) // len(places)) << places[:, None]).sum(0))

    def add_counts(self, counts: Cells, most: int) -> Cells:
        return self.from_counts(self.add(self.to_counts(counts, most)), most)

    def add_reals(self, values: Floats, question: str = "") -> Floats:
        return self.from_digits(self.add(self.to_digits(values), question))

    def to_digits(self, values: Floats) -> Cells:
        if not (np.abs(values) < 2.0 ** (REAL_BITS - FRACTION_BITS)).all():
            raise BadUpdate(
                "a loss or a gradient is too large: have every bank scale its labels or weights down, "
                "or lower eta, in a new job"
            )
        bits, digits = self._digit_bits, []
        for value in values.tolist():
            size, sign = int(math.ldexp(abs(value), FRACTION_BITS)), -1 if value < 0 else 1
            digits += [sign * (size >> bits * place & (1 << bits) - 1) for place in range(self.real_cells)]
        return np.array(digits, np.int64)

    def from_digits(self, totals: Cells) -> Floats:
        wholes = [
            sum(digit << self._digit_bits * place for place, digit in enumerate(digits))
            for digits in totals.reshape(-1, self.real_cells).tolist()
        ]
        return np.array([math.ldexp(whole, -FRACTION_BITS) for whole in wholes])

    def unit_for(self, most: float) -> float:
        """Returns the finest power of two in which totals of up to this size can be sent."""
        return math.ldexp(1, math.frexp(max(most, 2.0**-FRACTION_BITS))[1] + 1) / self.limit
