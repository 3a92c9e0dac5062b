"""Encryption and decryption, written from docs/ciphertexts.md alone.

This is a check on that document, and not a client to use: it is slow, and its timing depends on the key.
It must never import the package `sealedsum`, and any change to it must follow from the documents.
"""

import hashlib
import json
import math
import secrets
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from numpy.typing import NDArray

Polynomial = list[int]
Values = NDArray[np.float64]

BANK_MODULUS = 2**61 - 2**21 + 1
CHECK_SLOTS = 4


class VerificationError(Exception):
    """The cluster's answer failed one of the checks that the documents ask for."""


def require(condition: bool, otherwise: str) -> None:
    if not condition:
        raise VerificationError(otherwise)


@dataclass(frozen=True)
class Contributor:
    bank: str
    weight: int
    nonce: bytes


def u64(x: int) -> bytes:
    return x.to_bytes(8, "big")


def stream(key: bytes, length: int) -> bytes:
    return Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor().update(bytes(length))


def pack(values: Sequence[int], width: int) -> bytes:
    bits = np.array(values, np.uint64)[:, None] >> np.arange(width, dtype=np.uint64) & np.uint64(1)
    return np.packbits(bits.astype(np.uint8), bitorder="little").tobytes()


def unpack(data: bytes, width: int) -> Polynomial:
    bits = np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little").reshape(-1, width)
    return [int(x) for x in bits.astype(np.uint64) @ (np.uint64(1) << np.arange(width, dtype=np.uint64))]


def multiply(a: Polynomial, b: Polynomial, modulus: int) -> Polynomial:
    """Multiply modulo X^N + 1, as two long integers with a wide digit for each coefficient."""
    n, size = len(a), (len(a) * modulus**2).bit_length() // 8 + 1

    def join(p: Polynomial) -> int:
        return int.from_bytes(b"".join((x % modulus).to_bytes(size, "little") for x in p), "little")

    product = (join(a) * join(b)).to_bytes(2 * n * size, "little")
    digits = [int.from_bytes(product[i * size : (i + 1) * size], "little") for i in range(2 * n)]
    return [(digits[i] - digits[n + i]) % modulus for i in range(n)]


def divide(x: int, by: int) -> int:
    """Divide, and round to the nearest whole number."""
    return (2 * x + by) // (2 * by)


def signed(x: int, width: int) -> int:
    return ((x + (1 << width - 1)) & (1 << width) - 1) - (1 << width - 1)


def noise(bits: int) -> int:
    return secrets.randbits(bits).bit_count() - bits // 2


