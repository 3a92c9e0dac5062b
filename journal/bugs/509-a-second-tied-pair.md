# Bug 509: Of two tied pairs that began equal, one is parted

Status: open.

An independent tester of the fixes to differences found it. Two towers began from one model, and the second one's embedding and head were 5e-5 apart after a round of differences. Commit 5a25a4ca parts both.

**Cause.** [Disputes](../single-flags.md) can name only one group among the tensors that began equal. A fix needs flags for further groups.

**Test.** `TestTwoPairsThatBeganEqualBothStayTied` is expected to fail.
