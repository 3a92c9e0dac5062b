"""The trial federation, its updates, and the files that the programs read and write."""

import bisect
import contextlib
import itertools
import json
import os
import struct
import time

import numpy as np

BANKS = [f"bank-{i:04}" for i in range(1, 9)]
READER = BANKS[0]  # never revoked or suspended
QUORUM, CAP = 4, 1_000_000
PARAMETERS = 40_001
RETAINED = 24
TOLERANCE = 1e-5
DEADLINE_S, REPLACE_AFTER = 0.7, "3s"
FIRST, CARDS, COUNTS = "default", "cards", "counts"  # the models; the last is summed exactly
NORM_LIMIT = 700  # an honest update's norm is below 560, and a cheat's is 1,600
PORT = 9400
PATIENCE_S = 120  # for the cluster to recover, once everything runs again
PERHAPS = {"unavailable", "overloaded", "missing_acks", "not_held", "killed", "own_damage"}

now = time.monotonic


class Stall(Exception):
    """The cluster did not recover by itself."""


def highest_by(timed_numbers):
    """Return a function from a time to the highest number so far."""
    timed_numbers = sorted(timed_numbers)
    times = [at for at, _ in timed_numbers]
    highest = [0, *itertools.accumulate((number for _, number in timed_numbers), max)]
    return lambda at: highest[bisect.bisect_left(times, at)]


# Updates. A bank's weight picks its values, so a manifest says exactly which plaintexts it claims. For five
# rounds at a time they are so alike that the low bits suffice. A ciphertext that is dropped or doubled moves
# each of its values by 0.15 or more.


