# Bug 597: the first operator's restore revokes a node

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It lets one operator do what needs two.

**The steps.** One operator wrote a plan with `--revoke node-5`, and the authority confirmed it. The operator's `restore` said `"approved": false`, and the node was revoked for good.

**The cause.** The authority's permit stands in for the second operator of every revocation in the plan, and `key confirm` showed none of them.

**The fix.** Where two operators are needed, such a node is only left out and proposed, and no round opens until the second operator's restore has revoked it. `key confirm` shows who asks, what is lost, and each revocation of somebody whom the authority has not struck off, and asks on a terminal.

**The test.** `TestRecovery/what-the-operators-last-meant`.

**The cost.** Until the second operator has run the command, such a node can still call the new cluster, unless the authority has struck it off.

**The attack.** An independent tester of the fixes found that nodes with 0.1.0 refused the warrant, since its plan had a new field. The confirmation now has those names beside the warrant, and each operator checks them against the plan's signature.
