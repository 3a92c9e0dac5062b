"""Keeps from Flower's server the words of an error that no mod can catch.

A SuperNode imports the app, and runs its lifespan, outside all mods. It sends the text of any error there,
which may quote a row. So in that process, only the errors that the mod has made keep their words.
"""

import sys
from functools import wraps
from pathlib import Path
from typing import Any

from flwr.app import Error

IS_PUBLIC = "_sealedsum_is_public"


def allow(error: Exception) -> None:
    setattr(error, IS_PUBLIC, True)


def hide_words() -> None:
    make = Error.__init__

    @wraps(make)
    def init(self: Any, code: int, reason: str | None = None) -> None:
        handled = sys.exc_info()[1]
        if handled is not None and not hasattr(handled, IS_PUBLIC):
            reason = "the app failed; the bank's log says why"
        make(self, code, reason)

    Error.__init__ = init  # type: ignore[method-assign]


if Path(sys.argv[0] if sys.argv else "").stem == "flwr-clientapp":
    hide_words()
