"""Single cases of the Python package, which must be installed with its extras. They use its public names."""

import contextlib
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from common import BANKS, PARAMETERS, QUORUM, TOLERANCE, read, read_tensor
from federation import Broken, case, draws, expect, files_of

HERE = Path(__file__).resolve().parent


@contextlib.contextmanager
def raises(kind, what):
    try:
        yield
    except kind:
        return
    raise Broken(f"{what}, with no {kind.__name__}")


def at_each(banks, function):
    with ThreadPoolExecutor(len(banks)) as pool:
        return list(pool.map(function, banks))


def add_model(f, name, tensors, *flags, verb="add"):
    from safetensors.numpy import save_file

    save_file(tensors, f.folder / "layout")
    answer = f.order("setup", "model", verb, name, f.folder / "layout", *flags)
    expect(answer["code"] == "ok", f"{verb} {name}: {answer.get('message')}")
    return answer.get("next_round")


def training_loops(f):
    folder, banks, running, rng = f.folder / "training", BANKS[:5], {}, random.Random()
    folder.mkdir()
    (scratch := f.folder / "scratch").mkdir()

    def start(bank, until=10**6):
        with (f.folder / f"{bank}.log").open("a") as log:
            command = [sys.executable, HERE / "trainer.py", f.kit(bank), folder, str(until)]
            environment = os.environ | {"TMPDIR": str(scratch), "OMP_NUM_THREADS": "1"}
            running[bank] = subprocess.Popen(command, stderr=log, env=environment)

    def stop(*some):
        for bank in some:
            running[bank].kill()
            running.pop(bank).wait()

    def go_on(what, rounds=2):
        target = f.wait(lambda _: True)["newest_round"] + rounds - 1
        moved = f.wait(
            lambda s: s["latest_published"] >= target or any(p.poll() for p in running.values()), 150
        )
        for bank, process in running.items():
            expect(not process.poll(), f"{what}, {bank} has ended: {read(f.folder / f'{bank}.log')[-600:]}")
        expect(moved, f"{what}, the training has stopped: {f.status().get('why')}")

    @contextlib.contextmanager
    def held(some):
        for bank in some:
            (folder / f"hold-{bank}").touch()
        yield
        for bank in some:
            (folder / f"hold-{bank}").unlink()

    f.order("settings", "settings", "--retain-rounds", 1000)
    try:
        for bank in banks:
            start(bank)
        go_on("at the start")
        f.kill(*f.everyone())
        time.sleep(8)  # four times as long as a call keeps trying
        f.start(*f.everyone())
        go_on("after an outage")
        with held(banks[:1]):
            go_on("while a bank is slow", 3)
        for restart in False, True:
            with held(banks[3:]):
                time.sleep(2)
                status = f.wait(lambda s: s["open_round"] and s["receipts"] == 3 and s["deadline_in_s"] < -2)
                expect(status, "no round waits for its quorum")
                stop(*banks[:2] * restart)
                f.order("abandon", "round", "abandon", "--round", status["open_round"], "--reason", "test")
                for bank in banks[:2] * restart:
                    start(bank)
            go_on("after an abandoned round")
        for _ in range(2):
            time.sleep(rng.random())
            stop(*(some := rng.sample(banks, 2)))
            f.kill(node := rng.choice(f.nodes))
            for bank in some:
                start(bank)
            f.start(node)
            go_on("after two banks and a node were killed")
        stop(*banks)

        made = {tuple(path.stem.rsplit("-", 1)): dict(np.load(path)) for path in sorted(folder.glob("*.npz"))}
        averages, used = {0: np.zeros(PARAMETERS)}, set()
        for number in range(1, f.wait(lambda _: True)["latest_published"] + 1):
            if (answer := f.fetch(BANKS[-1], number))["code"] == "abandoned":
                continue
            inside = [(b["bank"], str(b["weight"])) for b in answer["result"]["manifest"]["banks"]]
            expect(
                used.isdisjoint(inside), f"{used & set(inside)} is in round {number} and in an earlier one"
            )
            used |= set(inside)
            for name in inside:
                # After an abandoned round or a restart, a bank trains on from an update that no round has.
                last, own = max(averages), (n for n in made if n[0] == name[0] and n[1] < name[1])
                lost = [made[n] for n in own if n not in used and made[n]["after"] == last]
                excused = [m for m in lost if last < number - 1 or m["process"] != made[name]["process"]]
                bases = [averages[last], *(m["update"] for m in excused)]
                fresh = any(np.array_equal(made[name]["start"], base) for base in bases)
                expect(
                    fresh,
                    f"{name} in round {number} was trained from neither the last average nor a lost update",
                )
            want = np.average(
                [made[n]["update"].astype(float) for n in inside], 0, [int(w) for _, w in inside]
            )
            averages[number] = read_tensor(f.folder / "average")
            expect(np.abs(averages[number] - want).max() <= TOLERANCE, f"round {number} is wrong")
        for (
            bank
        ) in banks:  # the head counts the calls, and a kill may lose only one whose update was never sent
            heads = [(name, m["head"][0]) for name, m in made.items() if name[0] == bank]
            for (name, head), (_, following) in zip(heads, heads[1:], strict=False):  # noqa: RUF007
                expect(following >= head + (name in used), f"the head of {bank} has lost training: {heads}")
        disks = [data for place in (f.kits, scratch) for data in files_of(place).values()]
        for name, one in made.items():
            if int(name[1]) >= max(int(w) for b, w in made if b == name[0]) - 2:
                sample = one["update"][1000:1008].tobytes()
                expect(
                    not any(sample in data for data in disks), f"the update {name} is on a disk in the clear"
                )
        print(f"  {len(made)} calls of train, and {len(averages) - 1} rounds")

        import sealedsum

        bank = max(used, key=lambda name: made[name]["after"])[0]
        checkpoint = Path(sealedsum.Bank(f.kit(bank)).checkpoint)
        data = checkpoint.read_bytes()
        for damaged in data[:-1] + bytes([data[-1] ^ 1]), data[: len(data) // 2], None:
            checkpoint.write_bytes(damaged) if damaged else checkpoint.unlink()
            (f.folder / f"{bank}.log").unlink()
            start(bank, 1)
            running[bank].wait(120)
            expect(b"CheckpointError" in read(f.folder / f"{bank}.log"), "a bank went on without its head")
    finally:
        stop(*list(running))


@case("B4 B5 B6", nodes=3)
def training_loops_outlive_outages_kills_and_abandoned_rounds(f):
    training_loops(f)


@case("B4 B5 B6 H7", nodes=3, holders=4)
def with_holders_training_loops_outlive_outages_kills_and_abandoned_rounds(f):
    training_loops(f)


@contextlib.contextmanager
def outage_after(f, number):
    """Kill every node for 8 s, as soon as a round has published."""

    def strike():
        f.wait(lambda status: status["latest_published"] >= number, 200)
        f.kill(*f.nodes)
        time.sleep(8)
        f.start(*f.nodes)

    with ThreadPoolExecutor() as pool:
        struck = pool.submit(strike)
        yield
        struck.result()


def counted(f, rounds):
    """In these cases bank i adds i/100 to every value. So the result tells how often each has trained."""
    latest = f.wait(lambda status: status["latest_published"] >= rounds)
    expect(latest and latest["latest_published"] == rounds, f"after {rounds} rounds the status is {latest}")
    expect(f.fetch(BANKS[-1], rounds)["code"] == "ok", "the last round cannot be fetched")
    error = np.abs(read_tensor(f.folder / "average") - 0.025 * rounds).max()
    expect(error <= rounds * TOLERANCE, f"after {rounds} rounds the base is off by {error:.2g}")


@case("B4 B5 B9", nodes=3)
def flower_outlives_an_outage_and_its_server_gets_no_banks_own_numbers(f):
    """The strategy and the apps are real. This case carries the messages between them, and reads them."""
    from flwr.app import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict
    from flwr.clientapp import ClientApp
    from flwr.supercore.task_identity import TaskIdentity

    import sealedsum
    from sealedsum.flower import SealedSumFedAvg, SealedSumMod

    TaskIdentity.run_id = TaskIdentity.task_id = TaskIdentity.node_id = 1
    for bank in BANKS[QUORUM:]:
        f.order("suspend", "bank", "suspend", bank)
    add_model(f, "statistics", sealedsum.Statistics.layout())
    initial = {"base": np.zeros(PARAMETERS, np.float32), "head": np.zeros(1, np.float32)}
    app = ClientApp(mods=[SealedSumMod(initial, untied=True, statistics="statistics")])
    heads, heard = [], []
    losses = {1: 0.123456, 2: 0.345678, 3: 0.567891, 4: 0.789123}

    @app.train()
    def train(message, context):
        bank, got = context.node_id - 1, {name: a.numpy() for name, a in message.content["arrays"].items()}
        heads.append(got["head"][0])
        arrays = ArrayRecord(
            {"base": Array(got["base"] + np.float32(bank / 100)), "head": Array(got["head"] + 1)}
        )
        metrics = MetricRecord({"num-examples": 800_000, "loss": losses[bank]})
        return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)

    class Grid:
        def __init__(self):
            kits = enumerate(map(f.kit, BANKS[:QUORUM]), 2)
            self.contexts = {
                i: Context(1, i, {"sealedsum-kit": str(kit)}, RecordDict(), {}) for i, kit in kits
            }

        def get_node_ids(self):
            return list(self.contexts)

        def send_and_receive(self, messages, timeout=None):
            def deliver(message):
                own = Message(RecordDict(dict(message.content.items())), metadata=message.metadata)
                heard.append(app(own, self.contexts[message.metadata.dst_node_id]))
                return heard[-1]

            with ThreadPoolExecutor(QUORUM) as pool:
                return list(pool.map(deliver, messages))

    with outage_after(f, 1):
        for rounds in 3, 2:  # the second job must continue the first
            strategy = SealedSumFedAvg(min_train_nodes=QUORUM, fraction_evaluate=0)
            result = strategy.start(Grid(), initial_arrays=ArrayRecord(), num_rounds=rounds)
    counted(f, 5)
    expect(sorted(heads) == sorted([*range(5)] * QUORUM), f"the heads were {heads}")
    average = result.train_metrics_clientapp[2]["loss"]
    expect(abs(average - np.mean([*losses.values()])) < 1e-6, f"the average loss is {average}")
    expect(not any(len(r) for m in heard for r in m.content.array_records.values()), "the server got tensors")
    expect(
        not any(str(loss)[:6] in str(m.content) for m in heard for loss in losses.values()), "it got a metric"
    )


