"""A model passes to and from the command as the safetensors library would have it, and is not copied."""

import copy
import itertools
import os
import tracemalloc
from typing import Any, NamedTuple

import numpy as np
import pytest
import safetensors.numpy

import sealedsum
from sealedsum import _in_place, _ranges, _stream
from sealedsum._records import Model
from support import PATIENCE_S, assert_close

AWKWARD: Model = {
    "matrix": np.arange(12, dtype=np.float32).reshape(3, 4),
    "empty": np.zeros((0, 5), np.float32),
    "scalar": np.array(2.5, np.float32),
    "größe": np.array([-(2**62), 7], np.int64),
    "last and empty": np.zeros(0, np.float32),
}


def assert_same(got: Model, wanted: Model) -> None:
    assert got.keys() == wanted.keys()
    for name in wanted:
        np.testing.assert_array_equal(got[name], wanted[name], strict=True)


@pytest.mark.parametrize("step", [1, 7, 10_000])
def test_the_library_reads_what_is_sent(step: int) -> None:
    file = _ranges.File(_ranges.of_arrays(AWKWARD))
    ranges = (file.read(offset, min(step, file.size - offset)) for offset in range(0, file.size, step))
    assert_same(safetensors.numpy.load(b"".join(map(b"".join, ranges))), AWKWARD)


@pytest.mark.parametrize("step", [1, 7, 10_000])
def test_what_the_library_wrote_can_arrive_in_any_steps(step: int) -> None:
    file, arrays = safetensors.numpy.save(AWKWARD), Model()
    buffers = _stream.Buffers(_stream.to_fill(arrays))
    while file:
        count = min(step, len(buffers.rest))
        assert count, "there is no room for the rest of the file"
        buffers.rest[:count], file = file[:count], file[count:]
        buffers.advance(count)
    assert not buffers.rest
    assert_same(arrays, AWKWARD)
    assert all(array.flags.aligned and array.flags.writeable for array in arrays.values())


def test_a_round_makes_no_copy_of_the_model_in_python() -> None:
    model = {"w": np.linspace(-1, 1, 1_000_000, dtype=np.float32)}
    size = model["w"].nbytes
    with sealedsum.local_cluster(model, banks=1) as cluster:
        (bank,) = cluster.banks()
        tracemalloc.start()
        try:
            bank.submit(model, round=1, weight=1)
            assert tracemalloc.get_traced_memory()[1] < size / 2
            aggregate = bank.fetch(1, wait=PATIENCE_S)
            assert tracemalloc.get_traced_memory()[1] < size * 1.5
        finally:
            tracemalloc.stop()
    assert_close(aggregate.tensors, model)
    assert size / 2 < aggregate.downloaded_bytes < size


def test_views_and_lazy_tensors_go_out_and_come_back_by_ranges() -> None:
    rng = np.random.default_rng(0)
    model: Model = {
        "transposed": rng.uniform(-1, 1, (3001, 2003)).T,
        "long rows": rng.uniform(-1, 1, (2, 1_100_003)).astype(np.float16),
        "lazy": rng.uniform(-1, 1, (700, 1001)).astype(np.float32),
        "scalar": np.array(0.5),
        "steps": np.array([7]),
    }
    lazy = sealedsum.LazyTensor((700, 1001), lambda start, stop: model["lazy"].reshape(-1)[start:stop])
    into = {name: np.zeros_like(array) for name, array in model.items() if name != "steps"}
    with sealedsum.local_cluster(model, banks=1) as cluster:
        (bank,) = cluster.banks()
        tracemalloc.start()
        try:
            bank.submit({**model, "lazy": lazy}, round=1, after=0, weight=1)
            rest = bank.fetch(1, wait=PATIENCE_S, into=into)
            assert tracemalloc.get_traced_memory()[1] < 12e6
        finally:
            tracemalloc.stop()
        whole, handed = bank.fetch(1), Model()
        assert not bank.fetch(1, each=handed.__setitem__).tensors
    assert_same(handed, whole.tensors)
    assert_same(rest.tensors, {"steps": model["steps"]})
    assert_close(whole.tensors, model)
    assert_same(into, {name: whole.tensors[name].astype(into[name].dtype) for name in into})
    with pytest.raises(ValueError, match="does not hold its tensors"):
        _ = rest.digest


