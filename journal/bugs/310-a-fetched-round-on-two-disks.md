# Bug 310: A round that a bank has fetched is lost with two disks

Status: fixed on five nodes or more, and on fewer while three work. What is left is [a limit](../limits.md#a-a-third-disk-cannot-be-waited-for-on-three-nodes).

The guarantees gave it as a limit, and an independent tester showed it ("leads 7"). The standby was paused for 2 s while a round published and was fetched. The two other replicas then lost their disks, and the last bank its state. No other bank could fetch that round.

## The cause

Two replicas that agreed on a result were enough to publish it.

## The fix

A round publishes only when each shard's result is on enough disks, by [the rule of receipts](../three-disks.md). A report does not count once its node has restarted. A large round's standby no longer puts off its copy of the last sum, since the round now waits for it.

It costs one more copy and one more report at every close. A replica that is silent at the close holds the round until it is marked down, which is 10 s by default, where it used to cost under a second.

## The test

`TestTwoDisksThatAreLostAsFetchReturnsTakeNothing`.

## What is left

Five nodes with a site down and a full disk also gave receipts from two disks. Package `custody` now allows two only while fewer than five nodes stay. The price is that three full disks of five stop the rounds until one is enlarged, since only a publication frees room. `TestFiveNodesPublishNothingFromTwoDisksUntilOneOfThemIsLeaving` covers it.

While only two nodes of three or four work, a receipt and a result are on two disks. To wait for a third was not tried, since one dead node of three would then stop the rounds. `TestAReceiptFromTheOnlyTwoNodesThatWorkOutlivesTheirDisks` is expected to fail.
