"""The banks and the readers."""

import contextlib
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from common import (
    BANKS,
    CAP,
    COUNTS,
    FIRST,
    PARAMETERS,
    PERHAPS,
    PORT,
    READER,
    RETAINED,
    brief_manifest,
    largest_error,
    manifest_sections,
    now,
    read,
    read_tensor,
    spoil,
    values,
    write_tensor,
)


def names_a_round(status):
    """Just after a restore there is no latest round."""
    return status.get("latest_published") is not None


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
        self.retrained = {}
        self.status = {"open_round": 0, "latest_published": 0, "newest_round": 0, "start": 0}
        self.newest = self.latest = self.read_up_to = 0
        self.published = []  # the rounds that somebody has fetched
        self.skipped = []  # for each restore, the newest round before it and the first after it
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
            latest = {"latest": status["latest_published"]} if names_a_round(status) else {}
            counts = {"open": status.get("open_round", 0), "receipts": status.get("receipts", 0)}
            return {"newest": status.get("newest_round", 0), **counts, **latest}

        while not self.stopping.wait(0.12):
            kit = self.cluster.operator
            answer = self.call("status", "status", "--kit", kit, "--retry-for", "1s", keep=keep)
            if answer["code"] == "ok":
                for other in (m for m in answer["result"].get("models") or [] if names_a_round(m)):
                    when = {"start": answer["start"], "end": answer["end"]}
                    self.cluster.note(
                        "listing", model=other["name"], latest=other["latest_published"], **when
                    )
                latest = answer["result"].get("latest_published") or 0
                self.status = {**answer["result"], "start": answer["start"], "latest_published": latest}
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
            self.published.append(manifest["round"])
            self.fetched[name] = max(self.fetched[name], manifest["round"])
            return {"manifest": manifest, "output": key[1], "error": self.errors[key], "size": len(got),
                    "bytes": result["bytes"]}  # fmt: skip

        args = ["--kit", kit, "--out", out, "--retry-for", retry, "--state-dir", self.state(name)]
        args += ["--round", number] * bool(number) + ["--wait", wait] * bool(wait)
        fields = {"round": number, "who": name, "wait": wait}
        return self.call("fetch", "fetch", *args, keep=keep, kill_after=kill_after, **fields)

    def read_every_round(self):
        while not self.stopping.wait(0.02):
            number = self.read_up_to + 1
            for newest, first in self.skipped:
                number = first - 3 if newest + 3 < number < first - 3 else number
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
        if shard and event["code"] == "bad_request" and b"has no shard" in body:  # A small round has one.
            path = path.replace(f"/shards/{shard}/", "/shards/0/")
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
        weight -= 2 * self.retrained.get((name, number), 0)  # the values follow from the weight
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
            update[0] = weight / CAP  # with key holders, the same values may not go to two rounds

        def keep(result):
            receipt = result.get("receipt") or result.get("error", {}).get("receipt")
            fields = "round", "bank", "weight", "digest"
            return {"receipt": {field: receipt[field] for field in fields}} if receipt else {}

        return self.call(
            "submit", "submit", "--kit", kit, "--round", number, "--weight", weight, "--retry-for", "3s",
            "--state-dir", self.state(name), "--no-base" if after is None else f"--after={after}",
            "--among=any",
            write_tensor(self.folder / f"{name}.update", update), kill_after=kill_after, keep=keep,
            bank=bank, who=name, round=number, weight=weight, size=size, after=after, bad=bad,
        )["code"]  # fmt: skip

    def insist(self, bank, number, twin=False, after=None):
        """Call again while the answer is "perhaps", or while a new shape is on its way."""
        stale, name = 0, bank + "-twin" * twin
        while True:
            code = self.submit(bank, number, twin, after=after)
            if code == "stale" and stale < 3:
                stale, after = stale + 1, None
                self.fetch(self.cluster.kit(bank), name)
                # Values that were called stale stay so, and the bank must train again.
                self.retrained[name, number] = self.retrained.get((name, number), 0) + 1
            elif code not in {*PERHAPS, "bad_update"} or self.stopping.wait(0.1) or number < self.newest - 3:
                return code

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
