"""Single cases in which a node, an operator or a key holder lies, or the whole cluster goes back."""

import base64
import contextlib
import json
import random
import re
import shutil
import ssl
import subprocess
import time
from datetime import datetime, timezone

from common import (
    BANKS,
    CAP,
    DEADLINE_S,
    FIRST,
    PARAMETERS,
    PORT,
    QUORUM,
    manifest_sections,
    read,
    spoil,
    values,
    write_tensor,
)
from federation import case, expect, files_of, through_liar


class Ledger:
    """What a node's kit can do to the ledger. It speaks just enough of etcd's protocol."""

    def __init__(self, f, node, port=2):
        import grpc

        kit = f.kit(node)
        tls = grpc.ssl_channel_credentials(
            *(read(kit / name) for name in ("node-ca.pem", "key.pem", "cert.pem"))
        )
        self.channel = grpc.secure_channel(
            f"{f.hosts(node)[1]}:{PORT + port}", tls, [("grpc.enable_http_proxy", 0)]
        )

    def call(self, method, *fields):
        request = b""
        for number, data in enumerate(fields, 1):
            size, request = len(data), request + bytes([number << 3 | 2])
            while size > 127:
                size, request = size >> 7, request + bytes([size & 127 | 128])
            request += bytes([size]) + data
        return self.channel.unary_unary(f"/etcdserverpb.KV/{method}")(
            request, timeout=30, wait_for_ready=True
        )

    def put(self, key, value):
        crc = 0xFFFFFFFF  # each value ends with a CRC-32C of its key and itself
        for byte in key + value:
            crc ^= byte
            for _ in range(8):
                crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
        self.call("Put", key, value + b" %08x" % (crc ^ 0xFFFFFFFF))

    def records(self, pattern):
        pairs = (
            dict(decode(pair)) for number, pair in decode(self.call("Range", b"\0", b"\0")) if number == 2
        )
        return {p[1]: p.get(5, b"")[:-9] for p in pairs if re.search(pattern, p[1].decode(errors="replace"))}


def decode(message):
    """Yield the fields of a protocol buffer."""
    at = 0

    def number():
        nonlocal at
        value = shift = 0
        while shift == 0 or message[at - 1] > 127:
            value, shift, at = value | (message[at] & 127) << shift, shift + 7, at + 1
        return value

    while at < len(message):
        tag, value = number(), number()
        if tag & 7 == 2:
            value, at = message[at : at + value], at + value
        yield tag >> 3, value


def signed_order(f, kit, model, **instruction):
    """Sign an order by hand, as "Orders" in docs/protocol.md says."""
    tip = json.loads(f.ask(f.nodes[0], kit, "GET", f"{prefix(model)}/orders/tip")[1])
    when = datetime.now(timezone.utc).isoformat().replace("+00:00", "Z")
    order = {"after": tip["position"], "at": tip["moment"], "time": when, "operator": kit.name, **instruction}
    text, purpose = json.dumps(order), f"models/{model}/" * (model != FIRST) + "order"
    command = ["openssl", "dgst", "-sha256", "-sign", kit / "key.pem"]
    value = subprocess.check_output(command, input=f"sealedsum/v1/{purpose}\0{text}".encode())
    parts = {"certificate": ssl.PEM_cert_to_DER_cert((kit / "cert.pem").read_text()), "value": value}
    return json.dumps(
        {"text": text, "signature": {k: base64.b64encode(v).decode() for k, v in parts.items()}}
    )


def prefix(model):
    return "/v1" if model == FIRST else f"/v1/models/{model}"


def log_of(f, model=FIRST):
    return [
        action["what"] for action in f.must("log", "--kit", f.kit(BANKS[0]), model=model).get("actions") or []
    ]


