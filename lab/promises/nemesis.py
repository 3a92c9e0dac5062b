"""The faults, and the operator's orders."""

import base64
import contextlib
import glob
import http.client
import itertools
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

from cluster import gist_of_order
from common import (
    BANKS,
    CAP,
    DEADLINE_S,
    FIRST,
    PARAMETERS,
    PATIENCE_S,
    QUORUM,
    READER,
    REPLACE_AFTER,
    RETAINED,
    Stall,
    now,
    parse_manifest,
    read,
    spoil,
)


class Nemesis:
    """Episodes of faults and orders. Each begins with a cluster that says it is whole."""

    FILES = {  # noqa: RUF012
        "pieces": "store/**/rounds/*/pieces/*",
        "partials": "store/**/rounds/*/partials/*/*",
        "sums": "store/**/rounds/*/results/*/*",
        "consents": "store/**/rounds/*/consents*",
        "manifests": "store/**/manifests/*/*",
        "vouched": "store/**/vouched",
        "witnessed": "store/**/witnessed",
        "acquaintances": "store/**/acquaintances",
        "kept-orders": "orders/*/*",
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
        "no-room", "orders", "long-outage", *HOLDER_DRILLS,
    )  # fmt: skip
    EDGES = (
        "old-disks", "two-old-disks", "disk-from-before-restore", "needless-override", "lossy-override",
        "revoked-runs", "revoked-restart", "eleven-revoked", "lost-result", "leaked-key", "rot-in-turn",
    )  # fmt: skip
    SLOW = (
        "eleven-expired", "expired-node", "new-authorities", "lost-before-drain", "wrong-clock",
        "storm", "storm-and-disk", "killed-catching-up", "long-absence", "few-files", "failing-calls",
    )  # fmt: skip
    KINDS = (*DISK_FAULTS, *JOINT_FAULTS, *PROCESS_FAULTS, *ORDERS, *DISASTERS, *DRILLS, *EDGES, *SLOW)

    def __init__(self, cluster, loads, options):
        self.cluster, self.loads, self.load, self.options = cluster, loads, loads[0], options
        self.without = {
            *options.without,
            *(set(self.KINDS) - set(options.only) if options.only else self.SLOW),
        }
        self.without |= {*["regroup"] * (cluster.groups == 1), *self.HOLDER_DRILLS * (not cluster.holders)}
        self.without |= {
            *["reshape"] * (len(loads) == 1),
            *["two-old-disks", "eleven-revoked"] * (cluster.size < 5),
        }
        self.seeds = random.Random(options.seed)
        self.folder = cluster.folder
        self.copies = defaultdict(list)  # older copies of each node's data folder
        self.rotten = {}  # damaged sums that only the scrub will find, and their true bytes
        self.revoked, self.suspended, self.gone = [], [], []
        self.lost = {}  # nodes whose disks were destroyed for good, and how many voters there were then
        self.authority = threading.RLock()  # held from the writing of letters until they are published
        self.last_key = self.last_mail = None
        self.restored = self.restoring = False
        self.drawn = defaultdict(int)
        self.first = None  # the first round after the last restore or lossy override
        self.safe = {}  # for each model, the last round that a sound ledger is known to have
        self.refused = set()  # the rounds that were abandoned because key holders refused them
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
            self.abandon_if_histories_differ()
            time.sleep(0.05)
        return now() - began

    def abandon_if_histories_differ(self):
        """Key holders refuse the first round after a restore if its banks name different bases.

        The guide has the odd banks suspended too. These banks seldom name a base, so they need not be.
        """
        for load in self.loads if self.first and self.cluster.holders else ():
            said = re.match(
                r"Round (\d+) .*left banks with different histories", load.status.get("why") or ""
            )
            if said and load.latest < self.first and (load, number := int(said[1])) not in self.refused:
                self.refused.add((load, number))
                self.cluster.note("different-histories", round=number, model=load.model)
                args = "round", "abandon", "--round", number, "--reason", "different histories"
                self.cluster.order("abandon", *args, round=number, model=load.model)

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

    def votes(self):
        """Return how many votes there are, by the node that counts fewest. Some may be of stopped nodes."""
        return min(
            (len(h["ledger_voters"]) for h in self.health().values() if h.get("ledger_voters")), default=0
        )

    def is_whole(self, load, up_to):
        self.rotten = {
            path: data for path, data in self.rotten.items() if path.parent.exists() and read(path) != data
        }
        return (
            not self.rotten
            and set(self.health(load)) == set(self.cluster.nodes)
            and all(h and not h.get("problem") and not h["unfinished"] for h in self.health(load).values())
            and all(r["phase"] == "retired" for r in load.status["rounds"] if r["round"] <= up_to)
            and len(self.voters()) == min(5, len(self.cluster.nodes))
            and len(self.voters(["leader"])) == 1
        )

    def draw(self, rng, kinds, chance=1):
        allowed = [kind for kind in kinds if kind not in self.without]
        if not allowed or not (rng.random() < chance or self.options.only):
            return []
        if kinds[0] in self.DRILLS + self.EDGES:  # a run has time for few of these, so each waits its turn
            allowed = [
                kind for kind in allowed if self.drawn[kind] == min(map(self.drawn.__getitem__, allowed))
            ]
        self.drawn[kind := rng.choice(allowed)] += 1
        return [kind]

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
        self.mark_safe()
        if self.options.only:
            drill = self.draw(rng, self.DRILLS + self.EDGES + self.SLOW)
        else:
            drill = self.draw(rng, self.EDGES, self.options.edges)
            drill = drill or self.draw(rng, self.DRILLS, self.options.drills)
        if drill:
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
        healed = now()
        if self.override_if_asked():
            pending = [*pending, self.load.pool.submit(self.repeat_orders, None)]
        try:
            self.wait_for_rounds("no new round has published")
            self.cluster.note("recovery", seconds=now() - healed)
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
            self.ask_every_node(load)

    def ask_every_node(self, load):
        """A cluster that says it is whole must name its latest round at every node."""
        for node in self.cluster.nodes:
            latest, give_up, code = load.latest, now() + 20, "no answer"
            while code != "ok" and now() < give_up:
                with (
                    contextlib.suppress(OSError, ValueError, http.client.HTTPException),
                    contextlib.closing(self.cluster.connect(node, READER, 5)) as connection,
                ):
                    code = self.cluster.get(connection, load.model, f"/rounds/{latest}/manifest")[0]
                time.sleep(0.1 * (code != "ok"))
            self.cluster.note("served", model=load.model, round=latest, by=node, answer=code)

    def mark_safe(self):
        self.safe = {load.model: load.latest for load in self.loads}

    def skip_rounds(self, rng):
        """Choose a first round above any that has opened. Now and then it is very large."""
        first = max(load.newest for load in self.loads) + rng.randint(5, 20)
        first = max(first, rng.choice([0, 0, 0, 0, 5000, 2**31 - 2, 2**32 - 2, 2**39 + 1, 2**40 - 10**6]))
        if self.options.from_kit:  # `recover` refuses a number that a round could have reached by now
            first = max(load.newest for load in self.loads) + 10**6
        for load in self.loads:
            load.skipped.append((load.newest, first))
        return first

    def override_on(self, nodes, gone, first=None):
        """Stop some nodes, and give each the same override. Without a first round nothing may be lost."""
        if self.options.from_kit:
            self.recover_from_kit(nodes, gone, first)
            return
        self.cluster.kill(*nodes)
        if first:  # or a node that still runs would have the plan wait for those that were just stopped
            self.cluster.permitted(first, self.cluster.out_of_touch())
        for node in nodes:
            answer = self.cluster.override(node, gone, first, current=not first)
            if answer["code"] != "ok":
                raise Stall(f"the override failed: {answer['message']}")

    def start_and_reach(self, nodes):
        """`recover` and `restore` refuse at once while a node does not answer."""

        def answers(node):
            with contextlib.suppress(OSError), contextlib.closing(self.cluster.connect(node, READER, 5)) as c:
                c.connect()
                return True

        self.cluster.start(*nodes)
        give_up = now() + PATIENCE_S
        while not all(map(answers, nodes)) and now() < give_up:
            time.sleep(0.1)

    def recover_from_kit(self, nodes, gone, first):
        self.start_and_reach(nodes)
        args = ["--gone", ",".join(gone)] * bool(gone)
        args += self.cluster.permitted(first) if first else ["--disks-are-current"]
        if self.options.recover_once:
            answer = self.cluster.call("recover", "recover", *args, "--kit", self.cluster.operator)
        else:
            answer = self.cluster.order("recover", "recover", *args)
        if answer["code"] != "ok":
            raise Stall(f"the recovery failed: {answer['message']}")

    def give_up_rounds(self, nodes, gone, first, **fields):
        """Override at some nodes, accepting that the rounds since the last safe one may be lost."""
        self.first, self.restoring = first, True
        self.fault("lossy-override", *gone, last=dict(self.safe), first=first, **fields)
        self.override_on(nodes, gone, first)

    def override_if_asked(self, began=None):
        """Every node runs. If for 15 s they keep asking for an override, the operator gives one."""
        cluster, began, since, missed_since = self.cluster, began or now(), now(), now()
        while self.load.status["start"] < began and now() < began + PATIENCE_S:
            cluster.start(*cluster.everyone())
            advice = {node: cluster.readiness(node)[1] for node in cluster.nodes}
            again = "the same 'sealedsum restore' again"
            if all(again in text and "no answer" not in text for text in advice.values()):
                cluster.note("restore-again", message=advice[cluster.nodes[0]])
                self.restore_again()
            # A node that has not heard from another advises an override only if that one is lost for good.
            asking = [n for n, text in advice.items() if "--first-round" in text and "no answer" not in text]
            since = since if asking else now()
            if now() > since + 15:
                cluster.note("operator", message=advice[asking[0]])
                self.give_up_rounds(asking, [], self.skip_rounds(random), asked=True)
                cluster.start(*asking)
                return True
            missed_since = missed_since if (lost := self.waiting_for_the_lost(advice)) else now()
            if now() > missed_since + 15:
                # A node that waits to hear who is revoked says only later whether rounds are lost.
                if self.go_on_without(*lost):
                    return True
                return "who is revoked" in lost[0] and self.override_if_asked(began)
            time.sleep(0.2)
        return False

    def waiting_for_the_lost(self, advice):
        """If the nodes wait only for some whose disks were destroyed, return what one says, and those."""
        pattern = r"no answer from ([\w, -]+): start what is missing or, if it is lost for good, override"
        named = {node: m[1].split(", ") for node, text in advice.items() if (m := re.search(pattern, text))}
        missing = sorted({name for names in named.values() for name in names})
        if missing and all(name in self.lost and name not in self.cluster.processes for name in missing):
            return advice[min(named)], missing
        return None

    def go_on_without(self, advice, missing):
        """Steps 2 and 3 of the runbook's SealedSumLedgerUnavailable. Return whether rounds were given up."""
        voters = max(self.lost[name] for name in missing)
        self.cluster.note("operator-gone", message=advice, missing=missing, voters=voters)
        if lossy := "--first-round" in advice and "--disks-are-current" not in advice:
            self.cluster.note("operator", message=advice)
            self.give_up_rounds(self.cluster.nodes, missing, self.skip_rounds(random), asked=True)
        else:
            self.override_on(self.cluster.nodes, missing)
        self.cluster.start(*self.cluster.nodes)
        return lossy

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
        elif kind == "cut" and rng.random() < 0.25:  # one link after another
            self.fault("cut-gradual", node := nodes[0])
            with contextlib.ExitStack() as cuts:
                for other in rng.sample(everyone, len(everyone)):
                    cuts.enter_context(cluster.cut([(node, other), (other, node)] * (node != other)))
                    time.sleep(rng.uniform(0, 2.5))
                self.hold(rng)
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
        voters = len(self.voters())
        if kind == "two-disks" and voters == 5:
            nodes, part = rng.sample(self.cluster.nodes, 2), ""
            self.resend(True)
        else:
            nodes, part, kind = self.voters(["voter"])[:2], "ledger", "ledgers"
            nodes = nodes if voters == 5 else nodes[:1]
        with self.cluster.hands_off:
            self.cluster.kill(*nodes)
            how = [
                self.replace_disk(rng, n, rng.choice(["wipe", "rollback", "rollback"]), part) for n in nodes
            ]
        self.fault(kind, *nodes, how=how, voters=voters)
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
        fields = {"deadline": float(args[1].removesuffix("s"))} if args[0] == "--deadline" else {}
        return self.cluster.order("settings", "settings", *args, model=load.model, **fields)["result"]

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
                voters = len(self.voters())
                with self.cluster.hands_off:
                    everyone = not then and rng.random() < 0.4
                    self.cluster.kill(*self.cluster.nodes if everyone else nodes)
                    kinds = ["wipe"] if then else ["wipe", "wipe", "rollback"]
                    how = [self.replace_disk(rng, node, rng.choice(kinds)) for node in nodes]
                self.mark_safe()
                self.fault(
                    "eleven", *nodes, how=how, held=number, banks=inside, full_stop=everyone, voters=voters
                )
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
        """After a full stop one voter is late, and another may have an old disk. The rest may wait."""
        late, old = rng.sample(self.voters(), 2)
        with self.cluster.hands_off:
            self.cluster.kill(*self.cluster.nodes)
            how = self.replace_disk(rng, old, "rollback") if self.copies[old] and rng.random() < 0.6 else None
        self.fault("late-voter", late, old=how and old)
        self.resend(bool(how))  # a piece in its first 10 s may have been on just those two
        self.start_without([late])

    def long_outage(self, rng):
        """All stop while a round has its quorum, and one may lose its disk. The deadline must move."""
        with self.held_round(rng, "20s") as (load, number, banks):
            self.admit(load, banks[:QUORUM])
            node, kind = rng.choice(self.cluster.nodes), rng.choice([None, "wipe", "rollback"])
            with self.cluster.hands_off:
                self.cluster.kill(*self.cluster.nodes)
                self.fault("long-outage", *self.cluster.nodes, held=number)
                if kind:
                    self.fault(self.replace_disk(rng, node, kind), node)
            time.sleep(rng.uniform(16, 24))
            self.wait("the held round has not published", lambda: load.latest >= number)

    def start_without(self, late, seconds=10):
        """Start all but some nodes. If the rest wait, they must say for whom."""
        began, others = now(), [node for node in self.cluster.nodes if node not in late]
        self.cluster.start(*others, *self.cluster.holders)
        time.sleep(seconds)
        while now() < began + seconds + 30:
            answers = [self.cluster.readiness(node) for node in others]
            named = any(re.search(rf"{node}\b", text) for node in late for _, text in answers)
            if (went_on := self.load.status["start"] > began) or named:
                break
            time.sleep(0.5)
        said = sorted({text for _, text in answers})
        self.cluster.note("waiting", late=late, went_on=went_on, named=named, message=" / ".join(said))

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

    def rolling(self, rng):
        """An upgrade as docs/operations.md has it: SIGTERM, start, wait until ready, and on to the next."""
        for node in rng.sample(self.cluster.nodes, len(self.cluster.nodes)):
            self.fault("rolling", node)
            self.terminate(node)
            self.wait(f"{node} is not ready", lambda node=node: self.cluster.readiness(node)[0])

    def terminate(self, node):
        with self.cluster.hands_off:
            self.cluster.note_exits([node])
            if not (process := self.cluster.processes.pop(node, None)):
                return
        while not getattr(process, "last_words", None) and now() < process.since + 10:
            time.sleep(0.01)  # no program can catch SIGTERM before it has begun, which its first line shows
        process.terminate()
        try:
            process.wait(PATIENCE_S)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGQUIT)
            raise Stall(f"{node} does not stop at SIGTERM") from None
        if process.returncode:
            process.logger.join()
            message = "".join(process.last_words[:12])[:1500]
            self.cluster.note("exit", node=node, message=message, status=process.returncode)

    def storm(self, rng, unlucky=None):
        """For 40 s each process fails by itself, links are cut and orders are given, and nothing waits.

        One disk at most is touched, so the cluster may lose nothing, and may not ask for an operator.
        """
        cluster, until = self.cluster, now() + 40
        calm = rng.choice([1.5, 3, 5]) * len(cluster.nodes)

        def rest(rng, most):
            time.sleep(max(0, min(rng.uniform(0, most), until - now())))
            return now() < until

        def strike(rng, node):
            while rest(rng, calm):
                self.fault(kind := rng.choice(["kill", "kill", "pause", "sigterm", "crash-loop"]), node)
                if kind == "pause":
                    cluster.signal(node, signal.SIGSTOP)
                    self.hold(rng)
                    cluster.signal(node, signal.SIGCONT)
                    continue
                self.terminate(node) if kind == "sigterm" else cluster.kill(node)
                if node == unlucky:
                    with cluster.hands_off:
                        if node in cluster.nodes:
                            self.fault(self.replace_disk(rng, node, rng.choice(["wipe", "rollback"])), node)
                if kind == "crash-loop":
                    self.kill_while_starting(rng, node)
                self.restart(rng, [node])
                time.sleep(1)  # a program that has only just begun cannot yet catch SIGTERM

        def cut(rng):
            while rest(rng, calm):
                links = list(itertools.permutations(cluster.nodes, 2))
                pairs = rng.choice(
                    [cluster.apart(self.voters(["leader"])), rng.sample(links, len(links) // 4)]
                )
                self.fault("cut-some")
                with cluster.cut(pairs):
                    self.hold(rng)

        def order(rng):
            kinds = ["abandon", "abandon", "rotate", "renew", "suspend", "backup", "resize", "revoke"]
            while rest(rng, 6):
                self.step(rng.choice(kinds + ["reshape"] * (len(self.loads) > 1)))(rng)

        ordering = self.later(rng, order)
        for job in [self.later(rng, cut), *(self.later(rng, strike, node) for node in cluster.everyone())]:
            job.result()
        self.wait("an order has not finished", ordering.done)
        ordering.result()

    def storm_and_disk(self, rng):
        """The same, and one node comes back with an old or empty disk each time."""
        self.copy_disk(node := rng.choice(self.cluster.nodes))
        self.storm(rng, node)

    def kill_while_starting(self, rng, node):
        for _ in range(rng.randint(2, 6)):
            self.cluster.start(node)
            time.sleep(rng.uniform(0, rng.choice([0.3, 1, 3])))
            self.cluster.kill(node)

    def killed_catching_up(self, rng):
        """A node with an old or empty disk is killed again and again as it catches up. So are others."""
        node = rng.choice(self.cluster.nodes)
        with self.cluster.hands_off:
            self.cluster.kill(node)
            self.fault(self.replace_disk(rng, node, rng.choice(["wipe", "rollback"])), node)
        self.fault("crash-loop", node)
        loop = self.later(rng, self.kill_while_starting, node)
        while not loop.done():
            others = [other for other in self.cluster.nodes if other != node]
            others = rng.sample(others, rng.choice([1, 1, 2, len(others)]))
            time.sleep(rng.uniform(0, 3))
            self.fault("kill", *others)
            self.cluster.kill(*others)
            self.restart(rng, others)
        loop.result()

    def long_absence(self, rng):
        """A node is paused or cut off for up to a minute, and the rest may restart just as it comes back."""
        cluster, node = self.cluster, rng.choice(self.cluster.nodes + self.voters(["leader"]) * 3)
        self.fault(kind := rng.choice(["pause", "cut-both"]), node, long=True)
        with cluster.cut(cluster.apart([node]) if kind != "pause" else []):
            if kind == "pause":
                cluster.signal(node, signal.SIGSTOP)
            until = now() + rng.uniform(25, 65)
            while now() < until:
                self.step(rng.choice(["abandon", "rotate", "renew", "suspend"]))(rng)
                time.sleep(rng.uniform(3, 12))
            if others := [other for other in cluster.nodes if other != node and rng.random() < 0.6]:
                self.fault("kill", *others)
                cluster.kill(*others)
            cluster.signal(node, signal.SIGCONT)
        self.restart(rng, others)

    def few_files(self, rng):
        """For some seconds, processes can open hardly any more files. A failed read is no lost file."""
        everyone = self.cluster.everyone()
        nodes = rng.sample(everyone, rng.choice([1, 1, 2, len(everyone)]))
        self.fault("few-files", *nodes)
        order = self.later(rng, self.step(rng.choice(["abandon", "rotate", "renew", "suspend", "backup"])))
        usual, until = resource.getrlimit(resource.RLIMIT_NOFILE)[1], now() + rng.uniform(3, 12)
        while True:
            over = now() > until
            for process in filter(None, map(self.cluster.processes.get, nodes)):
                with contextlib.suppress(OSError):
                    if process.poll() is None:
                        used = len(list(Path(f"/proc/{process.pid}/fd").iterdir()))
                        most = usual if over or rng.random() < 0.3 else max(0, used + rng.randint(-20, 3))
                        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (most, usual))
            if over:
                break
            time.sleep(rng.uniform(0.02, 0.6))
        self.wait("an order has not finished", order.done)
        order.result()

    def failing_calls(self, rng):
        """For some seconds, every few calls of one process to its disk fail with EIO. This needs strace."""
        node = rng.choice(self.cluster.everyone() + self.voters(["leader"]))
        calls = rng.choice([
            "openat", "pread64", "newfstatat,fstat", "getdents64", "renameat,renameat2,linkat", "fsync",
            "unlinkat", "mkdirat", "openat,pread64,newfstatat,getdents64", "pwrite64,fdatasync",
        ])  # fmt: skip
        every = rng.choice([1, 2, 3, 7, 20])
        self.fault("failing-calls", node, calls=calls, every=every)
        if rng.random() < 0.4:  # so that the calls of its start fail too
            self.cluster.kill(node)
        self.cluster.start(node)
        order = self.later(rng, self.step(rng.choice(["abandon", "rotate", "renew", "suspend", "backup"])))
        command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(self.cluster.processes[node].pid)]
        command += ["-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO:when={every}+{every}"]
        with subprocess.Popen(command) as tracer:
            time.sleep(rng.uniform(2, 8))
            tracer.terminate()
        self.wait("an order has not finished", order.done)
        order.result()

    def wrong_clock(self, rng):
        """One node's clock jumps about, within the certificates' validity, while others fail."""
        node = rng.choice(self.cluster.nodes + self.voters(["leader"]) * 2)
        for seconds in rng.sample([-3000, -60, -2, 2, 60, 20_000], 3):
            self.wait(f"{node} is not ready", lambda: self.cluster.readiness(node)[0])
            self.fault("wrong-clock", node, seconds=seconds)
            self.cluster.set_clock(node, seconds)
            self.degraded([])
            self.process_fault(rng)
        self.wait(f"{node} is not ready", lambda: self.cluster.readiness(node)[0])
        self.cluster.set_clock(node, 0)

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

    # Edges: the faults behind known bugs. Some cannot be survived. The cluster may then stop, but it
    # must give no wrong answer.

    @contextlib.contextmanager
    def stopped(self, nodes):
        """Rounds go on without some nodes, for long enough that their votes move."""
        self.fault("kill", *nodes)
        self.cluster.kill(*nodes)
        self.resend(len(nodes) > 1)  # a piece in its first 10 s may be on just two of them
        time.sleep(5)
        self.degraded(nodes)
        yield

    def old_disks(self, rng):
        """Some voters fall behind. After a full stop several disks are old or empty, and the sound late."""
        cluster, most = self.cluster, len(self.voters()) // 2
        if rng.random() < 0.5:  # the old disks date from a time with other voters
            with self.stopped(away := rng.sample(self.voters(), rng.randint(1, most))):
                for node in set(cluster.nodes) - set(away):
                    self.copy_disk(node)
            self.wait_until_whole()
        if behind := rng.sample(self.voters(), rng.randint(0, most)):
            with self.stopped(behind):
                pass
        with self.idle(self.loads, behind):
            time.sleep(3)
            others = [node for node in self.voters() if node not in behind]
            self.mark_safe()
            voters = self.votes()
            cluster.kill(*cluster.nodes)
        rng.shuffle(others)
        count = min(len(others) - 1, rng.choice([2, 2, 3]))
        bad, late = others[:count], others[count:][: 2 if cluster.size <= 5 else 1]
        # Only one loses its files too, since a round may have published from just two replicas.
        kinds = [(rng.choice(["wipe", "rollback", "rollback"]), "ledger" * (i > 0)) for i in range(count)]
        kinds = kinds if behind else [(kind, "ledger" * (i > 1)) for i, (kind, _) in enumerate(kinds)]
        how = [self.replace_disk(rng, node, *kind) for node, kind in zip(bad, kinds, strict=True)]
        self.fault("old-disks", *bad, how=how, behind=behind, late=late, voters=voters)
        self.resend(True)
        self.start_without(late)

    def needless_override(self, rng):
        """An override names voters that are running. Later that node falls behind, and then starts alone."""
        cluster = self.cluster
        node, *others = rng.sample(self.voters(), len(self.voters()))
        gone = rng.choice([others, others, others[:1]])
        first = rng.choice([None, max(load.newest for load in self.loads) + 1000])
        self.fault("needless-override", node, gone=gone, unused=first)
        if first:
            cluster.permitted(first, cluster.out_of_touch())
        cluster.override(node, gone, first)
        self.wait_for_rounds("no round has published since a needless override")
        self.wait_until_whole()
        with self.stopped([node]):
            cluster.kill(*cluster.nodes)
        self.start_without(gone)

    def lossy_override(self, rng):
        """A minority falls behind, and then goes on alone. The rest come back with their newer disks."""
        cluster = self.cluster
        self.wait_for_rounds("no round has published")  # so that every voter has the safe rounds
        left = rng.sample(self.voters(), rng.randint(1, len(self.voters()) // 2))
        gone = [node for node in cluster.nodes if node not in left]
        if rng.random() < 0.8:
            with self.stopped(left):
                pass
        with self.authority:
            cluster.kill(*cluster.nodes)
            began = now()
            self.give_up_rounds(left, gone, self.skip_rounds(rng))
        cluster.start(*left)
        while self.load.status["start"] < began:
            if now() > began + PATIENCE_S:
                raise Stall(f"the override has no effect: {[cluster.readiness(node)[1] for node in left]}")
            time.sleep(0.2)
        if rng.random() < 0.4:
            self.fault("kill", *left)
            cluster.kill(*left)
            cluster.start(*left)
        self.restart(rng, gone)
        self.repeat_orders(rng)

    def revoked_runs(self, rng):
        """A voter is revoked behind a cut link, and keeps running while the others restart."""
        cluster = self.cluster
        self.make_room()
        node = rng.choice(self.voters())
        self.fault("revoked-runs", node)
        with cluster.cut(cluster.apart([node])):
            self.revoke_node(node)
            cluster.strays.append(node)
            cluster.nodes = [other for other in cluster.nodes if other != node]
            self.wait_for_rounds("no round has published since the revocation")
            self.wait_for_vote_to_move(node)
            with cluster.hands_off:
                cluster.kill(*cluster.nodes)
                self.fault(
                    self.replace_disk(
                        rng, old := rng.choice(cluster.nodes), rng.choice(["wipe", "rollback"])
                    ),
                    old,
                )
            self.resend(True)
        cluster.start(node, old)
        time.sleep(rng.uniform(2, 8))
        self.cluster.start(*cluster.nodes)
        if self.override_if_asked():
            self.repeat_orders(rng)
        self.wait_for_rounds("no round has published since the restart")
        self.see_off(node)

    def see_off(self, node):
        """A revoked node must stop by itself."""
        give_up, process = now() + 60, self.cluster.processes.get(node)
        while process and process.poll() is None and now() < give_up:
            time.sleep(0.2)
        runs = bool(process) and process.poll() is None
        self.cluster.note(
            "advice", node=node, runs=runs, message=self.health().get(node, {}).get("problem", "")
        )
        self.cluster.strays.remove(node)
        self.drain(node)

    def make_room(self):
        """Add a node, unless one can be spared."""
        if len(self.cluster.nodes) <= self.cluster.size:
            self.add_node()
            self.wait_until_whole()

    def revoke_node(self, node):
        self.gone += [node] * (node not in self.gone)
        self.cluster.order("revoke-node", "revoke", "--node", node, "--wait", "1s", node=node)

    def wait_for_vote_to_move(self, node):
        """Restarts that leave no majority while a dead node has a vote need an operator, by design."""
        self.wait(
            f"{node} still votes",
            lambda: all(
                node not in health.get("ledger_voters", [])
                for name, health in self.health().items()
                if name != node
            ),
        )

    def two_old_disks(self, rng):
        """Three voters of five publish rounds. Two come back with old disks, and the third is 30 s late."""
        late, *old, first_away, second_away = rng.sample(self.voters(), 5)
        copies = [self.copy_disk(node) for node in old]
        self.wait_until_whole()
        self.cluster.kill(first_away, second_away)
        self.resend(True)
        self.degraded([first_away, second_away])
        with self.idle(self.loads, [first_away, second_away]):  # so that no update is in its first 10 s
            time.sleep(10)
            self.mark_safe()
            voters = self.votes()
            self.cluster.kill(*self.cluster.nodes)
        for node, source in zip(old, copies, strict=True):
            self.replace_disk(rng, node, "rollback", source=source)
        self.fault("two-old-disks", *old, late=late, voters=voters)
        self.start_without([late], 30)

    def disk_from_before_restore(self, rng):
        """After a restore and a full stop, one node comes back with a disk from before the restore."""
        for _ in range(3):  # a cluster of any age has had elections
            self.fault("kill", node := self.voters(["leader"])[0])
            self.cluster.kill(node)
            self.wait_for_rounds("no round has published")
            self.wait_until_whole()
        self.backup(rng)
        old = self.copy_disk(node)
        self.copies[node].pop()
        self.restore(rng)(rng)
        self.wait_for_rounds("no round has published since the restore")
        self.wait_until_whole()
        with self.idle(self.loads):
            self.cluster.kill(*self.cluster.nodes)
        self.drop_copies(node)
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
                voters = self.votes()
                self.cluster.kill(*nodes)
                how = [self.replace_disk(rng, node, "wipe") for node in nodes]
                self.fault("lost-result", *nodes, how=how, voters=voters)
        self.cluster.start(*self.cluster.nodes)
        if self.override_if_asked():
            self.repeat_orders(rng)
        self.settings(self.load, "--replace-after", REPLACE_AFTER)

    def rot_in_turn(self, rng):
        """The leader's log rots in each of three rounds, so one voter may not yet have mended its own."""
        struck, voters = [], self.votes()
        for _ in range(3):
            node, latest, began = (self.voters(["leader"]) or self.voters())[0], self.load.latest, now()
            with self.cluster.hands_off:
                self.cluster.kill(node)
                self.damage(rng, node, rng.choice(["wal", "wal", "db"]), running=False)
                self.cluster.start(node)
            struck += [node] * (node not in struck)
            while self.load.status["start"] < began or self.load.latest == latest:
                if now() > began + 20:
                    break
                time.sleep(0.05)
            else:
                continue
            break  # the cluster may rightly wait for an operator by now
        self.fault("rot-in-turn", *struck, voters=voters)

    def new_authorities(self, rng):
        """The five steps of docs/credentials.md that replace the certificate authorities."""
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
        if len(self.revoked) >= 2:  # the rest must make a quorum
            return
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
                voters = len(self.voters())
                self.cluster.kill(*nodes)
                how = [self.replace_disk(rng, node, "wipe") for node in nodes]
                self.mark_safe()
                self.fault("eleven-expired", *nodes, how=how, voters=voters)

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
        self.make_room()
        node = rng.choice(self.cluster.nodes)
        self.fault("revoked-restart", node)
        self.cluster.kill(node)
        self.revoke_node(node)
        self.cluster.strays.append(node)
        self.cluster.nodes = [other for other in self.cluster.nodes if other != node]
        self.cluster.start(node)
        self.see_off(node)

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
        answer = self.cluster.order("drain", "node", "drain", "--yes", node, again=["bad_request"], node=node)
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
            self.revoke_node(node)
        self.lost[node] = 5 if len(self.cluster.nodes) >= 5 else 3
        self.forget(node)
        self.wait_for_vote_to_move(node)
        return lambda _: self.drain(node)

    def lost_before_drain(self, rng):
        """A node is lost for good, and all the others restart before it has been drained."""
        self.make_room()
        node = rng.choice(self.cluster.nodes)
        self.fault("lose-node", node)
        self.lost[node] = 5 if len(self.cluster.nodes) >= 5 else 3
        self.forget(node)
        self.wait_for_vote_to_move(node)
        self.wait("too few voters", lambda: len(self.voters()) == self.lost[node])
        self.fault("kill", *self.cluster.nodes)
        self.cluster.kill(*self.cluster.nodes)
        if self.override_if_asked():
            self.repeat_orders(rng)
        self.drain(node)

    def override(self, rng):
        """Everything stops, and a minority of the voters stays away. So no ledger entry may be lost."""
        voters = self.voters()
        missing = rng.sample(voters, rng.randint(1, len(voters) // 2))
        present = [node for node in self.cluster.nodes if node not in missing]
        self.fault("override", *missing)
        self.cluster.kill(*self.cluster.nodes)
        self.override_on(present, missing)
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
            cluster.call("backup", *args, keep=gist_of_order, kill_after=rng.uniform(0.02, 0.3), model=FIRST)
        with self.authority:
            cluster.kill(*cluster.nodes)
            folders = {model: backup / "models" / model for model in cluster.models} | {FIRST: backup}
            last = {
                m: json.loads((folder / "index.json").read_text())["last"] for m, folder in folders.items()
            }
            if self.options.from_kit:
                self.restore_from_kit(backup, last)
                return self.repeat_orders
            self.first = first = self.skip_rounds(rng)
            self.fault("restore", *cluster.nodes, last=last, first=first)
            if len(cluster.named) == cluster.size and not self.restored and rng.random() < 0.5:
                for node in cluster.nodes:  # the founders' kits will do
                    shutil.rmtree(cluster.data(node))
            else:
                shutil.rmtree(cluster.kits / "nodes")
                cluster.deal("--refound")
            self.restored = self.restoring = True
            cluster.must(
                "dev", "restore", "--dir", cluster.kits, "--first-round", first, backup, *cluster.nodes
            )
            cluster.hand_out_addresses()
            cluster.start(*cluster.nodes)
        return self.repeat_orders

    def restore_again(self):
        """The nodes say that too few of them could unpack the backup."""
        cluster, backup = self.cluster, self.folder / "backup"
        if self.options.from_kit:
            cluster.order("kit-restore", "restore", backup, "--confirmation", self.folder / "confirmation")
            return
        with cluster.hands_off:
            cluster.kill(*cluster.nodes)
            for node in cluster.nodes:
                shutil.rmtree(cluster.data(node))
            args = "--dir", cluster.kits, "--first-round", self.first, backup, *cluster.nodes
            cluster.must("dev", "restore", *args)
            cluster.start(*cluster.nodes)

    def restore_from_kit(self, backup, last):
        """The three commands of docs/administration.md. Rounds resume before the script repeats any order."""
        cluster, plan, confirmation = self.cluster, self.folder / "plan", self.folder / "confirmation"

        def restore(*args):
            if (answer := cluster.order("kit-restore", "restore", backup, *args))["code"] != "ok":
                raise Stall(f"restore {args[0]} failed: {answer['message']}")

        for path in plan, confirmation:
            path.unlink(missing_ok=True)
        for node in cluster.nodes:
            shutil.rmtree(cluster.data(node))
        self.restored = self.restoring = True
        self.start_and_reach(cluster.nodes)
        restore("--out", plan)
        args = "--authority", cluster.authority, "--plan", plan, "--out", confirmation
        cluster.must("key", "confirm", *args)
        self.first = json.loads(confirmation.read_text())["first_round"]
        for load in self.loads:
            load.skipped.append((load.newest, self.first))
        self.fault("restore", *cluster.nodes, last=last, first=self.first)
        restore("--confirmation", confirmation)

    def repeat_orders(self, _):
        """Step 6 of a restore in docs/administration.md."""
        cluster = self.cluster
        with self.authority:
            # An operator who forgets the revocations must get the same result.
            if self.revoked and random.Random(f"{self.options.seed} {self.first}").random() < 0.6:
                self.fault("forgotten-revocation", *self.revoked)
            else:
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
                cluster.order("resume", "round", "resume", "--first-round", self.first, model=load.model)
            self.settings(self.load, "--replace-after", REPLACE_AFTER)

    # The end.

    def export(self):
        """Read every manifest and order, have the export audited, and search the nodes for the keys."""
        cluster = self.cluster
        for load in self.loads:
            for number in sorted(set(load.published))[-RETAINED:]:
                code = load.fetch(cluster.kit(READER), "last", number, retry="20s")["code"]
                cluster.note("served", model=load.model, round=number, by="the cluster", answer=code)
        for model in cluster.models:
            folder, began = self.folder / f"export-{model}", now()
            if cluster.order("export", "export", "--out", folder, model=model)["code"] == "ok":
                self.audit_folder(folder, model=model)
                # An export that was killed may have left a temporary file, whose name has a suffix.
                files = [path for path in folder.glob("manifests/*") if not path.suffix]
                manifests = [parse_manifest(path.read_bytes()) for path in files]
                manifests.sort(key=lambda m: m["round"])
                cluster.note("archive", manifests=manifests, began=began, model=model)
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
            # Unlike rglob, walk bears with a folder that the node deletes meanwhile.
            files = [Path(at, name) for at, _, names in os.walk(cluster.kit(node)) for name in names]
            files = [path for path in [*files, self.folder / f"{node}.log"] if path.is_file()]
            parts = itertools.chain(map(read, files), memory_of(cluster.processes[node].pid))
            cluster.note("search", node=node, found=any(s in part for part in parts for s in secrets))


def memory_of(pid):
    with contextlib.suppress(OSError), Path(f"/proc/{pid}/mem").open("rb", buffering=0) as memory:
        for low, high in re.findall(r"^(\w+)-(\w+) rw-p", Path(f"/proc/{pid}/maps").read_text(), re.M):
            memory.seek(int(low, 16))
            yield memory.read(min(int(high, 16) - int(low, 16), 1 << 28))
