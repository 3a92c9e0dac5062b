# A review of the key holders

An independent check, by somebody who wrote none of the code, went through [the design](key-holders.md) step by step and then attacked it.
It found no way to open one upload, or two sets in one round, within the stated assumptions. What it broke lay around that core. The tests are in `lab/liar/cheats_test.go`,
against real processes. The first four were also run without their mends, and failed.

## What got through

| attack | mend |
| --- | --- |
| **Read one bank's update with no corrupt holder.** The nodes have a round opened in secret, and their operator abandons it. The Python package sends the same updates to the next round, from which the nodes leave one bank out. Any bank subtracts the two sums. | The client records which values it has offered to which round. It sends them elsewhere only if the holders' signatures show that round without them, or with them and a receipt. |
| One bank uses up its eight attempts at three holders only, by giving the others bad shares. Its next upload gets a receipt, and those three can never open the round. Each node also counts attempts, but only in its memory. | Any holder's refusal for too many attempts refuses the upload. One that is found while catching up names the bank. |
| A bank gives a holder that is away a share of a megabyte, and gets a receipt. A few of those are too large for the others to send on, so nobody finds them bad. | Nodes refuse a sealed share that is too large. |
| One operator names a lower threshold to the nodes than the banks' new key has. No key is exposed, but a receipt then means fewer holders. | Nodes compare what they were told with the charter in each envelope. |
| Whoever has a retired authority's key invents a quorum of banks around one victim. Holders read no revocations. The review of the trust design pointed this out. | Holders count no bank of a retired authority. |
| Whoever makes the key file puts in seal keys of their own. `key show` listed only signing keys, so each bank's check would pass. | It lists a fingerprint of the whole card, which `sealedsum-holder init` prints too. |
| Some 60 cheats, or fewer with a very large model, fail a round's check slots unnamed. This was known. Our guess that one could do it with a coarse tolerance was wrong, since the planner caps the tolerance. | The limit now follows from what the screen lets through, for the number of banks in the round. |

For the first, we considered having each header list the bank's unfinished rounds, which holders would then promise never to open. That would let an honest abandoned round's
updates be sent again, and would cover updates that are only nearly the same. But a round that some holders had voted for, and that was then lost, would block every later round.
We chose the rule that cannot stall a federation. Its price is that banks must train again after an abandoned round.

## Claims that were narrowed

- **A bank that runs a holder is not bound by the screen**, since every holder can work out every challenge. The documents said only that a holder could help a cheat. A challenge with
  a node's randomness in it would let lying nodes get several sketches of one key. A threshold function for the challenge might cure it, and was not tried.
- **An old disk endangers every round whose vote it has lost**, not only the one under way. Nodes can keep three honest holders from ever voting, and replay the sealed shares later.
- **"Refuses 1.6 times the limit" was not certain.** Of 400,000 simulated sketches of a spread update at 1.6 times, 0.05% passed, and 0.14% for the heaviest bank that a plan allows, whose buckets wrap.
  None passed at 1.8 times. Two equal values cancel in one of the three repeats with probability 3/256, and then pass at 1.7 times.
- Two holders can frame a bank without being named, since both may be among the five that sketch.

## What held

- **Seven vote, and four shares make a key.** Three corrupt holders need one honest sum, and an honest holder gives that only for a set with seven votes. Two such sets would share an honest voter.
  A header names its model, charter and round, and a seal opens only with its header, so no share counts in two places. A vote is filed by model and round alone, so new keys or a new shape give no second vote.
  Groups never reach the holders, and a restore that reused a round number would find its votes taken.
- **A replaced holder** leaves two panels whose sevens may share only three holders. Each could open a set in the same round, but of different uploads, so this is the first attack above and has its mend.
- **The small prime.** The sketch is one integer matrix, so scaling its value modulo the small prime up to the ring's gives the sketch of the rounded ciphertexts, to within one unit. Rounding reveals nothing that the unrounded upload would not.
- **An honest bank's risk.** For a spread update the estimate is a chi-square of 384 degrees, which doubles with probability below 2^-84; the largest of 800,000 simulated was 1.38 times the truth. The 24 check sums add less than 2^-40.
  The worst sparse case that we found is the stated one: four equal values that fall together in one repeat, 3 in 2^24, or two that do in all three.
- **Shares.** The two combinations are drawn after the hashes of all ten shares, so each holder's own check is enough.
- A bank's own key file decides its holders and threshold, in every model and shape. `sealedsumd` links neither Lattigo nor the sharing, and HPKE only as part of Go's TLS.

The hardness of ring-LWE with the noise's sum and 410 functions of the key was not checked again. It remains judgement.

## Left as it is

Each holder counts the absent holders whose shares it keeps. An upload needs only seven verdicts, so four cheats with very lucky timing might each disable a different holder without any seven noticing.
That would cost one round, would name all four, and would reveal nothing.