FLARE_TASK = f"""import numpy as np
def initial():
    return {{"base": np.zeros({PARAMETERS}, np.float32), "head": np.zeros(1, np.float32)}}
"""
FLARE_SCRIPT = """import nvflare.client as flare
flare.init()
while flare.is_running():
    got, bank = flare.receive().params, int(flare.get_site_name()[-1])
    with open("HEADS", "a") as file:
        file.write(f"{int(got['head'][0])} ")
    params = {"base": got["base"] + bank / 100, "head": got["head"] + 1}
    flare.send(flare.FLModel(params=params, meta={"NUM_STEPS_CURRENT_ROUND": 800_000}))
"""
FLARE_JOB = """import sys
from nvflare.recipe import SimEnv
from sealedsum.flare import SealedSumRecipe
if __name__ == "__main__":
    recipe = SealedSumRecipe(initial="task:initial", untied=True, kit="KITS/{site}", min_clients=4,
                             num_rounds=2, train_script="site_script.py")
    recipe.execute(SimEnv(clients=sys.argv[2:], workspace_root=sys.argv[1]))
"""


@case("B5", nodes=3)
def flare_outlives_an_outage_and_a_second_job_continues_the_first(f):
    (folder := f.folder / "flare").mkdir()
    (folder / "task.py").write_text(FLARE_TASK)
    (folder / "site_script.py").write_text(FLARE_SCRIPT.replace("HEADS", str(folder / "heads")))
    (folder / "job.py").write_text(FLARE_JOB.replace("KITS", str(f.kits / "banks")))
    with outage_after(f, 1):
        for job in "first", "second":
            command = [sys.executable, "job.py", folder / job, *BANKS[:QUORUM]]
            environment = os.environ | {"PYTHONPATH": str(folder), "OMP_NUM_THREADS": "1"}
            done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, timeout=500)
            (folder / f"{job}.log").write_bytes(done.stdout + done.stderr)
            expect(not done.returncode, f"the {job} job failed: {done.stderr[-600:]}")
    counted(f, 4)
    heads = sorted(map(int, (folder / "heads").read_text().split()))
    expect(heads == sorted([*range(4)] * QUORUM), f"the heads were {heads}")


