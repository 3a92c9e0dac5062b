# Parameters, and the error bound

**Since then:** `compact` has [another format and another bound](one-time-keys.md), in which banks apply their own weights. The default tolerance [is 1e-5](precision.md).

**Problem.** Every averaged value must be within 1e-3, for any banks and any weights, and a sum that overflows cannot be
seen by anyone: it decrypts to plausible numbers. So the bound has to be derived before the first round, not observed.

**Choice.** Weights are whole numbers that the servers apply, so a sum is exact and has no order. At the close it is
multiplied by `gain = ⌊full weight / W⌋`, which makes a light round fill the modulus like a heavy one, and then rounded
for the download. A planner searches for the smallest format whose bound is under 95% of the tolerance. It never
plans an error above 1/8000 of the bound, or a federation with values near 0.01 would get a grid of 0.0005.

## The terms

A weighted average of noises is no larger than one of them, so the worst case is one bank with all the weight, and
neither the number of banks nor their weights appear. For 5 million parameters, a bound of 8 and caps that add up to 5e7:

| compact | kind | size |
| --- | --- | --- |
| upload: encoding 0.5, noise 21 and dropped bits 128, over the scale | certain | 4.27e-4 |
| rounding the body to 16 bits, when the gain fills only half the modulus | certain | 2.45e-4 |
| rounding the mask to 27 bits, times the key: 9.4 deviations | probable | 0.34e-4 |
| rounding the output to 2^-11 ([key-recovery.md](key-recovery.md)) | certain | 2.44e-4 |
| | | **9.50e-4** |

"Probable" means that a round fails with probability below 2^-40, treating what is rounded off as independent and uniform.
The certain bound on that term is 14 times larger, and would cost 4 bits of mask.

In standard all noise is spread over the slots, so all of it but the grid is probable: **7.75e-4**. The obvious bound, 9.4
deviations of a Gaussian, is wrong there. In a slot, the product of two random polynomials is the product of two Gaussians,
and its tail is exponential: the same probability lies beyond 30 deviations. The planner uses a Chernoff bound on that
distribution. With a mask narrowed to 25 bits, the largest of 5 million errors lay about 10 deviations out, where a Gaussian
would have stopped near 5.

## Measured

Largest error over all 5 million parameters, with a plan for a total weight of 2^32 and uniform values:
`go test ./internal/bank/ckks -run ExtremeWeights -v -parameters 5000000`. The six cases are one bank of weight 1, the maximum
total, the worst gain, a giant present, the giant absent, and 2^32 exactly.

| | standard | compact |
| --- | --- | --- |
| bound | 7.75e-4 | 9.50e-4 |
| the six cases, uniform values | 4.4e-4 to 4.8e-4 | 6.2e-4 to 8.1e-4 |
| the six cases, every value +8, -8, or a shared mix of both | at most 4.9e-4 | at most 4.9e-4 |
| Zipf weights under caps of 4e7: 40 banks standard, 300 compact | 4.3e-4 | 5.6e-4 |
| 10,000 separate encryptions of 4,000 values at the bound, at the maximum total (`-crowd 10000`) | 8e-13 | 8e-13 |
| the worst that we could arrange: caps of 5e7, one bank, the worst gain | 4.4e-4 | 8.6e-4 |
| largest total weight at a bound of 8 | 4.5e11 | 8.0e10 |

Values at the bound lie on the grid, so their error is either nothing or one step of it. The compact bound is nearly
tight. That is safe because nearly all of it is certain.

## What went wrong

- Lattigo's encoder leaves a positive coefficient unreduced when it exceeds a prime. A redundant-looking `Reduce` hid that
  until it was removed, and then only the test at a bound of 5,000 failed.
- Dropping 8 bits of every upload widened the prime, and a bound of 4,000 with caps of 5e7 no longer fitted in 56 bits. The
  planner now drops fewer when it must.
