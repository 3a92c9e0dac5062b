"""Single cases with the kinds of request and fault behind bugs 98 to 122."""

import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cases_of_python import add_model, at_each
from cases_of_trust import Ledger
from common import BANKS, PARAMETERS, QUORUM, now, read, read_tensor, write_tensor
from federation import Federation, case, expect, through_liar


def rounds_are_kept(f, manifests):
    for manifest in manifests:
        expect(f.right(BANKS[-1], manifest["round"]) == manifest, f"round {manifest['round']} has changed")


@case("C6 Q6 K7 B7", nodes=3)
def values_within_a_bound_that_was_raised_are_neither_refused_nor_clipped(f):
    """Bugs 98 and 108. Half of the banks have sat out every round since before the new key."""
    import sealedsum

    banks = BANKS[QUORUM // 2 :][:QUORUM]
    f.play(banks)
    programs = {bank: sealedsum.Bank(f.kit(bank), progress=False) for bank in banks[::2]}
    other = f.folder / "other.toml"
    other.write_text((f.folder / "cluster.toml").read_text().replace("bound = 8.0", "bound = 16.0"))
    (f.folder / "plan.json").write_text(json.dumps(f.must("plan", "--cluster", other)))
    f.must("key", "new", "--plan", f.folder / "plan.json", "--out", f.folder / "new.pem")
    file, key = f.letters("key.mail", "key", "rotate", "--key", f.folder / "new.pem")
    for bank in BANKS:
        f.must("key", "accept", "--kit", f.kit(bank), key["id"])
    f.wait(lambda status: status["open_round"] == 2)
    number = f.order("publish", "publish", file)["next_round"]
    f.play()
    wide = np.full(PARAMETERS, -12, np.float32)
    for bank in banks:
        if bank in programs:
            programs[bank].submit(
                {"base": wide}, round=number, no_base=True, weight=800_000, clip=True, wait=60
            )
        else:
            args = "--kit", f.kit(bank), "--round", number, "--no-base", "--weight", 800_000
            f.wait(lambda status: status["open_round"] == number)
            f.must("submit", *args, write_tensor(f.folder / "wide", wide))
    expect(f.fetch(BANKS[0], number)["code"] == "ok", f"round {number} cannot be fetched")
    error = np.abs(read_tensor(f.folder / "average") - wide).max()
    expect(error <= 1e-5, f"the average is off by {error:.2g}")


@case("A9 A10 A3 A17", nodes=3, models=["cards"])
def a_restore_onto_other_addresses_needs_the_authoritys_word_and_then_works(f):
    """Bug 99. The authority is offline, so `resume` cannot take the short cut of a trial."""
    before = {model: f.play(model=model) for model in f.models}
    f.backup()
    f.play()
    f.kill(*f.nodes)
    f.nodes = ["node-4", "node-5", "node-6"]
    f.named += f.nodes
    f.restore(100)
    f.hand_out_addresses()
    offline, file = f.authority.rename(f.folder / "offline"), f.folder / "confirmation.json"
    resume = "round", "resume", "--first-round", 100
    expect(f.order("resume", *resume)["code"] != "ok", "the rounds were resumed without the authority")
    restore = re.search(r"--restore (\d+)", json.dumps(f.status()))[1]
    confirm = "key", "confirm", "--authority", offline, "--restore", restore
    f.must(*confirm, "--first-round", 99, "--out", f.folder / "former.json")
    answer = f.order("resume", *resume, "--confirmation", f.folder / "former.json")
    expect(answer["code"] != "ok", "the confirmation of another restore was taken")
    f.must(*confirm, "--first-round", 100, "--out", file)
    for model in f.models:
        answer = f.order("resume", *resume, "--confirmation", file, model=model)
        expect(answer["code"] == "ok", f"{model} does not resume: {answer.get('message')}")
        after = f.right(BANKS[0], f.play(model=model)["round"], model)
        expect(after["previous_manifest"] == before[model]["hash"], "the chain is broken")


@case("K7 K4 H4", nodes=3, holders=4)
def banks_see_a_holders_new_keys_before_they_consent_and_rounds_go_on(f):
    """Bug 100, by the steps of docs/holders.md."""
    before, holder = f.play(), f.holders[0]
    card = f.must("init", "--kit", f.kit(holder), holder, program="sealedsum-holder")
    (f.folder / f"{holder}.json").write_text(json.dumps(card))
    f.kill(holder)
    f.start(holder)
    cards = [word for name in f.holders for word in ("--holder", f.folder / f"{name}.json")]
    f.must("key", "new", "--like", f.authority, *cards, "--out", f.folder / "new.pem")
    file, key = f.letters("key.mail", "key", "rotate", "--key", f.folder / "new.pem")
    for bank in BANKS[:QUORUM]:
        f.must("join", "accept", "--kit", f.kit(bank), file)
        expect(key["id"] in json.dumps(f.must("key", "show", "--kit", f.kit(bank))), f"{bank} sees no key")
        f.must("key", "accept", "--kit", f.kit(bank), key["id"])
    f.wait(lambda status: status["open_round"] == 2)
    first = f.order("publish", "publish", file)["next_round"]
    f.right(BANKS[0], f.play()["round"])
    f.wait(lambda status: status["open_round"] == first)
    expect(f.submit(BANKS[-1], first)["code"] == "terms", "a bank used the key without consent")
    expect(f.right(BANKS[0], f.play()["round"])["key"] == key["id"], "the new key is not in use")
    expect(f.right(BANKS[1], 1) == before, "the first round has changed")


@case("K2 F2", nodes=3, lifetime=60)
def a_node_that_loses_its_renewal_with_its_disk_catches_up(f):
    """Bug 101. A kit that was mounted read-only is still as it was dealt, so this one is put back."""
    node, began = f.nodes[0], now()
    shutil.copytree(f.kit(node), f.folder / "dealt", ignore=shutil.ignore_patterns("data"))
    file, _ = f.letters("renewal.mail", "cert", "renew", "--lifetime", "1h")
    f.order("publish", "publish", file)
    for kit in f.operator, *map(f.kit, BANKS):
        f.call("accept", "join", "accept", "--kit", kit, file)  # it may have its letter already
    manifest = f.play()
    f.settle()
    time.sleep(max(0, began + 62 - now()))
    f.kill(node)
    shutil.rmtree(f.kit(node))
    (f.folder / "dealt").rename(f.kit(node))
    f.start(node)
    expect(f.wait(lambda _: f.readiness(node)[0]), f"{node} does not come back: {f.readiness(node)[1]}")
    f.settle()
    rounds_are_kept(f, [manifest, f.play()])


@case("A3 X7", nodes=3)
def one_node_cannot_choose_the_addresses_in_a_kit(f):
    """Bug 105. The liar gives its own address for every node."""
    f.play()
    with through_liar(f, BANKS[0], lambda _, body: body) as (kit, asked):
        before = read(kit / "federation.json")
        answer = f.call("refresh", "node", "refresh", "--kit", kit, "--retry-for", "3s")
        expect(asked, "the liar was not asked")
        expect(answer["code"] != "ok" and read(kit / "federation.json") == before, "its list was taken")


def take_one_vote_of_four(f: Federation) -> tuple[str, list[str]]:
    """Stop the last node, and return it with the three voters once they have taken its vote."""
    *voters, stopped = f.nodes
    f.nodes = voters
    f.kill(stopped)
    three = f.wait(lambda status: status["nodes"][0].get("health", {}).get("ledger_voters") == voters)
    expect(three is not None, "a dead node of four keeps its vote")
    return stopped, list(voters)


@case("F14 C5 R1 R3", nodes=4)
def a_voter_and_another_node_that_cannot_reach_each_other_do_not_both_override(f):
    """The mended part of bug 104. Two voters of three are lost, and both nodes that are left are told."""
    manifest = f.play()
    f.settle()
    other, (voter, *gone) = take_one_vote_of_four(f)
    f.kill(*f.nodes)
    f.nodes = [voter, other]
    for node in f.nodes:
        expect(f.override(node, gone, 100)["code"] == "ok", f"{node} refuses the override")
    with f.cut(f.apart([other])):
        f.start(*f.nodes)
        time.sleep(20)
        answer = [f.ask(node, f.kit(BANKS[0]), "GET", "/v1/status")[0] for node in f.nodes]
        expect(answer != [200, 200], "each of the two has a ledger")
    expect(f.wait(lambda _: all(f.readiness(node)[0] for node in f.nodes)), "they do not go on together")
    f.first = 100
    f.resume()
    after = f.right(BANKS[0], f.play()["round"])
    expect(after["previous_manifest"] == manifest["hash"], "the chain is broken")


@case("R4 C5 X2", nodes=3)
def a_forged_head_takes_no_round_out_of_the_chain(f):
    """Bug 109. Other banks fill the next round, so that none of them has heard of the one that is hidden."""
    ledger = Ledger(f, f.nodes[0])
    f.play()
    f.wait(lambda status: status["open_round"] == 2)
    old = ledger.records("v1/state/(head|round/0*2)$").values()
    old = {field: value for record in old for field, value in json.loads(record).items()}
    hidden = f.play()
    f.wait(lambda status: status["open_round"] == 3)
    records = ledger.records("v1/state/(head|round/0*3)$")
    expect(len(records) == 2, f"the records to forge were not found: {list(records)}")
    for key, record in records.items():
        record, word = json.loads(record), "latest" if key.endswith(b"head") else "previous"
        record = {k: v for k, v in record.items() if word not in k} | {
            k: v for k, v in old.items() if word in k
        }
        ledger.put(key, json.dumps(record).encode())
    codes = [f.submit(bank, 3, retry="3s")["code"] for bank in BANKS[QUORUM:]]
    answer = f.fetch(BANKS[-1], 3, wait="10s")
    print(f"  the uploads got {codes}, and the fetch {answer['code']}")
    if answer["code"] == "ok":
        expect(answer["result"]["manifest"]["previous_manifest"] == hidden["hash"], "round 2 was passed over")


@case("F15 F4", nodes=3, edit=lambda text: text.replace("retain_rounds = 24", "retain_rounds = 100"))
def with_one_node_of_three_dead_the_others_do_not_keep_published_uploads(f):
    """Bug 110. The node dies just as a round has published."""
    f.play()
    f.kill(f.nodes[-1])
    for _ in range(6):
        last = f.play()["round"]

    def kept():
        pieces = (p for node in f.nodes[:-1] for p in f.data(node).glob("store/rounds/*/pieces/*"))
        return sorted({path.parent.parent.name for path in pieces})

    expect(f.submit(BANKS[0], last + 1)["code"] == "ok" and kept(), "the open round's pieces were not found")
    expect(f.wait(lambda _: len(kept()) <= 2), f"the disks still have the pieces of {kept()}")
    f.right(BANKS[0], 1)


@case("X7 A5", nodes=3)
def a_failed_read_does_not_cost_an_operator_its_revocations(f):
    """Bug 111. A link to itself cannot be read, even by root."""
    f.order("revoke", "revoke", "--operator", "former", "--wait", "1s")
    f.must("bank", "list", "--kit", f.operator)
    file = f.operator / "state" / "revocations"
    expect(read(file), "the kit has noted no revocation")
    file.unlink()
    file.symlink_to(file.name)
    f.order("revoke", "revoke", "--operator", "another", "--wait", "1s")
    f.must("bank", "list", "--kit", f.operator)
    expect(file.is_symlink(), "the file was replaced")


@case("H1 K7", nodes=3)
def a_bank_that_has_accepted_key_holders_uploads_nothing_without_them(f):
    """Bug 114. The key is never published, which is what a bank sees if every node hides it."""
    f.play()
    cards = []
    for holder in (f"holder-{i}" for i in range(1, 5)):
        card = f.must("init", "--kit", f.folder / holder, holder, program="sealedsum-holder")
        (f.folder / f"{holder}.json").write_text(json.dumps(card))
        cards += "--holder", f.folder / f"{holder}.json"
    f.must("key", "new", "--like", f.authority, *cards, "--out", f.folder / "new.pem")
    file, key = f.letters("key.mail", "key", "rotate", "--key", f.folder / "new.pem")
    f.must("join", "accept", "--kit", f.kit(BANKS[0]), file)
    f.must("key", "accept", "--kit", f.kit(BANKS[0]), key["id"])
    f.wait(lambda status: status["open_round"] == 2)
    code = f.submit(BANKS[0], 2)["code"]
    expect(code == "terms", f"under the key without holders it got {code}")
    expect(f.submit(BANKS[1], 2)["code"] == "ok", "a bank that has not accepted them is refused too")


@case("Q10 Q13 Q5", nodes=5, profile="standard", proxied=True)
def a_bank_whose_link_freezes_for_long_sends_little_twice(f):
    """Bug 115: still for 13 s in every 20."""
    a_bank_whose_link_freezes_sends_little_twice(f, (13, 20))


@case("Q10 Q13 Q5", nodes=5, profile="standard", proxied=True)
def a_bank_whose_link_freezes_sends_little_twice(f, freezes=(3, 8)):
    """Bug 115: 100 kB/s, and still for 3 s in every 8."""
    f.settle()
    f.order(
        "settings", "settings", "--quorum", len(BANKS)
    )  # so that the second round waits for the slow banks
    f.play()
    whole, slow = f.proxy.sent[BANKS[0]], BANKS[:QUORUM]
    f.wait(lambda status: status["open_round"] == 2)
    f.proxy.sent.clear()
    f.proxy.speeds, f.proxy.freezes = dict.fromkeys(slow, 100_000), freezes
    with ThreadPoolExecutor() as pool:
        codes = set(pool.map(lambda bank: f.submit(bank, 2, retry="2m")["code"], slow))
    most = max(f.proxy.sent[bank] for bank in slow) / whole
    print(f"  they sent up to {most:.0%} of what a bank sends over a good link")
    expect(codes == {"ok"} and most <= 1.15, f"they got {codes}, and sent up to {most:.0%}")
    f.proxy.speeds, f.proxy.freezes = {}, None
    f.right(BANKS[0], f.play(BANKS[QUORUM:])["round"])


@case("F17 A9 F11", nodes=3, etcd=True)
def a_restore_onto_an_etcd_whose_keys_were_deleted_shows_nothing_of_them(f):
    """Bug 116. The etcd keeps its history of the old ledger."""
    manifest = f.play()
    f.backup()
    f.start_etcd = lambda: None  # it goes on running
    for first in 100, 200, 300:
        f.play()
        f.kill(*f.nodes)
        Ledger(f, f.nodes[0], 9).call("DeleteRange", b"\0", b"\0")
        f.restore(first)
        f.resume()
        after = f.right(BANKS[0], f.play()["round"])
        expect((after["round"], after["previous_manifest"]) == (first, manifest["hash"]), f"it has {after}")
    f.nobody_exited()


@case("F2 F3 A2", nodes=4)
def voters_with_disks_from_before_a_node_was_removed_do_not_wait_for_it(f):
    """Bug 117."""
    f.play()
    f.settle()
    removed, voters = take_one_vote_of_four(f)
    copies = {node: f.copy_disk(node, one_is_dead=True) for node in voters[:2]}
    expect(f.order("drain", "node", "drain", removed, again=["bad_request"])["code"] == "ok", "no drain")
    manifest = f.play()
    f.settle()
    f.kill(*f.nodes)
    for node, copy in copies.items():
        f.put_back(node, copy)
    f.start(*f.nodes)
    f.recover_from_the_sound_disk()  # with no --gone for the removed node
    expect(f.wait(lambda _: True), f"they wait: {[f.readiness(node)[1] for node in f.nodes]}")
    rounds_are_kept(f, [manifest, f.play()])


@case("B8 B12", nodes=3)
def a_far_round_that_never_opens_does_not_stop_a_banks_statistics(f):
    """Bug 119."""
    import sealedsum

    add_model(f, "statistics", sealedsum.Statistics.layout())
    banks = [sealedsum.Bank(f.kit(bank), model="statistics", progress=False) for bank in BANKS]
    try:
        sealedsum.Statistics(banks[0], round=10**9, wait=2).sum([1])
    except sealedsum.SealedSumError as refusal:
        expect(re.search("open", str(refusal)), f"it got: {refusal}")
    totals = at_each(banks, lambda bank: sealedsum.Statistics(bank, round=1, wait=60).sum([1]))
    expect(all(list(total) == [len(BANKS)] for total in totals), f"the totals are {totals}")
