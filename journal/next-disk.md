# Is it safe to take the next disk away?

## The problem

An independent check of 69fb31e lost data in three ways, none of which needed bad luck with disks.

- The runbook said to replace disks one at a time, and to wait for `sealedsum_unfinished_shards` to be 0. A script that
  polled it every 10 ms destroyed the cluster in 4 of 8 runs. All 24 emptied nodes said 0 while they held no file.
- With groups, draining the three nodes of one group lost their banks' signatures, and the audit failed for good.
- One failed write on each node lost them too, because the round retired without waiting for them.

There was one cause: four pieces of code each had their own idea of what a node must hold. The metric added two counters
that loops kept, and which were 0 until those loops had run. A drain asked for a list of shards. Retirement asked for
results and manifests. The signatures had a fourth loop, which the other three did not know of, and which took any
file with the right name for complete.

## What we did

**One list, and nothing remembered about it.** `blobs.filesOf` and `manifestsToKeep` say what a node must hold. The repair
loop works from them, and `blobs/holding.go` compares them with what this process has verified, afresh at each call. The
metric and a drain call the same function. They differ in two arguments: a drain needs files to have been read since its
order, and needs partial sums only up to the moment when the shards moved. Both counters are gone. A node that has not
joined, or is not fit, adds 1, since it cannot know what it lacks.

**The status gives the verdict, for the whole cluster.** The runbook's "wait for *its* metric" was wrong a second time: a node that was
away for 10 s has had its shards moved, so it truthfully has little to fetch, while its successors may still be copying.

**Each group's signatures are a file** of that list, from the publication on. A node takes them from the ledger while the
receipts are there, and otherwise from a peer, and checks each against the manifest. It reports the file as it reports a manifest,
and a round retires only when three replicas of each group have done so. That costs each node one more report a round,
after the publication. We have not timed it.

We did not build two other designs. `/readyz` could wait for the files, but a load balancer would then take a working node out of service after
every receipt. The ledger could hold a hash of each group's signatures, but the node that publishes does not see other groups'
receipts, so it would take their word for it, and a copy would need checking against the manifest all the same.

The check's own scripts now pass. The one that replaces disks passed 8 of 8 runs, and each of the 24 nodes had all its files when it
first said 0, after 0.35 to 0.47 s. The audit passed after a whole group was drained, and after it was killed node by node.

## What the impatient scripts found

`TestRunbookCanBeFollowedImpatiently` follows the runbook's procedures, waiting for nothing but the signal that each names.
Its first run lost the ledger, with all of the above in place. We had guessed that it was enough for a node to count the vote
that it is due. But a new node is no member, and its list of voters can be old. As far as the logs show, it believed that there were
three when there were two. The status said yes, and the script destroyed one of the two. The members always know how many they are, so now
they count the missing vote too.

The runbook also did not say to drain a machine that has gone, or to hand out new kits before the last founder goes.

At first only the procedures that touch nodes and disks had a script. Now every entry has at least one, and `TestEveryEntryOfTheRunbookHasAScript` fails
for an entry without. Most of the later scripts first cause the trouble, and check that the status, the metric or the log says what the runbook
expects. They do not run Prometheus. The entries for a miscount, a slow node, overload and a large ledger have their cure followed, but on a healthy cluster.
Two procedures were wrong:

- **After a round that nobody can decrypt**, banks were to "go on from the round before". Since [claims carry a belief](beliefs.md), an update that names
  that round as its base is refused as stale, and so is one that names the spoiled round. Training loops always name their base, so a quorum must
  submit once by hand. The runbook now says how. We did not teach the loops to skip a round, since a failed verification is when a person should look.
- **After an override that lost a round**, one file was to be deleted. Each added model has its own, and its rounds stayed stuck.

## A failing disk that was not

A node once logged `cannot write` because a round retired, and its folder was deleted, between the writing of a partial
sum and its renaming. That also raised the alert for a failing disk, whose cure is to replace the disk. Ignoring the error would
have left the alert, which is counted further down. So the race is gone: the folder stays while a write is under way, and a write that starts later is refused.

## Why earlier reviews missed these

- **The tests were more careful than the runbook.** Their helpers waited for the metric, and also for the node to be fit, for its vote, and for
  equal revisions. Nobody ran the sentence that operators were given.
- **The oracle did not know the signatures.** They were added after the simulation was written, as a note beside the files that it tracks. So "nothing is
  deleted while it may be needed" was checked for everything else. It now checks their copies at retirement, at a removal and at the end of a run, and catches two
  planted bugs in them. It also withholds a fault that would take their last copy, as it does for other files.
- **Features were tested one at a time.** With one group, a successor has either all the signatures or none, and their only test had one group and no drain. The fault tests' audit checks sums, and not signatures.
- **The same bug had been met twice, and mended only where it was met.** [Administration](administration.md) says that "nothing" from a node that has not seen its
  new shards is true and useless, and gave drains a better signal. Added models got their own exception. The first model's metric got neither.
