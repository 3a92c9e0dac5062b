# The smallest compact upload

**Since then:** This choice was reversed. Banks now apply their own weights, and [least weights](one-time-keys.md) keep the error bound.

**Aim.** The 20 MB of the float32 plaintext, for 5 million parameters, without losing the error bound when a giant bank is
absent. **We missed it for large weights: 25.2 MB** with caps that add up to 5e7.

A server multiplies an upload by its weight, so the modulus must hold the precision and the total weight at once. The first
format (6e838fb) sized its prime from the sum of the caps and took 28.8 MB. About 5 bits of each coefficient were noise. Now the
prime is wider and the low 8 bits are rounded off before sending, which leaves 14.4 bits and the logarithm of the total weight.
The planner splits the error between upload and download so that their sum is smallest.

| sum of caps | 300 | 150,000 | 1e7 | 5e7 | 3e8 | 2^32 |
| --- | --- | --- | --- | --- | --- | --- |
| bits a parameter | 28 | 32 | 38 | 40 | 43 | 47 |
| MB | 17.7 | 20.2 | 24.0 | 25.2 | 27.1 | 29.6 |

So a federation reaches 20 MB if its caps add up to 180,000 or less, for instance by counting examples in thousands.

## The other side: banks apply their own weights

Then 32 bits hold any roster, but the noise is sized for the whole roster's weight, and is divided by the weight that turns up.
Built in 2f473c1 and removed in ec73eb2. Largest error over 65,520 values:

| 300 banks | pre-weighted, 32 bits | weighted by the servers |
| --- | --- | --- |
| Zipf weights | 4.0e-4 | 4.6e-4 |
| Zipf, the heaviest 60 absent | 4.1e-4 | 4.1e-4 |
| 1% of the caps declared | 3.9e-4 | 4.2e-4 |
| one bank of 1e7 and 299 of 1 | 3.9e-4 | 5.8e-4 |
| the same, the giant absent | **2.9e-3** | 4.0e-4 |

It does better than we expected, and still breaks the promise with 299 of 300 banks present, where no quorum would stop the
round. To be safe for any turnout it needs the same bits as ours. The servers could also no longer enforce the weights that they
publish. We keep the bound and the 5 MB.
