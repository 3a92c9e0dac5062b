# Bug 497: A node that cannot call out is marked up again after every round

Status: fixed.

## How it showed

An independent tester of the receipts' third disk saw it. One node answered calls and could make none, and each round's submits took 20 to 26 s.

## The cause

The node called itself unfit only while it kept failing to fetch. Once it was marked down it had nothing to fetch, so it was marked up, and got shards in the next round.
Or the round ended first, and it was never marked at all. A first fix missed that, and on real nodes each round's submits still took 7 s.

## The fix

It keeps calling the nodes that it could not reach, and stays unfit until one answers. Until it is marked down, an answer from any node will do.

## The test

`TestANodeThatCannotCallOutStaysUnfitUntilItCan`, in `fold`. In one run of the tester's script, three rounds' submits took 8.8, 2.3 and 0.8 s.

## What it cost

A few calls a second from such a node. It still holds up one round, and one more after each restart.
