"""The ciphertexts of a model of differences, written from docs/ciphertexts.md alone, as second_ckks is."""

import hashlib
import math
import secrets
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from second_ckks import (
    Contributor,
    Key,
    Polynomial,
    Profile,
    divide,
    interpolate,
    noise,
    require,
    signed,
    stream,
    total_weight,
    u64,
    unpack,
)

Floats = NDArray[np.float32]
Block = list[slice]
"""A block's rows, as far as they lie in one ciphertext."""

Q = 2**30 - 2**18 + 1
DEGREE = 4096
CHECK_SLOTS = 16
ENOUGH_BYTES = 5 * DEGREE


def uniform(data: bytes) -> list[int]:
    words = [int(x) % 2**30 for x in np.frombuffer(data, "<u4")]
    spare = (x for x in words[DEGREE:] if x < Q)
    return [x if x < Q else next(spare) for x in words[:DEGREE]]


class Differences:
    """One key in one round, for shared tensors of these shapes, of which none is sensitive."""

    def __init__(self, key: Key, round: int, shapes: Sequence[Sequence[int]]):
        self.use, self.plan, self.format, self.shapes = Profile(key, round), key.plan, key.format, shapes
        self.each: int = key.plan["values_per_ciphertext"]
        self.row_flags: int = key.plan.get("row_flags", 0)
        self.round, self.zero_flags = round, key.plan.get("zero_flags", 0)

    @property
    def in_turn(self) -> list[int]:
        return [(self.round * self.zero_flags + j) % self.each for j in range(self.zero_flags)]

    def upload_key(self, sender: Contributor) -> list[int]:
        subject = sender.nonce + u64(sender.weight) + sender.bank.encode()
        return uniform(self.use.derive(b"sealedsum upload key", subject, ENOUGH_BYTES))

    def product(self, index: int, banks: Sequence[Contributor]) -> Polynomial:
        seed = hashlib.sha256(b"sealedsum mask" + self.use.context + u64(index)).digest()
        columns = zip(uniform(stream(seed, ENOUGH_BYTES)), *map(self.upload_key, banks), strict=True)
        root = pow(11, (Q - 1) // (2 * DEGREE), Q)
        return interpolate([mask * sum(keys) % Q for mask, *keys in columns], root, Q)

    def blocks(self, index: int) -> list[Block]:
        blocks, at = [], -index * self.each
        for shape in self.shapes:
            size = math.prod(shape)
            row = next((size // extent for extent in shape if 1 < extent < size), 64)
            rows = [(max(at + i, 0), min(at + i + row, at + size, self.each)) for i in range(0, size, row)]
            together = math.ceil(512 / row)
            for i in range(0, len(rows), together):
                blocks.append([slice(start, end) for start, end in rows[i : i + together] if start < end])
            at += size
        return [block for block in blocks if block]

    def flags(self, index: int, moves: Floats, base: Floats) -> list[bool]:
        moved: list[list[bool]] = [[] for _ in range(2 * self.plan["flagged_blocks"])]
        for n, block in enumerate(self.blocks(index)):
            for row in block:
                moved[2 * n % len(moved)].append(bool(moves[row].any()))
                moved[2 * n % len(moved) + 1] += (moves[row][base[row] == 0] != 0).tolist()
        if self.plan.get("half_error"):
            return [any(things) and all(things) for things in moved]
        if any(any(zeros) and not all(zeros) for zeros in moved[1::2]):
            raise ValueError("some zeros would drift")
        return [any(things) for things in moved]

    def single_flags(self, index: int, moves: Floats, base: Floats) -> list[bool]:
        rows = [row for block in self.blocks(index) for row in block]
        of_rows = [bool(moves[row].any() if base[row].any() else moves[row].all()) for row in rows]
        of_zeros = [i < len(base) and base[i] == 0 and moves[i] != 0 for i in self.in_turn]
        return (of_rows + [False] * self.row_flags)[: self.row_flags] + of_zeros

    def encrypt_one(self, index: int, moves: Floats, base: Floats, sender: Contributor) -> Polynomial:
        if not np.all(np.abs(moves) <= np.float32(self.plan["bound"])):
            raise ValueError("a move is NaN or beyond the bound")
        message = [round(self.plan["scale"] * sender.weight * v) for v in moves.tolist()]
        message += [0] * (self.each - len(moves))
        for is_raised in self.flags(index, moves, base):
            message += [secrets.randbelow(Q) if is_raised else 0 for _ in range(self.plan["flag_slots"])]
        message += [secrets.randbelow(Q) if up else 0 for up in self.single_flags(index, moves, base)]
        pairs, p = (
            zip(message + [0] * CHECK_SLOTS, self.product(index, [sender]), strict=True),
            self.format.modulus,
        )
        return [divide((m + noise(192) - x) % Q * p, Q) % p for m, x in pairs]

    def limit(self, banks: int) -> int:
        step, parameters = Q // self.format.modulus + 1, int(self.plan["parameters"])
        tail = 41 + (parameters + parameters // 2 + DEGREE).bit_length()
        probable = math.isqrt(289 * tail * banks * (step**2 + 576) // 2500) + 1
        uploads = min((banks * (192 + step) + 1) // 2, probable) + (banks + 1) // 2
        return (uploads << 25) // Q + (1 << 24 - self.format.body_bits) + 2

    def decrypt_one(self, index: int, download: bytes, base: Floats, banks: Sequence[Contributor]) -> Floats:
        require(self.format.is_within_plan(len(banks), total_weight(banks)), "the sum is outside the plan")
        bits = self.format.body_bits
        pairs = zip(unpack(download, bits), self.product(index, banks), strict=True)
        t = np.array([signed((body << 25 - bits) + divide(y << 25, Q), 25) for body, y in pairs])
        is_small = np.abs(t) <= self.limit(len(banks))
        require(bool(is_small[-CHECK_SLOTS:].all()), "a check slot is off")
        singles = self.each + 2 * self.plan["flagged_blocks"] * self.plan["flag_slots"]
        is_down = is_small[self.each : singles].reshape(-1, 2, self.plan["flag_slots"]).all(axis=2).tolist()
        of_rows, of_zeros = iter(~is_small[singles:][: self.row_flags]), ~is_small[singles + self.row_flags :]
        kept = {place: t[place] for j, place in enumerate(self.in_turn) if of_zeros[j] and base[place] == 0}
        for n, block in enumerate(self.blocks(index)):
            for_rows, for_zeros = is_down[n % len(is_down)]
            for row in block:
                is_raised = next(of_rows, False)
                if for_rows and not is_raised and is_small[row].all():
                    t[row] = 0
                if for_zeros and (base[row].any() or not is_raised):
                    t[row][is_small[row] & (base[row] == 0)] = 0
        t[list(kept)] = list(kept.values())
        unit, bound = (
            np.float32(Q / 2**25 / (self.plan["scale"] * total_weight(banks))),
            np.float32(self.plan["bound"]),
        )
        return np.asarray(np.clip(t[: len(base)].astype(np.float32) * unit, -bound, bound))
