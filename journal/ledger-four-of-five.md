# Going on with four voters of five

**This was a mistake, and has been deleted** ([bug 3](bugs/03-four-of-five.md)). [ledger-waits.md](ledger-waits.md) has the rule that replaced it.

## The problem

After a power cut, the voters [compared their logs](ledger-voters.md) only when every one had answered. An independent check
of 69fb31e left one machine dead after the cut, on 3, 5 and 12 nodes. Each cluster stood still until an operator overrode.
Plain etcd went on. A machine that does not survive a power cut is an ordinary event.

Earlier reviews missed it because it was written down as a limit, and they checked the system against what was written.
The argument for the wait was made for three voters, where a write may be on two disks, and nobody made it again for five.
Every test of a power cut brought all machines back, and the simulation asked for progress only after it had healed every fault.

## The argument

The aim is that nothing committed is lost while any two disks are missing, old or empty. The missing voter is one of the two.
It need not be dead: it may be paused or cut off, with all its memory.

**The logs.** With five voters a committed entry is on three disks. One may be missing and one old without knowing it. The third
is among the four that answer, and so the newest of their logs has the entry, by Raft's own ordering. An empty or damaged disk
could use the same allowance, but then nothing would be left for an old one, which nobody can see. So the four wait if they see one.

**Changes of membership.** Take the first committed entry that the newest log lacks, if there were one. That log has all the
entries before it, so it was committed by the voters that the log names last, or by those just before, who differ by one.
A promotion in the log counts as done, and a removal only once it is committed. If that gives five voters or more, the entry
needed 3 of 4, 3 of 5 or 4 of 6, and at least three of those are among the voters named. So the case above applies.
With four named, it may have needed only 2 of 3. That is why four voters cannot spare one.

**Forgotten promises.** The logs are not enough. Let E be the missing voter, and A the one with the old disk.

- E leads, sends an entry to A alone, gets A's acknowledgement, and is paused. A forgets it and recovers with B, C and D. E wakes,
  reaches only C, and commits the entry with the acknowledgements of E, C and A's earlier self. A, B and D elect a leader without it.
- E stands in a term that only A has heard of, and A forgets its vote. A, B and D commit in an earlier term. A late request
  reaches C, and E is elected without those entries.

When all five answer, E's own report rules both out. Without it, the four first raise their terms above any in which A can have
promised anything, and **only logs reported after that count**. E then gets no further acknowledgement or vote for those terms,
and whatever B, C or D gave it before is in what they reported. A restarted node writes the term to its disk. A running member
without a leader is told of it, as by any message of Raft. A node's term never goes back when it later copies from a quorum.

**How high.** Nobody knows E's term. Elections raise it by one, so a leap of 65,536 passes those. But an earlier recovery that
was cut short may have raised E's term by a leap, and no other. So a node never goes further than one leap beyond the *lowest*
term among four voters. E is then at most one leap, and some elections, beyond the highest term heard. Each restarted node
fixes its goal at two leaps beyond that, once, and they climb together. The one assumption is that E does not stand 65,536 times in a row
without a sound disk recording any of them. No clock is part of the argument: the wait of 5 s only decides when to try.

**The fifth comes back.** If it has restarted, it copies from the quorum and drops its own log, like any voter. If it was
running, it is a member with an old term, and Raft cuts off whatever it has that was never committed.

## Options

| option | why |
| --- | --- |
| Keep waiting for all five | It also survives a third bad disk, but makes an ordinary event need an operator. |
| Take the newest of four logs, and nothing more | Built as a planted bug. Seed 2 loses six writes. |
| Raise the terms by one leap | Built as a planted bug. Seed 5 loses seven writes. |
| Refuse the missing voter's messages until a leader is elected | Not built. It needs a filter inside etcd's transport, and a rule for lifting it when nodes refuse different voters. |
| Override automatically | Not built. It puts the ledger on one disk, and two nodes may each do it. |
| **The newest of four logs, after two leaps** | Chosen. Raft itself does the refusing. |

## Figures

`TestOutages` in `lab/simulation/voters` plays three outages for each seed, on five to seven nodes with the real Raft: power cuts,
lost copies, the two cases above, votes that are being moved, and random faults in the middle of the recovery. Seeds 1 to 20,000 had
40,000 nodes that stayed dead, 47,000 silently old disks and 3.8 million writes, and no violation. Nor had seeds 1 to 10,000 of `TestSeeds`.

| planted bug | first caught by seed |
| --- | --- |
| all five must answer, as before (no progress) | 1 |
| an empty disk counts as sound | 1 |
| the terms are not raised | 2 |
| one leap is enough | 5 |
| three of five are enough | 19 |
| a node checks only its own term | not in 3,000 |

The last survives because asking the others also raises them, and the simulation does that at once. `TestTermsRiseOneLeapAtATime` covers it.

On real processes, on a crowded machine and with one run each, the next round was published this long after the restart:

| | 5 nodes | 12 nodes |
| --- | --- | --- |
| a power cut, and one voter stays dead | 7 s | 7 s |
| one voter is killed, and two others restart at once | 7 s | not run |
| one is frozen, and two others restart 2 s later | 28 s | 23 s |
| two are killed, and a third restarts at once | needs an operator | not run |

All of these needed an operator before. A frozen voter costs more because each attempt waits for its answer, up to 8 s.

## What went wrong

Seed 13,483 made no progress in a minute. The fault was the simulation's: it let any message from a follower's last leader put off
an election, even that node's requests for votes after it had stepped down, which Raft does not. So one voter claimed to have a leader
for half a minute. The figures above are from after that was mended.

## What it costs

- Two old disks and a fifth voter that is more than 5 s late can now lose a write that only those three held. Before, the four
  would have waited. It is three disks, and so beyond the promise, and [the guarantees](../docs/guarantees.md#the-limits) say so.
- Three voters gain nothing, since a write may be on just the missing disk and the old one. `sealedsum deal` and
  [the guide](../docs/operations.md#what-three-nodes-cost) say what that costs.
- A node that has been told to override does not count as one of the four, because it may be starting a ledger of its own.
