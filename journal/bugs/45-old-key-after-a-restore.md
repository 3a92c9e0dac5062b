# Bug 45: After a restore, rounds go on under an expelled bank's key

Status: mended.

## How it showed

A backup was from before an expulsion, a new key and a renewal. After the restore the operator published the renewal first. The key's file was then refused as outdated, and rounds went on under the old key.

## The cause

`publish` stopped at a newer letter, and `round resume` never looked at the key.

## The fix

`publish` moves the rounds to a key even if newer letters are there, since those carry it too. Nodes refuse to resume a model whose key is older than the one in the banks' letters.
`publish` notes each key in the operator's kit, and `round resume` refuses if the orders lack it.

That left an operator whose kit never saw the key, and who published nothing. No restored disk, and no bank that was offline, knows of the new key. Only the authority does. So:

- **An order to resume carries the authority's confirmation**, from `sealedsum key confirm`. It names the restore by its first round, the newest key, and the keys before it. The order is valid only if the model has that key,
  and it bars the others. Every node checks that as it reads the chain, so a node that files the order for the operator gains nothing.
- **Until that order, nodes name no key.** They used to name the backup's, so a lying node could open a round of its own and collect uploads under it. Since that node can also take the restore out of the ledger,
  `sealedsumd restore` notes the first round on each node's disk.

It rests on the authority's folder being the newest copy, and the earlier checks stay for when it is not. A node that loses its disk between the restore and the order has only the ledger's word
that there was a restore, as every node has after an override. There the nodes' disks still have the orders.

## The tests

`TestNoOperatorCanResumeUnderAKeyThatWasReplacedAfterTheBackup` in `lab/liar` has the operator and the lying node. It failed before the confirmation, and fails without the note on the disk.
`TestARestoredClusterGoesOnOnlyUnderTheKeyThatTheAuthorityConfirms` has false confirmations, and `cmd/sealedsum/testdata/holders-restore.txtar` follows the guide.

## What it cost

**No restore, and no override with a first round, can finish without the authority.** If its folder is lost with the cluster, the federation must be founded anew. A key that it has made must be published first.
A bank that submits before the order hears `unavailable`. The order to resume has a new field, and a chain that has such an order without it is refused. A restored node's store has one more file.

An outdated file is now refused as `stale`, and not as `bad_request`. An operator's kit has one more file.

## The attack

An independent check of the first mend showed the operator who skips the guide's step 6: the expelled bank's key opened an upload. The confirmation has not been attacked yet.
