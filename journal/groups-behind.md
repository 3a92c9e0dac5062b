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

## Limits

- A starved node keeps its vote, and a bank that has not heard of the mark still asks it for the key. With a starved leader, the p99 receipt wait was 8 to 17 s.
- Trials mark at most a third of the nodes, so one of only two groups with slow disks is helped in part.
- Only the first model's groups are compared.
