# Bug 701: A member has the others draw the same noise twice, and subtracts it

Status: fixed.

An independent tester of secrecy found it in 0.1.0.

**The steps.** A member joined with huge weights, read the noise, and came back with its true rows under the same 24-bit check. The testers also pointed out that anybody can work out the noise of a member with no rows.

**The cause.** The noise followed from a bank's rows, the settings and that check.

**The fix.** The check has 256 bits. The noise also follows from every total so far, so even a changed program that lies about its digest gets other noise. Only members with at least 40 rows add noise, and enough for all. If fewer than two have so many, all that have a row do.

**The test.** `test_a_member_that_hides_a_change_of_its_rows_gets_other_noise` and `test_the_noise_is_whole_without_that_of_a_member_with_no_rows`.

**The cost.** A hash of each total. Members learn how many of them have under 40 rows, or none.
