# The release's timings on one machine

**Problem.** The manual's figures came from a dozen commits, and those of the races were older than c092c165. So everything was timed again for release 0.1.0.
[The manual](../docs/performance.md#one-machine) has the medians, and this entry has every run.

Each sitting had a fresh virtual machine with no other work: 32 AMD EPYC cores without AVX-512, 128 GB and one disk. Its host had other tenants. Every benchmark checks its own results.

## Against FLARE and Flower

These are commit ed4ec82b. Each of three turns ran `benchmarks/flare/compare.py --runs 1`, and then `benchmarks/flower/compare.py --runs 1` on 14 cores. The medians in brackets are [those of cb4751b6](small-races.md), from another such machine.

| forty banks at once | seconds | servers' core-s | banks' core-s | their encryption | servers' MB |
| --- | --- | --- | --- | --- | --- |
| FLARE with TenSEAL | 58.01, 48.53, 54.95 (57.2) | 68.7, 58.8, 68.2 | 87.1, 83.2, 87.8 | 514, 252, 273 | 4,576, 4,415, 4,230 |
| `compact` | 1.25, 1.30, 1.57 (1.69) | 7.2, 6.9, 7.3 | 10.5, 10.4, 10.9 | 6.0, 6.0, 6.4 | 1,081, 933, 917 |
| `standard` | 10.11, 10.20, 13.49 (10.8) | 62.9, 61.3, 63.4 | 40.3, 38.0, 41.2 | 47.7, 48.2, 49.9 | 3,932, 3,461, 2,879 |

| ten banks, whole rounds | seconds | servers' core-s | banks' core-s |
| --- | --- | --- | --- |
| Flower, no encryption | 1.65, 1.67, 1.62 (1.92) | 1.72, 1.74, 1.66 | 2.41, 2.44, 2.34 |
| SealedSum | 0.90, 0.95, 1.10 (1.24) | 2.90, 2.96, 3.14 | 6.05, 6.17, 6.51 |
| with least weights | 0.84, 0.81, 0.89 (1.02) | 2.34, 2.25, 2.29 | 6.02, 5.56, 5.93 |
| with fresh values | 0.96, 0.99, 1.13 (1.31) | 3.03, 3.12, 3.12 | 6.60, 6.60, 6.64 |

Both leads have grown, but half of Flower's time is still missed. The nodes' memory in `standard` rose from 2.2 GB to 3.5, because [they now borrow what the machine can spare](cost-of-memory.md).
