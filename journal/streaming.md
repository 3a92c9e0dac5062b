# A large model at a bank

**Problem.** Every interface held the whole model as float32, and Python held it again. A trial at a billion parameters took 4.2 GB in the command.
A download that was killed at 60% began again, and sharded folders were refused.

Two promises stand in the way of simply streaming. The bank must know an update's digest before it sends any, to refuse values that went to another round.
And it gives out no value of a round until all of it has passed.

## The update

| option | verdict |
| --- | --- |
| One pass, with the checks before the claim | Not built. A bad update would use up one of the few encryptions that nodes take, and a retry needs the digest first, to find its stored ciphertext. |
| Copy it to an encrypted scratch file | Used for pipes only, since it costs 4 bytes of disk a value. |
| **Read it twice, by ranges** | Chosen. The first reading leaves a seeded 64-bit checksum for each ciphertext, and the second must match, or the spool is never sealed. |

The digest is the same as before, so a state folder still knows values that the last release sent. Go's slices take the same path.
Python serves ranges of a safetensors file that never exists, over the command's standard input. At 100 million parameters that took Python 0.47 CPU-seconds
from NumPy and 0.54 to 0.60 from PyTorch in bf16, beside the command's 4.3 to 4.9.

## The result

| option | verdict |
| --- | --- |
| Write into the caller's model, or a temporary output | Not built. The first gives values out early, and the second cannot serve Python. |
| Decrypt twice: to verify, and to deliver | Not built. It saves disk, but doubles the largest cost of a fetch. |
| **Decrypt once into a scratch file** | Chosen, above 67 million values. It has no name, and AES-GCM under a key in memory. It only appends, so mending a tie reuses no nonce. |

A download must not wait for decryption, or nodes could time the values. So shards used to pile up in memory. They now wait in a file, which also resumes a download
with no list and no sync: a shard is there if it has the manifest's hash. The file stays until the result is delivered.
distilgpt2, killed when it had reported 160.8 of 266.5 MB, resumed from 169.2 MB.

## Folders

Swapping two folders at once needs Linux, fails for a mount point, and must carry the user's other files over. So shards are staged inside the folder, and the index is set aside
while they are renamed. A kill in that moment leaves a folder that nothing loads, and the same fetch mends it.
Of 22 rewritings of a real index, 16 were read alike. The other 6 were not JSON, and were refused as that.

A survey cannot keep to headers: it needs values for the bound, for masks and for ties. With `--bound` it reads 16,384 values of most tensors.

## Wrong guesses

- The first measurement showed no gain in a fetch: 1,154 MB at 200 million. The command had not set the option, and every test passed without it. With it, 176 MB.
- PyTorch seemed twice as slow as the command, and its copies were blamed. Reading through DLPack changed nothing that could be seen (9.2 s, then 9.0). The machine was busy, and CPU time showed no such gap.
- The download was first deleted once it was verified, so that a kill while the output was written cost all of it.

## Measurements

`python benchmarks/interfaces/run.py --cores 8 --parameters 1e4 5e6 1e9`, once each, on an idle machine with 32 cores. One bank and three nodes shared one disk.
Memory is beyond the bank's own model. The command and PyTorch have bf16, and Go has float32.

| parameters | through | submit, s | MB | fetch, s | MB |
| --- | --- | --- | --- | --- | --- |
| 10,000 | Go | 0.088 | 6 | 0.028 | 8 |
| | command | 0.118 | 20 | 0.040 | 18 |
| | PyTorch | 0.130 | 20 | 0.053 | 21 |
| 5 million | Go | 0.286 | 33 | 0.069 | 56 |
| | command | 0.200 | 48 | 0.123 | 81 |
| | PyTorch | 0.226 | 49 | 0.135 | 85 |
| 1 billion | Go | 10.2 | **3,347** | 21.0 | **4,006** |
| | command | 10.1 | 272 | 30.0 | 494 |
| | PyTorch | 9.9 | 162 | 18.7 | 532 |

Go lets garbage grow as large as the caller's model, and each piece is a new buffer. Since that run, a large call collects after every 128 MB of garbage.
One run at a billion then took 236 MB for a submit, and 369 for a fetch. Reusing the buffers would be better, but needs to know when the transport is done with one.

The same run gave no figures for 51b61273: after the upload of a billion, its ledger did not answer `status`, three times out of three, and the script stopped.
These are for 200 million, once each, on two cores of a busy machine, with files in memory. Only the memory can be trusted.

| | submit, s | MB | fetch, s | MB |
| --- | --- | --- | --- | --- |
| command, 51b61273 | 6.5 | 954 | 4.1 | 1,257 |
| command, streamed | 4.2 | 170 | 4.5 | 176 |
| PyTorch, 51b61273 | 4.9 | 1,738 | 6.1 | 2,397 |
| PyTorch, streamed | 9.0 | 85 | 5.3 | 170 |

**Open.** A fetch of a billion on eight cores is no faster for each value than one of 200 million on two. It was not profiled. The disk is the first suspect:
a fetch writes the download, the scratch file and the last average, which is about 8 GB.
