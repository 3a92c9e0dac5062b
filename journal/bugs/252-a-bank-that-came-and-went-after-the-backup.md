# Bug 252: A restored cluster goes on under the key of a bank that came and went after the backup

Status: mended.

## How it showed

An [attack on the restore](../attack-on-the-ledger.md) enrolled a bank after the backup, revoked it, and lost the cluster before the authority had made a new key.
`round resume` succeeded with the very kit that had revoked the bank, and round 100 published under the key which that bank holds. The nodes refused the bank, since it was not enrolled.

## The cause

Only a bank on the roster can be revoked, so the resume passed over it. But it is the revocation that calls for a new key.

## The fix

The resume is refused until the authority has struck that bank off, and it names the command. The authority's confirmation then requires the new key.

The resume could have enrolled the bank in order to revoke it. It would have to guess a cap, and would need a second new key if the authority had made one already.

## The test

`TestResume/a-bank-that-came-and-went-after-the-backup`.

## What is left

The name is not revoked in the restored cluster, so an operator can enrol it again, and its old kit then works. An authority that strikes the bank off at a renewal, and makes no new key, passes the check.
