# Bug 93: With key holders, banks that saw a lost round cannot submit after a restore

Status: mended.

## How it showed

After a restore and `round resume`, each bank that had fetched a round which the backup lacked got `verification_failed: round 17 leaves out round 3`. No round reached its quorum.

## The cause

The mend of bug 47 has a bank check the previous manifest against its own chain before it uploads. A bank learnt of a restore only from a later manifest, and there was none yet.

## The fix

A bank that finds a fetched round left out reads the signed orders from two nodes. It goes on only if an order to resume declares that round lost.

## The tests

`cmd/sealedsum/testdata/holders-restore.txtar`.

## What it cost

Such a bank reads the orders for each upload, until it has fetched a round from after the restore.

## The attack

By reading: the bank checks the orders' signatures and their chain, so nodes cannot make a restore up. What a true restore lets through is in [bug 47](47-chosen-base.md#the-attack).
The holders had a fault of their own after a restore: [bug 95](95-holder-orders-after-a-restore.md).
