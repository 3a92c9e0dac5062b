# Bug 446: A model in two of the federation's models loses a saved head

Status: fixed.

**Found by** an independent tester who attacked the fixes of the training loops ("attack1 1 and 2").

**How it showed.** A program with two stages was started again, and its second stage went on with the first one's head. The first fix of [bug 383](383-two-callbacks.md) caused it, and it was in no release.

**The cause.** That fix did not restore what another model shared, and chose between two heads by their files' times. Both were guesses.

**The fix.** Both are gone. Every head is restored whole, and a base that this overwrites is loaded again.

**What it cost.** See bug 383.

**The test** is `test_a_later_stage_gets_its_own_head_back_although_an_earlier_one_shares_that`.
