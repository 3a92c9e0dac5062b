# Bug 720: a `Statistics` program that stops before its first sum of new rows cannot be started again

Status: fixed.

An independent tester found it while attacking the fix of bug 675. A bank was killed after it had made `Statistics(round=3, new_rows=True)`. Every restart got `AlreadySent` in round 1, and round 3 waited for that bank.

**The cause.** While a first sum was open, every earlier round was refused, even one that had published.

**The fix.** Such a round is fetched first, which proves that it has published, and the call then goes on as any repeated one.

**The test.** `test_a_program_that_stops_before_its_first_sum_of_new_rows_can_be_started_again`.

**What it cost.** One more fetch in that case.

**The attack.** None has been made yet.
