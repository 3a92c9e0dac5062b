# Five thousand rounds with a slow key holder

Nothing should grow for ever, or stop at a count. [A run without key holders](../docs/sizing.md#running-for-years) had shown that for nodes. This one adds holders, since
[bug 60](bugs/60-holder-stops-after-64-rounds.md) stopped a slow one after 64 rounds.

    go test ./internal/node/daemon -run EnduranceWithASlowKeyHolder -v -timeout 0 -rounds 5000

Three nodes and four holders ran as real processes, and three banks ran the real client in the test's process. The model had 2,000 parameters, and no screen. The fourth holder was stopped for
30 ms of every 45, and for a second every ten, which is longer than nodes wait for it. It took half an hour on four cores that also ran other tests, with the data on a file system in memory.
So the times are rough, and say nothing of a real disk. It was one run. Every average was right, and all the manifests were read back as one chain.

Each figure is the median of the 500 rounds before its column.

| after rounds | 500 | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a node's memory, MB | 295 | 345 | 365 | 386 | 390 | 395 |
| its ledger, MB | 203 | 211 | 237 | 237 | 228 | 254 |
| its files of rounds | 73 | 73 | 73 | 76 | 73 | 76 |
| its manifests, MB | 36 | 104 | 242 | 379 | 516 | 653 |
| its `/readyz`, ms | 3.5 | 4.2 | 3.2 | 3.5 | 6.7 | 4.6 |
| the operator's status, ms | 10 | 12 | 12 | 15 | 19 | 11 |
| a quick holder's memory, MB | 22 | 22 | 22 | 22 | 22 | 22 |
| its files | 533 | 789 | 783 | 791 | 784 | 788 |
| its `/readyz`, ms | 2.7 | 2.3 | 2.0 | 1.7 | 2.4 | 1.6 |
| the slow holder's memory, MB | 23 | 23 | 23 | 23 | 24 | 24 |
| its files | 526 | 778 | 778 | 805 | 816 | 796 |
| its `/readyz`, ms, with its pauses | 12 | 15 | 11 | 22 | 13 | 14 |
| a bank's files | 809 | 812 | 812 | 810 | 810 | 810 |

A holder's files held under 1 MB throughout, and a bank's about 1 MB.

## What grows

- **Manifests are kept for good**, which is a promise. With four holders each has 137 kB, nearly all of it the holders' sums, and with three nodes each node keeps them all.
- **A node's health check went through every manifest.** That hardly shows in the table, but it took 2 to 3 ms at 5,000 rounds and over 40 ms at 50,000. It is [bug 107](bugs/107-health-check-grows.md), which was mended after this run.
  The loop that repairs files still goes through them all, in the background.
- **A node's memory rose by 50 MB from round 1,000 to round 3,000, and by 9 MB in the last 2,000.** It includes the ledger's database, whose size follows the rate of rounds, here three a second.
  A node also keeps a small record of each manifest. We did not profile it, so this run does not rule out a leak of a few kilobytes a round.
  An independent check read the node's tables and caches that are kept by round, file or signature. It found one without a bound: that record of each manifest, of a few hundred bytes. It did not read etcd's.

Nothing stopped at a count. A first run, in which the slow holder paused for 200 ms of every 250, was too slow to finish, and we stopped it after 1,000 rounds with much the same figures.
