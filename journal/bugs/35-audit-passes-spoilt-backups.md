# Bug 35: `audit --export` passes backups that cannot be restored

Status: mended.

## How it showed

The audit said `ok` of a backup without its added model, without its last order, or whose ledger did not match its rounds.

## The cause

It checked only the first model's rounds.

## The fix

For a whole backup it makes the checks that a restore makes of the folder, and audits every model that the signed orders have added. The advice for a drain now names a backup, which covers every model.

## The tests

`TestScripts/restore`, with five kinds of damage, and the case of `TestBackup` about a ledger that disagrees.

## The cost

The audit of a backup reads its files more than once.

## The attack

An independent check read the audit of a backup beside the restore. Both call the same checks of the folder and of each model. Only the restore also checks the first round and the founders' names, which an audit is not given. It found nothing, and tried no new kind of damage.
