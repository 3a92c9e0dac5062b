# A voter's recovery as a state machine

## The problem

The [protocol by which a voter restarts](ledger-voters.md) is the only part of the ledger that is our own, and the only
way that an acknowledged write can be lost. At 6ec6afc its decisions were spread among goroutines, locks and HTTP calls,
so only tests with real processes could run it. Those play a few faults a second, and do not replay.

## What we did

The decisions are now in package `recovery`. Its machine returns one action at a time (read the disk, ask the others,
fetch, install, vote, wait), and is given the outcome. The protocol is the same, with two additions:

- A voter that cannot read its disk may still copy from a running quorum. It never takes part in a comparison of logs.
- A comparison checks that no voter restarted between its two surveys. A voter can now also lose entries without a
  restart, when it finds rot, so that counts as a restart.

| option for the simulation | why |
| --- | --- |
| Run etcd's whole server on a simulated disk and network | Not tried. It opens files and sockets itself, and would need a fork. |
| Model Raft by a list that never loses anything | Not tried. The danger lies exactly in what Raft does with a member that has forgotten. |
| **The real Raft library, with a list of writes as the database** | Chosen. Raft has no clock or disk either. Only its election timeouts are random, so the simulation starts elections itself. |

`lab/simulation/voters` runs the machine, the placement of votes and Raft, on three to six nodes. Its faults are crashes,
old, empty, rotten and unreadable disks, one-way and two-way cuts, late messages and drains. It checks that every node
applies the same writes in the same order, that no damaged copy is installed, and that all votes are back within a minute of healing.

## Figures

Seeds 1 to 9,000 had 264,000 crashes, 21,000 old or empty disks, 8,300 rotten ones and 1.2 million writes, and no violation.
A seed takes about 10 ms.

| planted bug | first caught by seed |
| --- | --- |
| a voter trusts its own log | 1 |
| an unreadable disk counts as empty | 6 |
| a majority of logs is enough | 14 |
| a damaged copy is installed | 14 |
| the longest log counts as the newest | 73 |
| a waiting voter never reads its disk again | 867; too slow to keep in the tests |
| a running leader is ignored | not in 1,000 |
| no node objects to an old log; the highest term is forgotten; restarts between the surveys are ignored | none in 1,500 |

The simulation loses only one disk at a time, and those last rules mostly matter when it is two, or stand in for each
other. Each has a scripted test instead.

## Limits, and a miss

- The simulation has its own copy of the driver, and checksums are a flag in it. It does not play the operator's override.
- We meant the voter to become a fifth smaller, and it grew. It had 3,397 lines without tests at 6ec6afc, 4,001 with
  [the checksums](ledger-rot.md), and about 4,150 after the split. We found no mechanism whose test we could give up.
