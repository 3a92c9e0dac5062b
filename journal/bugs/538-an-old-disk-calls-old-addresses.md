# Bug 538: A disk from before a restore onto other ports never joins

Status: mended.

## How it showed

A check of the promises had met it by chance. We repeated it with three voters: after 25 s the one with the old disk still said that the others did not answer, and advised an override.

## The cause

The addresses on a node's disk outranked those in its kit, and those that other nodes gave when they greeted it.

## The fix

Until it has a ledger, a node calls another at the address that this one last gave. The same case then passed.

## The test

`TestANodeIsCalledAtTheAddressThatItLastGave`.

## What it cost

If two machines with one node's name and different addresses both call a node that is starting, it asks them in turns.
