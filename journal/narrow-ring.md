# A 30-bit ring for differences

## The problem

An upload of differences takes 8 to 16 bits a value, but `compact` computes it modulo a prime of 61 bits, one 64-bit word at a time.
That encrypts 29 to 37 million values a second, whatever the width. A whole `submit` should reach 50 million.
This kind has no old data, so it can have a ring of its own.

## The scheme

It is `compact` ([one-time keys](one-time-keys.md)) with one number changed.

| | `compact` | differences |
| --- | --- | --- |
| ring | Z_q[X]/(X^4096 + 1) | the same |
| q | 2^61 − 2^21 + 1 | **2^30 − 2^18 + 1**, which is also 1 modulo 8,192 |
| an upload's key | uniform, used once | the same |
| masks | public, uniform, one for each round and ciphertext | the same |
| noise | 192 coins, deviation 6.93 | the same |
| uniform numbers | 61 bits, reduced | 30 bits, **rejected** if not below q, since reducing would be biased by 2^-12 |
| upload | rounded to a prime p of 21 to 56 bits | 8 to 28 bits |
| the key's part of a decryption | rounded to the download's width and 8 bits | rounded to **25 bits**; a download has at most 23 |
| checks on a holder's share | 2 | **5** |

## Security

An upload is a rounding of ring-LWE samples, and rounding is public, so it can only hide more. No credit is taken for it.

- **Against nodes.** The HE security guidelines allow 106 bits of modulus at degree 4,096 for 128 bits, with a ternary secret and a deviation
  of 3.2. This has 30 bits, a uniform secret and 6.93. The noise is 2^31 times larger beside the modulus than in `compact`.
- **Against whoever knows the sum of the keys**, as every bank does. With two honest uploads it learns at most the sum of their noises, which leaves each a
  deviation of 6.93/√2 = 4.9. The reduction that `compact` cites halves it, to 3.46. Both are above 3.2.
- **Many samples.** One key covers up to 2^35 values. That does not help a lattice attack, which is best with about two for each dimension.
  Arora-Ge needs about 4096^193/193! samples, and BKW at least q^b with b in the hundreds.
- **Against whoever sees a download and its exact plaintext.** That gives the key's part, which is the mask times the key sum rounded from 30 bits to 25.
  It is learning with rounding, with an error that is uniform over 32 values: a deviation of 9.2. `compact`'s rule, the width and 8 bits, would **not** do here:
  from 22 bits on it would give the product exactly, one known ciphertext would give the key sum, and that the rest of the round's average.
- **Flags** are messages like any other, uniform modulo q.

The primal attack, by the usual estimate (the least block size β with `σ√β ≤ δ^(2β−d) · q^(m/d)`, for the best number of samples `m`), costs 0.292β bits in core-SVP.
These are derived from that formula; the lattice estimator was not run.

| modulus | deviation | β | bits |
| --- | --- | --- | --- |
| 106 bits | 3.2: the guidelines' limit, for comparison | 350 | 102 |
| 61 bits | 4.9: `compact`, key sum known | 784 | 229 |
| 30 bits | 6.93: nodes | 2,081 | 608 |
| 30 bits | 4.9: key sum known | 1,997 | 583 |
| 30 bits | 3.46: by the reduction | 1,917 | 560 |
| 30 bits | 9.2: exact plaintext known | 2,153 | 629 |

A second model checked this entry by reading it and computing its figures again, also without the lattice estimator.

### Holders

Shamir's scheme works in any field with more elements than seats. A share that is off the polynomial passes one check with chance 1/q. The coefficients come from a hash
of all the shares, and are 61 bits reduced modulo q, so no value is likelier than (1 + 2^-31)/q. Five checks give 2^-149.9 for each try, where `compact`'s two give 2^-122. Four would give 2^-119.9.
A wrong sum from a holder is found by comparing all 4,096 coefficients, which does not depend on q. The screen would be weaker in this field, and this kind has none.

## Noise

A bank sends `round(p/q · (m + e − a·s))`, where `m` is its scaled move, rounded to a whole number. In units of the ring, with `Δ = ⌈q/p⌉` and `k` banks:

| source | for one bank | in the sum |
| --- | --- | --- |
| rounding `m` | at most 1/2, and the bank's values decide it | k/2, certain |
| `e` | at most 96; sub-Gaussian with variance 48 | |
| rounding to p | at most Δ/2; uniform and independent, since `a·s` is; sub-Gaussian with variance Δ²/12 | |
| those two together | | the less of `k(96 + Δ/2)` and `√(2·T·ln 2 · k(48 + Δ²/12))` |
| the download's `d` bits | | `q/2^(d+1)`, certain |
| the key's part | | `q/2^26`, certain |

`T` is 41 and the bits of the number of slots, so a round exceeds the total, `E(k)`, with chance below 2^-40. `Plan.NoiseLimit` computes it in whole numbers, rounding up, so all processors agree.
One coefficient of `a·s` is uniform unless the whole mask is zero, and the union bound needs no independence between coefficients. So it does no harm that a mask now has a zero among its 4,096 values once in 2^18.

- **No overflow.** The scale leaves `E` of the most banks that the key takes between a full roster at the bound and q/2. Nodes refuse more banks than that.
- **The tolerance.** A sum must weigh at least the planned lightest, and in proportion if it has more banks. `E(k)/k` falls with `k`, so the lightest quorum is the worst case.
- **A miscount** adds a uniform polynomial. A plan needs `E ≤ q/16`, so each of 16 check slots passes once in 8 at most: 2^-48. They are consecutive, which keeps them jointly uniform even if the mask has zeros. The fingerprint has 8 scalars up to 16 bits and 4 up to 20: 2^-63 or less. From 21 bits on it has two, and `p > 2^20` gives 2^-40.
- **What the smaller ring costs.** `e` adds 576/Δ² to the variance: 0.0002% at 16 bits, 0.2% at 21, 14% at 24. Beyond 26 bits, more width gains little, so plans end at 28.

## Speed

One core of a busy AMD EPYC, from `BenchmarkDifferences` and `BenchmarkMultiply`. The figures include the flags and the packing.

| | encrypt, million/s | decrypt | one product, µs |
| --- | --- | --- | --- |
| the 61-bit ring, as measured before | 29 to 37 | 40 to 50 | |
| this ring, portable | 36 | 54 | 45 to 67 |
| this ring, AVX2, 16 bits | 116 to 135 | 221 to 295 | 5.2 to 7.1 |
| **with the transform in AVX-512** | 133 to 144 | 319 to 352 | 3.3 to 3.5 |
| a prototype in C, with eight ciphertexts side by side, no flags and inexact rounding | 161 | 441 | |

- **Ciphertexts are not side by side.** That would make a caller encrypt eight at a time. In Pease's form of the transform every stage is one loop, at the cost of two shuffles for eight butterflies.
- **Keys are drawn as values**, as masks already were, so there is no forward transform at all.
- **The roofline of encryption is AES.** A value takes 28 bytes of keystream, 24 of them coins, which is about 4 ns of its 7.6. With 64 coins it would take about 5 ns,
  and the estimate would still be above 500 bits. The noise stays as it is, so that this ring is plainly at least as safe as `compact`'s.
- **AVX-512 was expected not to pay, and does.** For the transform's stage alone, in four alternating runs, encryption went from 121 to 135 up to 133 to 144, and decryption from 266 to 295 up to 319 to 352.
- **Taking the keystream from a constant block of zeros**, instead of clearing its buffer first, gained nothing: 131 to 145, and 321 to 349.
