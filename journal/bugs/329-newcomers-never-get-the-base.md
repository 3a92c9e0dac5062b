# Bug 329: Newcomers who are half of each round never get the base

Status: fixed.

An independent tester of models of differences found it (differences 8). Each of the newcomers' fetches got `wrong_key`.

**Cause.** A handed base has no momentum, so no base had a majority, and no bank gave a snapshot.

**Fix.** Newcomers [take the base that the older banks signed](../handed-bases.md), if its weights are those that they were handed.

**Test.** `TestNewcomersTakeTheOuterMomentumFromTheOthers`.

**Cost.** One more snapshot is given.
