# One way to ask peers, one timer for a hung disk, and one format for small files

A reading of the whole code found twelve mechanisms that notice a slow or stopped node, and no page that listed them.
It also found the same few loops written several times, and the copies had drifted. Of two functions for taking turns,
one skipped slow nodes and the other had forgotten to. So with key holders, a round could wait 250 ms for each slow node
before anybody else began to open it.

## What was merged

| now | before |
| --- | --- |
| `peers.Survey` | three loops: for health, for the overview, and for what nodes hold before a drain |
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

Three loops that ask peers are still their own, because neither `Survey` nor `First` does the same:

- `control.neighbourReaches` asks every neighbour at once, asks each again until the round is old enough there, and stops at the first yes.
  `Survey` would wait for a stopped neighbour, and so delay a close. `First` starts its calls one by one, and does not wait for them to end.
- The standby's `prober` shares one call to a node among all the shards, and records each answer as it comes. The call outlives the shard
  that began it, so that the end of one shard's work is not taken for a failure of the node. `Survey` ends its calls with its caller.
- `ingest.replicate` is no `First`, since it needs two successes, its replicas can change while it waits, and a late copy goes on after the answer.

A bank moves a late
request and does not repeat it, so as not to keep a slow link full. Founders, voters and the writers of checkpoints take turns by their
place in a short list of their own, which is one line each. Manifests and the banks' signatures keep a hash before their bytes,
because they are binary and may be large.
