# Bug 95: After a restore, a key holder reads no more orders

Status: mended.

## How it showed

An independent check of bug 74 found it. If a restore lost any order that a holder had read, the holder took in no later one. It went on serving nodes that were revoked afterwards,
`retire` did not know of models that were added afterwards, and it looked for its letter only once an hour.

## The cause

A holder only ever added to its chain of orders, and the restored cluster's chain branches off before its end.

## The fix

A holder asks for its last order again with each page. If a node has another there, or none, it reads that node's whole chain. It changes over if the chain has a later restore than its own,
signed by an operator whom it does not know to be revoked. It keeps the revocations of the lost chain too.

## The tests

`TestAHolderReadsTheOrdersThatFollowARestore` in `internal/bank/holder`, which fails without the fix.

## What it cost

One more order in each answer, and one more file, `revoked`. While a node is behind or waits for `resume`, a holder reads its whole chain every 5 s.

## The attack

An independent check read the fix, for a node that makes up a restore or sends pages without end, and found no fault. Each order must be signed and follow the last, and no revocation is given up.
So a revocation that a restore has lost still holds at the holder, even if no operator repeats it. The check ran nothing for this fix.
