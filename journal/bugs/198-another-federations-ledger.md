# Bug 198: Nodes take another federation's ledger for their own, and expire its rounds

Status: partly mended.

## How it showed

An independent tester of the core found it on real processes. A second federation named the same existing etcd, or its kits were started on the first one's data folders. Its nodes became ready, and applied their own
`retain_rounds` of 2. Three of the first federation's five rounds expired within 8 s, though it retained 24. `sealedsumd init` on such a folder even advised to "just run the node".

Worse, one disk of five was enough. After a full stop, one node came back with its own kit and the data folder of an earlier trial that had the same names and addresses.
The trial's log had a higher term, so the four sound voters took it in place of theirs, with no operator. All five were ready, and the two true rounds could no longer be fetched.

## The cause

Nothing in the ledger or in a data folder named the federation.

## The fix

- A data folder has an empty folder whose name has the hash of the federation's genesis. `init`, `restore`, `override` and the node refuse a folder that has another's, before they change anything.
- An existing etcd has that hash in the key `sealedsum/v1/federation`. The first node to reach it writes the key, and no node reads or writes anything else before it has compared it. A node of another federation exits, and says why.

A folder or an etcd that has no mark yet is marked by the first node that uses it.

## The test

`other-federation.txtar` in `cmd/sealedsum/testdata`, which failed before. In the tester's cases with a running federation and with the wrong kits, all five rounds are now fetched.

## What it cost

A node with an existing etcd reads one more key as it starts. Whoever can write to that etcd can forge the key, and nodes that start then exit until an operator deletes it. Such a writer could stop the service before, too.
The versions of the formats stay, since older programs pass over both marks.

## The attack

An independent check reran all of the tester's cases on real processes. No foreign node joins, and no round expires. A federation that is dealt for a trial's etcd does not start.
The node with a trial's disk exits and says why. After a full stop the other four wait for it. Once its folder had been emptied, all five were ready, and both true rounds were fetched.
Nodes that started while the existing etcd was down or frozen were ready within 2 s of its return. The test fails without the check of the folder.

**Two ways are left**, because the mark names a federation and not a ledger. In each, one disk of five replaced the four sound logs, and two published rounds could not be fetched, in two runs of two.

- The trial used the same kits: its disks were emptied, and `init` was run again, which the guide forbids. The banks that had receipts got `verification_failed`. With its own disk left in place, that case passes.
- The trial's folder has no mark, as one from an older program has none. The check deleted the mark to show this.

## The fix that was not kept

A restored ledger has a random number, by which recovery tells two restores apart. The check gave every new ledger one. The five real nodes then waited, and went on with the true ledger once the trial's folder had been emptied.
But `TestFoundingHappensOnce` failed: two disks from before the first start then count as lost, and an honest cluster no longer goes on by itself. And in the test below, whose ledgers run only briefly,
the voters still waited after the stray disk had been emptied. Both may be mendable, but that changes how every cluster is founded and recovers, and was not tried.

`TestOneDiskFromAnotherFoundingDoesNotReplaceTheLedger` shows the first way, and is expected to fail. The voters see no difference between the two.
