"""Rounds, kills, declines, reverts and new shapes in random order, with one or two models in one network.

After each step, the whole network must be that of a plain model. Every tensor's gradient depends on all the
others, and the optimizer has momentum, so whatever is left of a wrong state shows in the next round.
Seeds 7 and 11 have found bugs. Set SEALEDSUM_HISTORIES to play more.
"""

import os
import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn

import sealedsum
from sealedsum.torch import SharedBase, shared_tensors
from support import PATIENCE_S, command, eventually

STEPS, RATE, MOMENTUM = 24, 2**-7, 0.5
Values = dict[str, Any]


def first_values(name: str) -> Any:
    return np.random.default_rng(list(name.encode())).uniform(0.2, 0.6, 8).astype(np.float32)


def gradient(name: str, values: Values) -> Any:
    return np.cos(9 * sum(one.mean() for one in values.values()) + 50 * first_values(name))


@dataclass
class Save:
    rounds: dict[str, int]
    head: Values


@dataclass
class Federated:
    """What one of the federation's models has been through."""

    shared: list[str]
    held: int = 0
    results: dict[int, Values] = field(default_factory=dict)
    parents: dict[int, int] = field(default_factory=dict)
    saves: dict[int, Save] = field(default_factory=dict)

    def ancestors(self) -> list[int]:
        line = [self.held]
        while line[-1]:
            line.append(self.parents[line[-1]])
        return line

    def value_of(self, name: str, round: int | None = None) -> Any:
        return self.results.get(self.held if round is None else round, {}).get(name, first_values(name))


class Plain:
    """What the documents say that a bank has."""

    def __init__(self, models: list[str]) -> None:
        self.models = {model: Federated([f"{model}_kept", f"{model}_dropped"]) for model in models}
        self.names = ["head", "thawed", *(name for one in self.models.values() for name in one.shared)]
        self.last_save: Values = {}
        self.is_thawed = False
        self.restart()

    def _owner_of(self, name: str) -> Federated | None:
        return self.models.get(name.split("_")[0])

    def _private(self) -> list[str]:
        return [name for name in self.names if not any(name in one.shared for one in self.models.values())]

    def _from(self, head: Values, name: str) -> Any:
        owner = self._owner_of(name)
        return head[name] if name in head else owner.value_of(name) if owner else first_values(name)

    def restart(self) -> None:
        self.values = {name: self._from(self.last_save, name) for name in self.names}
        self.momenta: Values = {}

    def train(self) -> None:
        trained = [name for name in self.names if name != "thawed" or self.is_thawed]
        for name in trained:
            self.momenta[name] = MOMENTUM * self.momenta.get(name, 0) + gradient(name, self.values)
        self.values = self.values | {name: self.values[name] - RATE * self.momenta[name] for name in trained}

    def save(self, model: str) -> None:
        self.last_save = {name: self.values[name] for name in self._private()}
        rounds = {name: one.held for name, one in self.models.items()}
        self.models[model].saves[rounds[model]] = Save(rounds, self.last_save)

    def load(self, model: str) -> None:
        self.values |= {name: self.models[model].value_of(name) for name in self.models[model].shared}

    def revert(self, model: str, to: int) -> None:
        own = self.models[model]
        own.held = to
        lines = {name: one.ancestors() for name, one in self.models.items()}
        sound = (save for save in own.saves.values() if all(save.rounds[n] in lines[n] for n in lines))
        save = max(sound, key=lambda save: save.rounds[model])
        for name in self._private():
            owner = name.split("_")[0]  # It may have been shared then.
            round = to if owner == model and name in own.results[to] else save.rounds.get(owner)
            self.values[name] = (
                save.head[name] if name in save.head else self.models[owner].value_of(name, round)
            )
        self.last_save = save.head = {name: self.values[name] for name in self._private()}
        self.momenta = {}
        self.load(model)


