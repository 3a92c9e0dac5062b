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
- A node with a read-only kit and new private keys gives etcd its new certificate only within a minute.
- A bank that is dealt while a key is unpublished gets `wrong_key` until that key is published.
- A key holder cannot retire its old key if it has shares of a model that a restore has lost.
- A summed model's abandoned first round can become a bank's first sum although the bank sent nothing. By the code, it then refuses later rounds, and names `new_rows=True` as the way on.

The testers also named things that they never tried: two processes with one node's kit, an external etcd of several members, 50 nodes or more, a real SuperLink, and FLARE under faults. Those were not tried here either.
