"""What the single cases share: their register, a cluster that is played step by step, and a lying node."""

import contextlib
import http.client
import http.server
import json
import os
import random
import re
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from cluster import Cluster
from common import (
    BANKS,
    FIRST,
    PARAMETERS,
    PORT,
    QUORUM,
    TOLERANCE,
    Stall,
    largest_error,
    now,
    read_tensor,
    values,
    write_tensor,
)

CASES = {}
MANIFEST_BYTES = "sealedsum-manifest-bytes"


class Broken(Exception):
    """A promise did not hold."""


# The cases that are expected to fail, each with its open bug.
OPEN_BUGS = {}


def case(promises, open_bug=None, **settings):
    """Register a case, with the ids of the promises that it tests."""

    def register(function):
        name = function.__name__.replace("_", "-")
        CASES[name] = function, settings, promises.split()
        if open_bug:
            OPEN_BUGS[name] = open_bug
        return function

    return register


def expect(holds, text):
    if not holds:
        raise Broken(text)


def draws():
    """Return new draws, or those of the seed in CASE_SEED."""
    seed = int(os.environ.get("CASE_SEED", random.randrange(10**6)))
    print(f"CASE_SEED={seed}", flush=True)
    return random.Random(seed)


class Federation(Cluster):
    etcd = None

    def federation_text(self):
        external = f'[external_ledger]\nendpoints = ["https://{self.hosts("node-1")[1]}:{PORT + 9}"]\n'
        return super().federation_text() + external * getattr(self.options, "etcd", False)

    def deal(self, *args):
        super().deal(*args)
        if not self.operator.exists():  # several operators have a folder each
            self.operator = self.kits / "operators" / "operator"
        if getattr(self.options, "etcd", False):
            self.start_etcd()

    def call(self, *args, **options):
        """A mistake in a command's flags must not pass for the refusal that a case expects."""
        answer = super().call(*args, **options)
        if answer["code"] == "bad_request" and answer["message"].endswith(" --help'"):
            raise Stall(f"the case is wrong: {answer['message']}")
        return answer

    def start_etcd(self):
        """Start etcd's own server, with the first node's certificate."""
        kit, host = self.kit("node-1"), self.hosts("node-1")[1]
        url, peers = f"https://{host}:{PORT + 9}", f"http://{host}:{PORT + 10}"
        flags = {
            "data-dir": self.folder / "etcd", "listen-client-urls": url, "advertise-client-urls": url,
            "listen-peer-urls": peers, "initial-advertise-peer-urls": peers,
            "initial-cluster": f"default={peers}", "cert-file": kit / "cert.pem", "key-file": kit / "key.pem",
            "trusted-ca-file": kit / "node-ca.pem",
        }  # fmt: skip
        with (self.folder / "etcd.log").open("a") as log:
            command = [self.binaries / "etcd", *(f"--{name}={value}" for name, value in flags.items())]
            self.etcd = subprocess.Popen(command, stderr=log)

    def stop_etcd(self):
        if self.etcd:
            self.etcd.kill()
            self.etcd.wait()

    def down(self):
        super().down()
        self.stop_etcd()

    def status(self, model=FIRST):
        return self.call("status", "status", "--kit", self.operator, "--retry-for", "2s", model=model)[
            "result"
        ]

    def wait(self, condition, seconds=60, model=FIRST):
        """Return the first status that meets the condition, or nothing."""
        give_up = now() + seconds
        while now() < give_up:
            self.start(*self.processes)  # those that have exited, as a service manager would
            if "error" not in (status := self.status(model)) and condition(status):
                return status
            time.sleep(0.1)
        return None

    def recover_from_the_sound_disk(self):
        """The nodes must see that most disks have gone back, and go on at an operator's word."""
        give_up = now() + 60
        while not any("have lost entries" in self.readiness(node)[1] for node in self.nodes):
            if now() > give_up:
                raise Stall(f"no node names the old disks: {[self.readiness(node) for node in self.nodes]}")
            time.sleep(0.2)
        if (answer := self.order("recover", "recover", "--missed-nothing"))["code"] != "ok":
            raise Stall(f"the recovery failed: {answer['message']}")

    def settle(self):
        if not self.wait(lambda status: status["disks"]["safe_to_remove_one"]):
            raise Stall(f"the cluster does not settle: {self.status()}")

    def submit(
        self, bank, number, weight=800_000, model=FIRST, size=PARAMETERS, flags=(), retry="20s", **options
    ):
        file = write_tensor(
            self.folder / f"update-{model}-{bank}", values(1, model, number, bank, weight, size)
        )
        args = "--kit", self.kit(bank), "--round", number, "--weight", weight, "--retry-for", retry, file
        flags = flags if "--after" in flags else (*flags, "--no-base")
        return self.call("submit", "submit", *args, *flags, model=model, **{"link": bank} | options)

    def fetch(self, bank, number, wait="30s", model=FIRST):
        args = "--kit", self.kit(bank), "--round", number, "--wait", wait, "--retry-for", "10s"
        return self.call("fetch", "fetch", *args, "--out", self.folder / "average", model=model)

    def play(self, banks=BANKS[:QUORUM], model=FIRST):
        """Publish the open round, and return its manifest."""
        status = self.wait(lambda status: status["open_round"], model=model)
        expect(status, f"no round opens: {self.status(model).get('why')}")
        number = status["open_round"]
        for bank in banks:
            answer = self.submit(bank, number, model=model)
            expect(
                answer["code"] == "ok",
                f"{bank} got {answer['code']} in round {number}: {answer.get('message')}",
            )
        answer = self.fetch(banks[0], number, model=model)
        expect(
            answer["code"] == "ok",
            f"the fetch of round {number} got {answer['code']}: {answer.get('message')}",
        )
        return answer["result"]["manifest"]

    def right(self, bank, number, model=FIRST):
        """Fetch a round, hold it against the plaintexts that its manifest names, and return that."""
        answer = self.fetch(bank, number, model=model)
        expect(answer["code"] == "ok", f"round {number} gives {answer['code']}: {answer.get('message')}")
        error = largest_error(1, model, answer["result"]["manifest"], read_tensor(self.folder / "average"))
        expect(error <= TOLERANCE, f"round {number} is off by {error:.2g}")
        return answer["result"]["manifest"]

    def ask(self, node, kit, method, path, body=None):
        """Make one call with any kit, and return the status and the body of its answer."""
        tls = ssl.create_default_context(cafile=kit / "node-ca.pem")
        tls.check_hostname = False
        tls.load_cert_chain(kit / "cert.pem", kit / "key.pem")
        with contextlib.closing(
            http.client.HTTPSConnection(self.hosts(node)[1], PORT, context=tls, timeout=30)
        ) as c:
            c.request(method, path, body, {"Sealedsum-Protocol": self.protocol})
            answer = c.getresponse()
            return answer.status, answer.read()

    def metric(self, node, name):
        """Add up the series of a node whose name and labels begin so."""
        with contextlib.closing(http.client.HTTPConnection(self.hosts(node)[1], PORT + 1, timeout=30)) as c:
            c.request("GET", "/metrics")
            lines = c.getresponse().read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"sealedsum_{name}"))

    def nobody_exited(self):
        self.note_exits(self.everyone())
        exits = [(e["node"], e["message"]) for e in self.events if e["op"] == "exit"]
        expect(not exits, f"these stopped by themselves: {exits}")

    def nobody_crashed(self):
        """`wait` starts again whatever has stopped, so a crash would otherwise pass unseen."""
        expect(not (crashes := self.crashes()), f"these have crashed: {crashes}")

    def copy_all(self):
        """Stop every node, copy its disk, and go on. Return a function that takes them all back to then."""
        self.settle()
        self.kill(*self.nodes)
        copies = Path(tempfile.mkdtemp(dir=self.folder))
        for node in self.nodes:
            subprocess.run(["cp", "-a", "--sparse=always", self.data(node), copies / node], check=True)
        self.start(*self.nodes)
        self.settle()

        def go_back():
            self.kill(*self.nodes)
            for node in self.nodes:
                shutil.rmtree(self.data(node))
                subprocess.run(["cp", "-a", "--sparse=always", copies / node, self.data(node)], check=True)
            self.start(*self.nodes)
            self.settle()

        return go_back

    def copy_disk(self, node, one_is_dead=False):
        """Stop a node, copy its data folder, and start it again. No cluster settles while one is dead."""
        self.kill(node)
        target = Path(tempfile.mkdtemp(dir=self.folder)) / "data"
        subprocess.run(["cp", "-a", "--sparse=always", self.data(node), target], check=True)
        self.start(node)
        if one_is_dead:
            expect(self.wait(lambda _: self.readiness(node)[0]), f"{node}: {self.readiness(node)[1]}")
        else:
            self.settle()
        return target

    def put_back(self, node, copy):
        shutil.rmtree(self.data(node))
        copy.rename(self.data(node))

    def leader(self):
        nodes = self.status()["nodes"]
        return next(node["name"] for node in nodes if node["health"]["ledger_role"] == "leader")

    def backup(self, *flags):
        answer = self.order("backup", "backup", "--out", self.folder / "backup", *flags)
        expect(answer["code"] == "ok", f"the backup failed: {answer.get('message')}")

    def restore(self, first):
        """New nodes carry on from the backup, and await the resume."""
        self.first = first
        self.kill(*self.nodes)
        shutil.rmtree(self.kits / "nodes")
        self.deal("--refound")
        self.must(
            "dev", "restore", "--dir", self.kits, "--first-round", first, self.folder / "backup", *self.nodes
        )
        self.start(*self.nodes)

    def resume(self):
        for model in self.models:
            self.order("resume", "round", "resume", "--first-round", self.first, model=model)

    def letters(self, name, *args):
        return self.folder / name, self.must(
            *args, "--authority", self.authority, "--out", self.folder / name
        )


