"""Checks that hold an answer against what had happened before it was asked for. checks.py has their form."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from common import PERHAPS, highest_by

if TYPE_CHECKING:
    from checks import History

Event = dict[str, Any]
Verdicts = Iterator[tuple[bool, str]]
Check = Callable[["History"], Verdicts]

# An attempt that has begun may outlast --retry-for. One that no node answers ends after 32 s.
LAST_ATTEMPT_S = 45
RETRY = dict.fromkeys(("unavailable", "overloaded"), True) | dict.fromkeys(
    ("duplicate", "round_closed", "expired", "abandoned", "bad_update", "rejected_update", "forbidden"), False
)


def exported(h: "History") -> Verdicts:
    """S1 S4 C1 R4 A11"""
    for export in h.by_op["archive"]:
        digests = {m["round"]: m["digests"] for m in export["manifests"]}
        seen = {number for at, number in h.sightings if at < export["began"]} - {0}
        for number in seen:
            if not h.lost(number):
                yield number in digests, f"round {number} was published, and the export lacks it"
        for (number, bank), events in h.receipts.items():
            if number in digests:
                same = digests[number].get(bank) == events[0]["receipt"]["digest"]
                yield same, f"the export of round {number} lacks {events[0]['receipt']}"
            elif number <= max(seen, default=0):
                yield (
                    h.given_up(number, export["end"]),
                    f"the export lacks round {number}, which had receipts",
                )


def after_the_call(h: "History") -> Verdicts:
    """C2 C3"""
    began: dict[tuple[int, str, int], float] = {}
    for e in h.submits:
        key = e["round"], e["bank"], e["weight"]
        began[key] = min(e["start"], began.get(key, e["start"]))
    shown = [(e, e["receipt"]["round"], e["receipt"]) for e in h.submits if "receipt" in e]
    shown += [(e, e["manifest"]["round"], b) for e in h.reads for b in e["manifest"]["banks"]]
    for e, number, entry in shown:
        sent = began.get((number, entry["bank"], entry["weight"]), float("inf")) < e["end"]
        yield sent, f"a {e['op']} showed {entry} in round {number}, before any such update was sent"


def newest_in_order(h: "History") -> Verdicts:
    """R9"""
    named_by = highest_by([(e["end"], e["newest"]) for e in h.done("status")])
    for e in h.done("status"):
        opened = max(known_by(e["start"]) for known_by in (named_by, h.receipted_by, h.published_by))
        yield (
            e["newest"] >= opened,
            f"the status gave {e['newest']} as the newest round after {opened} opened",
        )


def counted(h: "History") -> Verdicts:
    """R10"""

    def was_voided(e: Event) -> bool:
        """An update may be counted, and its round abandoned before its call has the receipt."""
        return e["code"] == "round_closed" and any(
            o["round"] == e["round"] and o["start"] < e["end"] and e["start"] < o["end"]
            for o in h.done("abandon")
        )

    calls = defaultdict(list)
    for e in h.submits:
        calls[e["round"]].append(e)
    for status in h.done("status"):
        if not (number := status["open"]):
            continue
        surely = {e["bank"] for e in calls[number] if "receipt" in e and e["end"] < status["start"]}
        perhaps = {
            e["bank"]
            for e in calls[number]
            if (e["code"] in {"ok", "duplicate", *PERHAPS} or was_voided(e)) and e["start"] < status["end"]
        }
        yield (
            len(surely) <= status["receipts"] <= len(perhaps),
            f"the status counted {status['receipts']} receipts in round {number}, "
            f"when {len(surely)} banks had one and {len(perhaps)} had asked",
        )


def calls_end(h: "History") -> Verdicts:
    """B1"""
    for e in h.submits + h.fetches + h.by_op["status"]:
        patience, took = seconds(e["retry_for"]) + seconds(e.get("wait") or "0s"), e["end"] - e["start"]
        yield took < patience + LAST_ATTEMPT_S, f"a {e['op']} that was given {patience} s took {took:.0f} s"
        if e["code"] in RETRY:
            yield e["retry"] is RETRY[e["code"]], f"a {e['op']} got {e['code']}, with retry {e['retry']}"


def seconds(duration: str) -> float:
    return float(duration[:-2]) / 1000 if duration.endswith("ms") else float(duration.removesuffix("s"))


def lies_about_time(h: "History", submit: Event, read: Event) -> dict[Check, list[list[Event]]]:
    """Return bad endings for each check, given a true receipt and a true fetch of one exported round."""
    export, number, far = h.by_op["archive"][-1], submit["round"], 2**50
    status = {"op": "status", "newest": far, "open": 0, "receipts": 0, "retry_for": "1s"}
    unexported = read | {"round": far, "manifest": read["manifest"] | {"round": far}}
    later = submit | {"round": far, "receipt": submit["receipt"] | {"round": far}}

    def export_of(manifests: list[Event]) -> Event:
        return {"op": "archive", "began": float("inf"), "manifests": manifests}

    forged = {submit["bank"]: "other"}
    others = [m for m in export["manifests"] if m["round"] != number]
    whole = [*export["manifests"], export["manifests"][-1] | {"round": far, "digests": {}}]
    stranger = {"banks": [{"bank": submit["bank"], "weight": 2}]}
    return {
        exported: [
            [submit, export_of([*others, read["manifest"] | {"digests": h.digests[number] | forged}])],
            [unexported, export_of(export["manifests"])],
            [later | {"round": far - 1}, unexported, export_of(whole)],
        ],
        after_the_call: [
            [read | {"manifest": read["manifest"] | stranger}, submit | {"weight": 2}],
            [submit | {"code": "duplicate", "receipt": submit["receipt"] | {"weight": 2}}],
        ],
        newest_in_order: [[status, status | {"newest": far - 1}], [later, status | {"newest": far - 1}]],
        counted: [[later, status | {"open": far}], [status | {"open": far, "receipts": 1}]],
        calls_end: [[status | {"took": 60}], [status | {"code": "unavailable", "retry": False}]],
    }
