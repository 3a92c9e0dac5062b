"""A server filter that records what the FLARE server sends or receives."""

import pickle
from pathlib import Path
from uuid import uuid4

from nvflare.apis.filter import Filter
from nvflare.apis.fl_context import FLContext
from nvflare.apis.shareable import Shareable


class Spy(Filter):
    def __init__(self, folder: str) -> None:
        super().__init__()
        self.folder = folder

    def process(self, shareable: Shareable, fl_ctx: FLContext) -> Shareable:
        (Path(self.folder) / uuid4().hex).write_bytes(pickle.dumps(shareable))
        return shareable
