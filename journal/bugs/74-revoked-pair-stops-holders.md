# Bug 74: A revoked node and a revoked bank stop all key holders

Status: mended.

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

Not attacked yet.
