# Bug 181: Tensors that are read on demand were taken for tied

Status: mended.

## How it showed

An independent check of the fix for [bug 154](154-false-ties.md) found it, on a real cluster with no fault. A Flower app's `initial` returned `numpy.load("initial.npz")`, with six tensors of one shape and no tie.
A task that evaluates got 0.42, 0.52, 0.42, 0.52, 0.42 and 0.52, where the averages were 0.02 to 0.52. There was no error (§B5, §C6).
A task that trains was refused, with the false claim that two tensors were one array. With `dict(numpy.load(...))` both were right.

## The cause

Ties are found by comparing the addresses of the tensors' memory. Such a file reads a tensor each time it is asked, and nothing kept it. So a later tensor got the address of an earlier one.

## The fix

`_tensors.ties` keeps all the tensors until it has compared them. FLARE's sites run the same code.

## The tests

`test_tensors_that_are_read_on_demand_are_not_taken_for_tied` in `python/tests/frameworks/test_flower.py` failed without the fix. The case above is now right.

## What it cost

Such a file is in memory as a whole while its ties are found.

## The attack

An independent check reran the case on a real cluster, and saw the test fail without the fix. With no cluster, it tried compressed files, a shelf, mapped files and PyTorch tensors that are made on demand, in three sizes.
None was taken for tied, and true ties were still found. FLARE was not run.
