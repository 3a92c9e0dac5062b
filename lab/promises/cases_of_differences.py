"""A model of differences, through many rounds with faults at the nodes and at the banks."""

import contextlib
import json
import os
import random
import shutil
import struct
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from common import BANKS, CAP, CARDS, PATIENCE_S, PERHAPS, QUORUM, RETAINED, Stall, now, spoil
from federation import Federation, case, draws, expect

Tensors = dict[str, NDArray[Any]]
Manifest = dict[str, Any]
Part = tuple[int, Tensors, Manifest, Tensors]

KEPT_ROUNDS = 4
STEP_ERROR = 1e-3
SHAPES = {"dense": (300, 512), "large": (20, 600), "mask": (64, 64), "frozen": (8, 600), "pruned": (32, 512)}


def write_model(path: Path, tensors: Tensors) -> Path:
    header, at = {}, 0
    for name, tensor in tensors.items():
        header[name] = {"dtype": "F32", "shape": tensor.shape, "data_offsets": [at, at := at + tensor.nbytes]}
    text = json.dumps(header).encode()
    path.write_bytes(struct.pack("<Q", len(text)) + text + b"".join(t.tobytes() for t in tensors.values()))
    return path


def read_model(path: Path) -> Tensors:
    data = path.read_bytes()
    start = 8 + struct.unpack_from("<Q", data)[0]
    header, body = json.loads(data[8:start]), data[start:]
    return {
        name: np.frombuffer(body[slice(*header[name]["data_offsets"])], "<f4").reshape(-1, shape[1])
        for name, shape in SHAPES.items()
    }


def initial_weights(random_values: np.random.Generator, frozen_rows: int) -> Tensors:
    tensors = {name: random_values.normal(size=shape) for name, shape in SHAPES.items()}
    tensors["large"] *= 100
    tensors["frozen"] = random_values.normal(size=(frozen_rows, SHAPES["frozen"][1]))
    tensors["mask"] = np.triu(np.full(SHAPES["mask"], -1e9), 1)
    tensors["pruned"] = np.maximum(tensors["pruned"], 0)
    return {name: tensor.astype(np.float32) for name, tensor in tensors.items()}


def trained(base: Tensors, random_values: np.random.Generator) -> Tensors:
    """Each bank moves far more than the tolerance, so a move that is dropped or doubled shows."""
    tensors = dict(base)
    for name in "dense", "large", "pruned":
        move = random_values.uniform(-0.4, 0.4, SHAPES[name]).astype(np.float32)
        tensors[name] = base[name] + move * (base[name] != 0)
    return tensors


