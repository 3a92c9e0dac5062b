# Bug 154: Tensors that only started as one array were taken for tied, and overwritten

Status: mended.

## How it showed

An independent tester of the clients found it. A Flower app's `initial` returned one array of zeros for three biases, which the app then trained apart.
Its fourth task got -0.6 for all three, and not 0.3, -0.6 and 1.5. One of them was private, and was never saved. There was no error (§B5, §C6).

## The cause

Names that share their memory in `initial` count as one tied weight, and all get the same average. A site checked for a tie that exists only in training, but not for the reverse.

## The fix

If two such names differ after training, the task fails with `BadUpdate` before anything is saved or sent. The error says to return a copy for each. FLARE's sites run the same code.

A task that returns only some of the names fails too, whether they are shared or private, since a frozen tensor cannot then be told from a tied one.
A task that only evaluates shows nothing.

## The tests

`test_tensors_that_only_start_as_one_array_are_not_taken_for_tied` in `python/tests/frameworks/test_flower.py`, for a private and for a shared twin. Both failed without the fix.

## What it cost

One comparison of each tied weight in each task. An app that adds separate noise to each name of a true tie is now refused.
So is one that returns a true tie under one name, as `named_parameters()` does. The error says to return both.

## The attack

An independent check found a way round the first fix, on a real cluster. Training returned a shared bias and left out a frozen one, which had started as the same zeros.
The frozen one then got the other's average, with no error. The check added the second rule above, and
`test_a_frozen_tensor_is_not_taken_for_tied_to_the_one_that_training_returns`, which failed without it.

That rule first spared two views of one array that is not constant. A second independent check showed on a real cluster that such a task was accepted,
and so was one that returned only one name of a private tie, whose other name would be saved untrained. The rule now has no exception.
The test above and `test_a_private_tie_is_not_saved_half_trained` failed without that.
The first tester's case is now refused. FLARE's tests pass, but ties were tried only in Flower.

A third independent check reran both earlier cases, which are refused, and found no way round the rule by reading. It found that tensors could be taken for tied for another reason, which is [bug 181](181-tensors-read-on-demand.md).
