# Time that the cluster takes from a bank is given back

## The problem

The close looked only at the quorum and the round's age. So a bank that began on time was left out if it stood in a queue, or met a failover, a short outage or absent key holders
(bugs [423](bugs/423-saturated-nodes-leave-banks-out.md) and [424](bugs/424-a-short-outage-leaves-banks-out.md)). A bank that misses a round is also [exposed](bugs/55-absence-shows-a-step.md).

## The design

Each node keeps an account of the open round in memory (`control/owed.go`): how long each bank waited there, and for how long faults lasted. Before a node closes a round on a bank
that has no receipt, it asks the others for their accounts (`control/putoff.go`). Nothing is written to the ledger, since a later close is always safe.

| rule | why |
| --- | --- |
| Waits of under a second do not count, nor does any time on the bank's link | A sound cluster must close on time |
| A bank is owed twice what one node saw it lose | It has waited at other nodes too, and sends some pieces again |
| A bank that has been silent for 10 s is owed nothing | It has gone |
| Nor is one whose pace shows that it cannot end within the time that it lost | See below |
| After an outage the round stays open for as long as that lasted, up to 10 s | No node could hear who called meanwhile. The same goes for a crowd that waits for handshakes |
| Two nodes must have seen some delay. A node that does not answer counts as one | One that lies puts off nothing in a sound cluster |
| The close is put off by at most one more deadline | No bank or node can hold a round |

## Options

- **Stop the round's clock during every fault.** Not built. It does nothing for a queue, and delays every round that has a fault and an absent bank, though nobody waits.
- **Wait for every bank that is still sending after a fault.** The first attempt did that, and passed the tester's scripts. By arithmetic it would have cost each Harrowgate round with a kill
  about 30 s, for ten stragglers that need 200 s of a deadline of 150. So accounts now say which pieces have begun to arrive, and the closing node joins them.

## What it costs

- A close at the deadline takes one more call to every node. A silent node that is not yet marked down holds that for 0.75 s.
- An overloaded round lasts up to twice its deadline.
- Once a second node has seen any delay, a lying node or a bank that stalls can use the whole bound.
- A node that restarts forgets its account. The restart counts as a fault, which may be less than a bank had waited there.

## Only time that a bank really lost

The first accounts were far too generous, and three workloads showed it.

| what counted for every bank | what it cost | what counts now |
| --- | --- | --- |
| Each second in which any neighbour was unfit, and 5 s more. By elimination, that included the nodes' start | A healthy cluster with three stalled banks took 12 s for a deadline of 6 s. With a kill, `one-machine.toml` waited 15 s for banks that could never finish | 2 s for each replica that fails during the upload, and the time for one more piece. Two other replicas take the pieces meanwhile |
| Each second in which a door turned callers away | On six machines, the brief's round stayed open for 53 s, for ten banks that needed 200 s and had been let in at once | Only a bank that is first heard during such a spell has waited, from the start of the spell |
| Each wait of over a second for an ack | It was not measured apart from the row above | Only what exceeds the time that the bank's link takes for a piece, since the link carries the next one meanwhile |

The mistake fed itself: time that counted as lost was also taken off the upload's duration, so a hopeless bank seemed quick enough to wait for.

After the first row's change, the stalled banks' round added 0.9 s in place of 6.5 s, on a busy machine. After all three, the brief's round on six machines closed at its deadline, and added 6.3 s in place of 58 s.
Other changes had lowered that cluster's load too.

One option was not built. Each node could tell in which seconds it was receiving from a bank, and the closing node join those. That gives the link's true speed, but a quick bank at a saturated node is receiving in every second too, and would be left out.

## A bound that follows the queue

With a site lost, ten nodes needed more than two deadlines for 10,000 banks, and [364 were left out](where-the-time-goes.md#10000-banks-with-all-of-it) although they had come in time.
We looked for a rule without that cliff, which would keep every promise. **There is none, and the code is as it was.**

The bound is itself a promise. §Q2 and the guarantees say that no bank or node can postpone a close by more than one more deadline, and a federation may plan its day by that.
To wait for the last of those banks is to break it. Nor can the longer wait be kept for honest clusters. A queue is often at one node only, the slowest of a group.
A node that is slow and one that pretends to be send the same messages and bring about the same receipts, as in [bug 511](bugs/511-a-liar-prolongs-a-put-off-close.md).

| option | the most that a liar adds | what else speaks against it |
| --- | --- | --- |
| A larger constant | that constant, in any round with a delay | The cliff only moves |
| Wait while receipts are still being given | one pause for each bank that it holds back, so it grows with the roster | Hostile banks can do the same by taking turns |
| Wait only while two nodes each have a queue that moves | one deadline, if the others are not overloaded too | It closes on the queue of a group's slowest node, which is the usual last one |
| One deadline for each tenth of the banks that gets in late, where a tenth is at least ten banks | one deadline by holding banks back, for each tenth that it holds. Ten deadlines by forging the groups' counts | A node that restarts after the deadline counts from there, and closes earlier |

The last is the best of them, and is [a patch](trials/a-queue-that-moves.patch) of about 30 lines with its tests. It needs no new format. It would take in every bank as long as the cluster takes a tenth of them in a deadline,
where ten nodes took nearly a half. It has run only in the tests of `node/control`. The bench waits for as long as receipts come, so it would need no change.

A federation whose cluster needs more than two deadlines can set a longer deadline today. That costs nothing in a round in which every bank comes, and otherwise the wait for the absent ones.
