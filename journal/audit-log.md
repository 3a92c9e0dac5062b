# An audit log that costs little, and that a flood cannot erase

## The problem

A trial of c092c165 as a bank's security reviewer would see it found no log of a receipt, a download, a backup or a
revoked bank's call. Twelve orders left twelve lines across ten nodes, so each administrator saw only some. The log had
to cost under 2% of a node's processor time, while other work was cutting that time.

## The options

| question | option | why, or why not |
| --- | --- | --- |
| who writes | the call itself, before it answers | Loses nothing in a crash of the process. But a hung disk would then stop downloads and pings that need no disk. Not built. |
| | **one writer, which pauses 20 ms after each write** | An idle node writes at once, and a busy one at most 50 times a second. A kill loses 20 ms. |
| which calls | all | Most calls only ask how things stand, and a watching status would fill the log. |
| | **those that hand over data or change something, and every refusal** | A table in `httpapi/audit.go` names them. |
| a flood | rotation alone | Bounds the disk, but a revoked bank could erase the whole log with 350,000 refused calls. |
| | **rotation, and an allowance of refusals for each caller** | The rest are counted. Successes need no allowance, since admission meters banks already. An operator can still push lines out by downloading. |
| orders after a restart | a note with the last order's number | One more synced file for each order, and one more kind of damage. After a power cut the note could be ahead of the log. |
| | **read the log's own files at the start** | No state, and right after any crash. A node whose log has no order left records them all again. |

Rotation is lumberjack's, which etcd had linked already.

## What was not foreseen

- Lumberjack makes any folder that is missing, and renames whatever has the log's name. So it would have brought back
  a data folder that had been taken away, and renamed `/dev/stdout`. The log now checks both.
- A node refuses to start if any file in its kit has the label of a secret key. With the log in the kit, a caller
  could have put that label there. The log may therefore not be in the kit, outside the data folder.

## What it costs

Both runs were on three cores of a heavily loaded machine, so only processor time was measured.

| workload | method | share of the nodes' processor time |
| --- | --- | --- |
| `quick-rounds` on five nodes with no delays, which has the most calls for each second of work | 20 s of each node's CPU profile, and the samples under the log's functions | 0.26 s of 28.2 s, or 0.9% |
| `cost-of-a-bank`: 1,000 banks on ten nodes | 11,228 lines, times the 3.4 µs of `BenchmarkRecord` | 0.04 s of 60 s; a lower bound, since that benchmark's caches are warm |

A profile does not show what the scheduler spends on waking the writer. At first each call encoded its own line, and the
profile had 0.97%, of which 0.6% was encoding. Moving that to the writer took it off the calls and more than halved it,
but the total stayed within the noise of 27 samples. The rest is spread over writes, timers and reading each order.

A bank leaves about 11 lines in a round, across all nodes. Four in ten were `not_published`, from banks that waited for
the result.
