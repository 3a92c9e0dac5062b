"""The table and the plot."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from numpy.typing import NDArray

from training import Case

Areas = dict[Case, NDArray[np.float64]]
"""Held-out precision-recall area by seed, round and bank. It is NaN where no fraud was held out."""

STYLES = {
    Case.ALONE: {"color": "#999999"},
    Case.SHARED: {"color": "#E69F00"},
    Case.PLAINTEXT: {"color": "#56B4E9", "linewidth": 4},
    Case.SEALEDSUM: {"color": "#000000", "linestyle": "--"},
}


def mean(areas: NDArray[np.float64], axis: int = -1) -> NDArray[np.float64]:
    return np.ma.masked_invalid(areas).mean(axis=axis).filled(np.nan)


def spread(by_seed: NDArray[np.float64], digits: int = 3) -> str:
    deviation = f" ± {by_seed.std(ddof=1):.{digits}f}" if len(by_seed) > 1 else ""
    return f"{by_seed.mean():.{digits}f}{deviation}"


def table(areas: Areas) -> str:
    """Means over banks, ± the standard deviation between seeds."""
    lines = ["| case | all banks | smaller half | larger half | all, best round |", "| --- " * 5 + "|"]
    for case, by_seed in areas.items():
        last = by_seed[:, -1]
        columns = [mean(last), *map(mean, np.array_split(last, 2, axis=1)), mean(by_seed).max(axis=1)]
        lines.append(f"| {case.value} | {' | '.join(map(spread, columns))} |")
    gap = mean(areas[Case.SEALEDSUM][:, -1]) - mean(areas[Case.PLAINTEXT][:, -1])
    return "\n".join([*lines, "", f"SealedSum minus plaintext, seed by seed: {spread(gap, 4)}"])


def plot(areas: Areas, sizes: list[int], source: str, path: Path) -> None:
    figure = Figure(figsize=(11, 4.4), layout="constrained")
    by_round, by_size = figure.subplots(1, 2, sharey=True)
    for case, by_seed in areas.items():
        curves = mean(by_seed)
        rounds = np.arange(1, curves.shape[1] + 1)
        by_round.plot(rounds, curves.mean(axis=0), label=case.value, **STYLES[case])
        by_round.fill_between(
            rounds, curves.min(0), curves.max(0), color=STYLES[case]["color"], alpha=0.1, lw=0
        )
        by_size.plot(sizes, mean(by_seed[:, -1], axis=0), marker=".", **STYLES[case])
    by_round.set(xlabel="round", ylabel="precision-recall area, held out")
    by_round.set_title("Mean over banks (bands: range of seeds)")
    by_size.set(xlabel="bank's training rows", xscale="log", title="Each bank, after the last round")
    figure.legend(loc="outside lower center", ncols=len(areas), frameon=False)
    figure.suptitle(f"{source}; {len(sizes)} banks, {len(areas[Case.ALONE])} seed(s)")
    figure.savefig(path, dpi=110)
