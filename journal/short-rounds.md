# Short rounds

## The problem

Boosted trees need hundreds of sums in a row. A round of `workloads/quick-rounds.toml` has 30 banks, updates of 160 kB, and 20 ms on every path.
It added 0.84 s at commit c092c165, and 1.09 s with [pending entries](pending-entries.md). The target is 0.4 s. [The earlier entry](quick-rounds.md) counted 21 to 24 round trips in it.
A bank also waited 0.5 to 2 s for any one silent node, at each of five steps.

This entry is about the banks' side. [The third copy](third-copy.md) and the ledger's timers were changed at the same time.

## The design

A bank now takes five steps, and makes no handshake.

| step | before | now |
| --- | --- | --- |
| Connections | They were closed after each download | They stay open, if the nodes have room for 2,048 each. Every answer is checked against the revocations and the certificate's end, as only the handshake was |
| The key | Three nodes read the ledger. Then the bank stood at the door, which starts with two places, and called `begin` | All nodes answer from their views, with the placement. There is no door, unless banks already wait at it |
| The piece | Three to nine shards, each copied from node to node | One shard, sent to its three replicas at once if the link is quick |
| The commit and the witnesses | A late call was given up after 1.5 s | A second begins beside it, after twice the usual time |
| The result | The placement, the manifest, a second node's word, and the shards | The manifest at three nodes in three zones. The first two are the two words, and one replica sends the shard with its manifest |
| Tidying | Up to six calls about the last round, after the receipt and again after the download | None. The answers about the next key list the rounds that are over |

`poll.go` puts all of a bank's questions on `internal/shared/quorum`: to any node, for the key, for witnesses, for the manifest and for revocations.
`onAnyNode`, `impatientOnce`, `tally` and three loops of their own are gone. `short.go` has what only a small round does, and `survey.go` the key from the views.

### Why the views may name the key

A bank must never encrypt under a key once its rotation has been confirmed, since an expelled bank may hold it. So a key from an earlier call will not do, and neither will one old view.
But an order is confirmed only by two or three nodes that have it in their views. If *every* node names the same key during the call, one of the answers is an honest witness's.
Each answer lists the other nodes that it would tell of an order, so the bank knows whom it must hear. Any dissent, silence or unknown node sends it back to the reads of the ledger.
A node that is out of touch reads the ledger in any case.

One case rests on more. All the honest witnesses of an order may be nodes that no other has heard of, while every other node has missed both the order and its announcement.
A node greets the others when it starts, and a view that is 5 s old is not used. So that takes a liar and several nodes out of reach, which is a stated limit for orders already.

The prototype was content with all nodes but one. That is right only if the order had three witnesses, and a cluster that had lost nodes at the time may have confirmed it with two.
The price of the simpler rule is two round trips in each round while a node is away.

### When a bank sends to all three

That triples its upload. So its first piece goes to one replica, which measures the link. It then sends to all three only if two more copies take no longer than a round trip and 25 ms.
If two acks do not come in time, it gives up all three calls and measures again. A bank that runs the commands never gets that far.

### Second calls

A call is late after 50 ms and twice what its kind has lately taken, beside six round trips. The first call goes on, and a node is forgiven as soon as it answers.
If the first call wins after all, its time becomes the measure. That is the budget: a slow link or a busy cluster pays for one second call, and not for one in each round.
Where a bank asks more nodes than it needs, a call is late only beside answers that have come, so a frozen link makes none late.
Calls that were not needed go on for 3 s. To cut one short costs its connection, and the transport would never learn that its node has stopped.

Large pieces and shards are still given up when they move. Two at once would share the link whose speed is in question.

## Figures

These are 99th percentiles in seconds, in the median of 16 rounds without a fault, from three alternating runs on an idle machine of 32 cores.
Both sides have the pushed third copy and the ledger's new timers.

| | before | after | target |
| --- | --- | --- | --- |
| added wait | 0.65, 0.64, 0.70 | **0.33, 0.41, 0.32** | 0.4, and aim at 0.3 |
| receipt wait | 0.53 | 0.28 | |
| nodes' core-seconds in all | 35 | 19 | |
| nodes' core-seconds in `node-banks.toml` | 36.4, 37.5, 36.9 | 33.5, 32.1, 31.0 | |

The first round, which has the handshakes and TCP's slow start, still adds 0.75 s.

**The bench's banks changed too.** They began each round as a new command would, and now keep their client, as banks in Python and Go do. `reconnect = true` gives the old way.
The changes were not timed one by one. In the prototype each was worth 0.05 to 0.25 s once all the others were in place, and several gained nothing alone.

A bank of `node-banks.toml` causes 11 requests and no handshake after its first round, where it caused 14.5 requests. That was counted with 200 banks.
Seven are its own: two for the key, the piece, the commit, a witness, the manifest, and the second word. Four are between nodes: two copies, and two statements about the disks.

