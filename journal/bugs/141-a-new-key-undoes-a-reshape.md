# Bug 141: A new key undoes a reshape that is ordered at the same time

Status: mended.

## How it showed

An independent tester of the operator's tools found it. One operator published a new key while another reshaped a model. Both commands succeeded, and named the same next round.
That round had the old shape under the new key, and banks that sent the new shape got `bad_update`. It took no fault, and showed in three runs of three.

## The cause

`publish` read the model's shape, and made an order of it with the new key. It then asked where the chain of orders ended, and signed that stale order after it, on every retry and again at the second node.
`model reshape` did the same with the limits that it was not given.

## The fix

Both now ask where the chain ends first, then work the order out, and sign it for that place only (`operate.OrderAfresh`). If another order has come between, the node refuses, and they work it out again.

## The tests

`TestAnOrderDoesNotUndoOneThatCameWhileItWasPrepared` in `cmd/sealedsum` runs a whole reshape before every third call of a `publish`, and of another reshape. It fails without the fix.

## What it cost

Each of these commands reads the model's orders or its snapshot at least once more.

## The attack

An independent check found, by running it, that the first form of this fix could keep a new key out for as long as rounds went on. That is [bug 163](163-an-order-outlived-by-a-round.md).
With that mended, the tester's script undid no reshape in some 60 tries, and both commands got through while one node was paused.

By reading, a lying node can still bring the bug about, if both operators call it first. It holds the reshape back, and names the end of the chain that will follow it. `publish` then signs the old shape for that place.
The node files the reshape, and later the stale order. The log shows both. A later check ran that, and it is [bug 188](188-an-order-that-is-held-back.md).
