#!/usr/bin/env python3
"""Record what SealedSum's clients send and get back while its nodes fail, and check the record.

It uses only the real programs, each node and key holder in its own process, and none of the project's
test code. It needs Linux and NumPy, but not root. Run `make build` first.

    scripts/record_and_check.py bin --seconds 300 --seed 1
    scripts/record_and_check.py bin --nodes 7 --groups 2 --holders 4 --models cards counts --lifetime 150
    scripts/record_and_check.py bin --only two-old-disks --episodes 1     # one kind of episode, once
    scripts/record_and_check.py bin --check record.jsonl                  # check a record again

Eight banks upload to every round, and readers fetch and question single nodes, without pause. Banks and
operators are killed in mid-call. Banks also repeat themselves, run twice at once, come late, send bad input
and damage their state. Meanwhile episodes of overlapping faults and operators' orders hit the cluster. After
each episode everything is started again, and a new round must publish with no operator. Every call and answer
goes into a record, which is then held against the promises. Last, the record is doctored, to show that each
check can fail.

Random episodes keep within the limits of docs/guarantees.md. The edges are slow episodes, or ones that keep
within the promises but not within those limits. They run only if --only names them.

The seed fixes the values and the draws, but not the timing. SIGKILL spares the page cache, so this says
nothing about fsync. A full disk is played by a limit on the size of files, or by a very large reserve. Links
are cut only between nodes, so that a node that is cut off can still give a bank a stale answer.

It exits 0 if all holds. Otherwise it exits 1, and keeps the record and the nodes' logs. TMPDIR says where.
"""

import argparse
import asyncio
import base64
import bisect
import contextlib
import copy
import glob
import hashlib
import http.client
import itertools
import json
import multiprocessing
import os
import random
import re
import resource
import shutil
import signal
import socket
import ssl
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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
    statement, results, _, banks, details = manifest_sections(data)[:5]
    layout = ">32sQQQQQQIBII32s32s32s32s32sBB"
    fields = struct.unpack_from(layout, statement)
    number, previous, opened, closed, total, _, least, _, count, _, previous_hash = fields[1:12]
    if data[:4] != b"SSM4" or blake3(details) != fields[15].hex():
        raise ValueError(f"the manifest of round {number} is damaged")
    m = {
        "round": number, "previous": previous, "total_weight": total, "quorum": least,
        "key": statement[struct.calcsize(layout) + 40 * fields[17] :][:16].hex(), "open_ms": closed - opened,
        "hash": blake3(data[: 12 + len(statement) + len(results)]), "previous_manifest": previous_hash.hex(),
        "banks": [], "digests": {},
    }  # fmt: skip
    name, at = "", 0
    for i in range(count):
        name = name[: banks[at]] + banks[at + 2 : at + 2 + banks[at + 1]].decode()
        at, weight = at + 2 + banks[at + 1], 0
        for shift in itertools.count(0, 7):
            weight, at = weight | (banks[at] & 127) << shift, at + 1
            if banks[at - 1] < 128:
                break
        at += 12
        m["banks"].append({"bank": name, "weight": weight})
        m["digests"][name] = details[32 + 48 * i :][:32].hex()
    return m


def brief_manifest(m):
    fields = "round", "previous", "total_weight", "quorum", "key", "hash", "previous_manifest", "banks"
    return {field: m[field] for field in fields}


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


# Links. A node listens at one loopback address, and its peers call it at another, where a relay passes the
# bytes on. A cut holds them silently, and delivers them late when it heals, as TCP would.


def socket_at_far_end(far, near):
    """Ask the kernel, as `ss` does, for the inode of the caller's end of a loopback connection."""
    ends = struct.pack(">HH16s16s", far[1], near[1], socket.inet_aton(far[0]), socket.inet_aton(near[0]))
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 2**32 - 1) + ends + b"\0" * 4
    request += b"\xff" * 8
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 4) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(request), 20, 1, 0, 0) + request)
        answer = kernel.recv(512)
    return struct.unpack_from("=I", answer, 84)[0] if len(answer) >= 88 and answer[4] == 20 else 0


def sockets_of(pid):
    found = set()
    for path in glob.glob(f"/proc/{pid}/fd/*"):  # noqa: PTH207
        with contextlib.suppress(OSError):
            found.add(os.readlink(path))  # noqa: PTH115
    return found


async def relay(pipe):
    """Serve, in a process of its own, until the pipe closes. Each message has the whole state."""
    state, listening, changed = {"pids": {}, "cuts": set()}, set(), asyncio.Event()
    loop, messages = asyncio.get_running_loop(), asyncio.Queue()

    async def passable(source, target):
        while (source, target) in state["cuts"]:
            await changed.wait()

    async def pump(reader, writer, source, target):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await passable(source, target)
                writer.write(data)
                await writer.drain()
        await passable(source, target)
        writer.close()

    async def serve(reader, writer, callee, address):
        name = "socket:[{}]".format(socket_at_far_end(*map(writer.get_extra_info, ["peername", "sockname"])))
        try:
            first = await reader.read(1 << 16)
            far = await asyncio.open_connection(*address) if first and not state["cuts"] else None
            caller = next((node for node, pid in state["pids"].items() if name in sockets_of(pid)), None)
            await asyncio.wait_for(passable(caller, callee), 15)
            far_reader, far_writer = far or await asyncio.open_connection(*address)
        except (OSError, asyncio.TimeoutError):
            writer.close()
            return
        far_writer.write(first)
        await asyncio.gather(
            pump(reader, far_writer, caller, callee), pump(far_reader, writer, callee, caller)
        )

    def receive():
        try:
            messages.put_nowait(pipe.recv())
        except (EOFError, OSError):
            os._exit(0)

    loop.add_reader(pipe.fileno(), receive)
    while True:
        state = await messages.get()
        for node, (outer, inner) in state["hosts"].items():
            for port in (PORT, PORT + 2, PORT + 3) if node not in listening else ():
                await asyncio.start_server(
                    lambda r, w, node=node, address=(inner, port): serve(r, w, node, address), outer, port
                )
            listening.add(node)
        changed.set()
        changed.clear()
        pipe.send("done")


def run_relay(pipe):
    asyncio.run(relay(pipe))


class Cluster:
    """A federation and its processes, the commands that reach it, and the record of them all."""

    def __init__(self, folder, options):
        self.options, self.binaries, self.folder = options, options.bin.resolve(), folder
        self.size, self.groups, self.models = options.nodes, options.groups, [FIRST, *options.models]
        self.holders = [f"holder-{i + 1}" for i in range(options.holders)]
        self.kits = folder / "kits"
        self.operator, self.authority = self.kits / "operator", self.kits / "authority"
        self.network = "127.{}.{}".format(*random.SystemRandom().sample(range(16, 255), 2))
        self.events = []
        self.interrupts = False  # whether operators' commands are killed in the middle, and given again
        self.nodes = [f"node-{i + 1}" for i in range(self.size)]  # members, running or not
        self.named = list(self.nodes)  # all that there have been
        self.processes = {}  # of those that should be running
        self.cuts = []  # pairs of nodes; nothing passes from the first to the second
        self.hands_off = threading.RLock()  # held while a process is started, or its disk is changed
        self.wiring = threading.Lock()
        spawn = multiprocessing.get_context("spawn")
        self.pipe, far_end = spawn.Pipe()
        self.relay = spawn.Process(target=run_relay, args=[far_end], daemon=True)
        self.relay.start()

    def hosts(self, node):
        """Return where other nodes call a node, and where it listens."""
        number = int(node.split("-")[1])
        return f"{self.network}.{number}", f"{self.network}.{100 + number}"

    def rewire(self):
        with self.wiring:
            pids = {node: process.pid for node, process in list(self.processes.items()) if node in self.named}
            hosts = {node: self.hosts(node) for node in self.named}
            self.pipe.send({"hosts": hosts, "pids": pids, "cuts": set(self.cuts)})
            self.pipe.recv()

    @contextlib.contextmanager
    def cut(self, pairs):
        pairs = list(pairs)
        self.cuts += pairs
        self.rewire()
        try:
            yield
        finally:
            for pair in pairs:
                self.cuts.remove(pair)
            self.rewire()

    def apart(self, nodes):
        """Return the pairs that part some nodes from the rest."""
        pairs = [(a, b) for a in nodes for b in self.named if b not in nodes]
        return pairs + [(b, a) for a, b in pairs]

    def deal(self, *args):
        o = self.options
        text = (
            f'[federation]\nname = "trial"\nprofile = "{o.profile}"\nparameters = {PARAMETERS}\nbound = 8.0\n'
            f'quorum = {QUORUM}\ndeadline = "{DEADLINE_S}s"\nreplace_after = "{REPLACE_AFTER}"\n'
            f'retain_rounds = {RETAINED}\ncertificate_lifetime = "{o.lifetime or 86400}s"\n'
        )
        text += f"norm_limit = {NORM_LIMIT}.0\n" * bool(self.holders)
        text += "".join(f'[[bank]]\nname = "{bank}"\ncap = {CAP}\n' for bank in BANKS)
        text += "".join(f'[[holder]]\nname = "{h}"\ncard = "{h}.json"\n' for h in self.holders)
        for node in self.nodes:
            outer, inner = self.hosts(node)
            text += f'[[node]]\nname = "{node}"\nhost = "{outer}"\nport = {PORT}\nbind = "{inner}"\n'
            text += f'admin_bind = "{inner}"\nurl = "https://{inner}:{PORT}"\n'
        (self.folder / "cluster.toml").write_text(text)
        self.must("deal", self.folder / "cluster.toml", "--out", self.kits, "--make-keys", *args)

    def up(self):
        for holder in self.holders:
            args = "init", "--kit", self.folder / holder, holder
            card = self.must(*args, program="sealedsum-holder")
            (self.folder / f"{holder}.json").write_text(json.dumps(card))
        self.deal()
        for holder in self.holders:
            (self.folder / holder / "data").rename(self.data(holder))
        for node in self.nodes:
            self.must("init", "--kit", self.kit(node), program="sealedsumd")
        self.start(*self.everyone())
        if self.groups > 1:
            self.order("setup", "settings", "--group-banks", len(BANKS) // self.groups)
        for model in self.models[1:]:
            self.order("setup", "model", "add", model, self.shape(model, PARAMETERS))

    def shape(self, model, size):
        zeros = np.zeros(size, np.int64 if model == COUNTS else np.float32)
        return write_tensor(self.folder / f"shape-{model}", zeros)

    def everyone(self):
        return self.nodes + self.holders

    def down(self):
        self.kill(*list(self.processes))
        self.relay.kill()

    def note(self, op, **fields):
        event = {"op": op, "start": now(), "end": now(), "utc": time.time(), "code": "ok", **fields}
        self.events.append(event)
        return event

    def call(self, op, *args, kill_after=None, program="sealedsum", keep=None, **fields):
        """Run one command and record it. `keep` picks what the record keeps of its output."""
        command = [self.binaries / program, *map(str, args)] + ["--json"] * (program == "sealedsum")
        command += ["--model", fields.get("model")] * (fields.get("model", FIRST) != FIRST)
        event = {"op": op, "start": now(), "utc": time.time(), **fields}
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, errors="replace")
        try:
            out, err = process.communicate(timeout=kill_after or 2 * PATIENCE_S)
        except subprocess.TimeoutExpired:
            process.kill() if kill_after else process.send_signal(signal.SIGQUIT)  # it prints its stacks
            out, err = process.communicate()
            event["code"] = ("killed" if kill_after else "hung") if process.returncode else "ok"
        event["end"], result = now(), {}
        with contextlib.suppress(ValueError):
            result = json.loads(out) if event.get("code", "ok") == "ok" else {}
        event.setdefault(
            "code", result.get("error", {}).get("code", "crashed") if process.returncode else "ok"
        )
        if process.returncode:
            event["message"] = result.get("error", {}).get("message", "")[:700] or err[:4000]
        if keep:
            event.update(keep(result))
        self.events.append(event)
        return {**event, "result": result}

    def must(self, *args, **fields):
        answer = self.call("setup", *args, **fields)
        if answer["code"] != "ok":
            raise Stall(f"{args[0]} {args[1]} failed: {answer['message']}")
        return answer["result"]

    def order(self, op, *args, again=(), **fields):
        """Repeat an operator's command until it has a definite answer."""

        def keep(result):
            return {field: result[field] for field in ("next_round", "last", "warnings") if field in result}

        give_up, args = now() + PATIENCE_S + 30, [*args, "--kit", self.operator, "--retry-for", "5s"]
        if self.interrupts and random.random() < 0.4:
            self.call(op, *args, keep=keep, kill_after=random.uniform(0.02, 0.4), **fields)
        while now() < give_up:
            answer = self.call(op, *args, keep=keep, **fields)
            if answer["code"] not in {*PERHAPS, *again}:
                return answer
            time.sleep(0.2)
        raise Stall(f"{op} does not get through: {answer.get('message')}")

    def kit(self, name):
        return self.kits / (name.split("-")[0] + "s") / name

    def data(self, node):
        return self.kit(node) / "data"

    def connect(self, node, bank, timeout):
        kit = self.kit(bank)
        tls = ssl.create_default_context(cafile=kit / "node-ca.pem")
        tls.check_hostname = False
        tls.load_cert_chain(kit / "cert.pem", kit / "key.pem")
        return http.client.HTTPSConnection(self.hosts(node)[1], PORT, context=tls, timeout=timeout)

    @staticmethod
    def get(connection, model, path):
        prefix = "/v1" if model == FIRST else f"/v1/models/{model}"
        connection.request("GET", prefix + path, headers={"Sealedsum-Protocol": "2"})
        answer = connection.getresponse()
        body = answer.read()
        return ("ok" if answer.status == 200 else json.loads(body)["code"]), body

    def placement(self, model, number, bank):
        """Ask the nodes for the replicas of each shard of a bank's pieces."""
        for node in self.nodes * 10:
            with contextlib.suppress(OSError, KeyError), contextlib.closing(self.connect(node, bank, 5)) as c:
                return json.loads(self.get(c, model, f"/rounds/{number}")[1])["placement"]
        raise Stall(f"no node gives the placement of round {number}")

    def signal(self, node, number):
        if process := self.processes.get(node):
            process.send_signal(number)

    def kill(self, *nodes):
        with self.hands_off:
            self.note_exits(nodes)
            for number in signal.SIGSTOP, signal.SIGKILL:  # so that they all end at one instant
                for node in nodes:
                    self.signal(node, number)
            for node in set(nodes) & set(self.processes):
                self.processes.pop(node).wait()

    def start(self, *nodes):
        with self.hands_off:
            self.note_exits(nodes)
            stopped = [node for node in nodes if node in self.everyone() and node not in self.processes]
            if stopped:
                self.rewire()
            for node in stopped:
                program = self.binaries / ("sealedsum-holder" if node in self.holders else "sealedsumd")
                process = subprocess.Popen(
                    [program, "run", "--kit", self.kit(node)],
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                )
                process.logger = threading.Thread(target=self.keep_log, args=[node, process], daemon=True)
                process.logger.start()
                self.processes[node] = process
                self.rewire()

    def keep_log(self, node, process):
        """The log goes through a pipe, so that a full disk does not cut it short."""
        process.last_words = []
        with (self.folder / f"{node}.log").open("ab", buffering=0) as log, process.stdout:
            for line in process.stdout:
                log.write(line)
                if line[:1] == b"{" and not any(w.startswith("panic") for w in process.last_words):
                    process.last_words.clear()
                process.last_words.append(line.decode(errors="replace"))

    def note_exits(self, nodes):
        for node in set(nodes) & set(self.processes):
            if self.processes[node].poll() is not None:
                process = self.processes.pop(node)
                process.logger.join()
                self.note("exit", node=node, message="".join(process.last_words[:12])[:1500])