class Format:
    """The plan's `residue`, and the arithmetic that needs no key."""

    def __init__(self, residue: dict[str, object]):
        self.fields = json.loads(json.dumps(residue))
        self.degree: int = self.fields["degree"]
        self.primes: list[int] = self.fields["primes"]
        self.paired: bool = self.fields.get("paired", False)
        self.body_bits: int = self.fields["body_bits"]
        self.mask_bits: int = self.fields.get("mask_bits", 0)
        self.ciphertexts: int = self.fields["ciphertexts"]
        self.modulus = math.prod(self.primes)
        self.differences: bool = self.fields.get("differences", False)
        width = self.modulus.bit_length()
        self.segments = 1 if not self.differences or width > 20 else 2 if width > 16 else 4
        self.download_size = self.degree * (self.body_bits + self.mask_bits) // 8

    def gain(self, total_weight: int) -> int:
        return 1 if self.differences else int(self.fields["full_weight"] // total_weight)

    def is_within_plan(self, banks: int, total_weight: int) -> bool:
        light_banks, light_weight = self.fields.get("light_banks", 0), self.fields.get("light_weight", 0)
        heavy_enough = total_weight**2 * light_banks >= light_weight**2 * banks
        if self.differences:
            heavy_enough = total_weight * light_banks >= light_weight * max(banks, light_banks)
            if banks > self.fields["max_banks"]:
                return False
        return bool(1 <= total_weight <= self.fields["max_weight"] and heavy_enough)

    def prime_of(self, row: int) -> int:
        return self.primes[row % len(self.primes)]

    def pack_rows(self, rows: list[Polynomial]) -> bytes:
        return b"".join(pack(row, self.prime_of(r).bit_length()) for r, row in enumerate(rows))

    def unpack_rows(self, data: bytes) -> list[Polynomial]:
        rows: list[Polynomial] = []
        while data:
            width = self.prime_of(len(rows)).bit_length()
            rows.append(unpack(data[: self.degree * width // 8], width))
            data = data[self.degree * width // 8 :]
        return rows

    def merge(self, rows: list[Polynomial]) -> list[Polynomial]:
        """Turn a pair of ciphertexts into A + B·X^(N/2)."""
        if not self.paired:
            return rows
        half, merged = self.degree // 2, []
        for r, (a, b) in enumerate(zip(rows[: len(rows) // 2], rows[len(rows) // 2 :], strict=True)):
            turned = [-x for x in b[half:]] + b[:half]
            merged.append([(x + y) % self.prime_of(r) for x, y in zip(a, turned, strict=True)])
        return merged

    def fingerprint(self, first: int, uploaded: Sequence[bytes]) -> bytes:
        """Return the fingerprint of the uploaded ciphertexts that are numbered from `first`."""
        merged = [self.merge(self.unpack_rows(ciphertext)) for ciphertext in uploaded]
        return b"".join(
            self._scalar(scalar, segment, first, merged).to_bytes(8 // self.segments, "big")
            for scalar in range(2)
            for segment in reversed(range(self.segments))
        )

    def _scalar(self, scalar: int, segment: int, first: int, merged: list[list[Polynomial]]) -> int:
        prime, size = self.prime_of(scalar), self.degree // self.segments
        own = slice(segment * size, (segment + 1) * size)

        def factor(label: bytes, n: int) -> int:
            digest = hashlib.sha256(b"sealedsum fingerprint" + bytes([scalar]) + label + u64(n)).digest()
            return 1 + int.from_bytes(digest[:16], "big") % (prime - 1)

        columns, total = [factor(b"c", j) for j in range(self.degree)[own]], 0
        for i, rows in enumerate(merged, first):
            for r, row in enumerate(rows):
                if self.prime_of(r) == prime:
                    weighed = sum(c * x for c, x in zip(columns, row[own], strict=True))
                    total += factor(b"r", i * len(rows) + r) * weighed
        return total % prime

    def add_fingerprints(self, fingerprints: Sequence[bytes]) -> bytes:
        size = 8 // self.segments
        totals = [
            sum(int.from_bytes(f[i : i + size], "big") for f in fingerprints) for i in range(0, 16, size)
        ]
        return b"".join((total % self.prime_of(i)).to_bytes(size, "big") for i, total in enumerate(totals))


class Key:
    """The contents of a key file."""

    def __init__(self, secret: bytes, plan: bytes):
        self._secret = secret
        self.plan = json.loads(plan)
        self.format = Format(self.plan["residue"])
        self.id = self.expand(b"sealedsum id" + hashlib.sha256(plan).digest())[:16]

    def expand(self, info: bytes) -> bytes:
        return HKDFExpand(SHA256(), 32, info).derive(self._secret)


class Profile:
    """What both profiles do with one key in one round."""

    def __init__(self, key: Key, round: int):
        self.key, self.format, self.degree = key, key.format, key.format.degree
        self.bound: float = key.plan["bound"]
        self.scale: float = key.plan["scale"]
        self.is_summed: bool = key.plan.get("summed", False)
        self.context = key.id + u64(0) + u64(round)

    def derive(self, label: bytes, subject: bytes, length: int) -> bytes:
        return stream(self.key.expand(label + self.context + subject), length)

    def encrypt(self, update: Values, sender: Contributor) -> list[bytes]:
        if not np.all(np.abs(update) <= np.float32(self.bound)):
            raise ValueError("a value is NaN or beyond the bound")
        padded = np.zeros(self.format.ciphertexts * self.key.plan["values_per_ciphertext"])
        padded[: len(update)] = update
        parts = padded.reshape(self.format.ciphertexts, -1)
        return [self.format.pack_rows(self.encrypt_one(i, part, sender)) for i, part in enumerate(parts)]

    def decrypt(self, download: bytes, banks: Sequence[Contributor]) -> NDArray[np.float32 | np.int64]:
        size = self.format.download_size
        require(self.format.is_within_plan(len(banks), total_weight(banks)), "the sum is outside the plan")
        require(len(download) == size * self.format.ciphertexts, "the download has the wrong length")
        parts = [
            self.check(i, self.decrypt_one(i, download[i * size : (i + 1) * size], banks), banks)
            for i in range(self.format.ciphertexts)
        ]
        values = np.concatenate(parts)[: self.key.plan["parameters"]]
        if self.is_summed:
            require(all(bank.weight == 1 for bank in banks), "a bank of a sum does not weigh 1")
            return np.rint(values * len(banks)).astype(np.int64)
        return np.clip(values, -self.bound, self.bound).astype(np.float32)

    def encrypt_one(self, index: int, values: Values, sender: Contributor) -> list[Polynomial]:
        raise NotImplementedError

    def decrypt_one(self, index: int, download: bytes, banks: Sequence[Contributor]) -> Values:
        """Return one ciphertext's values, with the check slots or the marker still at the end."""
        raise NotImplementedError

    def check(self, index: int, values: Values, banks: Sequence[Contributor]) -> Values:
        """Check the end of those values, and return what may be released."""
        raise NotImplementedError


def total_weight(banks: Sequence[Contributor]) -> int:
    return sum(bank.weight for bank in banks)


def uniform(data: bytes) -> Polynomial:
    return [int(x) % 2**61 % BANK_MODULUS for x in np.frombuffer(data, "<u8")]


def interpolate(values: list[int], root: int, q: int = BANK_MODULUS) -> Polynomial:
    """Return the polynomial that has values[j] at root^(2·rev(j) + 1), where root^len(values) is -1."""
    half = len(values) // 2
    if not half:
        return values
    # Neighbours in that order are at x and -x, and f(x) = even(x²) + x·odd(x²).
    powers = [pow(root, -1, q)]
    for bit in reversed(range(half.bit_length() - 1)):
        factor = pow(root, -(2 << bit), q)
        powers += [power * factor % q for power in powers]
    pairs, one_half = list(zip(values[::2], values[1::2], powers, strict=True)), (q + 1) // 2
    even = interpolate([(a + b) * one_half % q for a, b, _ in pairs], root * root % q, q)
    odd = interpolate([(a - b) * one_half * inverse % q for a, b, inverse in pairs], root * root % q, q)
    return [x for pair in zip(even, odd, strict=True) for x in pair]


class Compact(Profile):
    def mask(self, index: int) -> Polynomial:
        seed = hashlib.sha256(b"sealedsum mask" + self.context + u64(index)).digest()
        root = pow(37, (BANK_MODULUS - 1) // (2 * self.degree), BANK_MODULUS)
        return interpolate(uniform(stream(seed, 8 * self.degree)), root)

    def upload_key(self, sender: Contributor) -> Polynomial:
        subject = sender.nonce + u64(sender.weight) + sender.bank.encode()
        return uniform(self.derive(b"sealedsum upload key", subject, 8 * self.degree))

    def encrypt_one(self, index: int, values: Values, sender: Contributor) -> list[Polynomial]:
        q, p = BANK_MODULUS, self.format.modulus
        message = [round(self.scale * sender.weight * v) for v in values.tolist()] + [0] * CHECK_SLOTS
        product = multiply(self.mask(index), self.upload_key(sender), q)
        body = [(m + noise(192) - x) % q for m, x in zip(message, product, strict=True)]
        return [[divide(x * p, q) % p for x in body]]

    def key_part(self, index: int, banks: Sequence[Contributor]) -> Polynomial:
        q, width = BANK_MODULUS, self.format.body_bits + 8
        gain = self.format.gain(total_weight(banks))
        key_sum = [sum(column) for column in zip(*map(self.upload_key, banks), strict=True)]
        return [divide(gain * x % q << width, q) for x in multiply(self.mask(index), key_sum, q)]

    def unit(self, banks: Sequence[Contributor]) -> float:
        weight = total_weight(banks)
        return BANK_MODULUS / (
            self.format.gain(weight) * weight * self.scale * (256 << self.format.body_bits)
        )

    def decrypt_one(self, index: int, download: bytes, banks: Sequence[Contributor]) -> Values:
        bits = self.format.body_bits
        pairs = zip(unpack(download, bits), self.key_part(index, banks), strict=True)
        return np.array([signed((body << 8) + x, bits + 8) for body, x in pairs], np.float64) * self.unit(
            banks
        )

    def restore(
        self, lows: list[bytes], low_bits: int, guess: NDArray[np.float32], banks: Sequence[Contributor]
    ) -> list[bytes]:
        """Rebuild the shards of an aggregate from their low bits, rightly if the guess is near enough."""
        shards, index, each = [], 0, self.degree - CHECK_SLOTS
        for low in lows:
            coefficients, restored = unpack(low, low_bits), []
            for start in range(0, len(coefficients), self.degree):
                values = guess[index * each : (index + 1) * each].tolist()
                values += [0] * (self.degree - len(values))
                for i, (value, x) in enumerate(zip(values, self.key_part(index, banks), strict=True)):
                    expected = round((value / self.unit(banks) - x) / 256)
                    restored.append(expected + signed(coefficients[start + i] - expected, low_bits))
                index += 1
            shards.append(pack([x % (1 << self.format.body_bits) for x in restored], self.format.body_bits))
        return shards

    def join(self, low: bytes, high: bytes, low_bits: int) -> bytes:
        pairs = zip(unpack(low, low_bits), unpack(high, self.format.body_bits - low_bits), strict=True)
        return pack([x + (y << low_bits) for x, y in pairs], self.format.body_bits)

    def check(self, index: int, values: Values, banks: Sequence[Contributor]) -> Values:
        limit = self.key.plan["error_bound"] / (total_weight(banks) if self.is_summed else 1)
        require(np.abs(values[-CHECK_SLOTS:]).max() <= limit, "a check slot is off")
        return values[:-CHECK_SLOTS]


class Standard(Profile):
    def __init__(self, key: Key, round: int):
        super().__init__(key, round)
        # After this twist, an ordinary Fourier transform evaluates a polynomial at every odd power of ζ.
        self._twist = np.exp(1j * np.pi * np.arange(self.degree) / self.degree)
        self._slots = np.array([pow(5, j, 2 * self.degree) // 2 for j in range(self.degree // 2)])

    def ciphertext_key(self, index: int) -> Polynomial:
        usable = [byte for byte in self.derive(b"sealedsum key", u64(index), self.degree) if byte < 243]
        return [byte // power % 3 - 1 for byte in usable for power in (1, 3, 9, 27, 81)][: self.degree]

    def marker(self, index: int, bank: str) -> float:
        data = self.derive(b"sealedsum marker", bank.encode(), 2 * index + 2)
        return self.bound * int.from_bytes(data[-2:], "little", signed=True) / 32768

    def encode(self, values: Values) -> Polynomial:
        evaluations = np.zeros(self.degree)
        evaluations[self._slots] = evaluations[self.degree - 1 - self._slots] = self.scale * values
        return [round(x) for x in (np.fft.fft(evaluations) / self.degree / self._twist).real.tolist()]

    def encrypt_one(self, index: int, values: Values, sender: Contributor) -> list[Polynomial]:
        modulus, rows = self.format.modulus, []
        a = [secrets.randbelow(modulus) for _ in range(self.degree)]
        b = [noise(42) - x for x in multiply(a, self.ciphertext_key(index), modulus)]
        for half in np.split(np.append(values, self.marker(index, sender.bank)), 2):
            u = [secrets.randbelow(3) - 1 for _ in range(self.degree)]
            body = [
                x + m + noise(42) for x, m in zip(multiply(u, b, modulus), self.encode(half), strict=True)
            ]
            mask = [x + noise(42) for x in multiply(u, a, modulus)]
            rows += [[x % prime for x in part] for part in (body, mask) for prime in self.format.primes]
        return rows

    def decrypt_one(self, index: int, download: bytes, banks: Sequence[Contributor]) -> Values:
        body_bits, width, weight = self.format.body_bits, self.format.mask_bits, total_weight(banks)
        split = self.degree * body_bits // 8
        product = multiply(unpack(download[split:], width), self.ciphertext_key(index), 1 << width)
        t = [
            signed((body << width - body_bits) + x, width)
            for body, x in zip(unpack(download[:split], body_bits), product, strict=True)
        ]
        step = self.format.modulus / (self.format.gain(weight) * weight * self.scale * (1 << width))
        slots = (np.fft.ifft(np.array(t) * step * self._twist) * self.degree)[self._slots]
        return np.concatenate([slots.real, slots.imag])

    def check(self, index: int, values: Values, banks: Sequence[Contributor]) -> Values:
        expected = sum(b.weight * self.marker(index, b.bank) for b in banks) / total_weight(banks)
        require(abs(values[-1] - expected) <= self.key.plan["error_bound"], "a marker is off")
        return self.round_to_grid(index, values)[:-1]

    def round_to_grid(self, index: int, values: Values) -> Values:
        data, grid = self.derive(b"sealedsum offsets", u64(index), 2 * len(values)), self.key.plan["grid"]
        offsets = (np.frombuffer(data, "<u2") + 0.5) / 65536
        return np.asarray((np.rint(values / grid - offsets) + offsets) * grid)


def profile_of(key: Key, round: int) -> Profile:
    return {"compact": Compact, "standard": Standard}[key.plan["profile"]](key, round)
