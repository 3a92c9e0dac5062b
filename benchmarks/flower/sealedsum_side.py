"""The Python package with its defaults: three nodes, mutual TLS, writes to disk and every check."""

import time

import sealedsum
from job import MAX_WEIGHT, PATIENCE_S, TENSORS, Job, weight
from processes import Processes


def launch(processes: Processes) -> None:
    job = processes.job
    base = dict(zip(TENSORS, job.initial(), strict=True))
    # Without least weights, an upload needs enough bits for a round in which every bank weighs 1.
    least = weight(job.banks - 1) if job.system == "least-weights" else 1
    cluster = sealedsum.local_cluster(base, banks=job.banks, min_weight=least, max_weight=MAX_WEIGHT)
    processes.enter_context(cluster)
    for index, kit in enumerate(cluster.kits):
        (kit / "choices.json").write_text('{"whole_downloads": false}')
        processes.call(f"bank{index}", run_bank, index, str(kit))


def run_bank(index: int, kit: str) -> None:
    job, sizes = Job.from_environment(), list[int]()
    bank, model = sealedsum.Bank(kit, progress=lambda *report: sizes.append(report[-1])), job.initial()
    job.note("ready", 0)
    job.await_all("ready", 0)
    job.got_model(index, 0, model)
    for round in range(1, job.rounds + 1):
        update = dict(zip(TENSORS, job.update(index, round, model), strict=True))
        bank.submit(update, round=round, no_base=True, weight=weight(index), wait=PATIENCE_S)
        uploaded = sizes[-1]
        model = list(bank.fetch(round, wait=PATIENCE_S).tensors.values())
        job.note("bytes", round, up=uploaded, down=sizes[-1])
        job.got_model(index, round, model)
    time.sleep(PATIENCE_S)  # until the driver has read this process's CPU time
