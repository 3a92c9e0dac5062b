"""One round through the components of FLARE's FedAvgRecipeWithHE, set up as that recipe sets them up.

Each bank and the server is a process. FLARE's own transport and task scheduling are replaced by
plain loopback TCP, which can only make it faster.
"""

import logging
import multiprocessing
import os
import socket
import tempfile
import threading
from concurrent.futures import FIRST_EXCEPTION, ProcessPoolExecutor, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy
from nvflare.apis.dxo import DXO, DataKind, MetaKey, from_shareable
from nvflare.apis.event_type import EventType
from nvflare.apis.fl_constant import FLContextKey, ReservedKey
from nvflare.apis.fl_context import FLContext
from nvflare.apis.utils.decomposers import flare_decomposers
from nvflare.app_common.app_constant import AppConstants
from nvflare.app_opt.he.homomorphic_encrypt import serialize_nested_dict
from nvflare.app_opt.he.intime_accumulate_model_aggregator import HEInTimeAccumulateWeightedAggregator
from nvflare.app_opt.he.model_decryptor import HEModelDecryptor
from nvflare.app_opt.he.model_encryptor import HEModelEncryptor
from nvflare.fuel.sec.security_content_service import SecurityContentService
from nvflare.fuel.utils import fobs
from nvflare.lighter.impl.he import HEBuilder

from measures import TENSOR, Cost, Outcome, Update, now, peak_bytes

ROUND = 0
UPLOADS_AT_ONCE = 4
"""Enough to keep the aggregator busy. Reading every upload at once would only cost it memory."""


@dataclass(frozen=True)
class BankResult:
    times: list[Cost]
    """Before and after encrypting, and before and after the exchange."""
    upload_bytes: int
    download_bytes: int
    aggregate: Any


def start(*components: Any) -> FLContext:
    """Gives components what a FLARE run would."""
    flare_decomposers.register()
    context = FLContext()
    context.set_prop(FLContextKey.SECURE_MODE, False)
    context.set_prop(AppConstants.CURRENT_ROUND, ROUND)
    context.set_peer_context(FLContext())
    for component in components:
        component.handle_event(EventType.START_RUN, context)
    return context


def send(connection: socket.socket, message: bytes) -> None:
    connection.sendall(len(message).to_bytes(8, "big"))
    connection.sendall(message)


def receive(connection: socket.socket) -> bytes:
    with connection.makefile("rb") as stream:
        return stream.read(int.from_bytes(stream.read(8), "big"))


def serve(listener: socket.socket, banks: int) -> tuple[float, int]:
    """Returns the server's CPU seconds and peak memory."""
    aggregator = HEInTimeAccumulateWeightedAggregator(expected_data_kind=DataKind.WEIGHTS)
    context = start(aggregator)
    workflow_lock = threading.Lock()  # FLARE's server takes one result at a time

    def take_upload(_: int) -> socket.socket:
        connection = listener.accept()[0]
        shareable = fobs.loads(receive(connection))
        with workflow_lock:
            if not aggregator.accept(shareable, context):
                raise RuntimeError("FLARE's aggregator refused an update")
        return connection

    before = now()
    with ThreadPoolExecutor(UPLOADS_AT_ONCE) as pool:
        connections = list(pool.map(take_upload, range(banks)))
    dxo = from_shareable(aggregator.aggregate(context))
    serialize_nested_dict(dxo.data)
    message = fobs.dumps(dxo.to_shareable())  # once, where FLARE does it for each bank
    with ThreadPoolExecutor(banks) as pool:
        list(pool.map(lambda connection: send(connection, message), connections))
    return now().cpu_s - before.cpu_s, peak_bytes(os.getpid())


def take_part(update: Update, kit: str, address: tuple[str, int], barrier: Any) -> BankResult:
    SecurityContentService.initialize(kit)
    encryptor, decryptor = HEModelEncryptor(weigh_by_local_iter=True), HEModelDecryptor()
    context = start(encryptor, decryptor)
    tensors = safetensors.numpy.load_file(update.path)
    shareable = DXO(
        DataKind.WEIGHTS, tensors, {MetaKey.NUM_STEPS_CURRENT_ROUND: update.weight}
    ).to_shareable()
    shareable.set_peer_props({ReservedKey.IDENTITY_NAME: update.path.stem})
    shareable.add_cookie(AppConstants.CONTRIBUTION_ROUND, ROUND)

    barrier.wait()
    times = [now()]
    message = fobs.dumps(encryptor.process(shareable, context))
    times.append(now())
    upload_bytes = len(message)
    del tensors, shareable

    barrier.wait()
    times.append(now())
    with socket.create_connection(address) as connection:
        send(connection, message)
        message = receive(connection)
    aggregate = from_shareable(decryptor.process(fobs.loads(message), context)).data[TENSOR]
    times.append(now())
    barrier.wait()  # what follows must not slow a bank that is still decrypting
    return BankResult(times, upload_bytes, len(message), np.array(aggregate))


def quieten() -> None:
    """TenSEAL warns of every long tensor, and FLARE's log complains that no job is running."""
    logging.disable()
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)


def span(banks: list[BankResult], first: int) -> Cost:
    starts, ends = [bank.times[first] for bank in banks], [bank.times[first + 1] for bank in banks]
    wall_s = max(t.wall_s for t in ends) - min(t.wall_s for t in starts)
    return Cost(wall_s, sum(t.cpu_s for t in ends) - sum(t.cpu_s for t in starts))


def run(updates: list[Update]) -> Outcome:
    keys = HEBuilder()  # with FLARE's default parameters
    keys.initialize(None, None)
    spawn = multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as kit,
        socket.create_server(("127.0.0.1", 0), backlog=len(updates)) as listener,
        spawn.Manager() as manager,
        ProcessPoolExecutor(len(updates) + 1, spawn, initializer=quieten) as pool,
    ):
        (Path(kit) / "client_context.tenseal").write_bytes(keys.get_serialized_context(is_client=True))
        barrier = manager.Barrier(len(updates))
        server = pool.submit(serve, listener, len(updates))
        parts = [pool.submit(take_part, update, kit, listener.getsockname(), barrier) for update in updates]
        try:
            for done in wait([server, *parts], return_when=FIRST_EXCEPTION).done:
                done.result()
        except BaseException:  # the others would wait for ever
            for child in multiprocessing.active_children():
                child.kill()
            raise
    banks, (server_cpu_s, server_peak_bytes) = [part.result() for part in parts], server.result()
    return Outcome(
        encryption=span(banks, 0),
        exchange=span(banks, 2),
        server_cpu_s=server_cpu_s,
        server_peak_bytes=server_peak_bytes,
        upload_bytes=banks[0].upload_bytes,
        download_bytes=banks[0].download_bytes,
        aggregate=banks[0].aggregate,
    )
