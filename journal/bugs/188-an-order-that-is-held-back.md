# Bug 188: A node that holds an order back has `publish` undo a reshape, or order a revoked bank's key

Status: mended.

## How it showed

An independent reader of the documents ran the case that [bug 141](141-a-new-key-undoes-a-reshape.md) had left, with real nodes and one that lied. A reshape to 200 parameters was carried out, and `publish` then
succeeded and left the model with 100. With a bank's revocation in place of the reshape, it ordered a key that had been sealed to that bank, as in [bug 169](169-revoked-during-publish.md). No sum is wrong.

## The cause

`operate.OrderAfresh` takes the end of the chain from one node. A node that has been handed another operator's order can name the end that will follow it. The command works its own order out
from the chain without that one, and signs for the later place. The node then files both.

## The fix

The command works an order out, and signs it, only for a place that the chain of two nodes has reached. A node that names a later place is passed over.

## The tests

`TestOneNodeCannotHaveANewKeyUndoAReshapeThatItHoldsBack` and `TestOneNodeCannotHaveAKeyOrderedAfterARevocationThatItHoldsBack` in `lab/liar` are the reader's two cases. Both failed before.
They run the real `publish`, but sign the other operator's order themselves. The case of [bug 163](163-an-order-outlived-by-a-round.md), an operator on a long link while rounds go on, still passes.

## What it cost

`publish` of a key and `model reshape` read the chain of orders once more, for each model.

## The attack

An independent check found no fault. By reading, the chain that confirms a place is the longer of two nodes', so one liar cannot shorten it, and an order that is signed for a false hash cannot be filed. Both tests fail without the check.

On three honest processes it ran `publish` of a key, `model add`, and `model reshape` of the first and of an added model. All succeeded with a node dead, with one frozen, and while another command changed a setting two or three times a second.
With the frozen node, `publish` for six models took 25 s. Rounds then published rightly.
