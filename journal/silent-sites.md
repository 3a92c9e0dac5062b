# A silent site is one failure

The watch of zones and the rule for cuts, below, have since given way to [a jury](stand-ins.md).

## The problem

On twelve machines in three sites, the loss of a site cost receipts up to 12.7 s, and once cost a round 25.9 s. On one machine, with
`bench`'s sites, the nodes' logs and a trace of every slow call, these causes showed.

| cause | cost | how it was found |
| --- | --- | --- |
| A round that opened while a site was down stayed on the other two. When one of those went, some shards had one replica left, and the round waited for the marks. | 17 s from close to publish | `workloads/site-returns.toml` |
| Banks and nodes gave up the site's nodes one by one. | 2 s each | the trace |
| A bank pings two other nodes to tell a silent node from its own link. If both were in that site, it waited before it asked a third. | 8 s | by reading, and then a test |
| A lost vote goes to the zone with the fewest, which is the silent one. | 4.5 s for each of its spare nodes | `voter/sites_test.go` |
| A ping that spanned one outage passed for a slow link, so the next outage was found late. | 1.5 s a round; 17 s in the test | the trace |
| Across a cut between two sites each side marked the other down, and the third site marked them up. | 12 marks in two rounds | the logs |

## The choice

- **The transport knows zones** (`transport/site.go`). With the ping to a silent node goes one to another node of its zone. If the zone says nothing
  until the first is given up, all its nodes are. Banks and nodes share this code. Kits name the zones, since a bank's first call is as likely as any to meet the site.
- **Each node watches each other zone** (`control/sites.go`), and tells banks in placements and pulses. Standbys and copies use the same list.
  A site that answers again stays on it until one of its nodes is fit.
- **A site is marked as one**, and not at all while a third site reaches it.
- **A site that returns enters the open round** (`place/spread.go`). Only idle nodes come in, so the step cannot repeat itself. Each shard changes one replica.
- **A receipt needs two zones**, where the cluster has three and the shard has a replica in service in another. The price is that, with one site down, the death of a
  further node stops receipts until it is marked down.

Not built: marking a silent site down after 2 s. That would use the ledger to tell everybody, but a mark also starts the copying of every retained
round, just when banks download. Nor do rounds that have closed move back: on two sites they still survive the loss of either.

## Measurements

All are p99 seconds, on one shared machine, with four cores for the whole run and 9,000-byte packets. Others kept its load between 6 and 98, so
differences of a second mean nothing. Each figure is one run. Nobody was left out. The changes were not timed one by one.

| case | before | after |
| --- | --- | --- |
| `site-returns`, round 2: added wait; close to publish | 19.1; 17.1 | 2.6; 2.2 |
| 12 nodes, 30 banks of 16 MB, silent from the peak: added wait; receipt wait | 6.1; 7.5 | 4.3; 4.9 |
| `quick-rounds`, the round that is struck; healthy ones took 1.7 to 2.6 | 7.5 | 6.1, 5.5, 5.2, 5.2 |
| the round after it | 5.8 | 4.6, 4.0, 4.0, 3.4 |
| the struck round as the first, with two such runs on the four cores | not run | 10.0, 11.3 |
| marks, with two sites cut from each other | 12 | 0 |
| bytes between sites for each uploaded, at 150 ms, on nine nodes | 1.10 | not run again |

In the struck round, a piece that was on its way to the site is sent elsewhere after 2.0 to 2.2 s. The election and the third copies happen meanwhile.
The close then takes 0.6 s in place of 0.25 s, because a node that signs still gives each silent one half a second to object.

Five clusters were also run at once on 32 cores, three times. That overloaded the machine: receipts waited 9 to 13 s with no fault.
Four had twelve nodes and 40 banks of 40 MB. These are added waits, from before a returning site had to be fit, and before a late node was asked ahead of a silent one.

| case | before | after |
| --- | --- | --- |
| no fault | 4.7, 2.9, 1.9 | 2.2, 2.7, 5.2 |
| silent from the peak; one run on each side left a bank out | 15.2, 15.3, 5.2 | 5.0, 3.8, 7.0 |
| silent from the close | 15.4, 17.4, 5.4 | 7.4, 17.4, 15.7 |
| silent in the download | 4.8, 3.3, 2.5 | 5.3, 3.1, 5.3 |
| `quick-rounds`, the round that is struck | 7.6, 7.5, 7.7 | 4.8, 5.0, 4.6 |
| `quick-rounds`, the worst later round, at about the site's return | 17.0, 13.1, 11.6 | 11.9, 12.1, 14.8 |

Neither the third row nor the last could be repeated on the shared machine. The two later changes are aimed at them, from reading the code.

With all the changes, and with [fewer round trips](cheaper-receipts.md) as well, the shared machine gave these, at a load of 69 to 263.

| case | added wait | receipt wait |
| --- | --- | --- |
| 12 nodes, 30 banks of 16 MB, no fault; two rounds | 1.1, 1.4 | 2.0, 1.9 |
| the same, silent from the peak | 2.8 | 3.9 |
| the same, silent in the download | 4.1 | 2.5 |
| 80 banks of 20 MB, silent from the close (before old pings were forgotten) | 3.2 | 2.3 |
| `site-returns`, round 2 | 1.5 | 1.0 |
| 24 of `quick-rounds`: the two that were struck; the median was 1.1 | 4.6, 4.3 | 3.9, 3.7 |
| nine nodes at 150 ms, with 1.10 bytes between sites for each uploaded | 3.1 | 3.9 |

## Wrong guesses

- That distance was still taken for slowness between nodes. [The budget](budget.md) had already mended that. But a bank still took the round
  trip to its nearest node for that to all. It now has one for each site, and prefers a site that is 50 ms nearer. That gain was not timed.
- That a third site's doubt should restart the count towards a mark. Its first answer is always too old, so marks came after 20 s and not 15 s.

## What only separate machines can answer

Where pings are slow, the transport waits up to 10 s for one, so that load is not taken for death. Are real nodes at the peak, or in the download,
so busy that this delays giving up a silent site? One machine cannot tell that from its own lack of processors.
