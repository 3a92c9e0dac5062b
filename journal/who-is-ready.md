# Who is ready for an upgrade

## The problem

Before an upgrade, an operator could not see which of 300 banks had the new program. A bank that was refused for its
protocol showed as absent, and no log named it. One node that was left on the old protocol called itself ready, and its
refusals failed 6 of 20 `status` commands and 2 of 6 uploads.

## Where a member's version is kept

| option | why, or why not |
| --- | --- |
| each node's memory, and `bank list` asks all | No writes. But it is lost when the nodes restart, which is just when it is needed. |
| a record of its own in the ledger | Doubles the postbox's writes in a federation's first round. |
| **the record that already says which certificate a member has used** | No further write in the first round. A node writes again when the version changes. |

A node does not see what another has written since. A bank that goes from one version to a second and back could
therefore stay listed under the second. Each node writes again after an hour, which bounds that.

## A node that is left behind

Two nodes that refuse each other cannot tell which is the odd one. The check that a node makes when it starts, in
which most of four peers must take its protocol, settles that. It now runs again whenever the node has refused another
node, so a healthy cluster pays nothing.

A client counts one such refusal as a node that is down. It believes the refusal once three nodes, or most of fewer,
have given it with no other answer between. A client that is really too old thus still fails in its first pass.

Programs that are already installed cannot learn this: a node of c092c165 that is left running still calls itself
ready. New clients pass over it all the same.

## The smaller faults of the same trial

The repeated key in a log line, the passphrase that strict FIPS mode blamed, the base that was called stale, and the
operators and nodes that `bank list` left out had all been mended by then. Their scripts were run again to confirm that.
