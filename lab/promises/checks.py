"""The checks of a record, and the check of those checks."""

import copy
import itertools
import re
from collections import Counter, defaultdict

from checks_of_time import after_the_call, calls_end, counted, exported, lies_about_time, newest_in_order
from common import (
    BANKS,
    CARDS,
    COUNTS,
    DEADLINE_S,
    FIRST,
    PARAMETERS,
    PERHAPS,
    QUORUM,
    RETAINED,
    TOLERANCE,
    brief_manifest,
    highest_by,
    largest_error,
    values,
)

# The checks. Each takes a History, and yields a pair for each case to which it applies: whether the promise
# held, and what to say if not. The first line of each names the promises, by their ids in promises.md.


SEVERAL_DISKS = (
    "two-disks",
    "ledgers",
    "eleven",
    "eleven-expired",
    "old-disks",
    "two-old-disks",
    "lost-result",
    "rot-in-turn",
)


class History:
    """What happened to one model, and to the cluster."""

    def __init__(self, events, model=FIRST):
        events = [event for event in events if event.get("model", event.get("of", model)) == model]
        self.model, self.by_op = model, defaultdict(list)
        for event in sorted(events, key=lambda event: event["end"]):
            self.by_op[event["op"]].append(event)
        self.events, self.submits, self.fetches = events, self.by_op["submit"], self.by_op["fetch"]
        self.reads, self.probes = self.done("fetch"), self.by_op["probe"]
        self.served = [e | {"code": e["answer"]} for e in self.by_op["served"]]
        self.archive = [m for event in self.by_op["archive"] for m in event["manifests"]]
        self.digests = {m["round"]: m["digests"] for m in self.archive}
        self.manifests = {m["round"]: m for m in self.archive + [e["manifest"] for e in self.reads]}
        self.restores = [e for e in self.by_op["fault"] if e["kind"] in ("restore", "lossy-override")]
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
        self.opened_by = highest_by([(e["end"], e.get("open", 0)) for e in self.done("status")])
        self.last = max((number for _, number in self.sightings), default=0)
        self.expulsions = list(self.find_expulsions())

    def done(self, op):
        return [event for event in self.by_op[op] if event["code"] == "ok"]

    def lost(self, number, by=float("inf")):
        """Whether a restore or a lossy override may have cut the round out by then."""
        return any(r["last"][self.model] < number < r["first"] and r["start"] <= by for r in self.restores)

    def restored_between(self, start, end):
        return any(start <= r["start"] <= end for r in self.restores)

    def given_up(self, number, by):
        orders = (e for e in self.by_op["abandon"] if e["round"] == number and e["start"] <= by)
        ordered = any(e["code"] in {"ok", *PERHAPS} for e in orders)
        return self.lost(number, by) or ordered or self.exposed(number, by)

    def exposed(self, number, by):
        """Whether the round was open when a key that a revoked bank holds was replaced."""
        return any(start <= by and after < number <= newest for start, after, newest in self.expulsions)

    def find_expulsions(self):
        def follows_a_new_key(revocation):
            """Alone, a revocation costs no round. Another model's next round is not printed."""
            published = self.published_by(revocation["start"]) if self.model == FIRST else 0
            keys = (o for o in self.by_op["rotate"] if o["start"] < revocation["end"])
            return any(o.get("next_round", float("inf")) > published + 1 for o in keys)

        for order in [*self.by_op["rotate"], *filter(follows_a_new_key, self.by_op["revoke"])]:
            replaced = max((o["start"] for o in self.done("rotate") if o["end"] < order["start"]), default=0)
            if any(replaced < o["end"] and o["start"] < order["end"] for o in self.by_op["revoke"]):
                later = (e["newest"] for e in self.done("status") if e["start"] > order["end"])
                yield order["start"], self.published_by(order["start"]), next(later, float("inf"))

    def could_publish(self, after, before, by):
        """Count the rounds between two that published, or that nobody had given up by then."""
        numbers, number = 0, after + 1
        while number < before and numbers < 10 * RETAINED:
            numbers += number in self.manifests or not self.given_up(number, by)
            gaps = [r["first"] for r in self.restores if r["last"][self.model] < number and r["start"] <= by]
            ends = [n for n in [*gaps, *self.manifests] if n > number] if self.lost(number, by) else []
            number = min(ends, default=number + 1)
        return numbers

    def entry(self, number, bank):
        banks = self.manifests.get(number, {}).get("banks", [])
        return next(({"round": number, **b} for b in banks if b["bank"] == bank), None)

    def may_be_shut_out(self, submit):
        def given(op):
            return [o for o in self.by_op[op] if o["bank"] == submit["bank"] and o["start"] < submit["end"]]

        def lifted(suspension):
            return any(
                o["code"] == "ok" and suspension["end"] < o["start"] and o["end"] < submit["start"]
                and o["next_round"] <= submit["round"]
                and not self.restored_between(o["start"], submit["end"])
                for o in given("enrol")
            )  # fmt: skip

        return bool(given("revoke")) or not all(map(lifted, given("suspend")))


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
        if number in h.manifests:  # only an export has the digests, which `exported` compares
            entry = {field: receipt[field] for field in ("round", "bank", "weight")}
            yield h.entry(number, bank) == entry, f"round {number} lacks {receipt}"


