# Bug 411: A sharded folder with a variant is refused

Status: fixed.

## How it showed

An independent tester of model files found it (files 18). `save_pretrained(variant="fp16")` names its index `model.safetensors.index.fp16.json`.

## The cause

Four places knew only the plain name.

## The fix

One pattern knows an index, and the whole file that a library would load in its place. Python's reader of initial weights follows it.

## The tests

The tester's script passes. `TestTheIndexOfAVariantIsFoundAndSoIsOneThatWasSetAside`.

## What it cost

Nothing that was noticed.

## The attack

An independent tester of the fixes found that a folder with both an index and its variant was now refused. The plain one is taken again.
