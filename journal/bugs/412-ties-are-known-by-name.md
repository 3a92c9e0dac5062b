# Bug 412: Ties and variances are known only by some names

Status: fixed. The note of ties, which the last section describes, has given way to [a role and a refusal](../stated-model.md#variances-and-ties).

## How it showed

An independent tester of model files found it (files 19). DistilBERT's embedding and `vocab_projector.weight` were equal, and came back different in 1,596 of 1,600 values, each within the tolerance.

## The cause

Only tensors whose names are on a list can be tied.

## The fix

The list is gone. Any tensors of one shape are tied if they are equal in the model's file, and have more than two different values. With a given bound, the survey reads to their end only those that begin alike.

Copies of a layer begin equal too, and training parts them. With whole weights, a group that has parted is therefore split by its first 16,384 values, and each part is tried by itself.
A tie that an operator invents moves no value by more than the noise, so it needs no consent.

With whole weights, names such as `obsVar`, `var1` and `covariances_` now count as variances. A model of differences keeps the narrower rule, since that decides its flags and the bits of its published rounds. Its zeros stay exact anyway.

A tied bias that is all zeros in the file cannot be told from two fresh ones, and is not tied.

## The tests

`test_tied_tensors_come_back_equal_whatever_their_names` and `TestNoiseMakesNoVarianceNegative`.

## What it cost

A model with copies of a layer now gets a plan with `half_error`, which is about one bit a value. A model that was founded earlier gets the new ties with `model reshape`.

## The attack

An independent tester moved two copies of a layer apart by 2e-4 in each round, under a tolerance of 1e-3. Every fetch made them equal again, so they never parted.
A submit of whole weights now notes which ties its update keeps bit for bit, and the bank's fetches restore only those. That costs one more reading of the tensors that are still tied.
A bank with no such note goes by the noise alone, so its result can differ from the others' within the tolerance.
`TestAllReadersAgreeOnAPairOfWholeWeightsThatHasJustParted` is expected to fail. Flags like those of [bug 326](326-a-tensor-named-like-a-variance.md#whole-weights) could replace the note. That has not been tried.
