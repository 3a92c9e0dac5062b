# Bug 442: After a restore, banks upload a tensor that had been made private

Status: fixed.

## How it showed

An independent tester of the operator's tools found it. A head was made local after the backup. After the restore the banks' usual commands sent it, with no consent, and each got the average in its place.

## The cause

The restore resumed without that order. A bank replaced the shapes that it knew with the cluster's, and so forgot what had been local.

## The fix

A bank keeps for good each shape that the cluster's orders no longer have. It refuses to share what such a shape kept local, until it consents.

## The tests

The tester's script passes. `test_a_tensor_stays_private_though_a_restore_has_lost_that_order`.

## What it cost

That model's banks are refused until the operator has given the shape again, and abandoned the open round.
