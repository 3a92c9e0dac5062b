"""The test vectors in the documents follow from the documents' own text."""

import hashlib
import json
import re
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from second_ckks import BANK_MODULUS, Compact, Contributor, Format, Key, Standard, multiply, pack, u64
from second_differences import Differences
from second_formats import Manifest, Terms, claim_message, hash_of, piece_header, receipt_statement

DOCS = Path(__file__).parents[3] / "docs"
TOYS, COMPACT, STANDARD, DIFFERENCES = map(
    json.loads, re.findall(r"```json\n(.*?)```", (DOCS / "ciphertexts.md").read_text("utf-8"), re.DOTALL)
)
PROTOCOL = {
    name: bytes.fromhex(digits)
    for name, digits in re.findall(
        r"^(\w+)((?: +[0-9a-f]+\n)+)", (DOCS / "protocol.md").read_text("utf-8"), re.MULTILINE
    )
}

KEY_ID, FEDERATION, FINGERPRINT = b"\1" * 16, b"\5" * 32, u64(5) + u64(6)
SENDER = Contributor("bank-0001", 1000, b"\2" * 12)


def test_piece_receipt_and_claim() -> None:
    header, digest = (
        piece_header(KEY_ID, 7, SENDER, 1, range(2, 5), FINGERPRINT),
        hash_of(b"\3" * 32, b"\4" * 32),
    )
    ack = b"sealedsum ack v1\n" + header + b"\3" * 32 + u64(2) + b"node-1"
    assert header == PROTOCOL["header"]
    assert digest == PROTOCOL["digest"]
    assert Ed25519PrivateKey.from_private_bytes(bytes(32)).sign(ack) == PROTOCOL["ack"]
    assert receipt_statement(7, SENDER, digest, FINGERPRINT) == PROTOCOL["statement"]
    assert claim_message(FEDERATION, KEY_ID, 7, Terms(2, 60), 3, SENDER, digest) == PROTOCOL["claim"]


def test_manifest() -> None:
    manifest = Manifest(PROTOCOL["short"])
    assert manifest.hash == PROTOCOL["hash"]
    assert manifest.voucher_message([(1, manifest.results[1])]) == PROTOCOL["voucher"]
    assert (manifest.round, manifest.previous_round, manifest.previous_hash) == (7, 6, b"\6" * 32)
    assert (manifest.opened_ms, manifest.closed_ms, manifest.terms) == (1000, 2000, Terms(2, 60))
    assert manifest.federation == manifest.orders_hash == manifest.notices_hash == FEDERATION
    assert manifest.banks == [SENDER, Contributor("bank-0002", SENDER.weight, SENDER.nonce)]
    assert manifest.details_hash == hash_of(bytes(32), 2 * (PROTOCOL["digest"] + FINGERPRINT))


def shrink(format: Format, rows: list[list[int]], gain: int, width: int) -> bytes:
    steps = [2**128 * (gain * pow(format.modulus // m, -1, m) % m) // m for m in format.primes]
    turns = [sum(x * step >> 64 for x, step in zip(xs, steps, strict=True)) for xs in zip(*rows, strict=True)]
    return pack([(turn + (1 << 63 - width)) % 2**64 >> 64 - width for turn in turns], width)


@pytest.mark.parametrize("toy", TOYS, ids=["compact", "standard"])
def test_what_servers_do(toy: Any) -> None:
    format, upload = Format(toy["format"]), bytes.fromhex(toy["upload"])
    assert format.fingerprint(toy["index"], [upload]).hex() == toy["fingerprint"]

    times = 2 if toy["format"].get("common_mask") else 2 * toy["weight"]
    merged = format.merge(format.unpack_rows(upload))
    rows = [[times * x % format.prime_of(r) for x in row] for r, row in enumerate(merged)]
    assert format.pack_rows(rows).hex() == toy["sum"]

    gain, primes = format.gain(2 * toy["weight"]), len(format.primes)
    shrunk = shrink(format, rows[:primes], gain, format.body_bits)
    if format.mask_bits:
        shrunk += shrink(format, rows[primes:], gain, format.mask_bits)
    assert shrunk.hex() == toy["shrunk"]


def key_and_download(vector: Any) -> tuple[Key, bytes]:
    key = Key(bytes(range(32)), json.dumps(vector["plan"], separators=(",", ":")).encode())
    assert key.id.hex() == vector["id"]
    return key, bytes(k % 251 for k in range(key.format.download_size))


def test_compact() -> None:
    key, download = key_and_download(COMPACT)
    profile, index = Compact(key, COMPACT["round"]), COMPACT["index"]
    sender = Contributor(COMPACT["bank"], COMPACT["weight"], bytes.fromhex(COMPACT["nonce"]))
    assert profile.upload_key(sender)[:2] == COMPACT["key"]
    assert profile.mask(index)[:2] == COMPACT["mask"]
    assert multiply(profile.mask(index), profile.upload_key(sender), BANK_MODULUS)[:2] == COMPACT["product"]
    halves = np.full(key.plan["values_per_ciphertext"], 0.5)
    assert profile.encrypt_one(index, halves, sender)[0][:2] == COMPACT["upload"]
    values = profile.decrypt_one(index, download, [sender])
    assert values[[0, 1, -1]].tolist() == pytest.approx(COMPACT["values"], abs=1e-9)


def test_standard() -> None:
    key, download = key_and_download(STANDARD)
    profile, index = Standard(key, STANDARD["round"]), STANDARD["index"]
    assert profile.ciphertext_key(index)[: len(STANDARD["key"])] == STANDARD["key"]
    assert profile.marker(index, STANDARD["bank"]) == STANDARD["marker"]
    values = profile.decrypt_one(index, download, [Contributor(STANDARD["bank"], STANDARD["weight"], b"")])
    assert values[[0, 1, -1]].tolist() == pytest.approx(STANDARD["values"], abs=1e-9)
    rounded = profile.round_to_grid(index, values)
    assert rounded[[0, 1, -1]].tolist() == pytest.approx(STANDARD["rounded"], abs=1e-9)


def test_differences() -> None:
    vector = DIFFERENCES
    key, made_up = key_and_download(vector)
    use, index = Differences(key, vector["round"], vector["shapes"]), vector["index"]
    sender = Contributor(vector["bank"], vector["weight"], bytes.fromhex(vector["nonce"]))
    j = np.arange(use.each)
    base = (j % 3).astype(np.float32)
    moves = (((j >= 1500) & (j < 3500) & ((j >= 2500) | (j % 3 != 0))) / 4096).astype(np.float32)
    upload = use.encrypt_one(index, moves, base, sender)
    steps = use.decrypt_one(index, shrink(key.format, [upload], 1, key.format.body_bits), base, [sender])
    use.row_flags, use.zero_flags = 90, 310
    got = {
        "key": use.upload_key(sender)[:2],
        "product": use.product(index, [sender])[:2],
        "upload": upload[:2],
        "singles": hashlib.sha256(bytes(map(int, use.single_flags(index, moves, base)))).hexdigest(),
        "flags": "".join(str(int(flag)) for flag in use.flags(index, moves, base)),
        "limit": use.limit(1),
        "steps": [float(str(step)) for step in steps[1499:1503]],
        "digest": hashlib.sha256(steps.astype("<f4").tobytes()).hexdigest(),
        "fingerprint": key.format.fingerprint(index, [made_up]).hex(),
    }
    assert got == {name: vector[name] for name in got}
