# Bug 117: Voters with old disks wait for a removed node

Status: partly fixed.

## How it showed

Two of three voters came back with disks from before a fourth node was removed. They took the true log from the third, and then waited for the removed node, whose answers they refuse. Only an override would have ended that.

## The cause

With fewer than five voters, a node waits for every node on its disk's list. That list is renewed only by a running ledger.

## The fix

A node leaves out of that list those whose signed revocation it has, or has been shown. A revoked node that still has a vote in the newest log is waited for as before.

## The tests

`TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger`, whose last step never ends without the fix.

## The cost

None.

## The attack

An independent check read the mend, and ran nothing for it. It found no write that the shorter list loses, since a revoked node's log was refused before too.

Two voters with such disks still wait for a dead node that has only been drained, or whose certificate alone was revoked, since nothing that they are shown names it as gone.
Their `/readyz` names it, and an override with `--gone` ends that wait.

That wait is needed, and is no bug. Unlike a revoked node, such a node can come back. It may have done so, been given the third node's vote while that was down, and have the only copy of the last writes.
The three that are running say just the same in that case, so voters that went on without it would lose confirmed writes.
`TestOldDisksMustHearANodeThatWasOnlyDrained` in `internal/node/voter/recovery` shows that the same three reports fit a newer log on that node.
`TestOldDisksDoNotWaitForADeadNodeThatWasDrained` shows the wait, and is expected to fail until the voters have other evidence.

A second check read that argument, and agrees. The two old disks may have forgotten that they gave the drained node a vote, and the third node was down and never heard of it.
