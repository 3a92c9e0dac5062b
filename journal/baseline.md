# The baseline

There are two marks against which later versions are measured. Both are named by their hashes, since tags do not survive a copy of the repository.

## The first mark: d39f078

Commit **d39f078** is what other pages call the baseline. It was the first with whole rounds and
the load generator. It folds on receipt, keeps a file for each piece, has no vector code, and has the larger downloads.

Both one-machine workloads pass every check at full size. These are three runs of three rounds each, on a quiet virtual
machine with 32 AMD EPYC cores and one disk: medians, and ranges.

| | `one-machine-steady.toml` | `one-machine-stampede.toml` |
| --- | --- | --- |
| p99 round time, worst round of each run | 62.3 s (62.2 to 62.7) | 33.2 s (33.0 to 34.5) |
| p99 added wait, worst round of each run | 1.77 s (1.71 to 2.15) | the same as the round time |
| p99 receipt wait, 9 rounds | 8.9 s (0.2 to 20.8) | 30.1 s (21.4 to 33.4) |
| ingest, 9 rounds | 188 MB/s (157 to 207) | 266 MB/s (240 to 375) |
| close to publish, 9 rounds | 0.15 s (0.13 to 0.19) | 0.68 s (0.53 to 0.78) |
| nodes' CPU | 931 s (922 to 1,106) | 612 s (588 to 761) |
| peak memory of a node | 657 MB (624 to 840) | 1,125 MB (1,124 to 1,155) |
| upload, download | 28.8 MB, 26.3 MB | 200.2 MB, 67.6 MB |

An earlier run of the steady workload, on a slightly earlier commit and a machine that other work held at a load average of
300 to 700, left 13 banks out of its third round and so failed.

To repeat: `git checkout d39f078 && make build && bin/sealedsum bench workloads/one-machine-steady.toml`.

## The second mark: 6ec6afc

Commit **6ec6afc** is the version that the first independent checks examined. It folds on arrival, packs pieces into a few files, and holds
new uploads back under overload. All later work on speed is timed against it, alternately and at least three times each, on the same machines.
Its figures are not repeated here, because they hold only for the machines and the day of a comparison.

To repeat: `git checkout 6ec6afc && make build && bin/sealedsum bench workloads/one-machine-steady.toml`.
