# Bug 509: Of two tied pairs that began equal, one is parted

Status: fixed.

An independent tester of the fixes to differences found it. Two towers began from one model, and the second one's embedding and head were 5e-5 apart after a round of differences. Commit 5a25a4ca parts both.

**Cause.** [Disputes](../single-flags.md) can name only one group among the tensors that began equal.

**Fix.** A bank puts the same random numbers in the flags of disputed tensors that it has equal. Two tensors then have the same sums just if every bank has them equal. We had thought that this needed further flags, and so a new plan.
In an earlier round all the numbers are independent, so it gives the bits that it gave, but for a chance of 2^-16 for a pair at the coarsest plan, if that pair is also within the noise.

**Tests.** `TestTwoPairsThatBeganEqualBothStayTied`, and `TestNoDisputeIsMissedAtEightBits` with 500 pairs.

**Cost.** No bytes. Banks learn which of the parted tensors are still equal.
