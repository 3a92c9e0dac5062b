# Bug 106: A bank waits out all its patience to confirm a receipt whose round was given up

Status: mended.

## How it showed

A test followed the runbook's override while banks trained. In two runs of about seven, the rounds stood still after the resume, once for the whole three minutes of the banks' patience.

## The cause

A bank asks a second node to confirm its receipt. If the cluster stopped just before that, and an override or an operator then gave the round up, no node has the receipt any more.
The bank took `round_closed` as one more reason to ask again. Meanwhile it missed the next rounds, or held them up if they needed it.

## The fix

The bank stops asking once two nodes say that the round is over without the receipt. The one that gave it may be one of the two. The answer is `unavailable`, as it was at the end of the wait,
and the next `submit` hears `round_closed`.

## The tests

`TestABankDoesNotWaitToConfirmAReceiptWhoseRoundWasGivenUp` failed in all three cases without the fix. `TestLostMachineInAPowerCut` in `lab/guides` first showed it.

## The cost

One more call to the first node, when one other says that the round is over.

## The attack

An independent check found no fault. By running: a good receipt is still confirmed if its round retires first, one node keeps saying `round_closed`, and the last is out of reach for 30 s
(`TestOneNodeThatCallsTheRoundOverEndsNoWaitToConfirmAReceipt`). By reading: an honest node looks for the bank's receipt before it says `round_closed`, and the early answer promises nothing.
