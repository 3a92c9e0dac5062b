# A group that falls behind

## The problem

Only a late copy or fetch put a node on trial, and copies stay inside a group. So a group whose nodes were all short of processor time
was never suspected, and left out most of its banks while the others idled. Votes also went to the first names, as did the first group, which so had a majority.

## The options

`workloads/starved-group.toml` gives three of nine nodes 1% of their time. These runs had four cores of a shared machine.

| option | banks left out, of 600 | nodes marked slow |
| --- | --- | --- |
| as it was | 162 | none |
| the groups' summaries raise the suspicion | 41, 157, 15, 0 | none in the first two runs |
| and such a node's trial may take 4 times the others', or 50 ms, in place of 0.5 s | 0, 0, 0 | 3, 3 and 2, after 7 to 10 s |

The guess that a suspicion would be enough was wrong. The starved nodes did many trials in 0.1 to 0.5 s, so they rarely failed three in a row.
The last option was chosen. Its added waits were 3.0, 4.6 and 14.1 s; in the last run one starved node was never marked.
A node that has come to a group's help also serves another, and keeps the ordinary trial.

Moving the group's shards on the summaries alone was not tried. Its banks may simply be late, and any node can write a summary.

Four later runs, on a machine with a load of over 200, left out **126, 155**, 0 and 0. The first lost banks of all three groups and marked nobody.
In the second a starved node led the ledger, and two of the marks came after 21 s. Probably a starved leader slows every group, so that none is behind.
With the votes spread, any group can have the leader.

## A starved node says so itself

Three more runs had a starved leader, and their logs confirmed that guess. The summaries come through the ledger that it slows, and a trial compares a suspect with nodes that may be starved too.
So the first marks came after 14 to 18 s. With two groups, the limit of a third also left one starved node at work.

A node can tell directly: its timers are late, although it uses little processor time. An overloaded node's are late too, but it uses much. It says so in its health,
and a neighbour whose own timers are four times as prompt marks it. That needs no receipt, no trial, and one write. A liar can only have itself marked, or a node that truly is starved.

| | banks left out, of 600 on 9 nodes | of 400 on 6 nodes | first mark |
| --- | --- | --- | --- |
| summaries and trials | 12, 0 | 139 | 14 to 18 s |
| the node's own word, and up to half of the nodes | 0 in all 7 runs | 0 in all 5 | 1 to 4 s; one run logged none |

The machine's load was 40 to 110. Seven of the twelve runs had a starved leader, and all on six nodes had three of the five voters starved. The slowest published after 25 s, with a deadline of 30.
The summaries stay, for a group whose disks or links are all slow. To time the health checks was not tried: a node watches only three others, and all may be starved.

## Votes

The voters stay where they are, and the placement deals them out over the groups (`place/voters.go`). So the ledger's founding is unchanged.
From nine nodes on, voters say so in the list of nodes. Of two groups, one still has three of the five votes.

## A lost site

Each shard took the least loaded spare of the whole cluster. When one of three sites is lost, that spread each of five groups over 6 to 10 of the ten remaining nodes, and evened out nothing,
since all groups had lost as much. A bank downloads over a connection to each node of its group, so 10,000 banks would have opened about 7,600 at each node, of the 8,192 that it allows.
A group now keeps its two nodes for the pieces, and one helper stands by. That makes 3,000 on average. These are counts from the placement, and not timings.

### The helper's site

With two sites left, every piece needs a node in each. So only a helper in the site of a group's slower node can take shards from that node. The helper was the least loaded spare of either site.
In a test with one node of half the speed, that node kept all of its nine shards in 10 of 15 cases. The helper is now the quickest node in the slower node's site, and each group that a node helps already counts as a third more work.
If no speeds are known, nothing has changed.

We first counted, from the placement alone. The cells say how much longer the busiest node needs than if all shared the work by their speeds, as the median and the 90th percentile of 400 clusters of 15 nodes.
The speeds' logarithms were normal with a deviation of 0.2. On separate machines that was 0.13 to 0.49, apart from the first seconds, and speeds one to three minutes apart had a correlation of 0.3 to 0.7.

| the speeds after the loss | before | now |
| --- | --- | --- |
| stay as they were | 1.30; 1.51 | 1.17; 1.28 |
| have a correlation of 0.7 with those before | 1.31; 1.53 | 1.25; 1.38 |
| are drawn anew | 1.36; 1.64 | 1.37; 1.64 |

With all three sites the figure is 1.10. To count a helped group as 0.15 gave the same, but put more groups on one helper, and lost 4% in the last row.

Then 1,200 banks sent the updates of `network-three-sites.toml` within 20 s to 15 nodes with about 0.45 cores each, drawn in that way. Site c was cut off after a tenth of the bytes. There were no stragglers, and no delay between the sites.
Old and new ran alternately on 32 idle cores, two draws side by side, and every sum was checked. The cells are seconds, before and after the change.

| draw | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| until 98% had a receipt | 64; 53 | 56; 50 | 48; 48 | 53; 49 | 60; 55 | 54; 50 |
| from 20% to 98% | 38; 40 | 36; 39 | 35; 36 | 38; 37 | 42; 40 | 41; 36 |
| until the close | 91; 63 | 94; 84 | 78; 75 | 66; 68 | 81; 82 | 79; 66 |

**These runs do not establish a gain.** The first row favours the change by 1 to 18%, but in draws 1 and 2 only the old code's receipts stood still for about 10 s after the loss, which we cannot put down to the helper. The second row shows no difference.
Such a round also has time for only one move. We kept the change for its counts, by which it should be worth about 4% on separate machines. The last row is that of [a few banks that came back late](a-crowd-that-waits.md#banks-that-waited-at-a-lost-site).

To choose the helper anew whenever speeds are recorded would follow them better, but would give a group more nodes and its banks more connections. It was not built.

## Limits

- A starved node keeps its vote, and a bank that has not heard of the mark still asks it for the key. With a starved leader, the p99 receipt wait was 8 to 17 s.
- Trials mark at most a third of the nodes, so one of only two groups with slow disks is helped in part.
- Only the first model's groups are compared.
