# Bug 119: a server that named a far round stopped a bank's statistics

Status: mended.

## How it showed

A Flower server named round 1,000,000,000, or just round 2, for a bank's very first metrics. Every later question of that
bank in that model then raised `AlreadySent`, until all banks began anew with `new_rows=True`. Nothing was exposed.

## What caused it

A bank notes the round of its first sum before it sends ([bug 50](50-count-of-frauds.md)), and then answers no earlier round.
It noted whatever round it was given, even one that had not opened.

## The fix

A bank that has no first sum waits until the round has opened, and only then notes it. If its wait ends first, it has noted
and sent nothing.

## The test

`test_a_server_that_names_a_later_round_for_the_first_metrics_does_not_stop_statistics` in
`python/tests/test_statistics_hold_up.py`. Both its cases failed without the fix.

## What it cost

One more question to a node, before a bank's first sum.

## A lying node

That a round has opened is one node's word, so a lying node could still do what the server did. It could also name a far round as the latest, which a bank that joins late takes for the first sum.
`test_a_node_that_names_a_far_round_for_the_first_sum_does_not_stop_statistics` showed that.

A bank now notes a round only after it has fetched that round or the one before, which takes two nodes, or has seen an operator's order that gave it up.
That costs one more fetch, if the first sum is not round 1.

A server can always spoil the metrics of its own run, or keep a task waiting for as long as the mod's `wait`.

## The attack

An independent check read the fix, and ran nothing. It found no fault. A server cannot name a negative round, and 0 means the open one. A round that was given up is not noted.

It agreed that a lying node could still stop a bank's statistics. A second check read the [mend of that](#a-lying-node), and ran its test.
It looked at a node that calls a far round abandoned, which a bank believes only with an operator's order, and at the first sum after a restore. It found no fault.
