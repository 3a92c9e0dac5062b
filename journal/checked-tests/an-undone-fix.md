# Changed tests: the undone fix of bug 210

Somebody who did not undo the fix of [bug 210](../bugs/210-waiting-for-signatures-that-no-node-has.md) has checked the two tests in `client/shown_test.go` whose marks changed. Neither body changed, and `blobs/lost.go` is exactly as it was before the fix.

| test | the change | verdict |
| --- | --- | --- |
| `TestADrainKeepsOneGroupsSignaturesWhileAnothersAreOutOfReach` | It is no longer expected to fail. | Stricter. With the fix put back it fails, for lack of three banks' signatures. It lets a drain wait, so it does not show that one ends. |
| `TestNobodyWaitsForSignaturesThatNoNodeHas` | It is expected to fail. | It no longer guards against the wait, and rightly so: the bug is open, and is in the known issues. The mark matches only its last check. With the fix put back, it reports that the bug no longer shows. |
