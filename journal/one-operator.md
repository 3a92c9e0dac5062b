# Recovery and restore from one operator's kit

**The problem.** A review of operations counted 12 commands on four administrators' machines for a power cut with one dead node, and 25 for a restore. Now they take one and three.
None of the options below was timed, since the choice is not one of speed.

## Recovery

| option | verdict |
| --- | --- |
| Nodes override by themselves after two minutes | No. Only a person can know that a node is off, and not cut off |
| Hand the override to the running voter | Not built. What a node has in memory can be ahead of the ledger that goes on, and the simulation does not play overrides, so the new interleavings would have had no check |
| **The node writes the same note as `sealedsumd override`, and replaces its own process** | Chosen. The voter's rules are untouched. The process keeps its id, so no administrator or service manager takes part. Its ports close for a moment, while it could serve nobody anyway |

The command's advice comes from the voter's own comparison of logs, which one node runs on the reports of all. It is only advice: the voters compare again.
With `--yes` it still gives up no round by itself, since a script should not drop receipts without naming that.

If the ledger has a leader and has lost writes, a node that starts too early finds that leader, and drops the override. So such nodes stay away for 7 s, which is longer than any takes to stop.

What it costs: an operator's kit can now stop the ledger from afar. It could abandon every round before. A node that has missed that operator's revocation, and can reach no voter that knows of it, takes its word.

## Restore

With a command on each node, five nodes already take five. So the operator sends the backup to nodes that run on empty disks, and those need no access to the backup's store.

An empty node does not know who is revoked, so the authority must come *before* the restore, and not after it. It then has to act only once. That undid an earlier safeguard:
the restore's id was drawn at the first start, so that one confirmation could not serve two clusters. Now each empty disk draws a random text, the warrant names them all, and the restore uses them up.

| how to keep out whoever was revoked | verdict |
| --- | --- |
| Serve nobody until the resume | The operator must give orders before it, and so could an expelled one |
| A list in the head, or on each disk | One more thing for every call to check, which a node could forge or lose |
| **The operator signs the revocations offline, as the next orders of the backup's chain** | Chosen. The ledger never exists without them, and running nodes have no new rule |

The first round is the highest that anybody knows of, plus a hundred for each second since, plus an hour of those. A number from the clock alone would have nine digits at once.

**A wrong guess:** the first form also repeated an order that had added a model. Its key comes from the order's hash, and banks remember the old one, so that is left to the operator, under another name.
Keys are not repeated from the kit either. With the revocations moved to the front, a key that an expelled bank holds would pass for clean. The authority sends the file that it wrote for that key, and `publish` checks it as ever.

## Rehearsal

A new authority, which is never saved, lists the real ones as retired. That is an existing state: their signatures verify, and their certificates open no connection. Real kits have never heard of the new one.
So no running program knows of rehearsals. No round can be played in one, since nobody there has the banks' key.

## Dry runs, and removing a model

A dry run sends the instruction unsigned. A node that lies could file a signed one.

A removed model's name stays spent, since signatures are bound to it, and its round numbers would be used twice.
Its files go at once. Its records leave the ledger a minute later, so that a node which has yet to read the order does not take that for a forgery.
