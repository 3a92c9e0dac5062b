# Bug 460: A new key and a restore send lost rounds through the outer optimizer again

Status: partly fixed.

## How it showed

An independent tester of the operator's tools found it. Three rounds were up to 0.058 off.

## The cause

The restore signs the model's shape anew, so no bank can open its state of the lost round.

## The fix

Since the fix of bug 321 such banks are refused as `stale`, and must fetch the restored round. So the lost rounds' training does not count. [An attempt](../handed-bases.patch) was undone: see [bug 324](324-a-handed-base-outvotes-the-others.md).

## The tests

CI has no test of its own for it yet.
