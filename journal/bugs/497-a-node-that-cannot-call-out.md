# Bug 497: A node that cannot call out is marked up again after every round

Status: fixed.

## How it showed

An independent tester of the receipts' third disk saw it. One node answered calls and could make none, and each round's submits took 20 to 26 s.

## The cause

The node called itself unfit only while it kept failing to fetch. Once it was marked down it had nothing to fetch, so it was marked up, and got shards in the next round.

## The fix

While it is marked down, it keeps calling the nodes that it could not reach, and stays unfit until one answers.

## The test

`TestANodeThatCannotCallOutStaysUnfitUntilItCan`, in `fold`.

## What it cost

A few calls a second from such a node. It still holds up one round, and one more after each restart.
