# Bug 37: The list of models goes back to round 0

Status: mended.

## How it showed

Just after a node's restart, its status gave 0 as an added model's latest round.

## The cause

The status gave zeros for a model that was starting, and otherwise a view that the ledger had not confirmed.

## The fix

The status confirms each model's view, and a node answers `unavailable` while one is starting.

## The tests

`TestTheListOfModelsNeverGoesBackToAnEarlierRound`.

## What it cost

The first model's status takes one more read of the ledger for each added model.

## The attack

By reading only. No way back to round 0 was found. The cost is larger than stated: while a node has not joined one added model, it gives no status of the first model either.
No case was found in which an honest node joins the first model and never the added one.
