# A node that is paused at the close

## The problem

On 30 virtual machines, pausing the ledger's leader at the close added 2.8 s to the p99 wait of a healthy round. Only 0.9 s of that was the election.
The rest was on the banks' side, although [they already leave a silent node](round-trips.md).

We cut `harrowgate-endgame.toml` to 60 banks, a million parameters and a 9 s deadline, with links that carry the download in 0.75 s, ran it on 30 nodes
on one machine, and logged the start and end of each bank's every call.

## What the slowest banks waited for

| wait | cost | what we did |
| --- | --- | --- |
| The close cut a straggler's upload short. Each cancelled call, and its two retries, counted as a node's failure, so the bank shunned about 20 sound nodes for 3 s. It then asked the paused node, and had nowhere better to go until a ping failed. | 2 s | A call that its caller has cancelled blames no node. |
| Every bank found the paused node only during its download, after it had sat idle through the election. | 0.2 to 0.4 s | A quarter of a second after the close or the deadline, a pulse says that the round is overdue. Banks then open their connections, and shun a node that stays silent while most others answer. |
| Each request to the paused node had its own time limit, and the last of them began near the end of the download. | 0.3 s in the bank that we read | A download counts from when the node fell silent. Nodes that are left over after each dozen now join a dozen, so none is first asked at the very end. |
| A bank that began to wait at the close asked for the placement, which needed the ledger, or the paused node. | the election, or 1.5 s | That answer may now be a little old, and its node gets 1 s. |

The first mattered most. Ten of Harrowgate's 300 banks are such stragglers, which is enough to set the p99.

A healthy round publishes before it is overdue, so nobody connects early. Nor does anybody in a federation too large to be invited to connect.

## Figures

These are the added waits of the slowest of 60 banks, ten of them stragglers, one figure a round. The two builds ran side by side on a busy machine, with no network delay.

| | before (5554f15) | after (a3d5215) |
| --- | --- | --- |
| healthy | 0.59 s | 0.72 s |
| leader paused at the close | 2.41, 2.14 s | 1.10, 0.99 s |
| leader paused 50 ms before it | 1.51, 2.21 s | 1.05, 1.49 s |
| leader paused at publication | 0.58, 0.56 s | 0.43, 0.24 s |
| calls given up as late, in all | 430 | 144 |

The 1.49 s was two stragglers that asked the paused node for the placement. That limit was cut from 1.5 to 1 s afterwards, and not measured again here.
In an earlier pair of runs the healthy round took 0.35 s before and 0.34 s after.

## What we guessed wrong, and did not build

- **Our first copy of the workload had two stragglers, and did not show the problem**: 1.0 to 1.3 s. It first appeared, as one bank at 2.26 s, in a run that was meant to show a gain.
- **The manifest's vouchers cannot name the paused node.** A round publishes as soon as two replicas of each shard have reported, so sound nodes can be missing from it too.
- **Counting from the node's silence gains little by itself.** In a model with a fixed time for each request, it took the median download with one stopped node from 1.10 to 0.99 s, and
  the p99 from 1.21 to 1.19 s, against 0.82 s with none. No request moves while the bank's link is still busy, since that rule protects slow links.

## Still open: two slow replicas of one shard

With both at 1 MB/s from the close for 15 s (12 nodes, 100 banks, a very busy machine), the p99 added wait was 6.4 to 15.8 s in twelve rounds before this change,
and 1.6 to 15.2 s in fifteen after it. So it is no better, and worse than the 7.6 to 10.1 s in [slow-nodes.md](slow-nodes.md). The calls of three slow banks showed three things:

- The round publishes before the standby has its copy. Banks moved to the standby after 0.4 s, and then waited 8 to 10 s there, presumably while its copy queued behind their abandoned requests.
- Two sound nodes were late for a bank's first requests and were shunned for 30 s, which left that bank on a slow node until the fault ended.
- Two sound nodes lost touch with the ledger for some seconds, and refused downloads.

Holding the publication until the standby has its copy, for a second or so, might remove the first. It was not tried.
