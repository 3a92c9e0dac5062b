# Bug 415: A model with a few thousand tensors cannot be added

Status: open.

## How it showed

An independent tester of model files found it (files 22). `model add` refused a mixture of experts with 4,321 tensors.

## The cause

An order has the whole layout as JSON, and at most 192 KiB.

## The fix

None yet: there was no time. The order could sign a compressed layout, or its hash.

## The tests

`test_a_model_with_thousands_of_tensors_can_be_added` is expected to fail.
