# Bug 171: Flower resets the head when a SuperNode restarts

Status: mended.

## How it showed

An independent tester of the clients suspected it from the code. With `restore_head=False`, a node that lost its memory in the middle of a run started the head again untrained. A copy of the trained head was kept.

## The cause

The mod noted that a run had begun only in Flower's context, which a SuperNode keeps in memory.

## The fix

It also writes the run's ID beside the checkpoint, in `MODEL.flower-run`, and resets the head only for another run.

## The tests

`test_a_supernode_that_restarts_keeps_the_head_of_its_run` in `python/tests/frameworks/test_flower_server_is_not_trusted.py` fails without the fix.
It uses real nodes and the real mod, but stands in for the restart with an empty context.

## What it cost

One small file.

## The attack

An independent check found no fault, by reading the change and running its test five times. It did not restart a real SuperNode.
The file names one run, so if two runs share a checkpoint, a restart still resets the head for the earlier one.
