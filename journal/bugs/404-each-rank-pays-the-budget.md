# Bug 404: Each DDP rank pays the privacy budget for the same steps

Status: fixed.

**Found by** an independent tester of the training connectors ("training 18").

**How it showed.** Four ranks spent an epsilon of 2.83 on steps that cost 1.46.

**The cause.** Every process paid.

**The fix.** With a distributed optimizer the first rank pays, and the others get its terms or its error.

**What it cost.** The ranks wait for each other in `batches`.

**The test** is `test_every_rank_has_the_average_or_is_told_what_to_do`.
