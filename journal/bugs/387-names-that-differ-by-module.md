# Bug 387: Layers whose names differ by `module` get each other's statistics

Status: fixed.

## How it showed

An independent tester of model files found it (files 12). `block.norm` and `block.module.norm` both came back with the second one's running mean.

## The cause

Local tensors were kept under their names without a wrapper's parts, so two fell on one key.

## The fix

The exact name comes first. A name that could be any of several local tensors is refused.

## The tests

The tester's script passes. `test_layers_whose_names_differ_by_a_wrappers_keep_their_own_tensors`.

## What it cost

Nothing that was noticed.
