# Bug 539: A new ledger inherits the origin of a trial's first log

Status: mended.

## How it showed

The attack on [bug 227](227-one-ledger-with-two-origins.md) had found it by reading. On real processes, a founder that held only a trial's first log gave its origin to the new ledger.
The trial's other disks would then have passed for true ones.

## The cause

A founder drew its origin once, and kept it in its first log.

## The fix

A first log holds nothing, so it gets a new origin at each start.

That attack also feared two origins if a founder's disk is replaced during the founding. By reading, [the new cluster after a stop](../new-cluster-after-a-stop.md) has since ended that:
the replaced founder has a new run, so it can start only with voters that have compared their logs again, or from a quorum's copy.

## The test

`TestANewLedgerDoesNotInheritTheOriginOfATrialsFirstLog`, which fails without the fix.

## What it cost

A founder writes its first log twice.
