# Bug 532: After a reshape, the other ranks refuse `report_to`

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** A new shape had added room for metrics. The second rank raised `BadRequest`, and the first waited for it.

**The cause.** Each rank checked its own layout, and only the first hears of a new one.

**The fix.** The first rank decides for all.

**The test** is `reports_by_the_first_ranks_layout`.

**What it cost.** One more meeting of the ranks in each run.
