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

Not attacked yet.
