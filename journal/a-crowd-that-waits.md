# A crowd that waits

## The problem

On 15 separate two-core nodes, the first round of `workloads/network-three-sites.toml` had not closed after 280 s (commit d5b86c8c). An older commit had published it after about 160 s.
At 60 s the nodes were 85% busy, mostly with pieces. At 220 s they were full, and each took only 10 to 25 MB/s. There was no election.

## What the counters showed

| | |
| --- | --- |
| The leader's etcd had sent 3.6 GB to its clients, and two other voters 0.3 and 0.6 GB | Reads of ranges took 8% of its process at 60 s, and 18% at 240 s |
| For 500 commits, a node had about 2,000 questions about the third disk and 3,000 confirmations | Each bank should cause at most one and two |
| A node had refused 14,000 to 43,000 waits for the manifest, and answered 32,000 to 48,000 pings | Two that we looked at had over 5,000 idle connections, and at one 2,700 waited for a handshake |

So one cost grew with the square of the banks, and three reactions to a slow ledger made it slower.

1. A bank whose entry was pending went from node to node, through the whole cluster, to ask about its third disk.
2. A node outside its group does not follow its entry. Asked to confirm it, **that node listed all the group's receipts from the ledger**, up to 2,000 of them, to learn whether this one was saved.
3. Once the ledger took over 2 s, every node stopped its pulses, in case it had missed the publication. All waiting banks then moved to other nodes, which were as far behind, and each move cost handshakes and pings.
4. A node whose view was old gave each call less time, down to 0.5 s. That included the marks which would have ended the banks' waits.

## What changed

- **Whether an entry is saved takes three keys:** the mark, the marked entry and the bank's own. Only an entry that needs no mark, and stands behind it, still takes the list. A busy cluster has few of those.
- **A bank in a crowd asks its own replicas about the third disk**, until one fails or 30 s have passed. The node holds that question for longer as more entries are pending, and only one caller at a time tries to save a long list by its pieces.
- **With 1,000 banks, pulses go on** until the view is 30 s old, or 8 s near the round's end. A bank pauses from its second failed wait in a row.
  So a node that has lost only the ledger at the close costs its banks up to 6 s more.
- **A call's time shrinks with the ledger's silence**, and no longer with its slowness. A node's own loops always get the full 4 s.

These were not timed one by one, and one machine does not show the collapse: it needs groups of thousands, and a ledger that is far away.

## The second run

Commit 6657f224 did not collapse. Its machines were slower, and needed 103 s for the bytes alone. The round closed at 316 s with 9,114 banks, and the added wait was 219 s, so **the target is still missed by far**.
At 100 s, two nodes spent 4 to 5% of their process on handshakes, and under 1% on waiting banks. In the download, handshakes were 22%.

| for each bank | | why |
| --- | --: | --- |
| pings | 29 | A bank makes too few calls to learn that nodes are slow, so it takes 0.7 s for silence. A ping needs a second connection |
| handshakes that were not finished | 18 | We take these for dials that outlived their calls: Go cancels those when idle connections are closed. The node computed each all the same |
| questions about the round | 15 | Among them is whether its pieces are lost: once a minute, and after each poll while the round is closed |
| polls for the manifest | 32 | These are the usual ones of 6 s, on a connection that stays |

- **One of 1,000 banks or more now expects 1.25 s for a handshake or a ping from the start.** Every rule for lateness already follows that figure, so pings, doubts about a site and second calls all come later. The price is that a node which really stops costs such a bank about 6 s, from 2.
- **A node looks whether the caller is still there** before it computes a handshake.
- **Such a bank asks about lost pieces** after 30 s of a closed round, or five minutes of an open one.
- **Its pause is 8 s at most.** It had been 16 s, and a tenth of the banks learnt of the manifest over 26 s late.

On one machine, 2,400 small banks came within 10 s to three nodes that shared one core. In one run each, these changes took the pings from 4,478 to 935, and the unfinished handshakes from 2,236 to none.
The nodes' processor time fell only from 27.9 s to 27.3, and the added wait stayed at 18 s, since that core was full either way.

That run showed one more cost. On a busy cluster nearly every commit is answered as pending, and each bank then had the replicas sign for it alone, twice if they were slow.
The banks that one mark saves now share one statement, as those that commit together do. In one more run that took the requests for a bank from 16.7 to 13.2, the processor time to 22.1 s, and the p99 added wait to 12 s. The machine was less busy by then.

## The third run

At commit a848992b, on machines that were a fifth quicker, all 10,000 banks were in and no handshake was left unfinished. The nodes spent 11.5 core-seconds on a GB, from 22. That commit has other changes too.
The added wait was 104 s, **which still misses the target of 35 s for a first round**. The nodes were 20 to 37% idle while their doors held banks back for want of processor time.

## What was left

- A bank closes its connections between its steps, and makes new ones for the download just when all the others do.
- In the first run the collector took a quarter of a node, since it scans the stacks of 9,000 connections. We take that for an effect.
