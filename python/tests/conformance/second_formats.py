"""The binary formats and the signatures, written from docs/protocol.md alone."""

import io
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from blake3 import blake3

from second_ckks import Contributor, require, total_weight, u64

RESULT_SIZE = 144


def hash_of(*parts: bytes) -> bytes:
    return blake3(b"".join(parts)).digest()


def signed_bytes(purpose: str, message: bytes) -> bytes:
    return b"sealedsum/v1/" + purpose.encode() + b"\0" + message


@dataclass(frozen=True)
class Terms:
    quorum: int
    largest_portion: int = 0

    def encode(self) -> bytes:
        return struct.pack(">IB", self.quorum, self.largest_portion)

    def is_at_least(self, other: "Terms") -> bool:
        return self.quorum >= other.quorum and (self.largest_portion or 100) <= (other.largest_portion or 100)

    def is_met_by(self, banks: Sequence[Contributor]) -> bool:
        most = (self.largest_portion or 100) * total_weight(banks)
        return len(banks) >= self.quorum and all(100 * bank.weight <= most for bank in banks)


def piece_header(
    key_id: bytes, round: int, sender: Contributor, shard: int, ciphertexts: range, fingerprint: bytes
) -> bytes:
    place = (shard, ciphertexts.start, len(ciphertexts))
    name, nonce, weight = sender.bank.encode(), sender.nonce, sender.weight
    return struct.pack(
        ">4s16sQ48s12sIIIQ16s", b"SSP2", key_id, round, name, nonce, *place, weight, fingerprint
    )


def _update(sender: Contributor, digest: bytes) -> bytes:
    name = sender.bank.encode()
    return bytes([len(name)]) + name + u64(sender.weight) + sender.nonce + digest


def copies_statement(round: int, asked: list[bytes], held: dict[str, Any]) -> bytes:
    flags = bytes(held.get(flag, False) for flag in ("no_third", "is_over", "is_lacking"))
    shards = b"".join(number.to_bytes(8, "big") for number in [held["of"], *held.get("shards", [])])
    incarnation = int(held["incarnation"]).to_bytes(8, "big")
    return round.to_bytes(8, "big") + hash_of(*asked) + incarnation + flags + shards


def receipt_statement(round: int, sender: Contributor, digest: bytes, fingerprint: bytes) -> bytes:
    return u64(round) + _update(sender, digest) + fingerprint


def claim_message(
    federation: bytes,
    key_id: bytes,
    round: int,
    terms: Terms,
    unpublished: int,
    sender: Contributor,
    digest: bytes,
) -> bytes:
    return federation + key_id + u64(round) + terms.encode() + u64(unpublished) + _update(sender, digest)


class Reader:
    def __init__(self, data: bytes):
        self._data, self.left = io.BytesIO(data), len(data)

    def take(self, size: int) -> bytes:
        require(size <= self.left, "the manifest is cut short")
        self.left -= size
        return self._data.read(size)

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "big")

    def after_length(self) -> bytes:
        return self.take(self.number(4))

    def leb128(self) -> int:
        low = self.number(1)
        return low if low < 128 else low - 128 + 128 * self.leb128()


@dataclass(frozen=True)
class Voucher:
    certificate: bytes
    signature: bytes
    results: list[tuple[int, bytes]]


class Manifest:
    """A manifest of any detail. Reading it checks its own hashes, but no signature."""

    def __init__(self, data: bytes):
        whole = Reader(data)
        require(whole.take(4) == b"SSM5", "this is not a manifest")
        self.statement, results = whole.after_length(), whole.after_length()
        self.hash = hash_of(data[: len(data) - whole.left])
        self._read_statement(Reader(self.statement))
        require(len(results) == RESULT_SIZE * self.shards, "the manifest lacks a shard's result")
        self.results = [results[i : i + RESULT_SIZE] for i in range(0, len(results), RESULT_SIZE)]
        self.vouchers = self._read_vouchers(Reader(whole.after_length()))
        self.banks = self._read_banks(whole.after_length()) if whole.left else []

    def _read_statement(self, r: Reader) -> None:
        self.federation, self.round, self.previous_round = r.take(32), r.number(8), r.number(8)
        self.opened_ms, self.closed_ms = r.number(8), r.number(8)
        self.total_weight, self.orders = r.number(8), r.number(8)
        self.terms, self.bank_count, self.shards = Terms(r.number(4), r.number(1)), r.number(4), r.number(4)
        self.previous_hash, self.orders_hash, self.notices_hash = r.take(32), r.take(32), r.take(32)
        self.banks_hash, self.details_hash = r.take(32), r.take(32)
        self.low_bits = r.number(1)
        self.shortcuts = [(r.number(8), r.take(32)) for _ in range(r.number(1))]
        self.key_id, self.format_json = r.take(16), r.take(r.left)

    def _read_vouchers(self, r: Reader) -> list[Voucher]:
        vouchers = []
        while r.left:
            certificate, signature, results = r.after_length(), r.after_length(), []
            for _ in range(r.number(4)):
                shard = r.number(4)
                require(shard < self.shards, "a voucher is for a shard that does not exist")
                results.append((shard, r.take(RESULT_SIZE) if r.number(1) else self.results[shard]))
            vouchers.append(Voucher(certificate, signature, results))
        return vouchers

    def _read_banks(self, section: bytes) -> list[Contributor]:
        require(hash_of(section) == self.banks_hash, "the list of banks is not the statement's")
        r, name, names, changes_of_base = Reader(section), b"", [], 0
        for _ in range(self.bank_count):
            shared, added = r.number(1), r.number(1)
            previous, name = name, name[:shared] + r.take(added % 128)
            changes_of_base += added // 128
            require(previous < name, "the banks are not sorted, or one is listed twice")
            names.append(name.decode())
        weights = [r.leb128() for _ in names]
        banks = [Contributor(names[i], weight, r.take(12)) for i, weight in enumerate(weights)]
        bases = [b""]
        for _ in range(changes_of_base):
            if r.leb128() == len(bases):
                bases.append(r.take(32))
        require(r.left == 0 and total_weight(banks) == self.total_weight, "the totals are off")
        return banks

    def names(self, part: str, shards: list[bytes]) -> bool:
        return all(hash_of(data) == self.hash_of_part(part, shard) for shard, data in enumerate(shards))

    def hash_of_part(self, part: str, shard: int) -> bytes:
        start = 32 * ["sum", "aggregate", "low", "high"].index(part)
        return self.results[shard][start : start + 32]

    def voucher_message(self, results: Sequence[tuple[int, bytes]]) -> bytes:
        return hash_of(self.statement) + b"".join(i.to_bytes(4, "big") + result for i, result in results)
