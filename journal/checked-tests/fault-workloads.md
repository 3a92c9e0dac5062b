# Changed tests: the fault workloads

Nobody else has checked this yet.

| test | change | reason |
| --- | --- | --- |
| `TestWorkloads`, with the 13 files in `workloads/faults` that have 200,000 parameters | They set `always_cut`. Their limits, timing, faults and seeds are the same | Since [small rounds](../short-rounds.md), their updates were one shard on three nodes, so they no longer tried the path of large updates, for which they were written. And in `bitrot.toml` the leader could hold no file at all, so that its fault did not fire and the run did not count. That happened in two of three runs |
