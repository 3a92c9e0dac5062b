# Bug 198: Nodes take another federation's ledger for their own, and expire its rounds

Status: partly fixed. [Two narrow cases](#what-is-still-open) are open. What is left is [a limit](../limits.md#b-most-voters-forget-together).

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

**Two ways were left**, because the mark names a federation and not a ledger. In each, one disk of five replaced the four sound logs, and two published rounds could not be fetched, in two runs of two.

- The trial used the same kits: its disks were emptied, and `init` was run again, which the guide forbids. The banks that had receipts got `verification_failed`. With its own disk left in place, that case passes.
- The trial's folder has no mark, as one from an older program has none. The check deleted the mark to show this.

## The fix that was not kept

A restored ledger has a random number, by which recovery tells two restores apart. The check gave every new ledger one. The five real nodes then waited, and went on with the true ledger once the trial's folder had been emptied.
But `TestFoundingHappensOnce` failed: two disks from before the first start then count as lost, and an honest cluster no longer goes on by itself. And in the test below, whose ledgers run only briefly,
the voters still waited after the stray disk had been emptied. The next fix is narrower.

## The second fix

- Every new ledger gets that random number, its origin. Where two logs that have been in use have different origins, and no restore or lossy override orders them, the voters wait.
  They say that the cluster "was founded twice", and name the disks of each side. They go on once the stray folder has been emptied.
- A founder's first log holds nothing, so it counts as the beginning of any ledger, whatever its origin. Two disks from before the first start are therefore old disks, as before, and not lost ones.
- A node judges another's word against the end of its own log, and not only against what its database has applied. In a ledger that has only just begun, a sound node could otherwise believe the stray one, and then object to its own log.
  That may be why the voters still waited in the first attempt, but six runs without this point did not show it again.

`TestOneDiskFromAnotherFoundingDoesNotReplaceTheLedger` was expected to fail, and now passes unchanged. `TestARottenVoterMayContinueAFoundersFirstDatabase` fails without the second point, and `TestANodeWhoseLogIsInUseRemembersNoOtherFounding` without the third.
The voters' simulation has a new `TestFoundedTwice`. With an origin for every founder, each of its seven kinds of run passed 3,000 seeds. `TestDisasters` now founds its first ledger without one again, so that the seeds of bug 222 still show that bug.
In both of the check's cases, run once each, the five real nodes waited and named the stray disk. Once it had been emptied, both true rounds were fetched.

It costs each founder one copy of an empty database at the first start. No format changes, since restored ledgers had the number already.

Another independent check attacked this fix on real processes, and found [bug 227](227-one-ledger-with-two-origins.md): `init` run again during a founding could give one ledger two origins. With that mended, these passed:

- Sixteen foundings, of three nodes and of six, in which random nodes were killed. Each had one origin, and came back from a full stop.
- Full stops after which one or two founders of three had a disk from before the first start.
- A founding by older and newer programs together, a rolling upgrade of a ledger with no origin, and going back to the older program.
- An override, and then a restore after which a disk from before it came back.

## A third fix, which was undone

It was for the trial's orders, below. As it started, a node with kept orders asked its voters which ledger they ran, and exited if most of them ran one of another origin (cd3c142). The case on five real nodes then passed, and an independent check saw no honest node exit.

But the node asked only once, and took silence for no objection, so it still brought the orders if the others were paused just then. And on overloaded cores it missed the disk in one run of six, although the others ran.
The cause of that was not found. Its test could thus fail now and then, and loosening the test would have hidden a real loss, so the fix was undone. See [the check of its tests](../checked-tests/a-trials-orders.md).

## The fourth fix

**The trial's disk also has the trial's orders.** With the same kits they bear the true operator's signature, and name nothing but the genesis, which is the same too. A node put them back into the running ledger,
and on five real nodes the trial's `retain_rounds` of 2 expired three of five true rounds. The trial's revocations also spread through greetings, and a trial's log that had been overridden passed for the later ledger.

The ledger's head now names its founding, and restores and overrides keep that. With the embedded ledger it is the first origin. A data folder remembers the first founding that it has seen, and every call on a peer port names it.
A node refuses the calls of another founding, so the stray node gets no witness, log or connection, and gives none. With an existing etcd, it does not start its view instead.

- The first form drew a number at `init`, and checked it only against the head. That left out the clusters of the first release, the revocations and the log.
  Using the origin covers those clusters too, since their disks and their ledger have it already. Any node writes it into a head that has none.
- The new test then found that the stray node still told a bank that it was revoked for good, from its kept orders. Such a node now sends callers to another.

`TestADiskFromATrialDoesNotBringTheTrialsOrders` has three cases on real nodes, of which one has a disk without the marker, as the first release left it. `TestOrdersFromAnotherFoundingAreNotPutBack` is for an existing etcd.

## The fifth fix

The case without a marker failed once under load, and the trial's orders were put back. There were four ways, and our first guess was only the second.

- **A true cluster did not know its own founding for its first second**, and so refused nobody. Once rounds had become quicker, the plain case of the test failed in each of eight runs. A member now knows it from its first write.
- A disk without a marker went by the voter's note, which is up to a second behind the log. The log now counts too.
- A disk that has orders and still no founding now joins a ledger that names one only if that has all those orders. If it shows no ledger at all, it passes on none of its revocations meanwhile.
- Calls between the nodes' APIs named no founding, so the stray could show the others an order, for which they then waited. They name it now.

Two new cases of the test force the second and the third, and both failed before.

## The sixth fix

- **A kit founds only once.** A node leaves the empty file `founded` in its kit, and `init` then refuses that kit. This also stops an `init` in place of a restore. `init-after-the-loss-of-every-disk.txtar` tests it. The tests that found twice now delete that file first.
- **A node with an empty disk passed on a trial's revocations**, if the stray node greeted it before it had read the head. Each revocation now travels with the founding of the node that had it in its chain. A node drops those of another founding as soon as it knows its own. `TestATrialsRevocationsDoNotSpreadThroughAnEmptyDisk` failed before. Older programs pass over the new field.

## What is still open

Both cases take a second founding with a read-only kit, or with another copy of the kit.

- A cluster that commit 51b61273 restored, or that is restored from its backup, has no founding. A disk of the lost cluster may then name any founding, and must be able to bring its orders. Nothing tells it from a trial's disk.
  Such a cluster could wait for an operator before it takes those orders. That was not tried, since it needs a new command. `TestATrialsOrdersAreNotPutBackIntoALedgerWithNoFounding` is expected to fail; the case was not run on real processes.
- A node that is compromised in both clusters can [file the trial's orders](277-a-forged-deadline.md#the-kits-of-a-trial).

## Another federation's orders

A tester suspected that an order by the other federation's operator spoils the true chain of orders for good. That now takes an existing etcd with no mark, so the mark was deleted, and the other operator gave two orders.
It was run twice, with no true order before and with one. Both times the true nodes came back, took their own operator's next order, and published two more rounds, with a full stop between them.
While a foreign order lay beyond the end of the true chain, the status warned that a node may be lying.
