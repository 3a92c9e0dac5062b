# A bank's time and memory

## The problem

A model of 100 million parameters took 1.7 GB and over 5 s to submit from Python. In a race with Flower's leanest server, the banks and not the nodes used two thirds of SealedSum's processor time.
The aims were 1.2 GB and 5 s each way on 2 cores, and 0.6 of Flower's time at 2.4 times its CPU. `benchmarks/large_model.py` and `make compare-flower` measure them.

## What the profile showed

Shares are of all processor time in the race before these changes, on a busy machine.

| cost | share | what was done |
| --- | --- | --- |
| the transform of each mask | 9% | Masks are now drawn already transformed. The specification must then name a transform, which it used to avoid, and the second bank needed 15 more lines. |
| Python, its pipes and its page faults | 16%, with the script's own work | The arrays' own memory is sent, and the average is read straight into its final block, through a pipe of 1 MB. |
| page faults in the command | 5.5% | The model's vector asks for huge pages, and a fetch has one scratch for each core. |
| turning floats into bytes and back | 2.6% | The command reads and writes the vector's memory. |
| the spool's writes and reads | 3.1%, much of it waiting for the file's lock | It is written 256 kB at a time. |
| the tag of the plaintext | 1.3% | It is an HMAC of a BLAKE3 hash. |
| the warning about small steps | 0.7% | It stops once the rest of the values cannot change its answer. |

The sum of the keys is made on all cores, and beside the download. With a large model the command collects garbage early, and gives the ciphertext's memory back before it writes the average.

What is left is flat. The inverse transform, which is Lattigo's, is 9% with its products another 2%. Rebuilding from low bits saves a bank no processor time, and costs it about 5% of the race.

## What did not pay, and wrong guesses

- We expected process starts to matter. Opening the kit and the handshakes are each under 1%, so each call is still one process.
- Collecting garbage at 15% of the heap for every model made a transfer of 5 million parameters cost 13 to 21% more. It is now done only for models of over 48 MB.
- Holding the command to two cores cut its processor time by a fifth, and made a lone bank's fetch twice as slow. That would suit only a race in which banks share a machine.
- Packing two narrow values in one step gained nothing, and halved the speed for wide ones. Unpacking two with one load was kept.
- Giving each tensor of an average its own array left hundreds of MB in the allocator after they were dropped. They now share one block.
- The whole heap can be given huge pages, by advising a large vector and dropping it. That cut the page faults by four fifths, but saved only about 3% of the time and 4% of the CPU,
  with ranges that overlap. It leans on how Go reuses memory, so it was not kept.
