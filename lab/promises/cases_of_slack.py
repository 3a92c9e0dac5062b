"""Promise 11 while sums are slow: two disks go just after a receipt, and so does its bank."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cases_of_departures import empty, rounds_to_play
from common import PATIENCE_S, TOLERANCE, now, read_tensor, write_tensor
from federation import Federation, case, draws, expect
from harrowgate import CAPS, RANKED, federation, update

SIZE, SOME = 200_000, RANKED[:24]
UPLOAD = 40 * SIZE  # bytes, and about those of a round's sums
Trouble = Callable[[], contextlib.AbstractContextManager[None]]


def everybody_is_needed(text: str) -> str:
    return str(federation(text, {bank: CAPS[bank] for bank in SOME}, SIZE, len(SOME)))


class SlowRounds:
    def __init__(self, f: Federation) -> None:
        self.f, self.rng, self.receipted = f, draws(), dict[str, float]()

    def submit(self, bank: str, number: int, delay: float = 0) -> None:
        f = self.f
        file = write_tensor(f.folder / f"update-{bank}", update(number, bank, SIZE))
        time.sleep(delay)
        args = "--kit", f.kit(bank), "--round", number, "--weight", CAPS[bank], "--retry-for", "3m", file
        answer = f.call("submit", "submit", "--no-base", *args, link=bank)
        expect(answer["code"] in ("ok", "duplicate"), f"{bank} has no receipt: {answer}")
        self.receipted.setdefault(bank, answer["end"])

    def strike(self, number: int, nth: int) -> tuple[list[str], list[str]]:
        """Kill every node at the nth receipt. Return two replicas, and the banks that it covers."""
        f, give_up = self.f, now() + PATIENCE_S
        nodes = self.rng.choice(f.placement("default", number, SOME[0]))[:2]
        while len(self.receipted) < nth:
            expect(now() < give_up, f"only {len(self.receipted)} banks have a receipt after {PATIENCE_S} s")
            time.sleep(0.01)
        gone = list(self.receipted)
        f.kill(*f.nodes)  # or the sockets of a slow link would still deliver megabytes from the dead
        print(f"  round {number}: {nodes} go; {len(gone)} banks have receipts")
        return nodes, gone

    def play_round(self, number: int, trouble: Trouble, early: int, gap: float) -> None:
        """So many banks come before the trouble, and the rest so many seconds apart, but for the last."""
        f, self.receipted = self.f, {}
        is_whole = f.wait(
            lambda s: (
                s["disks"]["safe_to_remove_one"] and not any(n.get("down") or n["slow"] for n in s["nodes"])
            ),
            PATIENCE_S,
        )
        expect(is_whole, is_whole or f"the cluster does not mend itself: {f.status()}")
        f.must("round", "open", "--kit", f.operator, "--round", number)
        with ThreadPoolExecutor(len(SOME)) as pool:
            list(pool.map(self.submit, SOME[:early], [number] * early))
            with trouble():
                calls = [pool.submit(self.submit, b, number, i * gap) for i, b in enumerate(SOME[early:-1])]
                nodes, gone = self.strike(number, early + self.rng.randint(1, 6))
            for bank in gone:
                shutil.rmtree(f.kit(bank) / "state")
            empty(f, nodes)
            f.start(*f.nodes)
            self.finish(number, gone, [call.result for call in calls])

    def finish(self, number: int, gone: list[str], pending: list[Callable[[], None]]) -> None:
        f = self.f
        for wait in pending:
            wait()
        for bank in SOME:
            if bank not in gone:
                self.submit(bank, number)
        answer = f.fetch(gone[0], number, wait="60s")
        expect(answer["code"] == "ok", f"round {number} gives {answer['code']}: {f.status().get('why')}")
        updates, weights = [update(number, b, SIZE) for b in SOME], [float(CAPS[b]) for b in SOME]
        error = np.abs(read_tensor(f.folder / "average") - np.average(updates, 0, weights)).max()
        expect(error <= TOLERANCE, f"round {number} is off by {error:.2g}")

    def play(self, trouble: Trouble, early: int = 2, gaps: tuple[float, ...] = (0, 0.5, 1.5)) -> None:
        for number in rounds_to_play(2):
            self.play_round(number, trouble, early, self.rng.choice(gaps))
        self.f.nobody_exited()


@contextlib.contextmanager
def saturated(f: Federation) -> Iterator[None]:
    """The nodes share one core, and run for a quarter of the time."""

    def confine(cores: set[int]) -> None:
        for process in list(f.processes.values()):
            for thread in os.listdir(f"/proc/{process.pid}/task"):  # noqa: PTH208
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)

    def stutter(over: threading.Event) -> None:
        while not over.is_set():
            for number, seconds in (signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.02):
                for node in f.nodes:
                    f.signal(node, number)
                time.sleep(seconds)

    cores, over = os.sched_getaffinity(0), threading.Event()
    confine({max(cores)})
    with ThreadPoolExecutor() as pool:
        pool.submit(stutter, over)
        try:
            yield
        finally:
            over.set()
    confine(cores)


@case("S3 S15 C1 C6", nodes=5, edit=everybody_is_needed)
def slack_holds_at_saturated_nodes(f: Federation) -> None:
    SlowRounds(f).play(lambda: saturated(f))


@case("S3 S15 C1 C6", nodes=5, edit=everybody_is_needed)
def slack_holds_behind_links_that_have_just_slowed(f: Federation) -> None:
    """A node needs over 5 s to copy the sums of which it is the third replica."""

    @contextlib.contextmanager
    def narrow() -> Iterator[None]:
        f.peer_speed = UPLOAD // len(f.nodes) // 5
        f.rewire()
        try:
            yield
        finally:
            f.peer_speed = None
            f.rewire()

    SlowRounds(f).play(narrow)


@case("S3 S15 C1 C6", nodes=5, edit=everybody_is_needed)
def slack_holds_on_disks_that_have_just_slowed(f: Federation) -> None:
    """Each fsync of a store is late. The ledger calls fdatasync, and stays quick. This needs strace."""

    @contextlib.contextmanager
    def late_syncs() -> Iterator[None]:
        command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync"]
        command += ["-e", "inject=fsync:delay_enter=700000"]
        with contextlib.ExitStack() as tracers:
            for process in f.processes.values():
                tracer = tracers.enter_context(subprocess.Popen([*command, "-p", str(process.pid)]))
                tracers.callback(tracer.terminate)
            yield

    SlowRounds(f).play(late_syncs)


@case("S3 S15 C1 C6", nodes=5, proxied=True, edit=everybody_is_needed)
def slack_holds_when_slow_uploads_end_together_at_the_deadline(f: Federation) -> None:
    """The links between the nodes have only a fifth more room than the uploads' copies need."""
    deadline = 25
    f.order("settings", "settings", "--deadline", f"{deadline}s")

    @contextlib.contextmanager
    def slow_banks() -> Iterator[None]:
        assert f.proxy
        f.proxy.speeds = dict.fromkeys(SOME, UPLOAD / (deadline - 2))
        f.peer_speed = int(1.2 * sum(f.proxy.speeds.values()) / len(f.nodes))
        f.rewire()
        try:
            yield
        finally:
            f.proxy.speeds, f.peer_speed = {}, None
            f.rewire()

    SlowRounds(f).play(slow_banks, early=0, gaps=(0,))
