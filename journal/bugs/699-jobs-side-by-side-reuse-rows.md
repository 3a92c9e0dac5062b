# Bug 699: Jobs that run side by side get past the rule on other members

Status: fixed.

Independent testers of the trees and of secrecy both found it in 0.1.0.

**The steps.** While a job waited for its last member, the others ran one without it in another model. The difference gave that bank's exact counts.

**The cause.** The other jobs' records were read before the roll call, and the job's own was written after it.

**The fix.** A bank reads them and writes its own under one lock for all its models, once the members are known. It then shows any objection under the masks, before a row is summed.

**The test.** `test_of_two_jobs_side_by_side_with_other_members_the_later_is_refused`.

**The cost.** None beyond that of 703.
