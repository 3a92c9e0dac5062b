# The testers' leads

Three independent testers, of the nodes, the operator's tools and the clients, left leads that they had no time for. Most came from reading the code. This is what became of each.

## Bugs

Each was seen with real nodes before it was mended.

| lead | bug |
| --- | --- |
| A revocation during `publish` makes nodes count the key as clean | [169](bugs/169-revoked-during-publish.md) |
| With FedAdam, the base falls back after a restore | [168](bugs/168-fedadam-after-a-restore.md), also filed as [170](bugs/170-fedadam-after-a-restore.md) |
| Flower resets the head when a SuperNode restarts | [171](bugs/171-flower-resets-the-head.md) |
| One model that is too large marks the node unfit | [172](bugs/172-one-model-too-large.md), whose fix was undone |
| One model's results use up another's room | [174](bugs/174-room-for-another-models-sums.md) |
| `backup` calls the files of killed nodes lost; the audit of a backup whose first model has no round; a deleted `store`; a damaged `.steps`; `round open` of a past round | [173](bugs/173-five-smaller-faults.md) |

Four more belong to [other bugs](bugs/README.md), and were not tried again here: `/readyz` at a node that is behind (148), a program that keeps calling with an old certificate (159),
`Rounds._published` after a restore (150), and dates in different units (144).

## Left as they are

- **`backup` succeeds with holes while a manifest's keepers are down.** It warns by round, as promised, and the next backup filled the holes. Bug 173 says why it does not wait.
- **A bank that only submits never prunes its notes.** That is so: after seven rounds it had seven each in `offers` and `signed`, of about 100 bytes each.
  The notes keep the same values out of two sums, and only the results that a bank has fetched show which are old enough to drop. Nothing is lost or wrong, but the folders grow by two small files a round.

## Not reached

None of these was run. As they are described, each costs time, and none loses data or gives a wrong answer.

- Changing the addresses in `node.toml`, node by node, stopped the ledger once. No guide describes that procedure.
- A bank that is dealt while a key is unpublished gets `wrong_key` until that key is published.
- A key holder cannot retire its old key if it has shares of a model that a restore has lost.
- A summed model's abandoned first round can become a bank's first sum although the bank sent nothing. By the code, it then refuses later rounds, and names `new_rows=True` as the way on.

The testers also named things that they never tried: two processes with one node's kit, an external etcd of several members, 50 nodes or more, a real SuperLink, and FLARE under faults. Later testers tried all of those, FLARE only in its simulator.
A lead that stood in this list, about a read-only kit and new private keys, became [bug 204](bugs/204-new-keys-cut-a-node-off.md).

## Two revocations back to back