- Sending an upload of up to 32 MB from memory (8d40366) should have saved 5% by the profile. The banks' CPU went from 7.75 to 7.71 s, so it was removed. The runs at 5efcca9 have it.
- Packing and unpacking with AVX-512 (23fdb6f), and taking steps out of three loops over the values (d68798d), saved 3% together, with ranges that overlap. The loops alone saved nothing.
  That does not pay for more assembly, so both were removed. [Their runs](#vector-packing-and-tighter-loops) are below.
- We thought of racing with the least weights that `deal` gives, a quarter of the cap. The race's weights would have had to move into that range, after the aims had been set with the old ones.
  So the race is as it was, and least weights stay a column of their own.
- Profiling many rounds in a row showed that [nodes throttled an honest bank](admission.md#meters) after a dozen quick rounds. A race of five rounds would never have shown it.

## Every run

These were timed alternately on 14 cores of an idle AMD EPYC virtual machine. A race has five rounds, and each cell has one figure for each of three runs.

| the race | round, s | nodes' or server's CPU, s | banks' CPU, s | time against Flower | CPU against Flower |
| --- | --- | --- | --- | --- | --- |
| 69fb31e | 1.57, 1.42, 1.40 | 5.16, 4.97, 5.29 | 13.13, 10.58, 10.19 | 0.66, 0.83, 0.87 | 2.91, 3.43, 3.78 |
| Flower beside it | 2.39, 1.71, 1.62 | 2.44, 1.77, 1.69 | 3.84, 2.77, 2.40 | | |
| 65114a8 | 1.26, 1.17, 1.15 | 4.73, 4.38, 4.64 | 8.35, 7.75, 7.34 | 0.74, 0.66, 0.62 | 2.94, 2.63, 2.50 |
| Flower beside it | 1.70, 1.76, 1.85 | 1.73, 1.84, 1.98 | 2.71, 2.77, 2.81 | | |
| 69fb31e, a second time | 1.62, 1.42, 1.46 | 5.38, 5.27, 5.10 | 13.39, 10.77, 10.75 | | |
| 5efcca9 | 1.11, 1.15, 1.20 | 4.33, 4.27, 4.58 | 7.94, 7.34, 7.71 | 0.44, 0.68, 0.70 | 1.90, 2.62, 2.73 |
| with least weights | 1.04, 1.00, 0.97 | 3.78, 3.59, 3.72 | 7.56, 7.09, 7.08 | 0.41, 0.60, 0.57 | 1.76, 2.41, 2.40 |
| with a heap of huge pages | 1.12, 1.12, 1.14 | 4.53, 4.57, 4.36 | 7.49, 7.17, 7.10 | 0.44, 0.67, 0.67 | 1.86, 2.65, 2.55 |
| with fresh values | 1.25, 1.18, 1.18 | 4.74, 4.22, 4.40 | 8.53, 7.84, 8.26 | | |
| Flower beside those, on steps | 2.54, 1.68, 1.71 | 2.49, 1.72, 1.77 | 3.97, 2.71, 2.73 | | |

Flower's first run on each fresh machine was slow, which flatters the first ratios. **The race's aims are missed**, at 0.67 and 2.7 by the medians, unless the federation has least weights.
A round keeps 10 of the 14 cores busy, so its time follows its CPU. The banks' part fell by 30%, and the nodes' by about a sixth. What remains at a bank is two inverse transforms, the keystreams, and about ten
passes over the values in portable Go.

| 100 million parameters, 2 cores | 69fb31e, s | MB | 65114a8, s | MB |
| --- | --- | --- | --- | --- |
| first submit | 5.29, 5.24, 5.07 | 1,673, 1,672, 1,667 | 2.77, 2.91, 2.69 | 1,003, 1,007, 994 |
| first fetch | 3.67, 3.92, 3.56 | 1,234, 1,241, 1,239 | 2.41, 2.24, 2.09 | 860, 856, 859 |
| second submit | 5.35, 5.28, 5.34 | 1,665, 1,666, 1,662 | 2.85, 2.83, 3.02 | 987, 997, 999 |
| second fetch, now of low bits | 3.71, 3.61, 3.39 | 1,573, 1,370, 1,573 | 2.43, 2.33, 2.56 | 1,104, 1,090, 1,097 |

Memory is the most that Python and the command had resident at one moment, so it is less than the sum of their peaks. It includes the update during a submit, and the average during a fetch.
**A caller that also keeps its update while it fetches needs 1.26 GB** (`--keep-model`), because three copies of the model exist as the command writes the last of its own.

### Vector packing and tighter loops

These are five runs of each, timed alternately after one that is not counted. In the last, Flower was quicker too, so the machine had changed.

| the race | round, s | median | CPU of nodes and banks, s | median |
| --- | --- | --- | --- | --- |
| cae3117 | 1.17, 1.14, 1.18, 1.19, 1.15 | 1.17 | 12.5, 12.2, 12.8, 12.6, 11.7 | 12.5 |
| with tighter loops | 1.12, 1.20, 1.19, 1.23, 1.20 | 1.20 | 12.2, 13.1, 12.6, 12.9, 12.4 | 12.6 |
| with those and vector packing | 1.15, 1.14, 1.15, 1.17, 0.95 | 1.15 | 12.0, 12.1, 12.2, 12.5, 9.6 | 12.1 |
| Flower | 1.72, 1.70, 1.71, 1.71, 1.49 | 1.71 | 4.4, 4.4, 4.4, 4.4, 3.9 | 4.4 |

The aims needed 12 to 15% less. In a profile with both changes, on a busy machine, the largest costs were the kernel's handing out fresh pages, at 13%, and Lattigo's inverse transform, at 9%.
No function of our own had 2%.

### The runs for the release

These are of c6aaf54, timed in turn. A race of two rounds came first and is not counted, since Flower's first run on a fresh machine is slow.

| the race | round, s | nodes' or server's CPU, s | banks' CPU, s | time against Flower | CPU against Flower |
| --- | --- | --- | --- | --- | --- |
| SealedSum | 1.02, 1.17, 1.27 | 3.94, 3.98, 4.41 | 7.28, 7.51, 8.22 | 0.52, 0.68, 0.68 | 2.03, 2.58, 2.55 |
| with least weights | 0.91, 1.00, 1.04 | 3.35, 3.77, 3.57 | 6.93, 6.90, 7.18 | 0.47, 0.58, 0.56 | 1.86, 2.39, 2.17 |
| with fresh values | 1.21, 1.25, 1.31 | 4.57, 4.40, 4.37 | 8.78, 8.21, 8.61 | 0.62, 0.73, 0.70 | 2.41, 2.83, 2.62 |
| Flower, on steps | 1.95, 1.72, 1.86 | 2.02, 1.82, 2.02 | 3.51, 2.64, 2.94 | | |

The medians give 0.63 of the time and 2.3 times the CPU. **We still count both aims as missed**, since two runs of three miss them, and most of the gain is that Flower was slower than before.

| 100 million parameters, 2 cores | s | MB | with `--keep-model`, s | MB |
| --- | --- | --- | --- | --- |
| first submit | 2.88, 3.10, 3.00 | 1,004, 992, 988 | 2.74, 2.70, 3.28 | 988, 999, 995 |
| first fetch | 2.06, 2.63, 2.08 | 859, 859, 858 | 2.18, 2.31, 2.56 | 1,259, 1,258, 1,259 |
| second submit | 2.65, 3.08, 2.86 | 1,007, 1,010, 992 | 2.68, 2.69, 3.09 | 999, 1,000, 1,003 |
| second fetch, of low bits | 2.50, 2.60, 2.65 | 859, 857, 857 | 4.13, 2.32, 2.90 | 1,260, 1,257, 1,262 |

One trial of these commands at 407cd81, on a machine whose host was busy, was slower for everybody. A round took 1.43 s and 16.0 s of CPU against Flower's 2.78 and 7.7 s, and the slowest call of the large model 3.7 s.
In [the race against FLARE](../docs/flare-comparison.md) that trial had 58.5 s, against 2.23 and 23.4 s.
