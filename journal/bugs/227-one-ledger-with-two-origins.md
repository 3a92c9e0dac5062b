# Bug 227: A founder that is initialized again gives one ledger two origins, and the next full stop needs an operator

Status: mended.

## How it showed

An independent check of [the second fix of bug 198](198-another-federations-ledger.md#the-second-fix) found it on three real nodes. That fix brought it in for a first founding. By reading, a restore had it before.

1. At the first start, node-2 and node-3 cannot reach each other, as with a wrong firewall rule. Node-1 hears both, starts its member, and waits for a leader.
2. The operator mends the network, empties node-3, and runs `init` on it again. The cluster starts, and publishes a round.
3. After the next full stop, all three say that the cluster "was founded twice". They go on only once node-1 has been emptied. Nothing was lost.

With two nodes initialized again, it showed in 2 of 27 foundings. With the draws of the origins steered, it showed in two of two. Without the second `init` it did not show.

## The cause

Each founder draws an origin, and all take the highest. But a member that runs compares no more logs. If a new draw was higher than its origin, the others took that one, and Raft then joined all three in one ledger.

## The fix

A node's report says whether its member runs. While the newest log is still a first one, the founders take the origin of a member that runs, and only otherwise the highest (`firstLogToTake`).

By reading, two origins can still come about if a founder's disk is replaced between another's last survey and the start of its member, or if the member that runs is an older program's.

## The tests

`TestFoundersTakeTheOriginOfAMemberThatRuns` fails without the fix. The steered case on real processes then passed in three runs of three, with one origin.

## What it cost

The voters' report has one more optional field, which older programs pass over. No version number changes.

## The attack

An independent check found no fault in this fix, or in the one that it mends.

It founded 459 clusters of real nodes, and 512 in the voter package's harness, with three, five or seven nodes, on cores that were overloaded. The starts were plain or staggered, or one founder was late, killed or paused, or all were killed, or links were cut.
Each founding was followed by a full stop. Every cluster had one origin, and no start took more than 11 s once the faults had ended. So many runs cannot rule out a fault that shows once in a thousand.
After the third fix of bug 198 it founded 152 more on real nodes, each with an order and a restart of one node. No node was refused.

Each of the seven kinds of run in the voters' simulation passed 3,000 new seeds. The steered case passed again. The test fails without `firstLogToTake`, but by reading no test would notice if a real member stopped saying that it runs.

In the cases of bug 198, the voters still waited for a stray disk, and lost no round. By reading, this fix cannot prefer a disk that has been in use, since it chooses only among first logs.
A new ledger can still inherit a trial's origin, from a founder that holds the trial's first log and nothing more. The trial's other disks would then go unnoticed. That was not run.