def values(seed, model, number, bank, weight, size):
    own = np.random.default_rng([seed, len(model), number, BANKS.index(bank), weight])
    if model == COUNTS:
        drawn = own.integers(-(2**39), 2**39, size, endpoint=True)
        drawn[:2] = 2**39, -(2**39)  # every bank at the bound
        return drawn
    common = np.random.default_rng([seed, len(model), number // 5]).random(size, dtype=np.float32) - 0.5
    return common + np.copysign(np.float32(2), common) + own.random(size, dtype=np.float32) / 50


def largest_error(seed, model, manifest, got):
    kind = np.int64 if model == COUNTS else float
    want = sum(
        b["weight"] * values(seed, model, manifest["round"], b["bank"], b["weight"], len(got)).astype(kind)
        for b in manifest["banks"]
    )
    if model != COUNTS:
        want /= sum(b["weight"] for b in manifest["banks"])
    return float(np.nan_to_num(np.abs(got - want), nan=1e9).max())


def write_tensor(path, array):
    dtype = "I64" if array.dtype == np.int64 else "F32"
    header = json.dumps({"base": {"dtype": dtype, "shape": [len(array)], "data_offsets": [0, array.nbytes]}})
    path.write_bytes(struct.pack("<Q", len(header)) + header.encode() + array.tobytes())
    return path


def read_tensor(path):
    data = path.read_bytes()
    start = 8 + struct.unpack_from("<Q", data)[0]
    return np.frombuffer(data[start:], "<i8" if b'"I64"' in data[:start] else "<f4")


def read(path):
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


def blake3(data):
    """The protocol's hash, written out so that NumPy stays the only need. It is slow."""
    iv = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    lanes = [(i, 4 + i, 8 + i, 12 + i) for i in range(4)]
    lanes += [(i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4) for i in range(4)]

    def compress(state, block, counter, flags):
        m = struct.unpack("<16I", block.ljust(64, b"\0"))
        v = [*state, *iv[:4], counter, 0, len(block), flags]
        for _ in range(7):
            for i, (a, b, c, d) in enumerate(lanes):
                for word, first, second in (m[2 * i], 16, 12), (m[2 * i + 1], 8, 7):
                    v[a] = (v[a] + v[b] + word) & 0xFFFFFFFF
                    v[d] = (v[d] ^ v[a]) * 0x100000001 >> first & 0xFFFFFFFF
                    v[c] = (v[c] + v[d]) & 0xFFFFFFFF
                    v[b] = (v[b] ^ v[c]) * 0x100000001 >> second & 0xFFFFFFFF
            m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        return [v[i] ^ v[i + 8] for i in range(8)]

    def tree(part, counter, root):
        if len(part) > 1024:
            left = 1024 << ((len(part) - 1) // 1024).bit_length() - 1
            halves = tree(part[:left], counter, 0) + tree(part[left:], counter + left // 1024, 0)
            return compress(iv, struct.pack("<16I", *halves), 0, 4 | root)
        state = iv
        for at in range(0, len(part) or 1, 64):
            state = compress(
                state, part[at : at + 64], counter, (at == 0) | (2 | root) * (at + 64 >= len(part))
            )
        return state

    return struct.pack("<8I", *tree(data, 0, 8)).hex()


def manifest_sections(data):
    sections, at = [], 4
    while at < len(data):
        size = int.from_bytes(data[at : at + 4], "big")
        sections.append(data[at + 4 : at + 4 + size])
        at += 4 + size
    return sections


def parse_manifest(data):
    """Decode the bytes of docs/protocol.md into the fields that `fetch` prints, and each bank's digest."""
    statement, results, vouchers, banks, details = manifest_sections(data)[:5]
    layout = ">32sQQQQQQIBII32s32s32s32s32sBB"
    fields = struct.unpack_from(layout, statement)
    number, previous, opened, closed, total, _, least, _, count, _, previous_hash = fields[1:12]
    if data[:3] != b"SSM" or blake3(details) != fields[15].hex():
        raise ValueError(f"the manifest of round {number} is damaged")
    m = {
        "round": number, "previous": previous, "total_weight": total, "quorum": least,
        "key": statement[struct.calcsize(layout) + 40 * fields[17] :][:16].hex(), "open_ms": closed - opened,
        "hash": blake3(data[: 12 + len(statement) + len(results)]), "previous_manifest": previous_hash.hex(),
        "banks": [], "digests": {}, "opened_ms": opened,
    }  # fmt: skip
    m["vouchers"] = [f"node-{i}" for i in range(100) if b"%cnode-%d" % (5 + len(str(i)), i) in vouchers]
    names, at = [""], 0
    for _ in range(count):
        names.append(names[-1][: banks[at]] + banks[at + 2 : at + 2 + banks[at + 1]].decode())
        at += 2 + banks[at + 1]
    for i, name in enumerate(names[1:]):
        weight = 0
        for shift in itertools.count(0, 7):
            weight, at = weight | (banks[at] & 127) << shift, at + 1
            if banks[at - 1] < 128:
                break
        m["banks"].append({"bank": name, "weight": weight})
        m["digests"][name] = details[32 + 48 * i :][:32].hex()
    return m


def brief_manifest(m):
    fields = "round", "previous", "total_weight", "quorum", "key", "hash", "previous_manifest", "banks"
    return {field: m[field] for field in fields}


def clock_patch(program, seconds):
    """Return an offset in a Go program for amd64, and the bytes there that make its wall clock wrong.

    Go does not ask the C library for the time, so libfaketime cannot do this. But `time.Now` adds one
    constant, the seconds from 1885 to 1970, to what the kernel says. The monotonic clock stays right.
    """
    code, constant = program.read_bytes(), struct.pack("<I", 2_682_288_000)
    if code.count(constant) != 1:
        raise Stall(f"the clock of {program} was not found")
    return code.index(constant), struct.pack("<I", 2_682_288_000 + seconds)


def spoil(rng, path, how):
    """Flip bits in a file, cut it short or delete it. Return its true bytes, or nothing if it was spared."""
    used = np.flatnonzero(np.frombuffer(data := read(path), np.uint8))
    if len(used) == 0:
        return None
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        if how == "flip":
            for at in rng.choices(used, k=rng.choice([1, 4, 32])):
                os.pwrite(file.fileno(), bytes([data[at] ^ 1 << rng.randrange(8)]), at)
        elif how == "truncate":
            file.truncate(rng.choice(used))
        else:
            path.unlink()
        return data
    return None
