# Bug 135: An order that is deleted from the ledger can go unnoticed

Status: open.

## How it showed

An independent check played `an-order-that-is-deleted-from-the-ledger-is-not-forgotten`, in `lab/promises`. With one node's kit it deletes the newest order, which revoked a bank.
In three runs of ten the order was not put back, though another round published. The two of those whose logs were kept had no alert. That breaks §X13 and §X7.

A further experiment met the same in one run of eight, and then emptied one node's disk. That node came back, said that it was ready, and **gave the revoked bank a manifest**. The other two refused it.
The bank's own program did not upload, since no second node confirmed the round's key. A changed program was not tried.

## The cause

A deletion without a tick makes every watch fail, and each node lists the ledger again. A list shows no deletions, and the view keeps its orders, so nothing is marked as tampering.
`KeepOrdersWhole` looks only at a node's start, after a restore, and while there are signs of tampering.

So a node notices only if one watch brings it both the deletion and the next write. If that write comes while every node is between two watches, none does.
The order then stays out of the ledger until a node that has kept it restarts. A liar can make that write itself.

## The test

`TestAnOrderThatIsDeletedBetweenTwoWatchesIsPutBack`, in `internal/node/ledger`, is marked as a known bug. It has no real clock, and showed the bug 20 times of 20.

## The fix

None has been made. In a trial, `list` marked tampering if the shared stream lacked the view's newest order, and the test passed. No other test was run with that.
A real fix must also notice an order that is missing further back, and must raise no false alert after a restore or an override.

## The attack

Not attacked yet.
