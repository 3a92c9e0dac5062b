#!/usr/bin/env python3
"""Offer five nodes more than they can take, and check that they still do as much. See README.md."""

import argparse
import itertools
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from rig import NODES, Outcome, end, enter_private_network, new_rig, workload

LEAST_SHARE = 0.85  # of the best goodput, at every load above the capacity
QUORUM = 3


@dataclass(frozen=True)
class Shortage:
    """Nodes that lack one thing, and can take about `capacity` banks before the deadline."""

    capacity: int
    deadline_s: int
    play: Callable[[Path, int, int], Outcome]


def starved_nodes(programs: Path, banks: int, deadline_s: int) -> Outcome:
    with new_rig(programs, workload(banks, QUORUM, 500_000, deadline_s, deadline_s)) as rig:
        rig.found_cluster()
        rig.start_banks(banks)
        with rig.starved():
            time.sleep(deadline_s)
        return rig.outcome()


def slow_disks(programs: Path, banks: int, deadline_s: int) -> Outcome:
    slowed = f"""
[cluster]
nodes = 5
group_banks = 5000
[[fault]]
at = "time:0"
action = "slow-disk"
target = "all"
for_s = {deadline_s}
"""
    with new_rig(programs, workload(banks, QUORUM, 1_000_000, deadline_s, deadline_s) + slowed) as rig:
        rig.start_banks(banks)
        return rig.outcome()


def narrow_links(programs: Path, banks: int, deadline_s: int) -> Outcome:
    """Each node is a site. It copies to its two neighbours, and takes 0.5 MB/s from those together."""
    sites = "".join(f'[[site]]\nname = "s{n}"\nnodes = 1\n' for n in NODES)
    paths = "".join(
        f'[[path]]\nbetween = ["s{a}", "s{b}"]\nround_trip_ms = 2\nlink_mb_s = 0.25\n'
        for a, b in itertools.combinations(NODES, 2)
    )
    text = workload(banks, QUORUM, 500_000, deadline_s, deadline_s) + "[cluster]\ngroup_banks = 5000\n"
    with new_rig(programs, text + sites + paths) as rig:
        rig.start_banks(banks)
        return rig.outcome()


SHORTAGES = {
    "processor": Shortage(250, 20, starved_nodes),
    "disk": Shortage(78, 20, slow_disks),
    "link": Shortage(57, 30, narrow_links),
}


def goodput(programs: Path, name: str, loads: list[float]) -> list[str]:
    """Print the receipts at each load, and return what went wrong."""
    shortage, receipts, faults = SHORTAGES[name], {}, []
    for load in loads:
        banks = round(load * shortage.capacity)
        outcome = shortage.play(programs, banks, shortage.deadline_s)
        faults += outcome.faults()
        receipts[load] = outcome.receipts_within(shortage.deadline_s) if outcome.report.get("rounds") else 0
        # An update is larger in a larger federation, so the same bytes make fewer receipts.
        mb = receipts[load] and receipts[load] * outcome.report["rounds"][0]["update_bytes"] / 1e6
        got = f"{receipts[load]} receipts in time ({mb:.0f} MB)"
        print(f"{name} at {load:g}x: {got}, of {banks} banks", flush=True)
    best = max(receipts.values())
    low = [load for load in loads if load > 1 and receipts[load] < LEAST_SHARE * best]
    return faults + [f"{receipts[load] / best:.0%} of the best goodput at {load:g}x" for load in low]


def first_receipt_after_restart(programs: Path, banks: int) -> tuple[float, list[str]]:
    """Kill every node as the banks begin to come, and start them again, starved, once all are waiting."""
    down_s, starved_s = 15, 30
    with new_rig(programs, workload(banks, min(banks, 200), 100_000, 60, down_s)) as rig:
        rig.found_cluster()
        rig.start_banks(banks)
        opened = time.monotonic()
        time.sleep(0.5)
        end(rig.nodes)
        time.sleep(down_s)
        with rig.starved():
            began = time.monotonic()
            rig.start_nodes()
            while time.monotonic() < began + starved_s and not rig.has_logged("published"):
                time.sleep(0.2)
        faults = rig.outcome().faults()
        later = [at - (began - opened) for at in rig.receipt_times() if at > began - opened]
    first = min(later, default=float("inf"))
    print(f"restart with {banks} banks: the first receipt came after {first:.1f} s", flush=True)
    return first, faults


def restart(programs: Path) -> list[str]:
    few, few_faults = first_receipt_after_restart(programs, 10)
    many, many_faults = first_receipt_after_restart(programs, 2400)
    late = [f"the first receipt was {many / few:.1f} times as late with many banks"] if many > 2 * few else []
    return few_faults + many_faults + late


def main() -> int:
    names = [*SHORTAGES, "restart"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the folder of the built programs")
    parser.add_argument("--only", nargs="+", choices=names, default=names)
    parser.add_argument("--loads", nargs="+", type=float, default=[1, 2, 5, 10], help="times the capacity")
    args = parser.parse_args()
    enter_private_network()
    programs, failed = args.programs.resolve(), False
    for name in args.only:
        for fault in restart(programs) if name == "restart" else goodput(programs, name, args.loads):
            print(f"FAILED {name}: {fault}", flush=True)
            failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