def linear(name="weight"):
    import torch

    model = torch.nn.Module()
    model.register_parameter(name, torch.nn.Parameter(torch.full((5000,), 0.5)))
    return model


@case("B7 B11", nodes=3)
def a_wrong_base_a_wild_value_and_a_renamed_tensor_are_refused(f):
    import sealedsum
    from sealedsum.torch import SharedBase

    base = {"weight": np.full(5000, 0.5, np.float32)}
    add_model(f, "cards", base, "--initial-digest", sealedsum.digest_of(base))
    banks = [sealedsum.Bank(f.kit(bank), model="cards", progress=False) for bank in BANKS[:QUORUM]]
    other = linear()
    other.weight.data[7] += 1e-6
    with raises(sealedsum.BadUpdate, "a bank began from another base"):
        SharedBase(banks[0], other, shared="*").run(lambda: 800_000, until_round=1)
    wild = {"weight": np.full(5000, 20, np.float32)}
    with raises(sealedsum.BadUpdate, "a value beyond the bound was taken"):
        banks[0].submit(wild, round=1, weight=800_000, wait=60)
    expect(not list(f.kits.glob("nodes/*/data/store/**/pieces/*")), "something was sent")

    def play(bank):
        shared = SharedBase(bank, model := linear(), shared="*")
        shared.catch_up()
        model.weight.data += 0.01
        shared.exchange(weight=800_000)

    at_each(banks, play)
    f.wait(lambda status: status["open_round"] == 2, model="cards")
    first = add_model(f, "cards", {"module.weight": base["weight"]}, verb="reshape")
    at_each(banks, lambda bank: bank.submit(wild, round=2, no_base=True, weight=800_000, clip=True, wait=60))
    expect(np.abs(banks[0].fetch(2, wait=60).tensors["weight"] - 8).max() <= TOLERANCE, "it was not clipped")
    f.wait(lambda status: status["open_round"] == first, model="cards")
    wrapped = linear("unused")
    del wrapped.unused
    wrapped.module = linear()
    with raises(sealedsum.BadUpdate, "a new name took a bank back to its initial weights"):
        bank = sealedsum.Bank(f.kit(BANKS[0]), model="cards")
        SharedBase(bank, wrapped, shared="*").run(fail, until_round=first)


