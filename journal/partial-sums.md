# Three full copies, or two copies and partial sums

## The problem

Nodes are limited by the bytes that they move. With three full copies, every uploaded byte is received, hashed, written and added
three times. A receipt needs only two copies, but two alone leave too little slack: an update must soon survive the loss of any two disks,
and a replica that replaces a dead one should not have to fetch a whole round before it can publish.

## Both, built

- **Three full copies** (up to 60c2705). The first replica sends each piece to both others. All three fold it on arrival, and subtract it
  again if no receipt comes.
- **Two copies and partial sums** (from c39c730). A piece goes to two replicas, which fold it once it has a receipt. At most 5 s later a
  checkpoint in the ledger names the receipts so far. Both replicas store and sign the sum of exactly those, and the third copies it. So the
  third disk takes one sum every 5 s, however many banks have uploaded. A replica that is new or has restarted starts from the newest sum that
  two nodes have signed, and fetches only the pieces after it. The close is the last checkpoint.

We timed the two commits alternately on an idle machine with 32 cores and one disk. Each run is one round of `one-machine-stampede.toml`,
and all passed their checks. Neither commit has the later [tuning](node-cpu.md).

| | three copies, 60c2705 | partial sums, c39c730 |
| --- | --- | --- |
| nodes' CPU, s | 157, 141, 132 | **116, 107, 106** |
| bytes of pieces written | 24 GB | 16 GB |
| fsyncs | 12,129 in each | 9,388, 9,061, 9,426 |
| p99 round time, s | 10.5, 29.0, 10.9 | 16.9, 17.2, 16.8 |
| close to publish, s | 0.24, 1.09, 1.03 | 1.45, 1.94, 1.94 |
| peak memory of a node, MB | 438, 425, 452 | 755, 755, 746 |

**Three copies had the shorter round in two of these three pairs.** The disk has [two speeds](floor.md), and in those two runs its fast
spell lasted the whole round. Runs of three rounds even that out: the worst round took 31 to 33 s in all six runs of 6ec6afc, which has three copies,
and 15 to 19 s in all six of later commits with partial sums.

## The choice

Partial sums. They take a quarter less processor time and write a third fewer bytes, and replacing a node no longer costs a round's pieces.
They also cost something:

- For up to 10 s after its receipt an update is on two disks, where three copies usually had it on three at once.
- Pieces wait in memory for their receipts, in a cache of `buffer_mb`. Those that do not fit are read back from the disk.
- Publication takes longer after a stampede. The last partial sum is written, read, and written again as the result, on a disk that is
  still busy.

Pieces are still kept until the round retires, so a disk must still hold a whole round's share. Deleting them earlier was not built.

## What did not work

- **Two copies and a hedge** ([copies](copies.md)) fetched the third copy later, so it moved as many bytes in the end.
- **Folding on arrival** ([fold-on-arrival](fold-on-arrival.md)) does not fit with checkpoints. A checkpoint needs the sum of exactly the
  receipted pieces, and subtracting every unconfirmed piece each 5 s would read back as much as it saved. We did not build that combination.
