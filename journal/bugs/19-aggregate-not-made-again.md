# Bug 19: A lost aggregate is not made again from its sum

Status: mended.

## How it showed

With all three copies of an aggregate damaged, the round could not be fetched, though every replica had its sum.

## The cause

A node only asked other nodes for it.

## The fix

If none has it, the node shrinks the sum again, and checks the result against the manifest's hash.

## The tests

`TestAggregateIsMadeAgainFromItsSum`.

## The cost

None.

## The attack

An independent check took the fix out, and the test then failed. It read that the aggregate which is made again is checked against the hash before it is stored or served, and found nothing.
