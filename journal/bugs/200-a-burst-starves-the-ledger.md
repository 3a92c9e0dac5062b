# Bug 200: A burst at nodes that are short of processor time starves the ledger, and no bank gets a receipt

Status: partly fixed.

## How it showed

An independent check [looked for the cause of an overload that no node announced](../promise-checks.md#the-overload-that-was-not-announced), at facee1e6. Five nodes had banks with 4 MB each, a quorum of 20 and a deadline of 20 s.
The nodes were slowed, so that together they got about a quarter of a core. The last column counts what came while they were slow.

| what slowed the nodes | banks | runs | `overloaded` | receipts |
| --- | --- | --- | --- | --- |
| nothing | 300 at once | 1 | 0 | all 300, in 12 s |
| they shared a core with 20 busy processes, for 20 s | 30, two in a second | 3 | 0 | all 30 |
| the same | 300 at once | 4 | 0 | **none** |
| the same, for 60 s | 300 at once | 1 | 14 | **none** |
| signals stopped and continued them, for 20 s | 30 at once | 1 | 0 | 11 |
| the same | 300 at once | 3 | 0 | **none** |

The round closed a few seconds after the nodes had their time back, and most banks got `round_closed`. It showed with the script's proxy and relay, and with neither.
Signals are the harsher way: with them, and a little less time, even banks that came in turn got only 5 or 6 receipts.
That breaks §Q10: the burst starves the deadline, and overload is not an explicit answer. It costs time and a place in a round. These runs did not fetch the sums.

## The cause

Nothing limits the work that comes before admission. A bank must first hear the round's key from two nodes, and each reads the ledger for that. The ledger runs in the node's own process, beside its TLS handshakes.
In the run of 60 s, handshakes took 48% of one node's time, and its handlers 16%. So the reads time out, and the nodes answer `unavailable`, mostly with "cannot reach a majority of the ledger". They did so 11,066 times in that run.

The banks then add to the load. One that waits asks a further node every 500 ms (`remote/mail.go`). It pings each silent node on another connection after 700 ms (`transport/liveness.go`), which made 11,529 pings.
It pauses for at most a second before it begins again (`remote/backoff.go`). Few banks get as far as the queues that say `overloaded`, so this is not [bug 120](120-a-rush-holds-a-straggler-back.md), which is in those queues.

## The test

`TestABankSparesNodesThatHaveBeenTooSlowForAMinute`, in `internal/bank/remote`, shows only the banks' part, with a model of the nodes: after a minute of refusals,
one bank still makes about five requests a second. Before the fix it failed 300 times of 300. `porch_test.go` in `transport` and `door_test.go` in `admission` have the nodes' part.

With real processes, the case `a-burst-at-starved-nodes-gets-receipts-or-refusals` of `lab/promises` shows it. Before the fix it failed three times of three. A faster core may hide it.

## The fix

A bank now [waits before any work is done for it](../door.md), on one connection, and a starved node puts off its handshake.

Before that, two changes to the bank were tried, in two bursts each, to test the cause. **Neither was kept.**

| what was changed | `overloaded` | receipts in time |
| --- | --- | --- |
| a connection is kept after a refusal | 0 and 1 | none |
| a bank waits 8 s before it pings or asks a further node, and 20 s for the key | 67 and 95 | 9 and 8 |

In the second the nodes also got about 40% more processor time, so the comparison is rough. It would make each paused node cost every bank 8 s or more.
A mend should grow these waits only while all nodes are slow, or limit the handshakes that a node does at once.

## What it cost

A bank whose node has stopped, in a cluster that is starved as well, may lose its place by up to 30 s. After a long outage a bank may pause for 8 s.

## Goodput at ten times the load

**Since then:** With [a window](../window.md#starved-nodes), starved nodes keep their goodput at ten times the load. They and nodes with slow disks still miss the 85% now and then, and nodes on narrow links by far ([the last runs](../slow-disks.md)).

§Q11 promises 85% of the best goodput. An independent review measured 63% and 71% with starved nodes at 5a25a4ca. Profiles of five nodes with half a core between them show no one large waste:

| work that brings no receipt, with 2,500 banks | how much | now |
| --- | --- | --- |
| Connections that are accepted and refused. Each bank called three nodes at once | 7% of the time; about 5,600 refusals | In a federation that was founded with 1,000 banks or more, a bank first hears from one node. About 3,100 refusals |
| Trials of each other's speed, which find nothing | 9 to 66 MB, beside 160 MB of copies | A starved node holds none while it turns banks away. 9 MB in one run |
| Pulses, heartbeats and health | 6% of the time | unchanged |

The first change costs such a bank one more handshake's time before its upload.

| receipts in 20 s | 250 banks | 500 | 2,500 |
| --- | --- | --- | --- |
| before | 152, 151 | 153 | 122, 92, 115, 111 |
| with the first change | 114, 116 | | 104, 151 |
| with both | | 111 | 116 |

The first change does not act with 250 banks, so that column shows the noise of a machine with a load average of 70 to 130. **These runs show neither a gain nor the 85%.** They must be repeated on an idle machine.
With slow disks, one run at 1, 2, 5 and 10 times the load gave 32, 40, 49 and 42 receipts, so the worst overload had 82% of the best.

A machine of 32 cores with no other work then ran both commits alternately. All eight loads ran at once, each on four cores of its own.

| commit | starved nodes, at 1, 2, 5 and 10 times the load | worst overload against the best | slow disks | worst overload against the best |
| --- | --- | --- | --- | --- |
| 5a25a4ca | 140, 139, 212, 228 | 61% | 45, 26, 57, 30 | 46% |
| | 244, 255, 263, 220 | 84% | 41, 60, 58, 51 | 85% |
| | 244, 294, 281, 235 | 80% | 37, 43, 57, 55 | 75% |
| bf4d0eb0 | 131, 137, 108, 155 | 70% | 39, 44, 42, 34 | 77% |
| | 195, 221, 151, 149 | 67% | 26, 44, 34, 32 | 73% |
| | 195, 173, 174, 195 | 89% | 44, 46, 44, 43 | 93% |

**So §Q11 held in one run of three.** Overloaded nodes also give about a fifth fewer receipts than at 5a25a4ca, when a receipt did not wait for the third disk.

## The attack

Not attacked yet.
