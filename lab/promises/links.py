"""Links between nodes that can be cut."""

import asyncio
import contextlib
import functools
import glob
import os
import socket
import struct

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
    state, listening, changed = {"pids": {}, "cuts": set()}, set(), asyncio.Event()
    loop, messages = asyncio.get_running_loop(), asyncio.Queue()

    async def passable(link):
        while state["cuts"] and link() in state["cuts"]:
            await changed.wait()

    async def pump(reader, writer, link):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await passable(link)
                writer.write(data)
                await writer.drain()
        await passable(link)
        writer.close()

    async def serve(reader, writer, callee, address):
        name = "socket:[{}]".format(socket_at_far_end(*map(writer.get_extra_info, ["peername", "sockname"])))

        @functools.cache
        def caller():
            """This is so slow that on a busy machine it would hold up every link. So only a cut asks."""
            return next((node for node, pid in state["pids"].items() if name in sockets_of(pid)), None)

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
        await asyncio.gather(pump(reader, far_writer, there), pump(far_reader, writer, lambda: there()[::-1]))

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
