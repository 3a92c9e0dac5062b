# The smallest download

**Since then:** Both formats have changed. `compact` [sends no masks at all](one-time-keys.md), and `standard` lost its random signs, [which were unsafe](worst-case-values.md), and now [sends one mask](one-mask.md).

**Problem.** After the close 300 banks fetch the aggregate at the same instant, so its size is most of their wait. The first
format (6e838fb) already switched the body and the mask to separate power-of-two widths, under a probabilistic bound. It
came to 67.6 MB for standard and 26.3 MB for compact. Most of that was mask, which carries no values, and needs about 8 bits
more than the body because its rounding is multiplied by the key. So the aim became to send fewer masks, not narrower ones.

All sizes are for 5 million parameters at a bound of 8, within the same error bound.

| compact | bits a parameter | MB |
| --- | --- | --- |
| a mask for each body (6e838fb) | 17 + 25 | 26.3 |
| **16 bodies share a mask** | 16 + 27/16 | **11.2** |

Every body already has its own key ([key-recovery.md](key-recovery.md)), and under independent keys one mask can serve many
bodies. The sum of the banks' masks is then shared too. Servers expand and fold a sixteenth as many, so this also nearly
halves their work and memory. At 32 bodies the download would be 5% smaller, and a ciphertext, which is the unit of sharding,
650 KB; we stopped at 16. Small models share less, so as not to be mostly padding. The result is smaller than the float32
plaintext, at 20 MB.

| standard | bits a parameter | MB |
| --- | --- | --- |
| each ciphertext whole (6e838fb) | 2 × (23 + 31) | 67.6 |
| half of the body, which is symmetric for real slots (by arithmetic; not built) | 23 + 2 × 31 | 53 |
| pairs merged (by the planner's bound) | 23 + 31 | 33.8 |
| **pairs merged, and random signs** | 20 + 28 | **30.0** |
| coefficients in place of slots (by the planner's bound) | 14 + 24 | 23.8 |

Real slots leave their imaginary parts empty. Multiplying a ciphertext by `X^(N/2)` multiplies its slots by `i`, and is only a
rotation of coefficients, so a server can merge two into one with no key and no transform. It does so while folding, which also
halves the sum in memory and on disk. The signs are there because a constant vector piles into one coefficient, and all had to be
wide enough for that. With secret random signs on the slots, no coefficient exceeds 0.15 of the bound. We did not take the last
row, because the standard profile is defined as the ordinary 4,096-slot encoding.

## Is there a bit left?

Largest error over 5 million values, with one bank at the worst weight, when the chosen widths are narrowed by hand:

| compact, body + mask | MB | error | standard, body + mask | MB | error |
| --- | --- | --- | --- | --- | --- |
| **16 + 27** | 11.16 | 8.6e-4 | **20 + 28** | 30.03 | 4.4e-4 |
| 16 + 24 | 11.04 | 9.2e-4 | 19 + 27 | 28.78 | 7.2e-4 |
| 15 + 27 | 10.53 | **1.1e-3** | 18 + 27 | 28.15 | **1.04e-3** |
| 14 + 26 | 9.86 | **1.6e-3** | 20 + 25 | 28.15 | **1.23e-3** |

Going by observed error instead of a bound would save 1% and 4%. We keep the bound.
