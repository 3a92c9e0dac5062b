"""Attacks on the totals of a job of trees, by a member that wants other banks' customers' records."""

import numpy as np
import pytest

import sealedsum
from played_cluster import PlayedCluster, train_together
from sealedsum.trees._kernel import Kernel

COLUMNS = 20
UNSAFE = {"params": {"min_child_weight": 1}, "noise": 0}


def equal_cells(histogram):
    """A row that is alone in a cell shows its very gradient there, and again under its other columns."""
    values = np.round(histogram / np.abs(histogram).max((0, 1)) * 2**20) @ [1, 1j]
    found, counts = np.unique(values[values.imag > 0], return_counts=True)
    for value in found[counts >= COLUMNS / 2]:
        yield np.where((values == value).sum(1) == 1, (values == value).argmax(1), -1)


def loudest_cells(histogram):
    """A row whose gradient stands out, such as a node's one fraud, has the extreme cell of each column."""
    yield histogram[..., 0].argmin(1)
    yield from histogram.argmax(1).T


def exposed(folder, monkeypatch, kind, params=None, count=20_000, trees=20, **options):
    """Returns for how many rows each attack finds half the columns' bins. The rows only check its claims."""
    random, tables, histograms = np.random.default_rng(0), [], {}
    x = random.normal(size=(count, COLUMNS))
    signal = x[:, 0] + x[:, 1] * x[:, 2] + (x[:, 3] > 1) * x[:, 4] + random.logistic(size=count) / 2
    y = signal if kind == "amounts" else signal > (0 if kind == "balanced" else 4)
    chosen = (
        {}
        if kind == "amounts"
        else {"objective": "binary:logistic", "scale_pos_weight": 50 if kind == "weighted" else 1}
    )
    load, splits = Kernel.load, Kernel.splits

    def see_rows(kernel, table, slots, bins):
        tables.append(bins)
        load(kernel, table, slots, bins)

    def see_totals(kernel, rules, columns, ranges, totals, allowed):
        assert (columns[:, 0] == 65).all()
        histograms.setdefault(kernel, []).extend(totals[:, :-1].reshape(len(totals), COLUMNS, 65, 2))
        return splits(kernel, rules, columns, ranges, totals, allowed)

    with monkeypatch.context() as patch:
        patch.setattr(Kernel, "load", see_rows)
        patch.setattr(Kernel, "splits", see_totals)
        banks = PlayedCluster(folder, 3, sealedsum.trees.layout(COLUMNS)).banks
        train_together(banks, chosen | {"eta": 0.1} | (params or {}), x, y, num_boost_round=trees, **options)
    rows, found = np.concatenate(tables).T.astype(np.int8), {equal_cells: set(), loudest_cells: set()}
    for attack, victims in found.items():
        for histogram in next(iter(histograms.values())):
            for claim in attack(histogram):
                victims.update(
                    np.flatnonzero((rows == claim.astype(np.int8)[:, None]).sum(0, np.int8) >= COLUMNS / 2)
                )
    return [len(victims) for victims in found.values()]


@pytest.mark.parametrize("kind", ["rare", "weighted", "balanced", "amounts"])
def test_the_defaults_expose_no_customer_where_xgboosts_would(tmp_path, monkeypatch, kind):
    assert min(exposed(tmp_path / "unsafe", monkeypatch, kind, **UNSAFE)) > 10
    assert exposed(tmp_path / "defaults", monkeypatch, kind) == [0, 0]


def test_a_longer_job_exposes_no_customer_either(tmp_path, monkeypatch):
    assert exposed(tmp_path, monkeypatch, "weighted", trees=100) == [0, 0]


def test_a_total_is_random_if_it_lacks_a_member_or_its_reader_is_not_one(tmp_path):
    """A compromised node can hand out a round that has one member's histograms, and others' hellos."""
    cluster, sent = PlayedCluster(tmp_path, 3), []
    cluster.watch = lambda manifest, cells: sent.append(cells)
    x = np.random.default_rng(0).normal(size=(3000, 8))
    train_together(cluster.banks, {"max_depth": 1}, x, x[:, 0], num_boost_round=2)
    used = [list(cells.values()) for cells in sent[3:-1]]
    assert len(used) > 5
    bound = int(cluster.bound)
    for chosen in ([0], [1], [2], [0, 1], [1, 2], [0, 1, 2]):
        cells = np.concatenate([sum(parts[i] for i in chosen)[2:][parts[0][2:] != 0] for parts in used])
        assert len(cells) > 5000 and len(np.unique(cells)) > len(cells) - 3
        assert abs(np.mean(np.abs((cells + bound) % (2 * bound) - bound) < bound / 2) - 0.5) < 0.05
