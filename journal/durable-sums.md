# Making only the sum durable

**Not shipped.** It is much faster on a slow disk, but changes what a receipt means.

## The problem

Every piece is synced on two disks before its receipt. On a disk of 125 MB/s, a node of 51b61273 therefore took 39 MB/s in `standard` and 60 in `compact`, where its two cores could take 260 to 350.

## The prototype

A replica checks a piece and keeps it in memory, and writes it only if there is no room. The bank is answered once two replicas of each shard have stored and signed a sum that covers it.
`trials/durable-sums.patch` applies to 51b61273, and `TRIAL=disk=125,sums=5` switches it on with a disk of 125 MB/s and a checkpoint every 5 s. The patch has other trials too. **It does not recover from crashes.**

Three nodes had two cores and a `buffer_mb` of 1,024 each, on a busy machine. `compact` had a checkpoint every 2 s.

| load | MB/s for a node | 51b61273 | disk bytes for a byte | receipt wait, p50 and p99 | resident |
| --- | ---: | ---: | ---: | --- | ---: |
| a burst in `standard` | 401, 296 | 39 | 0.28 | 5.5, 5.5 s | 1.3 GB |
| a burst in `compact` | 261, 244 | 60 | 0.08 | 5.1, 5.6 s | 0.7 GB |
| a flow of 150 MB/s in `standard` | 145 | | 0.29 | 3.9, 8.4 s | 1.6 GB |
| a flow of 200 MB/s in `compact` | 186 | | 0.07 | 2.6, 5.6 s | 0.6 GB |
| banks on links of 2 MB/s | 55 | | | 27, 33 s | 2.1 GB |

## Why it lost

- A receipt would no longer mean that every piece is on two disks.
- A receipt takes seconds, where an idle cluster needs a tenth of one.
- Slow uploads do not fit in memory, so they gain nothing. Nor do large models with few banks, whose checkpoints write as much as their pieces.
- The ledger's entry would come before durability. If such pieces were lost and one bank did not send again, every shard would have to go back to the last checkpoint. That is most of the work, and was not built.

A faster disk gives the same gain with none of this, and `sealedsum plan --node-disk-mb-s` prices it.
