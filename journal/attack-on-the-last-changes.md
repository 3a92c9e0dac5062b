# An attack on the last large changes

A model that wrote none of them read five changes since c4827ed2, and ran some on real processes. It looked for a lost or miscounted update, a wrong answer, a leak,
and a promise that says less. It found one way to expose a bank, which is mended, and one promise that says less than it did.

## The early close

A round of a model for trees closes once a quorum of banks have each signed the names of just those banks.

- **One node cannot bring that about.** The notes are under the banks' signatures, which the witnesses check, and the quorum and `for_jobs` come from the orders.
- **A quorum of banks can, with no node and no operator.** They wait until one more bank is in, commit, and so shut out the rest. They can then subtract their own updates.
  Among trees that shows nothing, since the members of a job mask their histograms.
- **But other models could have the early close too.** `model reshape` took a model for trees to any other summed layout, such as that of `Statistics`, and `for_jobs` stayed.
  An order that was signed by hand could also add any model with it. Those sums have no masks. Both orders are now refused, and `jobs-only-of-trees.txt` is the test.
  To clear the setting at the new shape would have had the witnesses refuse a round that had already closed early.
- **§Q2 says less.** Its first sentence had the exception. But it still said that no round closes on a bank that waits in a queue, and a job's round does.
  The promise and the guarantees now say so, and [the list of weakened promises](weakened-promises.md#since-c092c165) has it.

## One mask

Nothing was found by reading.

- One ephemeral key and one noisy mask for many independent secret keys is the usual encryption to many recipients. Each ciphertext's key is derived from its round and its index, and `useOnce` covers `standard`.
- A key that c092c165 dealt is a seed from which the same keys are derived. The public keys are drawn at the bank, so nothing that is stored has changed. Key holders use only `compact`.
- The errors of different ciphertexts now have common factors. Each has the distribution that it had, and a bound for all of them by their sum of chances needs no independence.
- A bank rebuilds the whole shard, and checks the hash that two nodes have signed. So a false mask or shape fails as any false shard does. The sizes are checked before anything is allocated,
  and a mask is kept only for the node that sent it.

## Sending twice

The rules for a commit have not changed, and the ingest's own test has different bytes, one copy and the same replica twice. But banks send twice only to busy nodes, in rounds of over 128 MiB, so the campaigns, most cases,
and all but a few seeds of the simulation never do. Most of these runs therefore had a build in which **banks send twice whenever they can, and no node pushes a third copy** unless the round is huge.

Nothing was lost or miscounted in three campaigns, 600 seeds of the simulation, or 17 losses of two disks. Banks were killed in mid-upload, and some then sent other bytes.
Four more losses came while saturated nodes asked for the second copy by themselves. [The check of the promises](promise-checks.md) has the runs.

## Slow links, the window and first speeds

Nothing was found by reading, and none of this was run apart from the campaigns above.

- A mark for a slow link needs most of the jurors, and three other nodes that work. A liar that is slow as a reference can delay a verdict, but cannot cause one.
- A node's word for its speed counts within a factor of three of the middle node's. Speeds only choose among sets of three different nodes, so no node gets two copies of a shard.
- Two banks that stall can fill a window of two. Once the node is no longer busy, that window doubles every 1.5 s, so they cannot keep it shut.

## Certificates that name the authorities

Nothing was found by reading. The fingerprint covers both authorities, and keeps active and retired ones apart. The steps in a state folder do not lapse when their certificates expire.
The exception for authorities that were installed by hand needs the kit's own certificate to name the same set, and a thief cannot issue one that names the set after the retirement.
