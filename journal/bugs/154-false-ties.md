# Bug 154: tensors that only started as one array were taken for tied, and overwritten

Status: mended.

## How it showed

An independent tester of the clients found it. A Flower app's `initial` returned one array of zeros for three biases, which the app then trained apart.
Its fourth task got -0.6 for all three, and not 0.3, -0.6 and 1.5. One of them was private, and was never saved. There was no error (§B5, §C6).

## The cause

Names that share their memory in `initial` count as one tied weight, and all get the same average. A site checked for a tie that exists only in training, but not for the reverse.

## The fix

If two such names differ after training, the task fails with `BadUpdate` before anything is saved or sent. The error says to return a copy for each. FLARE's sites run the same code.

The check needs a training task that returns both names. One that returns only one of them looks like a true tie, and a task that only evaluates shows nothing.

## The tests

`test_tensors_that_only_start_as_one_array_are_not_taken_for_tied` in `python/tests/frameworks/test_flower.py`, for a private and for a shared twin. Both failed without the fix.

## What it cost

One comparison of each tied weight in each task. An app that adds separate noise to each name of a true tie is now refused.

## The attack

Nobody has attacked the fix yet.