@contextlib.contextmanager
def through_liar(f, bank, change, replace=None, liars=1):
    """Yield a copy of a bank's kit that names only nodes which change their answers, and the calls.

    Where a bank wants a second node's word, one liar alone is refused whatever it says.
    A small round's result may come with its manifest. That counts as a second call, for its one shard.
    """
    kit, asked, addresses = Path(tempfile.mkdtemp(dir=f.folder)) / "kit", [], {}

    class Liar(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            node = self.server.node
            with contextlib.closing(f.connect(node, bank, 10)) as connection:
                connection.request("GET", self.path, headers={"Sealedsum-Protocol": f.protocol})
                answer = connection.getresponse()
                body = answer.read()
            part = "".join(re.findall(r"&with=(\w+)", self.path))
            path = self.path.replace(f"&with={part}", "")
            shard = f"{path.partition('/manifest')[0]}/shards/0/{part}"
            asked.extend([path, shard] if part else [path])
            end = int(answer.getheader(MANIFEST_BYTES, len(body)))
            body, attached = body[:end], body[end:]
            status, body = (replace and replace(path)) or (answer.status, body)
            for other in f.nodes:  # so that the bank hears of no other address
                address = addresses.get(other, addresses[node])
                body = body.replace(f"{f.hosts(other)[1]}:{PORT}".encode(), address.encode())
            body = change(path, body) if answer.status == 200 else body
            self.send_response(status)
            for name, value in answer.getheaders():
                if name.lower() not in ("content-length", "transfer-encoding", MANIFEST_BYTES):
                    self.send_header(name, value)
            if attached and status == 200:
                self.send_header(MANIFEST_BYTES, str(len(body)))
                other = replace and replace(shard)
                body += change(shard, other[1] if other else attached)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    def certificate(name):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(f.kit(name) / "cert.pem", f.kit(name) / "key.pem")
        return tls

    with contextlib.ExitStack() as stack:
        for node in f.nodes[:liars]:
            server = stack.enter_context(http.server.ThreadingHTTPServer((f.hosts(node)[1], 0), Liar))
            server.node, server.handle_error = node, lambda *_: None
            server.socket = certificate(node).wrap_socket(server.socket, server_side=True)
            addresses[node] = "{}:{}".format(*server.server_address)
            threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
            stack.callback(server.shutdown)
        shutil.copytree(f.kit(bank), kit, ignore=shutil.ignore_patterns("state"))
        federation = json.loads((kit / "federation.json").read_text())
        federation["nodes"] = [{"name": node, "url": f"https://{at}"} for node, at in addresses.items()]
        (kit / "federation.json").write_text(json.dumps(federation))
        yield kit, asked


def files_of(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file() and path.stat().st_size}