def fail():
    raise Broken("a bank trained from its initial weights again")


@case("B8 B9 B12", nodes=3)
def statistics_are_those_of_the_pooled_rows(f):
    import sealedsum

    for bank in BANKS[QUORUM:]:
        f.order("suspend", "bank", "suspend", bank)
    for model in "statistics", "mixed":
        add_model(f, model, sealedsum.Statistics.layout())
    banks = [sealedsum.Bank(f.kit(bank), model="statistics", progress=False) for bank in BANKS[:QUORUM]]
    with raises(TypeError, "Statistics chose its own first round"):
        sealedsum.Statistics(banks[0])
    rng, edges = np.random.default_rng(), [-np.inf, 10, 100, 1e4, np.inf]
    rows = [rng.lognormal([3, 10], 1, (n, 2)) + np.array([0, 1.7e9]) for n in (10, 300, 5000, 20_000)]
    labels = [rng.random(len(r)) < 0.2 for r in rows]
    scores = [np.round(rng.beta(1 + 4 * y, 5), 2) for y in labels]
    numbers, thresholds = rng.integers(-(2**47), 2**47, (QUORUM, 100)), np.linspace(0, 1, 11)

    def ask(i):
        s = sealedsum.Statistics(banks[i], round=1)
        return (
            s.sum(numbers[i]), s.moments(rows[i]), s.histogram(rows[i], edges),
            s.quantiles(rows[i], [0.5, 0.99]), s.scores(labels[i], scores[i], thresholds),
            s.averages({"loss": 0.1 * i}, len(rows[i])), s.round,
        )  # fmt: skip

    with outage_after(f, 0):
        answers = at_each(range(QUORUM), ask)
    answers.append(ask(0))  # a bank that starts again reads what it missed
    pooled, y, p = map(np.concatenate, (rows, labels, scores))
    for total, moments, histogram, quantiles, curve, averages, _ in answers:
        expect(np.array_equal(total, numbers.sum(0)), "a sum is not exact")
        expect(np.allclose(moments.mean, pooled.mean(0), 1e-7, 0), f"the means are {moments.mean}")
        expect(
            any(np.allclose(moments.deviation, pooled.std(0, ddof=d), 1e-5, 0) for d in (0, 1)), "a deviation"
        )
        want = np.array([np.histogram(column, edges)[0] for column in pooled.T])
        expect(
            np.array_equal(histogram, want) or np.array_equal(histogram, want.T), "a histogram is not exact"
        )
        low, high = (np.quantile(pooled, [0.5, 0.99], axis=0, method=m) for m in ("lower", "higher"))
        expect(
            np.all((low * (1 - 1 / 2048) <= quantiles) & (quantiles <= high * (1 + 1 / 2048))), "a quantile"
        )
        expect(list(curve.true_positives) == [(y & (p >= t)).sum() for t in curve.thresholds], "a score")
        expect(
            abs(averages["loss"] - np.average([0, 0.1, 0.2, 0.3], weights=[*map(len, rows)])) < 1e-9,
            "a metric",
        )
    status = f.wait(lambda status: status["open_round"], model="statistics")
    expect(
        status["receipts"] == 0 and status["open_round"] == answers[0][-1], "a bank sent its numbers again"
    )

    def mixed(i):
        s = sealedsum.Statistics(sealedsum.Bank(f.kit(BANKS[i]), model="mixed", progress=False), round=1)
        with raises(sealedsum.MixedQuestions, "different questions got a result"):
            s.histogram(rows[i], edges) if i else s.moments(rows[i])

    at_each(range(QUORUM), mixed)


