# Bug 04: Voters went on although a majority was empty, or an old log named too few of them

Status: mended.

## How it showed

Two of three voters lost their disks, and the third, which was behind, went on. In another run, a disk from a time of two voters and an empty one went on without the sound third node. Both lost published rounds.

## The cause

The comparison checked that the voters in the newest log had answered. It did not count how many had lost their logs, and did not doubt the list itself.

## The fix

The voters wait if the lost logs could have been a majority. If the newest log names fewer than five voters, every node must answer. [The argument](../ledger-waits.md) has the details.

## The tests

`TestTwoEmptyDisksOfThreeDoNotPassForAWholeLedger`, `TestTheVotersWaitWheneverAWriteMayBeElsewhere` and `TestRestartOfAllWhileANodeIsMissing`. `TestDisasters` finds the bug with either half of the fix taken out.
`TestBankMendsAPublishedRoundWhoseTwoReplicasLostTheirDisks` has two empty disks of four, which must not wait.

## What it cost

Three nodes that lose two disks need an operator, and lose the open round. So does a power cut while one of up to five nodes is dead, though that seldom loses the round. The documents now recommend five nodes.
The ledger's header records whether the last change of voters was a promotion.

## The attack

An independent check read the rule for needless waits. A rolling restart has none, since the voters that keep running excuse the missing nodes, and neither has a drain or an added node.
But a cluster of any size whose nodes are stopped one by one ends with few voters, and then waits for every node that is not drained. That follows from the rule, and the operations guide now says it.
The nodes to wait for come from the newest log's disk, which may not know of newer ones: see [bug 7](07-evidence-of-a-loss.md). Nothing was run on more than seven nodes, and those only in the simulation.
