# Bug 304: An outage can count towards the deadline while some nodes run on

Status: mended.

**How it showed.** At cb4751b6, three of five voters were paused for 20 s, a second into a round with a deadline of 30 s. The status then showed the deadline at 50 s, but the round closed at 30 s (§Q2).
It had its quorum, and published. A bank that trusted the status would have been left out.

**The cause.** A node counts as in touch with the ledger at the moment when it began its last successful read.
The two nodes that ran on began a read about 10 s into the outage, which was answered when that ended. So each can have seen two gaps of under 15 s, and counted both. The other three then took the age that two others reported.

**The fix** measures a gap up to the answer of the read that ends it. `TestAReadThatWaitsForItsEndDoesNotSplitAnOutage` fails without it.

**To see it:** the case `an-outage-does-not-count-towards-the-deadline-and-a-failover-does` in `lab/promises`. It depends on the timing.
