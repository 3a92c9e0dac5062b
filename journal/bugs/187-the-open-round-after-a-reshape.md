# Bug 187: After a reshape, no Flower or FLARE app could complete the open round

Status: mended.

## How it showed

An independent tester of the clients found it, on a real SuperLink. After `model reshape`, the open round kept the old shape. The old app's tasks failed because
they did not have the new shape, and the new app's because the round did not. Only `round abandon` went on.
A `SharedBase` program of the old shape that was started again in that round failed alike, if its bank had heard of the new shape.

## The cause

Each task took the newest shape, and not that of the round which its update would enter.

## The fix

A task first waits for the round of the last task, and then takes the shape of the open round. `SharedBase` tries that shape if the newest does not fit.
Both can carry a base over to the open round's shape while yet another is to come. `describe --round` now gives the pinned digest for that round's layout,
so a first round of the old shape still checks the initial weights. The Go client has `InitialDigestIn` for that.

One node names the open round. If it lies, a task fails: a bank never goes back to a shape from before its base, and an update of the wrong shape is refused.

## The tests

`python/tests/frameworks/test_open_round_keeps_its_shape.py` has both kinds of program through two reshapes in a row, and the pinned weights. All three cases fail without the fix.

## What it cost

Each task asks for the status once more, and runs `describe` once more. A task that is going to fail for its shape or its head now first waits for the last round.
An app of the new shape can no longer evaluate before a round of that shape is open.

## The attack

An independent check ran the tester's case again on a real SuperLink, and it passed. It then ran tasks of both shapes on real nodes, with a tensor added, a tensor dropped,
and a bound that the bank had not accepted. The old app completed the open round each time. But an app with an added tensor that started too early spoiled its checkpoint, which is [bug 207](207-an-early-app-keeps-a-shared-tensor.md).

By reading, the new order of a task's steps keeps every check: the base is still held to the round that the cluster has said to be published, and consent is still checked before the head is touched.
No lying node was run, and no job of FLARE.
