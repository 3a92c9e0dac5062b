"""Newer versions of Flower push and pull messages, where older ones call `send_and_receive`."""

from collections.abc import Iterable
from typing import Any
from uuid import uuid4

from flwr.app import Message


class PushAndPull:
    """Gives a grid of the tests both ways to carry messages."""

    send_and_receive: Any

    def push_messages(self, messages: Iterable[Message]) -> list[str]:
        messages = list(messages)
        for message in messages:
            vars(message.metadata)["_message_id"] = uuid4().hex
        self._replies: list[Message] = self.send_and_receive(messages, timeout=None)
        return [message.metadata.message_id for message in messages]

    def pull_messages(self, message_ids: Iterable[str]) -> list[Message]:
        return self._replies
