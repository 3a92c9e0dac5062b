"""Links between nodes that can be cut, and links from banks that can be slow."""

import asyncio
import base64
import contextlib
import functools
import glob
import multiprocessing
import os
import re
import socket
import struct
import threading
import time
from collections import Counter, defaultdict

from common import (
    PORT,
)

# Links. A node listens at one loopback address, and its peers call it at another, where a relay passes the
# bytes on. A cut holds them silently, and delivers them late when it heals, as TCP would.


def socket_at_far_end(far, near):
    """Ask the kernel, as `ss` does, for the inode of the caller's end of a loopback connection."""
    ends = struct.pack(">HH16s16s", far[1], near[1], socket.inet_aton(far[0]), socket.inet_aton(near[0]))
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 2**32 - 1) + ends + b"\0" * 4
    request += b"\xff" * 8
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 4) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(request), 20, 1, 0, 0) + request)
        answer = kernel.recv(512)
    return struct.unpack_from("=I", answer, 84)[0] if len(answer) >= 88 and answer[4] == 20 else 0


def sockets_of(pid):
    found = set()
    for path in glob.glob(f"/proc/{pid}/fd/*"):  # noqa: PTH207
        with contextlib.suppress(OSError):
            found.add(os.readlink(path))  # noqa: PTH115
    return found


async def relay(pipe):
    """Serve, in a process of its own, until the pipe closes. Each message has the whole state."""
    state, listening, changed = {"pids": {}, "cuts": set(), "speed": None}, set(), asyncio.Event()
    loop, messages = asyncio.get_running_loop(), asyncio.Queue()
    free_at, owners = defaultdict(float), {}

    def owner_of(name):
        """This is so slow that on a busy machine it would hold up every link. So only a cut asks.

        One search also finds all the callers that are waiting, so that it costs less the more there are.
        """
        if name not in owners and name != "socket:[0]":  # that is a caller which has hung up
            owners.clear()
            owners.update({s: node for node, pid in state["pids"].items() for s in sockets_of(pid)})
        return owners.get(name)

    async def passable(link):
        while state["cuts"] and link() in state["cuts"]:
            await changed.wait()

    async def pump(reader, writer, link, into=None):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 14 if state["speed"] else 1 << 16):
                await passable(link)
                if state["speed"] and into and into[1] == PORT:  # the ledger's ports stay fast
                    free_at[into] = max(free_at[into], loop.time() - 0.1) + len(data) / state["speed"]
                    await asyncio.sleep(free_at[into] - loop.time())
                writer.write(data)
                await writer.drain()
        await passable(link)
        writer.close()

    async def serve(reader, writer, callee, address):
        name = "socket:[{}]".format(socket_at_far_end(*map(writer.get_extra_info, ["peername", "sockname"])))

        caller = functools.cache(lambda: owner_of(name))

        def there():
            return caller(), callee

        try:
            first = await reader.read(1 << 16)
            far = await asyncio.open_connection(*address) if first and not state["cuts"] else None
            await asyncio.wait_for(passable(there), 15)
            far_reader, far_writer = far or await asyncio.open_connection(*address)
        except (OSError, asyncio.TimeoutError):
            writer.close()
            return
        far_writer.write(first)
        await asyncio.gather(
            pump(reader, far_writer, there, address), pump(far_reader, writer, lambda: there()[::-1])
        )

    def receive():
        try:
            messages.put_nowait(pipe.recv())
        except (EOFError, OSError):
            os._exit(0)

    loop.add_reader(pipe.fileno(), receive)
    while True:
        state = await messages.get()
        for node, (outer, inner) in state["hosts"].items():
            for port in (PORT, PORT + 2, PORT + 3) if node not in listening else ():
                await asyncio.start_server(
                    lambda r, w, node=node, address=(inner, port): serve(r, w, node, address), outer, port
                )
            listening.add(node)
        changed.set()
        changed.clear()
        pipe.send("done")


def run_relay(pipe):
    # Every byte between nodes passes through this one thread. If it has to queue for a core among all the
    # clients, every link is seconds slow, and no ledger can work.
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    asyncio.run(relay(pipe))


