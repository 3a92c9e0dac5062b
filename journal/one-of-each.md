# One way to ask peers, one timer for a hung disk, and one format for small files

A reading of the whole code found twelve mechanisms that notice a slow or stopped node, and no page that listed them.
It also found the same few loops written several times, and the copies had drifted. Of two functions for taking turns,
one skipped slow nodes and the other had forgotten to. So with key holders, a round could wait 250 ms for each slow node
before anybody else began to open it.

## What was merged

| now | before |
| --- | --- |
| `peers.Survey` | three loops: for health, for the overview, and for what nodes hold before a drain |
| `peers.All` | six loops that asked several peers at once: [see below](#asking-all-at-once) |
| `peers.First` | two hedges: for files, and for sketches |
| `peers.Turns` | two functions: for the cluster's next step, and for the key holders' opening |
| `clock.Silence` | three timers: for a node's writes, for its reads, and for a voter's syncs |
| `durable.EncodeRecord` | four formats: a bank's, a key holder's, a node's and a voter's |

No timeout changed. The aim was to have one place to read and to test, and not fewer lines.
[Who suspects whom](../docs/failures.md) now lists every suspicion.

The record had been read with a JSON parser, which takes `"Value"` for `"value"`. That is harmless, but a voter's files used to
notice any flipped bit, so the bytes around the value are now compared exactly. A test flips each bit in turn.

## What was left apart

A prototype went further, and two of its merges would have changed behaviour. We found both by reading, and timed neither.

- It kept **one memory of late nodes**. But a standby forgets a failed probe at the next good one, and a fetch remembers
  for 60 s. With one memory, a node that had come back would have been asked last for a minute.
- Its hedge had **at most two calls under way**, as the fetch has, because a file is large. A sketch is small, and may be
  asked of all three replicas. With two hung disks the third would not have been asked. So the limit is a parameter.

Three loops that ask peers are still their own, because none of `All`, `Survey` and `First` does the same:

- The leader's `sendProbes` keeps one probe under way at each voter from one step to the next, so that a late answer still counts.
- The standby's `prober` shares one call to a node among all the shards, and records each answer as it comes. The call outlives the shard
  that began it, so that the end of one shard's work is not taken for a failure of the node. It also asks only the nodes whose last answer is stale.
- `ingest.replicate` is no `First`, since it needs two successes, its replicas can change while it waits, and a late copy goes on after the answer.

A bank moves a late request and does not repeat it, so as not to keep a slow link full. Founders, voters and the writers of checkpoints take turns by their
place in a short list of their own, which is one line each.

Manifests and the banks' signatures keep a hash before their bytes, and are not records. They are not small: a manifest of 10,000 banks has up to 0.85 MB,
and is kept for ever on three nodes. A record would hold it in base64, which takes a third more, and every read would pass it through a JSON parser.
That would have saved two functions of five lines. We set it aside by this arithmetic, and did not time it.

## Asking all at once

At first we left the second clock of a deadline alone, because it stops at the first yes, and `Survey` would wait for a stopped neighbour.
A later reading found four more loops of that kind, which the list above had missed: a trial's references, the check of formats at a start,
the voter's survey, and the calls to key holders. They differ only in when they know enough.

`peers.All` yields the answers as they come, so each of them is now a `range` with its own `break`, and so is `Survey`. The other choice was a `Survey`
with a callback that says "enough". But the key holders' loop goes on for a while after it has enough, which a loop says more plainly.
`All` cancels nothing itself, since a voter learns the membership from late answers too. No timeout changed. One behaviour did: the deadline's
check no longer waits for its cancelled calls to return.

## Greetings, and two nodes that agree

A review asked for one greeting in place of four, and one way to have two nodes agree in place of eight. **Neither was reached: there are still four, and seven.**
We judged the merges below by reading, and built none of them.

| greeting | when, and between whom | why it stays apart |
| --- | --- | --- |
| `voter.greet` | Voters, on the ledger's port, before they vote | It must end before there is a ledger, and the voter is changed only for a failing test |
| `witness.survey` | Each model, at a start, a close and a roll call | This is the common one. It carries commitments, the end of the orders and the last restore, and the depositions were built on it |
| `Restores.Ask` | With an existing etcd, once at a start | It reads the health, keeps nothing, and stops at the second answer. The common greeting waits for all, and what it hears binds |
| `AskWhetherRevoked` | While a node has no ledger | Its answer is a refusal, on a new connection. The others take no greeting from a revoked node |

| loop | what it does that the others do not |
| --- | --- |
| `OnWitnesses`, with `OnTwoNodes` | Makes a call until two or three have accepted it. Orders, letters, shares and restores all use it |
| `agreeOn`, with `AgreedNodes` and `AgreedPolicy` | Goes on until two answers are equal, so a node may be asked again |
| `agreedSnapshot` | The same for a backup, but of all nodes at once, since the head keeps changing |
| `ConfirmReceipt` | Asks several at once and keeps their signatures. Its round trips are part of every round's wait |
| `agreeOnMail` | Takes a letter from any one, and a key only from all that it needs |
| `NeedOfUpdate` | Counts answers for and against, and waits for the replicas |
| `twoNodesSay` | Takes silence for no, and never tries again |

`complain`, which the review counted, needs no agreement: it tells two nodes, and one is enough. `agreedSnapshot` was not in its list.
One loop for all would need a switch for each line of that table, in the code that guards promise 12.

The numbers were merged. `round.VouchersNeeded` replaced two more constants for the two, and `round.NodesForMostWitnesses` both spellings of the five.
