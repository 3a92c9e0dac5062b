# Pending entries

## The problem

The ledger counted an update once it was on two disks, and its bank then [waited for a third](three-disks.md). In between, the entry was as binding as a receipt: nodes had added it to their sums, and witnesses had noted it. If both disks were lost and the bank stayed away, the round could only be abandoned, with every other bank's receipt. A script showed that on five real nodes, with one crash before the loss. The window is milliseconds in a healthy cluster, and 10 s beside a dead replica.

## The design

An entry is *pending* from its commit, and *saved* once its group's *mark* has reached it. Five rules follow.

1. **The saved entries are a prefix of their group's list.** The mark names the last of them. It moves to the largest k such that, in every shard, three disks cover the pending entries up to k (`custody.SavedPrefix`). A sum of m entries counts only if m is at most k.
2. **Only saved entries are witnessed.** A node signs a receipt only for an entry that it has noted, as before, and it notes none that is pending.
3. **A strike deletes a pending entry.** The transaction is guarded by the mark's revision and changes the head, and a mark is guarded by the head. So of a mark and a strike that were decided on the same view, one fails.
4. **A round closes with nothing pending.** If the deadline finds a pending entry, the round becomes *closing*: it takes no new entry, and closes once the rest are saved. A strike makes it take entries again.
5. **Nothing is deleted for a sum that has a pending entry in it**, neither pieces nor earlier sums. No checkpoint is marked until the last one is saved.

### Why a receipt cannot be struck out

A bank has a receipt only with three witnesses, or two in a small cluster, and each has noted the entry as saved. A compromised node can lower the mark and strike the entry, or simply delete it. Either way the closed round lacks an entry that honest witnesses have on their disks, and [they let no node sign for it](three-witnesses.md). That is the old argument with the old limits, so strikes need no signature of their own, and the handovers and depositions of the witnesses did not change. No order strikes anything.

A liar can also move the mark too far. The bank therefore still has three nodes sign for their own disks, with a challenge. A false mark only takes away the strike, which stops the service as a liar always could.

One thing is new. A liar can delete a pending entry without any witness objecting, and so keep out a bank that has no receipt. That bank is told, and enters again. The round still needs its quorum and terms.

### Why there is one aggregate

Strikes happen only while a round is open. Everything that binds a node or a key holder to a list comes after the close: the witnesses' lists, the final summaries, the pledges and the vouchers. None of that code changed. The quorum and the largest portion are checked at the close, on exactly the saved entries.

The close used to be guarded only by the head, so an entry could slip in just before it. With one group, or all groups in view, it is now also guarded by those groups' ticks. A node that does not follow every group takes two steps. It marks the round as closing, and waits until each such group has written a summary after that, which a group does only when nothing is pending. A round that has all its banks needs neither. Closing needs the same two signatures as a close, or a liar could shut banks out before the deadline.

### Why a prefix

The first sketch saved each entry by itself. Let entry j have its third copy in a sum that also has i, in one shard, while in another shard i is on two disks. Those two are lost, and i is struck out. The sum is then void, and j, which has a receipt, is gone. So a sum can save only all its entries together. The price is that the entries behind a lost one wait for its strike, which is 10 s after the replicas miss it. The gain is that one question and one mark serve any number of receipts.

### What a strike does

It deletes the entry's key, and appends the bank and its place to the round's record. Views list the ledger again, as they do when a forger deletes a record. Each report of partial sums says how many strikes it has seen, so a view drops the sums that a later strike has voided, whether it watched or listed. Replicas forget those sums and add up the rest from the last saved one. The files stay until the round retires.

A replica strikes when it has failed for 10 s to get a piece from anybody, and the shard's other replicas say that they lack it too. Nodes that are marked down are not waited for, since a wrong strike costs only another upload.

### Stored data

An entry that needs a mark begins with `SSE1`. One that begins with `SSR4`, as all earlier ones do, is saved at its commit. So an open round of commit c092c165 keeps its receipts, and the data format did not have to change.

