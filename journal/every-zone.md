# Every shard in as many zones as work

**The problem.** After a site had come back, shards stayed in one or two sites for good ([bug 615](bugs/615-returning-sites-get-too-few-shards.md)). Spreading had three exceptions: only idle nodes took shards, each had a cap, and only a retired round's last shard was looked at.

| option | verdict |
| --- | --- |
| Spread before the load is balanced | It mends the reported order of events. A site of which one node stays down still lacks shards, because of the caps |
| No caps at all | Right, and simplest. But a site's nodes come back seconds apart, so the first would take a copy of every retained round, and a retired round is never dealt again |
| No caps, and a later node takes shards from its neighbour | Every restart in a site of two would then move all retained rounds twice |
| **Caps for the first 10 s after a zone begins to work, and none for a shard in one zone** | Chosen. The clock decides only when the last shards move, and the end state does not depend on it |

**Looking at every shard** of 10,000 retained rounds at each change of the ledger would take about a million look-ups. Placements change only with the head, so a node looks once for each head that had nothing to spread.

**What is left.** A cluster of just two zones can still have a shard in one of them while the other's nodes are all marked slow, as before. The status does not yet name a shard that is in too few zones. The simulation checks it at the end of each seed.
