"""A bank that was written from the documents shares rounds with the real command, on a real cluster."""

import gzip
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from cryptography.exceptions import InvalidSignature
from safetensors.numpy import load_file, save_file

from second_bank import MAX_ANSWER_BYTES, RefusalError, SecondBank, Tensors, decompress, runs_of
from second_ckks import VerificationError, profile_of
from second_formats import Manifest

# In the documented order, layer10 comes before layer2. It is not square, and fills several ciphertexts.
SHAPES = {"layer2": (7,), "layer10": (130, 70), "scalar": ()}
OFFICIAL_WEIGHT, SECOND_WEIGHT = 3000, 2000


def make_update(seed: int) -> Tensors:
    random = np.random.default_rng(seed)
    return {name: random.uniform(-8, 8, shape).astype(np.float32) for name, shape in SHAPES.items()}


class Federation:
    """Three nodes and two banks. The first bank uses the real command."""

    def __init__(self, folder: Path):
        self.folder = folder

    def run(self, arguments: str) -> Any:
        program = shutil.which(
            "sealedsum", path=f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
        )
        assert program, "install the package first, with `make python-package`"
        command = [program, "--json", *arguments.split()]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=600)
        assert done.returncode == 0, done.stdout + done.stderr
        return json.loads(done.stdout)

    def submit(self, update: Tensors, round: int, weight: int = OFFICIAL_WEIGHT) -> None:
        save_file(dict(update), self.folder / "update")
        self.run(f"submit --kit dev/banks/bank-0001 --round {round} --no-base --weight {weight} update")

    def fetch(self, round: int) -> Tensors:
        self.run(f"fetch --kit dev/banks/bank-0001 --round {round} --wait 5m --out average")
        return load_file(self.folder / "average")


@pytest.fixture(params=["compact", "standard"])
def federation(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Federation]:
    federation = Federation(tmp_path)
    save_file(dict(make_update(0)), tmp_path / "model")
    try:
        terms = "--quorum 2 --largest-portion 60"
        federation.run(
            f"dev up --dir dev --nodes 3 --banks 2 --model model --profile {request.param} {terms}"
        )
        yield federation
    finally:
        federation.run("dev down --dir dev")


def share_a_round(federation: Federation, bank: SecondBank, round: int, like: int = 0) -> Manifest:
    """The banks send new values, or nearly those of the round that is named by like."""
    ours, theirs = make_update(2 * (like or round)), make_update(2 * (like or round) + 1)
    if like:
        ours = {name: 0.999 * values for name, values in ours.items()}
    receipt = bank.submit(ours, round, SECOND_WEIGHT)
    with pytest.raises(RefusalError) as refusal:
        bank.submit(ours, round, SECOND_WEIGHT)
    assert refusal.value.problem["receipt"]["digest"] == receipt["digest"]
    federation.submit(theirs, round)

    average, manifest = bank.fetch(round)
    official, plan = federation.fetch(round), bank.kit.key_to_decrypt(manifest.key_id).plan
    for name in SHAPES:
        true = np.average([ours[name], theirs[name]], axis=0, weights=[SECOND_WEIGHT, OFFICIAL_WEIGHT])
        np.testing.assert_allclose(average[name], true, rtol=0, atol=plan["error_bound"])

    # The order of floating-point operations is not specified, so a rare value may round the other way.
    mine, its = bank.kit.flatten(average), bank.kit.flatten(official)
    assert np.count_nonzero(mine != its) <= 2
    np.testing.assert_allclose(mine, its, rtol=2**-23, atol=plan.get("grid", 0))
    federation.run(f"audit --kit dev/operator --round {round}")
    return manifest


def test_both_clients_get_the_same_average(federation: Federation) -> None:
    bank = SecondBank(federation.folder / "dev/banks/bank-0002")
    first = share_a_round(federation, bank, 1)

    federation.run("revoke --kit dev/operator --serial abc123")
    second = share_a_round(federation, bank, 2)
    assert second.previous_hash == first.hash
    assert [notice["revoke"] for notice in bank.notices] == [{"serial": "abc123"}]
    assert bank.parts_read == (["low", "high"] if second.low_bits else ["aggregate"])

    third = share_a_round(federation, bank, 3, like=2)
    assert bank.parts_read == (["low"] if third.low_bits else ["aggregate"])

    # A start that is wrong shows that the node has sent only the rest.
    path = "/v1/rounds/3/shards/0/aggregate"
    assert bank.cluster.call("GET", path, held=b"start") == b"start" + bank.cluster.call("GET", path)[5:]

    check_that_lies_are_noticed(bank, third)


