# Bug 374: A DDP bank that streams its data sends one rank's share as its weight

Status: fixed.

**Found by** an independent tester of the training connectors ("training 1").

**How it showed.** Two banks of 64 rows had the weights 32 and 64.

**The cause.** The length was that of Accelerate's `IterableDatasetShard`.

**The fix.** The callback measures the data inside that wrapper.

**What it cost.** Nothing.

**The test** is `test_the_weight_of_a_stream_is_that_of_all_ranks`.