async def pass_on(listener, hosts, parent):
    """Be a proxy that neither counts nor slows anything, until the parent has gone."""

    async def pump(reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                writer.write(data)
                await writer.drain()
        writer.close()

    async def serve(reader, writer):
        try:
            node = re.match(rb"CONNECT (node-\d+)\.invalid:", await reader.readuntil(b"\r\n\r\n"))[1]
            far_reader, far_writer = await asyncio.open_connection(hosts[node.decode()], PORT, limit=1 << 18)
        except (OSError, asyncio.IncompleteReadError):
            writer.close()
            return
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    async with await asyncio.start_server(serve, sock=listener, backlog=4096, limit=1 << 18):
        while os.getppid() == parent:
            await asyncio.sleep(1)
        os._exit(0)


def run_wide_proxy(*args):
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    asyncio.run(pass_on(*args))


class Proxy:
    """An HTTPS proxy on loopback. The user's name picks a link, whose uploads are counted and may be slow."""

    def __init__(self, network, hosts):
        self.hosts, self.network, self.wide = hosts, network, None
        self.fast, self.slow = (socket.create_server((f"{network}.250", 0), backlog=4096) for _ in range(2))
        # On loopback the kernel would take megabytes at once, and no caller could tell that its link is slow.
        self.slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        self.slow.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        self.speeds = {}  # in bytes a second, by link
        self.freezes = None  # if set, every slow link stands still for so many seconds in so many
        self.sent, self.sent_to, self.free_at = Counter(), Counter(), defaultdict(float)
        self.lock = threading.Lock()
        for listener in self.fast, self.slow:
            threading.Thread(target=self.accept, args=[listener], daemon=True).start()

    @contextlib.contextmanager
    def widened(self, nodes):
        """Let every link that is not slow go through other processes, and uncounted.

        This one starts a thread for each connection. In a burst, thousands would wait seconds for theirs.
        """
        with socket.create_server((f"{self.network}.250", 0), backlog=4096) as self.wide:
            args = self.wide, {node: self.hosts(node)[1] for node in nodes}, os.getpid()
            spawn = multiprocessing.get_context("spawn")
            workers = [spawn.Process(target=run_wide_proxy, args=args, daemon=True) for _ in range(4)]
            for worker in workers:
                worker.start()
            try:
                yield
            finally:
                self.wide = None
                for worker in workers:
                    worker.kill()

    def environment(self, link):
        listener = self.slow if link in self.speeds else self.wide or self.fast
        url = "http://{}:x@{}:{}".format(link or "other", *listener.getsockname())
        return {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}

    def accept(self, listener):
        while True:
            threading.Thread(target=self.serve, args=[listener.accept()[0]], daemon=True).start()

    def serve(self, near):
        with contextlib.suppress(OSError, TypeError), near:
            request = near.recv(4096).decode()
            node = re.match(r"CONNECT (node-\d+)\.invalid:", request)[1]
            link = base64.b64decode(re.search(r"Basic (\S+)", request)[1]).decode().split(":")[0]
            with socket.create_connection((self.hosts(node)[1], PORT)) as far:
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                back = threading.Thread(target=self.pump, args=[far, near, link in self.speeds], daemon=True)
                back.start()
                self.pump(near, far, link in self.speeds, link, node)
                back.join()

    def pump(self, source, target, slow, link=None, node=None):
        with contextlib.suppress(OSError):
            while data := source.recv(min(1 << 19, int(self.speeds.get(link, 1e9) / 20))):
                if link:
                    with self.lock:
                        self.sent[link] += len(data)
                        self.sent_to[node] += len(data)
                        began = max(self.free_at[link], time.monotonic() - 0.1)
                        self.free_at[link] = due = began + len(data) / self.speeds.get(link, 1e12)
                    time.sleep(max(0, due - time.monotonic()))
                if self.freezes and slow:
                    still, period = self.freezes
                    time.sleep(max(0, still - time.monotonic() % period))
                target.sendall(data)
        for end in source, target:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
