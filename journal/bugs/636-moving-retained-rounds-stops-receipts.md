# Bug 636: receipts stop while many retained rounds move off a lost site

Status: open. No fix has been tried yet.

An independent tester of the limits found it at 52238234. It breaks §F22. No receipt is lost, and no sum is wrong.

**The steps.** Six nodes retain 1,000 rounds, and a site is lost. Banks wait up to 14 s for their receipts, where they wait 1 s with 12 retained rounds.

**The cause.** Each retired round moves in a transaction that changes the head, and every receipt is guarded by the head.

**The fix to try.** Move many rounds in one transaction, or without changing the head.

**The test** that is expected to fail is `TestRetainedRoundsLeaveALostSiteInFewChangesOfTheHead`.
