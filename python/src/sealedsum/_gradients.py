"""Watches how the gradients of a private step come about, since Opacus takes them as they are.

A budget holds only if each row was drawn for that step, has its gradient clipped, and sways no other row's.
"""

import copy
import gc
import math
import weakref
from bisect import bisect_left, insort
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cache, partial, wraps
from typing import Any, cast

import torch
from opacus import optimizers
from opacus.data_loader import DPDataLoader
from opacus.optimizers import DPOptimizer
from opacus.utils.fast_gradient_clipping_utils import DPLossFastGradientClipping

from sealedsum._reduction import MEAN, Check, Term, as_declared, terms_of
from sealedsum._waiting import log
from sealedsum.errors import BadRequest

REDUCTIONS = "Mean", "Sum", "Norm", "LinalgVectorNorm", "Var", "Std", "Max", "Min", "Dot"
OWN_LOSS = "in ghost mode, only the loss that make_private returned clips the gradients: use only that one"
WEIGHTED_MEAN = (
    "with class weights, the loss divides by their sum over the batch, so one row rescales all the others, "
    'and no budget holds: give it reduction="none", and take the .mean() of that'
)
ROUNDED_MEAN = (
    "in 16 bits a mean rounds the size of the batch, so one row rescales all the others, and no budget "
    'holds: with autocast, sum the losses, and give make_private loss_reduction="sum"'
)
OTHER_REDUCTION = (
    'make_private has loss_reduction="{0}", and this loss is not the {0} of its rows\' losses, so one row '
    "rescales all the others, and no budget holds: change that setting, or each term of the loss"
)


class Gradients:
    """Is told of each batch that is drawn for an optimizer, and of each part of one that it sums."""

    def __init__(self, optimizer: DPOptimizer) -> None:
        self._optimizer, self._rows, self._is_unclipped = optimizer, 0, False
        self._unused: list[int] = []  # the sizes of the batches that no step has taken, in order
        self._is_ghost = isinstance(optimizer, optimizers.DPOptimizerFastGradientClipping)
        self._clippers = _clippers_of(optimizer) if self._is_ghost else []
        self._losses, self._invents_rows = _Losses(optimizer), False
        self._reduction = Check(optimizer.loss_reduction == "mean", optimizer.expected_batch_size)
        for model in self._clippers:
            model.get_clipping_coef, model.clipped_rows = partial(self._factors_of, model), None
        name = "accumulate" if self._is_ghost else "clip_and_accumulate"
        setattr(optimizer, name, partial(self._add_part, getattr(optimizer, name)))

    def expect(self, rows: float) -> None:
        """Learns of a new expected size of a batch, by which a loss may be divided in every step."""
        self._reduction.constants.add(float(rows))

    def noting(self, loader: DPDataLoader, *, draws_all_rows: bool) -> Iterator[Any]:
        """Yields the loader's batches without end. Each may be used for one step, once it is handed out.

        Workers draw batches ahead, and those must not pay for a second step on an earlier one.
        """
        self._reduction.draws_all_rows = draws_all_rows
        noting, drawn = copy.copy(loader), deque[int]()
        self._invents_rows = getattr(loader.collate_fn, "rand_on_empty", False)
        vars(noting).update(
            batch_sampler=_NotedDraws(loader.batch_sampler, drawn), _iterator=None, in_order=True
        )
        while True:
            for batch in noting:
                insort(self._unused, drawn.popleft())
                yield batch

    def clipped_to(self) -> float:
        """Returns the norm that a row's gradient is clipped to."""
        if isinstance(self._optimizer, optimizers.DPPerLayerOptimizer):
            return math.hypot(*self._optimizer.max_grad_norms)
        return max(float(clipper.max_grad_norm) for clipper in self._clippers or [self._optimizer])

    def _factors_of(self, model: Any) -> torch.Tensor:
        """Opacus has just cleared the gradients, and the next backward pass is the one that clips."""
        self._losses.passes = 0
        return _factors_of(model)

    def _add_part(self, add: Any) -> None:
        if self._is_ghost:
            counts = [model.clipped_rows for model in self._clippers if model.clipped_rows is not None]
            for model in self._clippers:
                model.clipped_rows = None
            self._is_unclipped |= self._losses.passes > 1
        else:
            counts = [len(rows) for rows in self._optimizer.grad_samples]
        add()
        self._rows += (rows := max(counts, default=0))
        if rows > 1 and any(count % rows == 0 for count in self._losses.weights):  # Others are of tasks.
            self._losses.fault = WEIGHTED_MEAN
        if not self._reduction.passes(self._losses.terms, rows):
            self._losses.fault = self._losses.fault or OTHER_REDUCTION.format(self._optimizer.loss_reduction)
        self._losses.weights, self._losses.terms = [], set()
        self._is_unclipped |= not counts

    def take_batch(self) -> None:
        """Uses up a batch that has room for the step's rows. A program may leave some of them out."""
        if self._is_unclipped:
            raise BadRequest(OWN_LOSS)
        if self._losses.fault:
            raise BadRequest(self._losses.fault)
        clipped = {id(parameter) for model in self._clippers for parameter in model.trainable_parameters}
        if self._is_ghost and not set(map(id, self._optimizer.params)) <= clipped:
            raise BadRequest(
                "ghost clipping leaves out a layer that was frozen at make_private: unfreeze it before that"
            )
        if self._invents_rows and self._rows == 1 and 0 in self._unused[:1]:
            self._rows = 0  # Against a made-up row, a real one could move the sum by two norms.
            for parameter in self._optimizer.params:
                parameter.summed_grad.zero_()
        if (fitting := bisect_left(self._unused, self._rows)) == len(self._unused):
            raise BadRequest(
                f"the {self._rows} rows of this step are no batch that was paid for: take one step for each "
                "batch of Budget.batches, on that batch's rows alone"
            )
        del self._unused[fitting]
        self._rows = 0

    def drop(self) -> None:
        """Forgets a step that was refused. Opacus could carry its gradients into the next."""
        self._rows, self._is_unclipped, self._losses.fault = 0, False, ""
        for parameter in self._optimizer.params:
            parameter.summed_grad = None


