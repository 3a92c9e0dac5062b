# Bug 399: Banks with different `start=` get the blend, and no `BadUpdate`

Status: fixed.

**Found by** an independent tester of model files ("files 10").

**How it showed.** Two banks signed different initial weights with `submit(start=...)`. `fetch` gave both the average and a warning, where the guide promises an error.

**The cause.** Only the training loops looked at the signed starts.

**The fix.** `Bank.fetch` gives the command `--one-start`, which refuses before any value is written. A check in Python would have come after `into=` had been overwritten, since the manifest arrives last.
Without that flag the command still warns, because it is the documented way to get the blend on purpose.

**What it cost.** A training loop that meets such a round downloads it twice, to see whether its own initial weights are that blend.

**The test** is `test_banks_that_signed_different_starts_get_an_error_and_keep_their_models`.