def test_an_update_that_changes_or_fails_while_it_is_read_gets_no_receipt() -> None:
    model, rng = {"w": np.zeros(1000, np.float32), "z": np.ones(3, np.float32)}, np.random.default_rng(0)
    changing = sealedsum.LazyTensor([1000], lambda start, stop: rng.uniform(size=stop - start))
    failing = sealedsum.LazyTensor([1000], lambda start, stop: np.load("no such file"))
    short = sealedsum.LazyTensor([1000], lambda start, stop: np.zeros(0))
    with sealedsum.local_cluster(model, banks=1) as cluster:
        (bank,) = cluster.banks()
        with pytest.raises(sealedsum.BadUpdate, match="changed while it was being read"):
            bank.submit({**model, "w": changing}, round=1, after=0, weight=1)
        with pytest.raises(FileNotFoundError):
            bank.submit({**model, "w": failing}, round=1, after=0, weight=1)
        with pytest.raises(sealedsum.BadUpdate, match="gave 0 values"):
            bank.submit({**model, "w": short}, round=1, after=0, weight=1)
        bank.submit(model, round=1, after=0, weight=1)

        untouched = np.full(1000, 5.0)
        for z in ({}, {"z": np.zeros(4)}, {"z": np.zeros(3, int)}, {"z": np.broadcast_to(0.0, 3)}):
            with pytest.raises(sealedsum.BadRequest, match='"z"'):
                bank.fetch(1, wait=PATIENCE_S, into={"w": untouched, **z})
        assert (untouched == 5).all()


class Dense(NamedTuple):
    kernel: Any
    bias: Any


@pytest.mark.parametrize("wrap", [list, lambda layers: {"params": tuple(layers), "none": None, "empty": {}}])
def test_a_nested_tree_comes_back_as_one(wrap: Any) -> None:
    def tree(value: float) -> Any:
        layers = [Dense(np.full((2, 3), value + i / 4, np.float16), None) for i in range(11)]
        return wrap([*layers, {"scale": np.array(value, np.float16), "step": np.array(3)}])

    with sealedsum.local_cluster(tree(1), banks=2) as cluster:
        for bank, value in zip(cluster.banks(), (1, 2), strict=True):
            bank.submit(tree(value), round=1, after=0, weight=1)
        with pytest.raises(sealedsum.BadUpdate, match="both be named"):
            bank.submit({"a.b": np.ones(1), "a": {"b": np.ones(1)}}, round=1, weight=1)
        aggregate = bank.fetch(1, wait=PATIENCE_S)
    assert repr(aggregate.like(tree(0))) == repr(tree(1.5))
    with pytest.raises(sealedsum.BadRequest, match="the tree has no"):
        aggregate.like({"other": tree(0)})


@pytest.mark.parametrize(("dtype", "blocks_written"), [("f4", 1), ("f2", 2), ("f8", 2), ("i8", 3)])
def test_a_fetch_that_is_cut_short_leaves_no_mix_of_rounds(
    dtype: Any, blocks_written: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    def model(value: int) -> Model:
        return {
            "a": np.full(4, value, dtype),
            "b": np.full((2, 4), value, dtype),
            "c": np.array(value, dtype),
        }

    def read_until_interrupted(pipe: int, buffers: Any) -> int:
        if next(reads) < 2 + blocks_written:  # The header takes two.
            return read(pipe, buffers)
        if_killed.update(copy.deepcopy(into))
        raise KeyboardInterrupt

    into, if_killed, reads, read = model(5), Model(), itertools.count(), os.readv
    with sealedsum.local_cluster(model(0), banks=1) as cluster:
        (bank,) = cluster.banks()
        bank.submit(model(1), round=1, weight=1)
        with monkeypatch.context() as patch:
            patch.setattr(_in_place, "BLOCK_VALUES", 4)
            patch.setattr(os, "readv", read_until_interrupted)
            with pytest.raises(KeyboardInterrupt):
                bank.fetch(1, wait=PATIENCE_S, into=into)
        assert not any((array == 5).any() for array in into.values())
        for left in into, if_killed:
            with pytest.raises(sealedsum.BadUpdate, match=r'"[bc]" has'):
                bank.submit(left, round=2, no_base=True, weight=1, wait=PATIENCE_S)
        bank.fetch(1, into=into)
    assert_close(into, model(1))
