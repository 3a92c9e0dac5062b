"""Bug 160: a bank takes the place of an expelled one, under a new key, and the quorum needs it."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
import safetensors.torch
import torch

import sealedsum
from sealedsum.torch import SharedBase
from support import PATIENCE_S, command

CLUSTER_FILE = """
federation = {name = "dev", profile = "compact", parameters = 4, bound = 8.0, quorum = 4, deadline = "1h"}
node = [{name = "a", host = "a"}, {name = "b", host = "b"}, {name = "c", host = "c"}]
""" + "".join(f'[[bank]]\nname = "{name}"\ncap = 10\nmin_weight = 10\n' for name in ("elm", "x", "y", "z"))
"""What `deal --add elm` needs to be told. The rest is there only to make it a valid file."""


class Trainer:
    """Each training adds the same step to the base."""

    def __init__(self, kit: Path, step: float) -> None:
        self.bank, self.step = sealedsum.Bank(kit), step
        self.model = torch.nn.ParameterDict({"base": torch.zeros(4)})

    def train(self) -> int:
        self.model["base"].data += self.step
        return 10

    def run(self, until_round: int, optimizer: sealedsum.FedAdam | None = None) -> None:
        shared = SharedBase(self.bank, self.model, shared="base", optimizer=optimizer)
        shared.run(self.train, until_round=until_round)


@pytest.fixture(params=[None, 4], ids=["shared secret", "key holders"])
def kits(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[list[Path]]:
    with replaced_bank(tmp_path, request.param, None) as kits:
        yield kits


@contextmanager
def replaced_bank(
    tmp_path: Path, holders: int | None, adam: sealedsum.FedAdam | None
) -> Iterator[list[Path]]:
    """Two old banks and the newcomer. Round 1 has the base 0.5, round 2 is abandoned, and all are needed."""
    base = {"base": torch.zeros(4)}
    layout = adam.layout(base) if adam else base
    with sealedsum.local_cluster(layout, banks=3, max_weight=10, holders=holders) as cluster:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda kit: Trainer(kit, 0.5).run(1, adam), cluster.kits))
        *remaining, expelled = cluster.kits
        operator, letters, file = ("--kit", cluster.operator_kit), tmp_path / "letters", tmp_path / "c.toml"
        file.write_text(CLUSTER_FILE)
        command("round", "open", *operator, "--round", 2)
        command("revoke", *operator, "--bank", expelled.name)
        authority = ("--authority", cluster.dir / "authority")
        command("key", "rotate", *authority, "--without", expelled.name, "--out", letters)
        command("publish", *operator, letters)
        command("deal", file, "--out", cluster.dir, "--make-keys", "--add", "elm")
        command("bank", "enrol", *operator, "--cap", 10, "elm")
        yield [*remaining, cluster.dir / "banks" / "elm"]


@pytest.mark.parametrize("kits", [None], indirect=True)
def test_a_newcomer_is_told_how_to_get_a_base_that_it_may_not_read(kits: list[Path]) -> None:
    newcomer = Trainer(kits[-1], 0)
    with pytest.raises(sealedsum.WrongKey, match="another bank must hand it"):
        SharedBase(newcomer.bank, newcomer.model, shared="base").catch_up()


def test_a_newcomer_can_be_handed_the_base_of_fedadam(tmp_path: Path) -> None:
    adam, handed = sealedsum.FedAdam(lr=0.1), tmp_path / "base.safetensors"
    with replaced_bank(tmp_path, None, adam) as kits:
        *old, newcomer = (Trainer(kit, step) for kit, step in zip(kits, [0.25, 0.25, 1], strict=True))
        command("fetch", "--kit", kits[0], "--round", 1, "--out", handed)
        pool = ThreadPoolExecutor()  # If the test fails, it must not wait for the loops.
        loops = [pool.submit(bank.run, 3, adam) for bank in old]
        shared = SharedBase(
            newcomer.bank, newcomer.model, shared="base", round=1, handed=handed, optimizer=adam
        )
        assert shared.exchange(weight=newcomer.train(), wait=PATIENCE_S).receipt is not None
        for loop in loops:
            loop.result(PATIENCE_S)
    want = adam.layout({"base": torch.zeros(4)})
    for _ in range(2):
        base, state = adam.step(want | {"base": want["base"] + 0.5})
        want = base | state
    torch.testing.assert_close(newcomer.model["base"].data, torch.tensor(want["base"]), rtol=0, atol=1e-4)


def test_a_newcomer_starts_from_a_base_that_another_bank_hands_it(kits: list[Path], tmp_path: Path) -> None:
    """The steps of docs/credentials.md."""
    *old, newcomer = (Trainer(kit, step) for kit, step in zip(kits, [0.25, 0.25, 1], strict=True))
    with pytest.raises(sealedsum.WrongKey, match="another bank must hand it"):
        newcomer.bank.fetch()
    handed = tmp_path / "base.safetensors"
    command("fetch", "--kit", kits[0], "--round", 1, "--out", handed)

    pool = ThreadPoolExecutor()  # If the test fails, it must not wait for the loops.
    loops = [pool.submit(bank.run, 4) for bank in old]
    newcomer.model.load_state_dict(safetensors.torch.load_file(handed), strict=False)
    shared = SharedBase(newcomer.bank, newcomer.model, shared="base", round=1)
    result = shared.exchange(weight=newcomer.train(), wait=PATIENCE_S)
    assert result.receipt is not None
    assert result.manifest.round == 3
    torch.testing.assert_close(newcomer.model["base"].data, torch.full((4,), 1.0), rtol=0, atol=1e-4)

    newcomer.run(4)
    for loop in loops:
        loop.result(PATIENCE_S)
    torch.testing.assert_close(newcomer.model["base"].data, torch.full((4,), 1.5), rtol=0, atol=1e-4)
    with pytest.raises(sealedsum.WrongKey):
        newcomer.bank.fetch(1)


def test_a_handed_base_has_its_noise_removed(tmp_path: Path) -> None:
    model = torch.nn.ParameterDict({"energy": torch.ones(4), "table": torch.zeros(4)})
    handed = tmp_path / "handed"
    safetensors.torch.save_file({name: torch.full((4,), -1e-9) for name in model}, handed)
    with sealedsum.local_cluster(model.state_dict(), banks=1) as cluster:
        SharedBase(cluster.banks()[0], model, non_negative="energy", round=1, handed=handed)
    assert 0 <= model["energy"].min() < 1e-6
    assert not model["table"].any()
