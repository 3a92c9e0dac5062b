# Bug 332: one failed read makes a bank delete its base

Status: fixed.

An independent tester of leads that came from reading found it (leads 10 and 11). One failed read deleted the initial weights, and an unreadable note let `fetch` delete the base of a late move.

**Cause.** A failed read counted as damage, or as an absent file.

**Fix.** Only bytes that were read and fail their check are damaged. After a failed read the call tries again, then makes the state anew if it can, and otherwise fails with that error. Nothing is pruned while a note cannot be read.

**Test.** `TestAFailedReadAtABankDeletesNoBase`. It cost nothing.