class History:
    def __init__(self, cluster: sealedsum.LocalCluster, plain: Plain, seed: int, folder: Path) -> None:
        self.cluster, self.plain, self.random, self.folder = cluster, plain, random.Random(seed), folder
        self.others = {model: cluster.banks(model)[1] for model in plain.models}
        self.sent: list[bytes] = []
        self.start()

    def start(self) -> None:
        self.network = network_of(self.plain.names)
        self.optimizer = torch.optim.SGD(self.network.parameters(), RATE, MOMENTUM)
        self.loops: dict[str, SharedBase] = {}
        one_by_one = self.random.random() < 0.5
        for model in self.random.sample(sorted(self.plain.models), len(self.plain.models)):
            bank, shared = self.cluster.banks(model)[0], self.plain.models[model].shared
            self.loops[model] = SharedBase(bank, self.network, shared=shared)
            if one_by_one:
                self.loops[model].catch_up()
        for loop in () if one_by_one else self.loops.values():
            loop.catch_up()

    def open_round(self, model: str) -> int:
        eventually(lambda: self.others[model].status().open_round)
        return self.others[model].status().open_round or 0

    def order(self, model: str, *words: object) -> None:
        """Gives an order that abandons the open round."""
        before = self.open_round(model)
        command("round", *words, "--kit", self.cluster.operator_kit, "--model", model)
        eventually(lambda: self.open_round(model) > before)

    def train_and_exchange(self, model: str, spoiled: float | None = None) -> int:
        self.network["thawed"].requires_grad = self.plain.is_thawed
        values = {name: one.detach().numpy() for name, one in self.network.items()}
        for name, weight in self.network.items():
            weight.grad = torch.tensor(gradient(name, values)) if weight.requires_grad else None
        self.optimizer.step()
        self.plain.train()
        self.plain.save(model)
        own, other, round = self.plain.models[model], self.others[model], self.open_round(model)
        self.sent += [self.network[name].detach().numpy().tobytes() for name in own.shared if "kept" in name]
        update = {name: self.plain.values[name] for name in own.shared}
        other.refresh()
        sent = update if spoiled is None else dict.fromkeys(update, np.full(8, spoiled))
        other.submit(sent, round=round, after=own.held, weight=1, wait=PATIENCE_S)
        result = self.loops[model].exchange(weight=1, wait=PATIENCE_S)
        average = other.fetch(round, wait=PATIENCE_S).tensors
        assert result.receipt and bool(result.declined) == (spoiled is not None)
        if spoiled is None:
            own.results[round], own.parents[round], own.held = dict(average), own.held, round
        self.plain.load(model)
        return round

    def play_a_round(self, model: str) -> None:
        self.train_and_exchange(model)

    def decline(self, model: str) -> None:
        """Every round needs the bank, so only a revert ends this."""
        self.train_and_exchange(model, -8.0)
        self.compare()
        if self.random.random() < 0.5:
            self.kill(model)
            assert self.loops[model].declined
        own = self.plain.models[model]
        self.follow_revert(model, self.random.choice(own.ancestors()[:-1]))

    def revert(self, model: str) -> None:
        """It may go to a discarded round."""
        own = self.plain.models[model]
        self.follow_revert(model, self.random.choice(sorted(own.results.keys() - {own.held})))

    def follow_revert(self, model: str, to: int) -> None:
        base = self.others[model].status().base_round
        self.order(model, "revert", "--to", to, *(["--discard", base] if base > to else []))
        if is_down := self.random.random() < 0.4:
            self.plain.restart()
        if to != self.plain.models[model].held:
            self.plain.revert(model, to)
        if is_down:
            self.start()
        else:
            self.loops[model].catch_up()

    def kill(self, _: str) -> None:
        self.plain.restart()
        self.start()

    def thaw(self, _: str) -> None:
        self.plain.is_thawed = True

    def reshape(self, model: str) -> None:
        shared = self.plain.models[model].shared
        if f"{model}_dropped" in shared and self.random.random() < 0.5:
            shared.remove(f"{model}_dropped")
        else:
            shared.append(f"{model}_added{len(self.plain.names)}")
            self.plain.names.append(shared[-1])
        sealedsum.write_founding_file(founding(self.plain, model), self.folder / "shape")
        round = self.open_round(model)
        command("model", "reshape", "--kit", self.cluster.operator_kit, model, self.folder / "shape")
        self.order(model, "abandon", "--round", round, "--reason=a new shape")
        self.kill(model)

    def compare(self) -> None:
        assert {model: loop.round for model, loop in self.loops.items()} == {
            model: one.held for model, one in self.plain.models.items()
        }
        for name, values in self.plain.values.items():
            np.testing.assert_allclose(self.network[name].detach(), values, rtol=0, atol=3e-4, err_msg=name)


def network_of(names: list[str]) -> nn.ParameterDict:
    made = {name: nn.Parameter(torch.tensor(first_values(name)), name != "thawed") for name in names}
    return nn.ParameterDict(made)


def founding(plain: Plain, model: str) -> Any:
    return shared_tensors(network_of(plain.names), plain.models[model].shared)


@pytest.mark.parametrize("seed", sorted({7, 11, *range(int(os.environ.get("SEALEDSUM_HISTORIES", "2")))}))
@pytest.mark.parametrize("models", [["default"], ["default", "cards"]], ids=["one model", "two models"])
def test_the_network_is_always_that_of_a_plain_model(models: list[str], seed: int, tmp_path: Path) -> None:
    plain = Plain(models)
    with sealedsum.local_cluster(founding(plain, "default"), banks=2, retain_rounds=100) as cluster:
        for model in models[1:]:
            cluster.add_model(model, founding(plain, model))
        history = History(cluster, plain, seed, tmp_path)
        for model in 2 * models:
            history.play_a_round(model)
        steps = 4 * ["play_a_round"] + 3 * ["revert"] + ["decline", "kill", "thaw", "reshape", "reshape"]
        for _ in range(STEPS):
            step, model = history.random.choice(steps), history.random.choice(models)
            print(step, model)
            getattr(history, step)(model)
            history.compare()
        for file in filter(Path.is_file, (cluster.kits[0] / "state/checkpoints").rglob("*")):
            assert not any(update in file.read_bytes() for update in history.sent), file
