"""A federation's processes, and the record of every command."""

import contextlib
import http.client
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from common import (
    BANKS,
    CAP,
    COUNTS,
    DEADLINE_S,
    FIRST,
    NORM_LIMIT,
    PARAMETERS,
    PATIENCE_S,
    PERHAPS,
    PORT,
    QUORUM,
    REPLACE_AFTER,
    RETAINED,
    Stall,
    clock_patch,
    now,
    read,
    write_tensor,
)
from links import Proxy, run_relay

# etcd's handler of Raft messages hangs up on a caller by panicking on purpose, never with a runtime error.
ON_PURPOSE = rb"(?!.*runtime error).*panic\.go:\d+ \S+/rafthttp\.\(\*pipelineHandler"
PANIC_IN_A_REQUEST = rb"panic serving(?!" + ON_PURPOSE + rb").*"


def gist_of_order(result):
    return {field: result[field] for field in ("next_round", "last", "warnings") if field in result}


class Cluster:
    """A federation and its processes, the commands that reach it, and the record of them all."""

    def __init__(self, folder, options):
        self.options, self.binaries, self.folder = options, options.bin.resolve(), folder
        self.size, self.groups, self.models = options.nodes, options.groups, [FIRST, *options.models]
        self.holders = [f"holder-{i + 1}" for i in range(options.holders)]
        self.kits = folder / "kits"
        self.operator, self.authority = self.kits / "operator", self.kits / "authority"
        self.network = "127.{}.{}".format(*random.SystemRandom().sample(range(16, 255), 2))
        version = subprocess.check_output([self.binaries / "sealedsum", "--version"], text=True)
        self.protocol = re.search(r"protocol (\d+)", version)[1]
        self.events = []
        self.proxy = Proxy(self.network, self.hosts) if getattr(options, "proxied", False) else None
        self.strays = []  # revoked nodes that somebody keeps starting
        self.interrupts = False  # whether operators' commands are killed in the middle, and given again
        self.nodes = [f"node-{i + 1}" for i in range(self.size)]  # members, running or not
        self.named = list(self.nodes)  # all that there have been
        self.processes = {}  # of those that should be running
        self.cuts = []  # pairs of nodes; nothing passes from the first to the second
        self.peer_speed = None  # if set, the bytes a second that each node can take from all the others
        self.dark_since = None  # the wall clock's time, while no node runs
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
            self.pipe.send({"hosts": hosts, "pids": pids, "cuts": set(self.cuts), "speed": self.peer_speed})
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

    def federation_text(self):
        o = self.options
        text = (
            f'[federation]\nname = "trial"\nprofile = "{o.profile}"\nparameters = {PARAMETERS}\nbound = 8.0\n'
            f'quorum = {QUORUM}\ndeadline = "{DEADLINE_S}s"\nreplace_after = "{REPLACE_AFTER}"\n'
            "allow_fewer_than_five_nodes = true\nwhole_downloads = false\n"
            f'retain_rounds = {RETAINED}\ncertificate_lifetime = "{o.lifetime or 86400}s"\n'
        )
        text += f"norm_limit = {NORM_LIMIT}.0\n" * bool(self.holders)
        text += "allow_exposing_heavy_banks = true\n" if o.any_weight else "allow_waiting_for_weight = true\n"
        weights = f"cap = {CAP}\n" + "min_weight = 1\n" * o.any_weight
        text += "".join(f'[[bank]]\nname = "{bank}"\n{weights}' for bank in BANKS)
        text += "".join(f'[[holder]]\nname = "{h}"\ncard = "{h}.json"\n' for h in self.holders)
        return text

    def deal(self, *args):
        text = getattr(self.options, "edit", str)(self.federation_text())
        for node in self.nodes:
            outer, inner = self.hosts(node)
            public = f"{node}.invalid" if self.proxy else inner  # a loopback address would bypass the proxy
            text += f'[[node]]\nname = "{node}"\nhost = "{outer}"\nport = {PORT}\nbind = "{inner}"\n'
            text += f'admin_bind = "{inner}"\nurl = "https://{public}:{PORT}"\n'
            if zones := getattr(self.options, "zones", 0):
                text += f'zone = "site-{self.nodes.index(node) % zones}"\n'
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
            self.order("setup", "model", "add", model, self.shape(model, PARAMETERS), "--quorum", QUORUM)

    def shape(self, model, size):
        zeros = np.zeros(size, np.int64 if model == COUNTS else np.float32)
        return write_tensor(self.folder / f"shape-{model}", zeros)

    def everyone(self):
        return self.nodes + self.holders

    def down(self):
        self.kill(*list(self.processes))
        self.relay.kill()

    def environment(self, link=""):
        """With a proxy, a program's calls go over the link of this name."""
        return os.environ | (self.proxy.environment(link) if self.proxy else {})

    def note(self, op, **fields):
        event = {"op": op, "start": now(), "end": now(), "utc": time.time(), "code": "ok", **fields}
        self.events.append(event)
        return event

    def call(self, op, *args, kill_after=None, program="sealedsum", keep=None, **fields):
        """Run one command and record it. `keep` picks what the record keeps of its output."""
        command = [self.binaries / program, *map(str, args)] + ["--json"] * (
            Path(program).name == "sealedsum"
        )
        command += ["--model", fields.get("model")] * (fields.get("model", FIRST) != FIRST)
        command = ["nice", "-n", "19", *command] if fields.get("nice") else command
        event = {"op": op, "start": now(), "utc": time.time(), **fields}
        process = subprocess.Popen(
            command,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            errors="replace",
            env=self.environment(fields.get("link", "")),
        )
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
        if "error" in result:
            event["retry"] = result["error"].get("retry")
        if "--retry-for" in command:
            event["retry_for"] = command[command.index("--retry-for") + 1]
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
        give_up, args = now() + PATIENCE_S + 30, [*args, "--kit", self.operator, "--retry-for", "5s"]
        if self.interrupts and random.random() < 0.4:
            self.call(op, *args, keep=gist_of_order, kill_after=random.uniform(0.02, 0.4), **fields)
        while now() < give_up:
            answer = self.call(op, *args, keep=gist_of_order, **fields)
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

    def get(self, connection, model, path):
        prefix = "/v1" if model == FIRST else f"/v1/models/{model}"
        connection.request("GET", prefix + path, headers={"Sealedsum-Protocol": self.protocol})
        answer = connection.getresponse()
        body = answer.read()
        return ("ok" if answer.status == 200 else json.loads(body)["code"]), body

    def placement(self, model, number, bank):
        """Ask the nodes for the replicas of each shard of a bank's pieces."""
        for node in self.nodes * 10:
            with contextlib.suppress(OSError, KeyError), contextlib.closing(self.connect(node, bank, 5)) as c:
                return json.loads(self.get(c, model, f"/rounds/{number}")[1])["piece_replicas"]
        raise Stall(f"no node gives the placement of round {number}")

    def readiness(self, node):
        """Return whether a node says that it is ready, and its reason if it is not."""
        connection = http.client.HTTPConnection(self.hosts(node)[1], PORT + 1, timeout=2)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", "/readyz")
            answer = connection.getresponse()
            return answer.status == 200, answer.read().decode().strip()
        return False, ""

    def out_of_touch(self):
        """Copy the operator's kit so that it reaches no node, and cannot see that the ledger works."""
        kit = Path(tempfile.mkdtemp(dir=self.folder)) / "kit"
        shutil.copytree(self.operator, kit, ignore=shutil.ignore_patterns("state"))
        federation = json.loads((kit / "federation.json").read_text())
        for node in federation["nodes"]:
            node["url"] = f"https://{self.hosts(node['name'])[1]}:{PORT + 8}"
        (kit / "federation.json").write_text(json.dumps(federation))
        return kit

    def permitted(self, first, kit=None):
        """The flags with which a recovery gives up the rounds before the first."""
        plan, permit = self.kits / f"plan-{first}.json", self.kits / f"permit-{first}.json"
        if not permit.exists():
            self.must("recover", "--kit", kit or self.operator, "--first-round", first, "--out", plan)
            self.must("key", "confirm", "--authority", self.authority, "--plan", plan, "--out", permit)
        return ["--first-round", first, "--permit", permit]

    def override(self, node, gone=(), first=None, current=False):
        """Stop a node, and tell it to go on without some voters."""
        self.kill(node)
        args = ["--gone", ",".join(gone)] * bool(gone) + (self.permitted(first) if first else [])
        args += ["--disks-are-current"] * current
        return self.call("override", "override", "--kit", self.kit(node), *args, program="sealedsumd")

    def hand_out_addresses(self):
        """Step 5 of a restore in docs/administration.md."""
        for kit in self.operator, *map(self.kit, BANKS + self.holders):
            self.must("node", "refresh", "--kit", kit, "--from", self.authority / "federation.json")
        self.kill(*self.holders)
        self.start(*self.holders)

    def signal(self, node, number):
        if process := self.processes.get(node):
            process.send_signal(number)

    def set_clock(self, node, seconds):
        """Make a running node's wall clock so many seconds wrong, until it restarts."""
        at, constant = clock_patch(self.binaries / "sealedsumd", seconds)
        pid = self.processes[node].pid
        first = int(Path(f"/proc/{pid}/maps").read_text().split("-", 1)[0], 16)
        with Path(f"/proc/{pid}/mem").open("r+b", buffering=0) as memory:
            os.pwrite(memory.fileno(), constant, first + at)

    def kill(self, *nodes):
        with self.hands_off:
            self.note_exits(nodes)
            for number in signal.SIGSTOP, signal.SIGKILL:  # so that they all end at one instant
                for node in nodes:
                    self.signal(node, number)
            for node in set(nodes) & set(self.processes):
                self.processes.pop(node).wait()
            if not any(node in self.processes for node in self.named):
                self.dark_since = self.dark_since or time.time()

    def start(self, *nodes):
        with self.hands_off:
            self.note_exits(nodes)
            stopped = [
                node for node in nodes if node in self.everyone() + self.strays and node not in self.processes
            ]
            verbose = "--log-level", "debug"  # at any other level, a panic in a request leaves no trace
            if self.dark_since and set(stopped) & set(self.named):
                self.note("outage", since=self.dark_since)
                self.dark_since = None
            if stopped:
                self.rewire()
            for node in stopped:
                program = self.binaries / ("sealedsum-holder" if node in self.holders else "sealedsumd")
                process = subprocess.Popen(
                    [program, "run", "--kit", self.kit(node), *verbose * (node not in self.holders)],
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    env=self.environment() if node in self.holders else None,
                )
                process.since = now()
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

    def crashes(self, pattern=rb"(?m)^(panic: |fatal error: ).*|" + PANIC_IN_A_REQUEST):
        """Return the logs that show a panic, in the whole process or in one request, and the first line."""
        logs = [*self.folder.glob("node-*.log"), *self.folder.glob("holder-*.log")]
        found = {log.stem: re.search(pattern, read(log)) for log in logs}
        return {name: match[0][:300].decode(errors="replace") for name, match in found.items() if match}

    def note_exits(self, nodes):
        for node in set(nodes) & set(self.processes):
            if self.processes[node].poll() is not None:
                process = self.processes.pop(node)
                process.logger.join()
                message = "".join(process.last_words[:12])[:1500]
                self.note("exit", node=node, since=process.since, message=message, status=process.returncode)
