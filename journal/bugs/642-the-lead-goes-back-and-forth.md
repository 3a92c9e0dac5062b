# Bug 642: the ledger's lead goes back and forth without end

Status: open. No fix has been tried yet.

An independent tester of the design found it at 52238234. It breaks no listed promise, and rounds still publish. No receipt is lost, and no sum is wrong.

**The steps.** Of three nodes, two cannot reach each other, and the third has a slow disk. The lead changed hands 20 times in 59 s.

**The cause.** One rule gives the third the lead, since it reaches both others, and another takes it away for its disk.

**The fix to try.** Hand over for speed only to a voter that reaches all the others, and give every such move one damper.

**The test** that is expected to fail is `TestTheLeadDoesNotGoBackAndForth`.
