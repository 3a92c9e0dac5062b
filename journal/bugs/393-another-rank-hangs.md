# Bug 393: If only a rank other than the first makes `SharedBase`, all hang with no message

Status: fixed.

**Found by** an independent tester of the training connectors ("training 23").

**How it showed.** That rank was still waiting after 18 minutes.

**The cause.** It never learned whether the first rank had come.

**The fix.** Every rank says that it has come. The others warn after 30 s, and at their first meeting raise `BadRequest` after 10 minutes. Later they only go on warning, since the first rank may be evaluating.

**What it cost.** One more key in PyTorch's store for each call.

**The test** is `test_every_rank_has_the_average_or_is_told_what_to_do`.
