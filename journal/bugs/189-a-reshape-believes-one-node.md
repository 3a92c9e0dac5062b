# Bug 189: `model reshape` takes the limits that it keeps from one node

Status: mended.

## How it showed

An independent reader of the documents found it, with real nodes and one that lied. A model's bound had been changed from 8 to 2. One node then showed an old snapshot, and a reshape that was given no bound set it back to 8.
Banks take part only under limits that they have consented to, so no sum is wrong.

## The cause

The command reads the model's present shape from one node's snapshot, and not from the signed orders. By reading, `model add` takes its default limits in the same way.

## The fix

`model reshape`, `model add` and `publish` now plan from settings, terms, a roster and a shape that two nodes give alike. So the key and the key holders that a new shape names no longer come from one node either.

## The tests

`TestOneNodeCannotHaveAReshapeBringBackOldLimits` in `lab/liar` is the reader's case. It failed before.

## What it cost

Each of these commands reads a status and a second snapshot. They needed two nodes before, too.

## The attack

An independent check found no fault, in the runs of [bug 188](188-an-order-that-is-held-back.md#the-attack). By reading, the plans use no field that the agreed snapshot leaves out. The test fails without the fix.

By reading, two things still come from one node's snapshot. One is whether a bank is new, and so gets a least weight by default, when it is enrolled. The other is the checks by which `publish` refuses a file before it signs anything.

The first was then run, and mended in the same way: `bank cap` and `bank enrol` take the roster from two nodes. `TestOneNodeCannotHideABankFromTheCommandThatSetsItsCap` failed before.
An independent check of that found no fault. Both commands worked on three real nodes with one of them paused, cut off or dead, and so did six `bank cap` at once. It tried no other liar than the test's.
