#!/usr/bin/env python3
"""Prints what this Linux machine is doing, as one line of JSON every half second, until it is stopped.

Start it on each node's machine before a run of `sealedsum bench`, and give its output to table.py.
"""

import argparse
import json
import time
import urllib.request
from pathlib import Path

STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRICS = ("sealedsum_short_of", "sealedsum_waiting_banks")


def processor() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return dict(zip(STATES, map(int, ticks), strict=False))


def program(name: str) -> dict[str, int]:
    """Returns the ticks that each process of that name has spent outside the kernel and inside it."""
    ticks = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            head, _, rest = path.read_text().rpartition(")")
        except OSError:  # It has just ended.
            continue
        if head.endswith("(" + name):
            fields = rest.split()
            ticks[f"user {path.parent.name}"] = int(fields[11])
            ticks[f"kernel {path.parent.name}"] = int(fields[12])
    return ticks


def disk(device: str) -> dict[str, int]:
    fields = list(map(int, Path(f"/sys/class/block/{device}/stat").read_text().split()))
    return {"read": fields[2] * 512, "written": fields[6] * 512, "busy_ms": fields[9]}


def link(interface: str) -> dict[str, int]:
    folder = Path("/sys/class/net", interface, "statistics")
    return {way: int((folder / f"{way}_bytes").read_text()) for way in ("rx", "tx")}


def metrics(address: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=0.4) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:  # The node is down, or very busy.
        return {}
    pairs = (line.rpartition(" ") for line in lines if line.startswith(METRICS))
    return {name: float(value) for name, _, value in pairs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", required=True, help="the block device of the node's data, such as sda")
    parser.add_argument("--link", required=True, help="the network interface, such as eth0")
    parser.add_argument("--admin", default="127.0.0.1:7401", help="the node's admin_listen")
    options = parser.parse_args()
    while True:
        sample = {
            "time": time.time(),
            "processor": processor(),
            "node": program("sealedsumd"),
            "disk": disk(options.disk),
            "link": link(options.link),
            "metrics": metrics(options.admin),
        }
        print(json.dumps(sample), flush=True)
        time.sleep(0.5 - time.time() % 0.5)


if __name__ == "__main__":
    main()
