# Bug 26: After a reshape of equal size, Go's `Submit` puts old values into the new tensors

Status: mended.

## How it showed

Only the first call was refused. The same call again got a receipt, and the average was scrambled.

## The cause

The client compared the round's layout with what it knew itself, and not with what its caller knew.

## The fix

The client notes which layouts `Layout` and `LayoutIn` have given out, and by which order. It refuses a round whose layout it has not given
out, if it has given out another of that size. That also covers a shape that comes back, and values in the newest layout for a round that
still has the old one. The command reads its update only after all else that may learn of a new shape.

## The tests

`TestValuesOfTheOldShapeAreRefusedHoweverTheBankHearsOfTheNew`, `TestValuesOfAnotherShapeAreRefusedBeforeAndAfterItsRounds` and
`TestEveryAverageIsRightThroughMixedChanges`.

## What it cost

After a reshape of equal size, a Go program must call `LayoutIn`. A flat vector has no names, so one that calls it and ignores the answer
cannot be helped.

## The attack

By reading: a shape that comes back, three shapes of two sizes, a shape that is learnt between reading the file and the upload, and the retry after `wrong_key`. Nothing was found.
With the refusal taken out, `TestEveryAverageIsRightThroughMixedChanges` failed with a wrong average.
