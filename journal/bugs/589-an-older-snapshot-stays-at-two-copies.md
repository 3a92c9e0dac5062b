# Bug 589: An older snapshot of a model of differences does not get back to three copies

Status: open.

The check of the promises saw it at ed4ec82b, in the case `no-disk-is-safe-to-take-while-it-has-the-only-sound-snapshot`, with `CASE_SEED=95931`.
One of three nodes found its snapshot damaged just as a newer one came. It took the newer one, and a minute later it still lacked the older, which the other two kept for a revert.

That is [by design](../revert.md): a replaced snapshot that no pin names is not scrubbed or copied. But §S5 and the guarantees say that everything which is kept gets back to three copies.
The newest snapshot and pinned ones do, so the model is not at risk. If every copy of an older one is lost, `round revert` cannot go back as far.

**The remedy** is to pin a round that you may want to go back to.

Expected to fail: `TestAnOlderSnapshotGetsBackToThreeCopies`, in `client`.
