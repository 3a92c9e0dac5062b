"""Reads from a loss's graph whether it is the mean or the sum of its rows' losses.

Opacus takes the program's word for that. If it is wrong, every row's gradient is scaled by the size of the
batch, so one row moves all the others.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import torch

MEAN, SUM = 1, 2
"""PyTorch's numbers for the reductions of its losses."""
LAYERS = "Addmm", "Mm", "Bmm", "Conv", "Embedding", "Native", "Compiled", "BackwardHook", "Checkpoint"


class Term(NamedTuple):
    """One way from a loss back to the model."""

    reductions: tuple[tuple[int, bool], ...] = ()
    """The length of each first axis that is reduced, and whether by a mean. The last is nearest the model."""
    numbers: tuple[tuple[float, int], ...] = ()
    """The numbers that it is divided by, each with 1, or multiplied by, each with -1."""


def terms_of(loss: torch.Tensor) -> set[Term]:
    seen: set[tuple[Any, Term]] = set()
    new = {(loss.grad_fn, Term())}
    while new := {(node, term) for node, term in new - seen if node}:
        seen |= new
        new = {
            (earlier, Term((*term.reductions, *_reduction(node)), tuple({*term.numbers, *_number(node)})))
            for node, term in new
            if not _is_layer(node)
            for earlier, _ in node.next_functions
        }
    return {term for node, term in seen if _is_layer(node)}


def _is_layer(node: Any) -> bool:
    return type(node).__name__.startswith(LAYERS)


def _reduction(node: Any) -> Iterator[tuple[int, bool]]:
    named = {"Mean": MEAN, "SumB": SUM}.get(type(node).__name__[:4])
    if kind := getattr(node, "_saved_reduction", named):
        earlier, index = node.next_functions[0]
        shape = next((one.shape for one in getattr(earlier, "_input_metadata", ())[index:]), (1,))
        if shape and {0, 2**64 - len(shape)} & set(getattr(node, "_saved_dim", None) or [0]):
            yield shape[0], kind == MEAN


def _number(node: Any) -> Iterator[tuple[float, int]]:
    power = {"DivB": 1, "MulB": -1}.get(type(node).__name__[:4], 0)
    for side in {1: ["_saved_other"], -1: ["_saved_other", "_saved_self"]}.get(power, []):
        number = getattr(node, side, None)
        if number is None or getattr(number, "shape", None) or getattr(number, "requires_grad", None):
            continue
        if 1e-30 < (size := abs(float(number))) < 1e30:
            yield (size, power) if size >= 1 else (1 / size, -power)


def as_declared(loss: torch.Tensor, is_mean: bool) -> torch.Tensor:
    """Rescales one of PyTorch's own losses that has the other reduction. Any other is left to `Check`."""
    if getattr(loss.grad_fn, "_saved_reduction", 0) == (SUM if is_mean else MEAN) and loss.itemsize >= 4:
        for rows, _ in _reduction(loss.grad_fn):
            return loss / max(rows, 1) if is_mean else loss * rows
    return loss


class Check:
    """Compares each step's terms with the declared reduction."""

    def __init__(self, is_mean: bool, usual_rows: int | None) -> None:
        self._is_mean, self._usual_rows = is_mean, usual_rows
        self.constants = {float(usual_rows or 0)}
        self.draws_all_rows = False
        """Then `len(x)` comes in every step too, so a number that fits a whole batch is taken for that."""

    def passes(self, terms: set[Term], rows: int) -> bool:
        if rows > 1 and not all(self._may_be_as_declared(term, rows) for term in terms):
            return False
        self.constants |= {number for term in terms for number, _ in term.numbers}
        return True

    def _may_be_as_declared(self, term: Term, rows: int) -> bool:
        """A number that fits the batch may be `len(x)`, or a constant. A constant comes in every step."""
        of_rows = [one for one in term.reductions if one[0] % rows == 0] or [(0, False), *term.reductions]
        least = most = int(of_rows[-1][1])
        for number, power in term.numbers:
            if abs(number - max(round(number / rows), 1) * rows) < 1e-6 * number:
                is_sure = number not in self.constants or (self.draws_all_rows and rows == self._usual_rows)
                least += power if is_sure else min(power, 0)
                most += power if is_sure else max(power, 0)
        return least <= self._is_mean <= most
