"""One tree, grown a level at a time from the federation's histograms. Every bank has the same."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum.trees._kernel import Floats, Kernel
from sealedsum.trees._objectives import Objective
from sealedsum.trees._settings import Settings

NODE = np.dtype(
    [
        ("left", "<i4"),  # 0 in a leaf. The right child follows the left.
        ("column", "<i4"),
        ("turns", "<i4"),
        ("parent", "<i4"),
        ("depth", "<i4"),
        ("gain", "<f8"),
        ("total", "<f8", 2),
        ("range", "<f8", 2),
        ("draft", "<f8"),  # its value by the gradients that the tree was grown on
        ("value", "<f8"),
        ("draws", "<f8"),  # how many summed histograms went into its own, each with its noise
    ]
)
Numbers = NDArray[np.intp]
LEAST_ROWS = 40
"""No child has fewer rows, whatever they weigh."""
SMOOTHING = 3
"""A leaf's value is divided by its h and so many deviations of the noise, which may have hidden most of h."""
GOLDEN = (5**0.5 - 1) / 2
"""Its multiples spread most evenly."""


@dataclass(frozen=True)
class Plan:
    """What all the trees of a job have in common."""

    objective: Objective
    columns: NDArray[np.int32]
    """Each row is a `grow.Column`: its slots, whether it has categories and missing values, and its slope."""

    @property
    def settings(self) -> Settings:
        return self.objective.settings

    def rules(self, noise: Floats) -> Floats:
        """Returns the `grow.Rules` for totals whose g, h and count of rows have so much noise."""
        s = self.settings
        own = s.reg_lambda + noise[1], s.reg_alpha, s.gamma, s.min_child_weight or 0
        is_bounded = s.max_delta_step or any(s.monotone_constraints)
        penalty = 0 if s.is_exact and is_bounded else s.reg_alpha
        least_rows = LEAST_ROWS if s.noise or s.min_child_weight is None else 0
        more = s.max_cat_to_onehot, s.max_cat_threshold, penalty, self.objective.most_value(), least_rows
        return np.array([*own, *more, *noise], np.float64)

    def values(self, nodes: NDArray[Any], noise: Floats) -> Floats:
        """A total with noise may seem lighter than a child can be."""
        (g, h), s = nodes["total"].T, self.settings
        shrunk = np.sign(g) * np.maximum(np.abs(g) - s.reg_alpha, 0)
        divisor = np.maximum(h, s.min_child_weight or 0) + s.reg_lambda + SMOOTHING * noise[1]
        values = np.divide(-shrunk, divisor, out=np.zeros_like(g), where=divisor > 0)
        return np.asarray(np.clip(values, *nodes["range"].T))

    def sample(self, columns: Numbers, share: float, *occasion: int) -> Numbers:
        """Draws the same columns at every bank, whatever its release of NumPy."""
        if share == 1:
            return columns
        seed = hashlib.shake_256(repr((self.settings.seed, *map(int, occasion))).encode())
        order = np.argsort(np.frombuffer(seed.digest(8 * len(columns)), "<u8"), kind="stable")
        return np.sort(columns[order[: max(1, int(share * len(columns)))]])


