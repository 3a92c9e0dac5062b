# Bug 462: A bank that missed three rounds needs five copies of the base

Status: fixed.

An independent tester of the clients found it, on a disk with room for three.

**Cause.** The bank kept the two states that are held, the two newest, and a draft.

**Fix.** While it catches up, it keeps only the newest. It lets go of the base that it last trained from, once it has fetched the round that has that move.

**Test.** `TestABankCatchesUpInTheRoomOfThreeCopies`.

**Cost.** Each state on the way is synced before the next step, and not during it.