def test_the_second_bank_limits_what_it_decompresses() -> None:
    """Nodes compress only a list of thousands of banks, which no cluster in these tests has."""
    assert decompress(gzip.compress(b"manifest")) == b"manifest"
    for answer in gzip.compress(b"manifest")[:-1], gzip.compress(bytes(MAX_ANSWER_BYTES + 1), 1):
        with pytest.raises(VerificationError):
            decompress(answer)


def test_both_clients_get_the_same_exact_sum(tmp_path: Path) -> None:
    federation, random = Federation(tmp_path), np.random.default_rng(0)
    save_file({name: np.zeros(shape, np.int64) for name, shape in SHAPES.items()}, tmp_path / "model")
    try:
        federation.run("dev up --dir dev --banks 2 --quorum 2 --model model")
        bank = SecondBank(tmp_path / "dev/banks/bank-0002")
        bound = int(bank.kit.key_to_encrypt(1).plan["bound"])
        ours, theirs = (
            {name: random.integers(-bound, bound, shape) for name, shape in SHAPES.items()} for _ in range(2)
        )
        bank.submit(ours, 1, 1)
        federation.submit(theirs, 1, weight=1)
        totals, manifest = bank.fetch(1)
        for result in totals, federation.fetch(1):
            for name in SHAPES:
                np.testing.assert_array_equal(result[name], ours[name] + theirs[name], strict=True)
        check_that_lies_are_noticed(bank, manifest)
    finally:
        federation.run("dev down --dir dev")


def check_that_lies_are_noticed(bank: SecondBank, manifest: Manifest) -> None:
    """The checks above would also pass if the second bank checked nothing."""
    shards = [f"/v1/rounds/{manifest.round}/shards/{shard}/aggregate" for shard in range(manifest.shards)]
    download = b"".join(bank.cluster.call("GET", path) for path in shards)
    profile = profile_of(bank.kit.key_to_decrypt(manifest.key_id), manifest.round)
    with pytest.raises(VerificationError, match="is off"):
        profile.decrypt(download, manifest.banks[:1])

    revoked = [{"at": {"latest": 0}, "remove": name} for name in ("node-1", "node-2")]
    with pytest.raises(VerificationError, match="lacks two vouchers"):
        bank._check_vouchers(manifest, revoked)

    manifest.statement += b" "
    with pytest.raises(InvalidSignature):
        bank._check_vouchers(manifest, bank.notices)


def test_the_second_bank_sends_runs(tmp_path: Path) -> None:
    federation, random = Federation(tmp_path), np.random.default_rng(3)
    ours, theirs = ({"large": random.uniform(-8, 8, 500_000).astype(np.float32)} for _ in range(2))
    save_file(ours, tmp_path / "model")
    try:
        federation.run("dev up --dir dev --nodes 3 --banks 2 --model model --quorum 2 --largest-portion 60")
        bank = SecondBank(tmp_path / "dev/banks/bank-0002")
        request = {"key": bank.kit.key_to_encrypt(1).id.hex(), "weight": OFFICIAL_WEIGHT}
        info = bank.cluster.round_info("POST", "/v1/rounds/1/begin", request)
        assert max(map(len, runs_of(info))) == 2
        bank.submit(ours, 1, OFFICIAL_WEIGHT)
        federation.submit(theirs, 1)
        true = (ours["large"] + theirs["large"]) / 2
        np.testing.assert_allclose(federation.fetch(1)["large"], true, rtol=0, atol=1e-3)
    finally:
        federation.run("dev down --dir dev")


def test_both_clients_unseal_a_new_key_and_change_over_at_the_same_round(federation: Federation) -> None:
    bank = SecondBank(federation.folder / "dev/banks/bank-0002")
    new = federation.run("key rotate --authority dev/authority --out key.mail")["id"]
    federation.run("publish --kit dev/operator key.mail")
    assert share_a_round(federation, bank, 1).key_id.hex() != new
    assert share_a_round(federation, bank, 2).key_id.hex() == new
