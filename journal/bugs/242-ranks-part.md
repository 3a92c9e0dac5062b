# Bug 242: Only one rank of DistributedDataParallel gets the average

Status: mended.

**How it showed.** After two rounds, rank 1 was 0.13 from the average, and its gradients were still mixed with rank 0's.

**The cause.** `SharedBase` knew nothing of ranks.

**The fix.** Every rank calls, and [the first passes on what it loads](../roles.md#ranks). A rank that calls alone is refused.

**The tests** are in `python/tests/frameworks/test_ranks.py`.