## Options

None but the last was built, so these verdicts are by argument.

| option | verdict |
| --- | --- |
| Three acks before the ledger's write | Simplest, and tried earlier as a patch. It doubles the bytes between nodes in a busy round, and a slow third replica makes punctual banks late |
| Close as before, and strike afterwards | The list would change after nodes had committed to it and key holders had pledged. Nobody can prove that no first aggregate exists, since the two lost disks may have vouched. A round that fell below its quorum would have to open again |
| Witness pending entries, and let a signed strike override the witnesses | It needs a second durable memory of what is saved, with its own handovers and hearsay |
| Keep struck entries in the list with a weight of zero | Indexes stay, but a bank could not enter again, and every reader of the list would need to skip them |
| Save by the ledger's reports of checkpoints alone | No new call, but every receipt would wait for a checkpoint. The reports do count beside the answers, which gets through cuts that leave no node in reach of all replicas |
| **A prefix mark, strikes while open, and a closing step** | Chosen |

## What it costs

- A receipt waits for one more question to the replicas and one more transaction, which all the banks that wait at one time share. The witnesses are now asked after the third copy, and not while it is made.
- A close waits for the last third copy, where only the publication did. Beside a silent replica it therefore comes up to 10 s later. The key holders' work and the final sums no longer overlap with that wait.
- A deadline's close takes two transactions and a summary from each group, if a node does not follow them all.
- Each replica may keep one more partial sum for a moment.
- After the loss of a pending entry, the later ones wait about 10 s for their receipts.

Commits c092c165 and 4cfd5259 then ran alternately, three times each, on an idle machine of 32 cores. Every run passed its checks, with nobody left out.
The later commit has all the other fixes of losses too, so this step was not timed by itself. Waits are 99th percentiles in seconds, in the median round.

| workload | measure | c092c165 | 4cfd5259 |
| --- | --- | --- | --- |
| 20 quick rounds of 30 banks over three sites, no fault | added wait | 0.84, 0.84, 0.83 | **1.09, 1.10, 1.09** |
| | receipt wait | 0.72, 0.73, 0.71 | **0.98, 0.99, 0.98** |
| | nodes' core-seconds | 46.6, 43.9, 40.4 | 46.0, 46.7, 45.6 |
| 40 banks of 200 MB at the brief's rate, six nodes on one disk | added wait | 5.9, 7.4, 11.0 | 5.3, 12.8, 7.5 |
| | nodes' core-seconds | 118, 93, 99 | 95, 101, 94 |
| 900 small banks | added wait | 0.26, 0.27, 0.27 | **0.38, 0.38, 0.35** |
| | nodes' core-seconds | 18.0, 17.4, 18.0 | 18.0, 17.4, 17.7 |

So a quick round is 0.25 s slower, and a round of many small banks 0.1 s. The median receipt of a quick round moved by only 0.04 s, so it is the last banks that wait.
We did not trace why; the 250 ms between checkpoints is the first suspect. The large round varies too much to show a difference. Pushing the third copy, below, saves such entries at their commit.

## What was checked

- On five real nodes, the script that showed the loss now ends with a published round, and so does its control. A site down and a full disk give no receipt.
- `client/pending_test.go` plays the whole product in memory: a lost entry with and without key holders, a strike that voids a sum on three disks, a bank that enters again, the deadline, and a liar that strikes a saved entry or forges the closing.
- The simulation's oracle checks every mark against the disks, and that no saved entry is struck out, no pending one is signed for, no round closes with one, and nothing is deleted for a sum that has one. Planted bugs in the mark and in the close are caught at the first seed.
- 1,500 new seeds and 150 with key holders were run, with 20 strikes in the former. One failed by the oracle's own mistake: a voided sum became right again when its bank came back. 750 more passed after the last change to the strikes. Thirty seeds aimed at the loss had 24 strikes.
- A tester, a model that wrote none of this, destroyed two disks at each stage on five real nodes, and made ten attacks on marks and strikes with a node's kit. It reported no lost receipt and no wrong sum.
- The old rule for "enough disks" was not compared with `custody` in the simulation. A seeded test compares `custody` with that rule's definition, on 10,000 random lists of words.