def was_revoked_in_the_call(h, e):
    """A bank that is shut out after its commit cannot learn the outcome, and must be told so."""
    return "may still count" in e.get("message", "") and any(
        o["bank"] == e["bank"] and o["start"] < e["end"] and e["start"] < o["end"] for o in h.by_op["revoke"]
    )


def only_receipts_count(h):
    """C2"""
    maybe = {"ok", "duplicate", *PERHAPS}
    open_ended = [e for e in h.submits if e["code"] in maybe or was_revoked_in_the_call(h, e)]
    tried = {(e["round"], e["bank"], e["weight"]) for e in open_ended if not e["bad"]}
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
    orders = [o for o in h.by_op["settings"] if "deadline" in o]
    longer = [  # the rounds that surely opened under a deadline
        (o["next_round"], h.opened_by(following["start"]), o["deadline"])
        for o, following in itertools.pairwise(orders)
        if o["code"] == "ok" and not h.restored_between(o["start"], following["start"])
    ]
    for m in h.archive:
        number = m["round"]
        excused = {
            o["bank"] for o in h.by_op["revoke"] + h.by_op["suspend"] if h.published_by(o["start"]) < number
        }
        seconds = max([DEADLINE_S, *(s for first, last, s in longer if first <= number <= last)])
        for outage in h.by_op["outage"]:
            began, length = outage["since"] - m.get("opened_ms", 0) / 1000, outage["utc"] - outage["since"]
            if length > 15 and 0 <= began < seconds - 1:
                seconds += length
        if set(BANKS) - excused - set(m["digests"]):
            yield m["open_ms"] >= 1000 * seconds - 1, f"round {number} closed after {m['open_ms']} ms"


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
        after = any(r["start"] < e["end"] and seen < r["first"] for r in h.restores)
        when = (
            "after a restore or an override, " * after + "no round" * (got == 0) + f"round {got}" * (got > 0)
        )
        yield got >= seen, f"{e['op']} gave, {when} as the latest after {seen} was seen"
    for e in h.done("status"):
        if "latest" not in e:  # only until a round has published after a restore or a lossy override
            seen = h.published_by(e["start"])
            excused = any(r["start"] < e["end"] and seen < r["first"] for r in h.restores)
            yield excused, f"the status names no latest round after {seen} was seen"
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


def closed_for_good(h):
    """Q3 Q7"""
    began, closed = {}, {}
    for e in h.submits:
        key = e["round"], e["bank"]
        began[key] = min(e["start"], began.get(key, e["start"]))
        if e["code"] == "round_closed":
            closed.setdefault(e["round"], e["end"])
        if e["code"] == "round_not_open" and not h.lost(e["round"], e["end"]):
            yield e["round"] > h.opened_by(e["start"]), f"round {e['round']} was open, and then not yet open"
    for (number, bank), start in began.items():
        if start > closed.get(number, start) and not h.lost(number):
            inside = h.entry(number, bank) or h.receipts.get((number, bank))
            yield not inside, f"{bank} got into round {number} after another was told that it had closed"
    told = h.done("abandon") + [e for e in h.fetches + h.probes if e["code"] == "abandoned"]
    since = {e["round"]: e["end"] for e in sorted(told, key=lambda e: -e["end"]) if not h.lost(e["round"])}
    for number in since:
        yield number not in h.manifests, f"round {number} was called abandoned, and published"
    for e in h.submits + h.fetches + h.probes:
        judged_elsewhere = e.get("bad") or e.get("what") == "secret" or e["code"] in {"forbidden", *PERHAPS}
        if e["start"] > since.get(e["round"], e["start"]) and not judged_elsewhere:
            yield (
                e["code"] == ("round_closed" if e["op"] == "submit" else "abandoned"),
                f"a {e['op']} of the abandoned round {e['round']} got {e['code']}: {said(e)}",
            )