@case("R8 X8", nodes=3)
def a_bank_refuses_a_second_history_and_keeps_proof(f):
    """Every disk goes back, which no cluster can notice, and other banks fill the same rounds again."""
    f.play()
    go_back = f.copy_all()
    f.order("publish", "publish", f.letters("key.mail", "key", "rotate")[0])
    first = [f.play() for _ in range(2)]
    for bank in BANKS[1:QUORUM]:
        f.right(bank, 3)
    go_back()
    for manifest in first:
        expect(f.play(BANKS[QUORUM:])["hash"] != manifest["hash"], "there is no second history")
    f.wait(lambda status: status["open_round"] == 4)
    answer = f.submit(BANKS[1], 4)
    expect(answer["code"] != "ok", "a bank has encrypted under the key that was replaced")
    for bank, number in (BANKS[0], 3), (BANKS[0], 2), (BANKS[2], 0), (BANKS[3], 2):
        (f.folder / "average").unlink(missing_ok=True)
        answer = f.fetch(bank, number, wait="1s")
        expect(
            answer["code"] != "ok" and not (f.folder / "average").exists(),
            f"{bank} took a second round {number}",
        )
    proofs = re.findall(r"--proof (\S+?)'", " ".join(e.get("message", "") for e in f.events))
    expect(proofs, "the bank has kept no proof")
    for kit in f.kit(BANKS[-1]), f.operator:
        answer = f.call("audit", "audit", "--kit", kit, "--proof", proofs[0])
        expect(answer["code"] == "ok", f"the proof does not check: {answer.get('message')}")
    go_back()
    for bank in BANKS[:QUORUM]:
        answer = f.submit(bank, 2, weight=700_000, retry="3s")
        expect(answer["code"] != "ok", f"{bank} has a second receipt for round 2")


@case("X10", nodes=3)
def no_key_encrypts_twice_even_if_the_bank_and_the_cluster_go_back(f):
    bank, seen = BANKS[0], []
    f.play()
    shutil.copytree(f.kit(bank), f.folder / "old-kit")
    go_back = f.copy_all()
    for _ in range(3):
        shutil.rmtree(f.kit(bank))
        shutil.copytree(f.folder / "old-kit", f.kit(bank))
        expect(f.submit(bank, 2)["code"] == "ok", "no receipt")
        header = re.compile(
            rb"SSP\d.{16}\0{7}\x02" + bank.encode().ljust(48, b"\0") + rb"(.{12})\0{8}.{28}", re.S
        )
        files = [read(path) for node in f.nodes for path in f.data(node).glob("store/rounds/2/pieces/*")]
        seen += {match[1] for data in files for match in header.finditer(data)}
        go_back()
    expect(len(set(seen)) == len(seen) == 3, f"three encryptions have the nonces {seen}")
    statement = manifest_sections(f.ask(f.nodes[0], f.kit(bank), "GET", "/v1/rounds/1/manifest")[1])[0]
    plan = json.loads(statement[statement.index(b'{"degree"') :])
    bits = sum(int(prime).bit_length() for prime in plan["primes"])
    expect(bits <= {4096: 106, 8192: 214}[plan["degree"]], f"{plan} is beyond the limits for 128 bits")


@case("X11 C8", nodes=3)
def how_a_bank_downloads_shows_one_bit_at_most(f):
    """The values move a little from round to round, and far at the fifth."""
    inside, outside, cautious = BANKS[0], BANKS[-2], BANKS[-1]
    (f.kit(cautious) / "choices.json").write_text('{"whole_downloads": true}')
    kinds = []
    with contextlib.ExitStack() as stack:
        banks = {
            b: stack.enter_context(through_liar(f, b, lambda _, body: body, liars=2))
            for b in (inside, outside, cautious)
        }
        for _ in range(6):
            number, shards, averages = f.play()["round"], {}, set()
            f.settle()
            for bank, (kit, asked) in banks.items():
                asked.clear()
                f.must("fetch", "--kit", kit, "--round", number, "--out", f.folder / "average")
                runs = [path.split("/")[-2:] for path in asked if "/shards/" in path]
                shards[bank] = {(shard, kind) for run, kind in runs for shard in run.split(",")}
                averages.add(read(f.folder / "average"))
            every = {shard for shard, _ in shards[cautious]}
            kinds.append(sorted({kind for _, kind in shards[inside]}))
            expect(len(averages) == 1 and shards[inside] == shards[outside], f"two banks differ: {shards}")
            expect(
                shards[inside] == {(s, kind) for s in every for kind in kinds[-1]}, f"shards differ: {shards}"
            )
            expect(
                shards[cautious] == {(s, "aggregate") for s in every}, f"whole_downloads asks for {shards}"
            )
    expect(["low"] in kinds and ["high", "low"] in kinds, f"the low bits were not used: {kinds}")


