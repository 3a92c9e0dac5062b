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
