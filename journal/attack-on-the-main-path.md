# An attack on the new main path

The tester was a model, and had written none of [the third copy](third-copy.md), [the stand-ins](stand-ins.md), [the short rounds](short-rounds.md), [the shares](shares-by-speed.md) or [the two operators](two-operators.md).
**It found one loss of a receipt, by reading, and one way to lock a bank out.** No run with random faults lost a receipt or gave a wrong sum.
The runs shared four cores of a machine whose load average was 90 to 130, so they say nothing of speed.

## What was found

| find | how it showed | what became of it |
| --- | --- | --- |
| A receipt could rest on a sum that a strike then voided | A saved entry's bank missed its answer. A replica died, and its spare copied a sum that also had a pending entry, and signed for it. The bank asked again and got its receipt. Two more disks were lost, the pending entry was struck out, and the round never published | Mended. `client/voidable_test.go` failed in five runs of eight without the mend |
| A bank with new private keys could go on showing its old certificate | A resident bank was refused once the old one was revoked, in one run of two. A TLS ticket that came just after `join accept` was kept, and written to the disk, as the new key's. A unit test shows that every time, and we infer that it was the cause | Mended, with that test |
| One operator can announce the highest edition of letters | By reading. Nodes then save no later letters on their own disks until they restart | Mended |
| The test of a voided sum had lost its subject | It struck nothing out, and passed by a coincidence of its numbers | [Put right](checked-tests/third-copy.md#the-verdict) |

## Two disks at every stage

On five or six real nodes, two replicas of one shard were destroyed, and the waiting banks were killed. Each bank that had a receipt lost its state folder, and never sent again. The others sent again, half of them from nothing.
One reader waited through the loss, and another came after it. Both had to get the same manifest and values, with every bank, within 1e-5 of the true average. The cluster then had to mend its copies and pass an audit.

| the third copy | rounds |
| --- | --- |
| a small round, of 40,000 values | 20 |
| pushed pieces of 600,000 values | 26 |
| the same with 8 banks of a roster of 90, so that busy nodes leave it to a sum | 35 |

All 81 rounds were right. The disks went during the uploads, with entries pending, just after a receipt, in a closed round, in a published one, and after a fetch. Six entries were struck out.
In about two rounds of three, the third replica had just been paused so that a spare stood in, or had just returned and been given a share.
No node measured a speed in these runs, so shares moved only for that return.

640 more rounds ran in simulated time, with the real nodes and clients on five to seven nodes, with and without zones and groups. Copies were slowed by up to 9 s, and a third of the answers to commits were lost.
In half of them, wild speeds moved the shards about once a second, and in a third nodes were marked quiet at random. In two of three, another node had died or lost its disk before.
All were right, **although they ran before the first find was mended.** So random faults at that number do not find a loss which takes three faults in one order.

## With one node's kit

| the liar | the result |
| --- | --- |
| agrees to every accusation as a juror, while one honest node cannot call another | Nobody is marked down, and the rounds publish |
| writes the least and greatest integers as speeds, lapses and times of marks, and marks up to all nodes quiet | The rounds publish, and every shard has three different nodes |
| reports a speed that is infinite, or no number | The same |

Those are `client/false_marks_test.go`, in memory. Striking a saved entry and false statements about disks have the tests of `pending_test.go` and `three_disks_test.go`, which were read and not added to.
A liar that signs for a disk that has nothing still counts as one of the three, as [the limits](../docs/guarantees.md#what-no-code-can-prevent) say.

## With one operator's kit

On six real nodes with three operators, one alone tried to revoke an operator and a node, to drain, to revert, to lower the retention and to expire rounds. Each was only proposed. `recover` refused to name a running node as gone.
The replays were judged by reading, beside the tests that exist: a proposal that was used, withdrawn, old, the operator's own or another model's, a permit of another restore, and an order that says more than its subject. None gets past a node.

## Kept connections

Five resident Python banks played quick rounds on six real nodes, and checked each average. Meanwhile all certificates were renewed, a bank and a node got new private keys, and the banks got a new key.
Connections that had been opened before were kept in use. After the old keys of that bank and that node were revoked, and then an operator, a bank and a node by name, every later request on them was refused.

## New authorities by letter

This was only read. Neither a node nor an operator can plant an authority, since the list's hash is inside a letter that an active authority has signed. An old letter cannot bring a retired one back.
No numbered promise is weaker, but two things are:

- To replace the authorities used to end a leak of their keys. Now a thief who gets a letter delivered first stays trusted at that member, and only the comparison of fingerprints shows it.
- A read-only kit used to fix whom its owner trusts. Now its state folder can add to that, with no signature. The mend would be to keep the signed letters there, and to verify them from the kit's own authorities at each start.

[Both were mended later](planted-authorities.md).

## The promises under load

Two runs recorded each call of eight banks, an auditor and a reader at each node, while nodes were killed, paused, cut off, starved, or given empty and old disks.
One had five nodes and small rounds. The other had seven nodes in two groups, 400,000 values, and all three kinds of model. The programs were those of commit 6657f224.
Together they made **177 rounds, 46 faults and 25,461 calls, and broke no promise.** All 1,038 receipts are in their manifests. The checker shares no code with the product, and caught 19 of 19 doctored records.

One run of [the project's own check](../lab/promises/README.md), with key holders and two models, had 140 rounds and 75 faults. It reported 215 violations, all because its probes asked for the second or third shard of a round that now has one.
Without those calls its record has none. The probe now turns to the first shard.

## The scripts of earlier checks

These scripts are not part of the project. Changes of the product had made some of them wrong. Their set-ups were changed, and every check was left as it was.

- The rigs for backups and upgrades deal two operators, and have one give every order. Those orders were now only proposed, so some scripts broke, one saw its bug, and one passed for nothing. They now set `allow_one_operator_to_act_alone`.
- One rig waited until three nodes had one snapshot and no other. Keepers now keep former ones too, so it waits for three that have the same pin and share a snapshot.
- One script waited for failed reads to be logged as damage, which they no longer are. It counts the reads' errors.
- One needs an update that has its receipt and is on only two disks, in order to look at a metric. No such state exists any more, so it cannot run.

## Narrow links

One script showed its bug again. In it, 24 banks of a million values begin at once, each node takes copies at 0.5 MB/s, and the deadline is 30 s.
Commit 99198333 had all 24 in after 36 s, in one run. Commits f2b767f6 and a2631b48 closed at 60 s, which is as long as a close can be put off, and left out 5 and 6 banks.
A round of that size always pushed its third copies, however narrow the links were.

A round now counts as small only if its bytes would pass within the deadline, at the best rate that a copy has lately had. All 24 were then in after 38 and 41 s, in two runs.
The best rate is what a busy processor changes least, and a deadline counts as at least 30 s. So a round of 10 MB is still pushed unless no copy has reached 0.33 MB/s.
A limit of 32 MiB in place of 128 also passed, but would have slowed the rounds of boosted trees on good links.

## Not tried

Key holders and differences with two lost disks, a large round, power cuts, and reverts under random faults.

## The last check of the promises

The same model ran its check again on commit 97bd4fab: 261 rounds, 110 faults and 32,595 calls broke no promise. The later changes to the door, to narrow links and to the ledger's second calls had no such check.
