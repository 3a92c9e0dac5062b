"""Rounds that stay open until pieces have been deleted, while disks are lost, rolled back and rotten."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cases_of_load import ciphertexts_of
from common import BANKS, DEADLINE_S, PARAMETERS, PATIENCE_S, PERHAPS, QUORUM, now, spoil
from federation import Federation, case, draws, expect

SIZE = 300_001
SLACK_S = 10


def long_rounds(text: str) -> str:
    """A round waits for every bank, and has a checkpoint a second after each receipt."""
    text = text.replace(f"parameters = {PARAMETERS}", f"parameters = {SIZE}")
    return text.replace(f"quorum = {QUORUM}", f"quorum = {len(BANKS)}").replace(f'"{DEADLINE_S}s"', '"4s"')


class LongRounds:
    """A bank destroys its state as soon as it has a receipt, so it cannot mend what the nodes lose."""

    def __init__(self, f: Federation, size: int = SIZE) -> None:
        self.f, self.size, self.rng, self.counts = f, size, draws(), Counter[str]()

    def submit(self, bank: str, number: int) -> None:
        give_up = now() + PATIENCE_S
        while (answer := self.f.submit(bank, number, size=self.size))["code"] in PERHAPS and now() < give_up:
            self.counts["repeats"] += 1
        expect(answer["code"] in ("ok", "duplicate"), f"{bank} has no receipt in round {number}: {answer}")
        shutil.rmtree(self.f.kit(bank) / "state")
        self.counts["receipts"] += 1

    def settle(self) -> None:
        is_safe = self.f.wait(lambda status: status["disks"]["safe_to_remove_one"], PATIENCE_S)
        expect(is_safe, is_safe or f"the cluster does not mend itself: {self.f.status()}")

    def wait_for_slack(self, banks: list[str]) -> None:
        """Once no disk has a piece of these banks, three must have their sum. So they must after 10 s."""
        until, were_there = now() + SLACK_S, False
        while now() < until:
            if any(ciphertexts_of(self.f, bank, self.f.nodes) for bank in banks):
                were_there = True
            elif were_there:
                self.counts["pieces seen gone"] += 1
                return
            time.sleep(0.2)
        self.counts["pieces stayed"] += 1

    def copy_disk(self, node: str) -> None:
        copy = self.f.folder / f"copy-{node}"
        shutil.rmtree(copy, ignore_errors=True)
        self.f.signal(node, signal.SIGSTOP)
        os.waitid(os.P_PID, self.f.processes[node].pid, os.WSTOPPED)
        subprocess.run(["cp", "-a", "--sparse=always", self.f.data(node), copy], check=True)
        self.f.signal(node, signal.SIGCONT)

    def rot(self, node: str, *kinds: str) -> None:
        for path in [p for kind in kinds for p in self.f.data(node).glob(f"store/rounds/*/{kind}/**/*")]:
            if path.is_file() and spoil(self.rng, path, self.rng.choice(["flip", "truncate", "delete"])):
                self.counts["files spoilt"] += 1

    def strike(self, number: int, disks: int) -> list[str]:
        f, nodes = self.f, self.rng.sample(self.f.nodes, disks)
        kinds = {node: self.rng.choice(["wipe", "rollback", "rot", "rot-running"]) for node in nodes}
        stops_all = self.rng.random() < 0.3
        print(f"  round {number}: {kinds}" + ", and every node is killed" * stops_all, flush=True)
        f.kill(*(f.nodes if stops_all else [node for node in nodes if kinds[node] != "rot-running"]))
        for node, kind in kinds.items():
            if kind.startswith("rot"):
                self.rot(node, "partials", *self.rng.choice([(), ("pieces",), ("pieces", "results")]))
                continue
            shutil.rmtree(f.data(node))
            if kind == "rollback":
                command = ["cp", "-a", "--sparse=always", f.folder / f"copy-{node}", f.data(node)]
                subprocess.run(command, check=True)
        f.start(*f.nodes)
        self.counts.update([*kinds.values(), f"{disks} at once", *["kill-all"] * stops_all])
        return [node for node in nodes if kinds[node] == "rot-running"]

    def play_round(self, number: int) -> None:
        f, banks, unaware = self.f, self.rng.sample(BANKS, len(BANKS)), list[str]()
        expect(f.wait(lambda status: status["open_round"] == number), f"round {number} does not open")
        for wave in banks[:3], banks[3:6], banks[6:]:
            self.restart(unaware)
            with ThreadPoolExecutor() as pool:
                calls = [pool.submit(self.submit, bank, number) for bank in wave[:-1]]
                if is_early := self.rng.random() < 0.4:  # during an upload, a checkpoint or a deletion
                    time.sleep(self.rng.uniform(0, 2.5))
                    unaware = self.strike(number, 1)
                for call in calls:
                    call.result()
            if not is_early:
                self.copy_disk(self.rng.choice(f.nodes))
                self.wait_for_slack(wave[:-1])
                unaware = self.strike(number, 2 if len(f.nodes) >= 5 else 1)
            self.submit(wave[-1], number)
        published = f.wait(lambda status: status["latest_published"] == number, PATIENCE_S)
        expect(published, published or f"round {number} does not publish: {f.status()}")
        listed = [entry["bank"] for entry in f.right(BANKS[0], number)["banks"]]
        expect(listed == BANKS, f"round {number} has {listed}")
        f.right(BANKS[1], self.rng.randint(max(1, number - 5), number))
        self.restart(unaware)
        self.counts["rounds"] += 1

    def restart(self, unaware: list[str]) -> None:
        """Rot counts as a lost disk until its node has read the file again, which it does at a start."""
        self.f.kill(*unaware[:1])
        self.f.start(*unaware)
        self.settle()
        if unaware[1:]:
            self.restart(unaware[1:])

    def play(self) -> None:
        self.settle()
        for node in self.f.nodes:
            self.copy_disk(node)
        try:
            for number in range(1, int(os.environ.get("CASE_ROUNDS", 6)) + 1):
                self.play_round(number)
        finally:
            print(json.dumps(self.counts))
        self.f.nobody_exited()
        expect(self.counts["pieces seen gone"], "no piece was deleted before its round closed")


@case("S2 S3 S5 S11 C1 C6 F2 F5 F8 A1", nodes=5, edit=long_rounds)
def long_rounds_outlive_two_disks_after_their_pieces_have_gone(f: Federation) -> None:
    LongRounds(f).play()


@case("S2 S5 S11 C1 C6 F2 F8 A1", nodes=3, edit=long_rounds)
def long_rounds_outlive_one_disk_of_three_after_another(f: Federation) -> None:
    LongRounds(f).play()


@case("S2 S3 S5 S11 C1 C6 F2 F5 F8 A1", nodes=6, zones=3, groups=2, edit=long_rounds)
def long_rounds_outlive_two_disks_with_sites_and_groups(f: Federation) -> None:
    LongRounds(f).play()


@case("S12 F22 C1 C6", nodes=6, zones=3, edit=long_rounds)
def long_rounds_outlive_a_site_that_goes_silent_at_a_receipt(f: Federation) -> None:
    """The site comes back in the same round or after it, and with its disks or without."""
    rounds = LongRounds(f)
    rng = rounds.rng

    def submit(banks: list[str], number: int) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda bank: rounds.submit(bank, number), banks))

    def come_back(site: list[str]) -> None:
        if is_lost := rng.random() < 0.6:
            f.kill(*site)
        for node in site:
            shutil.rmtree(f.data(node)) if is_lost else f.signal(node, signal.SIGCONT)
        f.start(*site)
        rounds.counts["sites lost" if is_lost else "sites paused"] += 1

    for number in range(1, int(os.environ.get("CASE_ROUNDS", 6)) + 1):
        rounds.settle()
        is_whole = f.wait(
            lambda s, n=number: (
                s["open_round"] == n and not any(x.get("down") or x["slow"] for x in s["nodes"])
            )
        )
        expect(is_whole, is_whole or f"round {number} does not open with every node: {f.status()}")
        site, early = f.nodes[rng.randrange(3) :: 3], rng.choice([2, 5, len(BANKS)])
        submit(BANKS[:early], number)
        for node in site:
            f.signal(node, signal.SIGSTOP)
        print(f"  round {number}: {site} are silent after {early} receipts", flush=True)
        submit(BANKS[early:-1], number)
        if returns_in_time := rng.random() < 0.5:
            time.sleep(rng.uniform(0, 6))
            come_back(site)
        submit(BANKS[early:][-1:], number)
        published = f.wait(lambda status, n=number: status["latest_published"] == n, PATIENCE_S)
        expect(published, published or f"round {number} does not publish: {f.status()}")
        expect(len(f.right(BANKS[0], number)["banks"]) == len(BANKS), f"round {number} lacks a bank")
        if not returns_in_time:
            come_back(site)
        rounds.counts["rounds"] += 1
    print(json.dumps(rounds.counts))
