# Work that is not useful has a budget

## The problem

A stress test of 51b61273 found that trouble made more work.

- Five nodes that each took 0.5 MB/s from the others gave 4 to 6 receipts where 57 fit. Every copy was late after a fixed second, so each got a third copy and began a trial of 9 MB, on the link that it measured.
- Nine healthy nodes, 150 ms apart, asked for 974 MB of trials while banks uploaded 631 MB.
- A copy that was crossing a full link was given up, because its sender could not see it move ([bug 137](bugs/137-nodes-behind-narrow-links.md)). So was a piece whose link froze ([bug 115](bugs/115-a-link-that-freezes.md)).

## Seeing progress

| option | outcome |
| --- | --- |
| Ask the kernel how many bytes were acknowledged | Not built. A paused node's kernel acknowledges too, and a proxy takes everything at once. |
| More patience after a slow ping | Tried before, in bug 137. It makes a second pause cost 10 s. It is kept only for two slow pings in a row. |
| **The node sends a heartbeat on the call's own connection** | Chosen. It needs no second connection or handshake, a paused node sends none, and it says whether bytes are arriving. |

So pings have no share of the budget: they have all but gone. On narrow links with 114 banks they fell from 4,972 to under 10. The ping that asks after a lost call stays, since only a second connection can show that.

## When a transfer is late

`peers.Pace` keeps a rate and a round trip for each peer. A peer is held to its own rate, or to the middle one of the others' if that is higher. With its own alone, a node that got slow by degrees would never be late.
[failures.md](../docs/failures.md#when-a-copy-or-a-fetch-is-late) has the rules. Three things keep the budget from delaying a failover: a failure costs nothing, a silent peer is late whatever the budget,
and so is a peer that has just been clearly overtaken. In debt, the limit is nine times the usual, which on a quick network is still under the old second.

## What each change gains

Receipts by the deadline with the review's `narrow_links.py`, of 57 that would fit if nothing else crossed. Each row adds to the one before, and each cell is one run.
The machine was shared, with a load of 60 to 190 on 32 cores, and runs of the same code differ by about four receipts.

| | 1x | 2x | 5x | 10x |
| --- | --- | --- | --- | --- |
| 51b61273 | 6 | 4 | | |
| heartbeats alone | 5 | 5 | | |
| a measured limit, and a budget that is charged afterwards | 14 | 15 | | |
| charged in advance, and a lucky win counts as waste | 22 | 17 | 16 | |
| [the door](door.md) | 23 | 28 | 30 | |
| no trial that the best link could not carry in 2 s | 29 | 23 | 32 | 30 |
| 64 kB to spare in the budget, not 2 MB | 26 | 31 | 31 | 34 |
| a bank uses every node while links are short | 31 | 34 | 36 | 23, with two other experiments on its cores |
| a bank that has queued moves late pieces too | 32 | 34 | 34 | 37 |

**The target of 60% (35 receipts) is met only at some loads**: the last row has 56 to 65%, and at least 92% of its best from 2x on. By estimate, 43 is the most that any code could get, since the ledger, the partial sums and the packets' headers cross those links too.
Three times as long a queue at the door gave 30, 35 and 25, and fewer turns with it 27, 29 and 34, so neither was kept.

`make overload ARGS='--only link'` also checks the sums. Its links are harsher: each pair of nodes has its own, with a queue of 50 ms. It gave 26, 30 and 26 receipts at 1x, 2x and 5x.
Later, while a whole CI run shared the machine, it gave 16, 20, 21 and 20 at 1x to 10x, with every sum right. The earlier code then got 22 at 2x beside 21, so the last change is not the cause. **That is 28 to 53%, well short of the target.** Why was not traced.

| nine nodes in three sites, 150 ms apart (`site_traffic.py`) | bytes between sites for each uploaded | trials | receipt wait, p50 and p99 |
| --- | --- | --- | --- |
| 51b61273 | 2.39 | 974 MB | 3.4 and 5.9 s |
| heartbeats, the measured limit and the first budget | 1.27 | none | 3.4 and 4.5 s |
| all of it, with the door, and a load generator that now also waits for the receipt to be confirmed | 1.32 | none | 4.6 and 6.8 s |

Bug 137's own case, 20 banks behind a relay of 250 kB/s, got no receipt in 150 s before. It took 171 s with the first budget, and 56 s with the second, both without the door. With the door it took 53 s.

## What failover costs

The slowest receipt, in seconds, of 40 banks at seven nodes. Each figure is one round, on the same busy machine.

| fault | 51b61273 | this, without the door | with the door |
| --- | --- | --- | --- |
| a node is killed | 0.3, 0.3 | 0.2 | 0.4, 0.3, 1.3, 0.4 |
| a node is paused | 2.5, 2.4, 4.5, 4.1, 4.0 | 4.0, before the fix below | 3.4, 2.6, 5.1, 4.8, 2.6, 2.9, 2.8 |
| one link falls to 0.5 MB/s | 2.9, 3.5, 2.4 | 3.2 | 2.7, 2.7, 2.8, 2.8, 3.7, 4.4, 7.7, 8.8 |
| two links of one shard fall to 1 MB/s | 10.4, 12.3 | 12.1 | 11.4, 10.5, 13.6, 10.3 |

**With the door, one slow link sometimes costs 8 s and not 3.** In the run that was traced no piece took over 2.3 s, and the time went in queues. By reading, the slow node and its neighbours keep
their doors shut until it is marked. That is not fixed. The longer figures for a pause, old and new, come from cores that had other work. In a traced run each piece left the paused node after 2.0 to 2.2 s.

## What went wrong

- **Charging afterwards** let a whole burst start its third copies before any had proved needless. And on a full link the third often wins by luck, which counted as proof and began a trial. In 150 s, 157 calls of trials were cut short.
- **One slow node makes banks queue, and a bank that had queued never moved a piece.** With the door, three runs in a row had a receipt of 11 s, which lasted until the link recovered. A limit of 12 times the usual for such banks was not enough.
  They now use the same limit as others.
- **A pause cost 4 s.** Once the transport, and not the bank's own limit, gave up the paused node, the bank asked the next replica for acks, and that one waited 2 s for the paused node. A quick bank now sends the piece at once.
- **A node with one measured peer never learnt its rate**, since a peer was only compared with others. A test of 100 slow copies found 100 third ones.
- We expected the trials to be nearly all of the loss. After them came half-done uploads, and then idle links: to save handshakes a bank kept to half of the nodes, so its copies crossed half of the links.

## What is left

- A bank's moves are not charged to any budget. They stop only while most of its requests are slow, or after `overloaded`.
- Trials of a node that is already marked are not charged. They stop while most peers are late.
- Behind the relay, which queues for seconds, probes timed out and sound nodes were marked down and up again, 13 times in 150 s under the first budget. A probe does not follow what is measured.
- A standby's limits for taking over a sum are still fixed, since the slack of 10 s rests on them.
