# Bug 629: a federation with an existing etcd cannot be dealt a spare node

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It breaks §N103 with §F17. Nothing is lost.

**The steps.** The cluster file has `[external_ledger]` and a node with `spare = true`. `deal` fails, and says that the node has both seeds and endpoints.

**The cause.** A spare's kit always got a seed of the built-in ledger for itself.

**The fix.** It gets one only with the built-in ledger. **The test** is `TestASpareNodeIsDealtForAnExistingEtcd`. It costs nothing.
