# Bug 274: One node can tell a bank that it has a receipt, before it has uploaded

Status: mended.

**How it showed.** In the liars' seed 10000000005, a node answered a request for mail with `duplicate`. `GiveBase` passed that on, and the training loop took its update for saved.

**The cause.** Only `Submit` verified the receipt in that refusal. Every other call, such as `PrepareFor`, returned whatever code a node chose. The `submit` command ignored it there, but a Go program need not.

**The fix.** `PrepareFor` leaves `duplicate` to `Submit`, and any other call turns it into `unavailable`.

**The test** is `TestLiarsWithDifferences`, which found it.
