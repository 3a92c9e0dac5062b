# Bug 322: A second `base` succeeds and is ignored

Status: fixed.

## How it showed

An independent tester of models of differences found it (differences 1). A second `base` succeeds and is ignored. An untouched tensor moves by 0.096.

## The cause

The command returned the state that was there, and never read the file.

## The fix

The new shape's tensors are compared. They are replaced, or refused if the bank has sent a move from that state.

## The tests

The tester's script passes. `test_a_base_that_is_given_again_is_replaced_or_refused`.

## What it cost

Nothing that was noticed.
