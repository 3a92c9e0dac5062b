# Bug 483: With a long `replace_after`, two dead nodes stop all receipts

Status: fixed.

## How it showed

An independent tester of the operator's tools set `replace_after` to an hour, and killed two of five nodes between rounds. No bank got a receipt.

## The cause

A node was marked down sooner only if the ledger showed that something waited for it. An upload that fails leaves nothing there.

## The fix

Each node says in its health whether a bank has just asked it about an open round, or for a receipt. A watcher whose neighbour has been unfit for 10 s asks them all.
A drain ends the long wait too.

## The test

`TestALongReplaceAfterHoldsOnlyWhileNothingWaitsForTheNode`.

## What it cost

The health has one more field. While a node is away under a long `replace_after`, its watchers probe every node. A bank that only waits in `fetch` can end the wait too.

## The attack

An independent tester of the fixes found no fault in it, or in the fixes of bugs 484 to 486.

An earlier tester's script then did. The question to all nodes waited for the silent one, so the watcher took itself to have been paused, and began its count again.
While no bank waited, a silent node was so never marked. That time no longer counts as a pause (`TestALongReplaceAfterHoldsOnlyWhileNothingWaitsForTheNode`).
