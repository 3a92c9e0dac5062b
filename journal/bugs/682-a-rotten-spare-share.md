# Bug 682: one rotten file at a key holder stops all receipts while any other holder is away

Status: fixed.

An independent tester of the core found it at 52238234. It breaks §H4. Nothing is lost.

**The steps.** Of four holders, one is away while a bank submits. A bit flips in that upload's file at the first holder. The absent one returns and catches up, and another goes away. No bank then gets a receipt, until the first holder is restarted.

**The cause.** A node told each holder only which shares had been delivered before its turn. The first could not give its copy, and never heard that the second had. So it counted the returned holder as behind for the rest of the round.

**The fix.** At the end, every holder that has answered is told the rest. **The test** is `TestEverySourceHearsThatAShareHasBeenDelivered`.

**The cost.** One more call to each such holder, and only when a share has been delivered after its turn.
