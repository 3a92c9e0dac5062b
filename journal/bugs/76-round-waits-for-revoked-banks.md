# Bug 76: With groups, a round waits for revoked banks

Status: mended.

## How it showed

With two revoked banks in different groups, a round waited for its deadline although every other bank was in. If too few banks were left, no node said so.

## The cause

Only a node that follows a bank's group knows that it has no receipt, and so may stop counting on it.

## The fix

While a round is open, every node also follows the groups of its revoked banks.

## The tests

`TestRoundStopsWaitingForRevokedBanksInEveryGroup` and `TestEveryNodeKnowsThatRevocationsLeftNoQuorum` in `lab/liar`.

## The cost

Each node reads those groups' receipts for that round. The warning that `revoke` itself prints may be worked out before its node has read them, so look at the status too.

## The attack

By reading only. A node that begins to follow a group in the middle of a round lists it before it judges by it. Nothing was found.
