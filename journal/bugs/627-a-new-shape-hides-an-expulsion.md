# Bug 627: after a new shape, `publish` does not wait for the open rounds

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It breaks §Z53, and takes no fault.

**The steps.** A federation is on its dealt key, and has renewed its certificates once. A bank is revoked, and the first model gets a new shape. The next key then comes in at once, and the open round of every model can only be abandoned, with its receipts.

**The cause.** The command took the first order that names a key for the one that brought it in. A new shape names the key that it stays under, so the revocation seemed older than the dealt key. The nodes knew better, and barred it.

**The fix.** If the first order that names any key is a new shape, its key counts as the dealt one. Where that is wrong, `publish` only waits for a quorum that it need not have.

**The test** is `a-new-shape-does-not-hide-an-expulsion-from-publish.txtar`.

**The cost.** None.
