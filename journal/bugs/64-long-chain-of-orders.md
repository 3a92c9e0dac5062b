# Bug 64: A restarted node never catches up with a long chain of orders

Status: mended.

## How it showed

After 10,000 banks had been enrolled by order, a node that restarted was not ready two minutes and 117 rounds later.

## The cause

Loading the ledger checked every order, and threw that work away if the head had changed meanwhile or two minutes had passed.

## The fix

The checked orders outlive a failed attempt, so the next has only the new ones to check. A node also starts from the orders on its own disk, which it keeps in files of 256 so that a new order does not rewrite them all.

## The tests

`TestANodeThatStartsCatchesUpWithALongChainOfOrders` in `internal/node/ledger`. On real processes with 10,000 orders, the node that never joined now did so in 7 s.

## The cost

None. A start still checks every order once.

## The attack

By reading only: the kept files after a crash between two writes, a shorter chain after a restore, and the checked orders of a failed load when the view has moved on. Nothing was found.
