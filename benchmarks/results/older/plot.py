"""Draws the plots of journal/older-figures.md from the reports in this folder. Needs matplotlib."""

import json
import statistics
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
IMAGES = HERE.parents[2] / "docs" / "images"


def report(name: str) -> dict:
    return json.loads((HERE / f"{name}.json").read_text())


def waits() -> None:
    runs = {
        "harrowgate": "A kill at the peak of even rounds",
        "harrowgate-endgame": "Faults at close or publication",
    }
    figure, axes = plt.subplots(1, 2, figsize=(9, 3.2), sharey=True, layout="constrained")
    for axis, (name, title), target in zip(axes, runs.items(), (5, 3), strict=True):
        rounds = report(name)["rounds"]
        for offset, key, label in (
            (-0.2, "added_wait_s", "added wait"),
            (0.2, "receipt_wait_s", "receipt wait"),
        ):
            axis.bar([r["round"] + offset for r in rounds], [r[key]["p99"] for r in rounds], 0.4, label=label)
        axis.axhline(target, color="grey", linestyle="--", label="target")
        axis.set(title=title, xlabel="round")
    axes[0].set_ylabel("p99, seconds")
    axes[0].legend(loc="upper left")
    figure.savefig(IMAGES / "harrowgate.png", dpi=110)


def cost_of_a_bank() -> None:
    """Each entry of the file is one line of the plot: a list of rounds with the same load on a node."""
    figure, axis = plt.subplots(figsize=(5.5, 3.4), layout="constrained")
    for label, runs in report("cost-of-a-bank").items():
        points = [(run["nodes"], 1000 * run["node_cpu_s"] / run["banks"]) for run in runs]
        sizes = sorted({nodes for nodes, _ in points})
        medians = [statistics.median(ms for nodes, ms in points if nodes == size) for size in sizes]
        (line,) = axis.plot(sizes, medians, label=label)
        axis.plot(*zip(*points, strict=True), "o", color=line.get_color(), markersize=4)
    axis.set(xscale="log", xlabel="nodes, with 100 banks each", ylabel="node CPU for each bank, ms")
    axis.set_ylim(0, 1.3 * axis.get_ylim()[1])
    axis.minorticks_off()
    axis.set_xticks((10, 30, 100), ("10", "30", "100"))
    axis.legend()
    figure.savefig(IMAGES / "cost-of-a-bank.png", dpi=110)


if __name__ == "__main__":
    waits()
    cost_of_a_bank()
