# Encrypting within 3 and 0.5 core-seconds

**Since then:** `compact` has [another format](one-time-keys.md), with its own timings.

**Problem.** A bank should encrypt 5 million parameters in 3 core-seconds (standard) or 0.5 (compact). The first version missed
both on a busy machine. Four versions, timed alternately on one core of an AMD EPYC under load, median of three:

| | standard | compact |
| --- | --- | --- |
| Lattigo's encoder, sampler and, in standard, its Encryptor (6e838fb) | 5.44 s | 0.61 s |
| one public key for a pair, one mask for 16 bodies (2eb22db) | 4.40 s | 0.52 s |
| the same equations over Lattigo's ring, its samplers fed by AES-CTR (not kept) | 3.36 s | 0.50 s |
| **binomial noise, and rounding fused with adding** | **2.29 s** | **0.27 s** |

With the machine quieter, the last takes 1.5 s and 0.20 s. Decryption takes 0.33 s and 0.22 s, and the markers of 10,000 banks
27 ms, because a bank's markers for a whole round are one keystream.

We expected the transforms to dominate. The first profile was led by the kernel's random number generator instead: Lattigo's
Encryptor reads 8 bytes from it for every noise coefficient, and cannot be given another source. After that, its Gaussian
sampler took a quarter of the time, and its conversion from floats up to a fifth. The centred binomial that replaces the sampler is
the one that Microsoft SEAL uses. It is one population count, and takes constant time, which the Gaussian did not.

The price is that we state the two encryption equations ourselves. A test has Lattigo's own Decryptor and Encoder read the
result, and measures the noise in it. The transforms are still Lattigo's.
