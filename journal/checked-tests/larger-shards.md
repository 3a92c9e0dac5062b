# Changed tests: larger shards

This changed with [larger shards](../larger-shards.md). No test was renamed or removed.

| test | change | reason |
| --- | --- | --- |
| `takers.upload`, on which the tests of runs and of silences in `internal/bank/remote` rest | It makes its own 36 pieces, and no longer takes their number from the placement | The placement now gives 20 for that update. With 36, the tests send what they sent before, against the same limits |

## The verdict

A model that did not write the change has read it. It is as strict as before.
