# Whole weights in vector code

**Problem.** [Differences](narrow-ring.md) had vector code, and whole weights did not. `benchmarks/kinds.py` showed the gap. For each core-second, a `submit` of differences took 44 million values,
`compact` 22 and `standard` 2. Key holders and exact sums use `compact`'s code. Lattigo's scalar transform and products were about 30% of a `compact` call, and some ten short loops another 30%.

**Choice.** Package `wide` has the transform and those loops in AVX-512 and AVX2. Other processors keep Lattigo's transform and plain Go. No format changed, and tests compare the bits of all three.

- It has Pease's form, as the narrow ring does, so one loop is every stage and one table serves any prime.
- No vector unit gives the high word of a 64-bit product. Shoup's quotient is made from three half products with no carries, so it may be short by three. Words then stay below eight times the prime, which just fits at 61 bits.
- IFMA would do for `standard`'s 40-bit primes only, so it was not built.

Milliseconds for 5 million values, from `BenchmarkUpdate`, on one core of a busy AMD EPYC. Each is one run of two passes, and AVX-512 was run twice.

| | `compact`, encrypt | decrypt | `standard`, encrypt | decrypt |
| --- | --- | --- | --- | --- |
| before | 156 | 104 | 1,535 | 327 |
| with no vector code | 146 | 87 | 1,576 | 315 |
| AVX2 | 103 | 61 | 903 | 209 |
| AVX-512 | 47, 56 | 31, 32 | 593, 526 | 133, 141 |

**The roofline of `compact` is now AES.** A value takes 32 bytes of keystream, and Go's counter mode gives 6 GB/s, so that is 27 of the 47 ms. `standard`'s profile is flat: Lattigo's slot encoding is its largest part, at 8% of a `submit`.

Whole commands gain less. These are core-seconds from `benchmarks/kinds.py`, alternately on two cores of an idle EPYC with only AVX2. The later commit also has other changes, such as packing in AVX2.

| | `submit`, d0c6d655 | bf87abc8 | `fetch`, d0c6d655 | bf87abc8 |
| --- | --- | --- | --- | --- |
| `compact`, 100 million | 4.49, 4.26, 4.27 | 2.99, 3.16, 2.87 | 3.31, 3.44, 3.42 | 2.40, 2.51, 2.41 |
| its next round, whose low bits all miss | 4.00, 4.54, 4.39 | 2.97, 3.35, 2.91 | 6.76, 7.65, 7.55 | 4.95, 4.73, 4.80 |
| `standard`, 5 million | 2.32, 2.16, 2.17 | 1.73, 1.60, 1.59 | 0.47, 0.51, 0.51 | 0.51, 0.53, 0.40 |
| key holders, 5 million | 0.31, 0.34, 0.32 | 0.26, 0.22, 0.25 | 0.23, 0.29, 0.28 | 0.21, 0.23, 0.19 |
| exact sums, 5 million | 0.48, 0.41, 0.46 | 0.38, 0.45, 0.33 | 0.30, 0.30, 0.29 | 0.22, 0.28, 0.22 |

## Wrong guesses

- [Vector packing](bank-speed.md) had once been removed for gaining 3%. It was hidden behind the transform.
- We first wrote only AVX-512. Whole commands on another EPYC host then gained nothing, and a `submit` lost up to a tenth. Such hosts turned out to have only AVX2.
- BLAKE3's output as the source of noise gave 3.5 GB/s, or 7.4 through its inner functions, against 6.0 to 6.5 for AES. It was not worth a second generator.
  AES in VAES should be several times quicker, but Go has none, and we write no primitive.
