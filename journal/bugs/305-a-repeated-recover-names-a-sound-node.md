# Bug 305: A repeated `recover` is refused, and names a sound node

Status: open.

**How it showed.** In run 658484, at cb4751b6, `recover --gone node-2,node-3` was killed after 0.4 s, and given again at once. It got `bad_request`:
"the ledger waits for node-5: start what is missing or, if it is lost for good, give --gone node-2,node-3,node-5" (§F12). That node was sound. Nothing was lost.

**The likely cause** is what was left of [bug 295](295-a-repeated-recover-begins-again.md). A node that has taken the operator's word starts afresh, and is silent for a moment.
The command says "try again" only if all the nodes are silent.

**The remedy** is to repeat the same command a few seconds later.

**A fix** would answer `unavailable` while a node that is not named as gone is silent, and look again for as long as `--retry-for` allows.

**To see it:** `record_and_check.py bin --nodes 5 --from-kit --disasters 1 --only override kill`.
