# Bug 13: One node invents a receipt or deletes one, and the round publishes

Status: mended for four nodes or more; a limit of the fault model for fewer. What is left is [a limit](../limits.md#c-a-compromised-node-with-the-other-witnesses-out-of-reach).

With four nodes or more, a liar and one node down no longer cost a receipt: see [three witnesses](../three-witnesses.md).
On four, a second reader found that a node whose links failed in turn still signed with the liar. [That is fixed](../three-witnesses.md#four-nodes).
The rest of this file is from before that. What it says is left now takes three nodes, or two honest ones out of reach.

## How it showed

A node signed a receipt and filed nothing, and `Submit` said that the update was saved. Or it deleted a real receipt from the ledger, and honest nodes published the round without it.

## The cause

A bank took one node's signature, and a node kept no memory of the receipts that it had seen.

## The fix

- A bank calls an update saved only when two nodes give the same receipt (`remote/receipt.go`). The same goes for the receipt in a `duplicate`. A node that the bank knows to be revoked does not count.
- Each node keeps the receipts that it has seen, in every group, in the note `store/witnessed` (`control/witness.go`), and reads that before it answers any request.
  It gives a bank a receipt only after it has checked the bank's signature and the note is on its disk.
- It signs no voucher and no final partial sum for a list that lacks one of them. The round then waits until an operator abandons it.
- Before it signs either, it asks every other node for the receipts that it has seen (`control/inquiry.go`). If one names a receipt that the list lacks, it does not sign, and the status names that node.
  Nor does it sign if one has forgotten the round, which a forger can bring about (`TestAWitnessThatWasMadeToForgetARoundDoesNotClearIt`).
  The word of a revoked node counts for nothing. A node that does not answer within 2 s is passed over.
- The liar can rewrite the ledger's list of nodes. So nodes greet each other at each start, and each keeps in `store/acquaintances` the address that every other gave for itself.
  It asks there as well as at the ledger's address, also if the ledger calls the node down or lacks it. It forgets one only after an operator's order to remove it, or if it does not answer after an order to resume ([bug 123](123-witness-forgotten-after-a-restore.md)).
- The liar can make a node stop, by having its ledger fail or seem to go back, and can then keep it from joining. So a node testifies from its disk as soon as it has started.
  And before it stops for its ledger, it ceases to sign and hands the others all that it could be asked, for every model (`control/handover.go`). They keep that in `store/handovers`, and go by it while it is silent.
- An added model starts only once the ledger names it, and the liar can keep the ledger from a node that has restarted. So before it serves anybody, a node reads the notes of each model that the orders on its disk name
  (`standInForKeptModels` in `daemon/models.go`). That stand-in testifies, and is part of a handover, until the model starts. It never runs or signs, so a restore may still drop its model.
- The liar could stop the voucher first, so that it misses the handover. So a node stays for up to 30 s for a silent node with which it has had a handover before, if it has anything new to tell.

## What is left

A liar still wins if the honest node that confirmed the receipt is out of reach of the honest node that vouches: it is down, cut off, over 2 s late, or has lost its disk. It also counts as
out of reach if the liar hides its address from a node that has never heard from it, such as one with a new disk. The bank's `fetch` then fails, and says so.

Nothing that the liar writes to the ledger does that any more, as far as we know. Two things can still help it. A node that it has stopped may take over 30 s to be started again, as when a service manager backs off. We have not run that.
And an attacker who can [flood a node](#floods), or crash its process with no chance of a handover, can make it dead at will. For those the argument below holds, as for any other death.

Three nodes cannot prevent this and go on with one down, so any fix would break promise 10, that a fault costs only time. Call them L, A and B.

1. A receipt must be possible while B is down. So L and A are enough to confirm one, and B may know nothing of it.
2. A round must be able to publish while A is down. So L and B are enough to vouch.
3. Take a run in which L is honest, the bank never uploads, and A is dead when B returns. B must vouch. Take another in which L and A confirm the receipt, and L then keeps A's
   messages from B, or A is slow, and L shows B the first run. B has the same disk and gets the same messages in both. So it vouches in the second too.

Only the bank could tell B, and a round must not wait for every bank. A fix needs any set that confirms and any set that vouches to share an honest node, so two nodes in all.
With three, one of the sets is then all three, and one dead node stops the rounds. With four or more it could be had, by sets of three out of a fixed four, which the liar must not be
able to choose. That is a Byzantine quorum for placement and receipts, which the design leaves out. So for larger clusters this is a choice, and not a proof.

A confirming node also sees no acks, since the ledger keeps none. So a liar can file a receipt whose pieces are on no honest disk. That round does not publish until the bank sends them again.

## Floods

We flooded one of three real processes with one node's kit, and meanwhile asked it with another's: five times on an open connection, five times on a new one, and five times with a handover of 300 receipts.
The flood, the three nodes and the asker shared three cores, so the times overstate what a node with cores of its own would suffer. Each cell is one run, and counts the calls that failed or took over 2 s.

| the flood | questions, of 10 | handovers, of 5 | handovers after the mend |
| --- | --- | --- | --- |
| none | 0 | 0 | not run |
| 240 requests that announce 2 MB and send nothing | 0 | 4 | 0 |
| handovers of 2 MB on 240 connections | 0 | 5 | 0 |
| small handovers on 240 connections, after one large one | 0 | 5 | 2 |
| small questions on 240 connections | 0, the slowest in 1 s | 0 | not run |
| 2,000 handshakes at a time | 1 | 0 | 0 |
| 6,000 first messages of a handshake at a time | 0, the slowest in 1.2 s | 0 | not run |

So a liar could keep a handover out with almost no traffic, and then stop the witness through its ledger. A handover of over 16 kB waited for the memory for large messages, all of which one node could hold.
And every handover waited in one queue for the disk. Now a handover takes none of that memory, a node may have only two under way, and only one of them waits for the disk.
That costs up to 8 MB beyond the buffers for each node that lies. `TestALiarThatHoldsTheMemoryForMessagesKeepsNoHandoverOut` and `TestAFloodOfHandoversDoesNotHoldUpAnHonestOne` fail without it.

A flood that takes the processor's time still works, as the handshakes and the small handovers show. Neither handshakes nor a node's calls are metered.

A meter for each was built, run on real processes, and not kept. Each allowed 100 at once and then 50 a second, with a queue of 5 s. One counted a node's questions and handovers by its name.
The other counted handshakes by the caller's address, since no name is known until the work is done. An honest node then asked five questions on new connections, and made five handovers.
All shared three cores of a busy machine. Each cell is one run, and counts the calls of those ten that failed or took over 2 s.

| the flood | without the meters | with them |
| --- | --- | --- |
| none | 0 | 0 |
| small handovers on 240 connections, after one large one | 0, the slowest in 0.12 s | 0, the slowest in 0.05 s |
| 2,000 handshakes at a time, from an address of their own | 1 | 0, the slowest in 0.01 s |
| the same, from 250 addresses | 1 | 3 |
| the same, from the honest node's address | 0, the slowest in 1.9 s | 9 |

So the meter of handshakes stops a liar that has one address of its own, and not one that has many. Where callers share an address, as behind a gateway, it shuts the honest ones out, and a handshake needs no kit.
The flood of handovers made no call late this time even without a meter, so these runs show no gain from that one. Both tests of the known bugs still failed, since neither needs a flood.
No meter ends the attack, since a node can also fill another's link. A node so flooded is to the others as one that is paused, and the argument above holds.

## The tests

`TestAnUpdateIsSavedOnlyOnceASecondNodeConfirmsItsReceipt` in `client`; `TestBankDoesNotTakeAReceiptThatIsInNoLedger` and `TestRoundDoesNotPublishWithoutAReceiptThatOneNodeDeleted` in `lab/liar`;
`TestANodeRemembersAReceiptThroughARestart`; `TestANodeConfirmsOnlyWhatIsOnItsDiskAndWasThereAtTheClose`; the generated liars.
For the asking: `TestANodeThatWasAwayVouchesForNoRoundWithoutAConfirmedReceipt`, `TestAForgerCannotHideAWitnessFromANodeThatHasMetIt` and `TestNodesThatDoNotAnswerDelayAVoucherOnlyBriefly`.
`TestANodeTestifiesToAReceiptThatItConfirmedAfterTheClose` is for a receipt that is first seen in a closed round.
For a node that the liar stops: the tests of `control/handover_test.go`, and with real processes `TestNodesThatAreStoppedThroughTheLedgerHandOverTheirReceipts` in `lab/liar`.
`TestANodeThatRestartsWithoutItsLedgerTestifiesForAnAddedModel` in `lab/liar` is for the stand-in, with the other nodes down in place of a liar. It fails without it.
The generated liars excuse a lost receipt only if an honest node was down during its round. With the memory and the asking switched off, they find one at seed 58.
`TestNoRoundPublishesWithoutAReceiptWhoseWitnessIsOutOfReach` shows what is left, and is expected to fail.

## The cost

One more call for each upload. Each node rewrites its note as receipts arrive, about 80 bytes for each receipt of its groups, and a receipt waits for that fsync at two nodes.
We have not measured it. A node whose disk takes no writes gives no receipts. The protocol has a new step for banks.

At each close every result replica calls every other node, and with several groups every replica of a group does so once more. With 100 nodes that is up to 20,000 small calls a round, which we have not measured.
An answer has no receipts unless its node's view is behind, and then only those of its own groups (`TestATestimonyLeavesOutWhatTheAskerHas`). A node that is silent delays each of those two steps by 2 s,
or by 0.5 s once it is suspect. A liar can stop a round by its mere word, until it is revoked.

At its start a node reads each added model's orders and notes twice, and keeps the first copy in memory.

A node whose ledger fails stops up to 2 s later than it did, or up to 30 s if it waits for another. No round waits for a node that has handed over, but what it handed over counts until it is revoked.

## The attack

An independent check agrees with the argument for three nodes: its two runs look the same to B, and each step follows from going on with one node down. For more nodes it is no proof, as it says.
It found the hole larger than the argument needs, since B did not ask A. The asking was added for that.

A later check got round the asking, by running it. The liar first shows A the round's end with no list, and then a closed round that has the receipt. A confirmed it on the strength of that list, kept only the list's hash,
and so told B nothing. A node now notes every receipt that it confirms. A further check read that mend, and found no fault: a receipt is confirmed only once it is in the note, and it leaves the note only when the node says that its round is over. It ran nothing for it.
By reading, the check found no way for the asking to stop an honest cluster after a restore, an override, an abandonment, a drain, or with an old or empty disk. It did not run 100 nodes.

By running: the bank still gets its confirmation if the first node dies, or the round publishes or retires, or all nodes restart in between, with one group and with two
(`TestASecondNodeConfirmsAReceiptWhateverHasBecomeOfItsRound`). If the round is abandoned in between, `Submit` says `unavailable` once its patience has run out.
The test in `client` fails without the confirmation.

By reading: old and empty disks, restores, overrides, abandoned rounds, a changed retention and full disks. It found no way for the note to stop an honest cluster for good.

It found that the note kept the receipts of every round that had not retired, and none retires while one of three nodes is down. The note then grew to thirteen rounds or more, and was written
whole for each receipt. A node now drops a published round's receipts once the hashes of its lists stand for them all (`TestTheNoteKeepsNoReceiptsOfRoundsThatHavePublished`).
A second check read that further mend beside the stop of [bug 7](07-evidence-of-a-loss.md), which uses the same note, and found no clash: only rounds before the committed one lose their receipts.

A further check attacked the handover. By running, it found that a liar's grew on the disk: a request of 550 kB took 6 MB, and a node keeps the models of up to eight requests from each other node.
A node now refuses one that would take over 4 MB (`TestAHandoverCannotGrowOnTheDisk`, which fails without that).
Another check found that this refuses no honest node. A handover with 300 banks of the longest names, in two rounds of each of eight models, takes under 1 MB (`TestALargeHonestHandoverIsTaken`).
By reading, a forged record cannot swell an honest node's with groups, since a round has at most 50.
What was handed over for one model outlives a later handover that lacks it (`TestAHandoverOfOneModelOutlivesOneThatLacksIt`). No test runs a handover with a real added model.

By reading: a liar can replace only its own handover. A false one stops the rounds as its spoken word does, but through restarts, and also after it has been drained, so it must be revoked.
What was handed over about a round holds up no later one, so an abandonment, or a restore that passes over that round, leaves it without effect.
An honest handover must fit in a request of 2 MB, which is about 25,000 receipts. It also found that a restarted node was silent about added models. The stand-in was added for that. It agrees with the argument for three nodes.

A last check attacked the stand-in. It reads its notes a moment before the first model does, and in that moment it took a handover. The node then wrote its note of handovers without those that were on the disk.
So a liar could erase what a stopped node had handed over, and the node vouched for a round without a confirmed receipt. The check ran that in memory, and did not try to hit the moment on real processes.
A node now takes no handover until it has read that note (`TestAHandoverToAStandInErasesNoOther`, which failed before). Another check read this further mend, and found no fault.
By reading, a model that has started takes its stand-in's place in a handover. What the stand-in heard from others is not passed on, so the model asks again, as after a restart.
[The changed test](../checked-tests/last-mends.md) was checked too.

A check of the mends for [floods](#floods) saw both their tests fail without them, and did not repeat the floods. By reading, an honest node sends each other node one handover at a time.
If one is refused because the last is still being written, that last one has the same content, unless the node has restarted meanwhile.
