# Bug 313: A site or node goes silent just after another has returned, and the ledger stops

Status: fixed.

## How it showed

Independent testers of the cluster under load and of the old leads found it (record 6; leads 17; K83). One site was cut off for 15 s, and another 0.3 s after it was back. Three nodes of five worked, and gave no receipt for 70 s. Three nodes did the same with two pauses.

## The cause

As in [bug 311](311-a-pause-leaves-three-votes.md). The first site had lost its votes, and had not yet got them back.

## The fix

As there. Also, no spare takes one of five votes from another zone if its own would then have the majority. [The decision](../keeping-votes.md) has the account.

## The tests

`TestMoves` and `TestTheLedgerOutlivesASiteThatGoesSilentAsAnotherReturns`.

## What it cost

[The decision](../keeping-votes.md) has the account.