def rightly_inside(h):
    """A4 A6 A16 Q8"""
    # A call that was killed or timed out shows no receipt, so only the manifest can tell that it got in.
    attempts = defaultdict(list)
    for e in h.submits:
        if e["code"] in {"ok", "duplicate", *PERHAPS} and not e["bad"]:
            attempts[e["round"], e["bank"], e["weight"]].append(e)
    roster = sorted(h.done("suspend") + h.done("enrol"), key=lambda o: o["end"])

    def allowed(e):
        revoked = any(o["bank"] == e["bank"] and o["end"] < e["start"] for o in h.done("revoke"))
        orders = [o["op"] for o in roster if o["bank"] == e["bank"] and o["next_round"] <= e["round"]]
        between = [n for n in h.manifests if e["after"] is not None and e["after"] < n < e["round"]]
        return not revoked and orders[-1:] != ["suspend"] and all(h.lost(n, e["end"]) for n in between)

    for number, m in h.manifests.items():
        for b in m["banks"]:
            if tries := attempts[number, b["bank"], b["weight"]]:
                yield any(map(allowed, tries)), f"round {number} has {b}, which was shut out or stale"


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
        if e["after"] is not None and e["code"] == "ok":
            missed = [n for n in h.manifests if e["after"] < n < e["round"] and not h.lost(n, e["end"])]
            yield (
                not missed,
                f"an update after round {e['after']} got into round {e['round']}, despite {missed}",
            )
        elif e["code"] == "stale":
            told = [f["round"] for f in h.fetches if (f["who"], f["code"]) == (e["who"], "abandoned")]
            afters = [s["after"] for s in h.submits if (s["who"], s["round"]) == (e["who"], e["round"])]
            since = min(number for number in [*afters, *told, e["round"]] if number is not None)
            yield (
                h.could_publish(since, e["round"], e["end"]) > 0,
                f"{e['who']} got stale for round {e['round']}: {said(e)}",
            )


def abandoned(h):
    """Q7"""
    for e in h.done("abandon"):
        never = e["round"] not in h.manifests or h.lost(e["round"], e["end"])
        yield never, f"round {e['round']} was abandoned, and published"
    for e in h.fetches + h.probes + h.served + h.by_op["audit"]:
        if e["code"] == "abandoned":
            yield h.given_up(e["round"], e["end"]), f"round {e['round']} is abandoned, by nobody"


def retained(h):
    """R5"""
    for e in h.fetches + h.probes + h.served + h.by_op["audit"]:
        if e["code"] == "expired" and e["round"]:
            newest = max(h.receipted_by(e["end"]), h.published_by(e["end"])) + 1
            newer = h.could_publish(e["round"], newest + 1, e["end"])
            yield newer >= RETAINED, f"round {e['round']} expired too soon"


def served(h):
    """F3 R5 S4"""
    for e in h.by_op["served"]:  # other checks judge the two refusals
        yield (
            e["answer"] in ("ok", "expired", "abandoned"),
            f"{e['by']} does not serve round {e['round']}: {e['answer']}",
        )


def gap(h):
    """A9"""
    for r in (r for r in h.restores if r["kind"] == "restore"):
        for e in h.reads + h.done("probe"):
            if e["start"] > r["start"] and r["last"][h.model] < e["round"] < r["first"]:
                yield False, f"round {e['round']} was lost in a restore, and has come back"
        yield True, ""


def expelled(h):
    """A5"""
    for order in h.done("revoke-node"):
        # The round that was open may have the node's voucher. Another model's next round is not printed.
        begun = max(
            (e["round"] for e in h.submits if e["start"] < order["end"] and "receipt" in e), default=0
        )
        first = order["next_round"] if h.model == FIRST and "next_round" in order else begun + 2
        for m in (m for m in h.archive if m["round"] >= first):
            yield order["node"] not in m["vouchers"], f"the revoked {order['node']} vouches for {m['round']}"


