# Three disks before a receipt

**The problem.** A bank took its receipt on [a forecast](held-receipts.md) that its update would soon reach a third disk. That was mended three times. Testers then lost updates on steady slow links, in a large round and under a sudden load (bugs [307](bugs/307-a-receipt-before-the-third-disk.md), [308](bugs/308-a-late-third-copy-in-a-large-round.md) and [309](bugs/309-a-sudden-load-after-a-receipt.md)), and [a round that had been fetched](bugs/310-a-fetched-round-on-two-disks.md).

## The rule

`round.OnEnoughDisks` decides: three nodes say that their own disk has it, or two that both say that fewer than three nodes work. The bank's wait, the publication and a drain use it. What a node said before it last started does not count.

Deleting pieces and retiring a round always take three nodes. They only free room, and a sum with two signers is void once either is revoked.

## Where the bank waits

| option | verdict |
| --- | --- |
| three acks before the ledger's write | A replica that is slow, and not down, would leave punctual banks out |
| the bank asks each replica | A bank that cannot reach one sound node would never get a receipt |
| two nodes each ask the replicas, and give a verdict | With a cut between two of three sites, only the third site hears everybody, and it may have one node |
| reports in the ledger | Each waiting bank would need a checkpoint, and a large round's third copies are pieces, which nobody reports |
| **each replica signs, and any one node collects the signatures** | One call, and the collector need not be trusted. A challenge keeps it from showing old answers |

Only the last was built. If the answers took over a second to collect, the node asks once more, since the first disk may have gone meanwhile. For the same reason, answers that the bank combines from several collectors must be enough twice.

## How the third copy is made

A standby that a bank waits for fetches the piece at once, if it lacks at most three. If it lacks more, it asks for a checkpoint at once. Such checkpoints are 250 ms to 5 s apart, by the size of the sums. A large round sends each piece to all three replicas, as before.

A replica may answer every probe and still get no copy, since its own calls are cut off, or its disk takes only small writes. After 5 s of such failures it calls itself unfit, and is marked down like a silent one. The first version lacked this, and waited for ever.

## Where the reader waits

The publication itself waits for the third replica's report. To hold back only the manifest would have let `status` name a round that cannot be fetched, and a restart would have hidden a round again.

The manifest needs no wait of its own. Until the round retires it is made from the ledger's records, and a commit of five voters is on three disks. With three voters, two lost disks are a majority, which is outside the fault model.

## What it costs

- Each `submit` has one more call, and waits for one copy. Each close waits for one more copy and report.
- A silent replica holds up receipts and the close until it is marked down, after 10 s. A longer `replace_after` does not apply while banks wait. The ledger goes on counting updates meanwhile.
- A replica that cannot call out seems to be marked up again once its shards have moved, and then holds up the next round too. A tester saw 20 to 26 s for each round's submits.
- A compromised replica that answers probes, and signs for nothing, stops both until it is revoked. The fault model allows that, and the status or the bank's error names it.

Each figure below is one run of `sealedsum bench` on an idle machine with 32 cores. The builds ran in turn, three times. *Fetch* is the design above, at commit 196a2d02. *Push* is the same with [every piece sent to all three replicas](three-disks-push.patch).

`one-machine.toml` was cut to its first round, so it had no kill. All 290 banks that could finish were in.

| | 5a25a4ca | fetch | push |
| --- | --- | --- | --- |
| median receipt wait, s | 0.030, 0.030, 0.035 | 0.054, 0.059, 0.072 | 0.042, 0.040, 0.050 |
| p99 added wait, s | 1.08, 0.94, 1.20 | 1.43, 1.20, 1.20 | 0.93, 1.04, 1.27 |
| the nodes' processor time, s | 80, 74, 88 | 105, 106, 118 | 98, 94, 112 |
| a node's peak memory, MB | 330, 330, 332 | 993, 327, 328 | 1188, 518, 523 |

`quick-rounds.toml` was cut to 24 rounds, with the leader's site silent in round 20. Nobody was left out.

| | 5a25a4ca | fetch | push |
| --- | --- | --- | --- |
| median receipt wait in the median round, s | 0.43, 0.43, 0.44 | 0.61, 0.61, 0.63 | 0.48, 0.49, 0.50 |
| close to publication in the median round, s | 0.11, 0.11, 0.11 | 0.30, 0.31, 0.29 | 0.19, 0.20, 0.21 |
| p99 added wait in the median round, s | 0.65, 0.65, 0.67 | 0.82, 0.84, 0.85 | 0.73, 0.72, 0.73 |
| p99 added wait with the silent site, s | 3.3, 3.7, 3.3 | 14.5, 14.3, 14.9 | 14.3, 14.3, 14.6 |
| the nodes' processor time, s | 48, 47, 55 | 61, 68, 73 | 57, 67, 73 |

The large cost is the silent site, in both designs, and **that workload now misses its limit of 5 s**. To mark a silent site sooner, while other nodes can take its copies, would be safe, and has not been tried.

Push is a little quicker here, and takes more memory. Fetch was kept for now. Push doubles the traffic between nodes however busy they are, where fetch falls back on one sum for many banks, and neither workload fills a link. Push has also not been through the fault tests, and `sealedsum plan` does not allow for it. The peaks of memory in the first runs fit [bug 505](bugs/505-the-ballast-takes-memory.md).

## What was left

An update that was counted, and whose bank was still waiting, was on two disks. If both were lost and that bank never returned, the round had to be abandoned, with the other banks' receipts. [Pending entries](pending-entries.md) ended that, and moved the rule into package `custody`.
