# A close that costs each node the same in any cluster

**The problem.** Before it signed, each node [asked every other](three-witnesses.md) what it had witnessed: once for its group's final sums, and once for its voucher. At 100 nodes a close made 17,000 calls.

## Options

| option | verdict |
| --- | --- |
| Each node signs its testimony, and one gathers them | Every signer would still fetch and check a signature of every node. The question also binds its hearer, and a lying gatherer's word would stop doing so at its revocation |
| **Three nodes ask all, and the others take the word of two** | Chosen. It needs no signature, and the same trust as two vouchers |

The *gatherers* are the result replicas of shard 0, which are in three zones and must ask anyway. Up to 16 nodes every signer still asks for itself, which is half a round trip quicker.

## Why it is as safe

A gatherer's *clearance* names a round, a statement and the end of the orders. It gives one only while it is itself free to sign that statement, and has its commitment on disk.
A signer needs two that equal what it has checked. One of the two is honest, and that node has done all that the argument asks of a signer. It heard every honest node but one, and none had a receipt or an order that the
statement lacks. It told them all of the statement, so they confirm no receipt outside it, and object to any other close. None of that depends on who then signs. It [outlasts that node's revocation](departures.md).

The liar can choose the gatherers, by forging the placement. It could choose the signers before. A signer still checks its own memory, what it has heard, and what was handed over to it.
If two clearances do not come in five tries of a second, it asks all the nodes itself, so gatherers can delay a round by that much, and no more.

**The question before a final sum is gone.** A liar could [already avoid it](bugs/12-forged-summary.md#the-attack), and gained nothing, since each voucher asks about every group.
A node still signs no final sum against its own memory. `TestANodeThatIsGivenAGroupVouchesForNoRoundWithoutAConfirmedReceipt` replaces the test of that question, with the same attack.

## Figures

There were 35 banks with a million parameters, in as many groups as the nodes allow. All nodes shared four cores of a busy machine. Each cell is one run of two rounds.

| nodes | calls for testimony, before | now | processor seconds in a close, before | now |
| --- | --- | --- | --- | --- |
| 25 | 840 | 154 | 1.8, 1.9 | 1.4, 1.2 |
| 50 | 2,700 | 296 | 3.2, 3.9 | 2.9, 2.9 |
| 100 | 10,435 | 624 | 16.7, 13.7 | 9.3, 7.4 |

That is six calls for each node at every size. The processor time for each node still grows, since every node reads every group's summary and final sums.

**A wrong guess.** At first a signer gave up on a gatherer that missed one answer. With five million parameters the 100 starved nodes then made 4,961 calls a round, against 18,086 before.
Signers that fall back under load make it worse, so a late gatherer is now asked again. That run was long enough to include the greetings below, and we did not repeat it.

## What is left

- Every node still greets every other once a minute, to hear of orders. That is no part of a close.
- After a round retires, each node that a bank asks about it calls every result replica: 819 calls at 100 nodes here.
- The seeded simulations have too few nodes to use gatherers. Only `witness/clearance_test.go` attacks them.
  Once, with `mostAskedByAll` set to 3, the liars' simulations and 300 new seeds passed. We did not count how often those used a clearance.
