# Bug 71: Unreachable nodes marked the sound ones down, and themselves up

Status: mended.

## How it showed

Two of five nodes had their main port blocked, while the ledger's ports worked. About every 15 s they marked the three sound nodes down and themselves up, so rounds were placed on them again and again.

## The cause

A node cleared its own mark when it had no problem that it knew of, which says nothing of whether others reach it. And it judged its neighbours even if it reached nobody.

## The fix

A node's neighbours clear its mark, and it does so itself only if no node is up. A node sets or clears a mark only while it reaches most of the voters on their main port.
With an external etcd, it must reach half of the nodes that are in service.

## The tests

`TestNodesThatAreCutOffMarkNobodyDownAndNobodyUp` and `TestANodeClearsTheMarkOfANeighbourOnceThatIsFit`, in memory.

## What it cost

Nodes that are down are probed too. In an idle cluster, one that has become fit without a restart stays marked for up to 4 s.
With an external etcd, if most nodes die at once, the rest mark none of them until an operator has drained enough.

## With packets really dropped

The scripts that found the bug were run again, with each node in its own network namespace, on a busy machine. Two nodes of five had their main port blocked for 300 s. No sound node was marked down, where there had been 55 such marks.
58 rounds published, with a longest gap of 17 s.

## The attack

An independent check read the rules for a node that could stay marked for good: with every node marked, with the only unmarked node dead, and with two voters. It found none. It ran only the tests in memory.
