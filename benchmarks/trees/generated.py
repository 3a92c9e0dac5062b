"""Tables like those of fraud teams, drawn at random: a seed decides the size, the columns and the signal."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

HELD_OUT = 300_000


@dataclass(frozen=True)
class Drawn:
    about: str
    objective: str
    x: Any
    y: Any
    weight: Any
    rows: int
    """The rows after so many are held out."""


def draw(seed: int, most_rows: int = 2_000_000) -> Drawn:
    """A quarter of the tables are regressions. Sizes and rates of fraud are even on a logarithmic scale."""
    random = np.random.default_rng([seed, 89])
    rows = int(np.exp(random.uniform(np.log(10_000), np.log(most_rows))))
    x, signal, notes = _columns(random, rows + HELD_OUT)
    weight = np.ones(len(x))
    if random.random() < 0.3:
        spread = random.uniform(1, 3)
        weight, notes = (
            random.lognormal(random.uniform(0, 4), spread, len(x)),
            [*notes, f"weights of sigma {spread:.1f}"],
        )
    if seed % 4:
        signal *= random.uniform(1, 3)
        rate, low, high = np.exp(random.uniform(np.log(0.0005), np.log(0.05))), -120.0, 10.0
        for _ in range(25):
            middle = (low + high) / 2
            low, high = (
                (middle, high) if np.mean(1 / (1 + np.exp(-signal - middle))) < rate else (low, middle)
            )
        y = (random.logistic(size=len(x)) < signal + low).astype(float)
        about = f"{rate:.2%} fraud ({y[:rows].sum():.0f})"
        return Drawn(", ".join([about, *notes]), "binary:logistic", x, y, weight, rows)
    signal, noise = signal / signal.std(), random.normal(size=len(x))
    about, y = [
        (
            "log-normal labels",
            np.exp(random.uniform(0.4, 1) * signal.clip(-4, 4) + random.uniform(0.3, 1) * noise),
        ),
        ("labels with Student's t of 3", signal + 0.4 * random.standard_t(3, len(x))),
        ("three huge labels", signal + 0.4 * noise + 1e4 * (np.arange(len(x)) < 3)),
        ("normal labels", signal + 0.4 * noise),
    ][random.integers(4)]
    return Drawn(
        ", ".join([about, *notes]), "reg:squarederror", x, y * 10 ** random.uniform(0, 3), weight, rows
    )


def _columns(random: np.random.Generator, count: int) -> tuple[Any, Any, list[str]]:
    z = random.standard_normal((int(random.integers(5, 16)), count), np.float32)
    signal: Any = np.zeros(count)
    notes = []
    for _ in range(random.integers(2, 7)):
        a, b = z[random.choice(len(z), 2, replace=False)] * random.choice([-1, 1], (2, 1))
        terms = a, 0.5 * a * b, a * (b > 0), 3 * ((a > random.uniform(1, 2.5)) & (b > 0)), np.abs(a)
        signal += random.uniform(0.5, 1.8) * terms[random.integers(len(terms))]
    x = pd.DataFrame({f"v{i}": [one, np.exp(2 * one), np.round(2 * one)][i % 3] for i, one in enumerate(z)})
    if random.random() < 0.5:
        for name in random.choice(x.columns, 3, replace=False):
            is_missing = random.random(count) < random.uniform(0.02, 0.4)
            x[name], signal = x[name].mask(is_missing), signal + random.normal() * is_missing
        notes.append("missing values")
    if random.random() < 0.5:
        kinds = int(random.integers(100, 800))
        sizes = np.arange(1, kinds + 1) ** -random.uniform(0, 1.2)
        codes = random.choice(kinds, count, p=sizes / sizes.sum())
        risks = [random.normal(0, 1, kinds), 4 * (random.random(kinds) < 0.1)][random.integers(2)]
        x["merchant"] = pd.Categorical.from_codes(codes, [f"m{i}" for i in range(kinds)])
        signal += random.uniform(0.3, 1.3) * risks[codes]
        notes.append(f"{kinds} categories")
    if random.random() < 0.5:
        x["flag"] = random.random(count) < (share := 10 ** random.uniform(-3, -2))
        signal += random.uniform(3, 6) * x["flag"].to_numpy(float)
        notes.append(f"a flag on {share:.1%}")
    return x, signal, notes
