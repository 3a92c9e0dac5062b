# Bug 169: A key counts as clean if its bank is revoked during `publish`

Status: mended.

## How it showed

An independent tester of the operator's tools suspected it from the code. On real nodes, a bank was revoked while `publish` ran, and `publish` then ordered a key that had been sealed to that bank.
Nodes count a key as clean if it came into use after the last revocation. So when that key was replaced, its open round would have gone on taking uploads.

## The cause

`publish` read the revocations once, at its start, and signed its order for whatever the chain had become since.

## The fix

It reads them again after it has read the end of the chain, and signs the first model's order for that place only, as in [bug 141](141-a-new-key-undoes-a-reshape.md).
If the key's order is in the chain already, it goes on to the added models, since the nodes see a later revocation themselves.

## The tests

`TestAKeyIsNotOrderedAfterABankThatHoldsItIsRevoked` in `cmd/sealedsum` revokes a bank before every third call of a `publish`. Without the fix it failed at nine of those calls.

## What it cost

`publish` reads the orders at least twice more. When it refuses at this point, the letters have been delivered already, with a key that no round uses.

## The attack

An independent check found no fault. It ran the case of [bug 163](163-an-order-outlived-by-a-round.md) again, with rounds of about 0.8 s and a round trip of 0.3 s. `publish` succeeded twice, in 22 s each, and `model reshape` once.
It only read the cases of an added model that gets the key after a revocation, and of a second node that is given the order.
