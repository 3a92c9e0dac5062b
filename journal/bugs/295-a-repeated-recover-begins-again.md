# Bug 295: A repeated `recover` makes the nodes begin again

Status: mended.

**How it showed.** In recording run 562125, one node of three stayed away after a full stop. The script gave `sealedsum recover --retry-for 5s` again whenever it answered `unavailable`.
It did so 28 times, and the ledger came back only 8 s after the last (§F12, §F25). Nothing was lost. With the default wait of three minutes, one call was enough.

**The cause.** Each call made every node start afresh, and a recovery takes about 8 s from the start.

**The fix.** A node says which recovery it has begun, and the command then only waits for it. That ends once the node has had a ledger or has dropped the override, and after a minute in any case.
So the runbook's "recover again" still restarts a recovery that is stuck.
A repeat also got `bad_request` if it came while every node was starting afresh. It now gets `unavailable`. If only some are, it may still be refused, and names them.

A repeat just after the ledger was back was refused with "the ledger works". A node now says which recovery it started with, so until it next restarts, the same command gets the first answer.

**The tests** are `an-impatient-operator-repeats-it.txtar`, `a-power-cut-with-one-dead-node.txtar` and `all-ledgers-are-old-copies.txtar`.