@dataclass
class Tree:
    plan: Plan
    number: int
    nodes: NDArray[Any]
    """Level by level."""
    turns: NDArray[np.uint8] = field(default_factory=lambda: np.zeros(0, np.uint8))
    parents: Floats = field(default_factory=lambda: np.zeros((0, 0, 3)))
    """The histograms of the nodes that were split last."""

    @classmethod
    def root(cls, plan: Plan, number: int) -> "Tree":
        nodes, most = np.zeros(1, NODE), plan.objective.most_value()
        nodes["range"] = -most, most
        return cls(plan, number, nodes)

    def columns(self) -> Numbers:
        return self.plan.sample(
            np.arange(len(self.plan.columns)), self.plan.settings.colsample_bytree, self.number
        )

    def groups(self, most: int) -> list[Numbers]:
        """For each of its columns, returns the first slot of each group of slots that are summed as one.

        A split adds up the noise of all the slots on one side, so with few rows, fewer slots make better
        splits. Each tree groups them differently, so that the model still has every cut.
        """
        groups, round = [], self.number // self.plan.objective.outputs
        for column in self.columns().tolist():
            slots, is_category = self.plan.columns[column, :2].tolist()
            size = 1 if is_category or not self.plan.settings.noise else -(-(slots - 1) // most)
            first = 1 + int((round + column) * GOLDEN % 1 * size)
            groups.append(np.concatenate([[0], np.arange(first, slots - 1, size), [slots - 1]]))
        return groups

    def asked(self, depth: int) -> Numbers:
        """Returns the lighter of each pair of nodes. The other's histogram follows by subtraction."""
        level = np.flatnonzero(self.nodes["depth"] == depth)
        if depth == 0:
            return level
        weights = self.nodes["total"][level, 1]
        return np.asarray(level[::2] + (weights[1::2] < weights[::2]))

    def paths(self, depth: int) -> NDArray[np.int32]:
        """Returns the `grow.Node`s down to a depth."""
        nodes = self.nodes[self.nodes["depth"] <= depth]
        return np.stack([nodes["left"], nodes["column"], nodes["turns"]], 1)

    def split(self, depth: int, groups: list[Numbers], kernel: Kernel, noise: Floats, totals: Floats) -> None:
        """Takes the histograms of the nodes that were asked for, and adds a level."""
        plan, asked, columns = self.plan, self.asked(depth), self.columns()
        level = np.flatnonzero(self.nodes["depth"] == depth)
        histograms = totals = totals.reshape(len(asked), -1, 3)
        if depth:
            self.nodes["draws"][level] = self.nodes["draws"][self.nodes["parent"][level]] + 1
            histograms = np.repeat(self.parents - totals, 2, 0)
            histograms[asked - level[0]] = totals
        self.nodes["draws"][asked] = 1
        self._settle(level, histograms[:, -1], noise)
        if depth == 0:
            self.nodes["draft"] = self.nodes["value"]
        allowed = self._allowed(columns, depth, level)
        leaves = np.column_stack([self.nodes["range"][level], self.nodes["draws"][level]])
        described = plan.columns[columns]
        described[:, 0] = [len(group) for group in groups]
        found, turns = kernel.splits(plan.rules(noise), described, leaves, histograms, allowed)
        has_gain = found["gain"] > 0
        sizes = [np.diff(groups[i], append=groups[i][-1] + 1) for i in found["column"][has_gain]]
        turns = turns.repeat(np.concatenate([np.zeros(0, np.intp), *sizes]))
        self.parents = histograms[has_gain & (depth + 1 < plan.settings.max_depth)]
        self._add_children(level[has_gain], found[has_gain], columns[found["column"][has_gain]], turns, noise)

    def _allowed(self, columns: Numbers, depth: int, level: Numbers) -> NDArray[np.bool_]:
        plan, allowed = self.plan, np.zeros((len(level), len(columns)), np.bool_)
        of_level = plan.sample(np.arange(len(columns)), plan.settings.colsample_bylevel, self.number, depth)
        for row, node in zip(allowed, level, strict=True):
            row[plan.sample(of_level, plan.settings.colsample_bynode, self.number, depth, node)] = True
        return allowed

    def _add_children(
        self, parents: Numbers, found: NDArray[Any], columns: Numbers, turns: NDArray[Any], noise: Floats
    ) -> None:
        nodes, (slots, _, _, slopes) = self.nodes, self.plan.columns[columns].T
        nodes["left"][parents] = len(nodes) + 2 * np.arange(len(parents))
        nodes["turns"][parents] = len(self.turns) + slots.cumsum() - slots
        nodes["column"][parents], nodes["gain"][parents] = columns, found["gain"]
        children = np.zeros(2 * len(parents), NODE)
        children["parent"], children["total"] = parents.repeat(2), found["totals"].reshape(-1, 3)[:, :2]
        children["depth"], children["range"] = (
            nodes["depth"][children["parent"]] + 1,
            nodes["range"][children["parent"]],
        )
        values = self.plan.values(children, noise)
        # A split is chosen partly for its noise. If later trees fitted that, their noise would grow too.
        doubt = (values - nodes["value"][children["parent"]]) * (1 - found["trust"].repeat(2))
        children["draft"], children["value"] = values - doubt, values
        for pair in np.flatnonzero(
            slopes
        ):  # Nothing under the lower child may pass anything under the upper.
            lower, upper = (2 * pair, 2 * pair + 1)[:: slopes[pair]]
            children["range"][lower, 1] = children["range"][upper, 0] = (values[lower] + values[upper]) / 2
        self.nodes, self.turns = np.concatenate([nodes, children]), np.concatenate([self.turns, turns])

    def leaves(self) -> Numbers:
        return np.flatnonzero(self.nodes["left"] == 0)

    def refit(self, noise: Floats, of_leaves: Floats) -> None:
        """Sets the values from the leaves' totals of gradients that include every earlier tree."""
        self._settle(np.arange(len(self.nodes)), self.added_up(of_leaves[:, :2]), noise)

    def added_up(self, of_leaves: Floats) -> Floats:
        """Returns every node's pair of totals, given those of the leaves."""
        totals, left = np.zeros((len(self.nodes), 2)), self.nodes["left"]
        totals[self.leaves()] = of_leaves
        for depth in reversed(range(self.nodes["depth"][-1])):
            inner = np.flatnonzero((self.nodes["depth"] == depth) & (left > 0))
            totals[inner] = totals[left[inner]] + totals[left[inner] + 1]
        return totals

    def _settle(self, which: Numbers, totals: Floats, noise: Floats) -> None:
        self.nodes["total"][which] = totals[:, :2]
        self.nodes["value"][which] = self.plan.values(self.nodes[which], noise)


def grouped(histograms: Floats, groups: list[Numbers]) -> Floats:
    """Takes a bank's histograms of all slots, and returns those that it sends."""
    starts = np.cumsum([0, *(group[-1] + 1 for group in groups)])
    firsts = np.concatenate(
        [*(group + start for group, start in zip(groups, starts, strict=False)), starts[-1:]]
    )
    return np.asarray(np.add.reduceat(histograms.reshape(-1, starts[-1] + 1, 3), firsts, 1)).reshape(-1, 3)


def pack(trees: Sequence[Tree]) -> dict[str, NDArray[Any]]:
    return {
        "sizes": np.array([(len(t.nodes), len(t.turns), *t.parents.shape) for t in trees], np.int64),
        "nodes": np.frombuffer(b"".join(t.nodes.tobytes() for t in trees), NODE),
        "turns": np.concatenate([np.zeros(0, np.uint8), *(t.turns for t in trees)]),
        "parents": np.concatenate([np.zeros(0), *(t.parents.ravel() for t in trees)]),
    }


def unpack(plan: Plan, arrays: dict[str, NDArray[Any]]) -> list[Tree]:
    sizes = arrays["sizes"].reshape(-1, 5)
    counts = {"nodes": sizes[:, 0], "turns": sizes[:, 1], "parents": sizes[:, 2:].prod(1)}
    nodes, turns, parents = (np.split(arrays[name], count.cumsum()) for name, count in counts.items())
    return [
        Tree(plan, i, nodes[i].copy(), turns[i], parents[i].reshape(size[2:])) for i, size in enumerate(sizes)
    ]
