# When the voters wait

## The problem

Independent checks of 3bbdef7 lost published rounds in five ways, and each time recovery had guessed in order to go on without an operator.
The rule now is that the cluster may stop and wait, but never goes back. `recovery/compare.go` has it.

## The argument

Call the newest log that a restarted node has heard of L. If a write beyond L was committed, a majority of the voters that L names had it. So:

1. **Every voter in L must answer.** The four that answer see the same whether or not the fifth has a later write.
2. **Those that have plainly lost their logs must be fewer than such a majority.** A log is plainly lost if it is empty, damaged, or from before a restore.
   A leader counts a change of voters only once it has applied it. So if the last change was a promotion, or a removal is under way, the majority is that of
   one voter fewer. The database's header records whether it was a promotion. Without that, two empty disks of four needed an operator for no reason.
3. **If L names fewer than five voters, every node must answer**, unless an operator has drained or revoked it and it is down. L may be an old disk from a time when
   few voters were left, and any node may have had a vote since. A node without a vote may also remember a later commit. This is not asked while so many voters
   have kept running that the others are no majority, since a process that has run all along cannot have an old disk.
4. **A restore, and an override that may lose writes, begin an epoch.** Its number is the first round, and fills the high 40 bits of every term, from the first entry on.
   So every older disk is older in Raft's own order. An epoch has room for 30 other overrides, and the next must be given a first round.
5. **Two restores with one first round cannot be ranked**, so they are told apart by a random number, and the voters wait and name the disks.

What is left is a majority of lost logs of which some look sound: [bug 7](bugs/07-evidence-of-a-loss.md). A node that forges terms can also leave its epoch, which is
within its power to stop the service.

## What it costs

| event | before | now |
| --- | --- | --- |
| a power cut after which one of five voters stays dead | went on after 5 s | an override, which loses nothing |
| a power cut while one of three, four or five nodes is dead, and not yet drained | went on | an override |
| two of three voters lose their disks | went on, perhaps without their last writes | an override that gives up the open round |
| a power cut while one of six or more nodes is dead, and its vote has moved | went on | goes on |

So promise 11 holds on three nodes for the updates, but not for the round: that needs five voters.

## The simulation

`TestDisasters`, in `lab/simulation/voters`, has the faults that the earlier tests withheld: disks from any earlier time, two of them at once with late voters, a lost majority,
overrides that are needless, lossless and lossy, restores with first rounds up to 2^40, and a leader that loses its links one by one. The ledger may stop, but may lose no write
that an operator has not given up. `TestPlantedBugsAreCaught` takes out the fixes of bugs 2 to 6, and each is found.
10,000 new seeds of `TestDisasters`, and 6,800 each of `TestSeeds` and `TestOutages`, had no violation.

The simulation has its own model of the leader's probes, of the override's files and of the list of nodes, which there never changes. It has no revoked nodes.
