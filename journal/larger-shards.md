# Larger shards, and what is left of a byte's cost

## The problem

An update was cut into 36 pieces, so that a slow bank loses little when a node dies. But each shard has its own sum on three disks at every checkpoint, its own line in each report, and its own download.

## The options

Each figure is one run, in core-seconds for a GB, on four cores of a machine with a load average of 70 to 100. That machine doubles all such figures, and two runs of one build differ by up to a fifth. The counts are steadier.
`steady` is `one-machine.toml` with 90 banks and no fault, and `compact` is one round of `node-compact` with 200.

| pieces | `steady` | the store's fsyncs for a bank | `compact` | fsyncs | what a bank at 0.13 MB/s loses with a piece |
| --- | --: | --: | --: | --: | --: |
| 36 | 33.6 | 67 | 19.3 | 31 | 2.8 s |
| **18** | 30.8 | 45 | 14.1 | 21 | 5.6 s |
| 12 | 29.5 | 36 | 15.1 | 20 | 8.4 s |
| 18, with checkpoints 1.5 s apart in place of 0.5 | 23.6 | 29 | | | |
| c092c165, with 36 | 30.0 | 62 | 14.4 | 24 | |

We chose 18. Twelve gain little more, and leave six nodes too few shards to [share by speed](shares-by-speed.md). The least and the largest size of a piece are unchanged, so `standard` and small models are as they were. [One fixture](checked-tests/larger-shards.md) changed.

**A piece that can be resumed was not built.** What a bank loses is the piece on its way into a node that dies, and the start of that piece dies with the node. To resume it elsewhere, the first replica would have to pass on bytes that it has not checked, and the second would have to keep them.

## What is left

| the part of a node's time | `standard` | `compact` | `steady` |
| --- | --: | --: | --: |
| AES-GCM | 17% | 14% | 8% |
| TCP | 11% | 10% | 6% |
| copies around TLS | 6% | 5% | 3% |
| BLAKE3, fingerprints and the fold | 16% | 11% | 8% |
| [first touch of memory](cost-of-memory.md) | 13% | 2% | 1% |
| the store | 8% | 8% | 13% |
| ledger, witnesses, handshakes and signatures | 9% | 17% | 29% |
| HTTP, admission, JSON and loops | 11% | 20% | 18% |
| scheduler and collector | 9% | 12% | 15% |

Those profiles had 36 pieces, and third copies as sums.

**A byte of `compact` does not cost half of what it did at c092c165.** That commit already copied sums there. The first four rows are passes that every byte needs, and the others are flat: nothing that we could remove is above 2%.

| idea | the most that it could gain | why not |
| --- | --: | --- |
| [A wider cipher, and records opened in place](three-prototypes.md) | 18 to 29% | It would be a cipher of our own. This Go has none, and these kernels have no TLS |
| No batch between TLS and the socket | 2% | `crypto/tls` then makes a system call for each 16 KB, which costs more |
| A longer sleep for Go's monitor thread | 3% | The setting delays every timer, and the handing over of a thread that waits for the disk |
| Send a sum to the standby from memory | 1.5% | The read is also the check of that disk's copy |
| Partial sums in one growing file, as pieces are | 5% of `steady` | Fewer checkpoints and shards took most of that |
