"""Nested dictionaries, lists and tuples of arrays, as JAX and Keras have them.

A leaf's name is its path, joined by dots: {"dense": [kernel, bias]} has "dense.0" and "dense.1".
"""

from collections import defaultdict
from collections.abc import Container, Iterator, Mapping
from typing import Any

import numpy as np

from sealedsum.errors import BadRequest, BadUpdate


def flatten(tree: Any, known: Container[str] = ()) -> Any:
    """Returns the leaves by name, without any None. What is not nested is returned as it is.

    A list that has a known name is one tensor, given by its rows.
    """
    if not _is_branch(tree):
        return tree
    leaves = {}
    for name, leaf in _leaves(tree, "", known):
        if name in leaves:
            raise BadUpdate(f'two tensors of the tree would both be named "{name}": rename one')
        leaves[name] = leaf
    return tree if isinstance(tree, Mapping) and list(leaves) == list(tree) else leaves


def rebuild(tree: Any, tensors: Mapping[str, Any], optional: frozenset[str]) -> Any:
    """Returns a tree like the given one, with the tensors that have its leaves' names. Other leaves stay."""

    def fill(node: Any, prefix: str) -> Any:
        children = {key: child_of(child, f"{prefix}{key}") for key, child in _children(node)}
        if isinstance(node, Mapping):
            kind: Any = dict if isinstance(node, defaultdict) else type(node)
            return kind(children)
        return getattr(node, "_make", type(node))(children.values())

    def child_of(node: Any, name: str) -> Any:
        if name not in tensors:
            return fill(node, f"{name}.") if _is_branch(node) else node
        dtype = getattr(node, "dtype", None)
        return _as_type(name, tensors[name], dtype) if isinstance(dtype, np.dtype) else tensors[name]

    if not _is_branch(tree):
        raise BadRequest(f"a tree is a dictionary, list or tuple of arrays, not a {type(tree).__name__}")
    if lacking := tensors.keys() - optional - flatten(tree, tensors).keys():
        raise BadRequest(f'the tree has no "{min(lacking)}": give one like that which was submitted')
    return fill(tree, "")


def _as_type(name: str, values: Any, dtype: np.dtype[Any]) -> Any:
    """An average may be rounded, but must stay finite. A total must stay exact."""
    with np.errstate(all="ignore"):
        cast = values.astype(dtype, copy=False)
        if values.dtype.kind == "i":
            fits = np.array_equal(cast.astype(values.dtype), values) and np.array_equal(cast < 0, values < 0)
        else:
            fits = np.array_equal(np.isfinite(cast), np.isfinite(values))
    if not fits:
        raise BadRequest(
            f'"{name}" has values that {dtype} cannot hold: give that leaf the type {values.dtype}'
        )
    return cast


def _leaves(node: Any, prefix: str, known: Container[str]) -> Iterator[tuple[str, Any]]:
    for key, child in _children(node):
        name = f"{prefix}{key}"
        if name not in known and _is_branch(child):
            yield from _leaves(child, f"{name}.", known)
        elif child is not None:
            yield name, child


def _children(node: Any) -> Iterator[tuple[Any, Any]]:
    if isinstance(node, Mapping):
        return iter(node.items())
    return zip(getattr(node, "_fields", range(len(node))), node, strict=True)


def _is_branch(node: Any) -> bool:
    """A list of plain numbers, however nested, is a tensor."""
    if not isinstance(node, list | tuple):
        return isinstance(node, Mapping)
    return not node or any(
        _is_branch(child) if isinstance(child, list | tuple) else not np.isscalar(child) for child in node
    )
