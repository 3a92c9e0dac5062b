# A billion parameters against FLARE, and through each interface

**Problem.** A round of a billion parameters at two banks should take half the time of FLARE's unencrypted FedAvg, and a quarter of its server's memory. The two had never been raced.

## The race

`benchmarks/flare/large.py --parameters 1e9` gives each bank a PyTorch model in bfloat16, moves it anew in each round, and checks a sample of each average against float64.
The clock runs from the moment that both banks have trained until both have loaded the average. The machine was an idle 32-core AMD EPYC with one disk, which takes about 0.5 GB/s.

FLARE 2.9.0 ran in its simulator, with a process for the server and for each site, and streamed its tensors. It had no TLS, polled every 0.05 s, and stored only its average.
SealedSum ran three nodes at a tolerance of 1e-3. They and both banks shared the one disk.

| system | each round, s | servers' memory, GB | written a round, GB |
| --- | --- | --- | --- |
| FLARE, default chunks | 37.8, 39.5, 25.4 | 22.2 | 2 |
| FLARE, chunks of 8 and 64 MB (`flare-quick`) | 19.7, 19.8, 17.9 | 19.1 | 2 |
| FLARE, tensors offloaded to disk (`flare-lean`) | 21.5, 20.6, 20.3 | 13.6 | 2 |
| whole weights, at first | two rounds did not end in 170 s, with the setting up | | over 40 |
| differences, at first | 80.6, and the second did not end in the time allowed | | |
| whole weights, at first, with every file in memory | 38.0, 41.8 | 3.8, and 1.3 at the largest node | |
| **differences, now** | **35.5**, the only round | **1.5**, and 0.54 at the largest | |
| differences, now, with every file in memory | 27.7, 24.3, 19.8 | | |

The last two rows are from another such machine, after work on the nodes, the client and Python, and FLARE was not run again there. The very last ran out of time before its averages were checked.
Of the 35.5 s, 12.5 went to the submit, and 23 passed from the receipt until the model had the average.

**The target for memory is met, at a ninth of FLARE's. The race is lost on time, and on one such disk it cannot be won.** Two copies of two updates, each bank's stored ciphertext and three copies of the result are 18 GB at 16 bits a value, which takes this disk 36 s once its short burst of 2 GB/s is spent.
FLARE keeps no update, and loses the round if its server dies. With a disk for each party the nodes would write about 5 GB each, but that was not run.

## Each interface

One bank and three nodes, with every file in memory, on a machine that had one to three times as much work as cores. So only large gaps in time mean anything.
Each cell is the seconds for a submit and a fetch together, and then the most memory beyond the model, with the command's.
The first three rows are from `benchmarks/interfaces/run.py`. The last two are from `benchmarks/training/exchange.py`, with differences at a billion.

| through | 10,000 | 5 million | 1 billion |
| --- | --- | --- | --- |
| Go | 0.06 s, 5 MB | 0.44 s, 47 MB | 40 s, 0.42 GB |
| the command | 0.12 s, 20 MB | 0.35 s, 65 MB | 27 s, 0.50 GB |
| PyTorch's tensors | 0.16 s, 23 MB | 0.47 s, 66 MB | 32 s, 0.45 GB |
| `SharedBase` | 0.19 s, 70 MB | 1.4 s, 220 MB | 52 s, 0.44 GB |
| the Trainer's callback | 0.26 s, 30 MB | 1.1 s, 180 MB | 53 s, 0.41 GB |

Every interface is within 1 GB. The worst gap in time was that of the training loops, which keep copies of the base. The column for 5 million is from before the last of these changes.
Old and new ran alternately, three times each.

| change | measured on | before | after |
| --- | --- | --- | --- |
| round bfloat16 in NumPy, since PyTorch woke all its threads for each block; measure the moves in one pass | Python's core-seconds at 100 million | 7.8, 7.8, 7.4 | 4.3, 4.4, 4.4 |
| write each block from a second thread | those of its main thread | 3.4, 3.5, 3.5 | 2.9, 2.6, 3.4 |
| both together | seconds for that exchange | 7.6, 8.6, 8.1 | 7.3, 6.3, 7.8 |
| encrypt the last update in Python instead of piping it, and load by small blocks | seconds at 5 million | 0.71, 0.72, 0.67 | 0.56, 0.46, 0.56 |

`fetch(into=...)` now asks the command for the model's own type, with `--dtype`, and reads the pipe straight into its memory. Python then takes 0.3 core-seconds of a fetch of 300 million.

**What failed.** Blocks four times as large gained nothing: 3.0 and 3.5 core-seconds, against 3.2 and 2.9. The interpreter was not the cost. A third of the time went to the kernel, for writing three float32 copies.
Making the update's copy serve as the last update would save one of them, but needs a file that gets its name later, which only Linux has. It was not built.
