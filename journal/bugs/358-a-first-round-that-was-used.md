# Bug 358: `recover` takes a first round that was used, and the lossless recovery is then refused

Status: fixed.

## How it showed

An independent tester of rounds and orders found it (rounds 6). After a full stop, `--first-round 9` was taken while round 9 was open. It failed, and only a higher first round was accepted after that, which gave up the round.

## The cause

The command compared the number with the nodes' views, which are empty until there is a quorum. The node announced its override before it checked the number.

## The fix

A node that has no ledger reads each model's newest round from its database and log, and reports that. It makes the same check before it announces, and drops an override that fails it. That covers `sealedsumd override` too.

## The tests

`a-power-cut-with-one-dead-node.txtar` makes the slip before the recovery that keeps every receipt.

## What it cost

A waiting node reads its database once more.