### Where the time goes now

The machine was too busy to time 20 ms, so we traced eight banks with 100 ms on every path, where round trips stand out.

| step | round trips | durable writes in a row | the floor |
| --- | --- | --- | --- |
| The operator's order, only in the bench | 1 or 2 | 1 | 0 |
| The key and the placement | 1 | 0 | 1 |
| The piece | 1.5 to all three; 2.8 through one | 1 | 1 |
| The commit, until the leader has filed it | 1.5 or 2 | 1 | 1.5 |
| The close, until the replicas know | 1.5 | 1 | 0.5 |
| The result, the witnesses' answers and the vouchers | 1.5 | 2 or 3 | 1 |
| The publication, until the followers know | 1.5 | 1 | 1.5 |
| The manifest and the shard | 0.5 to 1 | 0 | 0.5 |
| In all | 10 to 12.5, or 14 through one replica | 7 or 8 | 7 |

The round trips are from the trace, and the writes are from the code. The trace showed no wait for a timer. The commit's statements and the witnesses take two more round trips, but beside the close.
TCP's pacing spreads 160 kB over 0.4 of a round trip, on each hop.

## Options and wrong guesses

- **A shard that moved to other nodes in each round.** The first trace had a piece that took nine round trips on a connection that was open. TCP had never sent much on that one.
  The shard now stays for 64 rounds, and the same piece took under three. These paths used BBR. With CUBIC, Linux narrows a window after each idle spell unless `tcp_slow_start_after_idle` is 0. That was not measured.
- **Waiting for a view to have the round.** A node that was half a round trip behind read the ledger, and the bank waited four round trips for it. The argument above is about confirmed orders and not about the opening, so it now answers at once.
- **One shard only from eight banks on.** That kept most tests on the old path, which was the only reason for it. The rule is now about bytes, and tests that need shards set `AlwaysCut`.
- **That the piece meets every refusal of `begin`.** A weight of 0 failed in the encryption first, with another code. The placement now has the bank's range of weights.
- **A second piece beside a late one, with no budget.** A link that had become slow carried 11 pieces in 6 rounds. The loser of two transfers is now cancelled, and the measure jumps.
- **The shard from two of the three nodes**, so that any two answers have it. It needs no timer, and doubles every download. With one, a silent replica costs 0.1 s. Not built.
- **Asking the witnesses during the commit, and committing at the leader.** The prototype gained nothing by either. They could save half a round trip each. Not built.

## What stands in the way

- **The close is a write of its own**, after the last commit. Filing both together would save a round trip.
- **A real bank writes about twelve files a round**, eight of them on the path, each with two fsyncs. That is about 15 ms, which the bench's banks do not pay.
  Each is written before some promise is made, and read back by other processes without a lock. One log with one sync before the commit and one after the manifest would do, and needs a new format for the state folder.
- **A small sum in a large summed model** still costs what the whole model does. A round would have to cover only its first k ciphertexts.
  The first entry could fix k in the round's record, each claim would sign it, and the manifest would name it. That touches the claims, the folds and the manifests. Trees need only about twelve such sums in a job.
- **`bank/remote` grew**, from 4,930 lines at commit c092c165 to about 5,900. The shared routine saved less than the short path and the reverts added.
  The key's poll is hardly shorter on it, since a queue at one node fits "ask until enough agree" badly. What could go next is the early connecting in `await.go`, and one of the two ways to send a run.
- **A large download** is bound by the nodes' processors. On six machines of two cores, each served 350 MB/s with none idle: 27% in the program, 44% in the kernel, and the rest taken by the host.
  In a local profile the cipher and the writes were nearly all of the handler. Only fewer bytes will change that much.

## With all the later changes

Commits c092c165 and 7d20957b ran alternately on an idle machine of 32 cores, with no fault: 12 quick rounds, and one round at the brief's rate. Waits are 99th percentiles, in the median round.

| | c092c165 | 7d20957b |
| --- | --- | --- |
| quick rounds: added wait, s | 0.85, 0.85, 0.86 | 0.40, 0.41, 0.39 |
| the nodes' core-seconds | 27.5, 27.3, 28.7 | 15.3, 16.6, 16.6 |
| the brief's rate: added wait, s | 5.5, 3.8, 8.7 | 1.04, 0.74, 1.78 |
| receipt wait, s | 5.2, 3.9, 9.1 | 4.2, 3.9, 5.6 |
| the nodes' core-seconds | 111, 88, 95 | 72, 66, 69 |

Quick rounds had taken 0.33 s on another such machine. [It was neither the machine nor a later change](slow-is-quiet.md#why-quick-rounds-had-gone-from-033-to-040-s).