class Load:
    """Banks that submit to every round of one model, and readers."""

    def __init__(self, cluster, seed, model):
        self.cluster, self.seed, self.model = cluster, seed, model
        self.folder = cluster.folder / model
        self.folder.mkdir()
        self.held_from, self.admitted = float("inf"), set()  # from that round on, only these banks submit
        self.finished = defaultdict(int)  # the last round for which each bank has made all its calls
        self.fetched = defaultdict(int)  # the latest round that each bank has fetched
        self.shapes = {0: PARAMETERS}  # the sizes, by the first round that the operator was told has each
        self.clumsy = False  # whether banks damage their own state
        self.spoiled = set()
        self.status = {"open_round": 0, "latest_published": 0, "newest_round": 0, "start": 0}
        self.newest = self.latest = self.read_up_to = 0
        self.errors = {}  # of each output, by its round and hash
        self.resend = False  # whether a piece may have lost every copy
        self.stopping = threading.Event()
        self.pool = ThreadPoolExecutor(max_workers=64)
        self.workers = []

    def begin(self):
        work = [(self.watch,), (self.read_every_round,), (self.read,), (self.probe, 0), (self.probe, 1)]
        self.workers = [self.pool.submit(*w) for w in work + [(self.bank, bank) for bank in BANKS]]

    def end(self):
        self.stopping.set()
        for worker in self.workers:
            worker.result()

    def state(self, name):
        return self.folder / f"state-{name}"

    def call(self, *args, keep, **fields):
        """If a bank names a file that we damaged, and says to move it away, do so."""

        def keep_or_obey(result):
            message = result.get("error", {}).get("message", "")
            named = re.search(r"(/\S+) is damaged; move it out", message)
            if named and (path := Path(named[1])) in self.spoiled:
                path.unlink(missing_ok=True)
                return {"code": "own_damage"}
            return keep(result)

        return self.cluster.call(*args, **fields, keep=keep_or_obey, model=self.model)

    def watch(self):
        def keep(status):
            return {"latest": status["latest_published"]} if "latest_published" in status else {}

        while not self.stopping.wait(0.12):
            kit = self.cluster.operator
            answer = self.call("status", "status", "--kit", kit, "--retry-for", "1s", keep=keep)
            if answer["code"] == "ok":
                for other in (m for m in answer["result"].get("models") or [] if "latest_published" in m):
                    when = {"start": answer["start"], "end": answer["end"]}
                    self.cluster.note(
                        "listing", model=other["name"], latest=other["latest_published"], **when
                    )
                self.status = {**answer["result"], "start": answer["start"]}
                self.newest = max(self.newest, self.status["newest_round"])
                self.latest = max(self.latest, self.status["latest_published"])

    def fetch(self, kit, name, number=0, retry="1s", wait=None, kill_after=None):
        out = self.folder / f"{name}.out"
        out.unlink(missing_ok=True)

        def keep(result):
            if "manifest" not in result:
                return {"wrote": out.exists()}
            manifest, got = brief_manifest(result["manifest"]), read_tensor(out)
            key = json.dumps(manifest), hashlib.sha256(got.tobytes()).hexdigest()
            if key not in self.errors:
                self.errors[key] = largest_error(self.seed, self.model, manifest, got)
            self.fetched[name] = max(self.fetched[name], manifest["round"])
            return {"manifest": manifest, "output": key[1], "error": self.errors[key], "size": len(got),
                    "bytes": result["bytes"]}  # fmt: skip

        args = ["--kit", kit, "--out", out, "--retry-for", retry, "--state-dir", self.state(name)]
        args += ["--round", number] * bool(number) + ["--wait", wait] * bool(wait)
        return self.call("fetch", "fetch", *args, keep=keep, round=number, who=name, kill_after=kill_after)

    def read_every_round(self):
        while not self.stopping.wait(0.02):
            number = self.read_up_to + 1
            if number <= self.latest:
                code = self.fetch(self.cluster.kit(READER), "every", number)["code"]
                self.read_up_to = number if code not in PERHAPS else self.read_up_to

    def narrow_kit(self, rng, bank, name):
        """Return a fresh copy of a bank's kit that names only one node, of any group."""
        kit = self.folder / f"kit-{name}"
        while True:
            shutil.rmtree(kit, ignore_errors=True)
            source = self.cluster.kit(bank)
            before = sorted(source.rglob("*")), read(source / "edition")
            with contextlib.suppress(OSError, ValueError):
                shutil.copytree(source, kit, ignore=shutil.ignore_patterns("state", ".*"))
                federation = json.loads((kit / "federation.json").read_text())
                if before == (sorted(source.rglob("*")), read(source / "edition")):  # no letter came
                    break
        node = rng.choice(self.cluster.nodes or ["node-1"])
        federation["nodes"] = [{"name": node, "url": f"https://{self.cluster.hosts(node)[1]}:{PORT}"}]
        (kit / "federation.json").write_text(json.dumps(federation))
        return kit

    def some_round(self, rng):
        recent = self.latest - rng.randrange(RETAINED + 3)
        return max(1, rng.choice([self.latest, self.latest + 1, recent, rng.randint(0, self.latest)]))

    def read(self):
        """Begin at one node, with no memory that could hide a stale answer."""
        rng = random.Random(f"{self.seed} reader")
        while not self.stopping.wait(0.2):
            shutil.rmtree(self.state("reader"), ignore_errors=True)
            kit = self.narrow_kit(rng, READER, "reader")
            self.fetch(kit, "reader", rng.choice([0, self.some_round(rng)]), retry="200ms")

    def probe(self, index):
        """Question single nodes over HTTP, with a bank's certificate and no failover."""
        rng = random.Random(f"{self.seed} probe {index}")
        while not self.stopping.wait(0.05):
            node = rng.choice(self.cluster.nodes or ["node-1"])
            with (
                contextlib.suppress(OSError, ValueError, http.client.HTTPException),
                contextlib.closing(self.cluster.connect(node, READER, 1)) as connection,
            ):
                for _ in range(4):
                    self.ask(rng, node, connection)
                    time.sleep(0.05)

    def ask(self, rng, node, connection):
        number, shard = self.some_round(rng), rng.randrange(3)
        what, path = rng.choice([("latest", "/latest")] * 4 + [
            ("manifest", f"/rounds/{number}/manifest"), ("manifest", f"/rounds/{number}/manifest"),
            ("shard", f"/rounds/{number}/shards/{shard}/aggregate"),
            ("secret", rng.choice([f"/rounds/{number}/shards/{shard}/sum", f"/rounds/{number}/consents",
                                   f"/rounds/{number}/manifest?detail=full", "/ledger", "/overview"])),
        ])  # fmt: skip
        event = {"op": "probe", "what": what, "node": node, "model": self.model, "start": now(), "round": 0}
        event["code"], body = self.cluster.get(connection, self.model, path)
        event.update(end=now(), utc=time.time(), path=path)
        if what != "latest":
            event["round"] = number
        if event["code"] != "ok":
            event["message"] = json.loads(body).get("message", "")[:300]
        elif what == "latest":
            event["latest"] = json.loads(body)["round"]
        else:  # the vouchers of one manifest may differ
            body = b"".join(manifest_sections(body)[:2]) if what == "manifest" else body
            event["output"] = hashlib.sha256(body).hexdigest()
        self.cluster.events.append(event)

    def submit(self, bank, number, twin=False, kill_after=None, after=None, bad=None):
        """A bank's twin is a second machine with the same kit, another update and its own state.

        Every attempt of a twin begins at one node, which may well be of another group.
        """
        name, kit = bank + "-twin" * twin, self.cluster.kit(bank)
        if twin:
            kit = self.narrow_kit(random, bank, name)
            (self.state(name) / "nodes.json").unlink(missing_ok=True)
        weight = 2 * random.Random(f"{self.seed} {number} {bank}").randrange(350_000, 500_000) + twin
        weight = 1 if self.model == COUNTS else weight
        shapes = dict(self.shapes)
        size = shapes[max(first for first in shapes if first <= number)]
        update = values(self.seed, self.model, number, bank, weight, size - (bad == "shape"))
        if bad == "weight":
            weight = CAP + 1
        elif bad == "value":
            update[-1] = 2**39 + 1 if self.model == COUNTS else random.choice([np.nan, np.inf, 8.001])
        elif bad == "norm":
            update = np.copysign(np.float32(8), update)

        def keep(result):
            receipt = result.get("receipt") or result.get("error", {}).get("receipt")
            fields = "round", "bank", "weight", "digest"
            return {"receipt": {field: receipt[field] for field in fields}} if receipt else {}

        return self.call(
            "submit", "submit", "--kit", kit, "--round", number, "--weight", weight,
            "--state-dir", self.state(name), "--retry-for", "3s", *["--after", after] * (after is not None),
            write_tensor(self.folder / f"{name}.update", update), kill_after=kill_after, keep=keep,
            bank=bank, who=name, round=number, weight=weight, size=size, after=after, bad=bad,
        )["code"]  # fmt: skip

    def insist(self, bank, number, twin=False, after=None):
        """Call again while the answer is "perhaps", or while a new shape is on its way."""
        for tries in itertools.count():
            code = self.submit(bank, number, twin, after=after)
            if code == "stale" and tries < 3:
                after = None
                self.fetch(self.cluster.kit(bank), bank + "-twin" * twin)
            elif code not in {*PERHAPS, "bad_update"} or self.stopping.wait(0.1) or number < self.newest - 3:
                return code
        return None

    def spoil_state(self, rng, bank):
        state, how = self.state(bank), rng.choice(["flip", "truncate", "delete"])
        what = rng.choice(["outbox", "outbox", "averages", "any", "all"])
        files = [path for path in state.rglob("*") if path.is_file()]
        if what == "all":
            shutil.rmtree(state, ignore_errors=True)
        elif what == "any":  # the newest files are those that the next call reads
            files = [path for path in sorted(files, key=os.path.getmtime)[-12:] if rng.random() < 0.4]
        else:
            files = [path for path in files if what in path.parts and rng.random() < 0.7]
        for path in files if what != "all" else []:
            self.spoiled.add(path)
            spoil(rng, path, how)
        self.cluster.note("fault", kind="bank-state", nodes=[bank], what=what, how=how)

    def lose_ciphertext(self, banks):
        for bank in banks:
            for name in bank, f"{bank}-twin":
                for outbox in list(self.state(name).glob("**/outbox")):
                    shutil.rmtree(outbox, ignore_errors=True)

    def bank(self, bank):
        rng, number, kit = random.Random(f"{self.seed} {bank}"), 0, self.cluster.kit(bank)
        while not self.stopping.wait(0.01):
            opened = self.status["open_round"]
            if opened <= number or (opened >= self.held_from and bank not in self.admitted):
                continue
            number, draw, after = opened, rng.random(), None
            if number >= self.held_from:
                pass
            elif self.clumsy and draw < 0.6:  # dies in the middle, and finds its state damaged
                self.submit(bank, number, kill_after=rng.uniform(0.03, 0.5))
                self.spoil_state(rng, bank)
            elif draw < 0.06:  # races the close, or comes late
                time.sleep(rng.uniform(0.4, 0.9))
            elif draw < 0.12:  # two updates at once
                other = self.pool.submit(self.insist, bank, number, True)
                self.insist(bank, number)
                other.result()
            elif draw < 0.27:  # dies in the middle, perhaps as a twin that never comes back
                self.submit(bank, number, twin=draw < 0.17, kill_after=rng.uniform(0.02, 0.3))
            elif draw < 0.35:  # an old round once more
                self.submit(bank, rng.randint(max(1, number - rng.choice([3, 2 * RETAINED, number])), number))
            elif draw < 0.37:
                self.submit(bank, number + 1000)
            elif draw < 0.43:
                screened = ["norm"] * 3 * (bool(self.cluster.holders) and self.model == FIRST)
                self.submit(bank, number, bad=rng.choice(["shape", "weight", "value", *screened]))
            elif draw < 0.55 and self.model != COUNTS:
                after = self.fetched[bank]
            if self.insist(bank, number, after=after) == "forbidden":
                self.finished[bank] = number
                self.fetch(kit, bank)
                self.stopping.wait(2)
                continue
            if number < self.held_from and rng.random() < 0.08:
                self.submit(bank, number, twin=rng.random() < 0.5)
            since, self.finished[bank] = now(), number
            while self.newest <= number and not self.stopping.wait(0.01):
                if self.resend and now() > since + 3:
                    since = now()
                    self.submit(bank, number)
                    self.submit(bank, number, twin=True)
            if rng.random() < 0.5:  # so a bank is often absent from the round before
                if rng.random() < 0.15:
                    self.fetch(kit, bank, number, kill_after=rng.uniform(0.02, 0.15))
                self.fetch(kit, bank, rng.choice([0, number, number]), wait=rng.choice([None, "1s"]))


