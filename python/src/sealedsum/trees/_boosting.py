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

from sealedsum.trees import _metrics, _scales, _tree
from sealedsum.trees._folder import Arrays
from sealedsum.trees._kernel import TRAINING, VALIDATION, Floats, Kernel, Places
from sealedsum.trees._masks import Sums
from sealedsum.trees._objectives import Objective
from sealedsum.trees._rounds import Cells, Interrupted
from sealedsum.trees._rows import Rows
from sealedsum.trees._scales import Scale
from sealedsum.trees._start import Start, gradients_of
from sealedsum.trees._tree import Tree

HEADROOM = 4
"""If the gradients grow by more than this in a step, its sum is sent again in a coarser unit."""
PARTS_OF_A_ROW = 256
"""Counts with noise are sent in so fine a unit that each of many members' noise outlasts the rounding."""
LEAST_STEPS = 0.1
"""Early stopping by an area also waits until the rates of the trees add up to this."""
SPARE = -1
"""The descent of rows through a finished tree."""


@dataclass(frozen=True)
class _Part:
    """Cells of g, h and a count of rows that go into a sum, and who takes their totals."""

    own: Floats
    scale: Floats
    take: Callable[[Floats, Floats], None]
    """Is given the deviations of the noise, and the totals."""


class Model:
    """What all members have in common, and a checkpoint holds."""

    def __init__(self, start: Start, sizes: Cells) -> None:
        self.start, self.objective, self.settings = start, start.plan.objective, start.plan.settings
        self.step = 0
        self.trees: list[Tree] = []
        self.scales: list[Scale] = []
        """Those of each round."""
        self.sizes: Floats = sizes.astype(np.float64)
        """The counts of the gradients by their size, as `Scale.of` takes them."""
        self.reach = np.zeros(3)
        """No total of the last step could have been larger."""
        self.scores: list[dict[str, float]] = []
        """Those after each round."""
        self.seen = hashlib.sha256(
            b"".join(a.tobytes() for a in (sizes, *start.arrays().values()))
        ).hexdigest()
        """A digest of the start, and of every total since."""
        self.rise: float | None = None
        """By how much the finished trees have raised the training loss."""
        self.stride = 1 if self.settings.pipeline else self.settings.max_depth + 1

    def arrays(self) -> Arrays:
        facts = {name: getattr(self, name) for name in ("step", "scores", "seen", "rise")}
        own = {
            "facts": np.frombuffer(json.dumps(facts).encode(), np.uint8),
            "scales": np.array([scale.array() for scale in self.scales]),
            "gradients": self.sizes,
            "reach": self.reach,
        }
        return self.start.arrays() | _tree.pack(self.trees) | own

    @classmethod
    def of(cls, arrays: Arrays, objective: Objective) -> "Model":
        model = cls(Start.of(arrays, objective), arrays["gradients"])
        vars(model).update(json.loads(arrays["facts"].tobytes()))
        model.scales, model.reach = list(map(Scale.from_array, arrays["scales"])), arrays["reach"]
        model.trees = _tree.unpack(model.start.plan, arrays)
        return model

    def finished(self, step: int) -> int:
        """Returns how many rounds are finished before a step."""
        rounds = -((self.settings.max_depth - step) // self.stride)
        return min(max(rounds, 0), self.settings.num_boost_round)

    def trees_of(self, round: int) -> list[Tree]:
        return self.trees[round * self.objective.outputs :][: self.objective.outputs]

    def add_round(self) -> int:
        self.trees += [Tree.root(self.start.plan, len(self.trees) + i) for i in range(self.objective.outputs)]
        self.scales.append(Scale.of(self.sizes))
        return len(self.scales) - 1

    def drop_rounds(self, first: int) -> None:
        del self.trees[first * self.objective.outputs :], self.scales[first:]

    def digest(self) -> str:
        """Names the step and the newest trees, so that banks whose trees differed would get no sum."""
        digest = hashlib.sha256(str(self.step).encode())
        for tree in self.trees[self.finished(self.step) * self.objective.outputs :]:
            digest.update(tree.paths(self.settings.max_depth).tobytes() + tree.turns.tobytes())
        return digest.hexdigest()

    def kept(self) -> int:
        """Returns how many rounds the finished model has."""
        return self.best() + 1 if self.settings.early_stopping_rounds else self.settings.num_boost_round

    def best(self) -> int:
        """Returns the round with the best score by the last metric."""
        name = _metrics.names(self.objective)[-1]
        scores = np.array([one[name] for one in self.scores])
        return int((-scores if name in _metrics.AREAS else scores).argmin())

    def is_done(self) -> bool:
        return self.rise is not None

    def has_all_trees(self, *, allows_for_lag: bool = True) -> bool:
        settings = self.settings
        patience, rounds = settings.early_stopping_rounds, settings.num_boost_round
        if patience and allows_for_lag and _metrics.names(self.objective)[-1] in _metrics.AREAS:
            # Trees that grow side by side split alike, and tiny steps change a ranking less than noise does.
            lags = settings.pipeline * settings.max_depth, bool(settings.noise) * LEAST_STEPS / settings.eta
            patience += int(min(max(lags), rounds))
        if patience and self.scores and len(self.scores) - 1 - self.best() >= patience:
            return True
        return (len(self.scores) if self.start.valid_weight else self.finished(self.step)) == rounds


class Trainer:
    """One bank's rows, on their way through a model's trees.

    Its noise follows from the secret and from all totals so far, which also decide what it is added to.
    So a step that is repeated sends the same numbers, and gives the same model. No member can have the same
    noise added to other numbers, or at another scale.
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
        self._gradients: Floats | None = None
        """Those at these margins, once they are needed."""
        self._span = np.repeat(model.start.margins[0], 2)
        """The least and the greatest first margin that those can give."""
        census = model.start.census
        share = model.settings.noise * max(census.hiders - 1, 1) ** -0.5
        self._share = share if len(rows.y) >= census.least_of_hider else 0
        """This bank's noise. The whole noise is left even after one member has subtracted its own."""
        self._loudness = share * census.hiders**0.5
        for round in range(model.finished(model.step), len(model.scales)):
            self._begin(round)

    def step(self, sums: Sums) -> None:
        """If it is interrupted, the model is as it was before."""
        model, begun, sizes, scored = self.model, len(self.model.scales), [], None
        if model.has_all_trees():
            model.rise = float(sums.add_reals(np.array([self._rise()]), model.digest())[0])
            model.step += 1
            return
        if model.step == begun * model.stride and begun < model.settings.num_boost_round:
            sizes.append(_scales.sizes_of(self._begin(model.add_round())))
        self._add_finished(model.step)
        sizes.append(_scales.sizes_of(self._finished_gradients()))
        parts = [part for round in range(self._added, len(model.scales)) for part in self._parts(round)]
        if (valid := self._valid) and len(model.scores) < self._added:
            scored = _metrics.totals(model.objective, self._valid_margins, valid.y, valid.weight, self._span)
        try:
            if parts or scored is not None:
                self._sum(sums, parts, np.concatenate(sizes), scored)
        except Interrupted:
            model.drop_rounds(begun)
            raise
        model.step += 1

    def _rise(self) -> float:
        """Rows are limited as in the first leaves, so that no single row decides."""
        model, rows = self.model, self._rows
        self._add_finished(model.step)
        margins, first = self._margins.copy(), np.repeat(model.start.margins[:, None], len(rows.y), 1)
        for round in range(model.kept(), self._added):
            for margin, tree in zip(margins, model.trees_of(round), strict=True):
                margin -= model.settings.eta * tree.nodes["value"].take(self._leaves_of(tree, TRAINING))
        weight = rows.weight
        if model.settings.noise:
            gradients = np.concatenate([gradients_of(model.objective, one, rows) for one in (first, margins)])
            most = np.array([model.scales[0].of_leaves[0], np.inf])  # A row's h may rise as it is fitted.
            weight = weight * _scales.share_within(most, gradients).min(0)
        with np.errstate(over="ignore", invalid="ignore"):
            before, after = (
                _metrics.losses_of(model.objective.loss, model.objective, one, rows.y)
                for one in (first, margins)
            )
            return float(np.nan_to_num(((after - before) * weight).sum(), nan=np.inf).clip(-1e40, 1e40))

    def _finished_gradients(self) -> Floats:
        if self._gradients is None:
            self._gradients = gradients_of(self.model.objective, self._margins, self._rows)
        return self._gradients

    def _leaves_of(self, tree: Tree, table: int) -> Places:
        self._kernel.begin(SPARE, table)
        return self._kernel.descend(SPARE, tree.paths(self.model.settings.max_depth), tree.turns)

    def _within(self, scale: Floats, gradients: Floats) -> Floats:
        """No row may rise above the noise."""
        return gradients * _scales.share_within(scale, gradients) if self.model.settings.noise else gradients

    def _begin(self, round: int) -> Floats:
        """Puts the rows at the roots of a round's trees, and returns their gradients."""
        model, step = self.model, round * self.model.stride
        self._add_finished(step)
        margins = self._margins.copy()
        for earlier in range(self._added, round):
            for margin, tree in zip(margins, model.trees_of(earlier), strict=True):
                margin += (model.settings.eta * tree.nodes["draft"]).take(self._descend(tree, step))
        gradients, share = gradients_of(model.objective, margins, self._rows), model.settings.subsample
        for tree, whole in zip(model.trees_of(round), gradients, strict=True):
            own = self._within(model.scales[round].of_splits, whole)
            if share < 1:
                own = own * (self._random(f"rows {tree.number}").random(own.shape[1]) < share)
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
                self._span += values[tree.leaves()].min(), values[tree.leaves()].max()
                if self._valid:
                    self._valid_margins[output] += values.take(self._leaves_of(tree, VALIDATION))
            self._added, self._gradients = self._added + 1, None

    def _parts(self, round: int) -> Iterator[_Part]:
        model = self.model
        depth, trees = model.step - round * model.stride, model.trees_of(round)
        if depth == model.settings.max_depth:
            scale = Scale.of(model.sizes).of_leaves
            for tree, pair in zip(trees, self._finished_gradients(), strict=True):
                places, own = self._descend(tree, model.step).astype(np.intp), np.zeros((len(tree.nodes), 3))
                own[:, 0], own[:, 1] = (
                    np.bincount(places, one, len(own)) for one in self._within(scale, pair)
                )
                yield _Part(own[tree.leaves()], scale, tree.refit)
            return
        scale, slots = model.scales[round].of_splits, model.scales[round].slots
        for tree in trees:
            if len(asked := tree.asked(depth)):
                self._descend(tree, model.step)
                own = self._kernel.histograms(self._descent(tree), len(tree.nodes), asked, tree.columns())
                groups = tree.groups(slots)
                yield _Part(
                    _tree.grouped(own, groups), scale, partial(tree.split, depth, groups, self._kernel)
                )

    def _sum(self, sums: Sums, parts: list[_Part], sizes: Cells, scored: Floats | None) -> None:
        model = self.model
        most_rows = PARTS_OF_A_ROW * (model.start.census.rows * model.objective.outputs + 100)
        own = np.concatenate([np.zeros((0, 3)), *self._with_noise(parts)])
        losses, counts = np.split(
            np.zeros(0) if scored is None else scored, [1 + len(_metrics.names(model.objective))]
        )
        reach = [np.abs(one).max(initial=0) for one in own.T]
        count_unit = sums.unit_for(model.start.valid_weight)
        exact = [
            sums.to_digits(np.concatenate([reach, losses])),
            sums.to_counts(np.rint(PARTS_OF_A_ROW * self._hidden(sizes)).astype(np.int64), most_rows),
            np.rint(counts / count_unit).astype(np.int64),
        ]
        most = np.maximum(model.reach, [*_scales.totals_of(model.sizes), model.start.census.rows])
        while True:
            units = np.array([sums.unit_for(HEADROOM * one) for one in most])
            cells = np.rint((own / units).clip(-(2.0**62), 2.0**62)).astype(np.int64)
            totals = sums.add(np.concatenate([*exact, cells.ravel()]), model.digest())
            digits, sizes, count_totals, cells = np.split(totals, np.cumsum([len(one) for one in exact]))
            all_reach, losses = np.split(sums.from_digits(digits), [3])
            if (all_reach / units + len(sums.members) < sums.limit).all():  # So no total has wrapped around.
                break
            most = np.maximum(most, all_reach)
        counted = sums.from_counts(sizes, most_rows) / PARTS_OF_A_ROW
        model.reach, model.sizes = all_reach, np.concatenate([model.sizes[: -len(counted)], counted])
        seen = hashlib.sha256(model.seen.encode() + model.sizes.tobytes() + units.tobytes())
        seen.update(cells.data)
        model.seen = seen.hexdigest()
        if scored is not None:
            model.scores.append(
                _metrics.scores(model.objective, np.concatenate([losses, count_totals * count_unit]))
            )
        rounding = np.square(units) * (len(sums.members) / 12 if model.settings.noise else 0)
        ends = np.cumsum([len(part.own) for part in parts], dtype=np.intp)
        for part, total in zip(parts, np.split(cells.reshape(-1, 3) * units, ends), strict=False):
            part.take(np.sqrt(np.square(self._loudness * part.scale) + rounding), total)

    def _hidden(self, sizes: Cells) -> Floats:
        """More noise than one row's would make crowds of its own."""
        model, noise = self.model, self.model.settings.noise
        if not noise:
            return sizes.astype(np.float64)
        draws = self._random(f"sizes {model.step} {model.seen}").standard_normal(len(sizes))
        return _scales.hidden(sizes, model.sizes[-len(sizes) :], draws * (self._share / max(noise, 1)))

    def _with_noise(self, parts: list[_Part]) -> Iterator[Floats]:
        random = self._random(f"noise {self.model.step} {self.model.seen}")
        for part in parts:
            noise = part.scale * self._share
            yield part.own + random.standard_normal(part.own.shape) * noise if noise.any() else part.own

    def _random(self, purpose: str) -> np.random.Generator:
        seed = hashlib.sha256(self._secret + purpose.encode()).digest()
        return np.random.Generator(np.random.PCG64DXSM(int.from_bytes(seed, "big")))
