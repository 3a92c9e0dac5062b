# Portable against vectorised Check and Add

**Since then:** Two replicas [fold each piece](partial-sums.md), not three, and `compact` [has no seeds](one-time-keys.md) for a node to expand.

**Problem.** Each of three replicas checks and folds every uploaded byte, on nodes of 2 cores. In portable Go that took 0.25
core-seconds for a standard update: 75 for a round of 60 GB, three times over.

Every upload format is a list of packed runs, each added to part of a row with a constant factor. So two loops do all the work: an
inner product for the fingerprint, which also checks the range, and a multiply-add for the fold. Both were written three times.

GB/s of upload on one core of an AMD EPYC (Zen 5) that was busy with other work, median of three:
`go test ./internal/shared/residue -run xx -bench Kernels -cpu 1`.

| | portable | AVX2 | AVX-512 IFMA |
| --- | --- | --- | --- |
| standard Check, a 2 MB piece in cache | 2.2 | 8.2 | 23.6 |
| standard Add, the same | 1.5 | 7.0 | 16.6 |
| standard Check, 200 MB from memory | 1.6 | 8.4 | 12.0 |
| standard Add, the same | 1.3 | 5.9 | 9.7 |
| compact Check, 2 MB | 0.7 | 3.1 | 8.7 |
| compact Add, 2 MB | 1.1 | 4.5 | 11.8 |
| compact Check, 25 MB | 0.7 | 3.6 | 6.0 |
| compact Add, 25 MB | 1.1 | 4.0 | 6.6 |

**Choice.** Keep all three, and pick at start-up. AVX2 is about four times the portable speed and runs on almost any server.
IFMA is up to three times faster again, but takes primes of at most 50 bits, so compact with caps above about 2e8 uses AVX2.
Portable remains for other CPUs and `-tags purego`, and as the reference: tests hold the others to it at every width and at the
largest values. A standard update now costs a replica about 45 ms, and a compact one 8 ms where it cost 80.

Compact's Check is slower for each byte because both scalars of the fingerprint cover its one prime.

**Seeds** are expanded by the standard library's AES-CTR, straight into the packed form that the loops read, with no rejection
([SECURITY.md](../SECURITY.md) argues that). Sharing masks then made expansion a seventeenth of the data.

**Shrink stays portable.** It runs once a round, not once a bank: 81 ms for all of a standard aggregate and 35 ms for a compact
one, of which each of 30 nodes does a tenth. Merging pairs and sharing masks had already cut it from 151 and 88 ms. We did not
build a vector version to save a node 8 ms at most.
