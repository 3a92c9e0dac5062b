"""Two operators, reverts, pins and the audit log, while nodes lose their disks."""

import json
from typing import Any

from cases_of_departures import empty
from cases_of_two_copies import audit_lines
from common import BANKS, QUORUM, RETAINED
from federation import Federation, case, draws, expect

OPERATORS = "operator", "oscar"


def two_operators(text: str) -> str:
    text = text.replace(f"retain_rounds = {RETAINED}", "retain_rounds = 4")
    return text + "".join(f'[[operator]]\nname = "{name}"\n' for name in OPERATORS)


def give(f: Federation, operator: str, *args: object) -> Any:
    kit = f.operator if operator == OPERATORS[0] else f.kits / "operators" / operator
    return f.must(*args, "--kit", kit)


def open_round(f: Federation) -> int:
    status = f.wait(lambda status: status["open_round"])
    expect(status, f"no round opens: {f.status().get('why')}")
    return int(status["open_round"])


def base_of(f: Federation, bank: str) -> tuple[str, bytes]:
    manifest = f.must("fetch", "--kit", f.kit(bank), "--base", "--out", f.folder / "base")["manifest"]
    return manifest["hash"], (f.folder / "base").read_bytes()


@case("U1 U2", nodes=5, edit=two_operators)
def one_operator_of_two_gives_no_order_that_cannot_be_undone(f: Federation) -> None:
    """The first operator repeats each order, and two nodes lose their disks before the second gives one."""
    f.play()
    f.play()
    number = open_round(f)
    expect(f.submit(BANKS[0], number)["code"] == "ok", "the first bank has no receipt")
    orders = [
        ("round", "revert", "--to", 1), ("revoke", "--bank", BANKS[1]),
        ("node", "drain", "--yes", f.nodes[0]), ("settings", "--retain-rounds", 2, "--expire-now"),
    ]  # fmt: skip
    for order in orders * 2:
        expect(give(f, OPERATORS[0], *order).get("approved") is False, f"{order} needs only one operator")
    give(f, OPERATORS[0], "approvals", "withdraw")
    expect(give(f, OPERATORS[1], *orders[0]).get("approved") is False, "a withdrawn proposal still counts")
    expect(f.play(BANKS[1:QUORUM])["round"] == number, f"round {number} has not gone on")
    expect(base_of(f, BANKS[2])[0] == f.right(BANKS[2], number)["hash"], "the model was reverted")
    expect(not any(node.get("draining") for node in f.status()["nodes"]), "a node drains")
    f.right(BANKS[-1], 1)

    abandon = "round", "abandon", "--round", (number := open_round(f)), "--reason", "test"
    expect(give(f, OPERATORS[0], *abandon).get("approved") is False, "one operator abandons a round")
    empty(f, draws().sample(f.nodes, 2))
    expect(give(f, OPERATORS[1], *abandon).get("approved") is not False, "the proposal was lost")
    expect(f.fetch(BANKS[0], number)["code"] == "abandoned", "two operators cannot abandon a round")
    f.play()


@case("U3 U4 U5 U6 R1 R3", nodes=5, edit=two_operators)
def a_revert_and_a_pin_outlive_two_disks_and_change_no_round(f: Federation) -> None:
    rng, banks = draws(), BANKS[:QUORUM]
    good = f.play()
    base = base_of(f, BANKS[0])
    give(f, OPERATORS[0], "round", "pin", "--round", 1)
    for _ in range(6):  # more than are retained
        bad = f.play()
    empty(f, rng.sample(f.nodes, 2))
    f.must("decline", "--kit", f.kit(BANKS[0]), "--round", bad["round"])
    expect(f.wait(lambda status: status.get("declined") == 1), f"nobody has declined: {f.status()}")
    expect(f.submit(BANKS[0], lost := open_round(f))["code"] == "ok", "the first bank has no receipt")
    f.settle()
    for operator in OPERATORS:
        give(f, operator, "round", "revert", "--to", 1)
    empty(f, rng.sample(f.nodes, 2))

    for bank in BANKS[0], BANKS[-1]:
        expect(base_of(f, bank)[0] == good["hash"], f"{bank} has another base than round 1")
    expect(base_of(f, BANKS[0]) == base, "the base has other bytes than before")
    latest = f.must("fetch", "--kit", f.kit(BANKS[1]), "--out", f.folder / "average")["manifest"]
    expect(latest["hash"] == f.right(BANKS[2], bad["round"])["hash"] == bad["hash"], "a round has changed")
    expect(f.fetch(BANKS[0], lost)["code"] == "abandoned", f"round {lost} was not abandoned")
    number = open_round(f)
    for flags in ("--after", bad["round"]), ():
        code = f.submit(BANKS[2], number, flags=flags)["code"]
        expect(code == "stale", f"an update with {flags or 'no base'} gets {code}")
    for bank in banks:
        base_of(f, bank)
        answer = f.submit(bank, number, 700_000, flags=("--after", 1, "--note", f"data of {bank}"))
        expect(answer["code"] == "ok", f"{bank} gets {answer['code']}: {answer.get('message')}")
    new = f.right(BANKS[0], number)
    expect(new["base"] == 1 and new["previous"] == bad["round"], f"the next manifest is {new}")
    lineage = f.must("lineage", "--kit", f.kit(BANKS[-1]))
    rounds = lineage["rounds"]
    expect([r["round"] for r in rounds] == [1, number], f"the lineage is {lineage}")
    expect(all(f"data of {bank}" in json.dumps(rounds[-1]) for bank in banks), f"notes lack in {rounds[-1]}")
    f.play()


@case("U7", nodes=5)
def the_audit_logs_have_each_receipt_refusal_and_order(f: Federation) -> None:
    """One node is away for the order, and comes back with an empty disk."""

    def lines(node: str, action: str, outcome: str) -> list[dict[str, object]]:
        return [x for x in audit_lines(f, node) if (x["action"], x["outcome"]) == (action, outcome)]

    def callers(action: str, outcome: str) -> set[object]:
        return {line["caller"] for node in f.nodes for line in lines(node, action, outcome)}

    f.settle()
    f.kill(away := f.nodes[-1])
    f.play()
    f.order("revoke", "revoke", "--bank", BANKS[-1])
    empty(f, [away])
    expect(f.submit(BANKS[-1], open_round(f))["code"] == "forbidden", "a revoked bank is served")

    def is_complete(_: object) -> bool:
        orders = [{x["order_hash"] for x in lines(node, "order", "in_force")} for node in f.nodes]
        return (
            all(orders[0] == other for other in orders)
            and all(BANKS[-1] in json.dumps(lines(node, "order", "in_force")) for node in f.nodes)
            and callers("receipt", "ok") == set(BANKS[:QUORUM])
            and BANKS[0] in callers("download", "ok")
            and BANKS[-1] in callers("call", "forbidden")
        )

    expect(f.wait(is_complete), f"the logs lack something: {[list(audit_lines(f, n)) for n in f.nodes]}")
