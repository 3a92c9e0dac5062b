# Bug 231: `Statistics` added one bank's ages to another's amounts

Status: mended.

## How it showed

A test with other people's inputs gave three banks a DataFrame, one of them with its columns in another order. Means of 40 and 5,000 came back as 1,693 and 3,347, with no error.
`value_counts()` has the same fault in `sum`, and more often, since it lists the most common category first.

## The cause

Every argument went through `numpy.asarray`, which drops labels. The question's hash had only shapes.

## The fix

`_labels.py` sorts each labelled axis, puts the sorted labels into the question, and puts the results back into the bank's own order.

| option | |
| --- | --- |
| hash the labels in the order given | Safe and shorter. But the round is decrypted all the same, it may be the model's first sum, and `value_counts()` would nearly never work |
| sort, and return results in sorted order | `(rows - mean) / deviation` would then be wrong at every bank |
| **sort, and return results in each bank's order** | chosen |
| take the union of the banks' labels | needs a round that shows which bank has which category |

The labels 0, 1, 2 and so on count as positions, so `DataFrame(array)` still agrees with `array`. The names of a Series and of its axes are labels too: a confusion matrix
and its transpose differ in nothing else. In `scores`, two Series are matched by their index. If one is only counted from 0 and the other is a shuffle of that, either reading could be meant, so the call is refused.

## The tests

`python/tests/frameworks/test_labels.py` has every call, and seven forms of table. Polars and xarray are known by their attributes, and are not installed in the tests.

## What it cost

Banks whose columns mean the same under other names, or of which only some have labels, now get `MixedQuestions`.
