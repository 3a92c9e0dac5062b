# What a model of differences must keep

## The problem

A round of differences is only a step, so its result takes a snapshot and the rounds since. Five places each had their own idea of what that needs.

| who | what it kept or looked after |
| --- | --- |
| expiry | the rounds from the newest snapshot on |
| a keeper's deletion | the oldest and the newest older snapshot whose pinning round had a record, and pinned ones |
| scrubbing, repair and drains | the newest snapshot, and pinned ones |
| a backup | snapshots whose pinning round had a record |
| `round revert` | whatever led to the round when the command began |

None of them named the snapshot behind a reverted base. That gave bugs [589](bugs/589-an-older-snapshot-stays-at-two-copies.md), [607](bugs/607-an-unpin-after-a-revert-deletes-the-model.md), [608](bugs/608-drains-after-a-revert-delete-the-model.md),
[609](bugs/609-a-revert-names-a-round-that-cannot-be-rebuilt.md) and [610](bugs/610-a-retained-round-of-differences-cannot-be-fetched.md).

## The options

Only the last was built. The others were judged by reading.

| option | verdict |
| --- | --- |
| A revert pins its own round | It mends 607 and 608. It leaves 589 and 610, and needs somebody to free the pin |
| The order names its snapshot, and the node checks that | It changes a signed format, and turns 609 into a refusal |
| A snapshot for every round | No extra rounds, but twelve snapshots in place of three, and a bank uploads one in every round |
| Record the snapshots in the ledger | One truth, but any node could forge it, and a disk's word would still be needed before a deletion |
| **Whatever has a record can be rebuilt** | Chosen |

## The rule

`Course.Needs` in `internal/shared/snapshot` takes the rounds that have a record, the pins and some snapshots. It returns the snapshots to keep, the rounds that other rounds are rebuilt from, and the rounds that are lost.
The base and the pinned rounds always have a record, so they need no case of their own.

| who asks | about which snapshots |
| --- | --- |
| expiry | those that every working keeper has whole |
| deletion and scrubbing | this disk's |
| repair, and so drains and "safe to take away" | this disk's, and one more that another node has |
| a backup | those that any node has, and again those that two have |
| the status | each keeper's |

**The ledger orders the two deletions.** A round expires only when three disks have the snapshot that replaces it. A snapshot goes only when no round starts from it any more. So no keeper decides alone that a newer snapshot will do.

**Rounds between two snapshots expire the newest first.** Each step then leaves every other round whole, so a revert may come between any two steps. To drop them in one transaction would do the same, but its size would have no bound.

**A round that no snapshot leads to keeps all its ancestors.** An expiry then need not know what some other node has on its disk.

**A snapshot is left out if another leads to it within half of the retention.** Banks give one in every round while they sign different bases. The choice runs from the oldest on, so it does not change as newer ones come.
The old choice of the oldest and the newest would, under this rule, have let no round expire in such a model.

**That choice applies only to a snapshot that no expiry has counted on.** We first applied it to all, and had judged the race negligible. An independent tester raised the retention, which deleted a snapshot on all three keepers,
and lowered it again 2 s later. A keeper with a slow disk still counted on that snapshot, and let the rounds before it expire, which lost a reverted model. A keeper now keeps whatever it has counted on, until no round starts from it.

## The cost

With the default of 12 retained rounds, banks renew the snapshot every sixth round. The nodes keep 12 to 16 rounds, and up to three snapshots as before. No format has changed but for two optional fields in a node's answers.
A model of whole weights does none of this work. In one of differences, a keeper goes through the retained rounds a few times every 2 s, and once for each change of the ledger's head.

## Tests

`TestEveryRetainedRoundCanBeRebuilt` plays rounds, reverts, pins, unpins, changes of the retention, drains, lost disks, rot and stopped keepers in random order, on five nodes in memory.
A plain list says which rounds are owed. After each step, a bank with no state fetches every round that has a record, and must get the bits that the others got. CI plays three seeds, and `-kept-seeds` plays more.