def shut_out(h):
    """A4 A6"""
    roster = sorted(h.done("suspend") + h.done("enrol"), key=lambda o: o["end"])
    for e in h.submits:
        orders = [o for o in h.done("revoke") if o["bank"] == e["bank"] and o["end"] < e["start"]]
        if orders:
            yield e["code"] != "ok", f"{e['bank']} got a receipt for round {e['round']} after its revocation"
        orders = [o for o in roster if o["bank"] == e["bank"] and o["next_round"] <= e["round"]]
        if orders and orders[-1]["op"] == "suspend":
            yield e["code"] != "ok", f"{e['bank']} got a receipt for round {e['round']} while suspended"
        if e["code"] == "forbidden":
            yield h.may_be_shut_out(e), f"{e['bank']} is forbidden: {said(e)}"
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
        known |= (e["op"], e["code"]) == ("submit", "wrong_key") and h.exposed(e["round"], e["end"])
        yield known, f"{e['op']} of round {e.get('round')} by {e.get('who')} answered {e['code']}: {said(e)}"


# etcd's words for a write that failed. It also halts if it cannot open or list what it wants to read.
LEDGER_NOT_WRITTEN = re.compile(
    "the ledger failed.*failed to "
    "(save |sync |fsync |commit tx|rename tmp database|purge .*error:(remove|unlinkat) )"
)


def stays_up(h):
    """F11"""
    for e in h.by_op["exit"] if h.model == FIRST else ():
        began = max((p["start"] for p in h.by_op["episode"] if p["start"] < e["start"]), default=0)
        faults = [f for f in h.by_op["fault"] if began < f["start"] < e["start"] and e["node"] in f["nodes"]]
        ledger = any(
            f["kind"] == "full" or (f["kind"].endswith(("-db", "-wal")) and f["running"]) for f in faults
        )
        ledger |= bool(LEDGER_NOT_WRITTEN.search(e["message"])) and any(
            f["kind"] in ("few-files", "failing-calls") for f in faults
        )
        ledger &= e["node"].startswith("node")  # a key holder has none
        orders = h.by_op["revoke-node"] + h.by_op["drain"]
        revoked = re.search("revoked|removed", e["message"]) and any(o["node"] == e["node"] for o in orders)
        since = max(began, e.get("since", e["start"]))  # only a process that ran through it is excused
        overridden = "gone back in time" in e["message"] and any(
            r["kind"] == "lossy-override" and since < r["start"] < e["start"] for r in h.restores
        )
        spoke = e.get("status", 1) > 0  # nothing excuses an end by a signal, or one that claims success
        yield (
            spoke and (ledger or bool(revoked) or overridden),
            f"{e['node']} stopped by itself, with status {e.get('status')}: {e['message']}",
        )
    for e in h.by_op["panic"] if h.model == FIRST else ():
        yield False, f"a request made {e['node']} panic: {e['message']}"


def advised(h):
    """V3 A5"""
    for e in h.by_op["advice"] if h.model == FIRST else ():
        yield "override" not in e["message"], f"for the revoked {e['node']} the status says: {e['message']}"
        yield not e["runs"], f"the revoked {e['node']} does not stop"
    for e in h.by_op["waiting"] if h.model == FIRST else ():
        yield e["went_on"] or e["named"], f"the cluster waits for {e['late']}, and says: {e['message']}"


def last_fetched(h, submit):
    before = [f for f in h.reads if f["who"] == submit["who"] and f["end"] < submit["start"]]
    return max((f["manifest"]["round"] for f in before), default=0)


