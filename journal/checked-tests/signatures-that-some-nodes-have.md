# Changed tests: signatures that only some nodes have

Somebody who did not write the second fix of [bug 210](../bugs/210-waiting-for-signatures-that-no-node-has.md) has checked the two tests in `client/shown_test.go` that are no longer expected to fail. Neither body changed.

| test | verdict |
| --- | --- |
| `TestNobodyWaitsForSignaturesThatNoNodeHas` | Stricter, and it fails without the fix. It loses only the second group's signatures, so it missed a wait that `TestNobodyWaitsForSignaturesBecauseANodeHasOthersTwice` now covers. |
| `TestSignaturesThatWereOutOfReachAreCopiedBeforeTheirDisksAreSafeToRemove` | Stricter, and it fails without the fix. |

The fix's two new tests also fail without it. All four sleep on a simulated clock, so a slow machine does not shorten their waits. Each passed at least 25 times with the race detector on a loaded machine, and never failed.

Three tests were added with the fixes of bugs 15 and 135 that were not kept. They were run in the same way, and none failed.

| test | runs |
| --- | --- |
| `TestARoundThatExpiredBeforeARestoreStaysSo` | at least 25 |
| `TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode` | 200 |
| `TestANodeWaitsForAnOrderThatWasGivenWhileTheRestoreWasHidden` | 200, and it showed its known bug each time |