class Nemesis:
    """Episodes of faults and orders. Each begins with a cluster that says it is whole."""

    FILES = {  # noqa: RUF012
        "pieces": "store/**/rounds/*/pieces/*",
        "partials": "store/**/rounds/*/partials/*/*",
        "sums": "store/**/rounds/*/results/*/*",
        "consents": "store/**/rounds/*/consents*",
        "manifests": "store/**/manifests/*/*",
        "vouched": "store/**/vouched",
        "opening": "store/**/opening",
        "wal": "ledger/log-*/member/wal/*.wal",
        "db": "ledger/log-*/member/snap/db",
        "hints": "ledger/peers",
    }
    DISK_FAULTS = ("wipe", "rollback", *FILES)
    JOINT_FAULTS = ("two-disks", "ledgers")
    PROCESS_FAULTS = ("kill", "pause", "cut", "full")
    ORDERS = ("abandon", "rotate", "renew", "revoke", "suspend", "backup", "resize", "regroup", "reshape")
    DISASTERS = ("restore", "override", "lose-node")
    HOLDER_DRILLS = ("old-holder", "holder-shifts")
    DRILLS = (
        "eleven", "checkpoints", "standby", "group-down", "rolling", "bank-state", "late-voter", "impatient",
        "no-room", "orders", *HOLDER_DRILLS,
    )  # fmt: skip
    EDGES = (
        "two-old-disks", "disk-from-before-restore", "lost-result", "eleven-revoked", "eleven-expired",
        "expired-node", "revoked-restart", "new-authorities", "leaked-key",
    )  # fmt: skip
    KINDS = (*DISK_FAULTS, *JOINT_FAULTS, *PROCESS_FAULTS, *ORDERS, *DISASTERS, *DRILLS, *EDGES)

    def __init__(self, cluster, loads, options):
        self.cluster, self.loads, self.load, self.options = cluster, loads, loads[0], options
        self.without = {
            *options.without,
            *(set(self.KINDS) - set(options.only) if options.only else self.EDGES),
        }
        self.without |= {*["regroup"] * (cluster.groups == 1), *self.HOLDER_DRILLS * (not cluster.holders)}
        self.without |= {*["reshape"] * (len(loads) == 1), *["late-voter"] * (cluster.size < 5)}
        self.seeds = random.Random(options.seed)
        self.folder = cluster.folder
        self.copies = defaultdict(list)  # older copies of each node's data folder
        self.rotten = {}  # damaged sums that only the scrub will find, and their true bytes
        self.revoked, self.suspended, self.gone = [], [], []
        self.authority = threading.RLock()  # held from the writing of letters until they are published
        self.last_key = self.last_mail = None
        self.restored = self.restoring = False
        self.serial = itertools.count()

    def fault(self, kind, *nodes, **fields):
        return self.cluster.note("fault", kind=kind, nodes=nodes, **fields)

    def wait(self, what, condition, but=()):
        began = now()
        while not (all(load.status["start"] > began for load in self.loads) and condition()):
            for worker in (worker for load in self.loads for worker in load.workers):
                if worker.done():
                    worker.result()
            if now() > began + PATIENCE_S:
                statuses = [load.status for load in self.loads]
                self.cluster.note("evidence", statuses=statuses, rotten=[*map(str, self.rotten)])
                whys = [s.get("why") if s["start"] > now() - 20 else "no answer" for s in statuses]
                raise Stall(f"{what} after {PATIENCE_S} s; last status: {whys}")
            self.cluster.start(*set(self.cluster.everyone()) - set(but))  # as a service manager would
            time.sleep(0.05)
        return now() - began

    def wait_for_rounds(self, what, but=()):
        """Wait until every model has published a round that has yet to open."""
        newest = {load: load.newest for load in self.loads}
        return self.wait(
            what, lambda: all(load.status["latest_published"] > n for load, n in newest.items()), but
        )

    def wait_until_whole(self):
        up_to = {load: load.latest for load in self.loads}
        return self.wait(
            "the cluster is not whole", lambda: all(self.is_whole(*pair) for pair in up_to.items())
        )

    def resend(self, wanted):
        for load in self.loads:
            load.resend = wanted

    def health(self, load=None):
        return {node["name"]: node.get("health") or {} for node in (load or self.load).status["nodes"]}

    def voters(self, roles=("leader", "voter")):
        return sorted(name for name, health in self.health().items() if health.get("ledger_role") in roles)

    def is_whole(self, load, up_to):
        self.rotten = {
            path: data for path, data in self.rotten.items() if path.parent.exists() and read(path) != data
        }
        return (
            not self.rotten
            and set(self.health(load)) == set(self.cluster.nodes)
            and all(h and not h.get("problem") and not h["unfinished"] for h in self.health(load).values())
            and all(r["phase"] == "retired" for r in load.status["rounds"] if r["round"] <= up_to)
            and len(self.voters()) == (5 if len(self.cluster.nodes) >= 5 else 3)
            and len(self.voters(["leader"])) == 1
        )

    def draw(self, rng, kinds, chance=1):
        allowed = [kind for kind in kinds if kind not in self.without]
        return [rng.choice(allowed)] if allowed and (rng.random() < chance or self.options.only) else []

    def step(self, kind):
        return getattr(self, kind.replace("-", "_"))

    def later(self, rng, step, *args):
        own, delay = random.Random(rng.random()), rng.uniform(0, 1.5)
        return self.load.pool.submit(lambda: (time.sleep(delay), step(own, *args)))

    def episode(self):
        rng = random.Random(self.seeds.random())
        for gone in set(self.copies) - set(self.cluster.everyone()):
            self.drop_copies(gone)
        self.copy_disk(rng.choice(self.cluster.nodes))
        before = {load: load.latest for load in self.loads}
        if drill := self.draw(rng, self.DRILLS + self.EDGES, self.options.drills):
            self.cluster.note("episode", kinds=drill)
            self.step(drill[0])(rng)
            self.recover([], before)
            return drill
        disaster = self.draw(rng, self.DISASTERS, self.options.disasters)
        # The other disasters use up the one disk that may be lost.
        possible = {(): self.DISK_FAULTS + self.JOINT_FAULTS, ("restore",): self.DISK_FAULTS}
        disk = self.draw(rng, possible.get(tuple(disaster), ()), 0.8)
        orders = (
            [] if disaster else sorted({*self.draw(rng, self.ORDERS, 0.8), *self.draw(rng, self.ORDERS, 0.5)})
        )
        self.cluster.note("episode", kinds=disaster + disk + orders)
        follow_up = self.step(disaster[0])(rng) if disaster else None
        faults = [self.later(rng, self.disk_fault, kind) for kind in disk if kind in self.DISK_FAULTS]
        faults += [
            self.later(rng, self.restart, self.lose_disks(rng, kind))
            for kind in disk
            if kind in self.JOINT_FAULTS
        ]
        faults += [self.later(rng, self.process_fault) for _ in range(rng.choice([0, 1, 2, 2, 3, 4]))]
        pending = [self.later(rng, step) for step in ([follow_up] if follow_up else map(self.step, orders))]
        for fault in faults:
            fault.result()
        self.recover(pending, before)
        return disaster + disk + orders

    def recover(self, pending, before):
        self.cluster.start(*self.cluster.everyone())
        try:
            self.cluster.note("recovery", seconds=self.wait_for_rounds("no new round has published"))
            self.wait("an order has not finished", lambda: all(order.done() for order in pending))
        finally:
            for order in pending:
                if order.done():
                    order.result()
        self.cluster.note("repair", seconds=self.wait_until_whole())
        self.resend(False)
        for load, latest in before.items():
            for number in {max(latest, 1), latest + 1}:  # the rounds that the faults met first
                self.cluster.order("audit", "audit", "--round", number, round=number, model=load.model)

    # Processes and links.

    def hold(self, rng):
        time.sleep(rng.choice([0, 0.1, 0.5, 1, 2, 4, 6]) * rng.uniform(0.5, 1))

    def restart(self, rng, nodes):
        self.hold(rng)
        for node in nodes:
            self.cluster.start(node)
            time.sleep(rng.choice([0, 0, 0.3]))

    def process_fault(self, rng):
        cluster, everyone = self.cluster, list(self.cluster.nodes)
        some = [rng.sample(everyone, count) for count in (1, 1, 1, 2, 3, len(everyone))]
        nodes = rng.choice([*some, self.voters(["leader"]) or some[0], self.voters(["leader"]) or some[0]])
        kind = "".join(self.draw(rng, ["kill", "kill", "cut", *self.PROCESS_FAULTS]))
        if (holders := cluster.holders) and kind != "cut" and rng.random() < 0.4:
            nodes = rng.sample(holders, rng.choice([1, 1, 2, len(holders)])) + nodes * (rng.random() < 0.3)
        if kind == "kill":
            self.fault("kill", *nodes)
            cluster.kill(*nodes)
            self.restart(rng, nodes)
        elif kind == "pause":
            self.fault("pause", *nodes)
            for node in nodes:
                cluster.signal(node, signal.SIGSTOP)
            self.hold(rng)
            for node in nodes:
                cluster.signal(node, signal.SIGCONT)
        elif kind == "cut":
            pairs, how = (
                cluster.apart(nodes[: len(everyone) - 1]),
                rng.choice(["both", "both", "out", "in", "some"]),
            )
            half = len(pairs) // 2
            pairs = {"both": pairs, "out": pairs[:half], "in": pairs[half:], "some": rng.sample(pairs, half)}
            self.fault(f"cut-{how}", *nodes)
            with cluster.cut(pairs[how]):
                self.hold(rng)
                self.hold(rng)
        elif kind == "full":
            event = self.fault("full", *nodes, limit=rng.choice([0, 0, 4096, 100_000]))
            self.limit_files(nodes, event["limit"])
            self.hold(rng)
            self.limit_files(nodes, resource.RLIM_INFINITY)

    def limit_files(self, nodes, size):
        with self.cluster.hands_off:
            for process in filter(None, map(self.cluster.processes.get, nodes)):
                if process.poll() is None:
                    with contextlib.suppress(ProcessLookupError):
                        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    # Disks.

    def copy_disk(self, node):
        """Keep a node's first copy, and its latest."""
        target = self.folder / f"copy-{next(self.serial)}"
        self.cluster.signal(node, signal.SIGSTOP)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", "--sparse=always", self.cluster.data(node), target], check=True)
        self.cluster.signal(node, signal.SIGCONT)
        if len(self.copies[node]) == 2:
            shutil.rmtree(self.copies[node].pop())
        self.copies[node].append(target)
        return target

    def drop_copies(self, node):
        for folder in self.copies.pop(node, []):
            shutil.rmtree(folder)

    def replace_disk(self, rng, node, kind, part="", source=None):
        """Empty a stopped node's data folder, or part of it, or put an older copy in its place."""
        target = self.cluster.data(node) / part
        shutil.rmtree(target, ignore_errors=True)
        if kind == "wipe" or not self.copies[node]:
            return "wipe"
        source = (source or rng.choice(self.copies[node])) / part
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
        return "rollback"

    def lose_disks(self, rng, kind):
        """Set back two whole disks, or the ledger of every voter but the leader."""
        if kind == "two-disks" and len(self.voters()) == 5:
            nodes, part = rng.sample(self.cluster.nodes, 2), ""
            self.resend(True)
        else:
            nodes, part, kind = self.voters(["voter"])[:2], "ledger", "ledgers"
            nodes = nodes if len(self.voters()) == 5 else nodes[:1]
        with self.cluster.hands_off:
            self.cluster.kill(*nodes)
            how = [
                self.replace_disk(rng, n, rng.choice(["wipe", "rollback", "rollback"]), part) for n in nodes
            ]
        self.fault(kind, *nodes, how=how)
        return nodes

    def disk_fault(self, rng, kind, node=None):
        with self.cluster.hands_off:
            aimed, node = bool(node), node or rng.choice(self.cluster.nodes + self.voters(["leader"]) * 2)
            if node not in self.cluster.nodes:
                return
            running = kind in self.FILES and rng.random() < 0.5
            if not running:
                self.cluster.kill(node)
            if kind not in self.FILES:
                self.fault(self.replace_disk(rng, node, kind), node)
            else:
                self.damage(rng, node, kind, running)
        if running and kind in ("pieces", "partials", "sums") and not aimed:
            return  # the node must find it by itself
        if running:
            self.hold(rng)
            self.cluster.kill(node)
        self.restart(rng, [node])

    def damage(self, rng, node, kind, running):
        how, hit = rng.choice(["flip", "flip", "truncate", "delete"]), []
        for path in map(Path, glob.glob(str(self.cluster.data(node) / self.FILES[kind]), recursive=True)):  # noqa: PTH207
            if not (hit and rng.random() < 0.5) and (data := spoil(rng, path, how)):
                hit.append(path)
                if running and kind == "sums":
                    self.rotten[path] = data
        if hit:
            self.fault(f"{how}-{kind}", node, running=running, files=len(hit))

    # Drills. Each aims at one part of the design, and has its episode to itself.

    def settings(self, load, *args):
        return self.cluster.order("settings", "settings", *args, model=load.model)["result"]

    def active_banks(self):
        return [bank for bank in BANKS if bank not in self.revoked + self.suspended]

    @contextlib.contextmanager
    def held_round(self, rng, deadline):
        """Yield a model's load, a round that only admitted banks enter, and the banks in a random order."""
        load = rng.choice(self.loads)
        load.admitted, load.held_from = set(), load.newest + 2
        load.held_from = max(load.held_from, self.settings(load, "--deadline", deadline)["next_round"])
        self.wait("the round to hold has not opened", lambda: load.status["open_round"] >= load.held_from)
        self.settings(load, "--deadline", f"{DEADLINE_S}s")
        yield load, load.held_from, rng.sample(self.active_banks(), len(self.active_banks()))
        load.held_from = float("inf")

    @contextlib.contextmanager
    def idle(self, loads, but=()):
        for load in loads:
            load.admitted, load.held_from = set(), load.newest + 2
        self.wait("no rest", lambda: all(load.status["open_round"] >= load.held_from for load in loads), but)
        yield
        for load in loads:
            load.held_from = float("inf")

    def admit(self, load, banks, but=()):
        """Let banks into the held round. They then lose their ciphertext, and so cannot send it again."""
        load.admitted |= set(banks)

        def done():
            return load.newest > load.held_from or all(load.finished[b] >= load.held_from for b in banks)

        self.wait(f"{banks} have no receipts", done, but)
        load.lose_ciphertext(banks)

    def eleven(self, rng, then=None):
        """Promise 11: two disks go 10 s after the last receipt, and no bank can send anything again."""
        with self.held_round(rng, "20s") as (load, number, banks):
            inside = banks[: rng.randint(1, QUORUM - 1)]
            with self.idle([other for other in self.loads if other is not load]):
                self.wait_until_whole()
                self.admit(load, inside[:-1])
                time.sleep(rng.uniform(0, 6))
                self.admit(load, inside[-1:])
                replicas = rng.choice(self.cluster.placement(load.model, number, inside[-1]))
                nodes = replicas[:2] if then else rng.choice([replicas[:2], rng.sample(replicas, 2)])
                time.sleep(10)
                with self.cluster.hands_off:
                    everyone = not then and rng.random() < 0.4
                    self.cluster.kill(*self.cluster.nodes if everyone else nodes)
                    kinds = ["wipe"] if then else ["wipe", "wipe", "rollback"]
                    how = [self.replace_disk(rng, node, rng.choice(kinds)) for node in nodes]
                self.fault("eleven", *nodes, how=how, held=number, banks=inside, full_stop=everyone)
                if then:
                    then(rng, nodes)
        self.restart(rng, nodes)

    def checkpoints(self, rng):
        """Within one round one replica after another fails, each once the cluster says it is whole."""
        with self.held_round(rng, "20s") as (load, number, banks):
            for bank in banks[: rng.randint(2, 3)]:
                node = rng.choice(rng.choice(self.cluster.placement(load.model, number, bank)))
                self.copy_disk(node)
                self.admit(load, [bank])
                time.sleep(rng.choice([0, rng.uniform(0, 7), rng.uniform(4.7, 5.3)]))  # checkpoints: 5 s
                kind = rng.choice(["wipe", "wipe", "rollback", "rollback", "partials", "pieces"])
                self.disk_fault(rng, kind, node)
                self.wait_until_whole()

    def impatient(self, rng):
        """Every disk is wiped in turn, each at the moment that the status calls that safe."""
        with self.held_round(rng, "20s") as (load, _, banks), self.idle(set(self.loads) - {load}):
            self.admit(load, banks[:3])
            for node in rng.sample(self.cluster.nodes, min(len(self.cluster.nodes), 5)):
                self.wait("it is never safe", lambda: self.load.status["disks"]["safe_to_remove_one"])
                with self.cluster.hands_off:
                    self.cluster.kill(node)
                    self.fault("safe-" + self.replace_disk(rng, node, "wipe"), node)
                self.cluster.start(node)

    def standby(self, rng):
        """One of a shard's first two replicas stops and is not replaced. Rounds must go on without it."""
        self.settings(self.load, "--replace-after", "10m")
        with self.held_round(rng, "20s") as (load, number, banks):
            self.admit(load, banks[: rng.randint(1, 3)])
            node = rng.choice(rng.choice(self.cluster.placement(load.model, number, banks[0]))[:2])
            time.sleep(rng.uniform(0, 6))
            kind = rng.choice(["kill", "pause", "wipe"])
            self.fault(f"standby-{kind}", node)
            self.cluster.signal(node, signal.SIGSTOP) if kind == "pause" else self.cluster.kill(node)
            if kind == "wipe":
                self.replace_disk(rng, node, kind)
            self.admit(load, banks[3:4], but=[node])
            time.sleep(rng.uniform(0, 6))
        self.degraded([node])
        self.cluster.signal(node, signal.SIGCONT)
        self.settings(self.load, "--replace-after", REPLACE_AFTER)

    def degraded(self, away):
        self.cluster.note("degraded", seconds=self.wait_for_rounds(f"no round without {away}", away))

    def late_voter(self, rng):
        """After a full stop one of five voters stays away, and another may have an old disk."""
        late, old = rng.sample(self.voters(), 2)
        with self.cluster.hands_off:
            self.cluster.kill(*self.cluster.nodes)
            how = self.replace_disk(rng, old, "rollback") if self.copies[old] and rng.random() < 0.6 else None
        self.fault("late-voter", late, old=how and old)
        self.resend(bool(how))  # a piece in its first 10 s may have been on just those two
        self.degraded([late])

    def no_room(self, rng):
        """One node finds its disk full. Rounds must go on, and it must work again once there is room."""
        node = rng.choice(self.cluster.nodes)
        for old, new in ("0", "999999999"), ("999999999", "0"):
            with self.cluster.hands_off:
                self.cluster.kill(node)
                settings = self.cluster.kit(node) / "node.toml"
                settings.write_text(
                    settings.read_text().replace(f"reserve_mb = {old}", f"reserve_mb = {new}")
                )
            if old == "0":
                self.fault("no-room", node)
                self.degraded([])
                time.sleep(rng.uniform(0, 5))

    def group_down(self, rng):
        """Every node of one group stops, often for so long that its banks must go to other groups' nodes."""
        load, bank = rng.choice(self.loads), rng.choice(self.active_banks())
        placement = self.cluster.placement(load.model, load.newest, bank)
        nodes = sorted({n for shard in placement for n in shard} if self.cluster.groups > 1 else placement[0])
        time.sleep(rng.uniform(0, 1))
        if rng.random() < 0.7:
            self.fault("group-kill", *nodes)
            self.cluster.kill(*nodes)
        else:
            self.fault("group-pause", *nodes)
            for node in nodes:
                self.cluster.signal(node, signal.SIGSTOP)
        time.sleep(rng.uniform(2, 12))
        if rng.random() < 0.4:
            self.disk_fault(rng, rng.choice(["wipe", "rollback"]), rng.choice(nodes))
        for node in nodes:
            self.cluster.signal(node, signal.SIGCONT)

    def is_ready(self, node):
        connection = http.client.HTTPConnection(self.cluster.hosts(node)[1], PORT + 1, timeout=2)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        return False

    def rolling(self, rng):
        """An upgrade as docs/operations.md has it: SIGTERM, start, wait until ready, and on to the next."""
        for node in rng.sample(self.cluster.nodes, len(self.cluster.nodes)):
            self.fault("rolling", node)
            process = self.cluster.processes.pop(node)
            process.terminate()
            try:
                process.wait(PATIENCE_S)
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGQUIT)
                raise Stall(f"{node} does not stop at SIGTERM") from None
            self.wait(f"{node} is not ready", lambda node=node: self.is_ready(node))

    def bank_state(self, rng):
        for load in self.loads:
            load.clumsy = True
        for _ in range(3):
            self.process_fault(rng)
            self.wait_for_rounds("no round has published while banks damage their state")
        for load in self.loads:
            load.clumsy = False

    def orders(self, rng):
        """Many orders follow each other within a round or two."""
        kinds = ["abandon", "abandon", "rotate", "rotate", "renew", "suspend", "backup"]
        kinds += ["reshape"] * (len(self.loads) > 1)
        for kind in rng.choices(kinds, k=8):
            self.step(kind)(rng)

    def old_holder(self, rng):
        """Always the same holder gets an old disk, since it then counts as corrupt."""
        holder = self.cluster.holders[0]
        self.copy_disk(holder)
        self.process_fault(rng)
        self.cluster.kill(holder)
        self.fault("old-holder", holder, how=self.replace_disk(rng, holder, "rollback"))
        self.restart(rng, [holder])

    def holder_shifts(self, rng):
        """As many holders are away as may be, and others for each upload. Rounds must go on all the same."""
        holders, away = self.cluster.holders, []
        spare = len(holders) - (7 * len(holders) + 9) // 10
        with self.held_round(rng, "20s") as (load, _, banks):
            for bank in banks[:4]:
                self.cluster.start(*away)
                away = rng.sample(holders, spare)
                self.fault("holder-shift", *away)
                self.cluster.kill(*away)
                if bank != banks[3]:
                    self.admit(load, [bank], but=away)
        self.degraded(away)

    # Edges. They keep within the promises, but not within the limits that docs/guarantees.md admits.

    def two_old_disks(self, rng):
        """Three voters of five publish rounds. Two come back with old disks, and the third is 30 s late."""
        late, *old, first_away, second_away = rng.sample(self.voters(), 5)
        copies = [self.copy_disk(node) for node in old]
        self.wait_until_whole()
        self.cluster.kill(first_away, second_away)
        self.degraded([first_away, second_away])
        with self.idle(self.loads, [first_away, second_away]):  # so that no update is in its first 10 s
            time.sleep(10)
            self.cluster.kill(*self.cluster.nodes)
        for node, source in zip(old, copies, strict=True):
            self.replace_disk(rng, node, "rollback", source=source)
        self.fault("two-old-disks", *old, late=late)
        self.cluster.start(*set(self.cluster.everyone()) - {late})
        time.sleep(30)

    def disk_from_before_restore(self, rng):
        """After a restore and a full stop, one node comes back with a disk from before the restore."""
        for _ in range(3):  # a cluster of any age has had elections
            self.fault("kill", node := self.voters(["leader"])[0])
            self.cluster.kill(node)
            self.wait_for_rounds("no round has published")
            self.wait_until_whole()
        self.backup(rng)
        old = self.copy_disk(node).rename(self.folder / "copy-from-before")
        self.copies[node].pop()
        self.restore(rng)(rng)
        self.wait_for_rounds("no round has published since the restore")
        self.wait_until_whole()
        with self.idle(self.loads):
            self.cluster.kill(*self.cluster.nodes)
        self.copies[node] = [old]
        self.fault("disk-from-before-restore", node, how=self.replace_disk(rng, node, "rollback"))

    def lost_result(self, rng):
        """10 s after the last receipt a replica stops. The round publishes, and the others lose disks."""
        self.settings(self.load, "--replace-after", "10m")
        with self.held_round(rng, "25s") as (load, number, banks), self.idle(set(self.loads) - {load}):
            self.admit(load, banks[:QUORUM])
            time.sleep(10)
            third, *nodes = rng.sample(rng.choice(self.cluster.placement(load.model, number, banks[0])), 3)
            load.admitted = set()
            self.cluster.kill(third)
            self.wait("the held round has not published", lambda: load.latest >= number, [third])
            with self.cluster.hands_off:
                self.cluster.kill(*nodes)
                self.fault("lost-result", *nodes, how=[self.replace_disk(rng, n, "wipe") for n in nodes])
        self.cluster.start(*self.cluster.nodes)
        self.settings(self.load, "--replace-after", REPLACE_AFTER)

    def new_authorities(self, rng):
        """The five steps of docs/operations.md that replace the certificate authorities."""
        cluster = self.cluster

        def trust(verb):
            folder = self.folder / f"trust-{next(self.serial)}"
            cluster.must("cert", verb, "--authority", cluster.authority, "--out", folder)
            for kit in cluster.operator, *map(cluster.kit, self.active_banks() + cluster.everyone()):
                cluster.must("cert", "trust", "--kit", kit, folder)
            self.rolling(rng)
            for holder in cluster.holders:
                cluster.kill(holder)
                self.wait_for_rounds(f"no round has published since {holder} restarted")

        with self.authority:
            trust("rotate")
            self.renew(rng)
            for holder in cluster.holders:  # it would wait for up to an hour
                cluster.call("check", "join", "accept", "--kit", cluster.kit(holder), self.last_mail)
            self.wait_for_rounds("no round has published since the renewal")
            self.keep_banks_renewed(1)
            trust("retire")
            status = json.dumps(cluster.order("setup", "status")["result"])
            for serial in sorted(set(re.findall(r"--serial (\w+)", status))):
                cluster.order("revoke-serial", "revoke", "--serial", serial, "--wait", "1s")

    def leaked_key(self, rng):
        """A bank's private key is revoked after its receipt, which stands. Then a replica loses its disk."""
        with self.held_round(rng, "20s") as (load, number, banks):
            bank = next(bank for bank in banks if bank != READER)
            node = rng.choice(self.cluster.placement(load.model, number, bank))[0]
            self.admit(load, [bank])
            serial = self.cluster.must("cert", "show", "--kit", self.cluster.kit(bank))["serial"]
            self.revoked.append(bank)
            self.cluster.order("revoke", "revoke", "--serial", serial, "--wait", "1s", bank=bank)
            self.disk_fault(rng, "wipe", node)

    def eleven_revoked(self, rng):
        """Two machines are stolen 10 s after a receipt, and the operator revokes both at once."""

        def revoke_both(rng, nodes):
            for node in nodes:
                self.forget(node)
            self.gone += nodes
            for node in nodes:
                self.cluster.order("revoke-node", "revoke", "--node", node, "--wait", "1s", node=node)
            self.pending_drains = nodes

        self.eleven(rng, revoke_both)
        self.cluster.note("degraded", seconds=self.wait_for_rounds("no round since the two were revoked"))
        for node in self.pending_drains:
            self.drain(node)
            self.add_node()

    def eleven_expired(self, rng):
        """A round waits for its quorum past the end of the certificates that were renewed meanwhile."""
        with self.held_round(rng, "20s") as (load, number, banks):
            self.admit(load, banks[:3])
            self.keep_banks_renewed(self.options.lifetime + 5)
            nodes = rng.choice(self.cluster.placement(load.model, number, banks[0]))[:2]
            with self.cluster.hands_off:
                self.cluster.kill(*nodes)
                self.fault("eleven-expired", *nodes, how=[self.replace_disk(rng, n, "wipe") for n in nodes])

    def keep_banks_renewed(self, seconds):
        until = now() + seconds
        while now() < until:
            for bank in self.active_banks():
                self.cluster.call("check", "check", "--kit", self.cluster.kit(bank))
            time.sleep(5)

    def expired_node(self, rng):
        """A node is switched off past its certificate's end, and then gets the newest file by hand."""
        node = rng.choice(self.cluster.nodes)
        self.fault("expired-node", node)
        self.cluster.kill(node)
        time.sleep(self.options.lifetime + 2)
        self.degraded([node])
        with self.authority:
            self.cluster.must("join", "accept", "--kit", self.cluster.kit(node), self.last_mail)

    def revoked_restart(self, rng):
        """A node is revoked while it is stopped, and its service manager starts it again."""
        node = rng.choice(self.cluster.nodes)
        self.fault("revoked-restart", node)
        self.cluster.kill(node)
        self.cluster.order("revoke-node", "revoke", "--node", node, "--wait", "1s", node=node)
        self.gone.append(node)
        self.cluster.start(node)
        time.sleep(30)
        self.cluster.note("advice", node=node, message=self.health().get(node, {}).get("problem", ""))
        self.drain(node)
        self.add_node()

    # Orders.

    def abandon(self, rng):
        load = rng.choice(self.loads)
        args = "round", "abandon", "--round", (number := load.newest), "--reason", "test"
        self.cluster.order("abandon", *args, round=number, model=load.model)

    def regroup(self, rng):
        usual = len(BANKS) // self.cluster.groups
        self.settings(rng.choice(self.loads), "--group-banks", rng.choice([200, 4, usual, usual, usual]))

    def write_letters(self, *args):
        mail = self.folder / f"letters-{next(self.serial)}.mail"
        register = {path.stem for path in (self.cluster.authority / "register").iterdir()}
        without = [f"--without={name}" for name in self.revoked + self.gone if name in register]
        result = self.cluster.must(*args, "--authority", self.cluster.authority, "--out", mail, *without)
        return mail, result

    def rotate(self, _):
        with self.authority:
            mail, result = self.write_letters("key", "rotate")
            self.last_key, self.last_mail = (mail, result["id"]), mail
            self.cluster.order("rotate", "publish", mail, key=result["id"])

    def renew(self, _):
        with self.authority:
            lifetime = f"{self.options.lifetime or 86400}s"
            self.last_mail, _ = self.write_letters("cert", "renew", "--lifetime", lifetime)
            self.cluster.order("renew", "publish", self.last_mail)

    def keep_renewing(self):
        while not self.load.stopping.wait(self.options.lifetime / 5):
            with self.authority:
                if not self.restoring:  # the last key must be published first
                    self.renew(None)

    def revoke(self, rng):
        with self.authority:
            if len(self.revoked) < 2:
                self.revoked.append(rng.choice([bank for bank in self.active_banks() if bank != READER]))
                self.order_revocation(self.revoked[-1])
                self.rotate(rng)

    def order_revocation(self, bank):
        self.cluster.order("revoke", "revoke", "--bank", bank, "--wait", "1s", bank=bank)

    def suspend(self, rng):
        """Suspend a bank in the first model, or end its suspension."""
        with self.authority:
            if self.suspended:
                self.order_enrolment(self.suspended[0])
                self.suspended.pop()
            else:
                self.suspended.append(bank := rng.choice([b for b in self.active_banks() if b != READER]))
                self.cluster.order("suspend", "bank", "suspend", bank, bank=bank, model=FIRST)

    def order_enrolment(self, bank):
        self.cluster.order("enrol", "bank", "enrol", "--cap", CAP, bank, bank=bank, model=FIRST)

    def reshape(self, rng):
        with self.authority:
            self.order_shape(rng.choice(self.loads[1:]), rng.randint(PARAMETERS // 2, PARAMETERS + 9000))

    def order_shape(self, load, size):
        file = self.cluster.shape(load.model, size)
        answer = self.cluster.order("reshape", "model", "reshape", load.model, file, size=size, of=load.model)
        if answer["code"] == "ok":
            first = answer["next_round"]
            load.shapes = {n: s for n, s in load.shapes.items() if n < first} | {first: size}

    def backup(self, _):
        folder = self.folder / "backup"
        if self.cluster.order("backup", "backup", "--out", folder, model=FIRST)["code"] == "ok":
            self.audit_folder(folder)

    def audit_folder(self, folder, **fields):
        self.cluster.call(
            "audit", "audit", "--kit", self.cluster.operator, "--export", folder, round=0, **fields
        )

    def resize(self, rng):
        if len(self.cluster.nodes) > self.cluster.size:
            self.drain(rng.choice(self.cluster.nodes))
        else:
            self.add_node()

    def add_node(self):
        cluster = self.cluster
        with self.authority, cluster.hands_off:
            cluster.named.append(node := f"node-{len(cluster.named) + 1}")
            cluster.nodes = [*cluster.nodes, node]
            cluster.deal("--add", node)
            cluster.note("add", node=node)
            cluster.start(node)

    def drain(self, node):
        # It is refused while fewer than three others work.
        answer = self.cluster.order("drain", "node", "drain", node, again=["bad_request"], node=node)
        if answer["code"] != "ok":
            raise Stall(f"the drain of {node} failed: {answer.get('message')}")
        self.gone += [node] * (node not in self.gone)
        self.forget(node)

    def forget(self, node):
        with self.cluster.hands_off:
            self.cluster.nodes = [other for other in self.cluster.nodes if other != node]
            self.cluster.kill(node)
            shutil.rmtree(self.cluster.data(node), ignore_errors=True)

    # Disasters. Each returns what the operator has left to do, while further faults strike.

    def lose_node(self, rng):
        if len(self.cluster.nodes) <= self.cluster.size:
            return self.resize
        node, revoke = rng.choice(self.cluster.nodes), rng.random() < 0.5
        self.fault("revoke-node" if revoke else "lose-node", node)
        if revoke:
            self.cluster.order("revoke-node", "revoke", "--node", node, "--wait", "1s", node=node)
            self.gone.append(node)
        self.forget(node)
        # Restarts that leave no majority while a dead node has a vote need an operator, by design.
        self.wait("a lost node still votes", lambda: all(
            node not in health.get("ledger_voters", []) for health in self.health().values()))  # fmt: skip
        return lambda _: self.drain(node)

    def override(self, rng):
        """Everything stops, and a minority of the voters stays away. So no ledger entry may be lost."""
        voters = self.voters()
        missing = rng.sample(voters, rng.randint(1, len(voters) // 2))
        present = [node for node in self.cluster.nodes if node not in missing]
        self.fault("override", *missing)
        self.cluster.kill(*self.cluster.nodes)
        for node in rng.sample([voter for voter in voters if voter in present], rng.randint(1, 2)):
            self.cluster.must("override", "--kit", self.cluster.kit(node), program="sealedsumd")
        self.resend(len(missing) > 1)
        self.degraded(missing)
        if rng.random() < 0.5:
            self.fault(self.replace_disk(rng, missing[0], "rollback"), missing[0])
        return lambda rng: self.restart(rng, missing)

    def restore(self, rng):
        """Every node is lost, perhaps during a backup, and the cluster is founded again."""
        cluster, backup = self.cluster, self.folder / "backup"
        if not (backup / "index.json").exists() or rng.random() < 0.5:
            self.backup(rng)
        for kind in self.draw(rng, ["rotate", "renew", "reshape", "revoke", "abandon", "suspend"], 0.7):
            self.step(kind)(rng)
        time.sleep(rng.uniform(0, 2.5))
        if rng.random() < 0.3:
            args = "backup", "--kit", cluster.operator, "--out", backup
            cluster.call("backup", *args, kill_after=rng.uniform(0.02, 0.3), model=FIRST)
        with self.authority:
            cluster.kill(*cluster.nodes)
            folders = {model: backup / "models" / model for model in cluster.models} | {FIRST: backup}
            last = {
                m: json.loads((folder / "index.json").read_text())["last"] for m, folder in folders.items()
            }
            first = max(load.newest for load in self.loads) + rng.randint(5, 20)
            self.fault("restore", *cluster.nodes, last=last, first=first)
            for node in cluster.named:
                self.drop_copies(node)  # the old cluster must be gone for good
            if len(cluster.named) == cluster.size and not self.restored and rng.random() < 0.5:
                for node in cluster.nodes:  # the founders' kits will do
                    shutil.rmtree(cluster.data(node))
            else:
                shutil.rmtree(cluster.kits / "nodes")
                cluster.deal("--refound")
            self.restored = self.restoring = True
            for node in cluster.nodes:
                args = "restore", "--kit", cluster.kit(node), "--first-round", first, backup
                cluster.must(*args, program="sealedsumd")
            self.hand_out_addresses()
            cluster.start(*cluster.nodes)
        return self.repeat_orders

    def hand_out_addresses(self):
        for kit in self.cluster.operator, *map(self.cluster.kit, BANKS):
            shutil.copy(self.cluster.authority / "federation.json", kit / "new")
            (kit / "new").rename(kit / "federation.json")

    def repeat_orders(self, _):
        """Step 6 of a restore in docs/administration.md."""
        cluster = self.cluster
        with self.authority:
            for bank in self.revoked:
                self.order_revocation(bank)
            for node in self.gone:
                cluster.order("revoke-node", "revoke", "--node", node, "--wait", "1s", node=node)
            for bank in self.active_banks():
                self.order_enrolment(bank)
            for bank in self.suspended:
                cluster.order("suspend", "bank", "suspend", bank, bank=bank, model=FIRST)
            if self.last_key:
                cluster.order("rotate", "publish", self.last_key[0], key=self.last_key[1])
            if self.last_mail and self.last_mail != (self.last_key or [None])[0]:
                cluster.order("renew", "publish", self.last_mail)
            self.restoring = False
            for load in self.loads:
                if len(load.shapes) > 1:
                    self.order_shape(load, load.shapes[max(load.shapes)])
                self.settings(load, "--deadline", f"{DEADLINE_S}s")
                cluster.order("resume", "round", "resume", model=load.model)
            self.settings(self.load, "--replace-after", REPLACE_AFTER)

    # The end.

    def export(self):
        """Read every manifest and order, have the export audited, and search the nodes for the keys."""
        cluster = self.cluster
        for model in cluster.models:
            folder = self.folder / f"export-{model}"
            if cluster.order("export", "export", "--out", folder, model=model)["code"] == "ok":
                self.audit_folder(folder, model=model)
                manifests = [parse_manifest(path.read_bytes()) for path in folder.glob("manifests/*")]
                cluster.note("archive", manifests=sorted(manifests, key=lambda m: m["round"]), model=model)
            cluster.call(
                "log", "log", "--kit", cluster.kit(READER), model=model,
                keep=lambda log: {"orders": [action["what"] for action in log.get("actions") or []]},
            )  # fmt: skip
        keys = [path.read_text() for path in sorted(cluster.authority.glob("keys/*.pem"))[-3:]]
        secrets = [base64.b64decode("".join(key.split("-----")[2].split()))[1:33] for key in keys]
        secrets += [secret.hex().encode() for secret in secrets] + [
            key.split("\n")[1].encode() for key in keys
        ]
        for node in cluster.nodes[:2]:
            files = [p for p in [*cluster.kit(node).rglob("*"), self.folder / f"{node}.log"] if p.is_file()]
            parts = itertools.chain(map(read, files), memory_of(cluster.processes[node].pid))
            cluster.note("search", node=node, found=any(s in part for part in parts for s in secrets))


def memory_of(pid):
    with contextlib.suppress(OSError), Path(f"/proc/{pid}/mem").open("rb", buffering=0) as memory:
        for low, high in re.findall(r"^(\w+)-(\w+) rw-p", Path(f"/proc/{pid}/maps").read_text(), re.M):
            memory.seek(int(low, 16))
            yield memory.read(min(int(high, 16) - int(low, 16), 1 << 28))


# The checks. Each takes a History, and yields a pair for each case to which it applies: whether the promise
# held, and what to say if not. The first line of each names the promises, by their ids in PROMISES.md.


class History:
    """What happened to one model, and to the cluster."""

    def __init__(self, events, model=FIRST):
        events = [event for event in events if event.get("model", event.get("of", model)) == model]
        self.model, self.by_op = model, defaultdict(list)
        for event in sorted(events, key=lambda event: event["end"]):
            self.by_op[event["op"]].append(event)
        self.events, self.submits, self.fetches = events, self.by_op["submit"], self.by_op["fetch"]
        self.reads, self.probes = self.done("fetch"), self.by_op["probe"]
        self.archive = [m for event in self.by_op["archive"] for m in event["manifests"]]
        self.digests = {m["round"]: m["digests"] for m in self.archive}
        self.manifests = {m["round"]: m for m in self.archive + [e["manifest"] for e in self.reads]}
        self.restores = [e for e in self.by_op["fault"] if e["kind"] == "restore"]
        self.receipts = defaultdict(list)
        for event in self.submits:
            if "receipt" in event:
                self.receipts[event["round"], event["bank"]].append(event)
        self.latests = [(e, e["latest"]) for e in self.done("status") + self.done("probe") if "latest" in e]
        self.latests += [(e, e["manifest"]["round"]) for e in self.reads if e["round"] == 0]
        self.sightings = [(e["end"], number) for e, number in self.latests]
        self.sightings += [(e["end"], e["round"]) for e in self.reads + self.done("probe")]
        self.published_by = highest_by(self.sightings)
        self.receipted_by = highest_by([(e["end"], e["round"]) for e in self.submits if "receipt" in e])
        self.last = max((number for _, number in self.sightings), default=0)

    def done(self, op):
        return [event for event in self.by_op[op] if event["code"] == "ok"]

    def lost(self, number, by=float("inf")):
        """Whether a restore had cut the round out by then."""
        return any(r["last"][self.model] < number < r["first"] and r["start"] <= by for r in self.restores)

    def restored_between(self, start, end):
        return any(start <= r["start"] <= end for r in self.restores)

    def given_up(self, number, by):
        orders = (e for e in self.by_op["abandon"] if e["round"] == number and e["start"] <= by)
        return self.lost(number, by) or any(orders)

    def entry(self, number, bank):
        banks = self.manifests.get(number, {}).get("banks", [])
        return next(({"round": number, **b} for b in banks if b["bank"] == bank), None)

    def may_be_shut_out(self, bank, by):
        return any(
            o["bank"] == bank and o["start"] < by for o in self.by_op["revoke"] + self.by_op["suspend"]
        )


def highest_by(timed_numbers):
    """Return a function from a time to the highest number so far."""
    timed_numbers = sorted(timed_numbers)
    times = [at for at, _ in timed_numbers]
    highest = [0, *itertools.accumulate((number for _, number in timed_numbers), max)]
    return lambda at: highest[bisect.bisect_left(times, at)]


def one_receipt(h):
    """C3"""
    for (number, bank), events in h.receipts.items():
        same = all(e["receipt"] == events[0]["receipt"] for e in events)
        yield same, f"{bank} has two receipts for round {number}"
        for e in events:
            asked = {"round": number, "bank": bank} | ({"weight": e["weight"]} if e["code"] == "ok" else {})
            if not asked.items() <= e["receipt"].items():
                yield False, f"{bank} asked for {asked}, and got {e['receipt']}"


def receipts_count(h):
    """S1 S2 S3 S4 C1"""
    for (number, bank), events in h.receipts.items():
        receipt = events[0]["receipt"]
        digest = h.digests[number].get(bank) if number in h.digests else receipt["digest"]
        if number in h.manifests:
            yield (
                (h.entry(number, bank) or {}) | {"digest": digest} == receipt,
                f"round {number} lacks {receipt}",
            )


def only_receipts_count(h):
    """C2"""
    maybe = {"ok", "duplicate", *PERHAPS}
    tried = {(e["round"], e["bank"], e["weight"]) for e in h.submits if e["code"] in maybe and not e["bad"]}
    for number, m in h.manifests.items():
        for b in m["banks"]:
            yield (number, b["bank"], b["weight"]) in tried, f"round {number} has {b}, which was never taken"
    for e in h.submits:
        if e["code"] == "round_closed" and not h.lost(e["round"], e["end"]):
            yield not h.entry(e["round"], e["bank"]), f"{e['bank']} is in {e['round']}, and got round_closed"


def quorum(h):
    """C4 Q1 X6"""
    for number, m in h.manifests.items():
        names, weights = {b["bank"] for b in m["banks"]}, [b["weight"] for b in m["banks"]]
        sound = len(names) >= max(QUORUM, len(weights)) and m["total_weight"] == sum(weights)
        yield sound and 100 * max(weights) <= 33 * sum(weights), f"round {number} has {m['banks']}"


def deadline(h):
    """Q2"""
    excused = {o["bank"] for o in h.by_op["revoke"] + h.by_op["suspend"]}
    for m in h.archive:
        if set(BANKS) - excused - set(m["digests"]):
            yield m["open_ms"] >= 1000 * DEADLINE_S - 1, f"round {m['round']} closed after {m['open_ms']} ms"


def accurate(h):
    """C1 C4 C6 C7 R2"""
    for e in h.reads:
        limit = 0 if h.model == COUNTS else TOLERANCE
        yield e["error"] <= limit, f"round {e['manifest']['round']} is off by {e['error']:.2g}"


def immutable(h):
    """R1 C5 C8"""
    outputs = {}
    for e in h.reads:
        number = e["manifest"]["round"]
        same = outputs.setdefault(number, e["output"]) == e["output"] and e["round"] in (0, number)
        yield same, f"round {number} has two results"
    for e in h.done("probe"):
        if "output" in e:
            yield outputs.setdefault(e["path"], e["output"]) == e["output"], f"{e['path']} has changed"
    for m in h.archive + [e["manifest"] for e in h.reads]:
        if brief_manifest(h.manifests[m["round"]]) != brief_manifest(m):
            yield False, f"round {m['round']} has two manifests"


def chain(h):
    """R4 S4 A9"""
    for event in h.by_op["archive"]:
        before = {"round": 0, "hash": "0" * 64}
        for m in event["manifests"]:
            follows = (m["previous"], m["previous_manifest"]) == (before["round"], before["hash"])
            yield follows, f"round {m['round']} does not follow round {before['round']}"
            before = m
        kept = {m["round"] for m in event["manifests"]}
        for number in {number for _, number in h.sightings} - kept - {0}:
            if number <= before["round"] and not h.lost(number):
                yield False, f"round {number} was published, and has vanished"
        for number in {number for number, _ in h.receipts} - kept:
            if number <= before["round"] and not h.given_up(number, event["end"]):
                yield False, f"round {number} had receipts, and has vanished"


def in_order(h):
    """R3 F2"""
    for e, got in h.latests + [(e, e["latest"]) for e in h.by_op["listing"]]:
        seen = h.published_by(e["start"])
        just_restored = got == 0 and any(r["start"] < e["end"] and seen < r["first"] for r in h.restores)
        yield got >= seen or just_restored, f"{e['op']} gave round {got} as the latest after {seen} was seen"
    for e in h.fetches + h.probes:
        if e["code"] == "not_published":
            seen = h.published_by(e["start"])
            yield max(e["round"], 1) > seen, f"round {e['round']} is not_published after {seen} was seen"


def refused(h):
    """Q3 Q4 Q5"""
    for e in h.submits:
        number, bank, code = e["round"], e["bank"], e["code"]
        earlier = [r for r in h.receipts.get((number, bank), []) if r["end"] < e["start"]]
        late = number <= h.published_by(e["start"])
        if e["bad"] or code in {*PERHAPS, "forbidden", "bad_update"}:  # other checks judge these
            continue
        if earlier and not h.given_up(number, e["end"]):
            yield code == "duplicate", f"{bank} has a receipt for round {number}, and got {code}: {said(e)}"
        elif late:
            yield (
                code in ("round_closed", "duplicate"),
                f"{bank} came late to {number}, and got {code}: {said(e)}",
            )
        if code == "duplicate" and "receipt" not in e:
            yield False, f"{bank} was told duplicate for round {number}, with no receipt"
        if code == "round_not_open":
            early = number > max(h.receipted_by(e["start"]), h.published_by(e["start"]))
            yield early, f"round {number} had opened, and {bank} got round_not_open"


def bad_input(h):
    """Q6 H2 M2"""
    shapes = h.by_op["reshape"]
    for e in h.submits:
        if e["bad"] and e["code"] not in PERHAPS:
            yield e["code"] != "ok", f"{e['bank']} got a receipt for a bad {e['bad']}"
        elif e["code"] in ("bad_update", "rejected_update"):
            # A bank hears of a new shape only once the order has returned.
            told = [o["end"] for o in shapes if o["code"] == "ok"]
            unsure = any(
                o["start"] < e["end"] and e["start"] < min([t for t in told if t >= o["end"]] or [0]) + 0.5
                for o in shapes
            )
            unsure |= bool(shapes) and (h.lost(e["round"], e["end"]) or e["round"] > h.last + 500)
            yield unsure, f"a good update to round {e['round']} got {e['code']}: {said(e)}"


def reshaped(h):
    """M2 Q9 K5"""
    for e in h.reads:
        number = e["manifest"]["round"]
        orders = [o for o in h.done("reshape") if o["next_round"] <= number]
        if h.by_op["reshape"]:
            size = orders[-1]["size"] if orders else PARAMETERS
            yield e["size"] == size, f"round {number} has {e['size']} values, and should have {size}"


def stale(h):
    """Q8"""
    for e in h.submits:
        if e["after"] is not None and e["code"] == "ok" and not h.restored_between(0, e["end"]):
            missed = [number for number in h.manifests if e["after"] < number < e["round"]]
            yield (
                not missed,
                f"an update after round {e['after']} got into round {e['round']}, despite {missed}",
            )
        elif e["code"] == "stale":
            told = [f["round"] for f in h.fetches if (f["who"], f["code"]) == (e["who"], "abandoned")]
            afters = [s["after"] for s in h.submits if (s["who"], s["round"]) == (e["who"], e["round"])]
            since = min(number for number in [*afters, *told, e["round"]] if number is not None)
            between = [
                n for n in range(since + 1, e["round"]) if n in h.manifests or not h.given_up(n, e["end"])
            ]
            yield bool(between), f"{e['who']} got stale for round {e['round']}: {said(e)}"


def abandoned(h):
    """Q7"""
    for e in h.done("abandon"):
        never = e["round"] not in h.manifests or h.lost(e["round"], e["end"])
        yield never, f"round {e['round']} was abandoned, and published"
    for e in h.fetches + h.probes:
        if e["code"] == "abandoned":
            yield h.given_up(e["round"], e["end"]), f"round {e['round']} is abandoned, by nobody"


def retained(h):
    """R5"""
    for e in h.fetches + h.probes + h.by_op["audit"]:
        if e["code"] == "expired" and e["round"]:
            newest = max(h.receipted_by(e["end"]), h.published_by(e["end"])) + 1
            newer = [n for n in range(e["round"] + 1, newest + 1) if n in h.manifests or not h.given_up(n, 0)]
            yield len(newer) >= RETAINED, f"round {e['round']} expired too soon"


def shut_out(h):
    """A4 A6"""
    roster = sorted(h.done("suspend") + h.done("enrol"), key=lambda o: o["end"])
    for e in h.submits:
        orders = [o for o in h.done("revoke") if o["bank"] == e["bank"] and o["end"] < e["start"]]
        if orders and not h.restored_between(orders[-1]["start"], e["end"]):
            yield e["code"] != "ok", f"{e['bank']} got a receipt for round {e['round']} after its revocation"
        orders = [o for o in roster if o["bank"] == e["bank"] and o["next_round"] <= e["round"]]
        if orders and orders[-1]["op"] == "suspend":
            yield e["code"] != "ok", f"{e['bank']} got a receipt for round {e['round']} while suspended"
        if e["code"] == "forbidden":
            yield h.may_be_shut_out(e["bank"], e["end"]), f"{e['bank']} is forbidden: {said(e)}"
    for e in h.fetches:
        if e["code"] == "forbidden":
            revoked = any(e["who"].startswith(o["bank"]) and o["start"] < e["end"] for o in h.by_op["revoke"])
            yield revoked, f"{e['who']} may not fetch: {said(e)}"


def rotated(h):
    """K4"""
    ordered_at = {}  # in the order of the orders
    for e in h.by_op["rotate"]:
        ordered_at.setdefault(e["key"], e["start"])
    if h.model != FIRST:  # its keys are derived, so only a change shows
        for e in h.done("rotate"):
            former = {m["key"] for n, m in h.manifests.items() if n <= h.receipted_by(ordered_at[e["key"]])}
            began = [s["round"] for s in h.submits if s["start"] < e["end"] and s["round"] <= h.last]
            for number, m in h.manifests.items():
                if number > max(began, default=0) + 2:
                    yield m["key"] not in former, f"round {number} uses a former key"
        return
    rank = defaultdict(int, {key: i + 1 for i, key in enumerate(ordered_at)})
    for number, m in h.manifests.items():
        if due := [rank[e["key"]] for e in h.done("rotate") if e["next_round"] <= number]:
            yield rank[m["key"]] >= max(due), f"round {number} uses a former key"
        if m["key"] in ordered_at and number <= h.receipted_by(ordered_at[m["key"]]):
            yield False, f"round {number} changed its key while it was open"


def sealed(h):
    """X1 X5 R7"""
    for e in h.probes:
        if e["what"] == "secret":
            yield e["code"] != "ok", f"{e['node']} gave a bank {e['path']}"
    for e in h.by_op["search"]:
        yield not e["found"], f"{e['node']} holds the banks' secret"
    for e in h.fetches:
        if e["code"] not in ("ok", "killed"):
            yield not e.get("wrote"), f"a fetch of round {e['round']} failed, and wrote its file"


def backed_up(h):
    """A8 A11 C9"""
    for e in h.done("backup"):
        seen = h.published_by(e["start"])
        yield (
            e["last"] >= seen or h.lost(seen, e["end"]),
            f"a backup ends at {e['last']}, after {seen} was seen",
        )
        if e.get("warnings"):
            yield False, f"a backup warns: {e['warnings']}"
    for e in h.by_op["audit"]:
        if e["code"] not in {"expired", "abandoned", *PERHAPS}:
            yield e["code"] == "ok", f"the audit of round {e['round']} failed: {said(e)}"


def logged(h):
    """A7"""
    for log in h.done("log"):
        for e in h.done("abandon"):
            if not h.restored_between(e["start"], log["end"]) and not h.lost(e["round"]):
                found = any(f"abandon round {e['round']}:" in order for order in log["orders"])
                yield found, f"the log lacks the order to abandon round {e['round']}"


def known_answers(h):
    """R6 B1 K2 A10 F12"""
    reading = {"not_published", "expired", "abandoned"}
    allowed = defaultdict(set, {  # other checks judge these
        "submit": {"duplicate", "round_closed", "round_not_open", "forbidden", "stale", "bad_update",
                   "rejected_update"},
        "fetch": {*reading, "forbidden"},
        "probe": reading,
        "audit": {*reading, "verification_failed"},
        "abandon": {"bad_request"},  # it has just published
        "drain": {"bad_request"},
    })  # fmt: skip
    for e in h.events:
        if e.get("what") == "secret" or e["op"] == "check" or ("model" not in e and h.model != FIRST):
            continue
        known = e["code"] in {"ok", *PERHAPS, *allowed[e["op"]]}
        yield known, f"{e['op']} of round {e.get('round')} by {e.get('who')} answered {e['code']}: {said(e)}"


def stays_up(h):
    """F11"""
    for e in h.by_op["exit"] if h.model == FIRST else ():
        began = max((p["start"] for p in h.by_op["episode"] if p["start"] < e["start"]), default=0)
        faults = [f for f in h.by_op["fault"] if began < f["start"] < e["start"] and e["node"] in f["nodes"]]
        ledger = any(
            f["kind"] == "full" or (f["kind"].endswith(("-db", "-wal")) and f["running"]) for f in faults
        )
        yield ledger or "has been revoked" in e["message"], f"{e['node']} stopped by itself: {e['message']}"
    for e in h.by_op["advice"] if h.model == FIRST else ():
        yield "override" not in e["message"], f"for the revoked {e['node']} the status says: {e['message']}"


def recovers(h):
    """F1 F3 F4 F6 F8 F9 F10 F13 F14 A1 A2 A3 A5 H4"""
    for e in h.by_op["recovery"] + h.by_op["degraded"] + h.by_op["stall"] if h.model == FIRST else ():
        yield e["op"] != "stall", e.get("message")


def said(event):
    return event.get("message", "").strip()[:400]


CHECKS = (
    one_receipt, receipts_count, only_receipts_count, quorum, deadline, accurate, immutable, chain, in_order,
    refused, bad_input, reshaped, stale, abandoned, retained, shut_out, rotated, sealed, backed_up, logged,
    known_answers, stays_up, recovers,
)  # fmt: skip


def histories(events):
    return [History(events, m) for m in (FIRST, CARDS, COUNTS) if any(e.get("model") == m for e in events)]


def check(events):
    """Return the violations, and how often each check applied."""
    found, applied = {}, Counter()
    for h in histories(events) or [History(events)]:
        for c in CHECKS:
            for held, text in c(h):
                applied[c.__name__] += 1
                if not held:
                    found[f"{c.__name__} ({c.__doc__}): {text}" + f" [{h.model}]" * (h.model != FIRST)] = True
    return list(found), applied


def blind_checks(events, seed):
    """Add one lie to the record for each check, and return the checks that miss theirs."""
    h = History(events)
    read = next(
        e for e in reversed(h.reads) if e["manifest"]["round"] in h.digests and e["manifest"]["previous"]
    )
    read = copy.deepcopy(read)
    m, end = read["manifest"], max(e["end"] for e in events) + 1
    number, lightest = m["round"], min(m["banks"], key=lambda b: b["weight"])
    receipt = {"round": number, **lightest, "digest": h.digests[number][lightest["bank"]]}
    submit = {
        "op": "submit",
        "round": number,
        **lightest,
        "who": "",
        "receipt": receipt,
        "bad": None,
        "after": None,
    }

    # The true average, but for one value of the lightest bank that is counted twice.
    terms = {
        b["bank"]: b["weight"] * values(seed, FIRST, number, b["bank"], b["weight"], PARAMETERS).astype(float)
        for b in m["banks"]
    }
    terms[lightest["bank"]][-1] *= 2
    miscount = largest_error(seed, FIRST, m, sum(terms.values()) / m["total_weight"])

    def read_with(**changes):
        return [read | {"manifest": m | changes}]

    def archive_with(**changes):
        return [{"op": "archive", "manifests": [m | {"digests": {}, "open_ms": 10**6} | changes]}]

    lies = {
        one_receipt: [submit, submit | {"receipt": receipt | {"digest": "other"}}],
        receipts_count: [submit, *read_with(banks=[b for b in m["banks"] if b is not lightest])],
        only_receipts_count: read_with(banks=[*m["banks"], lightest | {"weight": 1}]),
        quorum: read_with(banks=m["banks"][: QUORUM - 1]),
        deadline: archive_with(open_ms=100),
        accurate: [read | {"error": miscount}],
        immutable: [read | {"output": "other"}],
        chain: archive_with(previous=number - 1),
        in_order: [{"op": "status", "latest": number - 1}],
        refused: [submit],
        bad_input: [submit | {"bad": "value"}],
        reshaped: [{"op": "reshape", "next_round": number, "size": 5}],
        stale: [submit | {"code": "stale", "after": number - 1}],
        abandoned: [{"op": "abandon", "round": number}],
        retained: [{"op": "fetch", "code": "expired", "round": h.last}],
        shut_out: [{"op": "revoke", "bank": lightest["bank"]}, submit],
        rotated: [{"op": "rotate", "key": "new", "next_round": number}],
        sealed: [{"op": "probe", "what": "secret", "node": "node-0", "path": "/ledger", "round": number}],
        backed_up: [{"op": "backup", "last": number - 1}],
        logged: [{"op": "abandon", "round": 10**6}, {"op": "log", "orders": []}],
        known_answers: [{"op": "fetch", "code": "verification_failed", "round": number}],
        stays_up: [{"op": "exit", "node": "node-0", "message": "panic"}],
        recovers: [{"op": "stall", "message": "stuck"}],
    }
    blind = []
    for c in CHECKS:
        added = [
            {"code": "ok"} | lie | {"start": end + 2 * i, "end": end + 2 * i + 1}
            for i, lie in enumerate(lies[c])
        ]
        if sum(not held for held, _ in c(History(events + added))) <= sum(not held for held, _ in c(h)):
            blind.append(c.__name__)
    print(f"doctored records: {len(CHECKS) - len(blind)} of {len(CHECKS)} caught")
    return blind


def count_low_bits(h):
    """Count the fetches that took fewer bytes than another of the same round."""
    most = defaultdict(int)
    for e in h.reads:
        most[e["manifest"]["round"]] = max(most[e["manifest"]["round"]], e["bytes"])
    return sum(e["bytes"] < most[e["manifest"]["round"]] for e in h.reads)


def summarise(events, violations, applied):
    h, models = History(events), histories(events)
    faults = Counter(e["kind"] for e in h.by_op["fault"])
    notes = (
        "fault",
        "episode",
        "recovery",
        "repair",
        "degraded",
        "exit",
        "archive",
        "search",
        "stall",
        "run",
        "listing",
    )
    calls = Counter(e["op"] for e in events if e["op"] not in notes)
    killed = sum(e["code"] == "killed" for e in events)
    print("faults:", json.dumps(dict(sorted(faults.items()))))
    print(
        "calls that succeeded:",
        json.dumps(Counter(e["op"] for e in events if e["code"] == "ok" and e["op"] in calls)),
    )
    print("submits:", json.dumps(Counter(e["code"] for m in models for e in m.submits)))
    print("fetches:", json.dumps(Counter(e["code"] for m in models for e in m.fetches)))
    print("checks applied:", json.dumps(applied))
    print(f"fetches by low bits: {sum(map(count_low_bits, models))}; clients killed in mid-call: {killed}; "
          f"nodes that stopped by themselves: {len(h.by_op['exit'])}")  # fmt: skip
    if seconds := [e["seconds"] for e in h.by_op["recovery"]]:
        print(f"from healing to a round: median {statistics.median(seconds):.1f} s, max {max(seconds):.1f} s")
    print(f"largest error: {max((e['error'] for m in models for e in m.reads), default=0):.1e}")
    rounds = sum(len(m.manifests) for m in models)
    print(
        f"{len(violations)} violations in {rounds} rounds, {faults.total()} faults and {calls.total()} calls"
    )


def play(cluster, options):
    loads = [Load(cluster, options.seed, model) for model in cluster.models]
    nemesis = Nemesis(cluster, loads, options)
    cluster.note("run", seed=options.seed, options=sys.argv[2:])
    try:
        cluster.up()
        for load in loads:
            load.begin()
        if options.lifetime:
            loads[0].workers.append(loads[0].pool.submit(nemesis.keep_renewing))
        until, cluster.interrupts = now() + options.seconds, True
        nemesis.wait_for_rounds("no round has published")
        nemesis.wait_until_whole()
        for node in cluster.nodes:
            nemesis.copy_disk(node)
        for count in range(1, options.episodes + 1):
            kinds = nemesis.episode()
            print(f"episode {count}, round {nemesis.load.latest}: {' '.join(kinds)}", file=sys.stderr)
            if now() > until:
                break
        nemesis.export()
    except Stall as stall:
        cluster.note("stall", message=str(stall))
    finally:
        for load in loads:
            load.stopping.set()
        with cluster.hands_off:
            cluster.nodes = cluster.holders = []  # so that nothing starts them again
        try:
            for load in loads:
                with contextlib.suppress(Stall):
                    load.end()
        finally:
            cluster.down()


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, kinds = (
        parser.add_argument,
        {"nargs": "+", "default": [], "choices": Nemesis.KINDS, "metavar": "KIND"},
    )
    add("bin", type=Path, help="the folder with the programs")
    add("--seconds", type=float, default=300, help="how long to begin new episodes")
    add("--episodes", type=int, default=10_000, help="the most episodes")
    add("--seed", type=int, default=1)
    add("--nodes", type=int, default=5, help="3 or more; one more comes and goes")
    add("--groups", type=int, default=1, choices=[1, 2, 4], help="each needs three nodes")
    add("--holders", type=int, default=0, help="how many key holders, with the screen; 4 or more")
    add("--profile", default="compact", choices=["compact", "standard"])
    add("--models", nargs="+", default=[], choices=[CARDS, COUNTS], help="add an averaged or a summed model")
    add("--lifetime", type=int, help="let certificates last so many seconds, and renew them in time")
    add("--drills", type=float, default=0.2, help="the share of episodes that are drills")
    add("--disasters", type=float, default=0.15, help="the share of the others that have a disaster")
    add("--without", **kinds, help=f"leave out some of: {', '.join(Nemesis.KINDS)}")
    add("--only", **kinds, help=f"leave out all others. The edges are: {', '.join(Nemesis.EDGES)}")
    add("--record", type=Path, help="write the record here too")
    add("--check", type=Path, metavar="RECORD", help="play nothing, and check this record")
    options = parser.parse_args()
    if options.nodes < 3 * options.groups:
        parser.error("each group needs three nodes")
    if {"eleven-expired", "expired-node"} & set(options.only) and not options.lifetime:
        parser.error("that needs --lifetime")
    return options


def main():
    options, folder = parse_options(), None
    if options.check:
        events = [json.loads(line) for line in options.check.read_text().splitlines()]
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        folder = Path(tempfile.mkdtemp(prefix="record-")).resolve()
        cluster = Cluster(folder, options)
        try:
            play(cluster, options)
        finally:
            events = list(cluster.events)
            for path in filter(None, [folder / "record.jsonl", options.record]):
                path.write_text("".join(json.dumps(event) + "\n" for event in events))
            for disk in folder.glob("copy-*"):
                shutil.rmtree(disk)

    violations, applied = check(events)
    if not violations:
        violations = [f"{name} cannot fail" for name in blind_checks(events, events[0]["seed"])]
    shown = Counter()
    for violation in violations:
        shown[kind := re.sub(r"\d+", "", violation)[:90]] += 1
        if shown[kind] <= 2:
            print("VIOLATION", violation)
    if folder and violations:
        print(f"The record and the nodes' logs are in {folder}")
    elif folder:
        shutil.rmtree(folder)
    summarise(events, violations, applied)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
