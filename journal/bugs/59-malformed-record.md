# Bug 59: One malformed record crashes honest nodes at every start

Status: mended.

## How it showed

A round without results, a group without shards, a head with two nodes, an address without TLS or a key of no known kind made every node panic or exit, also after a restart.
Nobody could then revoke the node that wrote it. The generated liars had met such panics, and excused them.

## The cause

Nothing checked a record's shape, and a record that could not be decoded ended the process.

## The fix

- `builder.apply`, in `ledger/records.go`, checks each record where it is read: that it decodes, that it is under its own key and in its own stream, and that its lists and numbers fit.
- A record that fails is left out, and the view says so until it is replaced or deleted. The node stays up, serves what has published, and takes orders.
  It takes no other step, gives no receipt and vouches for nothing. The status names the record.
- Once an operator has revoked a node or a certificate, the records that failed before that are passed over. A liar could as well have deleted them.
  Only the head, which any order writes anew, and those of the round under way still count. That round must be abandoned.
- If a receipt is rewritten, or a record of a live round deleted, the node lists the ledger again. It used to forget all of that round's receipts.
- An operator can abandon a round whose record is gone or malformed, which also deletes what was filed under it.
- No round opens on fewer than three nodes. A node looks for the manifests of at most 65,536 rounds beyond the last that it has seen vouched for,
  and vouches for no round that is further ahead than that. Rounds that an operator has given up do not count.

## The tests

`TestHonestNodesOutliveAnyRecordInTheLedger`, `TestOneForgedRecordCrashesNoHonestNode` and `TestAMalformedRecordMakesNoNodePanic` in `lab/liar`; `FuzzRecords`, which also runs the rules on the view;
`TestARecordThatCannotBeReadIsNotPassedOver`; `TestAStrayRecordStopsTheRoundsOnlyUntilANodeIsRevoked`; `TestADamagedHeadStopsTheStepsAndNotTheNode`; `TestAWatcherAndANewcomerAgreeAfterOneReceiptIsDeletedOrRewritten`; `TestAForgedLatestRoundCostsNoEndlessWork`;
`TestANodeVouchesForNoRoundWhoseNumberHasLeapt`.
The generated liars no longer excuse any honest node's panic.

## The cost

A stray record that belongs to no round stops the rounds until a node is revoked, and stays in the ledger. A node that starts while the head itself is malformed stays up, and does not join.

## The attack

An independent check ran `FuzzRecords` for 179,000 executions. It also wrote some thirty kinds of odd but well-formed record into running clusters in memory, most of them also
with key holders or groups or in more than one phase, and then uploaded, fetched and wiped a node. No node panicked.

One record did harm. If a round named one node as all three replicas of a shard, that node never answered an upload, and kept its buffer until it was restarted.
It now refuses once no replica is left to ask (`TestAnUploadEndsThoughTheRecordNamesOneReplicaThreeTimes`). By reading, a record with fewer shards that arrived during an upload
made that request panic. That is now checked, and has no test. A second check read these further mends, and found no fault. It ran nothing new for them.

A stray record then still stopped the rounds until a restore. Now the revocation is enough. A later check only read that. A liar can write an old revocation again, and so have its newer records passed over, which is no more than deleting them.
