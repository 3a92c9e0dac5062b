# Bug 368: `fetch(into=...)` sets a trained private head back

Status: fixed.

**Found by** an independent tester of model files ("files 5").

**How it showed.** A bank trained its local head, was too late for the round, and fetched the latest round into its model. The head went back to its values at the last receipt, with no message and no copy.

**The cause.** The command's output has the local tensors of the last receipt, and `fetch` wrote every tensor of that output. `Aggregate.like` did the same.

**The fix.** Only the tensors that the fetched round shares are written. The others are in `Aggregate.tensors`. `like` keeps the tree's own, as `--like` does.

**What it cost.** One more call of `describe` in each such fetch, which needs no network. A program that wants its old local tensors back must load `Aggregate.tensors` itself.

**The test** is `test_a_head_that_was_trained_since_the_last_receipt_stays`.
