"""Turns the trees into an `xgboost.Booster`."""

import json
from itertools import pairwise
from typing import Any

import numpy as np
import xgboost

from sealedsum._waiting import log
from sealedsum.errors import BadUpdate
from sealedsum.trees import _metrics
from sealedsum.trees._boosting import Model
from sealedsum.trees._objectives import Objective
from sealedsum.trees._rows import LARGEST, Schema
from sealedsum.trees._tree import Tree

NO_PARENT = 2**31 - 1


def envelope(schema: Schema, objective: Objective, base_score: float = 0.5) -> dict[str, Any]:
    """Has XGBoost write all of a model's file but the trees, in its own form, from two blank rows."""
    blank: Any = np.zeros((2, len(schema.names)), np.float32)
    if schema.categories:
        import pandas

        blank = pandas.DataFrame(blank, columns=list(schema.names))
        for column, dtype in schema.categories.items():
            blank[schema.names[column]] = pandas.Categorical.from_codes([0, 0], dtype=dtype)
    params = {"objective": objective.settings.objective, "base_score": base_score, "nthread": 1}
    try:
        names = list(schema.names)
        rows = xgboost.DMatrix(blank, np.ones(2), feature_names=names, enable_categorical=True, nthread=1)
    except (ValueError, TypeError) as error:
        raise BadUpdate(f"XGBoost does not take these columns: {error}") from error
    return dict(json.loads(xgboost.train(params | objective.parameters(), rows, 1).save_raw("json")))


def build(model: Model, schema: Schema) -> xgboost.Booster:
    settings, outputs = model.settings, model.objective.outputs
    rounds = model.kept()
    file = envelope(schema, model.objective, model.start.base_score)
    forest = file["learner"]["gradient_booster"]["model"]
    if _has_equal_labels(forest):
        log.warning(
            "XGBoost %s confuses some labels that are not ASCII, so the model goes by the categories' codes: "
            "predict from columns with the very dtypes that it was trained on",
            xgboost.__version__,
        )
        forest["cats"] = {name: [] for name in forest["cats"]}
    forest["trees"] = [_to_json(tree, model) for tree in model.trees[: rounds * outputs]]
    forest["tree_info"] = list(range(outputs)) * rounds
    forest["iteration_indptr"] = list(range(0, rounds * outputs + 1, outputs))
    forest["gbtree_model_param"]["num_trees"] = str(rounds * outputs)
    text = json.dumps(file, ensure_ascii=False)  # XGBoost's parser does not decode escapes such as \u00f6.
    booster = xgboost.Booster({"nthread": settings.nthread}, model_file=bytearray(text.encode()))
    labels = {schema.names[i]: dtype.categories.tolist() for i, dtype in schema.categories.items()}
    if not repr(list(labels.values())).isascii():
        booster.set_attr(categories=json.dumps(labels, default=str))
    if settings.early_stopping_rounds:
        booster.set_attr(
            best_iteration=str(rounds - 1),
            best_score=str(model.scores[rounds - 1][_metrics.names(model.objective)[-1]]),
        )
    return booster


def _has_equal_labels(forest: dict[str, Any]) -> bool:
    """Some releases of XGBoost cut the labels' UTF-8 as if each character were a byte, also in `predict`."""
    for column in forest.get("cats", {}).get("enc", ()):
        ends = column.get("offsets", ()) if "values" in column else ()  # Mended releases have another key.
        labels = [tuple(column["values"][start:end]) for start, end in pairwise(ends)]
        if len(set(labels)) < len(labels):
            return True
    return False


def _to_json(tree: Tree, model: Model) -> dict[str, Any]:
    nodes, cuts, (slots, is_category) = tree.nodes, model.start.cuts, model.start.plan.columns.T[:2]
    conditions = model.settings.eta * nodes["value"] + 0.0
    if tree.number < model.objective.outputs > 1:  # Older releases have one base score for all classes.
        conditions += model.start.margins[tree.number]
    default_left, categories, is_inner = np.zeros(len(nodes), int), {}, nodes["left"] > 0
    for i in np.flatnonzero(is_inner).tolist():
        column = nodes["column"][i]
        turns = tree.turns[nodes["turns"][i] :][: slots[column]]
        default_left[i], to_right = 1 - turns[-1], np.flatnonzero(turns[:-1])
        if is_category[column]:
            conditions[i], categories[i] = 0, to_right.tolist()
        else:
            conditions[i] = [-LARGEST, *cuts[column], LARGEST][to_right[0] if len(to_right) else -1]
    sizes = [len(chosen) for chosen in categories.values()]
    counts = {"num_nodes": len(nodes), "num_feature": len(cuts), "num_deleted": 0, "size_leaf_vector": 1}
    return {
        "id": tree.number,
        "tree_param": {name: str(count) for name, count in counts.items()},
        "parents": [NO_PARENT, *nodes["parent"][1:].tolist()],
        "left_children": np.where(is_inner, nodes["left"], -1).tolist(),
        "right_children": np.where(is_inner, nodes["left"] + 1, -1).tolist(),
        "split_indices": nodes["column"].tolist(),
        "split_conditions": _floats(conditions),
        "split_type": [int(i in categories) for i in range(len(nodes))],
        "default_left": default_left.tolist(),
        "base_weights": _floats(nodes["value"] + 0.0),
        "loss_changes": _floats(nodes["gain"]),
        "sum_hessian": _floats(_covers(tree)),
        "categories": [code for chosen in categories.values() for code in chosen],
        "categories_nodes": list(categories),
        "categories_segments": np.cumsum([0, *sizes])[:-1].tolist(),
        "categories_sizes": sizes,
    }


def _covers(tree: Tree) -> Any:
    """SHAP needs each node's weight to be the sum of its children's, and above 0 in spite of the noise."""
    return tree.added_up(np.maximum(tree.nodes["total"][tree.leaves()], 1e-6))[:, 1]


def _floats(values: Any) -> list[float]:
    """XGBoost's parser gives back a float32 exactly only from its shortest decimal form."""
    return [float(text) for text in np.asarray(values, np.float32).astype(str)]
