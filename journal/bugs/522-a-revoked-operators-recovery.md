# Bug 522: A revoked operator's recovery replaces the true ledger

Status: partly mended.

## How it showed

The known issues had it as a limit: a node that has missed an operator's revocation obeys that operator's `recover`. Run on real processes, it was worse than that.
When the two nodes that knew of the revocation came back, they set their ledger aside and followed the misled one. That gave up the open round, with its two receipts.

## The cause

An override outranks every earlier ledger. Nodes refused one that had come by way of a revoked node, but nothing recorded which operator had asked for it.

## The fix

The operator's certificate is now the first of the override's [sources](01-revoked-node-replaces-the-ledger.md#the-fix). So a node that has the revocation keeps its own ledger.
The misled node learns of the revocation at the first greeting, sets its ledger aside, and catches up. No operator is needed.

A second signature was not taken. A federation may have one operator, and the authority is offline, so each dead machine after a power cut would wait for it.

## What is left

A recovery with a first round has since come to need [the authority's permit](../permits.md). The rest of this holds for one without, or if the authority was not told of the revocation.

Until it reaches a node that knows, the misled node still obeys. It hears the same as if that operator had never been revoked and the others were really gone.
With a first round, no round opens there until the authority has confirmed it. Without one, most voters must have missed the revocation, which is [bug 7](07-evidence-of-a-loss.md).
If two nodes are misled, they also take that operator's orders, which is [bug 581](581-a-revoked-operators-orders.md).
The dates decide whether the revocation came first, so the misled node's clock must not be behind by more than the time between the two.

## The test

`TestARevokedOperatorsRecoveryDoesNotReplaceTheLedger`, which fails without the fix.

## What it cost

Reports and greetings carry one more certificate after a recovery.

`TestANodeThatMissedARevocationDoesNotObeyThatOperator` is expected to fail, for [what is left](#what-is-left).
