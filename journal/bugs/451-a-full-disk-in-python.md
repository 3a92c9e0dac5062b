# Bug 451: A full disk gives a bare `OSError` in Python

Status: fixed.

**Found by** an independent tester of the clients ("clients1 6").

**How it showed.** `exchange` raised it with no path and no advice.

**The cause.** Nothing translated the errors of the package's own writes.

**The fix.** They raise a `SealedSumError` with the folder and advice, which is still an `OSError` too.

**What it cost.** Nothing.

**The test** is `test_a_full_disk_gives_an_error_with_its_place_and_advice`.
