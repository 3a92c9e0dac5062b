# Bug 116: A node replayed a ledger that had been deleted from an existing etcd

Status: mended.

## How it showed

A test of [bug 45](45-old-key-after-a-restore.md) deleted all the keys of an existing etcd, and restored a cluster onto it. In two runs of five a node exited, and said that another founder had been given another backup.

## The cause

A node that found the ledger empty watched it from etcd's first revision. Until etcd was compacted, it so saw the deleted ledger being written again, and took that for the present one.

## The fix

Such a watch begins at etcd's present revision. If keys have come since the list, the node lists again.

## The test

`TestAWatchAfterAnEmptyListShowsNoDeletedLedger` in `internal/node/ledger`, which fails without the fix.

## What it cost

One more read before a watch of something empty.

## The attack

An independent check read the mend with the loop that follows the ledger, and found no fault. It ran nothing for it.

It looked at a key that comes between the list and the watch, a group's stream that is still empty beside a ledger that is not, a model that is added later, and a stream that has keys and no tick.
None skips a change, and none lists again without end, since the next watch begins at the revision that the read has seen.
