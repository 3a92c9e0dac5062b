# Bug 507: A backup is called whole with the snapshot of a round that has no result

Status: fixed.

An independent tester of the fixes to differences found it. It came with the fix of [bug 324](324-a-handed-base-outvotes-the-others.md).

**Cause.** The nodes took the older bank's snapshot for a round with newcomers and a new tensor. No later round follows from that.

**Fix.** They refuse it, so the status and the backup say that the model is lacking.

**Test.** `TestNoSnapshotIsKeptForARoundWithNoResult`.
