# Keep the common base in the client, and a pinned snapshot at the nodes

**Problem.** A round of [differences](differences-format.md) has only a step. Every bank must add it to the same base, or their models part without anybody noticing.
And the cluster no longer holds the model, so a new bank, and a restore, have nothing to start from.

## One rule

A round's result is its step, taken from the state whose tag more than half of its banks signed. A bank that lacks that state tries, in turn: its own under an earlier key, the nodes' snapshot,
and working out the round before by this same rule. That one path is joining, catching up, the repair of a wrong or rotten state, and going on after a restore.

| case | options | choice |
| --- | --- | --- |
| a bank's tag differs | import a file from another bank; work it out again from the state before | the second: it needs no other bank, and costs one round's download |
| no tag has a majority | all stop; take the commonest; each works the base out again | the last. With two banks, one flipped bit would stop the model for good, or let one bank choose the base. Only weights that banks gave themselves cannot be worked out, and then all refuse |
| a sum does not decrypt | stop; a step of zero | zero, or one bad upload would end the model. `fetch` still refuses that round |
| a late move | keep it, and add it to the next; send it alone | alone, as with whole weights. The sum of two could break the bound. It signs the latest base's tag, so it is not named |
| who sends the snapshot | every bank; one bank; a few, by lot | four, or eight once it is overdue. The node hands out chunks, so they share the work. The lot is the tag, so no bank that never fetches can block it |
| where it is recorded | the ledger; nowhere | nowhere. The manifest pins it, and banks replace a lost one, so `rules` did not change |
| the first base after `model add` | each bank is given the file; the operator gives it to the nodes | each bank. The operator's copy was plain, which was a leak, and is now given only by a trial cluster, which can seal it |

## The file

A cell is one ciphertext's values, so each is stepped as it is decrypted, in any order, and nothing is held whole. It is sealed with AES-GCM, under a key for that round and a nonce that is a keyed hash of its values.
So equal states have equal bytes, and reading needs no hash. The index has a hash of each 2 MiB, which a node checks with no key. The tag is the index's hash.

The tag after 1,000 Nesterov steps is the same with `GOAMD64=v1` and `v3`, which fuses products and sums as arm64 does. No arm64 was run.

## What it costs

One bank, 100 million parameters, four cores of a machine with a load of about 70, and every file in memory. Three runs of three rounds, with new moves in each. The last 100,000 values of each result were checked.

| command | core-seconds | million values for each | peak memory |
| --- | --- | --- | --- |
| the first `submit`, which downloads the initial weights | 4.9 to 6.2 | 16 to 20 | 115 MB |
| a later `submit` | 2.2 to 2.7 | 38 to 45 | 114 MB |
| `fetch` | 2.7 to 3.1 | 32 to 37 | 216 MB |

That misses the aim of 50 million. No idle machine was measured, and nothing above 200 million parameters, where the peaks were 167 and 243 MB.
Over half of a fetch is in the kernel. In `BenchmarkStep`, 50% is reading and writing the file, 20% AES-GCM, 14% hashing and 9% the additions, so faster arithmetic would gain little.

## Closer to the roofline

| for each value | bytes | ns, estimated from profiles |
| --- | --- | --- |
| `submit`: keystream; AES-GCM for the base twice, and TLS | 28; 10 | 4.6; 3 |
| reading the update and the base twice, and the spool; hashes; the ring | 18; 18 | 2.5; 2.2; 2.5 |
| `fetch`: AES-GCM for the base three times, and TLS; hashes; the ring | 14; 14 | 4; 2.5; 2 |
| reading; writing the download, the base and the output | 10; 10 | 1.3; 2 to 16 |

So a `submit` cannot pass about 65 million a core-second, nor a `fetch` 85, while the base is sealed and an update is checked before it is sent.
A write costs the higher figure where a virtual machine must first get each page from its host. At a billion, the disk is the limit: it took about 0.5 GB/s, and a fetch synced 6 to 8 GB.

| change | effect |
| --- | --- |
| Gather each 2 MiB in memory, and hash it there | No reading back, and one write for 130 |
| **Do not sync a step** | 4 GB less to wait for at a billion. A state that a power cut tears fails its AES-GCM, and is made again from the one before, which is synced before any older one is deleted. A state in which a cell was written twice, as for tied weights, is still synced: its first content would pass |
| Begin the writeback of spools and outputs early, and free large files in the background | Deleting the download had taken 0.4 s of a fetch of 400 million |
| Steps, packing and 16-bit types in vector code | About 6% of a fetch of float32, by the profile |
| Check the nonces of the initial weights, instead of sealing them again | A first `submit` writes the base once, not twice |
| Give a snapshot over two requests at once | A fetch that gives one of 100 million: 2.58, 2.90, 2.54 s, then 1.69, 2.00, 1.55, with files in memory |

Only the last was timed alone. These are all together, from `benchmarks/kinds.py --parameters 1e8`, alternately on two cores of an idle AMD EPYC without AVX-512.
Each pair of columns is one sitting.

| core-seconds; the aim is 2.0 | d0c6d655 | 53daec9d | d0c6d655 | bf87abc8 |
| --- | --- | --- | --- | --- |
| the first `submit` | 5.97, 4.38, 4.39 | 3.92, 3.97, 4.68 | 5.49, 4.52, 4.53 | 3.88, 4.17, 3.93 |
| a later `submit` | 3.00, 2.28, 2.20 | 2.41, 2.44, 2.61 | 3.11, 2.33, 2.39 | 2.40, 2.47, 2.15 |
| the first `fetch` | 5.70, 2.84, 2.71 | 2.55, 2.01, 2.28 | 5.81, 2.95, 2.75 | 2.01, 2.62, 2.04 |
| a later `fetch` | 5.00, 2.51, 2.58 | 2.13, 2.16, 2.18 | 5.71, 2.92, 2.95 | 2.02, 2.15, 2.18 |

**Both still miss the aim there, and a later `submit` gained nothing.** Each sitting's first run was on a fresh machine, which flatters the new code.
On a busy machine with AVX-512, two later rounds took 1.71 and 1.86 to submit, and 3.15 and 2.99 to fetch.
One run of a billion in bfloat16, on eight cores, took 17.5 and 10.5 s to submit and 16.2 and 13.8 s to fetch, in at most 370 MB.

These were not kept.

- [Sharing each shard among all the cores](trials/shard-on-all-cores.patch). At a billion, the one thread that may write to the file was already busy 90% of the time. The one comparison was slower, on a machine too busy to tell. It may pay beyond 3 billion, where few shards fit in memory.
- Delivering the result while the snapshot is still being given. It seemed to gain a second, but by reading, the call's end then cancels the giving.

## Wrong guesses

- A bank with no state for a round that a restore had lost measured its move from the latest round, and signed the round that its caller had named. A node that called the named round lost could so have its step counted twice.
  The claim now signs the round that the move is measured from.
- Nodes that did not answer counted as having no initial weights, so a bank that submitted just after `model add` could be refused for good. It now waits.
- A node that had an operator's initial weights asked for no snapshot, even if no digest let banks use them.
- Keeping the old value when a weight lands on exactly zero would lose a whole step. It becomes 2^-100.
- Stopping every tensor named like a variance at zero would freeze a `log_var` that starts there. Only running statistics and declared buffers are stopped.

## What it lacks

- A newcomer downloads the snapshot and then the rounds since: up to half of `retain_rounds`, and more if a snapshot is overdue. A snapshot in every round would cost two updates' bytes each time.
- A snapshot's download does not resume in a later call.
- Moves are never clipped.
