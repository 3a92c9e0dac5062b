# Bug 395: `proximal_term` raises `TypeError` under FSDP2

Status: fixed.

**Found by** an independent tester of the training connectors ("training 19").

**How it showed.** The guide's loop failed at its first step.

**The cause.** It subtracted from the package's wrapper of a sharded tensor.

**The fix.** Each rank works on its own parts, and the sums are added up.

**What it cost.** One small collective call for each tensor and step.

**The test** is `test_every_rank_has_the_average_or_is_told_what_to_do`.
