# Bug 311: After a site's pause five nodes have three votes, and two lost disks cost the open round

Status: fixed.

## How it showed

An independent tester of the cluster under load found it (record 4; K2 on five nodes). Two nodes were paused for 15 s, and two others then lost their disks. The ledger stayed stopped, and only a recovery that gives up the open round was offered.

## The cause

The leader removed a silent node's vote although no spare could take it. The two disks were then a majority.

## The fix

A node that is away keeps its vote until a spare has caught up, or an operator drains or revokes it. [The decision](../keeping-votes.md) has the account. Three or four nodes still have three voters, so K2 stands for them.

## The tests

`TestMoves` got its cases one commit before the fix, and 13 of them failed. `TestTwoDisksMayBeLostWhileTwoOtherNodesOfFiveAreDead` runs real processes.

## What it cost

[The decision](../keeping-votes.md) has the account.

## The attack

An independent tester of the fixes cut off, killed and restarted sites, and then destroyed two other disks. Nothing was lost, but for one case: while one of five nodes was draining, only three voted.
Four now do until the drain is over. Its script and that of the first tester pass.

It also showed two stops that are the price of this fix, and are still open. With a site away, one restart stops the ledger. And a node that is revoked by serial number keeps its vote, so it counts as away.