def unattended(h):
    """F3 F8 S2 S3"""
    for e in h.by_op["different-histories"]:
        sent = [s for s in h.submits if s["round"] == e["round"] and s["start"] < e["start"]]
        bases = {last_fetched(h, s) if s["after"] is None else s["after"] for s in sent}
        is_named = any(s["after"] is not None for s in sent)
        differ = is_named and len(bases) > 1 and any(h.lost(base, e["start"]) for base in bases)
        yield differ, f"key holders refused round {e['round']}, whose banks trained from {sorted(bases)}"
    for episode, end in itertools.pairwise([*h.by_op["episode"], {"start": float("inf")}]):
        faults, calls, for_the_lost, restores = (
            [e for e in h.by_op[op] if episode["start"] < e["start"] < end["start"]]
            for op in ("fault", "operator", "operator-gone", "restore-again")
        )
        if restores and h.model == FIRST:
            kinds = {f["kind"] for f in faults}
            yield len(restores) == 1 and {"restore", "full"} <= kinds, f"after {kinds}: {said(restores[-1])}"
        if len(for_the_lost) > 2 and h.model == FIRST:  # the runbook has the command given twice at most
            yield False, f"{len(for_the_lost)} overrides were needed: {said(for_the_lost[-1])}"
        if calls and h.model == FIRST:
            # An operator is the price of safety only where the lost disks may have been a majority.
            several = [f for f in faults if f["kind"] in SEVERAL_DISKS and len(f["nodes"]) > 1]
            excused = any(f["voters"] < 5 or len(f["nodes"]) > 2 for f in several)
            yield excused, f"after {[f['kind'] for f in faults]} an operator was needed: {said(calls[0])}"
        elif h.model == FIRST:
            yield True, ""
    for e in h.by_op["operator-gone"] if h.model == FIRST else ():
        # Only fewer than five voters may wait for a node without a vote, until it is drained or revoked.
        known = {o["node"] for o in h.done("drain") + h.done("revoke-node") if o["end"] < e["start"]}
        yield e["voters"] < 5 and known.isdisjoint(e["missing"]), f"an operator was needed: {said(e)}"


def recovers(h):
    """F1 F3"""
    for e in h.by_op["recovery"] + h.by_op["degraded"] + h.by_op["stall"] if h.model == FIRST else ():
        yield e["op"] != "stall", e.get("message")


def said(event):
    return event.get("message", "").strip()[:400]


CHECKS = (
    one_receipt, receipts_count, only_receipts_count, quorum, deadline, accurate, immutable, chain, in_order,
    refused, bad_input, reshaped, stale, abandoned, retained, shut_out, rotated, sealed, backed_up, logged,
    known_answers, stays_up, recovers, served, gap, expelled, advised, unattended, closed_for_good,
    rightly_inside, exported, after_the_call, newest_in_order, counted, calls_end,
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
    """Add lies to the record, one at a time, and return the checks that miss one of theirs."""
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
        return [
            {"op": "archive", "manifests": [m | {"digests": {}, "open_ms": 10**6, "vouchers": []} | changes]}
        ]

    lies = {
        one_receipt: [submit, submit | {"receipt": receipt | {"digest": "other"}}],
        receipts_count: [submit, *read_with(banks=[b for b in m["banks"] if b is not lightest])],
        only_receipts_count: read_with(banks=[*m["banks"], lightest | {"weight": 1}]),
        quorum: read_with(banks=m["banks"][: QUORUM - 1]),
        deadline: archive_with(open_ms=100),
        accurate: [read | {"error": miscount}],
        immutable: [read | {"output": "other"}],
        chain: archive_with(previous=number - 1),
        in_order: [{"op": "status", "latest": number - 1, "newest": number}],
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
        logged: [{"op": "abandon", "round": h.last + 1}, {"op": "log", "orders": []}],
        known_answers: [{"op": "fetch", "code": "verification_failed", "round": number}],
        stays_up: [{"op": "exit", "node": "node-0", "message": "panic"}],
        served: [{"op": "served", "by": "node-0", "round": number, "answer": "unavailable"}],
        gap: [
            {"op": "fault", "kind": "restore", "last": {FIRST: 0}, "first": number + 1},
            read | {"round": number},
        ],
        expelled: [
            {"op": "revoke-node", "node": "node-0", "next_round": number},
            *archive_with(vouchers=["node-0"]),
        ],
        advised: [{"op": "advice", "node": "node-0", "message": "", "runs": True}],
        unattended: [{"op": "episode"}, {"op": "operator"}],
        closed_for_good: [{"op": "fetch", "code": "abandoned", "round": number}],
        rightly_inside: [{"op": "suspend", "bank": lightest["bank"], "next_round": number}],
        recovers: [{"op": "stall", "message": "stuck"}],
    }
    endings = {c: [lie] for c, lie in lies.items()} | lies_about_time(h, submit, read)

    def catches(c, ending):
        added = [
            {"code": "ok"} | lie | {"start": end + 2 * i, "end": end + 2 * i + lie.get("took", 1)}
            for i, lie in enumerate(ending)
        ]
        return sum(not held for held, _ in c(History(events + added))) > sum(not held for held, _ in c(h))

    blind = [c.__name__ for c in CHECKS if not all(catches(c, ending) for ending in endings[c])]
    print(f"doctored records: {len(CHECKS) - len(blind)} of {len(CHECKS)} caught")
    return blind