@case("T1 T2", nodes=5)
def every_bank_gets_the_same_good_trees_through_an_outage_and_two_lost_disks(f):
    import xgboost

    import sealedsum

    add_model(f, "trees", sealedsum.trees.layout(features=5, max_depth=4))
    rng, names = np.random.default_rng(draws().randrange(10**6)), list("abcde")
    params = {"objective": "binary:logistic", "eta": 0.3, "max_depth": 4}

    def payments(count):
        x = rng.normal(size=(count, 5))
        return x, x[:, 0] + x[:, 1] * x[:, 2] + rng.normal(size=count) > 2

    rows, (x, y) = {bank: payments(5000) for bank in BANKS}, payments(50_000)

    def train(name, job="cards", eta=0.3):
        bank = sealedsum.Bank(f.kit(name), model="trees", progress=False)
        options = {"num_boost_round": 30, "job": job, "feature_names": names}
        return sealedsum.trees.train(bank, params | {"eta": eta}, *rows[name], **options)

    def strike():
        for number, nodes, loses_disks in (8, f.nodes, False), (16, random.sample(f.nodes, 2), True):
            status = f.wait(lambda status, n=number: status["latest_published"] >= n, 200, "trees")
            expect(status and status["latest_published"] < 30, f"the fault misses the training: {status}")
            f.kill(*nodes)
            for node in nodes * loses_disks:
                shutil.rmtree(f.data(node))
            time.sleep(3)
            f.start(*nodes)

    with ThreadPoolExecutor() as pool:
        struck = pool.submit(strike)
        boosters = at_each(BANKS, train)
        struck.result()
    boosters.append(train(BANKS[0]))  # a finished job gives its model again
    expect(len({bytes(b.save_raw()) for b in boosters}) == 1, "the banks have different trees")
    pooled = xgboost.DMatrix(*map(np.concatenate, zip(*rows.values(), strict=True)), feature_names=names)
    loss, best = (
        np.mean((b.predict(xgboost.DMatrix(x, feature_names=names)) - y) ** 2)
        for b in (boosters[0], xgboost.train(params | {"nthread": 1}, pooled, 30))
    )
    print(f"  the Brier score is {loss:.4f}, and {best:.4f} on the pooled rows")
    expect(loss < 1.1 * best, f"the Brier score is {loss:.4f}, against {best:.4f} on the pooled rows")

    def mixed(name):
        with raises(sealedsum.MixedQuestions, "different parameters got a model"):
            train(name, "mixed", 0.1 if name == BANKS[0] else 0.3)

    at_each(BANKS, mixed)


