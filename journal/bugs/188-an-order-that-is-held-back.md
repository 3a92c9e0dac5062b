# Bug 188: A node that holds an order back has `publish` undo a reshape, or order a revoked bank's key

Status: open.

## How it showed

An independent reader of the documents ran the case that [bug 141](141-a-new-key-undoes-a-reshape.md) had left, with real nodes and one that lied. A reshape to 200 parameters was carried out, and `publish` then
succeeded and left the model with 100. With a bank's revocation in place of the reshape, it ordered a key that had been sealed to that bank, as in [bug 169](169-revoked-during-publish.md). No sum is wrong.

## The cause

`operate.OrderAfresh` takes the end of the chain from one node. A node that has been handed another operator's order can name the end that will follow it. The command works its own order out
from the chain without that one, and signs for the later place. The node then files both.

## The fix

There is none yet. The command should sign only for a place that the chain of two nodes has reached.

## The tests

None is in the repository yet.
