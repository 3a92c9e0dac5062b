# Bug 415: A model with a few thousand tensors cannot be added

Status: fixed.

## How it showed

An independent tester of model files found it (files 22). `model add` refused a mixture of experts with 4,321 tensors.

## The cause

An order has the whole layout as JSON, and at most 192 KiB.

## The fix

An order that would be too long has its layout compressed. A reader unpacks at most 4 MiB, and the command refuses a longer one before it signs.
Signing only a hash was turned down: the layout would then need its own place in the ledger, in backups and in audits.

## The tests

`test_a_model_with_thousands_of_tensors_can_be_added`.

## What it cost

An order has one more field, `packed_layout`. Orders that fitted before keep their bytes.
