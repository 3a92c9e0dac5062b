# Bug 265: In a cluster that was ever restored, a node can heal with no answer

Status: mended.

## How it showed

By reading, and then in one process. A node takes another for gone if it has not heard it since the last restore or override, and `acquaintances` says when it last did.
With that note damaged, every silent node seemed gone. So the first node to start after a full stop healed at once, on the liar's word or on none, and then asked for only two witnesses.

## The fix

While that note is in doubt, a past restore makes no node count as gone. The cost: one of only two survivors of a restore waits, until a third node is there or those that are gone are revoked.

## The test

`TestInAClusterThatWasOnceRestoredANodeDoesNotHealWithoutAnAnswer`, in `internal/node/witness`.
