# Bug 641: a round closes on a bank that asked in time, after a short outage over the deadline

Status: open. No fix has been tried yet.

An independent tester of the record of calls found it at 52238234. It breaks §Q2. No receipt is lost, and no sum is wrong.

**The steps.** All nodes are paused for 2.3 s, from 2 s before the deadline, while a bank begins its `submit`. The round closes without it.

**The cause.** A gap of under 3 s is not noted, and a bank's first call does not count as asking. After a longer gap, the closing node can ask the others before they have noted it.

**The fix to try.** Note any stall of over a second, and count the first call.

**The test** that is expected to fail is `TestAnOutageOfTwoSecondsOverTheDeadlineIsOwedToTheBanks`.
