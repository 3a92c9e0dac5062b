# Bug 715: a decline that a revert has settled makes the bank decline sound rounds

Status: fixed.

A tester that attacked the fixes of the training loops, which was a model, found it. It is in 0.1.0. A bank declined a round, obeyed the revert, and was away for 12 sound rounds. It then declined every round.

**The cause.** A decline fixes the number of rounds by which the limits grow, so that rounds which build on a bad one do not excuse it. Nothing undid that.

**The fix.** The bank notes which round it has declined, and forgets the number once that round is discarded. It costs nothing.

**The test** is `test_a_decline_that_a_revert_has_settled_counts_no_more`.
