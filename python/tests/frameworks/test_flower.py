"""The Flower example, on a real SuperLink and SuperNodes."""

import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
import pytest
from flwr.app import Array, ArrayRecord, ConfigRecord, Context, Message, Metadata, MetricRecord, RecordDict

import sealedsum
from example_apps import load, plaintext_bases
from sealedsum import LocalCluster
from sealedsum.flower import SealedSumMod
from support import assert_close, make_base


@contextmanager
def wiretap(port: int) -> Iterator[tuple[int, list[bytearray]]]:
    """Yields a port that relays to the given one, and every stream that passes, in either direction."""
    streams: list[bytearray] = []

    def relay(source: socket.socket, sink: socket.socket) -> None:
        streams.append(stream := bytearray())
        with suppress(OSError):
            while data := source.recv(1 << 16):
                stream += data
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as upstream:
                threading.Thread(target=relay, args=(self.request, upstream), daemon=True).start()
                relay(upstream, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_address[1], streams
        finally:
            server.shutdown()


def test_training_matches_plaintext_and_the_server_sees_only_receipts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    example = load("flower/run.py", monkeypatch)
    expected = plaintext_bases(example.task, example.BANKS, example.ROUNDS)
    with example.start_cluster() as cluster, example.Deployment() as flower:
        port = flower.start_superlink()
        with wiretap(port) as (tapped_port, streams):
            flower.start_supernodes(tapped_port, cluster.kits)
            flower.run_app(port)
        for round, base in enumerate(expected, start=1):
            assert_close(cluster.banks()[0].fetch(round).tensors, base)

    traffic = b"".join(streams)
    assert traffic.count(b"digest") >= example.BANKS * example.ROUNDS
    array_mark = Array(np.zeros(1)).data[:6]  # every serialized array starts alike
    assert array_mark not in traffic
    assert b"base.0.weight" not in traffic


def call_mod(cluster: LocalCluster, kind: str, terms: bool, trained: dict[str, Any]) -> Message:
    def client(message: Message, context: Context) -> Message:
        arrays = ArrayRecord({name: Array(array) for name, array in trained.items()})
        return Message(RecordDict({"arrays": arrays, "metrics": MetricRecord({"n": 1})}), reply_to=message)

    content = RecordDict()
    if terms:
        content["sealedsum"] = ConfigRecord({"round": 0, "arrays": "arrays", "weight": "n"})
    message = Message(content, metadata=Metadata(1, "id", 1, 2, "", "", 0, 1e12, kind))  # type: ignore[call-overload]
    context = Context(1, 2, {"sealedsum-kit": str(cluster.kits[0])}, RecordDict(), {})
    return SealedSumMod(lambda: make_base(0))(message, context, client)


def test_the_mod_lets_no_parameter_out(cluster: LocalCluster, caplog: pytest.LogCaptureFixture) -> None:
    with pytest.raises(sealedsum.BadRequest, match="in the clear"):
        call_mod(cluster, "train", False, make_base(1))
    assert not call_mod(cluster, "query", False, make_base(1)).content["arrays"]
    assert not call_mod(cluster, "evaluate", True, make_base(1)).content["arrays"]
    with pytest.raises(sealedsum.BadUpdate) as refused:
        call_mod(cluster, "train", True, make_base(1) | {"scale": np.array(123.5)})
    assert "123.5" in caplog.text
    assert "123.5" not in str(refused.value)
    assert refused.value.__context__ is None
