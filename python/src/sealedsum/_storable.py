"""Private state as arrays. What NumPy cannot hold, such as a sparse tensor, is PyTorch's bytes for it."""

import io
import pickle
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _tensors
from sealedsum.errors import BadUpdate

EXTRA = "extra-state/"
"""Under this prefix, the checkpoint has what a module's `get_extra_state` returns, if that is no tensor."""


def is_packed(tensor: Any) -> bool:
    if not hasattr(tensor, "is_quantized"):
        return False
    torch = sys.modules["torch"]
    return bool(tensor.is_quantized or tensor.layout != torch.strided or tensor.dtype == torch.complex32)


def to_array(tensor: Any) -> NDArray[Any]:
    return _pack(tensor.detach().cpu()) if is_packed(tensor) else _tensors.to_numpy(tensor)


def _pack(value: object) -> NDArray[Any]:
    packed = io.BytesIO()
    sys.modules["torch"].save(value, packed)
    return np.frombuffer(packed.getbuffer(), np.uint8)


def of_extra_state(name: str, state: object) -> NDArray[Any]:
    """Refuses now what a restart could not load."""
    try:
        unpack(packed := _pack(state))
    except (pickle.PickleError, AttributeError, TypeError) as error:
        raise BadUpdate(
            f'"{name}" cannot be saved with the head: have get_extra_state return numbers, text, arrays and '
            "containers of those, or allow its classes with torch.serialization.add_safe_globals"
        ) from error
    return packed


def as_held_in(tensor: Any, array: NDArray[Any]) -> Any:
    """Returns saved values as they will be once they are loaded into a tensor, whose type may round them."""
    if is_packed(tensor):
        return array
    if hasattr(tensor, "detach"):
        return sys.modules["torch"].tensor(array).to(tensor.dtype)
    return array.astype(tensor.dtype)


def unpack(array: NDArray[Any]) -> Any:
    """Runs no code from the file, but for NumPy's arrays and the classes that the program allows."""
    torch = sys.modules["torch"]
    makers = [value.__reduce__()[0] for value in (np.zeros(1), np.float32(0))]
    plain = {*makers, np.ndarray, np.dtype, io.BytesIO, *(type(np.dtype(t)) for t in np.typecodes["All"])}
    torch.serialization.add_safe_globals(list(plain))
    return torch.load(io.BytesIO(array.tobytes()), weights_only=True)
