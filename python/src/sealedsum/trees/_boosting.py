"""Gradient boosting, in steps of one sum each.

A round of boosting takes a step for each level of its trees, and one more for their leaves. With the
pipeline, a new round begins in every step, so each sum carries one level of several rounds. A new round's
gradients then include the unfinished trees as far as they have grown, and its leaves are fitted once those
are finished.
"""

import hashlib
import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np

from sealedsum.trees import _metrics, _tree
from sealedsum.trees._folder import Arrays
from sealedsum.trees._kernel import TRAINING, VALIDATION, Floats, Kernel, Places
from sealedsum.trees._masks import Sums
from sealedsum.trees._objectives import Objective
from sealedsum.trees._rows import Rows
from sealedsum.trees._start import Start, gradients_of, sizes_of
from sealedsum.trees._tree import Tree

HEADROOM = 4
"""If the gradients grow by more than this in a step, its sum is sent again in a coarser unit."""
SPARE = -1
"""The descent of the validation rows."""


@dataclass(frozen=True)
class _Part:
    """Pairs of g and h that go into a sum, and who takes their totals."""

    own: Floats
    noise: Floats
    take: Callable[[Floats], None]


class Model:
    """What all members have in common, and a checkpoint holds."""

    def __init__(self, start: Start, objective: Objective) -> None:
        self.start, self.objective, self.settings = start, objective, objective.settings
        self.step = 0
        self.trees: list[Tree] = []
        self.scales: list[list[float]] = []
        """For each round, the g and the h of a row that stands out. The noise is a share of these."""
        self.sizes = start.sizes
        """The totals of the newest gradients' magnitudes, and of their squares."""
        self.reach = start.sizes[0]
        """No total of the last step could have been larger."""
        self.scores: list[dict[str, float]] = []
        """Those after each round."""
        self.stride = 1 if self.settings.pipeline else self.settings.max_depth + 1

    def arrays(self) -> Arrays:
        facts = [self.step, self.scales, self.sizes.tolist(), self.reach.tolist(), self.scores]
        text = np.frombuffer(json.dumps(facts).encode(), np.uint8)
        return self.start.arrays() | _tree.pack(self.trees) | {"facts": text}

    @classmethod
    def of(cls, arrays: Arrays, objective: Objective) -> "Model":
        model = cls(Start.of(arrays, objective), objective)
        model.step, model.scales, sizes, reach, model.scores = json.loads(arrays["facts"].tobytes())
        model.sizes, model.reach, model.trees = (
            np.array(sizes),
            np.array(reach),
            _tree.unpack(model.start.plan, arrays),
        )
        return model

    def finished(self, step: int) -> int:
        """Returns how many rounds are finished before a step."""
        rounds = -((self.settings.max_depth - step) // self.stride)
        return min(max(rounds, 0), self.settings.num_boost_round)

    def trees_of(self, round: int) -> list[Tree]:
        return self.trees[round * self.objective.outputs :][: self.objective.outputs]

    def add_round(self) -> int:
        """Weighted by itself, the gradients' mean size is that of the rows that matter, however few."""
        self.trees += [Tree.root(self.start.plan, len(self.trees) + i) for i in range(self.objective.outputs)]
        g, h = (self.sizes[1] / np.maximum(self.sizes[0], 1e-300)).tolist()
        self.scales.append([2 * g, max(2 * h, self.start.row_weight)])
        return len(self.scales) - 1

    def digest(self) -> str:
        """Names the step and the newest trees, so that banks whose trees differed would get no sum."""
        digest = hashlib.sha256(str(self.step).encode())
        for tree in self.trees[self.finished(self.step) * self.objective.outputs :]:
            digest.update(tree.paths(self.settings.max_depth).tobytes() + tree.turns.tobytes())
        return digest.hexdigest()

    def best(self) -> int:
        """Returns the round with the best score by the last metric."""
        name = _metrics.names(self.objective)[-1]
        scores = np.array([one[name] for one in self.scores])
        return int((-scores if name in _metrics.AREAS else scores).argmin())

    def is_done(self) -> bool:
        patience, rounds = self.settings.early_stopping_rounds, self.settings.num_boost_round
        if patience and self.scores and len(self.scores) - 1 - self.best() >= patience:
            return True
        return (len(self.scores) if self.start.valid_weight else self.finished(self.step)) == rounds


class Trainer:
    """One bank's rows, on their way through a model's trees.

    Whatever it draws at random follows from the secret. So a step that is repeated after a restart sends the
    same numbers, which gives the same model, and lets nobody average the noise away.
    """

    def __init__(self, model: Model, rows: Rows, valid: Rows | None, kernel: Kernel, secret: bytes) -> None:
        self.model, self._rows, self._valid, self._kernel, self._secret = model, rows, valid, kernel, secret
        self._places: dict[int, tuple[int, Places]] = {}
        """For each unfinished tree, how deep the rows have gone, and where they are."""
        self._margins, self._valid_margins = (
            np.repeat(model.start.margins[:, None], len(own.y) if own else 0, 1) for own in (rows, valid)
        )
        self._added = 0
        """How many rounds are in the margins."""
        for round in range(model.finished(model.step), len(model.scales)):
            self._begin(round)

    def step(self, sums: Sums) -> None:
        model, sizes, scored = self.model, np.zeros((2, 2)), None
        if (
            model.step == len(model.scales) * model.stride
            and len(model.scales) < model.settings.num_boost_round
        ):
            sizes = sizes_of(self._begin(model.add_round()))
        self._add_finished(model.step)
        parts = [part for round in range(self._added, len(model.scales)) for part in self._parts(round)]
        if self._valid and len(model.scores) < self._added:
            scored = _metrics.totals(model.objective, self._valid_margins, self._valid.y, self._valid.weight)
        if parts or scored is not None:
            self._sum(sums, parts, sizes, scored)
        model.step += 1

    def _begin(self, round: int) -> Floats:
        """Puts the rows at the roots of a round's trees, and returns their gradients."""
        model, step = self.model, round * self.model.stride
        self._add_finished(step)
        margins = self._margins.copy()
        for earlier in range(self._added, round):
            for margin, tree in zip(margins, model.trees_of(earlier), strict=True):
                margin += (model.settings.eta * tree.nodes["draft"]).take(self._descend(tree, step))
        gradients, share = gradients_of(model.objective, margins, self._rows), model.settings.subsample
        g, h = model.scales[round]
        for tree, own in zip(model.trees_of(round), gradients, strict=True):
            if model.settings.noise and g:  # No row may rise far above the noise.
                own = own / np.maximum(np.maximum(np.abs(own[0]) / g, own[1] / h), 1)
            if share < 1:
                own = own * (self._random("rows", tree.number).random(own.shape[1]) < share)
            self._plant(tree, own)
        return gradients

    def _plant(self, tree: Tree, gradients: Floats | None) -> None:
        self._kernel.begin(self._descent(tree), TRAINING, gradients)
        self._places[tree.number] = 0, np.zeros(len(self._rows.y), np.int32)

    def _descent(self, tree: Tree) -> int:
        """A finished tree's number is used again, which frees its memory."""
        model = self.model
        return tree.number % ((model.settings.max_depth // model.stride + 1) * model.objective.outputs)

    def _descend(self, tree: Tree, step: int) -> Places:
        """Returns where the rows are in a tree, as far as that had grown before a step."""
        if tree.number not in self._places:  # It was finished before a restart.
            self._plant(tree, None)
        age = step - tree.number // self.model.objective.outputs * self.model.stride
        if (depth := min(age, tree.nodes["depth"][-1])) > self._places[tree.number][0]:
            places = self._kernel.descend(self._descent(tree), tree.paths(depth), tree.turns)
            self._places[tree.number] = depth, places
        return self._places[tree.number][1]

    def _add_finished(self, step: int) -> None:
        model = self.model
        while self._added < model.finished(step):
            for output, tree in enumerate(model.trees_of(self._added)):
                values = model.settings.eta * tree.nodes["value"]
                self._margins[output] += values.take(self._descend(tree, step))
                del self._places[tree.number]
                if self._valid:
                    self._kernel.begin(SPARE, VALIDATION)
                    places = self._kernel.descend(SPARE, tree.paths(model.settings.max_depth), tree.turns)
                    self._valid_margins[output] += values.take(places)
            self._added += 1

    def _parts(self, round: int) -> Iterator[_Part]:
        model, noise = self.model, self.model.settings.noise * np.array(self.model.scales[round])
        depth, trees = model.step - round * model.stride, model.trees_of(round)
        if depth == model.settings.max_depth:
            for tree, pair in zip(
                trees, gradients_of(model.objective, self._margins, self._rows), strict=True
            ):
                places = self._descend(tree, model.step).astype(np.intp)
                own: Floats = np.stack(
                    [np.bincount(places, one, len(tree.nodes)) for one in pair], 1, dtype=float
                )
                yield _Part(own[tree.leaves()], noise, tree.refit)
            return
        for tree in trees:
            if len(asked := tree.asked(depth)):
                self._descend(tree, model.step)
                own = self._kernel.histograms(self._descent(tree), len(tree.nodes), asked, tree.columns())
                yield _Part(own, noise, partial(tree.split, depth, noise, self._kernel))

    def _sum(self, sums: Sums, parts: list[_Part], sizes: Floats, scored: Floats | None) -> None:
        model = self.model
        pairs = np.concatenate([np.zeros((0, 2)), *self._with_noise(parts, len(sums.members))])
        losses, counts = np.split(
            np.zeros(0) if scored is None else scored, [1 + len(_metrics.names(model.objective))]
        )
        reach = [np.abs(one).max(initial=0) for one in pairs.T]
        reals = sums.to_digits(np.concatenate([reach, sizes.ravel(), losses]))
        count_unit, most = sums.unit_for(model.start.valid_weight), np.maximum(model.reach, model.sizes[0])
        while True:
            units = np.array([sums.unit_for(HEADROOM * one) for one in most])
            cells = np.rint(
                np.concatenate([counts / count_unit, (pairs / units).clip(-(2.0**62), 2.0**62).ravel()])
            )
            totals = sums.add(np.concatenate([reals, cells.astype(np.int64)]), model.digest())
            digits, count_totals, pair_totals = np.split(totals, np.cumsum([len(reals), len(counts)]))
            model.reach, all_sizes, losses = np.split(sums.from_digits(digits), [2, 6])
            if (
                model.reach / units + len(sums.members) < sums.limit
            ).all():  # So no total has wrapped around.
                break
            most = np.maximum(most, model.reach)
        if all_sizes.any():
            model.sizes = all_sizes.reshape(2, 2)
        if scored is not None:
            model.scores.append(
                _metrics.scores(model.objective, np.concatenate([losses, count_totals * count_unit]))
            )
        ends = np.cumsum([len(part.own) for part in parts], dtype=np.intp)
        for part, own in zip(parts, np.split(pair_totals.reshape(-1, 2) * units, ends), strict=False):
            part.take(own)

    def _with_noise(self, parts: list[_Part], members: int) -> Iterator[Floats]:
        """The whole noise is left even after one member has subtracted its own."""
        random, share = self._random("noise", self.model.step), max(members - 1, 1) ** -0.5
        for part in parts:
            yield (
                part.own + random.standard_normal(part.own.shape) * (part.noise * share)
                if part.noise.any()
                else part.own
            )

    def _random(self, purpose: str, number: int) -> np.random.Generator:
        seed = hashlib.sha256(self._secret + f"{purpose} {number}".encode()).digest()
        return np.random.Generator(np.random.PCG64DXSM(int.from_bytes(seed, "big")))
