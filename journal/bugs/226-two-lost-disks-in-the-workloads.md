# Bug 226: Workloads that lose two disks can fail by their timing

Status: mended. The loss that it met by chance is [bug 7](07-evidence-of-a-loss.md).

## How it showed

An independent check of [bug 217](217-rot-just-as-a-round-publishes.md) asked whether other workloads of `TestWorkloads` could fail now and then. It found two ways, on real processes. Neither has been seen in continuous integration.

1. The first fault of `rollback.toml` or `wipe.toml` was moved to the publication, as if it had come late, and the third replica's disk was slowed. One run of four hung with each. The last fault of `groups.toml` is of the same kind.
2. The first round of `rollback.toml` was left as it is, and the node that led the ledger was frozen for one to two seconds before the close. Three runs of twenty hung. The ledger had lost the close, and the nodes would not go on.

## The cause

In both, the test asked for more than [the guarantees](../../docs/guarantees.md#the-limits) give.

1. If two disks are lost just after a round publishes, the banks must send their last pieces again. A real bank does so while its download is held up, and at its next call. The bench's banks did so only until they had the manifest.
2. That workload had four nodes, and so three voters, and it rolled two of those back. That is safe only if the third has every write, and nothing made sure of that. The loss itself is [bug 7](07-evidence-of-a-loss.md), which has its own test.

## The fix

Only the bench and the tests have changed.

1. If one fault wipes or rolls back two disks after the close, the bench's banks go on offering lost pieces until the audit ends. A bank whose receipt was 10 s old at the fault does not, unless an earlier fault of the round had struck or a node had been unfit. After any other fault, rot included, no bank does. The round must still publish, and be read and audited.
2. With five nodes the workload passed 36 runs of 36 beside a frozen node, but that is an easier test, so it keeps its four. The rig now kills one of the two, has the ledger commit an entry without it, and then kills the other.
   The third voter has then acknowledged everything, and nothing more can commit without it. To wait for the third voter before killing both would not do, since a write could come in between. The leader goes last, so the gap is one commit.
   `TestReceiptsOutliveTwoOldDisksOfThreeIfTheThirdHasThem` is new, and shows the case that is promised.

## The tests

`TestBanksBringBackAResultThatOnlyTwoLostDisksHad` keeps the third replica dead for a round, and empties the other two stores as the download begins. Without the banks' help it hangs until its limit.
`TestBanksHelpAfterAPublicationOnlyWhereNothingIsPromisedWithoutThem` has the cases in which they may and may not help.
With the first form of the change, the late fault beside a slow disk passed 20 runs of 20.

## What it cost

Nothing in the product.

## The attack

An independent check found that the first form of the fix was less strict than the test that it replaced, narrowed it, and added the two tests above. [Its verdicts](../checked-tests/two-lost-disks.md) say how.

It also rolled back two nodes of three at the publication, on a loaded machine, while one node's link carried 0.03 MB/s. Seven runs of sixteen failed. In five the ledger had lost writes, and in one of those the round published twice. The other two hung, and their logs were not kept.
That is bug 7, for which the third voter need only be slow.
