# Bug 138: A node's revocation that is put back leaves its acks valid

Status: mended.

## How it showed

An independent check found it by reading, and showed it on a simulated clock. An override loses the revocation of a node without a vote, and another node puts that order back.
The ledger still listed the revoked node as up, with its ack key. If it had run on, it could get pieces, and count as one of the two copies that a receipt needs.

## The cause

Carrying out a revocation also changes the list of nodes. Putting one back wrote only the order.

## The fix

The transaction that puts orders back also voids the acks and reports of each revoked node, and marks it down. As before, an operator must drain it again.

## The tests

`TestARevocationThatIsPutBackVoidsTheNodesAcks`, which fails without the fix. The case was not played on real processes.

## The cost

None.

## The attack

An independent check compared the fix with what carrying out a revocation does, by reading. It found no honest node that the fix could mark down, since a name is revoked for good.
