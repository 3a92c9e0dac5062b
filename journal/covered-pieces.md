# Deleting pieces that are in a sum

**The problem.** A disk had to hold its share of a whole round, although each piece is in a partial sum on three disks within seconds.

## The rule

A node deletes a piece of an open round when all of this holds (`blobs/covered.go`):

1. Its own disk has a sum that includes the piece, and that was sound when it was last written or read.
2. Three nodes in good standing have signed that sum. They are in three sites, or in as many as have a node that takes work ([685](bugs/685-a-cut-between-two-sites-stops-all-deletion.md)).
3. The sum is named after the ledger's first receipts, and each receipt's digest is that of the pieces that it lists.
4. Every shard has an agreed sum of those receipts, and their fingerprints add up to the receipts'.

The screen needs no condition of its own, since it ends before the receipt.

## Why that is enough

By the first condition, a deletion takes an update off no disk. So whatever set of disks is lost, the update survives just when it would have with its pieces.

- **A liar signs a sum that it does not keep.** The update is then on two honest disks, and is lost with both. It was before too: had the liar kept nothing, no third disk had it.
- **A liar forges the ledger.** It cannot make up two other signatures. The third condition keeps it from naming another piece in a receipt. It can mark a site down,
  which leaves three signers in two sites.
- **A signer is revoked.** A sum with three signers stays agreed, and a node keeps the newest such sum.

What is given up is adding the pieces again. If all three copies of a sum rot, or a liar deletes the reports and the nodes that hold the sum then restart, the banks must send that shard again.
They keep their ciphertext until the round retires.

The fourth condition was not in the first version. `TestFingerprintStopsMiscounts` has all replicas miscount alike with their own check off, and the simulation then saw pieces go under a wrong sum.

## Holes, not whole segments

Pieces lie in a few segment files. To delete a segment with its last piece would free little, since Harrowgate's twenty stragglers write into all of them throughout the round.
So a record becomes a hole, and neighbours share one call. On a file system without holes, and outside Linux, pieces stay until the round retires.

## What it gave

Harrowgate with its timing, its 300 banks and its kill, but with a fortieth of the model and of each link, on six nodes. One run each. The most disk in use, over all nodes, fell from
3,230 MB at 51b61273 to **526 MB, or 0.16**. The target was 0.25. The full size was not run.

A shard with no third replica that works, as on three nodes with one dead, keeps its pieces for the whole round. A disk must still be planned for that.

## How it was checked

The simulation refuses the deletion of a piece before its round has published, unless that disk has a right sum of it with three signers. Without faults it also wants the signers in every zone,
and the pieces gone 10 s after their receipt. A power cut may bring a deleted piece back, whole or as zeros. It catches three planted bugs: two signers, one piece too many, and no deletion.
It also caught a fourth, in which another node's sum was enough. That took up to 366 seeds and 100 s, so it was not kept. `TestPiecesStayWithoutTheEvidence` holds a node to its own sum.

Of 4,160 new seeds, 100 with runs of pieces and 60 with key holders, two ended in the stop of bug 272, and no other had a violation. The first 1,000, played before the fourth condition, deleted 20,155 pieces, rotted disks 825 times,
and lost two disks at once 82 times. So that real disks were tried too, the workloads `bitrot`, `wipe`, `rollback`, `disk-full`, `for-good`, `groups` and `overlap` were played, and passed.