@dataclass
class _NotedDraws:
    sampler: Any
    sizes: deque[int]

    def __len__(self) -> int:
        return len(self.sampler)

    def __iter__(self) -> Iterator[Any]:
        for rows in self.sampler:
            self.sizes.append(len(rows))
            yield rows


class _Losses:
    """Learns of each backward pass in which one row rescales the others' gradients of some parameters."""

    def __init__(self, optimizer: DPOptimizer) -> None:
        self.parameters, self.fault = set(map(id, optimizer.params)), ""
        self.passes = 0
        self.weights: list[int] = []  # how many each weighted mean has had, since the last part of a batch
        self.terms: set[Term] = set()  # likewise
        self._has_warned = False
        self._takes_mean = optimizer.loss_reduction == "mean"
        self._is_ghost = isinstance(optimizer, optimizers.DPOptimizerFastGradientClipping)
        _watch_backward_passes().add(self)

    def reduced(self, loss: torch.Tensor) -> torch.Tensor:
        """Returns the loss to take the gradients of. In ghost mode Opacus reduces the rows' losses itself."""
        if self._is_ghost:
            return loss
        declared = as_declared(loss, self._takes_mean)
        if declared is not loss and not self._has_warned:
            self._has_warned = True
            log.warning("the loss is rescaled, since its reduction is not make_private's loss_reduction")
        self.terms |= terms_of(declared)
        return declared

    def look_at(self, nodes: set[Any]) -> None:
        self.passes += torch._C._current_graph_task_id() < 0  # Checkpointing begins passes inside a pass.
        self.weights += [count for node in nodes for count in _weights_in(node)]
        if any(map(_is_weighted_mean, nodes)):
            self.fault = WEIGHTED_MEAN
        elif any(map(_is_compiled_loss, nodes)):
            self.fault = "the budget cannot see how a compiled loss weighs its rows: compile only the model"
        elif self._is_ghost and any(map(_has_16_bits, nodes)):
            self.fault = (
                "ghost clipping sums the rows in the model's type, and 16 bits round that: use float32"
            )
        elif self._takes_mean and any(map(_has_16_bits, nodes)):
            self.fault = ROUNDED_MEAN


@cache
def _watch_backward_passes() -> "weakref.WeakSet[_Losses]":
    """PyTorch has no hook that is given the loss, so this wraps the function that every pass begins in."""
    watchers, backward = weakref.WeakSet[_Losses](), torch.autograd.backward

    @wraps(backward)
    def watched(tensors: Any, grad_tensors: Any = None, *args: Any, **kwargs: Any) -> None:
        losses = list(tensors) if isinstance(tensors, list | tuple) else [tensors]
        nodes = _graph_of(losses) if watchers else set()
        reached = {id(node.variable) for node in nodes if hasattr(node, "variable")}
        for watcher in list(watchers):
            if reached & watcher.parameters:
                watcher.look_at(nodes)
                if grad_tensors is None:
                    tensors = losses = list(map(watcher.reduced, losses))
        backward(tensors, grad_tensors, *args, **kwargs)

    torch.autograd.backward = watched
    return watchers


def _graph_of(losses: Iterable[Any]) -> set[Any]:
    nodes: set[Any] = set()
    new = {getattr(loss, "grad_fn", None) for loss in losses}
    while new := new - nodes - {None}:
        nodes |= new
        new = {earlier for node in new if node for earlier, _ in node.next_functions}
    return nodes


