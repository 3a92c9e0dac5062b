"""The job that every system runs, and the notes that its processes leave for the driver."""

import json
import os
import time
import zlib
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float32]

HOST = "127.0.0.1"
TENSORS = [f"layer{i}" for i in range(10)]
MAX_WEIGHT = 1_000_000
SCALE, STEP = 0.05, 0.003
PATIENCE_S = 300


def weight(bank: int) -> int:
    return MAX_WEIGHT // (bank + 1)


@dataclass(frozen=True)
class Job:
    system: str
    values: str
    banks: int
    parameters: int
    rounds: int
    inputs: str
    folder: str

    def environment(self) -> dict[str, str]:
        return {"RACE_JOB": json.dumps(asdict(self))}

    @classmethod
    def from_environment(cls) -> "Job":
        return cls(**json.loads(os.environ["RACE_JOB"]))

    def write_inputs(self) -> None:
        """Draws all the values beforehand, so that no time goes into that during the race."""
        rng, count = np.random.default_rng(1), self.parameters + self.rounds + 3
        np.save(Path(self.inputs, "initial.npy"), SCALE * rng.standard_normal(self.parameters, np.float32))
        common = rng.standard_normal(count, np.float32)
        for bank in range(self.banks):
            own = rng.standard_normal(count, np.float32)
            draws = STEP * (common + own) if self.values == "steps" else own.clip(-8, 8)
            np.save(Path(self.inputs, f"{bank}.npy"), draws)

    def initial(self) -> list[Vector]:
        return np.split(np.load(Path(self.inputs, "initial.npy")), len(TENSORS))

    def update(self, bank: int, round: int, model: Sequence[Vector]) -> list[Vector]:
        """Stands in for training. Each round shifts the bank's draws by one place."""
        draws = np.load(Path(self.inputs, f"{bank}.npy"), mmap_mode="r")[round : round + self.parameters]
        parts = np.split(np.asarray(draws), len(TENSORS))
        if self.values == "fresh":
            return [part.copy() for part in parts]
        return [
            tensor.astype(np.float32, copy=False) + part for tensor, part in zip(model, parts, strict=True)
        ]

    def got_model(self, bank: int, round: int, model: Sequence[Vector]) -> None:
        """Notes that a bank has the model that a round ended with. The first bank also saves it."""
        arrived, checksum = time.monotonic(), 0
        for tensor in model:
            checksum = zlib.crc32(tensor.data, checksum)
        if bank == 0:
            np.savez(self.model_path(round), *model)
        self.note("model", round, time=arrived, checksum=checksum)

    def model_path(self, round: int) -> Path:
        return Path(self.folder, f"model-{round}.npz")

    def note(self, kind: str, round: int, **fields: float) -> None:
        with Path(self.folder, "notes").open("a") as notes:
            notes.write(json.dumps({"kind": kind, "round": round, **fields}) + "\n")

    def notes(self, kind: str, round: int) -> list[dict[str, Any]]:
        lines = Path(self.folder, "notes").read_text().split("\n")[:-1]
        return [note for note in map(json.loads, lines) if (note["kind"], note["round"]) == (kind, round)]

    def await_all(self, kind: str, round: int) -> list[dict[str, Any]]:
        """Waits until every bank has left such a note."""
        limit = time.monotonic() + PATIENCE_S
        while len(self.notes(kind, round)) < self.banks:
            if time.monotonic() > limit:
                raise TimeoutError(
                    f"a bank has no {kind} note for round {round}: see the logs in {self.folder}"
                )
            time.sleep(0.02)
        return self.notes(kind, round)
