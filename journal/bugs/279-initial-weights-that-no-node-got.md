# Bug 279: A model is added, and no node has its initial weights

Status: mended.

**How it showed.** In one of five trials on a starved machine, `model add --differences` succeeded, and no node's disk had the weights. The first `submit` was refused, and would be until somebody ran `sealedsum base`.

**The cause**, found by reading. A node that does not know a new model's nodes yet names no keepers. The command then gave the weights to nobody, met no failure, and reported success.
An earlier fix had banks wait for silent nodes, which does not help here.

**The fix.** Fewer than two copies is an error. The command offers nothing to a node that names no keepers, and tries again for as long as `--retry-for` allows.

**The test** is `TestAnOperatorWaitsForNodesThatKnowNoKeepersYet` in `client`. Without the fix it gets the same refusal.
