# Bug 305: A repeated `recover` is refused, and names a sound node

Status: fixed.

**How it showed.** In run 658484, at cb4751b6, `recover --gone node-2,node-3` was killed after 0.4 s, and given again at once. It got `bad_request`:
"the ledger waits for node-5: start what is missing or, if it is lost for good, give --gone node-2,node-3,node-5" (§F12). That node was sound. Nothing was lost.

**The likely cause** is what was left of [bug 295](295-a-repeated-recover-begins-again.md). A node that has taken the operator's word starts afresh, and is silent for a moment.
The command says "try again" only if all the nodes are silent.

**The fix.** While a node that is not named as gone shows no log, the command looks again for as long as a restart may take, before it gives any advice.
If any node says that it has this very word, the command advises nothing: it looks again until `--retry-for` ends, and then says `unavailable`.

**The test.** `a-power-cut-with-one-dead-node.txtar` starts a node only after the command has begun.

**What it cost.** The advice to name a node that really is gone comes about 8 s later.

## A second race

The tester's script failed once more, on a busy machine. The killed run had told a node just after the second run had looked at it, and the node called the second word a `bad_request`.
A node now accepts the word that it has already taken, and answers `unavailable` if it has restarted meanwhile. `TestARepeatedRecoveryIsNoSlip` tests both.
