# Bug 136: A bank's call that spans a restore can get `verification_failed`

Status: open.

## How it showed

An independent check played 37 restores under load, with `record_and_check.py bin --nodes 3 --holders 4 --only restore`. Once, with seed 810007, a `submit` began 0.3 s before every node was killed.
It kept trying, reached the restored cluster, and failed with "the chain of manifests leads to round N, which the cluster denies". Round N was one that the restore had lost.
That breaks §R6: an honest cluster never causes `verification_failed`. Nothing was lost or wrong, and that bank's next calls worked.

## The cause

By reading: the bank had a manifest from the old cluster, and was following its links back. `followBack`, in `client/chain.go`, takes `abandoned` for a lie, without asking whether the round that it began from has been lost too.

## The test

`TestACallThatSpansARestoreDoesNotAccuseTheCluster`, in `client`, is marked as a known bug. Its nodes give a `fetch` one manifest, and then answer `abandoned` for the others that a restore would lose. It has no real restore.

## The fix

None has been tried. The bank could ask again for the later round, and answer `unavailable` if that is now abandoned too.

## The attack

Not attacked yet.
