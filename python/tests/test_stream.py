"""A model passes to and from the command as the safetensors library would have it, and is not copied."""

import tracemalloc

import numpy as np
import pytest
import safetensors.numpy

import sealedsum
from sealedsum import _stream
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


def test_the_library_reads_what_is_sent() -> None:
    assert_same(safetensors.numpy.load(b"".join(_stream.to_send(AWKWARD))), AWKWARD)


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
