# Bug 123: After a restore, a forger can have a witness forgotten

Status: mended.

## How it showed

In the first round after a restore, a node confirmed a bank's receipt. A forger deleted that receipt, and took the node off the ledger's list. Another honest node then vouched for the round without the receipt,
although all nodes were up and had met. An independent check of [bug 12](12-forged-summary.md)'s mend found it, and ran it on nodes in memory.

## The cause

A node forgot any other that the ledger did not list, if an order to resume had come since it last heard from that one while it was listed. Nodes greet each other at their start, which is before that order.
So until they had asked each other about a round, the ledger's word was enough. A node that had been forgotten in this way was forgotten again each time that it greeted.

## The fix

An order to resume no longer keeps a node from being asked. A node that the ledger does not list is no longer asked only if it then fails to answer a question, and has not been heard since that order.
One that greets later is known again. A witness that fails to answer is out of reach, which is [bug 13](13-invented-or-deleted-receipt.md)'s subject.

## The tests

`TestAForgerCannotHideAWitnessInTheFirstRoundAfterARestore` and `TestAfterARestoreANodeForgetsOnlyThoseThatNoLongerAnswer` in `internal/node/control` both failed before.

## What it cost

If a restore or an override leaves nodes behind, and the others keep their stores, one more question waits up to 2 s for those.

## The attack

An independent check ran a witness that is cut off for one question after the order to resume, while the forger keeps it off the list. It was forgotten for good, since a node with no shards asks nobody, and so never greets.
The forger could then use it in any later round, with all nodes up. Such a node is now kept as left behind: no round waits for it, but it is greeted every few seconds, and asked again once it answers.
`TestANodeThatWasCutOffOnceAfterARestoreIsAskedAgain` failed before. It shows who is asked, and plays no dropped receipt.

So the address of a node that a restore has truly left behind is tried until an order revokes that node.

A second check attacked this mend by reading only, and found no fault. A node that is on the list is asked whatever its mark says. The mark outlives a restart, the greeting begins again then, and any word from the node clears it.
