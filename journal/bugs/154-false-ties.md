# Bug 154: tensors that only started as one array were taken for tied, and overwritten

Status: mended.

## How it showed

An independent tester of the clients found it. A Flower app's `initial` returned one array of zeros for three biases, which the app then trained apart.
Its fourth task got -0.6 for all three, and not 0.3, -0.6 and 1.5. One of them was private, and was never saved. There was no error (§B5, §C6).

## The cause

Names that share their memory in `initial` count as one tied weight, and all get the same average. A site checked for a tie that exists only in training, but not for the reverse.

## The fix

If two such names differ after training, the task fails with `BadUpdate` before anything is saved or sent. The error says to return a copy for each. FLARE's sites run the same code.

A task that returns only some of the names fails too, if they are one Python object or start as a constant. Otherwise they count as tied,
since that is how a real model's `state_dict()` and `named_parameters()` look. A task that only evaluates shows nothing.

## The tests

`test_tensors_that_only_start_as_one_array_are_not_taken_for_tied` in `python/tests/frameworks/test_flower.py`, for a private and for a shared twin. Both failed without the fix.

## What it cost

One comparison of each tied weight in each task. An app that adds separate noise to each name of a true tie is now refused.
So is one that gives a true tie as one object or as a constant, and returns it under one name.

## The attack

An independent check found a way round the first fix, on a real cluster. Training returned a shared bias and left out a frozen one, which had started as the same zeros.
The frozen one then got the other's average, with no error. The check added the second rule above, and
`test_a_frozen_tensor_is_not_taken_for_tied_to_the_one_that_training_returns`, which failed without it. Nobody else has attacked that rule yet.

One case cannot be told from a true tie: two views of one array that is not constant, of which training returns one. They count as tied, as the guide says.
The first tester's case is now refused. FLARE's tests pass, but ties were tried only in Flower.
