# Bug 21: The guide to new holder keys destroys an added model's open round

Status: mended.

## How it showed

The guide said to delete the old key once a round had published under the new one. An added model still had an open round with receipts under the old key, and it could never be unmasked.

## The cause

A person decided when a key may go, and each model moves to a new key at its own next round.

## The fix

`sealedsum-holder retire` decides. It deletes a key only if no shares under it remain, and the holder has unmasked a round under a newer key in every model that the signed orders name.
Key files now have a generation, so a key that has yet to come into use is never taken for an old one. A holder that leaves for good has no newer key, and only the guide says when it may stop.

## The tests

`cmd/sealedsum/testdata/holders-new-keys.txtar` follows the guide.

## What it cost

A model that publishes no round keeps the old key alive. The command says which.

## The attack

By reading: keys drawn and never used, a holder that was away, a model with no round, and a crash during `retire`. None deletes a key that is needed.
But `retire` takes the models from the holder's orders, and those stopped growing after a restore: [bug 95](95-holder-orders-after-a-restore.md).
Shares of a model that never unmasks again keep the old key alive, and the command names them.
