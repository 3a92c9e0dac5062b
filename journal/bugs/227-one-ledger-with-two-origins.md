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

Not yet made.
