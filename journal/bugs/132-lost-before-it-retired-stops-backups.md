# Bug 132: A round that is lost before it retires stops all backups

Status: mended.

## How it showed

An independent check overrode a ledger that had gone back to a moment when a round had published and not retired. The disks had long since deleted that round, and the banks their ciphertext. `backup` then failed, also for the new rounds.
The same follows if one of three nodes is down, so that no round retires, and the other two lose a result and its sums. It lasted until that round expired, which is 12 rounds by default.

## The cause

[Bug 66](66-lost-file-stops-backups-and-drains.md) has a backup go on without what two nodes call lost. They never say that of a round that has not retired, since the banks might mend it.

## The fix

If a round's result cannot be had within `--retry-for`, and two nodes lack pieces of it that they can get from nowhere, the backup leaves its ciphertext out with the usual warning. The next backup tries again.
A drain still waits for such a round to be mended or to expire, because it cannot be undone.

## The tests

`TestBackupGoesOnWithoutARoundThatWasLostBeforeItRetired`, which fails without the fix.

## The cost

Until the round expires, each backup takes the whole of `--retry-for`.

## The attack

An independent check read the fix, and ran nothing. One liar alone cannot have a round left out: a second node's status must agree, and the download must have failed for the whole of `--retry-for`.
But each status repeats what the other nodes say, so a liar and one honest node that truly lacks a piece are enough. The backup then warns, and the next one tries again. A result that the folder already has is never dropped.
