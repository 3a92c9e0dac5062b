# Bug 454: A distant kit does not note its own order, and a restore drops it

Status: fixed.

## How it showed

An independent tester of the operator's tools found it. It took five added models and a round trip of 160 ms.

## The cause

The kit had 4 s to read all the models' orders in turn, and dropped the error.

## The fix

Each model has its own time, and far more after an order. The command warns if that fails.

## The tests

`TestAKitNotesItsOrderThoughTheClusterIsSlowToAnswer`.
