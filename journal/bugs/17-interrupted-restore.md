# Bug 17: An interrupted restore cannot be repeated, and its advice loses rounds

Status: mended.

## How it showed

After a kill, the second attempt said to just run the node, which then lacked files.

## The cause

The restore wrote straight into `store/`, whose existence was taken for a finished node.

## The fix

It writes to `store.restoring`, and renames that last. While that folder exists, `run` and `init` refuse, and `restore` begins again. A lock on the data folder makes two restores take turns, and the second changes nothing.

## The tests

`TestScripts/restore` builds what a kill leaves at six steps, and runs two restores at once.
`TestBackupAndRestoreFinishAfterAKillAtAnyStep` really kills a restore and a backup at each step, and runs each twice at once.

## The cost

None.

## The attack

An independent check took out the refusal to run beside an unfinished restore, and `TestScripts/restore` then failed. It read the order of the durable steps, and found nothing. It killed no restore.