def _is_weighted_mean(node: Any) -> bool:
    is_of_classes = type(node).__name__.startswith("NllLoss")
    return is_of_classes and node._saved_reduction == MEAN and node._saved_weight is not None


def _weights_in(division: Any) -> list[int]:
    """Counts the weights in `(losses * weights).sum() / weights.sum()`, as in `mse_loss`, if they vary."""
    if not (type(division).__name__.startswith("Div") and _gives_a_scalar(division)):
        return []
    total, divisor = division.next_functions[0][0], getattr(division, "_saved_other", None)
    if not (isinstance(divisor, torch.Tensor) and type(total).__name__.startswith("Sum")):
        return []
    if not type(product := total.next_functions[0][0]).__name__.startswith("Mul"):
        return []
    factors = (getattr(product, name, None) for name in ("_saved_self", "_saved_other"))
    return [
        one.numel()
        for one in factors
        if isinstance(one, torch.Tensor) and one.ndim and (one != one[:1]).any()
        if one.sum().dtype == divisor.dtype and one.sum() == divisor
    ]


def _results_of(node: Any) -> Any:
    """Returns the shapes and types of what an operation gave. An old PyTorch may not show them."""
    return getattr(node, "_input_metadata", ())


def _has_16_bits(node: Any) -> bool:
    """Autocast narrows each weight with such a copy. Of compiled code only the results can be seen."""
    may_narrow = type(node).__name__.startswith(("ToCopy", "Compiled"))
    return may_narrow and any(result.dtype.itemsize < 4 for result in _results_of(node))


def _gives_a_scalar(node: Any) -> bool:
    return any(not result.shape for result in _results_of(node))


def _is_compiled_loss(node: Any) -> bool:
    """Whether an operation takes a scalar from compiled code, whose own operations cannot be seen."""
    compiled = ((one, i) for one, i in node.next_functions if type(one).__name__.startswith("Compiled"))
    is_one = type(node).__name__.startswith("Compiled") and len(_results_of(node)) == 1
    return (is_one and _gives_a_scalar(node)) or any(
        not result.shape for one, i in compiled for result in _results_of(one)[i : i + 1]
    )


def _check_paths(losses: torch.Tensor, model: Any) -> None:
    """Refuses losses with a gradient that ghost clipping would not measure, or would give to other rows."""
    edges = [(node, earlier) for node in _graph_of([losses]) for earlier, _ in node.next_functions if earlier]
    reductions = (
        node for node, _ in edges if type(node).__name__.startswith(REDUCTIONS) or "Loss" in node.name()
    )
    if losses.numel() > 1 and any(map(_gives_a_scalar, reductions)):
        raise BadRequest(
            "ghost clipping does not clip a term that is one number for the whole batch: add a term for each "
            "row, or use the optimizer's weight_decay, or the default grad_sample_mode"
        )
    uses = Counter(id(earlier.variable) for _, earlier in edges if hasattr(earlier, "variable"))
    for layer in model._module.modules() if model.use_ghost_clipping else ():
        if type(layer) in model.NORM_SAMPLERS and any(uses[id(one)] > 1 for one in layer.parameters()):
            raise BadRequest(
                f"a weight of {layer} is also used outside that layer, where ghost clipping does not clip "
                "it: untie it, or use the default grad_sample_mode"
            )


class _Factors(torch.Tensor):
    """Each row's factor. Opacus multiplies by the losses, and with a column of those would clip nothing."""

    model: Any = None

    def to(self, *args: Any, **kwargs: Any) -> torch.Tensor:
        moved: Any = super().to(*args, **kwargs)
        moved.model = self.model
        return cast(torch.Tensor, moved)

    def __mul__(self, losses: Any) -> torch.Tensor:
        factors = self.as_subclass(torch.Tensor)
        if not getattr(losses, "requires_grad", False):
            return factors.mul(losses)
        if losses.numel() != len(factors):
            raise BadRequest('ghost clipping needs a loss for each row: have it obey reduction="none"')
        if self.model is not None:
            _check_paths(losses, self.model)
        return factors.mul(losses.reshape(len(factors)))


def _factors_of(model: Any) -> torch.Tensor:
    factors: torch.Tensor = type(model).get_clipping_coef(model)
    model.clipped_rows = len(factors)
    checking = factors.as_subclass(_Factors)
    checking.model = model
    return checking


def _clippers_of(optimizer: DPOptimizer) -> list[Any]:
    """In ghost mode the model clips, and only the loss knows both it and the optimizer."""
    losses = (one for one in gc.get_objects() if issubclass(type(one), DPLossFastGradientClipping))
    models = [loss.module for loss in losses if loss.optimizer is optimizer]
    if not models:
        raise BadRequest(f"{OWN_LOSS}, and do not call gc.freeze")
    return models
