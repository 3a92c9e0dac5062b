# Bug 167: A program could not start after FedAdam was turned on or off

Status: mended.

## How it showed

An independent check of the fix of [bug 147](147-fedadam-turned-on-loses-training.md) found it. After a new shape with room for FedAdam, the new program ended
with `FedAdam needs room for its state`, unless it called `refresh` first. No data was lost.

## The cause

`SharedBase` asks the cluster for a new shape if the model does not fit the one that it knows. It did that for `BadUpdate`, and this misfit is a `BadRequest`.

## The fix

It asks in both cases. Tasks of Flower and FLARE always asked.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`, `test_a_program_hears_by_itself_that_fedadam_was_turned_on_or_off` fails without the fix, in both directions.

## What it cost

A program with a wrong `optimizer` now calls the cluster before it is told so.

## The attack

An independent check ran the case again, with three banks and no `refresh`, and training goes on. It found no fault.