class Training:
    """Eight banks that train, and the bits that the first of them to fetch each round was given."""

    def __init__(self, f: Federation, outer: tuple[float, float] | None = None, frozen_rows: int = 8) -> None:
        self.f, self.rng, self.counts, self.outer = f, draws(), Counter[str](), outer
        self.seed, self.worst, self.away_until = self.rng.randrange(2**32), 0.0, dict[str, float]()
        self.bases = [initial_weights(np.random.default_rng(self.seed), frozen_rows)]
        self.momentum: dict[str, Any] = dict.fromkeys(SHAPES, 0.0)
        self.slack = 0.0
        self.fetched = dict.fromkeys(BANKS, 0)
        flags = ["--outer-rate", outer[0], "--outer-momentum", outer[1]] if outer else []
        file = write_model(f.folder / "initial", self.bases[0])
        answer = f.order("setup", "model", "add", CARDS, file, "--differences", "--share", "mask", *flags)
        expect(answer["code"] == "ok", f"the model is refused: {answer.get('message')}")
        args = "--kit", f.kit(BANKS[0]), "--round", 1, "--after", 0, "--weight", CAP, file
        answer = f.call("submit", "submit", *args, model=CARDS)
        expect(answer["code"] == "terms", f"a bank that has not consented gets {answer}")
        for bank in BANKS:
            limits = "--differences", "--step-bound", 0.5, "--tolerance", STEP_ERROR, *flags
            f.must("model", "accept", "--kit", f.kit(bank), CARDS, *limits)
            f.must("base", "--kit", f.kit(bank), "--model", CARDS, file)

    def insist(self, op: str, bank: str, rng: random.Random, *args: object) -> Any:
        """Repeat a call until it has a definite answer. Some are killed on the way."""
        give_up = now() + PATIENCE_S
        while now() < give_up:
            kill_after = rng.uniform(0.02, 0.5) if rng.random() < 0.4 else None
            flags = "--kit", self.f.kit(bank), "--retry-for", "10s"
            answer = self.f.call(op, op, *flags, *args, model=CARDS, kill_after=kill_after)
            self.counts[f"{op} {answer['code']}"] += 1
            if answer["code"] not in {*PERHAPS, "not_published", "round_not_open"}:
                return answer
        raise Stall(f"{bank} cannot {op} {args[:2]}: {answer.get('message')}")

    def fetch(self, bank: str, number: int) -> tuple[Manifest, Tensors]:
        rng, out = random.Random(f"{self.seed} fetch {bank} {number}"), self.f.folder / f"base-{bank}"
        out.unlink(missing_ok=True)
        answer = self.insist("fetch", bank, rng, "--round", number, "--wait", "10s", "--out", out)
        expect(answer["code"] == "ok", f"{bank} cannot fetch round {number}: {answer}")
        self.fetched[bank] = number
        return answer["result"]["manifest"], read_model(out)

    def expect_common(self, bank: str, number: int, got: Tensors) -> None:
        for name, tensor in self.bases[number].items():
            expect(got[name].tobytes() == tensor.tobytes(), f"{bank} has another {name} in round {number}")

    def take_part(self, bank: str, number: int) -> Part:
        """Return a bank's weight, or 0 if it has no receipt, what it sent, and what it fetched."""
        if self.fetched[bank] != number - 1:
            self.expect_common(bank, number - 1, self.fetch(bank, number - 1)[1])
        rng = random.Random(f"{self.seed} submit {bank} {number}")
        update = trained(self.bases[number - 1], np.random.default_rng(rng.randrange(2**32)))
        weight, file = rng.randint(CAP * 3 // 4, CAP), write_model(self.f.folder / f"update-{bank}", update)
        args = "--round", number, "--after", number - 1, "--weight", weight, file
        answer = self.insist("submit", bank, rng, *args)
        expect(answer["code"] in ("ok", "duplicate", "round_closed"), f"{bank} in round {number}: {answer}")
        return weight * (answer["code"] != "round_closed"), update, *self.fetch(bank, number)

    def check(self, number: int, parts: dict[str, Part]) -> None:
        weights = {bank: part[0] for bank, part in parts.items() if part[0]}
        before, after = self.bases[-1], next(iter(parts.values()))[3]
        self.bases.append(after)
        for bank, (_, _, manifest, got) in parts.items():
            listed = {entry["bank"]: entry["weight"] for entry in manifest["banks"]}
            expect(listed == weights, f"round {number} has {listed}, but the receipts are {weights}")
            self.expect_common(bank, number, got)
        rate, keep = self.outer or (1, 0)
        self.slack = keep * self.slack + STEP_ERROR  # the momentum carries earlier rounds' errors
        for name in SHAPES:
            moves = (w * (parts[bank][1][name].astype(float) - before[name]) for bank, w in weights.items())
            average = sum(moves) / sum(weights.values())
            self.momentum[name] = keep * self.momentum[name] + average
            error = np.abs(before[name] + rate * (average + keep * self.momentum[name]) - after[name]).max()
            limit = rate * (STEP_ERROR + keep * self.slack)
            expect(error <= limit, f"{name} is off by {error:.2g} in round {number}")
            self.worst = max(self.worst, error)
        for name in "mask", "frozen":
            expect(after[name].tobytes() == self.bases[0][name].tobytes(), f"round {number} moved the {name}")
        expect(not after["pruned"][self.bases[0]["pruned"] == 0].any(), f"round {number} moved a zero")
        self.counts.update(rounds=1, receipts=len(weights))

    def strike_a_bank(self, number: int) -> None:
        bank = self.rng.choice(BANKS)
        state, old = self.f.kit(bank) / "state", self.f.folder / f"old-state-{bank}"
        kind = self.rng.choice(["lost-state", "old-state", "rotten-base", "away"])
        if kind == "away" and len(self.present(number)) > QUORUM + 1:
            self.away_until[bank] = number + KEPT_ROUNDS + 2
        elif kind == "rotten-base":
            files = [path for path in state.glob("**/base/**/*") if path.is_file()]
            for path in self.rng.sample(files, (len(files) + 1) // 2):
                spoil(self.rng, path, self.rng.choice(["flip", "truncate", "delete"]))
            kind = kind if files else "nothing"
        else:
            kind = "old-state" if kind == "old-state" else "lost-state"
            shutil.rmtree(state, ignore_errors=True)
            if kind == "old-state":
                shutil.copytree(old, state)
        self.counts[kind] += 1

    def strike_nodes(self) -> None:
        f, node = self.f, self.rng.choice(self.f.nodes)
        kind = self.rng.choice(["kill", "wipe", "wipe", "kill-all", "rotten-snapshot"])
        time.sleep(self.rng.uniform(0, 1.5))
        f.kill(*(f.nodes if kind == "kill-all" else [node]))
        if kind == "wipe":
            shutil.rmtree(f.data(node))
        elif kind == "rotten-snapshot":
            files = [path for path in f.data(node).glob("store/**/base/**/*") if path.is_file()]
            kind = kind if files and spoil(self.rng, self.rng.choice(files), "flip") else "kill"
        f.start(*f.nodes)
        self.counts[kind] += 1

    def present(self, number: int) -> list[str]:
        return [bank for bank in BANKS if self.away_until.get(bank, 0) <= number]

    def play_round(self, number: int) -> None:
        with ThreadPoolExecutor(len(BANKS)) as pool:
            parts = {bank: pool.submit(self.take_part, bank, number) for bank in self.present(number)}
            if self.f.status().get("disks", {}).get("safe_to_remove_one"):
                self.strike_nodes()
            self.check(number, {bank: part.result() for bank, part in parts.items()})

    def play(self) -> None:
        rounds = int(os.environ.get("CASE_ROUNDS", 30))
        with contextlib.ExitStack() as last:
            last.callback(lambda: print(json.dumps(self.counts), f"largest error {self.worst:.1e}"))
            for number in range(1, rounds + 1):
                self.play_round(number)
                for bank in BANKS if number == 1 else ():
                    shutil.copytree(self.f.kit(bank) / "state", self.f.folder / f"old-state-{bank}")
                self.strike_a_bank(number + 1)
            for bank in BANKS:  # the nodes alone must have the model
                shutil.rmtree(self.f.kit(bank) / "state", ignore_errors=True)
            for bank in BANKS:
                self.expect_common(bank, rounds, self.fetch(bank, rounds)[1])


def short_retention(text: str) -> str:
    return text.replace(f"retain_rounds = {RETAINED}", f"retain_rounds = {KEPT_ROUNDS}")


@case("D1 D2 D3 D4 D5 D7 C1 Q5", nodes=5, edit=short_retention)
def differences_give_every_bank_the_same_bits_under_faults(f: Federation) -> None:
    Training(f).play()


@case("D1 D3 D4 D5 D8", nodes=3, edit=short_retention)
def differences_keep_their_outer_momentum_under_faults(f: Federation) -> None:
    Training(f, outer=(0.7, 0.9)).play()


@case("D1 D2 D3 D4 D5", nodes=3, holders=4, edit=lambda text: without_screen(short_retention(text)))
def differences_work_with_key_holders_under_faults(f: Federation) -> None:
    Training(f).play()


class TornBases(Training):
    def strike_a_bank(self, number: int) -> None:
        """A power cut just after a fetch leaves zeros in some pages of the newest base."""
        for bank in self.rng.sample(BANKS, self.rng.randint(1, len(BANKS))):
            files = [path for path in self.f.kit(bank).glob("state/**/base/*") if path.stat().st_size > 65536]
            newest = max(files, key=lambda path: path.stat().st_mtime)
            size = newest.stat().st_size
            with newest.open("r+b") as file:
                for at in self.rng.sample(range(0, size, 4096), self.rng.choice([1, 40])):
                    os.pwrite(file.fileno(), bytes(min(4096, size - at)), at)
            self.counts["torn-base"] += 1


@case("D1 D2 D4 D10", nodes=3, edit=short_retention)
def differences_outlive_bases_that_had_not_reached_the_disk(f: Federation) -> None:
    TornBases(f).play()


def chunks_at(f: Federation, node: str) -> list[Path]:
    return [path for path in f.data(node).glob("store/**/base/*/*") if path.is_file()]


def empty_when_safe(f: Federation, node: str) -> None:
    give_up, args = now() + PATIENCE_S, ("status", "--kit", f.operator, "--reread")
    while not f.call("status", *args)["result"].get("disks", {}).get("safe_to_remove_one"):
        expect(now() < give_up, f"no disk may be taken away: {f.events[-1].get('message')}")
    print(f"  {node} is emptied while {[n for n in f.nodes if chunks_at(f, n)]} have a snapshot", flush=True)
    f.kill(node)
    shutil.rmtree(f.data(node))
    f.start(node)


def leave_to_the_nodes(training: Training) -> int:
    """Train until the first rounds have expired, and destroy the banks' state. Return the last round."""
    training.away_until = dict.fromkeys(BANKS[QUORUM:], float("inf"))
    for number in range(1, KEPT_ROUNDS + 2):
        training.play_round(number)
    for bank in BANKS[:QUORUM]:
        shutil.rmtree(training.f.kit(bank) / "state")
    return number


@case("A1 D5 S5", nodes=5, edit=short_retention)
def a_snapshot_outlives_every_disk_in_turn_while_no_bank_calls(f: Federation) -> None:
    last = leave_to_the_nodes(training := Training(f))
    for node in f.nodes * 2:
        empty_when_safe(f, node)
    training.expect_common(BANKS[0], last, training.fetch(BANKS[0], last)[1])


@case("A1 D5 F8", nodes=3, edit=short_retention)
def no_disk_is_safe_to_take_while_it_has_the_only_sound_snapshot(f: Federation) -> None:
    last = leave_to_the_nodes(training := Training(f, frozen_rows=20_000))

    def copies() -> list[set[tuple[str, ...]]]:
        return [{path.parts[-2:] for path in chunks_at(f, node)} for node in f.nodes]

    f.settle()
    expect(f.wait(lambda _: (held := copies())[0] and held.count(held[0]) == 3), "there are not three copies")
    for node in f.nodes[1:]:
        spoil(training.rng, training.rng.choice(chunks_at(f, node)), "flip")
    empty_when_safe(f, f.nodes[0])
    training.expect_common(BANKS[0], last, training.fetch(BANKS[0], last)[1])


def without_screen(text: str) -> str:
    return "".join(line for line in text.splitlines(keepends=True) if not line.startswith("norm_limit"))