The check of [bug 220](bugs/220-a-drained-name-comes-back.md#the-attack) suspected that revoking two of three voters, one just after the other, stops the ledger, and that `revoke` does not refuse it. That is so. It was tried at 46ca4cac, with no restore and no fault.

| nodes | between the two commands | what followed |
| --- | --- | --- |
| 4 | no wait | In three trials of three the ledger stopped, and the second command said to try again. |
| 3 | no wait | The same, in one trial. |
| 4 | 15 s, and 30 s | The ledger went on in both. |
| 5 | no wait | The ledger went on, in one trial. |

A revoked node exits at once, and the first one's vote has not moved by then. Against §A5, the rounds then wait for an operator.
In the one trial that went further, [the override](../docs/runbook.md#sealedsumledgerunavailable) with `--gone node-1,node-2 --disks-are-current` brought the ledger back with both orders. The earlier round was unchanged, and the next published.
It is [bug 229](bugs/229-two-revocations-back-to-back.md), and is not mended. Revoke voters one at a time, and wait until the first one's vote has moved.

## An added model after a recovery

A tester of the fixes saw an added model stay stopped after `recover --first-round`, and `round resume`. Its script gave that command `--first-round` too, with which it resumes only one model, as its help says.
The runbook's command has only `--confirmation`, and resumes them all. Nothing was changed.

## Later leads

The testers of facee1e6, and the checks of the mends that followed, left these. Nobody has followed up those in the lists, so none has a number or a test. Those that were only read may be wrong.

### The nodes

- By reading: after [bug 198](bugs/198-another-federations-ledger.md), an order by the other federation's operator may spoil the true chain of orders for good. This one was [tried later](bugs/198-another-federations-ledger.md#another-federations-orders), and did not show.
- Seen in [bug 193](bugs/193-a-superseded-node-says-it-is-ready.md): a bank that keeps getting a void ack does not turn to the third replica.
- A node whose `node.toml` has an address that its certificate lacks says that it is ready, but the next node that is moved then waits for it. No page says how to move a node.
- Just after an override has left two voters, and while the dead node is not drained, a plain restart of one voter waits for the dead node or for another override, and says so. Seen once each before and after the mends of bugs 198 and 222. A later check saw it in ten runs of ten, both before and after bug 198's second fix.
- Seen once, with no control: one node of three was paused for 70 s and lost its vote, and another was killed just before it woke. The ledger then waited for the dead one, and said so.
- Seen in one run, beside 32 busy processes: a straggler had sent only 5% at the close. That may be [bug 120](bugs/120-a-rush-holds-a-straggler-back.md).
- Seen: if a node cannot write its note of an override, `/readyz` asks for the command again, and does not name the disk ([bug 183](bugs/183-a-voter-that-missed-an-override.md#the-attack-on-the-mends)).

### The operator's tools

- Seen twice: after new authorities and a restore, a key file from before them is refused as "damaged". A new rotation works. The steps of a restore do not say so.
- A model that is added again under its old name after a restore is accepted, and banks that knew the old one get `verification_failed`. Only [the page on models](../docs/models.md) warns of it.
- A restore over a `ledger/` that has survived on a mount of its own says "just start the node", and the node says to run the restore again.
- `bank enrol --model` accepts a bank that the first model lacks. That bank is then `forbidden`.

### The clients

- By reading: new private keys make the kept last update unreadable, so after an abandonment that bank trains from the same base again.
- A new shape that moves a tensor between base and head gives `CheckpointError`, and its remedy resets the whole head. The check of [bug 207](bugs/207-an-early-app-keeps-a-shared-tensor.md#the-attack) saw that for a private tensor that became shared.
- Seen: a Go call that is cancelled, or whose client is closed, sometimes returns an error with no code.
- By reading: calls of `Options.Progress` can overlap between concurrent transfers, against its comment.

Three more were followed up, and are mended. With `restore_head=False`, a FLARE site that was not selected in a job's first round kept its old head ([bug 215](bugs/215-a-late-flare-site-keeps-its-head.md)).
An array of integers in `initial` truncated a saved head ([bug 216](bugs/216-a-head-cut-down-to-integers.md)). An empty complex buffer was wrongly refused (with [bug 211](bugs/211-a-copied-complex-parameter.md)).

### What they did not run

- Two processes with one key holder's kit, or on one data folder. A power cut at a key holder.
- [Bug 192](bugs/192-two-processes-with-one-vote.md) with three nodes or a slow failover, and [bug 200](bugs/200-a-burst-starves-the-ledger.md) at full size.
- With an existing etcd, the expiry of nodes' certificates, and partitions between its own members. Old disks in large clusters.
- New cases against the last mends of bugs 183 and 193, which were only read and run again. With the embedded ledger, a node whose address moves. An override on a disk that is really full.
- The last mend of [bug 135](bugs/135-deleted-order-goes-unnoticed.md) with a liar, five nodes or an existing etcd. A record that is put back with three groups or more, or after it has rotted.
- systemd, containers, Kubernetes, haproxy and the alerts themselves. Running clusters of mixed builds, and an old bank's state with the newest client.
- FLARE outside its simulator, a restore or an override under Flower or FLARE, and the privacy budget.
