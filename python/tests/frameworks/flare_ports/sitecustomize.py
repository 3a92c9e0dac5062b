"""Python runs this in each process of FLARE's simulator, if this folder is on its path.

FLARE finds a free port, lets it go, and binds it seconds later. Another test could take it meanwhile.
For its inner listeners it draws any port from 1025 up, even one that a cluster has booked and not yet bound.
"""

import socket

from nvflare.fuel.f3.drivers import net_utils
from nvflare.private.fed.app.deployer import simulator_deployer
from nvflare.private.fed.app.simulator import simulator_runner


def reserve_port() -> int:
    """A closed connection keeps its port for a minute, from all but a server that asks for that very one."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        server.accept()[0].close()
        return int(server.getsockname()[1])


# Above those that clusters book, and those that Linux hands to outgoing connections.
net_utils.LO_PORT = 61000

for module in (simulator_deployer, simulator_runner):
    module.get_open_ports = lambda number: [reserve_port() for _ in range(number)]