@case("X14 Q8", nodes=3)
def a_late_update_follows_only_a_round_that_its_bank_was_not_in(f):
    f.play()
    inside, unsure, outside = BANKS[0], BANKS[1], BANKS[-1]
    f.wait(lambda status: status["open_round"] == 2)
    for bank in BANKS:
        f.right(bank, 1)
    for bank in BANKS[:QUORUM]:
        answer = f.submit(bank, 2, flags=["--after", 1])
        expect(answer["code"] == "ok", f"no receipt: {answer.get('message')}")
    f.right(inside, 2)
    f.wait(lambda status: status["open_round"] == 3)
    late = ["--after", 1, "--max-lag", 1]
    for bank in inside, unsure:  # the second has not fetched the round
        expect(f.submit(bank, 3, flags=late)["code"] == "stale", f"{bank} has two updates from one base")
    expect(f.submit(outside, 3, flags=late[:2])["code"] == "stale", "a late update was taken without a lag")
    expect(f.submit(outside, 3, flags=late)["code"] == "ok", "a lag lets no late update in")
    f.play(BANKS[4:7])
    f.wait(lambda status: status["open_round"] == 4)
    expect(
        f.submit(BANKS[2], 4, flags=["--after", 1, "--max-lag", 5])["code"] == "stale",
        "a longer lag lets it in",
    )


@case("X4 Q7", nodes=3)
def no_word_of_a_node_makes_a_bank_send_its_values_again(f):
    def send(number):
        file = write_tensor(f.folder / "same", values(1, FIRST, 1, BANKS[-1], 1, PARAMETERS))
        args = "--kit", f.kit(BANKS[-1]), "--round", number, "--weight", CAP, "--retry-for", "20s", file
        return f.call("submit", "submit", "--no-base", *args)["code"]

    f.play()
    f.wait(lambda status: status["open_round"] == 2)
    expect(send(2) == "ok", "the first upload is refused")
    expect(send(3) != "ok", "the values went to a second round while the first was open")
    order = json.loads(signed_order(f, f.operator, FIRST, abandon={"round": 2, "reason": "never given"}))

    def lie(path):
        if "/rounds/2" in path:
            return 410, json.dumps({"code": "abandoned", "message": "it is", "order": order}).encode()
        return (
            (200, json.dumps([order] * ("after=1" not in path)).encode())
            if "/orders" in path and "tip" not in path
            else None
        )

    with through_liar(f, BANKS[-1], lambda _, body: body, lie) as (kit, asked):
        code = f.call(
            "fetch", "fetch", "--kit", kit, "--round", 2, "--retry-for", "2s", "--out", f.folder / "x"
        )["code"]
    expect(
        asked and code not in ("ok", "abandoned"), f"one node and an order that it kept back gave '{code}'"
    )
    f.order("abandon", "round", "abandon", "--round", 2, "--reason", "test")
    f.wait(lambda status: status["open_round"] == 3)
    expect(send(3) != "ok", "the values of an abandoned round were sent to the next")
    expect(BANKS[-1] not in str(f.play()["banks"]), "the update is in a round that it was not signed for")


