# Changed tests: the memory for acks

No test was renamed or removed.

| test | change | reason |
| --- | --- | --- |
| `TestAckAgainKeepsToTheMemoryLimit` in `internal/node/httpapi` | Its nodes run with `GOGC=15`, which is their usual percentage, but without the ballast. The calls and the limit of 100 MiB are the same | The ballast allows about 100 MB of garbage, which the race detector multiplies. So the peak showed how near the collector was to its next run, and not what the requests held |

Under the race detector, the second storm raised the peak by 39, 48 and 108 MiB before the change, and by 30 to 49 MiB in four runs after it.
With the lease taken out of `ackAgain`, the changed test failed with 334 MiB.

## The verdict

A model that did not write the change has read it. The test is as strict about what the requests hold, which is its subject, and its author saw it fail without the lease.
It no longer measures a node with the default ballast, whose peak may be about 100 MB higher.
