# Bug 469: One lost manifest makes every later backup fail, and ends `--keep`

Status: fixed.

## How it showed

An independent tester of the fixes found it. It came with the fix of bug 338. The rest was still saved.

## The cause

Every hole counted, and manifests never expire. An encrypted job with a new state folder could not use the manifest that its archive still had.

## The fix

- The new backup names the archive's object, once that has been read back. The job needs no secret key for that. The manifest is held against the chain when the backup is unpacked and audited.
- If the place never had the manifest, each run still names it and exits non-zero. But it prunes, since pruning deletes no manifest, and it tells the nodes, so the alert for an old backup keeps its meaning.
  A rehearsal runs to its end, and fails only then.

We did not let later runs succeed. A job's exit status would then hide that a manifest is on a node that is merely down.

## The tests

The tester's script, and `lost-files.txtar` in `TestRecovery`.

## What it cost

One optional field in the index, and no new format. After a change of `--encrypt-to` the old object cannot be used, so the manifest counts as lost. The last backup that passed its audit stays.

## The attack

An independent tester of the fixes lost the manifest of a retained round. A job with a new state folder then saved nothing until that round expired.
Without that manifest, nodes cannot show that the newest expired round has expired, and the backup asked for each round's state before its manifest. It now asks only for the manifest.
The tester's script passes, and CI has `a-retained-manifest-is-lost.txtar`. Such a job still lacks that one round's result, says so, and deletes nothing.
