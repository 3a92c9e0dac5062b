# Bug 45: After a restore, rounds go on under an expelled bank's key

Status: partly mended.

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

It rests on the authority's folder being the newest copy, and the earlier checks stay for when it is not. The embedded ledger's terms have the first round too, and no write changes those.
So a node also knows of an override, and of a restore after which it lost its disk.

## With an existing etcd

The terms of [an existing etcd](../../docs/deployment.md#an-existing-etcd-cluster) are its own. A node that had an empty or old disk between the restore and the order had only the ledger's records to go by.
A lying node forged those, and the two then named the backup's key to a bank.

With such an etcd, a node that starts now names no key until two others have told it the first round of the last restore that they know of. It goes by the higher of the two lowest answers, so one lie can neither hide a restore nor,
with four nodes, invent one. It writes no answer down, and asks again until two know no more than it does. A node that started with an empty disk gives no answer until then.

`TestWithAnExistingEtcdANodeThatLostItsDiskAfterARestoreNamesNoOldKey` and `TestWithAnExistingEtcdADiskFromBeforeARestoreNamesNoOldKey` fail without that.

It costs availability. With three nodes, one that starts waits for both the others, as a voter of the embedded ledger does. If fewer than two nodes have kept their disks, somebody must delete a marker by hand
(`TestWithAnExistingEtcdTwoEmptyDisksOfThreeNameNoKeyUntilOneIsVouchedFor`). A node's health has one more field.

A disk from before the restore cannot know that it is old, so its node's answer counts. It and a lying node can thus mislead a third node whose disk is also old or empty.
No node can prevent that: the three hold just what a cluster that was never restored would hold. A bank could, if it uploaded only on a recent signed word of the authority. That was not tried, since the authority is offline, and every round would then depend on it. It is the limit of [bug 7](07-evidence-of-a-loss.md), and the guide's first step, that the old cluster be gone for good, rules it out.
`TestWithAnExistingEtcdTwoDisksFromBeforeARestoreNameNoOldKey` shows it, and is expected to fail.

## The tests

`TestNoOperatorCanResumeUnderAKeyThatWasReplacedAfterTheBackup` in `lab/liar` has the operator and the lying node. It failed before the confirmation, and fails without the note on the disk.
`TestARestoredClusterGoesOnOnlyUnderTheKeyThatTheAuthorityConfirms` has false confirmations, and `cmd/sealedsum/testdata/holders-restore.txtar` follows the guide.

## What it cost

**No restore, and no override with a first round, can finish without the authority.** If its folder is lost with the cluster, the federation must be founded anew. A key that it has made must be published first.
A bank that submits before the order hears `unavailable`. The order to resume has a new field, and a chain that has such an order without it is refused. A restored node's store has one more file.

An outdated file is now refused as `stale`, and not as `bad_request`. An operator's kit has one more file.

## The attack

An independent check of the first mend showed the operator who skips the guide's step 6: the expelled bank's key opened an upload. A second check attacked the confirmation.

**Found by running, and mended for the embedded ledger:** one node that lost its disk after the restore, and one lying node, had a bank upload under the expelled bank's key.
`TestANodeThatLostItsDiskAfterARestoreNamesNoOldKey` fails without the look at the terms. Its cost: a voter that lies about its term can have nodes name no key until an override with a higher first round, or a restore.
Two tests with a thief's ledger were run once with the thief's first round far above the operator's, and a round then published.

**Found by reading, and mended:** `round resume` took a confirmation from a retired authority, whose key may have been stolen. It now refuses one (`TestAnOperatorTakesNoConfirmationFromARetiredAuthority`). Nodes must still accept it in the chain.
A third check read these two mends, and ran nothing for them. It looked for an honest cluster whose terms stay ahead of its order to resume, which would name no key for good.
It found none, as long as each restore and override has a higher first round than all before it, as the guide asks.

By reading, nothing came of: an earlier restore's order filed again by a node, a model that has not resumed or is added later, and an authority from an old backup that makes a new key ([bug 22](22-old-authority.md)).
An old confirmation is good only if the same first round is used twice, which the guide forbids.

A fourth check attacked the mend for an existing etcd. By reading, it found no way to the old key beyond the limit above.

By running, it found that `external-etcd.txtar` never ended. That script killed all three nodes, started two, and expected a receipt. Those two cannot be told from a node with a disk from before a restore and a liar,
so the wait stays, and [the script was changed](../checked-tests/exposure-third.md). It now also shows that the wait ends when the third node comes back with an empty disk.
Only `/readyz` and a bank's refusal say what such a node waits for; the status does not.
