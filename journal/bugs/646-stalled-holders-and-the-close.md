# Bug 646: a round closes on a punctual bank while key holders stall

Status: open. No fix has been tried yet.

An independent tester of the core found it at 52238234. It breaks §Q2. No receipt is lost, and no sum is wrong.

**The steps.** The disks of two of four key holders stall for 9.5 s, from half way to the deadline. A bank submits just then, and the round closes without it. If the same holders are killed, the round waits.

**The cause.** The bank's commit waits at one node, and two must have seen a delay before a close is put off. The others find a stalled holder unfit only after 10 to 15 s.

**The fix to try.** Count a holder as absent, for the time that is owed, once its probe has been out for a second.

**The test** that is expected to fail is `TestABankThatStalledHoldersKeepWaitingIsOwedThatTime`. It plays only the wait at one node, so a fix will need stalled holders added to it.