## What is left

The first two were closed with [the third copy](third-copy.md#three-holes-that-were-closed-on-the-way).

- A bank that needs over 10 s for one piece is struck out while it sends that again. It enters anew, unless the round closes first.
- A drain, and the word that a disk may be taken away, count a replica's newest sum even if it has a pending entry. If that disk and two more go before the entry is saved, a strike could void the only copy of saved entries. No run has shown it. `blobs/holding.go` should count only sums whose entries are saved.
- Whether five nodes stay is read from the ledger's list. A liar can forge that list and its marks, and so get a receipt given from two disks. It could do that anyway, by signing for a disk that has nothing.

## Wrong guesses

- That a strike could come after the close. That was the obvious reading of "a pending entry counts for the deadline".
- That to keep pieces until every shard has an agreed sum was enough. Two signatures outlive the two disks that made them.
- That lost entries could be checked one after another. Each check waits 2 s for the replicas, so a tester worked out 3.5 minutes for 100. They are now checked side by side. The first mend still gave bursts 13 s apart, because a strike makes replicas forget what they lack, which passed for a bank's progress. After the second, five real nodes struck out 11 entries within 0.6 s.
- That a cluster which insists on three disks needs no change in the simulation. Its faults leave dead nodes on the list, so its operator must now revoke them when the status says so.

## What comes next

This was the plan. [The third copy](third-copy.md) and [stand-ins](stand-ins.md) say what was built. The steps are in the order in which each leaves a working product.

**Push the third copy** (step 3).

- *As a piece,* when the update is small, the cluster quiet or the round large: `ingest/replicate.go` already does that for large rounds. A claim with three current acks for every shard can then be written without `NeedsMark`, which `AddReceipt` takes for saved if all before it are. No mark is needed then. The bank still needs fresh words from the disks, since acks have no challenge.
- *As a sum,* when it is busy: the two replicas push the checkpoint's sum, in place of the standby's fetch. `Cover` already describes a sum and the pieces after it, and the mark already saves them together. The choice should follow the bytes of the last seconds. Then delete `fold/gather.go`, `fold/awaited.go` and `Hurry`.
- *One statement for many receipts:* `Covered` and `Held` now ask the same disks twice. Sign `Covered` over the hash of the prefix and the challenges of the waiting banks, return those statements with the commit, and delete `Held`. A bank needs a proof that its entry is in that prefix, such as a hash tree over the digests alone. It must never see a sum's hash. Move the wait for the third log into the mark.
- *One marker:* every node at which a bank waits now asks and tries to mark, and all but one fail on the guard. With pushes, the third replica knows first, and should do it.

**Any three disks** (step 4). `rules.State.Save` counts any node's word, and only `copies/save.go` asks just the named replicas. Let it ask a spare beside a replica that is late, let a spare take pieces and sums (`ingest.Expect` refuses them now), and write the holders into the mark so that repairs find them. Add zones to `custody.Disks`, which `ReplacesPieces` now counts by itself. The publication needs the same for results. `fold/stuck.go` and `control/patience.go` can then go.

**Time** (step 5). A round that is closing needs no putting off for its pending entries. `control/owed.go` should count only time that a bank lost before its commit.

**Still outside the one rule.** The retirement in `rules.go` and `arePiecesSpare` compare counts with two or three themselves, for their exceptions. `fold/exposure.go` feeds the metric from each disk's own files, and should become the age of the oldest pending entry once the mark names its holders.
[All three now ask `custody`](main-path-as-a-whole.md#the-size-of-the-code).
