# Bug 189: `model reshape` takes the limits that it keeps from one node

Status: open.

## How it showed

An independent reader of the documents found it, with real nodes and one that lied. A model's bound had been changed from 8 to 2. One node then showed an old snapshot, and a reshape that was given no bound set it back to 8.
Banks take part only under limits that they have consented to, so no sum is wrong.

## The cause

The command reads the model's present shape from one node's snapshot, and not from the signed orders. By reading, `model add` takes its default limits in the same way.

## The fix

There is none yet. The command should read the shape from the signed orders, as `publish` does.

## The tests

None is in the repository yet.
