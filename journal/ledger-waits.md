# When the voters wait

## The problem

Independent checks of 3bbdef7 lost published rounds in five ways, and each time recovery had guessed in order to go on without an operator.
The rule now is that the cluster may stop and wait, but never goes back. `recovery/compare.go` has it.

## The argument

Call the newest log that a restarted node has heard of L. If a write beyond L was committed, a majority of the voters that L names had it. So:

1. **Every voter in L must answer.** The four that answer see the same whether or not the fifth has a later write.
2. **Those that have plainly lost their logs must be fewer than such a majority.** A log is plainly lost if it is empty, damaged, or from before a restore.
   A voter that found its database rotten while it ran has lost nothing if its write-ahead log is whole and ends no later than L ([bug 122](bugs/122-no-leader-after-rot.md)).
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
| one of three nodes is dead, and another comes back with an old or empty disk | went on | an override on that node, which loses nothing |
| two of three voters lose their disks | went on, perhaps without their last writes | an override that gives up the open round |
| a power cut while one of six or more nodes is dead, and its vote has moved | went on | goes on |

So promise 11 holds on three nodes for the updates, but not for the round: that needs five voters.

## The simulation

`TestDisasters`, in `lab/simulation/voters`, has the faults that the earlier tests withheld: disks from any earlier time, two of them at once with late voters, a lost majority,
overrides that are needless, lossless and lossy, restores with first rounds up to 2^40, and a leader that loses its links one by one. The ledger may stop, but may lose no write
that an operator has not given up. It also has an override beside a silently old disk, and a revoked voter that keeps running and overrides, while one or two honest nodes start on bad disks.
Every simulated node waits for its witnesses by the real rule. `TestPlantedBugsAreCaught` takes out the fixes of bugs 1 to 6, and each is found within 250 seeds.

With these faults, seed 7002722 showed [bug 104](bugs/104-two-overrides-at-once.md). After its mend and the last change to the rules, 20,000 new seeds had no violation:

| test | first seed | seeds |
| --- | --- | --- |
| `TestDisasters` | 7020001 | 8,000, of which 2,839 had a revoked node's override |
| `TestSeeds` | 7100001 | 7,000 |
| `TestOutages` | 7200001 | 5,000 |

After the later mends of bugs 1 and 104, seed 9100733 showed two overrides again. With that mended, 2,000 seeds of `TestDisasters` had no violation: 1,000 each from 9101001 and 9201001.

The simulation has its own model of the leader's probes, of the override's files and of the list of nodes, to which none is ever added. It puts a revocation on the honest disks at once.
It does not have what nodes do after they have been misled ([bug 1](bugs/01-revoked-node-replaces-the-ledger.md)), which only unit tests and real processes check.

## With packets really dropped

The scripts that found bugs [8](bugs/08-a-fading-leader.md) and [69](bugs/69-a-frozen-removal.md) to [71](bugs/71-marks-by-unreachable-nodes.md) were run again, with each node in its own network namespace.
They played 20 faults on three and five nodes before the lone witness of bug 1 was deleted, and 12 after. Banks checked every value of 377 rounds. None was wrong, no node exited,
and a new round came within 12 s of each healing. The figures in those bugs' files are from the first 20. The longest gap between rounds of 5 s was 26 s, when the leader's packets to the others were dropped.
That leaves out the fading leader, during which the script stops the banks. The scripts needed one more line in their cluster file, `allow_waiting_for_weight`.
