"""One round through a real local cluster: TLS, replication, fsync and every check."""

import json
import subprocess
from pathlib import Path
from typing import Literal

import psutil
import safetensors.numpy

import sealedsum
from measures import BOUND, TENSOR, Cost, Outcome, Update, peak_bytes


def run(updates: list[Update], profile: Literal["compact", "standard"], nodes: int) -> Outcome:
    with sealedsum.local_cluster(
        safetensors.numpy.load_file(updates[0].path),
        banks=len(updates),
        nodes=nodes,
        tolerance=1e-3,
        profile=profile,
        bound=BOUND,
        min_weight=min(update.weight for update in updates),
        max_weight=max(update.weight for update in updates),
    ) as cluster:
        servers = [psutil.Process(int(path.read_text())) for path in cluster.dir.glob("nodes/*/pid")]
        args = [str(a) for kit, u in zip(cluster.kits, updates, strict=True) for a in (kit, u.path, u.weight)]
        before = cpu_seconds(servers)
        output = subprocess.check_output(
            ["go", "run", "-trimpath", "./banks", *args], cwd=Path(__file__).parent
        )
        line, _, aggregate = output.partition(b"\n")
        figures = json.loads(line)
        return Outcome(
            encryption=Cost(**figures["encryption"]),
            exchange=Cost(**figures["exchange"]),
            server_cpu_s=cpu_seconds(servers) - before,
            server_peak_bytes=sum(peak_bytes(server.pid) for server in servers),
            upload_bytes=figures["upload_bytes"],
            download_bytes=figures["download_bytes"],
            aggregate=safetensors.numpy.load(aggregate)[TENSOR],
        )


def cpu_seconds(processes: list[psutil.Process]) -> float:
    return float(sum(sum(process.cpu_times()[:2]) for process in processes))