@case("X2 X3 X15 X6", nodes=3)
def one_operator_cannot_have_a_sum_of_few_banks_published(f):
    """The orders are signed by hand, so that no check in the command stands in their way."""
    f.play()

    def give(**instruction):
        return f.ask(
            f.nodes[0], f.operator, "POST", "/v1/orders", signed_order(f, f.operator, FIRST, **instruction)
        )[0]

    expect(give(amend={"retain_rounds": 20}) == 200, "an order that is signed by hand is refused")
    give(terms={"quorum": 1, "largest_portion": 0})
    give(terms={"quorum": 1, "largest_portion": 0})
    give(amend={"quorum": 1})
    for bank in BANKS[2:]:
        give(cap={"bank": bank, "cap": CAP // 4})
        give(cap={"bank": bank, "cap": 1, "min_weight": 1})
    for bank in BANKS[QUORUM:]:
        give(cap={"bank": bank, "cap": 0})
    f.play()
    number = f.wait(lambda status: status["open_round"])["open_round"]
    for bank in BANKS:
        any(f.submit(bank, number, weight)["code"] != "bad_update" for weight in (CAP, CAP // 4, 1))
        if f.fetch(BANKS[0], number, wait="1500ms")["code"] == "ok":
            weights = [b["weight"] for b in f.right(BANKS[0], number)["banks"]]
            expect(len(weights) >= QUORUM and max(weights) <= 0.33 * sum(weights), f"a round has {weights}")


@case("X2 X15 C2", nodes=3)
def a_node_that_forges_the_ledger_gets_no_false_sum_accepted(f):
    """Each forgery has a round to itself. The operator abandons a round that it stops."""
    ledger, old, outcomes = Ledger(f, f.nodes[0]), {}, []

    def reweigh(key, value):
        weight = (800_000).to_bytes(8, "big"), (900_000).to_bytes(8, "big")
        ledger.put(key, value.replace(b"800000", b"900000").replace(*weight))

    def weaken(*_):
        for key, value in ledger.records("/state/(round/|head|settings)").items():
            ledger.put(key, re.sub(rb'"quorum":\d+', b'"quorum":1', value))

    forgeries = [
        reweigh,
        lambda key, value: ledger.put(key.replace(BANKS[0].encode(), BANKS[-1].encode()), value),
        lambda key, value: ledger.put(
            *(x.replace(BANKS[0].encode(), BANKS[-1].encode()) for x in (key, value))
        ),
        lambda key, _: ledger.put(key, old["value"]),
        lambda key, _: ledger.call("DeleteRange", key),
        weaken,
    ]
    for forge in forgeries:
        if not (status := f.wait(lambda status: status["open_round"], 20)):
            break  # one node may stop the service
        number = status["open_round"]
        answer = f.submit(BANKS[0], number)
        expect(answer["code"] == "ok", f"no receipt in round {number}: {answer.get('message')}")
        for key, value in ledger.records(rf"/0*{number}/receipt/{BANKS[0]}").items():
            old.setdefault("value", value)
            forge(key, value)
            time.sleep(1)
            sent = BANKS[: 1 if forge is weaken else QUORUM + 1]
            for bank in sent[1:]:
                f.submit(bank, number, retry="2s")
            outcomes.append(f.fetch(BANKS[-2], number, wait="5s")["code"])
            if outcomes[-1] == "ok":
                banks = {b["bank"]: b["weight"] for b in f.right(BANKS[-2], number)["banks"]}
                expect(
                    len(banks) >= QUORUM and banks.items() <= dict.fromkeys(sent, 800_000).items(), f"{banks}"
                )
            else:
                with contextlib.suppress(Exception):
                    ledger.put(key, value)
                f.call(
                    "abandon",
                    "round",
                    "abandon",
                    "--kit",
                    f.operator,
                    "--round",
                    number,
                    "--reason",
                    "forged",
                    "--retry-for",
                    "10s",
                )
    print(f"  the fetches gave {outcomes}")
    expect(len(outcomes) >= 5, f"only {len(outcomes)} forgeries were made")


@case("Q2", nodes=5, edit=lambda text: text.replace(f'"{DEADLINE_S}s"', '"1h"'))
def a_node_that_forges_the_ledger_closes_no_round_early(f):
    """The quorum is in, and the other banks have an hour left. It forges the round's deadline."""
    ledger = Ledger(f, f.nodes[0])
    f.settle()
    for bank in BANKS[:QUORUM]:
        expect(f.submit(bank, 1)["code"] == "ok", f"{bank} has no receipt")
    expect(f.fetch(BANKS[0], 1, wait="3s")["code"] == "not_published", "the round closed with no forgery")
    records = ledger.records("/state/round/")
    expect(any(b'"deadline_ns"' in value for value in records.values()), "the round's record was not found")
    for key, value in records.items():
        ledger.put(key, re.sub(rb'"deadline_ns":\d+', b'"deadline_ns":1000000000', value))
    if f.fetch(BANKS[0], 1, wait="20s")["code"] == "ok":
        count, late = len(f.right(BANKS[0], 1)["banks"]), f.submit(BANKS[-1], 1)["code"]
        alerts = sum(f.metric(node, "ledger_tampered") for node in f.nodes)
        expect(False, f"a true sum of {count} banks published early; the next got {late}; {alerts:g} alerts")


@case("X13 X7 A14", nodes=3)
def an_order_that_is_deleted_from_the_ledger_is_not_forgotten(f):
    f.play()
    f.order("revoke", "revoke", "--bank", BANKS[-1])
    f.play()
    orders = log_of(f)

    def delete_the_newest():
        ledger = Ledger(f, f.nodes[0])
        ledger.call("DeleteRange", max(ledger.records("v1/state/order/")))

    delete_the_newest()
    if (
        f.call("backup", "backup", "--kit", f.operator, "--out", f.folder / "backup", "--retry-for", "10s")[
            "code"
        ]
        == "ok"
    ):
        expect(
            any(b"revoke" in data for data in files_of(f.folder / "backup").values()),
            "the backup lacks the order",
        )
    for restart in False, True:
        if restart:  # and nobody has a copy to put back
            f.play()
            f.settle()
            expect(f.wait(lambda _: Ledger(f, f.nodes[0]).records("v1/state/order/")), "it is not put back")
            delete_the_newest()
            f.kill(*f.nodes)
            for node in f.nodes:
                shutil.rmtree(f.data(node) / "orders")
            f.start(*f.nodes)
            f.wait(lambda _: True, 20)
        answer = f.call("log", "log", "--kit", f.kit(BANKS[0]), "--retry-for", "5s")
        if answer["code"] == "ok":
            shown = [action["what"] for action in answer["result"].get("actions") or []]
            expect(shown == orders, f"the log had {orders}, and now has {shown}")
            expect(f.submit(BANKS[-1], 3 + restart)["code"] == "forbidden", "the revocation is forgotten")
            print(f"  {'after a restart, ' * restart}the order is still shown")
            continue
        expect(all(f.metric(node, "ledger_tampered") for node in f.nodes), "a node raises no alert")
        for node in f.nodes:
            code, body = f.ask(node, f.kit(BANKS[0]), "GET", "/v1/mail?after=0&round=4")
            expect(code != 200 or not json.loads(body).get("key", "").strip("0"), f"{node} names a key")
        taken = f.call("settings", "settings", "--kit", f.operator, "--deadline", "1s", "--retry-for", "3s")
        expect(taken["code"] != "ok", "an order was taken")
        for bank in BANKS[QUORUM:]:
            f.submit(bank, 4, retry="1s")
        expect(f.fetch(BANKS[0], 4, wait="3s")["code"] != "ok", "a round has published")
        print(f"  {'after a restart, ' * restart}every node raised the alert and stopped")


@case("A14 A8", nodes=3)
def a_backup_has_what_a_node_that_is_cut_off_has_missed(f):
    f.play()
    for node in f.nodes:
        with f.cut(f.apart([node])):
            f.order("suspend", "bank", "cap", "--cap", (cap := CAP - 1 - f.nodes.index(node)), BANKS[-1])
            latest = f.play()["round"]
            shutil.rmtree(f.folder / "backup", ignore_errors=True)
            f.backup("--new")
        last = json.loads(read(f.folder / "backup/index.json"))["last"]
        expect(last == latest, f"the backup ends at round {last}, and not at {latest}")
        expect(
            any(b"%d" % cap in data for data in files_of(f.folder / "backup").values()), "it lacks the order"
        )
        f.settle()


def two_operators(text):
    text = text.replace("[federation]\n", "[federation]\nallow_one_operator_to_act_alone = true\n", 1)
    return text + '[[operator]]\nname = "operator"\n[[operator]]\nname = "rogue"\n'


@case("A15", nodes=3, models=["cards", "debts", "loans"], edit=two_operators)
def a_model_in_which_publish_and_revoke_fail_does_not_hold_up_the_others(f):
    rogue = next(path.parent for path in f.kits.rglob("rogue/cert.pem"))
    order = signed_order(f, rogue, "debts", revoke={"role": "operator", "name": "operator"})
    code, body = f.ask(f.nodes[0], rogue, "POST", "/v1/models/debts/orders", order)
    expect(code == 200, f"the other operator cannot be revoked in one model: {body}")
    mail, _ = f.letters("key.mail", "key", "rotate", "--without", BANKS[-1])
    for args in ("revoke", "--bank", BANKS[-1]), ("publish", mail):
        before = {model: len(log_of(f, model)) for model in ("cards", "loans")}
        answer = f.call("order", *args, "--kit", f.operator, "--retry-for", "5s")
        expect(answer["code"] != "ok" and "debts" in answer["message"], f"{args[0]} says: {answer}")
        for model, count in before.items():
            expect(len(log_of(f, model)) > count, f"{args[0]} has passed over {model}: {answer['message']}")


@case("M3", nodes=3, models=["cards", "loans"])
def a_model_takes_nothing_from_another_and_weakens_nothing(f):
    def post(model, order):
        return f.ask(f.nodes[0], f.operator, "POST", f"{prefix(model)}/orders", order)[0]

    order = signed_order(f, f.operator, "cards", amend={"retain_rounds": 20})
    expect(200 not in (post("loans", order), post(FIRST, order)), "an order counts in another model")
    expect(post("cards", order) == 200, "the order is not a good one")
    f.play(model="cards")
    f.play(model="loans")

    def swap(path):
        return (
            f.ask(f.nodes[0], f.kit(BANKS[0]), "GET", path.replace("loans", "cards"))
            if "/rounds/" in path
            else None
        )

    with through_liar(f, BANKS[0], lambda _, body: body, swap, liars=2) as (kit, asked):
        shutil.copytree(f.kit(BANKS[0]) / "state", kit / "state", ignore=shutil.ignore_patterns("nodes.json"))
        args = "--kit", kit, "--round", 1, "--retry-for", "2s", "--out", f.folder / "swapped"
        code = f.call("fetch", "fetch", *args, model="loans")["code"]
    expect(code != "ok" and any("manifest" in path for path in asked), f"another model's round gives {code}")
    shape = f.shape("cards", PARAMETERS)
    for i, flags in enumerate(
        [("--quorum", 3), ("--largest-portion", 60), ("--bound", 64), ("--tolerance", 1e-3)]
    ):
        if f.order("add", "model", "add", name := f"weak{i}", shape, *flags)["code"] == "ok":
            f.wait(lambda status: status["open_round"], model=name)
            expect(f.submit(BANKS[0], 1, model=name)["code"] == "terms", f"a bank takes part despite {flags}")
    answer = f.order("reshape", "model", "reshape", "cards", shape, "--bound", 64)
    f.play(model="cards")
    f.wait(lambda status: status["open_round"] == answer["next_round"], model="cards")
    expect(
        f.submit(BANKS[0], answer["next_round"], model="cards")["code"] == "terms",
        "a new bound needs no consent",
    )


@case("H3 H2", nodes=3, holders=4)
def the_screen_needs_4000_parameters_and_gives_eight_verdicts(f):
    small = f.order("add", "model", "add", "small", f.shape("small", 3999), "--norm-limit", 700)
    expect(small["code"] != "ok", "a model of 3,999 parameters is screened")
    f.play()
    f.wait(lambda status: status["open_round"] == 2)
    codes = []
    for attempt in range(11):
        file = write_tensor(f.folder / "cheat", 3 * values(attempt, FIRST, 2, BANKS[-1], 1, PARAMETERS))
        args = "--kit", f.kit(BANKS[-1]), "--round", 2, "--weight", CAP, "--retry-for", "3s", file
        codes.append(f.call("submit", "submit", "--no-base", *args)["code"])
        if attempt == 6:  # the count must outlive this
            f.kill(*f.everyone())
            f.start(*f.everyone())
            f.settle()
    print(f"  the answers were {codes}")
    expect("ok" not in codes and 0 < codes.count("rejected_update") <= 8, f"the answers were {codes}")
    f.right(BANKS[0], f.play()["round"])


@case("H1", nodes=3, holders=4)
def holders_unmask_one_set_in_a_round_even_if_every_node_forgets_it(f):
    f.play()
    go_back = f.copy_all()
    f.play()
    go_back()
    f.kill(*f.holders)
    f.start(*f.holders)
    codes = [f.submit(bank, 2, retry="5s")["code"] for bank in BANKS[QUORUM:]]
    code = f.fetch(BANKS[-1], 2, wait="15s")["code"]
    print(f"  other banks got {codes}, and their fetch {code}")
    expect(code != "ok", "round 2 was unmasked for a second set of banks")


@case("H6", nodes=3, holders=4)
def a_holder_with_false_shares_gets_no_wrong_average_accepted(f):
    rng, holder, outcomes = random.Random(1), f.holders[0], []
    f.play()
    for how in "flip", "swap":
        number = f.wait(lambda status: status["open_round"])["open_round"]
        before = files_of(f.data(holder))
        for bank in BANKS[: QUORUM - 1]:
            f.submit(bank, number)
        f.kill(holder)
        new = {
            path: data
            for path, data in files_of(f.data(holder)).items()
            if path not in before and len(data) > 20_000
        }
        expect(new, "the holder's shares were not found")
        for path, other in zip(new, [*list(new)[1:], next(iter(new))], strict=True):
            spoil(rng, path, how) if how == "flip" else path.write_bytes(new[other])
        f.start(holder)
        f.submit(BANKS[QUORUM - 1], number)
        outcomes.append(f.fetch(BANKS[0], number)["code"])
        if outcomes[-1] == "ok":
            f.right(BANKS[0], number)
    print(f"  the fetches gave {outcomes}")
