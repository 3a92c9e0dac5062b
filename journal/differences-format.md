# The format of differences

## The problem

Banks encrypted whole weights under one bound. A pretrained model needs a large bound, an upload took 26 to 42 bits a value, and noise made untrained values drift.
A move from a common base is small, so it can have a narrow prime. [narrow-ring](narrow-ring.md) has the ring and the noise. This entry has the plan and the flags.

The step bound is fixed and public. An earlier simulation had tried bounds that follow the last average, and they wrecked training, since banks' moves cancel in it.

## Where flags sit

| option | cost | verdict |
| --- | --- | --- |
| after all the parameters | the fewest slots | No range can be decided until the whole model has been downloaded. |
| in each ciphertext, as many as it needs | nearly as few | Every ciphertext starts at another offset, which each caller must look up. |
| **in each ciphertext, as many as the fullest needs** | 0.8% at 16 bits, 1.7% at 8, 2.7% for Harrowgate, with the check slots | Chosen. A ciphertext stands alone, as it always has. |

A run of tiny tensors makes every ciphertext pay for its flags, up to a quarter of the slots. Beyond that, blocks share flags.

## Pruned zeros and short rows

A flag for each block leaves noise in the zeros of a pruned row, and in an unused embedding row of 16 values. These options were reasoned through, and only the last was built.

| option | what goes wrong |
| --- | --- |
| take every step within the noise for zero | A light bank that trains alone is lost, as in bug 228. |
| do that only where the base is zero | LoRA's B starts at zero, and small steps would leave it there. |
| a second flag, raised by moving any zero | One trained zero lets noise into the pruned ones beside it. |
| **a flag is raised only by moving all that it stands for** | A step within the noise is lost where every bank left a neighbour alone. |

Under the last rule nothing unmoved ever gets noise, whatever the layout. But a true step of up to twice the noise limit may be taken for zero, so it needs `half_error`, which is a bit.
For four or eight banks at 16 bits that bit is spare. A missed flag then breaks no promise either, so a flag takes one slot instead of six.
A plan without that room raises a flag on any move, and refuses a bank that would leave zeros to drift. The planner pays the bit whenever the first base has a zero.

Measured on real ciphertexts: a bank with 1% of the weight moved rows and fresh zeros by a step below the noise, and the mean step came out within 25% of it, which is what the test asks. No untrained value changed.

## Limits

Banks must read flags alike. The limit is not stored in the plan, but worked out in whole numbers for each round's number of banks. Four banks under a key for 100 thus get a limit of 2.5 steps, not 28.

`compact` lets a sum's least weight grow as the root of its banks. With few banks the certain bound, which grows in proportion, is the tighter one: 1.5 steps for three banks, against 4.7.
So this kind asks for weight in proportion, which every roster meets if its lightest quorum does.

## Harrowgate misses 13 MB

Its upload is **13.48 MB**, at 21 bits, against 15.6 MB for whole weights at the same tolerance. Its download is 12.2 MB, against 10.0 MB before low bits.

The caps add up to 26.5 times the lightest quorum. At 20 bits and a step bound of 1/2, an error of 1e-3 is 39.6 steps. The planner's bound on the roundings of 240 banks is 42. A tighter one cannot help, as their exact
distribution (Irwin and Hall's, summed in rationals) shows. The promise is 2^-40 a round.

| left for the roundings | steps | chance that some value of a round errs by more |
| --- | --- | --- |
| everything | 39.6 | 2^-39.7 |
| less the download's rounding at 20 bits | 39.1 | 2^-38.2 |
| less the planner's 5% of slack too | 37.1 | 2^-32.2 |

Nor can fewer flags: 21 bits with none take 13.13 MB. With `step_bound = 0.4`, 20 bits keep the promise, and the upload is 12.84 MB.
Two other ways were reasoned through, and not built. A prime of just over 20 bits would do, but every kernel on the nodes takes whole bits. Rounding eight values together, to the lattice E8, would have 7% less noise, and need a new analysis.
With no room to spare the download would grow from 19 bits to 20, so a bank would move as many bytes as it does now, and more of them after the close.

`workloads/harrowgate-differences.toml` was run with a fifth of its parameters, and its stragglers' links slowed to match, on three cores of a busy machine. All six rounds had their 290 banks and passed every check,
with a node killed in three. The worst error was 3.7e-5. It has not been run at full size: the sizes above are the plan's.

## In the simulation

Add 10,000,000,000 to a seed, and it plays differences. 300 plain seeds, 12 with runs of pieces, 40 with key holders and 480 with a liar found no violation. Ten more, on later code, found [bug 274](bugs/274-a-duplicate-that-nobody-checked.md).
Only the liars' banks keep a base. They restart and lose their state, but do not crash between two writes.

## Whole commands miss 50 million a core-second

100 million parameters, three banks, files in memory, on four cores of a machine at twice its capacity. The figures are processor seconds, the kernel's included. The target is 2.0.

| | AVX2 | with AVX-512, and moves in vector code |
| --- | --- | --- |
| the first `submit`, which also downloads and seals the base | 5.8 to 6.9 | 5.4 to 5.8 |
| a later `submit` | 2.1 to 2.8 | 2.3 to 2.4, where AVX2 took 2.3 to 2.6 in turn with it |
| `fetch` | 2.7 to 3.9 | 2.6 to 3.7 |

The ring is no longer the bottleneck: its transform is under 3% of either. Over half of a `fetch` is the kernel, which takes in 400 MB of base and 400 MB of output. A `submit` reads and unseals the base twice.
