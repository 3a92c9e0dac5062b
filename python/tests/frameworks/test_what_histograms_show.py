"""Attacks on the totals of a job of trees, by a member that wants other banks' customers' records."""

import numpy as np
import pytest

import sealedsum
from played_cluster import PlayedCluster, train_together
from sealedsum.trees._kernel import Kernel
from sealedsum.trees._rounds import SIGN_CELLS, TAG_CELLS
from sealedsum.trees._tree import Tree

COLUMNS, BINS = 20, 64
HALF_A_RECORD = COLUMNS / 2 * np.log2(BINS)
"""In bits. A slot that has several bins says so much less about a row."""
UNSAFE = {"params": {"min_child_weight": 1}, "noise": 0}


def equal_cells(histogram):
    """A row that is alone in a cell shows its very gradient there, and again under its other columns."""
    histogram = histogram[..., :2]
    values = np.round(histogram / np.abs(histogram).max((0, 1)) * 2**20) @ [1, 1j]
    found, counts = np.unique(values[values.imag > 0], return_counts=True)
    for value in found[counts >= COLUMNS / 2]:
        yield np.where((values == value).sum(1) == 1, (values == value).argmax(1), -1)


def loudest_cells(histogram):
    """A row whose gradient stands out, such as a node's one fraud, has the extreme cell of each column."""
    yield histogram[..., 0].argmin(1)
    yield from histogram.argmax(1).T


def seen(folder, monkeypatch, kind, params=None, count=20_000, trees=20, seed=0, **options):
    """Returns the rows' bins, and for every node its path, each bin's slot and its histogram."""
    random, tables, nodes, splitting = np.random.default_rng(seed), [], {}, {}
    x = random.normal(size=(count, COLUMNS))
    signal = x[:, 0] + x[:, 1] * x[:, 2] + (x[:, 3] > 1) * x[:, 4] + random.logistic(size=count) / 2
    y, chosen = signal, {}
    if kind == "outlier":
        y[0] = 1e6
    elif kind != "amounts":
        y = signal > (0 if kind == "balanced" else 4)
        chosen = {"objective": "binary:logistic", "scale_pos_weight": 50 if kind == "weighted" else 1}
    load, split, splits = Kernel.load, Tree.split, Kernel.splits

    def see_rows(kernel, table, slots, bins):
        assert slots == [BINS + 1] * COLUMNS
        tables.append(bins)
        load(kernel, table, slots, bins)

    def see_tree(tree, depth, groups, kernel, noise, totals):
        slots = np.array([np.searchsorted(group, np.arange(BINS), "right") - 1 for group in groups])
        splitting[kernel] = [path_of(tree, i) for i in np.flatnonzero(tree.nodes["depth"] == depth)], slots
        split(tree, depth, groups, kernel, noise, totals)

    def see_totals(kernel, rules, columns, leaves, totals, allowed):
        paths, slots = splitting[kernel]
        starts, widths = columns[:, 0].cumsum() - columns[:, 0], columns[:, :1] - 1
        # A column with fewer slots than another is filled up with its middle one.
        places = np.where(np.arange(widths.max()) < widths, np.arange(widths.max()), widths // 2)
        for path, histogram in zip(paths, totals, strict=True):
            nodes.setdefault(kernel, []).append((path, slots, histogram[starts[:, None] + places]))
        return splits(kernel, rules, columns, leaves, totals, allowed)

    with monkeypatch.context() as patch:
        patch.setattr(Kernel, "load", see_rows)
        patch.setattr(Tree, "split", see_tree)
        patch.setattr(Kernel, "splits", see_totals)
        banks = PlayedCluster(folder, 3, sealedsum.trees.layout(COLUMNS)).banks
        train_together(banks, chosen | {"eta": 0.1} | (params or {}), x, y, num_boost_round=trees, **options)
    return np.concatenate(tables).T, next(iter(nodes.values()))


def path_of(tree, node):
    if not node:
        return ()
    parent = tree.nodes[above := tree.nodes["parent"][node]]
    turns = tree.turns[parent["turns"] :][: BINS + 1]
    return *path_of(tree, above), (parent["column"], turns.tobytes(), node - parent["left"])


def bits_found(rows, nodes, attack):
    """Returns how much of each row the attack's best claim has right. The rows only check its claims."""
    best, last = np.zeros(rows.shape[1]), None
    for _, slots, histogram in nodes:
        if slots is not last:
            last, in_slots = slots, np.take_along_axis(slots.astype(np.int8), rows, 1)
        worth = np.log2(BINS / np.median(np.bincount(slots[0])))
        for claim in attack(histogram):
            np.maximum(best, (in_slots == claim.astype(np.int8)[:, None]).sum(0, np.int8) * worth, out=best)
    return best


def averaged(nodes):
    """Adds up each node that is in several trees, bin by bin. That leaves less of the noise."""
    by_path, each_bin = {}, np.tile(np.arange(BINS), (COLUMNS, 1))
    for path, slots, histogram in nodes:
        by_path.setdefault(path, []).append(np.take_along_axis(histogram, slots[..., None], 1))
    return [(path, each_bin, sum(all)) for path, all in by_path.items() if len(all) > 1]


def exposed(*args, **options):
    """Returns for how many rows each attack finds half the record."""
    rows, nodes = seen(*args, **options)
    attacks = (nodes, equal_cells), (nodes, loudest_cells), (averaged(nodes), loudest_cells)
    return [int((bits_found(rows, *attack) >= HALF_A_RECORD).sum()) for attack in attacks]


@pytest.mark.parametrize("kind", ["rare", "weighted", "balanced", "amounts"])
def test_the_defaults_expose_no_customer_where_xgboosts_would(tmp_path, monkeypatch, kind):
    assert min(exposed(tmp_path / "unsafe", monkeypatch, kind, **UNSAFE)[:2]) > 10
    assert exposed(tmp_path / "defaults", monkeypatch, kind) == [0, 0, 0]


@pytest.mark.parametrize(("kind", "trees"), [("weighted", 100), ("outlier", 40)])
def test_a_longer_job_exposes_no_customer_either(tmp_path, monkeypatch, kind, trees):
    assert exposed(tmp_path, monkeypatch, kind, trees=trees) == [0, 0, 0]


def test_a_total_is_random_if_it_lacks_a_member_or_its_reader_is_not_one(tmp_path):
    """A compromised node can hand out a round that has one member's histograms, and others' hellos."""
    cluster, sent = PlayedCluster(tmp_path, 3), []
    cluster.watch = lambda manifest, cells: sent.append(cells)
    x = np.random.default_rng(0).normal(size=(3000, 8))
    train_together(cluster.banks, {"max_depth": 1}, x, x[:, 0], num_boost_round=2)
    used = [list(cells.values()) for cells in sent[2:-1]]
    assert len(used) > 5
    bound = int(cluster.bound)
    for chosen in ([0], [1], [2], [0, 1], [1, 2], [0, 1, 2]):
        cells = np.concatenate([sum(parts[i] for i in chosen)[TAG_CELLS:-SIGN_CELLS] for parts in used])
        assert len(cells) > 5000 and len(np.unique(cells)) > len(cells) - 3
        assert abs(np.mean(np.abs((cells + bound) % (2 * bound) - bound) < bound / 2) - 0.5) < 0.05
