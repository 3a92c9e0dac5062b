# Keeping the key out of decrypted output

**Since then:** This still describes `standard`. `compact` now has [a key for each upload](one-time-keys.md), and needs no grid.

**Problem.** A node holds every aggregate, and one ciphertext with its raw decryption gives the whole key by division. We
reproduced that in both profiles: 100% of the coefficients.

**First idea: round the output.** It is the usual advice, it is deterministic, so all banks get the same floats, and it
does stop that attack (25% of the coefficients right, which is chance modulo 4).

**Why it is not enough.** A small download means rounding the mask coarsely. That adds `r·key` to the output, where the node
knows `r`. Rounding and added noise both leave the output's mean following that term, so an attacker who knows the true
average can average them away. Built as a test, with rounded output and the compact profile, in three runs:

| uses of one key | coefficients right (a guess gets 33.3%) |
| --- | --- |
| 1 | 38.3%, 38.4%, 39.9% |
| 1,221, which is one round of 5 million parameters | 97.9%, 99.1%, 99.8% |

**Options.**

| | cost | verdict |
| --- | --- | --- |
| flood with noise, provably | 15 or more extra bits on every coefficient, up and down (estimated) | undoes the small download |
| a wider mask, and a limited life for the key | each bit buys 4 times the uses: about 15 more bits for a million rounds (estimated) | a limit that someone has to remember |
| a new key each round | none | one round is already enough |
| **a new key for every body of every round** | one more transform for each body; in standard also a new public key for each pair, a fifth of its encryption time | chosen |

The banks now share a 32-byte secret, and derive the keys. A ceremony has less to agree on, and a key that does leak opens
one part of one round. It also turned out to be what lets bodies share a mask ([download-size.md](download-size.md)).

**What it costs.** Standard still encrypts with a public key, but there is no lasting one to hand to a sender who must not
decrypt, and threshold decryption would need another design. Neither was possible before, with every bank holding the key,
but they were nearer. [SECURITY.md](../SECURITY.md) has the argument, and says which step of it is not a proof.
