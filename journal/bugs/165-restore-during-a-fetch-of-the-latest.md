# Bug 165: A straggler that was fetching the latest round never noticed a restore

Status: mended.

## How it showed

An independent check of the fix of [bug 150](150-straggler-after-a-restore.md) found it. A bank was left out of a round, and was downloading that round when all nodes
stopped. The cluster was restored 45 seconds later. The bank then waited for a new round to publish, and that round waited for the bank.

## The cause

The loop asked once whether the cluster was restored, and then fetched the latest round with all the time that it had. That fetch went on through the outage, and a restored
cluster names no latest round.

## The fix

Each attempt asks for the status again, and its fetch does not wait.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`, `test_a_straggler_hears_of_a_restore_that_comes_while_it_asks_for_the_latest_round` fails without the fix.
The case that showed it was run again by hand, and passes.

## What it cost

A download of the latest round now starts again after an outage that is longer than the bank's `retry_for`.

## The attack

An independent check ran the case again, and the straggler goes on. It also put the restore between the status and the fetch of `catch_up`, for a backup with a
round and for one with none. The bank went on from its last update in both. It found no fault.
