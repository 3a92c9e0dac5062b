"""Busy nodes have the banks send both copies of each piece, and then they fail."""

import contextlib
import json
import shutil
import signal
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cases_of_departures import empty, rounds_to_play
from cases_of_slack import saturated
from common import PATIENCE_S, TOLERANCE, now, parse_manifest, read, read_tensor, write_tensor
from federation import Federation, case, draws, expect
from harrowgate import CAPS, RANKED, federation, update

SOME = RANKED[:32]
FAULTS = "kill", "pause", "cut", "one disk", "two disks", "two disks and all nodes"


def everybody_is_needed(profile: str, size: int) -> str:
    text = str(federation("", {bank: CAPS[bank] for bank in SOME}, size, len(SOME)))
    return text.replace('"standard"', f'"{profile}"')


def audit_lines(f: Federation, node: str) -> Iterator[dict[str, object]]:
    for line in read(f.data(node) / "audit.jsonl").splitlines():
        with contextlib.suppress(ValueError):  # the last may be unfinished
            yield json.loads(line)


class BusyRounds:
    """A bank destroys its state as soon as it has a receipt, so it cannot mend what the nodes lose."""

    def __init__(self, f: Federation, size: int) -> None:
        self.f, self.size, self.rng, self.digests = f, size, draws(), dict[str, str]()

    def submit(self, bank: str, number: int) -> None:
        f = self.f
        args = "--kit", f.kit(bank), "--round", number, "--weight", CAPS[bank], "--retry-for", "3m"
        answer = f.call("submit", "submit", "--no-base", *args, f.folder / f"update-{bank}")
        expect(answer["code"] == "ok", f"{bank} has no receipt in round {number}: {answer}")
        shutil.rmtree(f.kit(bank) / "state")
        self.digests[bank] = answer["result"]["receipt"]["digest"]

    def sending_twice(self, number: int) -> set[object]:
        """Return the banks from which two nodes have taken the same piece."""
        takers = defaultdict[tuple[object, object], set[str]](set)
        for node in self.f.nodes:
            for line in audit_lines(self.f, node):
                if (line["action"], line["outcome"], line.get("round")) == ("upload", "ok", number):
                    takers[line["caller"], line["call"]].add(node)
        return {bank for (bank, _), nodes in takers.items() if len(nodes) > 1}

    def await_the_moment(self, number: int) -> None:
        """Some banks that sent twice have receipts, and others are still at it."""
        give_up, enough = now() + PATIENCE_S, self.rng.randint(1, 4)
        while now() < give_up and len(self.digests) < len(SOME):
            twice, done = self.sending_twice(number), set(self.digests)
            if len(twice & done) >= enough and twice - done:
                print(f"  round {number}: {len(twice)} banks send twice, and {len(done)} have receipts")
                return
            time.sleep(0.1)
        expect(False, f"the case is wrong: only {len(self.sending_twice(number))} banks sent twice")

    def strike(self, number: int, fault: str) -> None:
        f, seconds = self.f, self.rng.uniform(1, 12)
        nodes = self.rng.choice(f.placement("default", number, SOME[0]))[:2]
        node = self.rng.choice(nodes)
        print(f"  round {number}: {fault}, at {nodes if 'two' in fault else node}", flush=True)
        if fault == "kill":
            f.kill(node)
            time.sleep(seconds)
        elif fault == "pause":
            paused = f.processes.pop(node)  # or the saturation would wake it
            time.sleep(0.1)
            paused.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            f.processes[node] = paused
            f.signal(node, signal.SIGCONT)
        elif fault == "cut":
            with f.cut(f.apart([node])):
                time.sleep(seconds)
        else:
            f.kill(*f.nodes * ("all" in fault))
            empty(f, nodes if "two" in fault else [node])
        f.start(*f.nodes)

    def judge(self, number: int) -> None:
        f = self.f
        answer = f.fetch(SOME[0], number, wait=f"{PATIENCE_S}s")
        expect(answer["code"] == "ok", f"round {number} gives {answer['code']}: {f.status().get('why')}")
        want = sum(CAPS[bank] * update(number, bank, self.size).astype(float) for bank in SOME)
        error = np.abs(read_tensor(f.folder / "average") - want / sum(CAPS[bank] for bank in SOME)).max()
        expect(error <= TOLERANCE, f"round {number} is off by {error:.2g}")
        self.settle()
        for node in f.nodes:
            body = f.ask(node, f.operator, "GET", f"/v1/rounds/{number}/manifest?detail=full")[1]
            expect(parse_manifest(body)["digests"] == self.digests, f"{node} lists other updates")
        f.must("audit", "--kit", f.operator, "--round", number)

    def settle(self) -> None:
        is_whole = self.f.wait(
            lambda s: (
                s["disks"]["complete"]
                and not any(n.get("down") or n.get("quiet") or n["slow"] for n in s["nodes"])
            ),
            3 * PATIENCE_S,
        )
        expect(is_whole, is_whole or f"the cluster does not mend itself: {self.f.status()}")

    def play(self) -> None:
        f, faults, played = self.f, self.rng.sample(FAULTS, len(FAULTS)), Counter[str]()
        self.settle()
        for number in rounds_to_play(len(FAULTS)):
            self.digests = {}
            for bank in SOME:
                write_tensor(f.folder / f"update-{bank}", update(number, bank, self.size))
            f.must("round", "open", "--kit", f.operator, "--round", number)
            with ThreadPoolExecutor(len(SOME) // 2) as pool:
                with saturated(f):
                    calls = pool.map(self.submit, SOME, [number] * len(SOME))
                    self.await_the_moment(number)
                    self.strike(number, fault := faults[number % len(faults)])
                list(calls)
            self.judge(number)
            played[fault] += 1
        print(json.dumps(played))
        f.nobody_exited()


PROMISES = "S15 S19 C1 C4 C6 C9 R1 F1 F4 N2"


@case(PROMISES, nodes=5, edit=lambda _: everybody_is_needed("standard", 300_000))
def updates_that_banks_send_twice_outlive_faults_in_standard(f: Federation) -> None:
    BusyRounds(f, 300_000).play()


@case(PROMISES, nodes=6, zones=3, edit=lambda _: everybody_is_needed("compact", 2_500_000))
def updates_that_banks_send_twice_outlive_faults_in_compact_with_sites(f: Federation) -> None:
    BusyRounds(f, 2_500_000).play()
