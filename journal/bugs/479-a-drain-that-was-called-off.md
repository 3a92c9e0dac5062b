# Bug 479: The list of nodes ignores an order that was put back

Status: fixed.

## How it showed

In [a drill](../calamities.md) (K102), an override lost the order to call a drain off. A node put the order back, and the drain still ran to its end.

## The cause

To put an order back changed the list of nodes only for a revocation.

## The fix

The same transaction now begins or ends a drain, unless a later order has decided otherwise. It begins none that would leave too few nodes.
A removed node that an override lists again is still revoked, and another `node drain` takes it off the list.

## The tests

`TestTheListOfNodesFollowsAnOrderThatIsPutBack`. The drill was not run again.

## What it cost

Nothing that was noticed.
