# Bug 234: A restore lets an expelled bank back in

Status: partly fixed.

## How it showed

A model that tried the operators' guides expelled a bank after a backup, and restored. The bank came back as `active`, and fetched a round. The same operator's kit had revoked it, and the authority had struck it off.

## The cause

The guide had the operator repeat revocations from memory. Operators, key holders and single certificates came back in the same way.

## The fix

`round resume` and `publish` [revoke again what the kit or the authority knows](../safe-restores.md#whoever-was-put-out-stays-out), and nodes take no resume while anybody whom the authority has struck off is still in.

## The tests

The script `whoever-was-put-out-stays-out` in `TestResume`, `TestAConfirmationListsWhoMustStayOut`, and `TestNodesResumeOnlyTheConfirmedRestoreAndWithoutThoseStruckOff`.

## Before the resume

Until the resume, such a member could still read, or give orders. With `sealedsum restore` [the ledger begins with those revocations](../one-operator.md#restore), which the script `a-restore-in-three-commands` checks.
`sealedsumd restore` sees neither the kit nor the authority, so after it the gap remains.

## What only another kit knows

- A kit that has seen a revocation which the restored cluster lacks warns after every command. Its `publish` first revokes again, after the resume too, so it delivers no new key to that bank.
- Whatever revokes an operator again lists the orders that it has given since the restore, and fails once. That covers the time before the resume after `sealedsumd restore`.

`what-only-another-kit-knows.txtar` in `TestRecovery` tests both. Until that kit is used, the member is back in. No party to the restore has any trace of the revocation, and banks keep none of a bank's.

An independent tester of the fixes tried another kit's revocation with a dry run and with `publish`. It held.

`TestARestoreKeepsOutABankThatOnlyALostKitRevoked` is expected to fail, for a revocation that no kit in use knows of.
