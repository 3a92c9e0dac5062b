# Bug 529: After a restore, `fetch` names the wrong common base

Status: fixed.

An independent tester of the operator's tools found it. No base had a majority, so all went on from the backup. The warning said that they took that of the largest group.

**Cause.** It did not ask whether the round had pinned a base.

**Fix.** It says from which round all go on, and what that drops.

**Test.** `test_banks_are_told_when_a_round_goes_on_from_the_backup`.

**Cost.** Nothing.
