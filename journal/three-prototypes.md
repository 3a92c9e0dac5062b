# Our own cipher, added pairs and lazy writing

## The problem

At c092c165 a node spent about five times the roofline on a byte. Three prototypes each took a large part of that away, and none is in the product.
This page keeps their figures, and the reasons.

Each patch applies to c092c165, and the variable `TRIAL` switches it on. **They are for timing only.** Every counted run passed the workload's checks of its sums, but no fault was tried against them, except one kill with the cipher.
Three nodes of two cores each and the generator shared six cores of a busy virtual Xeon with AVX-512. The workloads are single rounds of `node-standard` with 16 banks, and of `node-compact` with 200. Ratios compare the medians of alternating runs.

## Records of our own, with a wider cipher

[The patch](trials/own-cipher.patch) keeps Go's handshake and the wire, and then has a node open and seal the records itself. `TRIAL=records` opens each straight into the piece's buffer, and `TRIAL=vaes` also uses AES-GCM on 512-bit registers.

| | core-seconds for a GB | ratio |
| --- | --- | --: |
| `standard` at c092c165 | 9.6, 9.0, 8.7, 9.0, 9.1, 9.1 | |
| `records` | 9.0, 7.9, 8.2 | 0.91 |
| `vaes` | 7.3, 6.1, 6.4 | 0.71 |
| `compact` at c092c165 | 9.2, 8.9, 8.8 | |
| `vaes` | 7.7, 7.3, 7.3 | 0.82 |

One pass of Go's cipher took 0.26 core-seconds for a GB, and one of ours 0.12.

**Why not.** Nobody has reviewed that assembly, it takes its keys out of `crypto/tls` by reflection, and it cannot update them. A mistake there would expose every upload to any bank on the path, since all banks have the key.

We looked for the same gain in other people's code:

- Go 1.26's AES-GCM for amd64 has no VAES instruction. `crypto/tls` takes no other cipher and does not give out its traffic keys, so a library could not be put under it either. A later Go with a wider cipher will give the gain with no change here.
- The kernel's TLS is missing on every machine that we have: `tcp_available_ulp` does not list it. It would also need the keys. We could not have tested it.
- OpenSSL or BoringSSL would need cgo, and the programs are static and reproducible without it.

## Added pairs

A node keeps only A + B·X^(N/2) of each pair of ciphertexts. With [this patch](trials/added-pairs.patch) and `TRIAL=pair`, the bank works that out itself. The sum and its noise are the same, and an update has 100 MB in place of 200.

| | core-seconds for a GB that is sent | ratio for a bank |
| --- | --- | --: |
| `pair` | 9.8, 9.5, 9.5 | 0.53 |
| with the wider cipher, and sums as third copies | 5.9, 5.4, 6.0, against 5.0, 4.8, 4.7 without pairs | 0.33, against 0.53 |

**Why not.** `standard` is the consortium's brief to the letter, and that says 200 MB. A federation that wants fewer bytes has `compact`, with 13 MB.

## Lazy writing

With [this patch](trials/lazy-writing.patch) and `TRIAL=sums=1000,lazy`, a piece is written only if it cannot wait in memory for the sum that saves it. `disk=125` holds each store to 125 MB/s, as a cheap cloud disk does.

| MB/s of `compact` that one such node takes | |
| --- | --- |
| c092c165 | 37, 37 |
| the other prototypes: the cipher, six shards, sums as third copies and a paced ledger | 45, 41 |
| those, and `lazy` | 92, 95 |

It saves little processor time. It does not recover from a crash, and its first version stalled a round.

**Why not.** The first promise is that every chunk is durable on two replicas before its receipt. Here it would be durable only inside a sum, as in [an earlier trial](durable-sums.md).
