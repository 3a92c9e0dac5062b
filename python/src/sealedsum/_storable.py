"""Private tensors as arrays. One that NumPy cannot hold, such as a sparse one, is PyTorch's bytes for it."""

import io
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sealedsum import _tensors


def is_packed(tensor: Any) -> bool:
    if not hasattr(tensor, "is_quantized"):
        return False
    torch = sys.modules["torch"]
    return bool(tensor.is_quantized or tensor.layout != torch.strided or tensor.dtype == torch.complex32)


def to_array(tensor: Any) -> NDArray[Any]:
    if not is_packed(tensor):
        return _tensors.to_numpy(tensor)
    packed = io.BytesIO()
    sys.modules["torch"].save(tensor.detach().cpu(), packed)
    return np.frombuffer(packed.getbuffer(), np.uint8)


def as_held_in(tensor: Any, array: NDArray[Any]) -> Any:
    """Returns saved values as they will be once they are loaded into a tensor, whose type may round them."""
    if is_packed(tensor):
        return array
    if hasattr(tensor, "detach"):
        return sys.modules["torch"].tensor(array).to(tensor.dtype)
    return array.astype(tensor.dtype)


def unpack(array: NDArray[Any]) -> Any:
    return sys.modules["torch"].load(io.BytesIO(array.tobytes()), weights_only=True)
