# Keys and rounds only move forward at a bank

**Since then:** `key install` is gone: a new key comes in a [letter](letters.md), and two nodes name its first round. A bank now [follows the whole chain](catching-up.md), and [a receipt blocks only its own round](corporate-networks.md).

## The problem

Independent checks of 6ec6afc made the official client do four things that it must not:

- On an unsigned `wrong_key` it encrypted again under an older key. A revoked node received an upload that an expelled
  bank could open. (The client did not even know which key was older: it sorted them by their random ids.)
- After every node was rolled back, it submitted to a round a second time, replaced its receipt, and accepted another result.
- One bad bit in its kept ciphertext blocked it for the round.
- The command printed only the refusal `duplicate`, and dropped the error joined to it: the receipt could not be kept.

A search for more of the same kind found that the client kept the receipt attached to a `duplicate` without checking its
bank or round, would follow a node's list of addresses to an `http://` URL, accepted a result under any key in its kit and
with any quorum, had no checksum on any file, ignored a failure to record the latest round, and read an unreadable outbox as empty.

## Options for choosing the key

| option | why not |
| --- | --- |
| Ask for a signed `wrong_key` | A bank does not know which nodes are revoked, so the revoked node would sign it. |
| Never go back once a key has been used | The first upload after a rotation is still open to the attack, and that is the one that matters. |
| Always use the newest installed key | Safe, but every routine rotation would cost the open round. |
| **The kit names each key's first round** | Chosen. `key install --from-round` is the bank's own decision, and without the flag it is the option above. |

## The bank's records

Receipts, the hashes of results and each key's first use are files with a checksum, created with a hard link and so never
replaced. A single file with the highest round would be smaller, but two processes could move it backwards unless they took
a lock. The highest round is the highest file name, which rot in a file cannot change.

A bank requires a manifest's link to the round before to match its own record of that round. It does not require the chain
to pass through every round that it has seen, because a restore from backup rightly leaves the last rounds out.

The cost: a node can sign a receipt for a round far in the future, if the bank asks to submit to it. The bank then refuses
the true rounds until someone moves that file away. That stops a bank, visibly, but gives it no wrong answer.

## Why the tests missed it

Every test gave the client an honest cluster. The campaigns and the simulation break nodes' disks, but never all of them
back to one moment, and never a bank's. Their banks also upload below package `client`, with a key that the test hands them.
The one test of the bank's records edited the records instead of the cluster, so it never went through `Submit`.
`client/distrust_test.go` now rolls a real cluster back, and damages the bank's own files.
