# Bug 487: With an existing etcd, the loss of most nodes stops the rounds

Status: partly fixed.

## How it showed

An independent tester of the core killed a site with five of nine nodes. The etcd and two replicas of every shard worked, and nobody was marked down.

## The cause

A node that reached fewer than half of the nodes took itself to be cut off, and set no mark.

## The fix

If it were cut off, the majority would mark it down. So it waits 20 s more, and sets its mark if that has not happened, and three nodes that it reaches are fit.

## The test

`TestWithAnExternalLedgerThreeNodesOutliveFour`.

## What it cost

By reading: three nodes that can be called, but can call only each other, may now mark sound nodes down twice a minute. The others clear those marks.

## The attack

An independent tester of the fixes found that the stop returns if the survivors had been marked down before the others died. They then look just as if they were cut off, and a restart ends it.
If they cleared their own marks to find out, a site that is cut off would take work twice a minute. `TestNodesThatAreMarkedDownOutliveTheRest` is expected to fail.
