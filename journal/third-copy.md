# The third copy

## The problem

After [pending entries](pending-entries.md), an update reached its third disk by a fetch. The standby read each piece from another node's disk, which hashed it again, or
asked for a checkpoint if it lacked more than three. A busy door lets banks finish one after another, so it nearly always fetched. The nodes thus paid for three copies and for the checkpoints too.
[On six machines](where-the-time-goes.md), carrying packets cost more than the node itself, so the bytes between nodes mattered most.

Quick rounds paid in time. Each entry waited for a question to the replicas, a fetch or a checkpoint 250 ms after the last, and a mark. Then the bank asked the same replicas again.

## The limit

Two replicas must check and add each piece, or one node could forge a sum. So one byte for each uploaded byte must pass between nodes, and two must be written.
A `standard` sum is half as large as an update. With k banks in each checkpoint, the third copy adds 0.5/k between nodes and 1.5/k on the disks.
The brief's rate and 2 s between checkpoints give k = 5, and so 1.1 and 2.3. Pushed pieces would give 2 and 3.

## The design

**Pieces, when that is cheap.** The first replica sends the piece from memory to both others, and the bank gets three acks. A claim with three current acks from the
named replicas of every shard needs no mark. It is saved at its commit, or as soon as the entries before it are. A standby that has every piece adds them up itself, so all three replicas have the result just after the close.

`ingest/uploads.go` pushes if the group's whole round is at most 128 MiB, counting 256 KiB more for each bank, and [its links are not narrow](attack-on-the-main-path.md#narrow-links). It also does if the round is large, or if fewer than four banks have been heard within 5 s.
It counts banks and not bytes, because that shows a rush within its first second. Once a node has left one piece of an upload to a sum, it leaves all the rest.

**A sum, otherwise.** A pending entry is itself the request for a checkpoint. The two replicas store and report their sum, the standby copies and reports it, and the node that wrote the checkpoint moves the mark from those reports alone.
Checkpoints keep 0.25 to 3 s apart, by the size and the number of the sums. One comes at once if the group is complete or the round is closing, since no later entry could share it.

**One statement.** The node that takes a commit asks the replicas once for all the banks that commit within 10 ms, and returns the signed answers with the receipt. Each bank finds the hash of its digest and its challenge in a list that the replicas have signed.
The challenge has 96 random bits and no other bank sees it, so the list shows nothing of another's update. A bank that gets no such answer asks by itself, as before.

**A new replica** that is asked about a saved entry which it lacks writes a checkpoint, and so is whole after one sum.

These went: the question `Covered`, `Cover` and its search for a prefix, the loop in which every node with a waiting bank tried to mark, `Hurry`, the replicas' demands, and the standby's own probes.
A standby now takes over on the ledger's marks, or when a sum is late.

## What each change gained

Commits 03b75730 and c09d193e ran alternately, three times each, on an idle machine of 32 cores. Waits are 99th percentiles in seconds, in the median round.
The pushed pieces, the sums and the statement were timed together. Quick rounds use only the first and the last, and the two others nearly only the second.

| workload | measure | before | after |
| --- | --- | --- | --- |
| 20 quick rounds of 30 banks over three sites | added wait | 1.09, 1.09, 1.07 | **0.70, 0.67, 0.69** |
| | receipt wait | 0.97 | **0.54** |
| | nodes' core-seconds | 37, 34, 39 | 30, 35, 38 |
| | fsyncs | 5,750 | 8,600 |
| 40 banks of 200 MB at the brief's rate, six nodes on one disk | added wait | 7.7, 7.0, 5.1 | **1.01, 1.00, 1.26** |
| | receipt wait | 7.6, 6.5, 4.7 | 3.2, 4.8, 3.6 |
| | nodes' core-seconds | 110, 96, 95 | **67, 75, 69** |
| a burst of 16 banks of 200 MB on three nodes | added wait | 7.8, 9.0, 10.0 | **3.6, 4.9, 4.8** |
| | nodes' core-seconds | 30, 38, 34 | 22.5, 26, 25 |

Quick rounds sync half as often again, because the standby now stores every piece.

Later changes were steered by counts on a busy machine, and each figure is from one or two runs:

