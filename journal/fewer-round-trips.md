# Fewer round trips between sites

**The problem.** With three sites, a `submit` took about 20 round trips between them, of which three made the update durable. A close took 7.
Boosted trees need thousands of small rounds, so that is all of their time.

Figures are from `workloads/round-trips.toml` (150 ms), rounds 2 to 4 of one run each, on four cores of a shared machine.

## Every serial trip, and what it protects

At a node outside the leader's site, a write takes 2 round trips, and so does a linearizable read. etcd confirms one batch of reads at a time, so a read also waits for the one before it.

| step | before | now | what it protects |
| --- | --- | --- | --- |
| the key: a read at each of three nodes | 5.4 to 5.5 | about 3 | no upload under a key that an expelled bank has |
| `begin`: a read | about 4 | 0 | an early refusal |
| the pieces' second copies | 2 waves | 1 | promise 1 |
| the commit | 1 to 2 | the same | promises 2 and 7 |
| the confirmation: a read, if the view lacked the receipt | 0 or 3.4 | 0 or 0.5 | promise 12 |
| asking about the last round: a read at two nodes | 3.3 to 4.1 | 0 | the bank keeps its ciphertext while it may be needed |
| the close's transaction | 1.5 to 2 | 1.5 | promise 3 |
| asking the witnesses | 1, or 3 on a new connection | 1 | promise 12 |
| the report, and often an unsigned one before it | 1.5 to 3.5 | 1.5 | promises 2 and 12 |
| the publication | 1 to 2 | 1 | promise 5 |

## Each read that was removed, and why the promises hold

**The key's read stays.** A rotation that has been confirmed must stop every later upload under the old key, and three nodes in a minority cannot know of it otherwise.
A lease would need clocks, which the fault model does not trust. But it now reads only the shared stream (`SyncShared`), and may overlap the read before it.
Orders, keys, letters' editions, rounds and the head are all in that stream, and a change of the head is a barrier. So the answer is as linearizable as before. "Latest", a round's
placement and the operators' calls use the same read. Each caller still gets only a read that began after its call.

**`begin`** answers from its view only if the answer is yes, the node is in touch, and the view's head is as new as the highest that came with the key.
So it knows of every revocation, key and close that was confirmed before the `submit` began. Anything later is concurrent with it, as before, and the commit's guard decides.
A liar that names a high head only causes a read. It cannot lower the highest, since an honest node named the key too. Every refusal comes from a fresh view, and so does the answer to any other `begin`,
such as those from which a bank concludes that a round is still open. A bank whose receipt a lagging node lacks may now send a piece before it hears `duplicate`.

**A witness** waits up to 250 ms for the receipt to reach its view, before it reads. It confirmed from its view already, and all its checks are the same. It never says no without a read.

**The last round** is described without a read only if the view shows it as the latest, and retired. No phase follows that. The bank drops its ciphertext only if two nodes
have themselves found three copies of each result, which never rested on the read.

**A transaction that failed on its head** runs its rule again as soon as the view has a newer one. It is guarded again, and a refusal still needs a read.

None of these changes who witnesses, whom a signer asks, or how many must answer. So [the argument for a liar and one node down](three-witnesses.md) stands.

## The other changes

- **The leader takes each step first.** The first node by name did, wherever it was.
- **Signers greet the nodes that they will ask**, every 15 s while the open round has receipts, since idle connections close after 20 s.
- **No report goes before the voucher.** A node's reports follow one another, so an unsigned one held up the signed one. Nor does the voucher wait 150 ms for the shards for which its node stands by.
- **An update of up to 1 MB goes in one wave.**
- **When a witness is late, a bank asks several more at once**, since the next may be in the same silent site. It asks first those that have just named the key.

| changes so far | submit | close |
| --- | --- | --- |
| none | 18.5 to 19.6 | 6.4 to 7.8 |
| the reads | 7.4 to 7.8 | 6.2 to 6.3 |
| the leader first, and the greetings | 7.1 to 8.0 | 5.2 to 5.3 |
| all | 5.4 to 5.8 | 5.2 |
| target | 6 | 4 |

In twelve rounds of `quick-rounds.toml` on those four cores, the median round's p99 added wait fell from 1.8 to 1.2 s. The voucher's change alone took its close from about 12 round trips to 9.
On an idle machine of 32 cores, three runs of nine rounds gave 1.04, 1.04 and 1.09 s. **The target of 0.5 s is missed.** In a traced round, 0.3 s passed before any bank started, since the
clock includes the operator's order that opens the round. Then came the handshakes and the key (0.15 s), pieces in TCP's slow start and the commit (0.25 s), the close, and the download.

In one run of 30 rounds, the leader's site fell silent twice. Those rounds' added waits were 4.6 and 5.0 s, and the next rounds' 2.4 and 5.3 s, so the run **fails** its limit of 5 s.
It had the work on silent sites in it too.

## What is left

[Quick rounds](quick-rounds.md) goes on from here.

## Wrong guesses

- That the key should come with `begin`. Once `begin` read nothing, that would have saved only one trip from the bank, so it was not built.
- That the close was slow for its number of steps. A trace showed that a third of it was reports waiting behind other reports.
