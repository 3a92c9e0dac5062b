# Bug 443: Training loops never show that the ledger has gone back

Status: fixed.

## How it showed

An independent tester of the operator's tools found it. All five nodes came back from old snapshots, which is beyond the fault model. The loops waited in silence, and `recover --first-round` was refused.

## The cause

While the open round was not after its base, a loop only asked for the status. Only `submit` and `fetch` show the nodes a bank's proof.

## The fix

The loop then fetches its base's round once, and logs the answer. The nodes stop, and the recovery works.

## The tests

The tester's script passes. `test_a_loop_shows_the_nodes_that_their_ledger_has_gone_back`.

## What it cost

Nothing that was noticed.
