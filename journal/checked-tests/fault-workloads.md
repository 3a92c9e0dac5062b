# Changed tests: the fault workloads and the plots

A model that wrote neither change has checked them, and found them as strict as at commit c092c165. No fault workload now takes the path of small rounds, which the campaigns with even seeds do.

| test | change | reason |
| --- | --- | --- |
| `TestWorkloads`, with the 13 files in `workloads/faults` that have 200,000 parameters | They set `always_cut`. Their limits, timing, faults and seeds are the same | Since [small rounds](../short-rounds.md), their updates were one shard on three nodes, so they no longer tried the path of large updates, for which they were written. And in `bitrot.toml` the leader could hold no file at all, so that its fault did not fire and the run did not count. That happened in two of three runs |
| `TestLiarsWithPlots` | It runs the same ten seeds. If no round was made up in them, it runs further ones until one is, and checks those too | It demands a made-up round, which came in 1 seed of 40 at commit 99198333, and in 1 of 60 now. It had passed only because that one was among its ten |
