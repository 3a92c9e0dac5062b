"""The table and the plot."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from numpy.typing import NDArray

from together import Verdict
from training import Case, Outcome
from transactions import Book

Outcomes = dict[Case, list[Outcome]]
"""For each case, one outcome for each seed."""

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


def table(outcomes: Outcomes, verdicts: dict[Case, list[Verdict]]) -> str:
    """Means, ± the standard deviation between seeds."""
    titles = ["case", "within a bank", "smaller half", "best round", "all rows together", "log loss"]
    lines, by_case = [f"| {' | '.join(titles)} |", "| --- " * len(titles) + "|"], {}
    for case in Case:
        areas = areas_of(outcomes[case])
        smaller = np.array_split(areas[:, -1], 2, axis=1)[0]
        joint = np.array([(verdict.average_precision, verdict.log_loss) for verdict in verdicts[case]]).T
        by_case[case] = np.array([mean(areas[:, -1]), mean(smaller), mean(areas).max(axis=1), *joint])
        lines.append(f"| {case.value} | {' | '.join(map(spread, by_case[case]))} |")
    for title, case in (
        ("personalized minus shared", Case.SHARED),
        ("SealedSum minus plaintext", Case.PLAINTEXT),
    ):
        lines.append(f"| *{title}* | {' | '.join(map(spread, by_case[Case.SEALEDSUM] - by_case[case]))} |")
    return "\n".join(lines)


def areas_of(by_seed: list[Outcome]) -> NDArray[np.float64]:
    """By seed, round and bank. An area is NaN where no fraud was held out."""
    return np.array([outcome.areas for outcome in by_seed])


def plot(outcomes: Outcomes, books: list[list[Book]], source: str, path: Path) -> None:
    figure = Figure(figsize=(13, 4.4), layout="constrained")
    by_round, by_size, by_rate = figure.subplots(1, 3)
    by_size.sharey(by_round)
    sizes = [len(book.train) for book in books[0]]
    for case, by_seed in outcomes.items():
        areas = areas_of(by_seed)
        curves = mean(areas)
        rounds = np.arange(1, curves.shape[1] + 1)
        by_round.plot(rounds, curves.mean(axis=0), label=case.value, **STYLES[case])
        by_round.fill_between(
            rounds, curves.min(0), curves.max(0), color=STYLES[case]["color"], alpha=0.1, lw=0
        )
        by_size.plot(sizes, mean(areas[:, -1], axis=0), marker=".", **STYLES[case])
    rates = [book.held_out.fraud.mean() for of_seed in books for book in of_seed]
    for case in (Case.SHARED, Case.SEALEDSUM):
        predicted = [p.mean() for outcome in outcomes[case] for p in outcome.probabilities]
        by_rate.scatter(rates, predicted, s=14, color=STYLES[case]["color"])
    by_rate.axline((0, 0), slope=1, color="#999999", linewidth=1)
    by_round.set(xlabel="round", ylabel="precision-recall area, held out")
    by_round.set_title("Mean over banks (bands: range of seeds)")
    by_size.set(xlabel="bank's training rows", xscale="log", title="Each bank, after the last round")
    by_rate.set(xlabel="true share of bad rows", ylabel="predicted share", title="Each bank, in each seed")
    by_rate.locator_params(axis="x", nbins=5)
    figure.legend(loc="outside lower center", ncols=len(outcomes), frameon=False)
    figure.suptitle(f"{source}; {len(sizes)} banks, {len(books)} seed(s)")
    figure.savefig(path, dpi=100)