- With 24 banks of 200 MB on six starved nodes, 1.29 bytes passed between nodes for each uploaded: 1.06 as pieces, 0.20 as sums, and 0.03 in trials of speed.
- 90 `compact` banks in 12 s had a checkpoint every 0.5 s, each of 108 files. With 1.5 s between them, the nodes took 23.5 core-seconds for a GB and not 30.8, and receipts waited no longer. So each shard now adds 80 ms, up to 1.25 s.
- Every result's sum is now a second name of the last partial sum, as a large round's was. By count, a `standard` round of six nodes then writes 100 MB after its close, and not 400.

On six machines of two cores, [the brief's round](where-the-time-goes.md) then moved 1.19 bytes between nodes for each uploaded, wrote 2.40 and read 0.16. It had been 1.75 between nodes.
With a node killed for a minute those were 1.32, 2.54 and 0.34, and the nodes took 11.0 core-seconds for a GB in place of 9.2. That was one run of each, with stand-ins and the larger cache too.

## What was checked

740 new seeds of the simulation passed, with 12 strikes and 41 losses of two disks among the last 500. It still catches its planted bugs, and a new one in which two acks save an entry.
On five real nodes, the script that showed the loss of a round still ends with a published one. No new seeds were run with key holders or liars.

## Options

| option | verdict |
| --- | --- |
| Always push the piece | Simplest, but a busy round moves 2 bytes between nodes for each uploaded, and not 1.1 |
| Always use a sum | A receipt then waits for four writes to the ledger in a row, which a quick round cannot afford |
| The replicas push their sum to the standby | Not built. The standby may take a sum only once two nodes have signed it, and it needs the fetch anyway after a restart. A push would save one round trip, and one read of a tenth of the bytes |
| Sign a hash tree over the whole prefix | A batch has at most 64 banks, so a plain list is 2 KB and needs no proof |
| Keep `Covered`, and sign that | The mark needs no question at all in a busy round. So the bank's question stayed, and now takes a list |
| A spare outside the round's record | Repairs, drains and banks would each need a second way to find it. A late replica is [set aside in the ledger](stand-ins.md) instead |

## Wrong guesses

- That the reports alone could save every pending entry. When three disks have lost a saved entry, no sum can be made until its bank is back, and a later bank got no receipt although three disks had its pieces.
  A large round also has no sum for a long time. So a bank's own question can still move the mark (`copies/save.go`).
- That the oracle could check an entry at the moment when it becomes saved. One with three acks may wait behind a pending one, and lose a disk meanwhile. That is no worse than losing it just after the commit, so the oracle checks such an entry at its commit.

## Three holes that were closed on the way

- A drain, and the word that a disk may be taken away, counted a sum with a pending entry. They now count only the newest sum whose entries are all saved.
- An entry could land while its round was abandoned as empty, and a node that did not follow a group could overlook that group's entries. The transaction now fails if any group has one.
- A bank that needed over 10 s for one piece was struck out while it sent that again. A piece that is arriving now puts the strike off, for up to 2 minutes.

## Two more, found when the pieces were reviewed together

- **A receipt could rest on a sum that a strike could void.** A bank's entry is saved, but it misses the answer. A replica dies, and its spare copies the newest sum, which also has a pending entry.
  The spare signed for that, and the bank got its receipt. Two more disks then went, the pending entry was struck out, and the round could never publish. Stand-ins made this likely, since they bring a new replica within a second.
  A sum now counts for a saved entry only if all its entries are saved, as for a drain. Reading found it, and so did a tester, whose `TestNoReceiptRestsOnASumThatAStrikeCouldVoid` failed in five runs of eight before.
- **A result's sum that had no twin to link to was written with no check for room.** Only large rounds took that way before. A node with no room for one model then filled its disk, and was unfit for all.

## What stands in the way

- The second copy is 1.0 of the 1.1 to 1.3 bytes between nodes. Only a smaller upload makes that less.
- The end of a busy round is serial: the checkpoint, the standby's copy, the mark, the close, the results and the publication. The results could be made from the last checkpoint's sum while the standby copies it.
- A late replica is replaced, and not raced. Its sums still count for the mark, but a publication and a bank count only the nodes that the round's record names.
- Nodes choose between pieces and a sum each for itself. In the first second of a rush, a few banks have some pieces pushed in vain.
- The main path did not become shorter. `fold` lost 160 lines against commit c092c165, and the rule of covers went. But pending entries had added 340 to `copies`, and stand-ins and small rounds have added more to `control`, `rules` and `remote`.
  The next deletions would be `fold/stuck.go`, which the rule for late replicas nearly covers, and the bank's second way of adding up the disks' answers.
