# Bug 122: The ledger has no leader after rot at three voters in turn

Status: mended.

## How it showed

`TestWorkloads/faults-ledger-rot` failed in one run of four, at d7f3f1c. The leader's database rotted in each of three rounds, at three nodes of four, within about five seconds.
After the third, no node had a leader for 170 s, and the round with its receipts did not publish. No wrong answer was given.

## The cause

With whole logs kept, the workload failed 3 times in 60, each time in the same way. It takes quick rounds, so it showed without the race detector.

1. The leader finds its database rotten, hands over, and asks the new leader for a copy.
2. The next round's rot strikes the new leader first. Its copy is refused, and rightly. But the first voter asks only the leader, again and again, although the third voter is sound.
3. The second finds its own damage and stops. Now there is no quorum, and the voters compare their logs.
4. A voter with a rotten database counted as one that had lost its log. Two of three might have committed a write by themselves, so all waited for an operator, and said
   `node-1, node-2 have lost their logs`.

That wait was needless. Both write-ahead logs were whole, and showed that the third voter lacked nothing. The rule about witnesses had no part in it.

## The fix

- A voter that is sent a damaged copy asks the other voters at once.
- A voter that stops for damage reads its write-ahead log. If that is whole, its reports say where it ends, and in which term (`BeforeDamage`).
  If the newest sound log is at least as new, it has every committed write that this voter held, and the voter does not count as having lost its log.
- If its own log is the newer, it takes only the database of a sound voter, and continues that with its own entries. It then has the very log that it had before.
  The simulation showed the need: the sound voter can be one entry behind by chance, and an operator was then told to give up a write that two logs still held.

The voter keeps this only in memory. A process that has voted all along cannot have an old disk, while one that starts on a damaged disk knows no such thing.

## The tests

`TestTwoRottenDatabasesOfThreeAreMended` uses real processes, and `TestAVoterTurnsToAFollowerIfTheLeadersCopyIsDamaged` the recovery's rules alone. `TestRotAtAMajority` simulates
rot at all voters but one, which is sometimes cut off: the ledger then waited in 27 seeds of 5,000, and it never lost a write. All three fail without the fix.
`TestTheVotersWaitWheneverAWriteMayBeElsewhere` has the cases in which they must still wait. A failing test with real nodes now prints each node's reason for waiting.

The workload's file is unchanged, but the rig had a flaw too. It never waits for a repair, so it could rot all three copies, which nothing can survive. It now waits while the leader has the
only sound copy. It still rots two of three at once. That flaw showed only in a harsher form of the workload, which has all six faults in every round.

| runs that failed, several at a time | before the fix | after it | after it, with the new rig | before it, with the new rig |
| --- | --- | --- | --- | --- |
| the workload | 3 of 60 | 0 of 102 | 0 of 60 | not run |
| the harsher form | 8 of 8 | 3 of 12, each with all three copies rotten | 0 of 30 | 6 of 6 |

These runs came before the third part of the fix. With that, none of 42 runs failed, and none of 21 of the harsher form.

The workloads that wipe and roll back disks do not wait for repairs either. Each passed 30 times of 30. A campaign waits for each repair.

## The cost

A report between voters has two more fields. A node that does not know them waits as before.

The ledger still waits for an operator if a majority of rotten voters is restarted before it has mended, or if the sound voter is so far behind that their
write-ahead logs do not reach back to its database. A rotten voter saves its own entries only once every voter answers. Nothing survives rot in every copy.

Voters that have no quorum now wait for a rotten voter that holds more than they do, until it has saved that. If it cannot write, make room on its disk or restart it.

## The attack

An independent check read the fix, and ran it against old and empty disks, a shortened log and moving votes. It found two ways to lose a write, and a race in a test.
Each loss takes two bad disks of three, and a write whose commit the rotten voter had not yet heard of.

- **A log that had lost its end passed for a whole one.** It was held only against the last entry applied. Beside an empty disk, the ledger then went on where it had waited
  before the fix. The log is now held against the last entry in Raft's memory. etcd has no method for that, so it is read by reflection.
  `TestALogThatHasLostItsEndDoesNotSpeakForARottenDatabase` fails without this. Its lost entry was never committed, which the voters cannot know.
- **A rotten voter saved its entries only if the ledger had to wait anyway.** Beside an old disk nothing seemed amiss, so the others went on without a write of which it had the last copy.
  This loss is older than the fix. They now wait until it has saved its entries, or says that it cannot (`TooOld`).
  `TestRotAmongBadDisks` lost an acknowledged write in 3 of 300 seeds before, and in none of 10,000 after. If it cannot save them, an old disk can still hide the loss, as the known issues say.
- `TestTwoRottenDatabasesOfThreeAreMended` failed once in five runs with the race detector, because one voter never found its rot. A commit had probably just copied
  the record to another page. The test now rots every copy that appears.

A second check read these mends, with etcd's source, and found nothing. The field that is read by reflection is set once, is read only after etcd has stopped, and has its own lock.
Should another version of etcd rename it, the node would panic when it finds rot, and so would the tests. Its next start would count it as having lost its log, which is safe.

With them, 5,000 seeds of `TestRotAtAMajority`, 2,000 new ones of `TestSeeds` and 500 of `TestDisasters` passed. Rot together with a restore, an override, a revocation
or a compacted log was only read about, and nothing was found. [The changed tests](../checked-tests/rot-third.md) were checked too.
