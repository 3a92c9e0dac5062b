# Bug 13: One node invents a receipt or deletes one, and the round publishes

Status: partly mended.

## How it showed

A node signed a receipt and filed nothing, and `Submit` said that the update was saved. Or it deleted a real receipt from the ledger, and honest nodes published the round without it.

## The cause

A bank took one node's signature, and a node kept no memory of the receipts that it had seen.

## The fix

- A bank calls an update saved only when two nodes give the same receipt (`remote/receipt.go`). The same goes for the receipt in a `duplicate`. A node that the bank knows to be revoked does not count.
- Each node keeps the receipts that it has seen, in every group, in the note `store/witnessed` (`control/witness.go`), and reads that before it answers any request.
  It gives a bank a receipt only after it has checked the bank's signature and the note is on its disk.
- It signs no voucher and no final partial sum for a list that lacks one of them. The round then waits until an operator abandons it.

## What is left

A liar still wins with an honest node that never saw the receipt, because it was away, was shown another ledger, has lost its disk or serves another group. The bank's `fetch` then fails, and says so.

We think that three nodes cannot prevent this, and go on with one down. Call them L, A and B.

1. A receipt must be possible while B is down. So L and A are enough to confirm one, and B may know nothing of it.
2. A round must be able to publish while A is down. So L and B are enough to vouch.
3. Take a run in which L is honest, the bank never uploads, and A is dead when B returns. B must vouch. Take another in which L and A confirm the receipt, and L then keeps A's
   messages from B, or A is slow, and L shows B the first run. B has the same disk and gets the same messages in both. So it vouches in the second too.

Only the bank could tell B, and a round must not wait for every bank. A fix needs any set that confirms and any set that vouches to share an honest node, so two nodes in all.
With three, one of the sets is then all three, and one dead node stops the rounds. With four or more it could be had, by sets of three out of a fixed four, which the liar must not be
able to choose. That is a Byzantine quorum for placement and receipts, which the design leaves out. So for larger clusters this is a choice, and not a proof.

The argument shows that no fix is complete. It does not show that today's hole is the smallest: B does not ask A, so the liar wins even while A is up and within reach.
Asking would help only with a list of nodes that the liar cannot rewrite, and has not been tried. Nor need B have been away: it notes receipts from its newest view, and can miss one that is deleted at once.
With several groups the liar needs no luck at all ([bug 12](12-forged-summary.md#what-is-left)).

A confirming node also sees no acks, since the ledger keeps none. So a liar can file a receipt whose pieces are on no honest disk. That round does not publish until the bank sends them again.

## The tests

`TestAnUpdateIsSavedOnlyOnceASecondNodeConfirmsItsReceipt` in `client`; `TestBankDoesNotTakeAReceiptThatIsInNoLedger` and `TestRoundDoesNotPublishWithoutAReceiptThatOneNodeDeleted` in `lab/liar`;
`TestANodeRemembersAReceiptThroughARestart`; `TestANodeConfirmsOnlyWhatIsOnItsDiskAndWasThereAtTheClose`; the generated liars.
`TestANodeThatWasAwayVouchesForNoRoundWithoutAConfirmedReceipt` shows what is left, and is expected to fail.

## The cost

One more call for each upload. Each node rewrites its note as receipts arrive, about 80 bytes for each receipt of its groups, and a receipt waits for that fsync at two nodes.
We have not measured it. A node whose disk takes no writes gives no receipts. The protocol has a new step for banks.

## The attack

An independent check agrees with the argument for three nodes: its two runs look the same to B, and each step follows from going on with one node down. For more nodes it is no proof, as it says.
It added the paragraph on what the argument leaves out.

By running: the bank still gets its confirmation if the first node dies, or the round publishes or retires, or all nodes restart in between, with one group and with two
(`TestASecondNodeConfirmsAReceiptWhateverHasBecomeOfItsRound`). If the round is abandoned in between, `Submit` says `unavailable` once its patience has run out.
The test in `client` fails without the confirmation.

By reading: old and empty disks, restores, overrides, abandoned rounds, a changed retention and full disks. It found no way for the note to stop an honest cluster for good.

It found that the note kept the receipts of every round that had not retired, and none retires while one of three nodes is down. The note then grew to thirteen rounds or more, and was written
whole for each receipt. A node now drops a published round's receipts once the hashes of its lists stand for them all (`TestTheNoteKeepsNoReceiptsOfRoundsThatHavePublished`).
A second check read that further mend beside the stop of [bug 7](07-evidence-of-a-loss.md), which uses the same note, and found no clash: only rounds before the committed one lose their receipts.
