# A compact upload that is smaller than the plaintext

**Problem.** Bytes moved set the number of nodes, and at 6ec6afc a `compact` upload of 5 million parameters was 25.2 MB, where the
float32 plaintext is 20. Servers applied the weights, so every coefficient needed room for the whole range from a total weight of 1
to the sum of the caps: 26 of its 40 bits. Banks also had to trust the nodes' count, because a marker is an average, and cannot show a
bank that is lighter than the tolerance.

**Choice.** Each bank applies its own weight, and encrypts under a key of its own, with public masks that all banks share. Servers only
add. The sum opens with the sum of the keys, which each bank derives from the manifest. The roster gives each bank a least weight, so
the upload needs room only for the ratio of all caps to the lightest quorum. Four zeros in each ciphertext show any miscount, since a
key that is missing or doubled turns them into random numbers. [ciphertexts.md](../docs/ciphertexts.md) has the format and
[SECURITY.md](../SECURITY.md) the argument.

## The bound

Let `F` be the sum of the caps, `p` the upload's prime, and `k` and `W` the number and weight of the lightest quorum. In units of
twice the bound, an averaged value errs by at most

    F/p · min(1/2, 9.4·√(k/12) / W)  +  2^-body_bits

and by small terms for the noise and for float32. The second choice in the minimum fails with probability 2^-40 a round. It holds because
uniform keys make the banks' roundings independent, whatever values they choose. The first is certain, and is the better one for a small
quorum of banks that may weigh 1. Such a plan then takes any quorum at all. Larger sets of banks are never worse than the lightest quorum,
and a test checks that against every subset of 2,000 random rosters.

## Sizes

For 5 million parameters, a bound of 8, a tolerance of 1e-3 and a quorum of four fifths. The errors are the largest over a million
parameters, in four rounds: all banks at their caps with every value at the bound, the lightest quorum, the lightest sum that the plan allows,
and the worst gain. The planned bound is 9.5e-4 in each.

| 300 banks | up, MB | down, MB | largest error |
| --- | --- | --- | --- |
| 6ec6afc, Zipf caps | 25.2 | 11.2 | |
| equal weights | 13.1 | 9.4 | 6.0e-4 |
| Zipf | 14.4 | 10.0 | 4.5e-4 |
| Zipf, down to a quarter of the caps | 15.6 | 10.0 | 4.6e-4 |
| Zipf caps, least weights of 1 | 23.8 | 9.4 | 4.9e-4 |
| one giant, and 2^32 in all | 27.5 | 10.0 | 4.5e-4 |

With no least weights and a quorum of 1, the new upload was no larger than the old at each of 96 total weights from 300 to 2^32.
In such a plan one bank's error is nearly all of the certain kind, and came to 8.2e-4 over 5 million values. With 10,000 Zipf banks an upload is 16.9 MB, and
4,000 values erred by 3.7e-4. At 100 million parameters, three banks erred by 3.1e-4. With two bits fewer than planned, the lightest quorum misses the bound.

## Processor time

Milliseconds on one core for 5 million parameters, old and new timed alternately three times, on a machine that was busy with other work.

| | 6ec6afc | now |
| --- | --- | --- |
| a bank encrypts | 194, 211, 204 | 275, 193, 190 |
| the same in a load generator, which makes the masks once for all its banks | | 140, 130, 130 |
| a bank decrypts | 236, 230, 230 | 154, 153, 165 |
| and first prepares for 10,000 banks | 13 | 157, 159, 159 |
| or for 30,000 | | 463, 468, 477 |
| a node checks an upload, and folds it | 4 and 4 | 3 and 3 |

Two rounds of `harrowgate-compact.toml`, on that same machine with a node killed in the second, passed every check. The generator there
reported 0.251 core-seconds for a bank to encrypt and fingerprint, and 0.203 to decrypt.

## Smaller decisions

**What servers add modulo.** The first idea was to send the top bits of a 48-bit residue, as the old format did.

| | a sum of 25-bit uploads takes | why not |
| --- | --- | --- |
| the ring's own prime | 48 bits or more | partial sums are to be stored and sent |
| a power of two | 25 bits | a linear fingerprint modulo 2^n is blind to pairs of errors in the top bit |
| no modulus | 25 bits, and the logarithm of the number of banks | the width depends on the roster |
| **a prime of the upload's own width** | 25 bits | chosen |

So a sum has exactly the form of an upload, and the vector kernels needed no change. The ring's prime no longer costs bytes, so it is
one 61-bit prime for every plan. The price is a shorter fingerprint. We keep uploads at 21 bits or more, so that it misses a miscount
with probability 2^-40 at most. The fingerprint also no longer depends on the weights, so an operator's audit checks only their total,
through the gain. A bank checks each weight, since it goes into that upload's key.

**Four check slots, not one.** With one, a miscount in a single ciphertext would pass once in 8,000 times. Three more cost 0.07%.

**Eight guard bits.** A bank must round the key's part of a decryption, or its output would give the sum of the keys away. Rounding it to
the download's own width would double the download's error. Rounding it eight bits finer hides the key as well, and adds 0.4%.

**Spare room.** Widths are whole bits, so a plan has up to a factor of two to spare. It is shared evenly between higher caps and a
lighter quorum, so that small changes to the roster need no new key.

## What is weak

- A federation that gives no least weights gains only 3 to 6% on the upload. At the new default tolerance its upload is larger than before.
- Preparing to decrypt now grows with the number of banks, at 16 microseconds each.
- Each order that changes a bank's weights now takes a pass over the roster, to find the lightest quorum.
