# Bug 675: a `Statistics` program that has gone on to new rows cannot be started again

Status: fixed.

An independent tester of the clients found it at 52238234. Round 2 had `new_rows=True`, and the program's next start got `Duplicate` in round 1.

**The cause.** The noise in a first sum's unused cells has another seed than in later sums, and the bank remembers only which sum is the first now.

**The fix.** If the round has an answer already, the call compares under the other seed too.

**The test.** `test_a_program_that_has_gone_on_to_new_rows_can_be_started_again`.

**What it cost.** A true duplicate takes one more call.

**The attack.** None has been made yet.
