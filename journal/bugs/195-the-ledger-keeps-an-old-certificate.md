# Bug 195: The ledger keeps an old certificate if the kit becomes read-only or writable while the node runs

Status: mended on Linux.

## How it showed

An independent tester of the operator's tools found it. A node's kit was read-only just when its renewal came. The node took the renewal, but its ledger went on showing the old certificate.
After that had expired, the node still said that it was ready, and no other node that restarted could rejoin. No data was lost.

## The cause

The ledger's etcd reads the certificate from a file that is chosen at the start. A renewal goes into the kit or into the data folder, whichever can be written when it comes, and so could go to the other file.

## The fix

The node remembers the ledger's file, and brings it up to date whenever the certificate changes, and every minute.

That cannot help if the kit was writable at the start, and then stays read-only. A copy in the data folder would only move the fault to a disk that is full when the renewal comes.
So on Linux the file is now in memory, and etcd reads it through `/proc/self/fd`. Elsewhere the first mend stays, and the node logs every minute if it must be restarted.

## The tests

`TestTheLedgersCertificateFollowsARenewalThatGoesElsewhere` fails without the fix. `TestTheLedgersCertificateIsRenewedThoughItsFileCannotBeWritten` covers the second.

## What it cost

Every node reads its certificate's file once a minute.

## The attack

An independent check reran the tester's two cases, with one node's kit turning read-only for a moment, and turning writable. After the old certificate had ended, the two other nodes restarted and rejoined.
A first run of the second case showed nothing, since the busy machine let a bank's 25 s certificate end first. The test fails without the fix.
It found no new fault. A write that has failed is repeated only after a minute.
