# Bug 74: A revoked node and a revoked bank stop all key holders

Status: partly mended.

## How it showed

The two invented 64 rounds. Every holder then refused real uploads.

## The cause

Holders read no revocations, and all banks shared one limit on rounds.

## The fix

Holders follow the signed orders, stop polling a revoked node, and refuse a revoked bank's shares in later rounds of the first model. The limit on rounds is for each bank (bug 60), so
invented rounds stop nobody else, in any model, even before a holder has read the revocation.

## The tests

`TestRevokedNodeAndRevokedBankCannotStopTheHolders` in `lab/liar`, and `TestInventedRoundsPushOutNoOtherBanksShares`.

## What it cost

A holder asks each node for new orders every 5 s, and keeps them on its disk.

## The attack

`TestInventedRoundsPushOutNoOtherBanksShares` was run with a holder that drops its oldest round, and fails.

**Found, and mended:** the old limit was on all rounds, and the new one is for each model. So a bank and a node could fill a holder's memory and disk by inventing models.
A bank can now start rounds in no more models than a federation can have. `TestABankCannotFillAHolderWithInventedModels` fails without that. A second check read this further mend, and found no fault. It ran nothing for it.
After a restore holders also read no more revocations, which is [bug 95](95-holder-orders-after-a-restore.md).

**Left:** each invented round that a holder deletes leaves a small file, so that its shares cannot be handed in again for more verdicts. A bank and a lying node can add those until the disk is full,
or the node is revoked. `TestABankAndANodeCannotAddFilesToAHolderWithoutEnd` is expected to fail. One mark for each bank could replace the files, but would bar for good a bank that was once led to sign for far later rounds.
By reading: a quorum of revoked banks and a lying node can still have holders delete an added model's open round, since holders apply a bank's revocation only to the first model.
