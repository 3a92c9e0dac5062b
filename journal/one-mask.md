# One mask for a whole download

## The problem

The download is the whole added wait of a healthy round. In Harrowgate, 300 banks fetched 33.8 MB each from six two-core machines in 6.0 s. [We had put the limit at 2 s](where-the-time-goes.md), and so looked for waste in the order of the requests.

**That limit was wrong.** These are the samples of the same runs, for each half second of the download.

| | a node's MB/s | idle | taken by the host | the node's process | the generators' processes |
| --- | --: | --: | --: | --: | --: |
| six nodes, a2631b48 | 220 to 380 | 2 to 28% | 9 to 26% | 26 to 42% | 20% |
| six nodes, four times the bytes under way | 190 to 465 | 0 to 11% | 16 to 40% | 25 to 45% | 22% |
| 15 nodes and 10,000 banks | 230 to 520 | 1 to 29% | 5 to 44% | 21 to 40% | 27% |

Each node was at its full speed within the first half second, and all six ended within one second. The banks got 1.002 bytes for each that they needed. A flood of plain TCP leaves these machines as idle as that.
The old limit had counted only what plain TCP costs, and not the cipher, the time that the host takes for the packets, or that idle part. So six nodes serve about 1.9 GB/s, the generators are not the limit, and **only fewer bytes can help**.

## The options

A coefficient of a `standard` aggregate has 23 bits of body and 31 of mask.

| | bits | verdict |
| --- | --: | --- |
| Narrow both to the error that is observed | 51 | It gives up the bound, [as before](download-size.md#is-there-a-bit-left). |
| The low bits of the body, as in `compact` | 46 | It needs the last average, so it does nothing for a first round. It could still be added. |
| The low bits of the body and of the mask | 38 | Decryption works modulo any smaller power of two. But a bank cannot rebuild the mask's high bits, so no hash could tell it that a coefficient has wrapped. Unsafe. |
| Banks work the sum's mask out from the nonces | 23 | It changes the decryption, and the hash of the aggregate could no longer be checked. |
| **All the ciphertexts of an upload have the same masks** | 23 | Chosen. |

Every ciphertext [already has a secret key of its own](key-recovery.md), so each is a recipient of its own, and public-key encryption to many recipients may reuse its randomness. The sum of equal masks is equal again.
The two halves of a pair share a key, so they keep different masks. They now also have different public keys. With one, whoever learnt the two ephemeral keys could cancel it between the halves.
We first argued that an upload stays hidden even from somebody who knows those keys. A second model that read the argument found that this needs them to be invertible, which fails about once in 2^26. [The manual](../docs/cryptography.md#the-masks-of-standard) now has the usual argument, which that reader supplied.

Nothing else had to know. An upload is still 200 MB of ciphertexts that Lattigo decrypts, and nodes sum, store and hash them as before. **Half of an upload is now repeats of its two masks.** It could be 100 MB, but the brief fixes that size, and `compact` is for those who want less.

Only the transfer of a shard differs. A node compares the masks, and sends slices of the file that it has in memory. The bank puts the mask back and checks the same hash. We first meant to send it as the low part, with hashes of its own, which would have changed the manifest and the receiver.
If any bank's masks differ, as those of an update that an older program encrypted do, the shards go whole.

A bank tells a node the hash of the last mask that this node sent. So it gets one mask from each node, which adds 1.3% on six nodes. One for each of the 48 shards would have added 10%.

## What it gave

On six separate machines, 300 banks downloaded in **2.8 s**, where they had needed 6.1. That is one run of each, and the later commit has other changes to the uploads. The bytes fell to 0.43 and the time to 0.46, so the nodes are still the limit.
[harrowgate-download.toml](../workloads/harrowgate-download.toml) has that download in rounds of ten seconds.

On twelve nodes in three sites, a healthy round **still added 6.2 s, against a target of 5**, on noisier machines than the 5.6 s before. The nodes are no longer its limit, since about half of them sent under 130 MB/s.
Seven generators had ended their downloads within 3.7 s of the first manifest, and the eighth needed 6.4 s. All were 52 to 80% busy. So that figure is mostly one machine of the lab's, and needs a run with more generators.

Encryption needs five transforms for a pair in place of eight. In three alternating runs on one core of a busy machine, 5 million values took 338, 348 and 379 ms, from 515, 476 and 467.

Shards are now only 300 KB, so we tried asking for three at a time. On one machine the nodes' time for a round was 22.7 and 23.1 core-seconds with that, and 22.8 and 22.2 without. It was left out.

The low bits of the body would save a third of what is left. They would also let nodes learn whether a step was large, as they do in `compact`, and the targets no longer need them.