@case("B10", nodes=3)
def private_steps_are_paid_for_first_and_their_noise_follows_no_seed(f):
    import torch
    from opacus import PrivacyEngine
    from torch.utils.data import DataLoader, TensorDataset

    import sealedsum
    from sealedsum.privacy import Budget

    bank = sealedsum.Bank(f.kit(BANKS[0]))

    def train(die=False):
        torch.manual_seed(0)
        model, data = torch.nn.Linear(32, 1), TensorDataset(torch.zeros(1000, 32))
        _, optimizer, loader = PrivacyEngine().make_private(
            module=model, optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
            data_loader=DataLoader(data, batch_size=100), noise_multiplier=2, max_grad_norm=1,
        )  # fmt: skip
        for (rows,) in Budget(bank).batches(loader, optimizer):
            if die:
                os.kill(os.getpid(), 9)
            optimizer.zero_grad()
            model(rows).mean().backward()
            optimizer.step()
        return model.weight.detach()  # the rows are zeros, so only the noise has moved it

    with raises(sealedsum.SealedSumError, "training began without a budget"):
        train()
    Budget.create(bank, epsilon=2, delta=1e-5)
    if (child := os.fork()) == 0:
        try:
            train(die=True)
        finally:
            os._exit(1)
    expect(
        os.waitpid(child, 0)[1] == 9 and Budget(bank).spent > 0,
        "a step was handed out before it was paid for",
    )
    expect(not torch.isclose(train(), train(), rtol=0, atol=1e-9).any(), "the noise follows the seed")
    file = next((f.kit(BANKS[0]) / "state").rglob("privacy.budget"))
    data, spent = file.read_bytes(), Budget(bank).spent
    for at in range(0, len(data), 3):
        file.write_bytes(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :])
        with contextlib.suppress(sealedsum.SealedSumError):
            expect(Budget(bank).spent == spent, f"damage to byte {at} changes the account")
    for damaged in data[: len(data) // 2], b"":
        file.write_bytes(damaged)
        with raises(sealedsum.SealedSumError, "training went on with a damaged budget"):
            train()
    file.write_bytes(data)
    with raises(sealedsum.SealedSumError, "the budget was made afresh"):
        Budget.create(bank, epsilon=2, delta=1e-5)
    with raises(sealedsum.BudgetSpent, "the budget never ends"):
        for _ in range(100):
            train()
    expect(spent <= Budget(bank).spent <= 2, f"an epsilon of {Budget(bank).spent} was spent")


@case("B19", nodes=3)
def a_bank_holds_no_thread_works_after_a_fork_and_leaves_nothing(f):
    """Its one child process has the connections to the cluster."""
    import sealedsum

    def held():
        pids = [read(path).split() for path in Path("/proc/self/task").glob("*/children")]
        return (
            len(list(Path("/proc/self/fd").iterdir())),
            threading.active_count(),
            sorted(p for some in pids for p in some),
        )

    f.play()
    f.wait(lambda status: status["open_round"] == 2)
    before, update = held(), {"base": np.ones(PARAMETERS, np.float32)}
    banks = [sealedsum.Bank(f.kit(bank), progress=False) for bank in BANKS[:QUORUM]]
    banks[0].fetch(1)
    banks[0].submit(update, round=2, no_base=True, weight=800_000)
    files, threads, processes = held()
    expect(
        threads == before[1] and max(files - before[0], len(processes) - len(before[2])) <= len(banks),
        f"before the banks the process had {before}, and now it has {held()}",
    )
    children = []
    for bank in banks[1:]:
        if (child := os.fork()) == 0:
            try:
                bank.submit(update, round=2, no_base=True, weight=800_000)
                os._exit(int(np.abs(banks[0].fetch(2, wait=60).tensors["base"] - 1).max() > TOLERANCE))
            finally:
                os._exit(1)
        children.append(child)
    expect(len(banks[0].fetch(2, wait=60).manifest.banks) == QUORUM, "the parent cannot fetch")
    expect(not any(os.waitpid(child, 0)[1] for child in children), "a forked bank failed")
    del banks, bank
    expect(f.wait(lambda _: held() == before, 10), f"the banks are gone, and {held()} is not {before}")
