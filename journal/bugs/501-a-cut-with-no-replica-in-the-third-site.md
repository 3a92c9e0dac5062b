# Bug 501: A cut between two sites stops the receipts, if a shard has no replica in the third

Status: fixed.

## How it showed

An independent tester of the core found it. The third site's only node was marked slow, or there were more groups than that site had nodes.

## The cause

Nobody is marked down across a cut, since the third site passes the pieces on. But it was no replica of these shards.

## The fix

Once a cut has lasted for 10 s, and splits such a shard, the smaller of the two sites sits out the round. Its shards move as a cramped node's do.
To mark it down would not have worked, since the third site clears that mark.

## The test

`TestOneSideOfACutSitsOutAndNobodyIsMarkedDown`. [A jury](../stand-ins.md) has since replaced this rule.

## What it cost

Each model's controller wakes every 4 s. During such a cut, the other sites carry the load of a lost site.
