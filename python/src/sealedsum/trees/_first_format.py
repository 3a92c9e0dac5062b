"""Reads the model of a job that release 0.1.0 has finished."""

import json

import numpy as np

from sealedsum.trees import _tree
from sealedsum.trees._boosting import Model
from sealedsum.trees._folder import Arrays
from sealedsum.trees._objectives import Objective
from sealedsum.trees._start import Census, Start


def finished_model(arrays: Arrays, objective: Objective) -> Model | None:
    _, base_score, margins, _, _, valid_weight, counts = json.loads(arrays["start"].tobytes())
    plan, cuts = _tree.Plan(objective, arrays["columns"]), np.split(arrays["cuts"], np.cumsum(counts)[:-1])
    start = Start(plan, cuts, base_score, np.array(margins), valid_weight, Census(0, 0, 0, labels_vary=True))
    model = Model(start, np.zeros(0, np.int64))
    model.step, *_, model.scores = json.loads(arrays["facts"].tobytes())
    model.trees, model.rise = _tree.unpack(plan, arrays), 0  # That release did not measure it.
    return model if model.has_all_trees(allows_for_lag=False) else None
