# Bug 74: A revoked node and a revoked bank stop all key holders

Status: mended.

## How it showed

The two invented 64 rounds. Every holder then refused real uploads.

## The cause

Holders read no revocations, and all banks shared one limit on rounds.

## The fix

Holders follow the signed orders, stop polling a revoked node, and refuse a revoked bank's shares in later rounds of the first model. The limit on rounds is for each bank (bug 60), so
invented rounds stop nobody else, in any model, even before a holder has read the revocation.

A holder cannot tell from which round of an added model a revocation counts, and a receipt from before it stands. So it keeps a revoked bank's share, but in no model does that share
start a round, or count towards the quorum on whose word earlier rounds are deleted. That also covers a revocation which a node has had dated far ahead.

A round that is deleted for room leaves no file of its own. All that must outlast it is which banks have had verdicts of the screen there. One file for each model has that, as at most 64 runs of rounds for each bank.
If there would be more, the two nearest become one. So a bank can bar only itself, and one that was once led to sign for far later rounds is not barred from the true ones.

## The tests

`TestRevokedNodeAndRevokedBankCannotStopTheHolders` in `lab/liar`, and in `internal/bank/holder` `TestInventedRoundsPushOutNoOtherBanksShares`,
`TestRevokedBanksCannotHaveAHolderDeleteAnAddedModelsOpenRound`, `TestABankAndANodeCannotAddFilesToAHolderWithoutEnd`, `TestTheRecordOfJudgedRoundsIsBoundedAndForgetsNone`
and `TestNodesCannotResetTheLimitOnVerdicts`.

## What it cost

A holder asks each node for new orders every 5 s, and keeps them on its disk. If a round's quorum needed a bank that is now revoked, the shares before it stay for one more round.
A holder that was away takes a revoked bank's share only with, or after, another bank's of that round.

## The attack

`TestInventedRoundsPushOutNoOtherBanksShares` was run with a holder that drops its oldest round, and fails.

**Found, and mended:** the old limit was on all rounds, and the new one is for each model. So a bank and a node could fill a holder's memory and disk by inventing models.
A bank can now start rounds in no more models than a federation can have. `TestABankCannotFillAHolderWithInventedModels` fails without that. A second check read this further mend, and found no fault. It ran nothing for it.
After a restore holders also read no more revocations, which is [bug 95](95-holder-orders-after-a-restore.md).

**Found, and mended:** each invented round that a holder deleted left a small file, without end. And a quorum of revoked banks and a lying node could have holders delete an added model's open round.
The last two paragraphs of the fix are for those, and their tests fail without them.
A lying node that has not been revoked can still stop a round, with or without such banks, by having holders pledge for another set in it.

A third check read those two paragraphs' code. It looked at a verdict that races with the deletion, a crash between the note and the deletion, a deleted round that nodes hand in again, and a holder that catches up on a revoked bank's share. None gave a further verdict or lost a share.
**Found, and mended:** a holder whose file `judged` had rotted could judge no upload, and told nodes that it was well. Its answer to a probe now says so, and `TestAHolderSaysThatItsRecordOfVerdictsIsDamaged` fails without that. Its own `/readyz` does not look at that file. A fourth check read that change, and found no fault. It ran nothing for it.
